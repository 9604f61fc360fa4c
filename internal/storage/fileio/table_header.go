package fileio

import (
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxHeaderLineCount limits the lines of a header whose cells have line breaks, so that the search stays linear.
const maxHeaderLineCount = 32

// findLayout returns the layout of the first header. A line that starts with # is the header, with a column of row numbers,
// only if no other one precedes the first address.
func findLayout(prefix string, format TableFormat) (tableLayout, error) {
	lines := strings.SplitAfter(strings.ToLower(prefix), "\n")
	var commented *tableLayout
	var commentedErr error
	missingErr := fmt.Errorf("no header row has the columns %s and %s; expected CSV text", AddressColumn, format.NumberColumn)
	for lineIndex, line := range strings.Split(prefix, "\n") {
		layout, err := parseHeader(lines[lineIndex:min(len(lines), lineIndex+maxHeaderLineCount)], lineIndex+1, format)
		if layout != nil && !strings.HasPrefix(line, "#") {
			return *layout, err
		} else if layout != nil {
			commented, commentedErr = layout, err
		}
		if addressPattern.MatchString(line) && strings.ContainsAny(line, ",;\t|") && !format.isOriginLine(line) {
			missingErr = fmt.Errorf("line %d has an address but no header row precedes it; start the file with the line %s",
				lineIndex+1, strings.TrimSuffix(AddressColumn+","+format.NumberColumn+","+format.TextColumn, ","))
			break
		}
	}
	if commented == nil {
		return tableLayout{}, missingErr
	}
	return *commented, commentedErr
}

// parseHeader returns nil unless lines, which are in lower case, start with a header at firstLine.
func parseHeader(lines []string, firstLine int, format TableFormat) (*tableLayout, error) {
	if !strings.Contains(lines[0], `"`) {
		lines = lines[:1]
	}
	text := strings.Join(lines, "")
	if !strings.Contains(text, AddressColumn) {
		return nil, nil
	}
	for _, separator := range ",;\t|" {
		reader := newCSVReader(strings.NewReader(text), separator)
		reader.Comment = 0
		row, readErr := reader.Read() // After an error, row has the cells before it.
		row, consumed := trimRow(row), text[:reader.InputOffset()]
		layout := &tableLayout{
			TableFormat: format, separator: separator, header: row,
			headerLine:   firstLine + strings.Count(strings.TrimSuffix(consumed, "\n"), "\n"),
			addressIndex: slices.Index(row, AddressColumn), numberIndex: slices.Index(row, format.NumberColumn), textIndex: -1,
		}
		switch parseError, isMalformed := errors.AsType[*csv.ParseError](readErr); {
		case layout.addressIndex < 0 || layout.numberIndex < 0:
		case isMalformed:
			return layout, fmt.Errorf("line %d: cell %d of the header: %w; a separator or the line end must follow a closing quote", firstLine, len(row)+1, parseError.Err)
		case slices.Contains(row[layout.addressIndex+1:], AddressColumn) || slices.Contains(row[layout.numberIndex+1:], format.NumberColumn):
			return layout, fmt.Errorf("line %d: the header has more than one %s or %s column", firstLine, AddressColumn, format.NumberColumn)
		case addressPattern.MatchString(consumed):
			return layout, fmt.Errorf("line %d has both the header and an address; a line end is missing", firstLine)
		default:
			return layout, layout.findTextColumn(row)
		}
	}
	return nil, nil
}

func (l *tableLayout) findTextColumn(header []string) error {
	if l.TextColumn == "" {
		return nil
	}
	l.textIndex = slices.Index(header, l.TextColumn)
	if slices.Contains(header[l.textIndex+1:], l.TextColumn) {
		return fmt.Errorf("line %d: the header has more than one %s column", l.headerLine, l.TextColumn)
	}
	for index, name := range header {
		if l.textIndex < 0 && name != "" && index != l.addressIndex && index != l.numberIndex {
			return fmt.Errorf("line %d: the header has the column %.40q but no column %s; rename a column, or add an empty one", l.headerLine, name, l.TextColumn)
		}
	}
	return nil
}
