package epochstore

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const longChainEpochCount = 3 * cachedRecordCount

// addRecords adds longChainEpochCount epochs with three signers each, and returns their records.
func addRecords(t *testing.T, store *Store) (records [][]byte) {
	for range longChainEpochCount {
		records = append(records, buildReplacement(t, store.GetNetwork(), 3))
		testutil.RequireNoError(t, store.AddRecord(bytes.Clone(records[len(records)-1])))
	}
	return records
}

func TestOnlyTheLatestTransitionsStayInMemory(t *testing.T) {
	fileSystem := memfs.New(1)
	written := openStore(t, fileSystem)
	records := addRecords(t, written)
	for _, store := range []*Store{written, openStore(t, fileSystem)} {
		history, heldCount := store.GetHistory(), 0
		encoded := history.EncodeTransitions(1, math.MaxInt)
		for index, entry := range history.ListEntries()[1:] {
			if entry.Transition != nil || entry.State.Changes != nil {
				heldCount++
			}
			if !bytes.Equal(store.GetRecord(entry.Network.Epoch), records[index]) || !bytes.HasSuffix(records[index], encoded[index]) {
				t.Errorf("the record or the transition of epoch %d differs from the added one", entry.Network.Epoch)
			}
		}
		if heldCount != cachedRecordCount || len(store.records.cached) != cachedRecordCount {
			t.Errorf("%d transitions and %d records are in memory, expected %d of each", heldCount, len(store.records.cached), cachedRecordCount)
		}
	}
}

func TestHeavierTransitionReplacesOneOnDisk(t *testing.T) {
	fileSystem := memfs.New(1)
	store := openStore(t, fileSystem)
	heavyRecord := buildReplacement(t, store.GetNetwork(), 4)
	_, heavy, err := decodeRecord(heavyRecord)
	testutil.RequireNoError(t, err)
	addRecords(t, store)
	if isRaised, err := store.OfferTransition(1, heavy); err != nil || !isRaised || store.GetHistory().ListEntries()[1].Transition != nil {
		t.Fatalf("OfferTransition returns %t and %v, expected a raised transition that is only on disk", isRaised, err)
	}
	if !bytes.Equal(store.GetRecord(1), heavyRecord) || !bytes.Equal(openStore(t, fileSystem).GetRecord(1), heavyRecord) {
		t.Error("the record of epoch 1 is not the heavier one")
	}
}

func TestRecordThatIsDamagedAfterTheStartIsNotServed(t *testing.T) {
	fileSystem := memfs.New(1)
	store := openStore(t, fileSystem)
	damaged := addRecords(t, store)[1]
	damaged[len(damaged)-2] ^= 1
	testutil.RequireNoError(t, storage.WriteFile(fileSystem, store.getPath(2), damaged))
	if encoded := store.GetHistory().EncodeTransitions(1, math.MaxInt); store.GetRecord(2) != nil || len(encoded) != 1 {
		t.Errorf("the store serves the damaged record, or %d transitions, expected 1", len(encoded))
	}
}

func TestKnownIssueEveryValidatorSetStaysInMemory(t *testing.T) {
	testutil.ExpectFailure(t, "each epoch keeps its keys and members, although a change replaces only one", func() error {
		store, memberCount := openStore(t, memfs.New(1)), 0
		addRecords(t, store)
		for network := store.GetNetwork(); network != nil; network = network.Previous {
			memberCount += len(membership.GetState(network).Members)
		}
		if maxCount := (cachedRecordCount + 1) * store.GetNetwork().Validators.Len(); memberCount > maxCount+longChainEpochCount {
			return fmt.Errorf("%d members are in memory after %d changes, expected at most %d and one per change", memberCount, longChainEpochCount, maxCount)
		}
		return nil
	})
}
