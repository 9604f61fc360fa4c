// Package bulkpay pays each row of a CSV file exactly once, across any number of interrupted runs.
package bulkpay

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/types"
)

const (
	// MaxRowCount limits the payments of one file, which are all in memory.
	MaxRowCount   = 1_000_000
	maxErrorCount = 50
)

// ErrForeignRows reports rows that are valid, except that their addresses have the prefix of another network.
var ErrForeignRows = errors.New("the CSV file has addresses of another network")

// Row is one payment.
type Row struct {
	// Line is the row's line in the CSV file.
	Line      int
	Recipient client.Address
	Amount    uint64
	Reference client.Reference
	// isHex is set if the address had no checksum.
	isHex bool
}

// rowErrors collects the errors of up to maxErrorCount rows.
type rowErrors []error

// addError reports whether there is capacity for another error.
func (e *rowErrors) addError(err error) bool {
	if *e = append(*e, err); len(*e) < maxErrorCount {
		return true
	}
	*e = append(*e, fmt.Errorf("the check stopped after %d errors", maxErrorCount))
	return false
}

func (e rowErrors) joinErrors() error {
	if len(e) == 0 {
		return nil
	}
	return fmt.Errorf("the CSV file has invalid rows:\n%w", errors.Join(e...))
}

// ReadRows reads a table with the columns address, amount and reference, and makes every check that needs no node.
// If the error wraps ErrAmbiguousRows or ErrForeignRows, the result has every row as it is written.
func ReadRows(source io.Reader, network *client.Network) ([]Row, error) {
	table, err := fileio.OpenTable(source, fileio.TableFormat{NumberColumn: "amount", MaxNumber: client.MaxAmount, TextColumn: "reference"})
	if err != nil {
		return nil, fmt.Errorf("read the CSV file: %w", err)
	}
	tableRows, err := table.ReadRows()
	if err != nil {
		return nil, fmt.Errorf("read the CSV file: %w", err)
	}
	var rows []Row
	var problems rowErrors
	var foreignErrs []error
	var totalAmount uint64
	var ambiguities ambiguityChecker
	for cells, err := range tableRows {
		var row Row
		if err == nil {
			row, err = parseRow(cells, network.ParseAddress)
		}
		if errors.Is(err, types.ErrOtherNetwork) {
			if len(foreignErrs) < maxErrorCount {
				foreignErrs = append(foreignErrs, err)
			}
			row, err = parseRow(cells, types.ParseAddressOfAnyNetwork)
		}
		if err == nil {
			ambiguities.checkRow(&cells)
		}
		if err != nil && !problems.addError(err) {
			break
		}
		if rows = append(rows, row); len(rows) > MaxRowCount {
			return nil, fmt.Errorf("the CSV file has more than %d rows; split it", MaxRowCount)
		}
		if totalAmount += row.Amount; totalAmount > client.MaxAmount {
			problems.addError(fmt.Errorf("line %d: the total of the amounts exceeds the highest balance, %d", row.Line, uint64(client.MaxAmount)))
			break
		}
	}
	if len(rows)+len(problems) == 0 {
		return nil, errors.New("the CSV file has no row below its header")
	}
	if len(problems) == 0 && len(foreignErrs) > 0 {
		return rows, fmt.Errorf("%w:\n%w", ErrForeignRows, errors.Join(foreignErrs...))
	}
	problems = append(foreignErrs[:min(len(foreignErrs), max(0, maxErrorCount-len(problems)))], problems...)
	return rows, cmp.Or(problems.joinErrors(), ambiguities.joinErrors())
}

func parseRow(cells fileio.TableRow, parseAddress func(string) (client.Address, error)) (row Row, err error) {
	row = Row{Line: cells.Line, Amount: cells.Number, isHex: len(cells.Address) == 2*len(row.Recipient)}
	if row.Recipient, err = parseAddress(cells.Address); err != nil {
		return Row{}, fmt.Errorf("line %d: address %.80q: %w", cells.Line, cells.Address, err)
	}
	if err := client.ValidateAddress(row.Recipient); err != nil {
		return Row{}, fmt.Errorf("line %d: no key has the address %s: %w", cells.Line, cells.Address, err)
	}
	if row.Amount == 0 {
		return Row{}, fmt.Errorf("line %d: amount is 0, expected at least 1", cells.Line)
	}
	// This matches invalid UTF-8, and the character with which a decoder replaces it.
	if strings.ContainsRune(cells.Text, utf8.RuneError) {
		return Row{}, fmt.Errorf("line %d: reference %.40q is not valid UTF-8; save the file as CSV UTF-8", cells.Line, cells.Text)
	}
	if row.Reference, err = types.NewReference(cells.Text); err != nil {
		return Row{}, fmt.Errorf("line %d: %w", cells.Line, err)
	}
	return row, nil
}

// hashRows covers the payments and their order, but not the way in which the file was saved.
func hashRows(rows []Row) client.Hash {
	digest := sha256.New()
	var buffer []byte
	for index := range rows {
		row := &rows[index]
		buffer = binary.BigEndian.AppendUint64(append(buffer[:0], row.Recipient[:]...), row.Amount)
		digest.Write(append(append(buffer, byte(row.Reference.Len())), row.Reference.String()...))
	}
	return client.Hash(digest.Sum(nil))
}
