package transfer

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/types"
)

func buildReference(text string) types.Reference {
	reference, _ := types.NewReference(text)
	return reference
}

func encodeCompact(transfers ...Transfer) (encoded []byte) {
	var writer CompactCodec
	for index := range transfers {
		encoded = writer.AppendTransfer(encoded, &transfers[index])
	}
	return encoded
}

func decodeCompact(encoded []byte) (transfers []Transfer, _ error) {
	var decoder CompactCodec
	// Every field of a reused transfer must be overwritten.
	reader, reused := codec.NewReader(encoded), Transfer{Nonce: 1, Reference: buildReference("stale")}
	for reader.Len() > 0 {
		decoder.ReadTransfer(reader, &reused)
		transfers = append(transfers, reused)
	}
	return transfers, reader.Finish()
}

var compactSamples = []struct {
	Transfer
	size int
}{
	{Transfer{Amount: MaxAmount, ExpiresAt: MaxExpiry, MaxFee: MaxAmount, Reference: buildReference(strings.Repeat("é", 16))}, MaxCompactSize},
	{Transfer{Amount: 1, ExpiresAt: 1}, MinCompactSize + 5 + 1},
	{Transfer{Amount: 1, ExpiresAt: 1, PaymentID: 1 << 63, Sender: chain.PublicKey{1}, Signature: chain.Signature{2}}, MinCompactSize},
	{Transfer{Amount: 1, ExpiresAt: 16}, MinCompactSize},
	{Transfer{Amount: 1, ExpiresAt: 32}, MinCompactSize + 1},
	{Transfer{Amount: 1, ExpiresAt: 16, Reference: buildReference("abc")}, MinCompactSize + 4},
}

func TestCompactEncodingHasTheStatedSizes(t *testing.T) {
	var transfers []Transfer
	size := 0
	for index, sample := range compactSamples {
		transfers, size = append(transfers, sample.Transfer), size+sample.size
		encoded := encodeCompact(transfers...)
		if decoded, err := decodeCompact(encoded); err != nil || !slices.Equal(decoded, transfers) || len(encoded) != size {
			t.Fatalf("sample %d: %d bytes decode to %+v with error %v, expected %d bytes", index, len(encoded), decoded, err, size)
		}
	}
}

func TestCompactDecoderRejectsInvalidBodies(t *testing.T) {
	// The tag 8 adds one second to the expiry, and the tag 4 subtracts one.
	for name, test := range map[string]struct {
		amount byte
		rest   []byte
	}{
		"":                  {1, []byte{8}},
		"amount 0":          {0, []byte{8}},
		"no expiry":         {1, []byte{0}},
		"negative expiry":   {1, []byte{4}},
		"repeated max_fee":  {1, []byte{8 | hasMaxFeeFlag, 0}},
		"empty reference":   {1, []byte{8 | hasReferenceFlag, 0}},
		"invalid UTF-8":     {1, []byte{8 | hasReferenceFlag, 1, 0xff}},
		"33-byte reference": {1, append([]byte{8 | hasReferenceFlag, 33}, make([]byte, 33)...)},
	} {
		encoded := slices.Concat(make([]byte, 64), []byte{test.amount}, make([]byte, 8), test.rest, make([]byte, 64))
		if _, err := decodeCompact(encoded); (err == nil) != (name == "") {
			t.Errorf("case %q: error is %v", name, err)
		}
	}
}

func FuzzCompactCodec(f *testing.F) {
	for _, sample := range compactSamples {
		f.Add(encodeCompact(compactSamples[2].Transfer, sample.Transfer))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		transfers, err := decodeCompact(encoded)
		if err != nil {
			return
		}
		isInvalid := func(decoded Transfer) bool { return !decoded.IsExecutable() }
		if !bytes.Equal(encodeCompact(transfers...), encoded) || slices.ContainsFunc(transfers, isInvalid) {
			t.Fatalf("%x decodes to %+v", encoded, transfers)
		}
	})
}
