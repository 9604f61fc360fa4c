package types

import (
	"errors"
	"fmt"
	"unicode/utf8"
)

// MaxReferenceSize limits the UTF-8 encoding of a Reference, in bytes.
const MaxReferenceSize = 32

// Reference is the sender's text in a transfer. It is comparable, and its zero value is empty.
// It can hold control characters, so escape it for a terminal, page or spreadsheet.
type Reference struct {
	size    uint8
	content [MaxReferenceSize]byte
}

// NewReference returns an error unless text is valid UTF-8 of at most MaxReferenceSize bytes.
func NewReference(text string) (reference Reference, err error) {
	err = reference.UnmarshalText([]byte(text))
	return reference, err
}

// Len returns the size of the text in bytes.
func (r Reference) Len() int { return int(r.size) }

// String returns the text.
func (r Reference) String() string { return string(r.content[:r.size]) }

// AppendText appends the text. The error is always nil.
func (r Reference) AppendText(buffer []byte) ([]byte, error) {
	return append(buffer, r.content[:r.size]...), nil
}

// MarshalText returns the text.
func (r Reference) MarshalText() ([]byte, error) { return r.AppendText(nil) }

// UnmarshalText sets the reference, with the checks of NewReference.
func (r *Reference) UnmarshalText(text []byte) error {
	if len(text) > MaxReferenceSize {
		return fmt.Errorf("reference has %d bytes in UTF-8, expected at most %d", len(text), MaxReferenceSize)
	}
	if !utf8.Valid(text) {
		return errors.New("reference is not valid UTF-8")
	}
	*r = Reference{size: uint8(len(text))}
	copy(r.content[:], text)
	return nil
}
