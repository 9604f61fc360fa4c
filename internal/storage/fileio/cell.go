package fileio

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"
)

// damagedCellPattern matches a number in a spreadsheet's scientific notation, a formula error in any language, and a column that was too narrow.
var damagedCellPattern = regexp.MustCompile(`^(-?[0-9]([.,][0-9]+)?[Ee][+-][0-9]{2,3}|#(N/[ABD]|NV|Н/Д|[¡¿]?[\p{Lu}/0_.]+[!?]|##+)|Err:[0-9]{3})$`)

// IsDamagedCell reports whether text is what a spreadsheet saves instead of a long number or the result of a failed formula.
func IsDamagedCell(text string) bool { return damagedCellPattern.MatchString(text) }

// EscapeCell keeps text from acting as a formula in a spreadsheet or as a control sequence in a terminal. Backslashes and
// unprintable characters get Go escapes. An apostrophe precedes a character that starts a formula at the start of the cell, and after a
// semicolon, where spreadsheets of some locales split a row.
func EscapeCell(text string) string {
	var escaped strings.Builder
	isCellStart := true
	for _, character := range text {
		if isCellStart && strings.ContainsRune("=+-@'＝＋－＠", character) {
			escaped.WriteByte('\'')
		}
		isCellStart = character == ';' || (isCellStart && (unicode.IsSpace(character) || character == '"'))
		if character != '\\' && unicode.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// UnescapeCell returns the text for which EscapeCell returns cell. If there is none, it returns cell.
func UnescapeCell(cell string) string {
	if !strings.ContainsAny(cell, `'\`) {
		return cell
	}
	text := ""
	for remaining := cell; remaining != ""; {
		// An apostrophe is a prefix only where a formula could start.
		if remaining[0] == '\'' && EscapeCell(text+"=") == EscapeCell(text)+"'=" {
			remaining = remaining[1:]
		}
		character, _, tail, err := strconv.UnquoteChar(remaining, 0)
		if err != nil {
			return cell
		}
		text, remaining = text+string(character), tail
	}
	if EscapeCell(text) != cell {
		return cell
	}
	return text
}
