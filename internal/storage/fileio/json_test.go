package fileio

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
)

// FuzzDecodeJSON compares each accepted document with what a case-sensitive parser reads.
func FuzzDecodeJSON(f *testing.F) {
	for _, seed := range []string{
		`{"keys":1}`, `{"keys":1,"Keys":2}`, `{"keys":1,"\u212aeys":2}`, `{"keys":1,"key\u017f":2}`, `{"keys":1,"keys":null}`, `[{}]`, `{} 1`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var decoded struct {
			Keys int `json:"keys"`
		}
		if DecodeJSON(encoded, &decoded) != nil {
			return
		}
		var fields map[string]int
		if err := json.Unmarshal(encoded, &fields); err != nil || len(fields) > 1 || fields["keys"] != decoded.Keys {
			t.Errorf("DecodeJSON read %d from %q, but the fields are %v with error %v", decoded.Keys, encoded, fields, err)
		}
	})
}

// hasValidNames consumes one value of a valid document with the tokenizer of package json.
func hasValidNames(tokens *json.Decoder) bool {
	opening, _ := tokens.Token()
	if _, isComposite := opening.(json.Delim); !isComposite {
		return true
	}
	for names := map[string]bool{}; tokens.More(); {
		if opening == json.Delim('{') {
			token, _ := tokens.Token()
			name := token.(string)
			if names[name] || strings.ContainsFunc(name, func(character rune) bool { return character > 127 || (character >= 'A' && character <= 'Z') }) {
				return false
			}
			names[name] = true
		}
		if !hasValidNames(tokens) {
			return false
		}
	}
	_, _ = tokens.Token()
	return true
}

func FuzzValidateJSON(f *testing.F) {
	for _, seed := range []string{
		`{"a":{"a":1},"b":[{"a":"}"},{"a":":"}]}`, `{"a":{"b":1},"a":2}`, `{"a":1,"\u0061":2}`, `{"a\\":"\"a\":","a":"\\"}`, `{"é":1}`, `["A"]`, `{"a"`, ``,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		tokens := json.NewDecoder(bytes.NewReader(encoded))
		tokens.UseNumber()
		if err, expected := ValidateJSON(encoded), json.Valid(encoded) && hasValidNames(tokens); (err == nil) != expected {
			t.Errorf("ValidateJSON(%q) is %v, expected validity %t", encoded, err, expected)
		}
	})
}
