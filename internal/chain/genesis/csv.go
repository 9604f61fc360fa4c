package genesis

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/types"
)

const (
	addressColumn = "address"
	balanceColumn = "balance"
	// maxPrefixSize is how far into an account list its header may be, and the limit on one row.
	maxPrefixSize = 64 << 10
)

// addressPattern keeps an account above the header from being skipped as a title.
var addressPattern = regexp.MustCompile(`[0-9A-Fa-f]{64}|(?i:br[0-9a-z]{59})`)

// digitGroupPattern matches what follows the first comma of 6,000, 1,000.00 and 1,00,000.
var digitGroupPattern = regexp.MustCompile(`^([0-9]{2},)*[0-9]{3}([^0-9-]|$)`)

var errLongRow = fmt.Errorf("a row is longer than %d bytes, or a quote is not closed", maxPrefixSize)

// accountListLayout says where the accounts of a CSV file are.
type accountListLayout struct {
	separator                  rune
	headerLine                 int
	addressIndex, balanceIndex int
	columnCount                int
	// isExport permits small-order addresses, whose funds are part of the exported supply.
	isExport bool
}

// AccountList is an open CSV file of accounts.
type AccountList struct {
	// Export is nil for a plain list.
	Export *Export
	// Accounts can be read once. An export that is incomplete is reported after its last account.
	Accounts AccountSequence
}

// OpenAccountList opens a CSV file whose header row has the columns address
// and balance, in any order and letter case. The separator is the comma,
// semicolon, tab or bar that the header uses. Other columns, rows above the
// header, empty rows and lines that start with # are ignored, unless they may be accounts.
// A line ends with LF, CRLF or CR.
func OpenAccountList(source io.Reader) (*AccountList, error) {
	buffered := bufio.NewReaderSize(&lineEndReader{source: fileio.NewTextReader(source)}, maxPrefixSize)
	prefix, err := buffered.Peek(maxPrefixSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, wrapListError(err)
	}
	export, err := findExport(string(prefix))
	if err != nil {
		return nil, wrapListError(err)
	}
	layout, err := findLayout(string(prefix))
	if err != nil {
		return nil, wrapListError(err)
	}
	layout.isExport = export != nil
	accounts := func(yield func(Account, error) bool) {
		if err := readAccountRows(buffered, layout, yield); err != nil {
			yield(Account{}, wrapListError(err))
		}
	}
	if export != nil {
		accounts = export.checkAccounts(accounts)
	}
	return &AccountList{Export: export, Accounts: accounts}, nil
}

// lineEndReader converts CRLF and CR to LF. Spreadsheets on macOS can write CR, which encoding/csv does not accept.
type lineEndReader struct {
	source                io.Reader
	followsCarriageReturn bool
}

func (r *lineEndReader) Read(buffer []byte) (int, error) {
	readCount, err := r.source.Read(buffer)
	converted := buffer[:0]
	for _, character := range buffer[:readCount] {
		if character == '\r' {
			converted = append(converted, '\n')
		} else if character != '\n' || !r.followsCarriageReturn {
			converted = append(converted, character)
		}
		r.followsCarriageReturn = character == '\r'
	}
	return len(converted), err
}

func wrapListError(err error) error { return fmt.Errorf("account list: %w", err) }

func readAccountRows(buffered *bufio.Reader, layout accountListLayout, yield func(Account, error) bool) error {
	for range layout.headerLine {
		_, _ = buffered.ReadSlice('\n') // These lines are buffered, and the last may lack its line feed.
	}
	limited := &io.LimitedReader{R: &commentChecker{source: buffered, layout: layout}}
	reader := newCSVReader(limited, layout.separator)
	for {
		limited.N = maxPrefixSize
		row, err := reader.Read()
		if limited.N == 0 {
			return errLongRow
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if parseError, found := errors.AsType[*csv.ParseError](err); found {
			return fmt.Errorf("line %d: %w", layout.headerLine+parseError.StartLine, parseError.Err)
		}
		if err != nil {
			return err
		}
		lineNumber, _ := reader.FieldPos(0)
		lineNumber += layout.headerLine
		if slices.ContainsFunc(row, mayHideAccount) {
			return fmt.Errorf("line %d: a field has several lines and an address; check its quotes and line endings", lineNumber)
		}
		row = trimRow(row)
		if len(row) == 0 {
			continue
		}
		account, err := layout.parseRow(row)
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if !yield(account, nil) {
			return nil
		}
	}
}

func mayHideAccount(field string) bool {
	return strings.Contains(field, "\n") && addressPattern.MatchString(field)
}

func newCSVReader(source io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(source)
	reader.Comma, reader.Comment, reader.FieldsPerRecord = separator, '#', -1
	reader.ReuseRecord, reader.TrimLeadingSpace = true, separator != '\t'
	return reader
}

// trimRow removes the space around each field, and the empty fields at the end.
func trimRow(row []string) []string {
	for index := range row {
		row[index] = strings.TrimSpace(row[index])
	}
	for len(row) > 0 && row[len(row)-1] == "" {
		row = row[:len(row)-1]
	}
	return row
}

func findLayout(prefix string) (accountListLayout, error) {
	for lineIndex, line := range strings.Split(prefix, "\n") {
		for _, separator := range ",;\t|" {
			row, _ := newCSVReader(strings.NewReader(strings.ToLower(line)), separator).Read() // A line that is not CSV is not the header.
			row = trimRow(row)
			layout := accountListLayout{
				separator: separator, headerLine: lineIndex + 1, columnCount: len(row),
				addressIndex: slices.Index(row, addressColumn), balanceIndex: slices.Index(row, balanceColumn),
			}
			if layout.addressIndex < 0 || layout.balanceIndex < 0 {
				continue
			}
			if slices.Contains(row[layout.addressIndex+1:], addressColumn) || slices.Contains(row[layout.balanceIndex+1:], balanceColumn) {
				return layout, fmt.Errorf("line %d: the header has more than one %s or %s column", layout.headerLine, addressColumn, balanceColumn)
			}
			if addressPattern.MatchString(line) {
				return layout, fmt.Errorf("line %d has both the header and an address; a line end is missing", layout.headerLine)
			}
			return layout, nil
		}
		if addressPattern.MatchString(line) && strings.ContainsAny(line, ",;\t|") && !strings.Contains(line, exportMarker) {
			return accountListLayout{}, fmt.Errorf("line %d has an address but no header row precedes it; start the file with the line %s,%s", lineIndex+1, addressColumn, balanceColumn)
		}
	}
	return accountListLayout{}, fmt.Errorf("no header row has the columns %s and %s; expected CSV text", addressColumn, balanceColumn)
}

func (l accountListLayout) parseRow(row []string) (account Account, err error) {
	if len(row) <= max(l.addressIndex, l.balanceIndex) {
		return account, fmt.Errorf("row lacks a value for %s or %s", addressColumn, balanceColumn)
	}
	if len(row) > l.columnCount {
		return account, fmt.Errorf("row has %d fields, but the header has %d; write balances without thousands separators", len(row), l.columnCount)
	}
	address, balance := row[l.addressIndex], row[l.balanceIndex]
	if next := l.balanceIndex + 1; l.separator == ',' && next < len(row) && len(balance) <= 3 && digitGroupPattern.MatchString(strings.Join(row[next:], ",")) {
		return account, fmt.Errorf("%s,%s may be one balance; write balances without thousands separators, or remove the column after %s",
			balance, row[next], balanceColumn)
	}
	if account.Address, err = parseAddress(address); err != nil {
		return account, fmt.Errorf("address %.80q: %w", address, err)
	}
	if !l.isExport && sigverify.IsSmallOrder(account.Address) {
		return account, fmt.Errorf("address %s has small order, so no key owns it", account.Address)
	}
	// 1.000 and 1,000 are ambiguous, and 1E+15 has lost digits, so only digits are accepted.
	if account.Balance, err = strconv.ParseUint(balance, 10, 64); err != nil || account.Balance > transfer.MaxAmount {
		return account, fmt.Errorf("balance %.40q is not a whole number from 0 to %d written with digits only", balance, uint64(transfer.MaxAmount))
	}
	return account, nil
}

// parseAddress accepts an address of any network, and a public key in hex.
func parseAddress(text string) (key chain.PublicKey, err error) {
	lowerCase := strings.ToLower(text)
	if strings.HasPrefix(lowerCase, "br") {
		return types.ParseAddressOfAnyNetwork(text)
	}
	err = key.UnmarshalText([]byte(strings.TrimPrefix(lowerCase, "0x")))
	return key, err
}

// writeAccountList writes accounts as a plain list.
func writeAccountList(destination io.Writer, accounts AccountSequence) error {
	if _, err := fmt.Fprintf(destination, "%s,%s\n", addressColumn, balanceColumn); err != nil {
		return err
	}
	for account, err := range accounts {
		if err == nil {
			_, err = fmt.Fprintf(destination, "%s,%d\n", account.Address, account.Balance)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
