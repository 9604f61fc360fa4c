package fileio

import (
	"testing"
	"unicode/utf8"
)

func FuzzUnescapeCell(f *testing.F) {
	for _, text := range []string{"=1+1", "'", "''=", "a;-b", ` "@x`, "O'Brien", `a\b`, "\t=\x1b\u200c\u0085", `\'`, "\x00;'"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if !utf8.ValidString(text) || len(text) > 256 {
			return
		}
		if unescaped := UnescapeCell(EscapeCell(text)); unescaped != text {
			t.Errorf("%q became %q", text, unescaped)
		}
		if unescaped := UnescapeCell(text); unescaped != text && EscapeCell(unescaped) != text {
			t.Errorf("%q is not the escaped form of %q", text, unescaped)
		}
	})
}
