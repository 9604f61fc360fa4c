package node

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

// minGrantLogLength is the number of lines that a grantLog may have beyond twice its current grants.
const minGrantLogLength = 64

// grantLog implements rpc.GrantStore with a file of JSON lines. The last line of a recipient replaces the earlier ones.
type grantLog struct {
	path string
	// lineCount is 0 if the next write must replace the file, which may then end with a partial line.
	lineCount int
}

// grantLine has a zero Time if it withdraws the grant.
type grantLine struct {
	Recipient chain.PublicKey `json:"recipient"`
	Time      time.Time       `json:"time,omitzero"`
	Client    netip.Prefix    `json:"client,omitzero"`
}

// ReadGrants returns the stored grants, with times of at most now.
func (l *grantLog) ReadGrants(now time.Time, maxAge time.Duration) (map[chain.PublicKey]rpc.Grant, error) {
	contents, err := os.ReadFile(l.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the faucet's grants: %w", err)
	}
	return decodeGrants(contents, now, maxAge), nil
}

// decodeGrants skips a damaged line. If a crash has truncated it, its transfer was never signed.
func decodeGrants(contents []byte, now time.Time, maxAge time.Duration) map[chain.PublicKey]rpc.Grant {
	grants := map[chain.PublicKey]rpc.Grant{}
	for encoded := range bytes.Lines(contents) {
		var line grantLine
		if json.Unmarshal(encoded, &line) != nil {
			continue
		}
		if age := max(now.Sub(line.Time), 0); age < maxAge {
			grants[line.Recipient] = rpc.Grant{Time: now.Add(-age), Client: line.Client}
		} else {
			delete(grants, line.Recipient)
		}
	}
	return grants
}

// StoreGrant durably stores the entry of recipient in grants, or its absence.
func (l *grantLog) StoreGrant(grants map[chain.PublicKey]rpc.Grant, recipient chain.PublicKey) (err error) {
	writeLine := func(writer io.Writer, recipient chain.PublicKey) error {
		return json.NewEncoder(writer).Encode(grantLine{recipient, grants[recipient].Time, grants[recipient].Client})
	}
	if l.lineCount++; l.lineCount == 1 || l.lineCount > 2*len(grants)+minGrantLogLength {
		l.lineCount = len(grants)
		err = fileio.WriteAtomically(l.path, func(writer io.Writer) (err error) {
			for recipient := range grants {
				err = cmp.Or(err, writeLine(writer, recipient))
			}
			return err
		})
	} else if file, openErr := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0); openErr != nil {
		err = openErr
	} else {
		err = errors.Join(writeLine(file, recipient), file.Sync(), file.Close())
	}
	if err != nil {
		l.lineCount = 0
	}
	return err
}
