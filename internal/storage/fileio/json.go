package fileio

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
)

// DecodeJSON is json.Unmarshal for a document that every parser must read alike. Package json ignores unknown
// fields, matches names in any letter case and keeps the last of two equal names; DecodeJSON refuses all three.
// The field names of destination must be lower-case ASCII.
func DecodeJSON(encoded []byte, destination any) error {
	if err := ValidateJSON(encoded); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	return decoder.Decode(destination)
}

// ValidateJSON returns an error unless encoded is one JSON value whose objects have distinct, lower-case field names.
func ValidateJSON(encoded []byte) error {
	// This pass also limits the depth for validateFieldNames.
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	if err := decoder.Decode(new(json.RawMessage)); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("json: data after the top-level value")
	}
	tokens := json.NewDecoder(bytes.NewReader(encoded))
	tokens.UseNumber()
	return validateFieldNames(tokens)
}

// validateFieldNames consumes one value of a valid document.
func validateFieldNames(tokens *json.Decoder) error {
	opening, err := tokens.Token()
	if _, isComposite := opening.(json.Delim); err != nil || !isComposite {
		return err
	}
	for names := map[string]bool{}; tokens.More(); {
		if opening == json.Delim('{') {
			token, err := tokens.Token()
			name, _ := token.(string)
			switch {
			case err != nil:
				return err
			case strings.ContainsFunc(name, func(character rune) bool { return character > unicode.MaxASCII || unicode.IsUpper(character) }):
				return fmt.Errorf("json: unknown field %.60q; field names are lower-case", name)
			case names[name]:
				return fmt.Errorf("json: field %.60q occurs twice in one object", name)
			}
			names[name] = true
		}
		if err := validateFieldNames(tokens); err != nil {
			return err
		}
	}
	_, err = tokens.Token()
	return err
}
