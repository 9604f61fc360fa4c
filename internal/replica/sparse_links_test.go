package replica

import "testing"

func FuzzDecodeLinkShortage(f *testing.F) {
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, body []byte) {
		hasShortage, err := decodeLinkShortage(body)
		if isValid := len(body) == 1 && body[0] <= 1; isValid != (err == nil) || (isValid && hasShortage != (body[0] == 1)) {
			t.Fatalf("body %x decodes to %t, %v", body, hasShortage, err)
		}
	})
}
