package client

import (
	"errors"
	"math/rand/v2"
	"testing"
)

// TestAddressScanMissesNoAddress nests scans of several snapshots, with failing reads, as hedged calls overlap.
func TestAddressScanMissesNoAddress(t *testing.T) {
	t.Parallel()
	const chunkAddressCount, maxAccountCount = 4, 40
	for seed := range uint64(500) {
		random, scan := rand.New(rand.NewPCG(seed, 0)), new(addressScan)
		accountIndex, remainingCount := random.Uint32N(maxAccountCount), 10
		var scanSnapshot func()
		scanSnapshot = func() {
			remainingCount--
			accountCount, isFound := random.Uint32N(maxAccountCount), false
			err := scan.searchChunks((accountCount+chunkAddressCount-1)/chunkAddressCount, func(chunkIndex uint32) (bool, error) {
				if remainingCount > 0 && random.IntN(4) == 0 {
					scanSnapshot()
				}
				if random.IntN(8) == 0 {
					return false, errSnapshotMissing
				}
				isFound = accountIndex < accountCount && accountIndex/chunkAddressCount == chunkIndex
				return isFound, nil
			})
			if err == nil && isFound != (accountIndex < accountCount) {
				t.Fatalf("with seed %d, isFound is %t for index %d of %d accounts", seed, isFound, accountIndex, accountCount)
			}
		}
		for remainingCount > 0 {
			scanSnapshot()
		}
	}
}

func TestAddressScanContinuesInALaterSnapshot(t *testing.T) {
	t.Parallel()
	scan, readCount := new(addressScan), 0
	for _, chunkCount := range []uint32{10, 12} {
		expectNoError(t, scan.searchChunks(chunkCount, func(uint32) (bool, error) { readCount++; return false, nil }))
	}
	if readCount != 13 {
		t.Errorf("the scans read %d chunks, expected 13", readCount)
	}
}

func TestProofIsRepeatedAfterItsBlocksWerePruned(t *testing.T) {
	t.Parallel()
	callCount := 0
	_, err := retryWithLaterSnapshot(func() (Account, error) {
		if callCount++; callCount == 1 {
			return Account{}, errors.Join(new(PrunedError))
		}
		return Account{}, nil
	})
	expectNoError(t, err)
}
