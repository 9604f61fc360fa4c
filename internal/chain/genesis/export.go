package genesis

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// An export is an account list whose first line is a comment with its origin and totals. The
// line has no CSV separator or quote, so a spreadsheet keeps it in one cell.
const (
	// Version 1 has no Retirement.
	exportVersion    = 2
	exportLineFormat = "# bulrush export version=%d chain=%s chain_id=%x height=%d commit_hash=%x " +
		"accounts=%d supply=%d accounts_sha256=%x"
	exportChecksumSize = 4
	sealField          = " seal_root="
	draftField         = " draft"
	// exportMarker identifies the origin line in any row, and after an edit of its beginning.
	exportMarker = "accounts_sha256="
)

var exportLinePattern = regexp.MustCompile(`(# bulrush export version=|` + exportMarker + `)[^,;|"\t\r\n]*`)

// Export states where an exported account list comes from and what it contains.
type Export struct {
	ChainName  string
	ChainID    chain.Hash
	Height     chain.Height
	CommitHash chain.Hash
	Accounts   AccountsSummary
	// SealRoot covers the transfers that the chain had ordered and not yet sealed. It is zero before rules version 2.
	SealRoot chain.Hash
	// IsDraft is set if the exported home may sign again, so that its chain can grow beyond Height.
	IsDraft bool

	// Retirement and the fields after it are zero in a draft, and in the export of an earlier release.
	Retirement Retirement
	// LeaseEra is the first era with the validators and leases that follow Height.
	LeaseEra chain.Era
	// FinalHeight is the last block that the home knows to be final. Another node may have reported those up to Height.
	FinalHeight chain.Height
	// Ancestors is the result of SetAncestors.
	Ancestors string
	// NextWeights is the result of SetNextWeights.
	NextWeights string
}

// ExportedCommit identifies the last block of an export.
type ExportedCommit struct {
	Height chain.Height `json:"height"`
	Hash   chain.Hash   `json:"hash"`
}

func (c ExportedCommit) appendEncoding(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(c.Height)), c.Hash[:]...)
}

// GetCommit returns the last commit of the export.
func (e *Export) GetCommit() ExportedCommit {
	return ExportedCommit{Height: e.Height, Hash: e.CommitHash}
}

func (e *Export) formatLine() string {
	version, retirement := 1, ""
	if e.Retirement != (Retirement{}) {
		version, retirement = exportVersion, e.formatRetirement()
	}
	line := fmt.Sprintf(exportLineFormat, version, e.ChainName, e.ChainID[:], e.Height,
		e.CommitHash[:], e.Accounts.Count, e.Accounts.Supply, e.Accounts.SHA256[:]) + retirement
	if e.SealRoot != (chain.Hash{}) {
		line += sealField + e.SealRoot.String()
	}
	if e.IsDraft {
		line += draftField
	}
	checksum := sha256.Sum256([]byte(line))
	return fmt.Sprintf("%s checksum=%x", line, checksum[:exportChecksumSize])
}

// findExport parses the export line in the first lines of an account list. It returns nil if
// there is none.
func findExport(prefix string) (*Export, error) {
	line := strings.TrimSpace(exportLinePattern.FindString(prefix))
	if line == "" {
		return nil, nil
	}
	export := Export{IsDraft: strings.Contains(line, draftField+" ")}
	var version int
	var chainID, commitHash, accountsHash []byte
	fieldCount, err := fmt.Sscanf(line, exportLineFormat, &version, &export.ChainName, &chainID,
		&export.Height, &commitHash, &export.Accounts.Count, &export.Accounts.Supply, &accountsHash)
	if fieldCount > 0 && (version < 1 || version > exportVersion) {
		return nil, fmt.Errorf("the export has version %d, but this build reads versions 1 to %d",
			version, exportVersion)
	}
	if _, rest, found := strings.Cut(line, sealField); found {
		text, _, _ := strings.Cut(rest, " ")
		err = errors.Join(err, export.SealRoot.UnmarshalText([]byte(text)))
	}
	copy(export.ChainID[:], chainID)
	copy(export.CommitHash[:], commitHash)
	copy(export.Accounts.SHA256[:], accountsHash)
	if offset := strings.Index(line, " key="); offset >= 0 {
		err = errors.Join(err, export.parseRetirement(line[offset:]))
	}
	if err != nil || export.formatLine() != line || ValidateName(export.ChainName) != nil {
		return nil, fmt.Errorf("the line %.30q... is damaged or was edited; copy the export again", line)
	}
	return &export, nil
}

// checkAccounts yields accounts, and then an error if they are not those that e states.
func (e *Export) checkAccounts(accounts AccountSequence) AccountSequence {
	return func(yield func(Account, error) bool) {
		builder := newSummaryBuilder()
		for account, err := range accounts {
			if err == nil {
				_, err = builder.addAccount(account)
			}
			if !yield(account, err) || err != nil {
				return
			}
		}
		if actual, stated := builder.getSummary(), e.Accounts; actual != stated {
			yield(Account{}, fmt.Errorf("the export is truncated, reordered or edited: its rows have "+
				"%d accounts, supply %d and SHA-256 %s, but its first line states %d, %d and %s; "+
				"copy it again, or delete that line if you changed the rows on purpose",
				actual.Count, actual.Supply, actual.SHA256, stated.Count, stated.Supply, stated.SHA256))
		}
	}
}

// WriteExport writes the account list that OpenAccountList reads as export.
func WriteExport(destination io.Writer, export *Export, accounts AccountSequence) error {
	if _, err := fmt.Fprintln(destination, export.formatLine()); err != nil {
		return err
	}
	return writeAccountList(destination, export.checkAccounts(accounts))
}
