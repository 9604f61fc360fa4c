package proof_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func encodeLastSeal(tb testing.TB) (*proof.LastSeal, []byte) {
	seal := proof.BuildLastSeal(chain.Hash{1}, transfer.Key{ExpiresAt: 5}, []transfer.Key{{ExpiresAt: 6, ID: chain.Hash{2}}, {ExpiresAt: 7}})
	var encoded bytes.Buffer
	testutil.RequireNoError(tb, seal.WriteFile(&encoded))
	return seal, encoded.Bytes()
}

func TestLastSealIsRejectedAfterEveryChangeAndTruncation(t *testing.T) {
	seal, encoded := encodeLastSeal(t)
	read, err := proof.ReadLastSeal(bytes.NewReader(encoded), seal.GetRoot())
	if err != nil || read.ChainID != seal.ChainID || read.KeyRange != seal.KeyRange || !slices.Equal(read.Keys, seal.Keys) {
		t.Fatalf("seal is %+v with error %v, expected %+v", read, err, seal)
	}
	for offset := range encoded {
		changed := slices.Clone(encoded)
		changed[offset] ^= 1
		for _, invalid := range [][]byte{changed, encoded[:offset], slices.Concat(encoded, encoded[offset:])} {
			if _, err := proof.ReadLastSeal(bytes.NewReader(invalid), seal.GetRoot()); !errors.Is(err, chain.ErrInvalid) {
				t.Fatalf("error for a change at offset %d is %v, expected chain.ErrInvalid", offset, err)
			}
		}
	}
}

func FuzzReadLastSeal(f *testing.F) {
	seal, valid := encodeLastSeal(f)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := proof.ReadLastSeal(bytes.NewReader(encoded), seal.GetRoot()); (err == nil) != bytes.Equal(encoded, valid) {
			t.Fatalf("error for %x is %v", encoded, err)
		}
	})
}
