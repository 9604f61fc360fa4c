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
	seal.Fees = []uint64{10, 25}
	for index := range 2 {
		block := proof.SealedBlock{IDs: []chain.Hash{{byte(index + 2)}, {9, byte(index)}}, Outcomes: []transfer.Outcome{transfer.Applied, transfer.InsufficientFunds}}
		var tree transfer.Tree
		tree.Rebuild(block.IDs, block.Outcomes)
		block.Commit = chain.Commit{Height: chain.Height(index + 8), OutcomeCount: 2, OutcomeRoot: tree.GetRoot()}
		if index > 0 {
			block.Segment = &transfer.Segment{KeyRange: transfer.KeyRange{Start: transfer.Key{ExpiresAt: 3}, End: seal.Start}, Keys: []transfer.Key{{ExpiresAt: 4, ID: chain.Hash{8}}}}
			block.Commit.IsExtended, block.Commit.Epoch, block.Commit.SealEndTime = true, 1, seal.Start.ExpiresAt
			block.Commit.Previous, block.Commit.SealRoot = getLastCommitHash(seal), transfer.BuildSeal(seal.ChainID, *block.Segment).GetRoot()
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
	if read, err := proof.ReadLastSeal(bytes.NewReader(encoded), transfer.BuildSeal(seal.ChainID, seal.Segment).GetRoot(), getLastCommitHash(seal)); err != nil || !slices.Equal(read.Keys, seal.Keys) {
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

func TestLastSealCoversTheRangesOfItsBlocks(t *testing.T) {
	seal, encoded := encodeLastSeal(t)
	read, err := proof.ReadLastSeal(bytes.NewReader(encoded), seal.GetRoot(), getLastCommitHash(seal))
	testutil.RequireNoError(t, err)
	for key, expected := range map[transfer.Key][2]bool{
		{ExpiresAt: 2}: {false, false}, {ExpiresAt: 3}: {true, false}, {ExpiresAt: 4, ID: chain.Hash{8}}: {true, true}, {ExpiresAt: 5}: {true, false},
	} {
		if isCovered, isOrdered := read.LookupTransfer(key.ExpiresAt, key.ID); [2]bool{isCovered, isOrdered} != expected {
			t.Errorf("key %v has isCovered %t and isOrdered %t, expected %v", key, isCovered, isOrdered, expected)
		}
	}
}

func FuzzReadLastSeal(f *testing.F) {
	seal, valid := encodeLastSeal(f)
	// Homes of one height have one root, but a pruned one lacks the earliest blocks, or the keys of a block's seal.
	validFiles, withoutSegment := [][]byte{valid}, slices.Clone(seal.Blocks)
	withoutSegment[1].Segment = nil
	for _, blocks := range [][]proof.SealedBlock{seal.Blocks[1:], withoutSegment, withoutSegment[1:], nil} {
		var encoded bytes.Buffer
		pruned := *seal
		pruned.Blocks = blocks
		testutil.RequireNoError(f, pruned.WriteFile(&encoded))
		validFiles = append(validFiles, encoded.Bytes())
	}
	for _, file := range validFiles {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, err := proof.ReadLastSeal(bytes.NewReader(encoded), seal.GetRoot(), getLastCommitHash(seal))
		if isValid := slices.ContainsFunc(validFiles, func(file []byte) bool { return bytes.Equal(file, encoded) }); isValid != (err == nil) {
			t.Fatalf("error for %x is %v, but isValid is %t", encoded, err, isValid)
		}
	})
}
