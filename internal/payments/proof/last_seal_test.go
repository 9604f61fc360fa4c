package proof_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func encodeLastSeal(tb testing.TB) (*proof.LastSeal, []byte) {
	seal := proof.BuildLastSeal(chain.Hash{1}, transfer.Key{ExpiresAt: 5}, []transfer.Key{{ExpiresAt: 6, ID: chain.Hash{2}}, {ExpiresAt: 7}})
	for index := range 2 {
		block := proof.SealedBlock{IDs: []chain.Hash{{byte(index + 2)}, {9, byte(index)}}, Outcomes: []transfer.Outcome{transfer.Applied, transfer.InsufficientFunds}}
		var tree transfer.Tree
		tree.Rebuild(block.IDs, block.Outcomes)
		block.Commit = chain.Commit{Height: chain.Height(index + 8), OutcomeCount: 2, OutcomeRoot: tree.GetRoot()}
		if index > 0 {
			block.Commit.Previous = getLastCommitHash(seal)
		}
		seal.Blocks = append(seal.Blocks, block)
	}
	var encoded bytes.Buffer
	testutil.RequireNoError(tb, seal.WriteFile(&encoded))
	return seal, encoded.Bytes()
}

func getLastCommitHash(seal *proof.LastSeal) chain.Hash {
	return seal.Blocks[len(seal.Blocks)-1].Commit.ComputeHash()
}

func TestLastSealOfAnEarlierReleaseOpens(t *testing.T) {
	seal, _ := encodeLastSeal(t)
	encoded := seal.Keys[1].Append(seal.Keys[0].Append(seal.Start.Append(append([]byte("bulrush seal 1\n"), seal.ChainID[:]...))))
	if read, err := proof.ReadLastSeal(bytes.NewReader(encoded), seal.GetRoot(), getLastCommitHash(seal)); err != nil || !slices.Equal(read.Keys, seal.Keys) {
		t.Fatalf("seal is %+v with error %v, expected the keys %v", read, err, seal.Keys)
	}
}

func TestLastSealIsRejectedAfterEveryChangeAndTruncation(t *testing.T) {
	seal, encoded := encodeLastSeal(t)
	read, err := proof.ReadLastSeal(bytes.NewReader(encoded), seal.GetRoot(), getLastCommitHash(seal))
	if err != nil || read.ChainID != seal.ChainID || read.KeyRange != seal.KeyRange || !slices.Equal(read.Keys, seal.Keys) {
		t.Fatalf("seal is %+v with error %v, expected %+v", read, err, seal)
	}
	if block, index := read.FindOutcome(chain.Hash{9, 1}); block == nil || block.Commit.Height != 9 || block.Outcomes[index] != transfer.InsufficientFunds {
		t.Errorf("found index %d of block %+v, expected the second transfer of block 9", index, block)
	}
	for offset := range encoded {
		changed := slices.Clone(encoded)
		changed[offset] ^= 1
		for _, invalid := range [][]byte{changed, encoded[:offset], slices.Concat(encoded, encoded[offset:])} {
			if _, err := proof.ReadLastSeal(bytes.NewReader(invalid), seal.GetRoot(), getLastCommitHash(seal)); !errors.Is(err, chain.ErrInvalid) {
				t.Fatalf("error for a change at offset %d is %v, expected chain.ErrInvalid", offset, err)
			}
		}
	}
}

func FuzzReadLastSeal(f *testing.F) {
	seal, valid := encodeLastSeal(f)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		read, err := proof.ReadLastSeal(bytes.NewReader(encoded), seal.GetRoot(), getLastCommitHash(seal))
		if err != nil {
			if bytes.Equal(encoded, valid) {
				t.Fatalf("error for the valid seal is %v", err)
			}
			return
		}
		// A seal may lack its earliest blocks, which only costs their outcomes.
		omittedCount := len(seal.Blocks) - len(read.Blocks)
		if omittedCount < 0 || read.ChainID != seal.ChainID || read.KeyRange != seal.KeyRange || !slices.Equal(read.Keys, seal.Keys) ||
			(len(read.Blocks) != 0 && !reflect.DeepEqual(read.Blocks, seal.Blocks[omittedCount:])) {
			t.Fatalf("%x was accepted as %+v", encoded, read)
		}
	})
}
