package fileio

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

var (
	// formulaErrorPattern matches a first cell such as #N/A, #REF! or #NAME?.
	formulaErrorPattern = regexp.MustCompile(`^#(N/A|NV|[A-Z/0]+[!?])[,;\t|]`)
	numberPattern       = regexp.MustCompile(`^[\s"]*[0-9]+[\s"]*$`)
)

// commentChecker passes on the lines below the header row. It fails at a line
// that the CSV reader would skip as a comment although it has data.
type commentChecker struct {
	source *bufio.Reader
	layout tableLayout
	// line is the unread part of the current line, and err the error that follows it.
	line      []byte
	err       error
	lineCount int
	// lastLine is the whole current line. Each Read ends with a line, so that is the last one of the row that was just parsed.
	lastLine []byte
}

func (c *commentChecker) Read(buffer []byte) (int, error) {
	if len(c.line) == 0 && c.err == nil {
		c.line, c.err = c.source.ReadSlice('\n')
		c.lastLine = c.line
		c.lineCount++
		if errors.Is(c.err, bufio.ErrBufferFull) {
			c.err = errLongRow
		}
		if err := c.checkLine(); err != nil {
			c.line, c.err = nil, err
		}
	}
	if len(c.line) == 0 {
		return 0, c.err
	}
	count := copy(buffer, c.line)
	c.line = c.line[count:]
	return count, nil
}

func (c *commentChecker) checkLine() error {
	lineNumber := c.layout.headerLine + c.lineCount
	if c.layout.isOriginLine(string(c.line)) {
		return fmt.Errorf("line %d: the origin line of an export is below the header row, as after sorting; "+
			"copy the export again, or delete that line if you changed the rows on purpose", lineNumber)
	}
	if !bytes.HasPrefix(c.line, []byte("#")) {
		return nil
	}
	fields := strings.Split(string(c.line), string(c.layout.separator))
	hasNumber := c.layout.numberIndex < len(fields) && numberPattern.MatchString(fields[c.layout.numberIndex])
	if hasNumber || addressPattern.Match(c.line) || formulaErrorPattern.Match(c.line) {
		return fmt.Errorf("line %d starts with # like a comment, but may be an account; "+
			"delete the line, or remove the # or quote the first field to use it", lineNumber)
	}
	return nil
}
