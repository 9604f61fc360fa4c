package fileio

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	// AddressColumn is the column that every Table has.
	AddressColumn = "address"
	// MaxPrefixSize is how far into a Table its header may be, and the limit on one row.
	MaxPrefixSize = 64 << 10
)

// addressPattern keeps an account above the header from being skipped as a title.
var addressPattern = regexp.MustCompile(`[0-9A-Fa-f]{64}|(?i:br[0-9a-z]{59})`)

// digitGroupPattern matches what follows the first comma of 6,000, 1,000.00 and 1,00,000.
var digitGroupPattern = regexp.MustCompile(`^([0-9]{2},)*[0-9]{3}([^0-9-]|$)`)

var decimalsPattern = regexp.MustCompile(`^[0-9]{1,2}( ?([A-Z]{3}|\p{Sc}))?$`)

var errLongRow = fmt.Errorf("a row is longer than %d bytes, or a quote is not closed", MaxPrefixSize)

// TableFormat names the columns of a Table besides AddressColumn, in lower case.
type TableFormat struct {
	// NumberColumn holds integers from 0 to MaxNumber.
	NumberColumn string
	MaxNumber    uint64
	// TextColumn, unless it is empty, may be absent only from a header without unknown columns, which could be misspellings of it.
	TextColumn string
	// OriginMarker, unless it is empty, identifies the origin line of an export, which must precede the header.
	OriginMarker string
}

func (f *TableFormat) isOriginLine(line string) bool {
	return f.OriginMarker != "" && strings.Contains(line, f.OriginMarker)
}

// tableLayout says where the cells of a Table are.
type tableLayout struct {
	TableFormat
	separator  rune
	headerLine int
	// textIndex is -1 without a text column.
	addressIndex, numberIndex, textIndex int
	// header has the names of the columns, in lower case.
	header []string
}

// Table is a CSV file with an address and a number in each row, as people and spreadsheets save it. The columns have any
// order and letter case. The separator is the comma, semicolon, tab or bar that the header uses. Other columns, rows above the
// header, empty rows and lines that start with # are ignored, unless they may hold data. A line ends with LF, CRLF or CR.
type Table struct {
	// Prefix is the first MaxPrefixSize bytes of the text.
	Prefix string
	format TableFormat
	source *bufio.Reader
}

// TableRow has the cells of one row, without surrounding space.
type TableRow struct {
	// Line is the number of the row's first line, from 1.
	Line          int
	Address, Text string
	Number        uint64
	// NextCell is the cell after that of Number, or empty.
	NextCell string
	// MayHaveDecimals is set if NextCell has one or two digits and at most a currency, and only a comma separates them from Number, as in 2500,50.
	MayHaveDecimals bool
	header, cells   []string
}

// GetCell returns the cell of the column name, or the empty string. It is valid until the next row is read.
func (r *TableRow) GetCell(name string) string {
	if index := slices.Index(r.header, name); index >= 0 && index < len(r.cells) {
		return r.cells[index]
	}
	return ""
}

// OpenTable reads the prefix of source.
func OpenTable(source io.Reader, format TableFormat) (*Table, error) {
	buffered := bufio.NewReaderSize(&lineEndReader{source: NewTextReader(source)}, MaxPrefixSize)
	prefix, err := buffered.Peek(MaxPrefixSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return &Table{Prefix: string(prefix), format: format, source: buffered}, nil
}

// ReadRows finds the header. The rows can be read once. They continue after an invalid row, and end after invalid CSV syntax.
func (t *Table) ReadRows() (iter.Seq2[TableRow, error], error) {
	layout, err := findLayout(t.Prefix, t.format)
	if err != nil {
		return nil, err
	}
	return func(yield func(TableRow, error) bool) {
		if err := readTableRows(t.source, layout, yield); err != nil {
			yield(TableRow{}, err)
		}
	}, nil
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

func readTableRows(buffered *bufio.Reader, layout tableLayout, yield func(TableRow, error) bool) error {
	for range layout.headerLine {
		_, _ = buffered.ReadSlice('\n') // These lines are buffered, and the last may lack its line feed.
	}
	lines := &commentChecker{source: buffered, layout: layout}
	limited := &io.LimitedReader{R: lines}
	reader := newCSVReader(limited, layout.separator)
	for {
		limited.N = MaxPrefixSize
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
		if slices.ContainsFunc(row, mayHideRow) {
			return fmt.Errorf("line %d: a field has several lines and an address; check its quotes and line endings", lineNumber)
		}
		row = trimRow(row)
		if len(row) == 0 {
			continue
		}
		parsed, err := layout.parseRow(row)
		parsed.header, parsed.cells = layout.header, row
		if next := layout.numberIndex + 1; err == nil && next < len(row) {
			parsed.NextCell = row[next]
			parsed.MayHaveDecimals = decimalsPattern.MatchString(row[next]) && layout.separator == ',' && bytes.Contains(lines.lastLine, []byte(row[next-1]+","+row[next]))
		}
		if parsed.Line = lineNumber; err != nil {
			err = fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if !yield(parsed, err) {
			return nil
		}
	}
}

func mayHideRow(field string) bool {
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

func (l *tableLayout) parseRow(row []string) (parsed TableRow, err error) {
	if len(row) <= max(l.addressIndex, l.numberIndex) {
		return parsed, fmt.Errorf("row lacks a value for %s or %s", AddressColumn, l.NumberColumn)
	}
	if len(row) > len(l.header) {
		return parsed, fmt.Errorf("row has %d fields, but the header has %d; write %ss without thousands separators, and quote a cell that contains %q",
			len(row), len(l.header), l.NumberColumn, l.separator)
	}
	number := row[l.numberIndex]
	if next := l.numberIndex + 1; l.separator == ',' && next < len(row) && len(number) <= 3 && digitGroupPattern.MatchString(strings.Join(row[next:], ",")) {
		return parsed, fmt.Errorf("%.3s,%.40s may be one %[3]s; write %[3]ss without thousands separators, or make %[3]s the last column", number, row[next], l.NumberColumn)
	}
	if parsed.Address = row[l.addressIndex]; l.textIndex >= 0 && l.textIndex < len(row) {
		parsed.Text = row[l.textIndex]
	}
	// 1.000 and 1,000 are ambiguous, and 1E+15 has lost digits, so only digits are accepted.
	if parsed.Number, err = strconv.ParseUint(number, 10, 64); err != nil || parsed.Number > l.MaxNumber {
		return parsed, fmt.Errorf("%s %.40q is not a whole number from 0 to %d written with digits only%s", l.NumberColumn, number, l.MaxNumber, explainNumberFormat(number))
	}
	return parsed, nil
}

func explainNumberFormat(number string) string {
	switch {
	case strings.Contains(strings.ToUpper(number), "E+"):
		return "; scientific notation may have lost digits"
	case strings.ContainsAny(number, ".,"):
		return "; a point or comma may separate thousands or decimals"
	default:
		return ""
	}
}
