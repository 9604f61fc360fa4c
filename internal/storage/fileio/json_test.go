package fileio

import (
	"encoding/json"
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
