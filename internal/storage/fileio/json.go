package fileio

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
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
	if !json.Valid(encoded) {
		return cmp.Or(json.NewDecoder(bytes.NewReader(encoded)).Decode(new(json.RawMessage)), errors.New("json: data after the top-level value"))
	}
	// The syntax is valid, so a colon outside a string follows a field name of the innermost open object.
	var lastString []byte
	var openObjects []map[string]bool
	for offset := 0; offset < len(encoded); offset++ {
		switch encoded[offset] {
		case '{':
			openObjects = append(openObjects, map[string]bool{})
		case '}':
			openObjects = openObjects[:len(openObjects)-1]
		case '"':
			start := offset
			for offset++; encoded[offset] != '"'; offset++ {
				if encoded[offset] == '\\' {
					offset++
				}
			}
			lastString = encoded[start : offset+1]
		case ':':
			if err := addFieldName(openObjects[len(openObjects)-1], lastString); err != nil {
				return err
			}
		}
	}
	return nil
}

// addFieldName adds the value of a valid JSON string to names.
func addFieldName(names map[string]bool, quoted []byte) error {
	name := string(quoted[1 : len(quoted)-1])
	if strings.Contains(name, `\`) {
		unquoted := new(string)
		_ = json.Unmarshal(quoted, unquoted)
		name = *unquoted
	}
	switch {
	case strings.ContainsFunc(name, func(character rune) bool { return character > unicode.MaxASCII || unicode.IsUpper(character) }):
		return fmt.Errorf("json: unknown field %.60q; field names are lower-case", name)
	case names[name]:
		return fmt.Errorf("json: field %.60q occurs twice in one object", name)
	}
	names[name] = true
	return nil
}
