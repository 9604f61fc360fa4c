package bulkpay

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

// ErrAmbiguousRows reports valid rows that probably differ from what their author meant.
var ErrAmbiguousRows = errors.New("the CSV file has ambiguous rows")

// ambiguityChecker collects the ambiguous rows of one file.
type ambiguityChecker struct {
	problems []error
	// decimalProblems count unless the cells after the amounts are a column of numbers: all are numeric, and one has over two digits or they count the rows.
	decimalProblems                             []error
	hasOtherText, hasLongNumber, hasOtherNumber bool
	rowCount                                    int
}

func (c *ambiguityChecker) checkRow(cells *fileio.TableRow) {
	next := cells.NextCell
	c.rowCount++
	c.hasOtherText = c.hasOtherText || next == "" || strings.Trim(next, "0123456789") != ""
	c.hasLongNumber = c.hasLongNumber || len(next) > 2
	c.hasOtherNumber = c.hasOtherNumber || next != strconv.Itoa(c.rowCount)
	if cells.MayHaveDecimals && len(c.decimalProblems) < maxErrorCount {
		c.decimalProblems = append(c.decimalProblems, fmt.Errorf(
			"line %d: %d,%s may be one amount with decimals; write amounts in whole units, or quote the cell after the amount", cells.Line, cells.Number, next))
	}
	if len(c.problems) < maxErrorCount {
		if problem := describeAmbiguity(cells); problem != "" {
			c.problems = append(c.problems, fmt.Errorf("line %d: %s", cells.Line, problem))
		}
	}
}

// describeAmbiguity returns the empty string for a row that is clear by itself.
func describeAmbiguity(cells *fileio.TableRow) string {
	reference := cells.Text
	switch isResult := cells.GetCell("line") != "" && cells.GetCell("height") != ""; {
	case fileio.IsDamagedCell(reference):
		return fmt.Sprintf("reference %q is a spreadsheet's rounded number or formula error; format the column as text, and enter it again", reference)
	case isResult && cells.GetCell("outcome") == client.Applied.String():
		return "it is the result of a row that was paid"
	case isResult && cells.GetCell("status") == string(client.StatusUnknown):
		return "it is the result of a row that may be paid; repeat the first command to finish it"
	}
	if original := fileio.UnescapeCell(reference); original != reference {
		return fmt.Sprintf("reference %s is how a results file or a history escapes %q; copy the reference from the first file", reference, original)
	}
	return ""
}

func (c *ambiguityChecker) joinErrors() error {
	problems := c.problems
	if c.hasOtherText || (c.hasOtherNumber && !c.hasLongNumber) {
		problems = slices.Concat(problems, c.decimalProblems)
	}
	if len(problems) == 0 {
		return nil
	}
	return fmt.Errorf("%w:\n%w", ErrAmbiguousRows, errors.Join(problems[:min(len(problems), maxErrorCount)]...))
}
