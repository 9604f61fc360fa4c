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

// encodeSealTransfers gives the second block of encodeLastSeal real transfers. The first precedes rules version 2.
func encodeSealTransfers(tb testing.TB) (*proof.LastSeal, []transfer.Transfer, []byte) {
	seal, _ := encodeLastSeal(tb)
	transfers := []transfer.Transfer{{Sender: chain.PublicKey{1}, Amount: 5, ExpiresAt: 6}, {Recipient: chain.PublicKey{2}, Amount: 7, ExpiresAt: 7}}
	for index := range transfers {
		seal.Blocks[1].IDs[index] = transfers[index].ComputeID(seal.ChainID)
	}
	var encoded bytes.Buffer
	testutil.RequireNoError(tb, seal.WriteTransfers(&encoded, func(chain.Height) ([]transfer.Transfer, error) { return transfers, nil }))
	return seal, transfers, encoded.Bytes()
}

func TestSealTransfersAreRejectedAfterEveryChangeAndTruncation(t *testing.T) {
	seal, expected, encoded := encodeSealTransfers(t)
	if read, err := seal.ReadTransfers(bytes.NewReader(encoded)); err != nil || len(read) != 1 || !slices.Equal(read[0], expected) {
		t.Fatalf("the transfers are %v with error %v, expected one block with %v", read, err, expected)
	}
	for offset := range encoded {
		changed := slices.Clone(encoded)
		changed[offset] ^= 1
		for _, invalid := range [][]byte{changed, encoded[:offset], slices.Concat(encoded, encoded[offset:])} {
			if _, err := seal.ReadTransfers(bytes.NewReader(invalid)); !errors.Is(err, chain.ErrInvalid) {
				t.Fatalf("error for a change at offset %d is %v, expected chain.ErrInvalid", offset, err)
			}
		}
	}
}

func FuzzReadSealTransfers(f *testing.F) {
	seal, _, valid := encodeSealTransfers(f)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := seal.ReadTransfers(bytes.NewReader(encoded)); bytes.Equal(encoded, valid) != (err == nil) {
			t.Fatalf("error for %x is %v", encoded, err)
		}
	})
}
