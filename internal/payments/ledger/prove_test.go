package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// listProvedAddresses returns the treasury and the addresses of the model, of which some never get an account.
func listProvedAddresses() []chain.PublicKey {
	addresses := []chain.PublicKey{transfer.TreasuryAddress}
	for number := range addressCount {
		addresses = append(addresses, getTestAddress(number))
	}
	return addresses
}

// verifyProof returns an error unless proved shows the state that the model has for address at its height.
func (c testChain) verifyProof(proved AccountProof, address chain.PublicKey) (accountproof.Account, error) {
	account, err := accountproof.Verify(&c[proved.CommitHeight].commit, address, proved.Encoded)
	if err != nil {
		return account, err
	}
	commit := c[account.Height].commit
	modelled, exists := c[account.Height].accounts[address]
	expected := accountproof.Account{
		Height: commit.Height, Time: commit.Time, IsActivation: !commit.IsExtended,
		Exists: exists, Index: account.Index, Balance: modelled.balance, EntryCount: modelled.getEntryCount(),
	}
	expected.IsGenesisAccount = exists && account.Index < genesisCount
	if expected.IsActivation {
		expected.Nonce = modelled.counter
	}
	if account != expected {
		return account, fmt.Errorf("the proved account is %+v, expected %+v", account, expected)
	}
	return account, nil
}

// checkCurrentProofs proves each of addresses after the last executed block.
func (c testChain) checkCurrentProofs(tb testing.TB, l *Ledger, addresses []chain.PublicKey) {
	tb.Helper()
	for _, address := range addresses {
		proved, err := l.ProveAccount(address)
		testutil.RequireNoError(tb, err)
		account, err := c.verifyProof(proved, address)
		testutil.RequireNoError(tb, err)
		if state, _ := l.GetAccount(address); account.Height != state.Height || state.Exists && account.Index != uint32(state.Index) {
			tb.Fatalf("the proved account is %+v, expected the height and index of %+v", account, state)
		}
	}
}

// checkStoredProofs proves every address in every provable state, and returns the heights of those states.
func (c testChain) checkStoredProofs(tb testing.TB, l *Ledger) (heights []chain.Height) {
	tb.Helper()
	for _, state := range l.ListProvableStates() {
		for _, address := range listProvedAddresses() {
			proved, err := l.ProveAccountAt(state.Height, address)
			testutil.RequireNoError(tb, err)
			account, err := c.verifyProof(proved, address)
			if shown := (ProvableState{account.Height, account.Time, account.IsActivation}); err != nil || shown != state {
				tb.Fatalf("the proof shows the state %+v with error %v, expected %+v", shown, err, state)
			}
		}
		heights = append(heights, state.Height)
	}
	return heights
}

// The activations precede, equal and follow a snapshot height, and one precedes the commitment of a snapshot.
func TestEveryAddressIsProvedAfterEveryBlockAcrossRestarts(t *testing.T) {
	for _, activation := range []chain.Height{0, 7, 8, 11, 12} {
		blocks, _ := generateSpecifiedChain(t, newTestConfig(), chainSpecification{uint64(activation), activation, 36, 5 * time.Second})
		random, l := rand.New(rand.NewPCG(uint64(activation), 3)), openNewLedger(t)
		for height := chain.Height(1); height <= blocks.getLastHeight(); height++ {
			testutil.RequireNoError(t, blocks.executeThrough(t, l, height))
			// A flush at the activation height stores that state without its hashes.
			if height == activation || random.IntN(3) == 0 {
				testutil.RequireNoError(t, errors.Join(l.Flush(), l.Close()))
				l = openTestLedger(t, l.config, l.limits)
			}
			if height <= activation {
				_, err := l.ProveAccount(getTestAddress(0))
				requireErrorIs(t, err, ErrProofUnavailable)
				continue
			}
			blocks.checkCurrentProofs(t, l, listProvedAddresses())
		}
		testutil.RequireNoError(t, l.Flush())
		if heights := blocks.checkStoredProofs(t, l); !slices.Equal(heights, []chain.Height{activation, 24, 32}) {
			t.Fatalf("the provable heights are %v, expected %d, 24 and 32", heights, activation)
		}
	}
}

func TestArchiveProvesTheFirstSnapshotOfEachDay(t *testing.T) {
	// A day has 24 blocks, and the first one ends with block 23.
	config := newTestConfig()
	config.IsArchive = true
	blocks, l := generateSpecifiedChain(t, config, chainSpecification{1, activationHeight, 100, time.Hour})
	testutil.RequireNoError(t, errors.Join(l.Flush(), l.Close()))
	l = openTestLedger(t, config, getTestLimits())
	expected := []chain.Height{activationHeight, 16, 24, 48, 72, 88, 96}
	if heights := blocks.checkStoredProofs(t, l); !slices.Equal(heights, expected) {
		t.Fatalf("the provable heights are %v, expected %v", heights, expected)
	}
	if height := l.GetRetainedHeight(); height != 88 {
		t.Fatalf("the retained height is %d, expected 88: states for proofs need no blocks", height)
	}
	for _, height := range []chain.Height{0, 8, 32, 97, 104} {
		_, err := l.ProveAccountAt(height, getTestAddress(0))
		requireErrorIs(t, err, ErrProofUnavailable)
	}
	requireNoUnusedFiles(t, l)
}

func TestRestoredLedgerProvesAccountsOnceItsSnapshotIsTheBase(t *testing.T) {
	blocks, _ := generateChain(t, 2, 30)
	source, l := openNewLedger(t), openNewLedger(t)
	testutil.RequireNoError(t, blocks.executeThrough(t, source, 28))
	restoreSnapshot(t, l, source)
	testutil.RequireNoError(t, errors.Join(blocks.executeThrough(t, l, 27), l.Flush(), l.Close()))
	l = openTestLedger(t, l.config, l.limits)
	_, err := l.ProveAccount(getTestAddress(0))
	requireErrorIs(t, err, ErrProofUnavailable)
	testutil.RequireNoError(t, blocks.executeThrough(t, l, 28))
	blocks.checkCurrentProofs(t, l, listProvedAddresses())
	if heights := blocks.checkStoredProofs(t, l); !slices.Equal(heights, []chain.Height{24}) {
		t.Fatalf("the provable heights are %v, expected 24", heights)
	}
}

func TestSpeculatedBlocksAreNotProved(t *testing.T) {
	blocks, _ := generateChain(t, 3, 16)
	l := openNewLedger(t)
	testutil.RequireNoError(t, blocks.executeThrough(t, l, 13))
	for height := chain.Height(14); height <= 16; height++ {
		if !blocks.speculateBlock(t, l, height) {
			t.Fatalf("the commit at height %d is unknown", height)
		}
	}
	blocks.checkCurrentProofs(t, l, listProvedAddresses())
}

func TestProofsDuringExecutionAndFlushesAreRight(t *testing.T) {
	blocks, _ := generateChain(t, 4, 120)
	l, addresses := openNewLedger(t), listProvedAddresses()
	testutil.RequireNoError(t, blocks.executeThrough(t, l, activationHeight+1))
	// The provers run between and during the blocks, and end when the channel is closed.
	requests := make(chan chain.PublicKey)
	var provers sync.WaitGroup
	for range 2 {
		provers.Go(func() {
			for address := range requests {
				proved, err := l.ProveAccount(address)
				if err == nil {
					_, err = blocks.verifyProof(proved, address)
				}
				// A prover that is delayed for a whole interval loses its base.
				if err != nil && !errors.Is(err, ErrProofUnavailable) {
					t.Error(err)
				}
			}
		})
	}
	for height := chain.Height(activationHeight + 2); height <= blocks.getLastHeight(); height++ {
		for offset := range 4 {
			requests <- addresses[(4*int(height)+offset)%len(addresses)]
		}
		testutil.RequireNoError(t, blocks.executeThrough(t, l, height))
	}
	close(requests)
	provers.Wait()
}

// Without fees the record of the treasury stays zero, so a peer that has restored it never lists it as changed.
func TestRestoreCreatesAnAccountThatNoDifferenceLists(t *testing.T) {
	openWithoutFees := func() *Ledger {
		config := newTestConfig()
		config.Network.Parameters.TransferFee = 0
		return openTestLedger(t, config, getTestLimits())
	}
	source, relay, l := openWithoutFees(), openWithoutFees(), openWithoutFees()
	for range snapshotInterval * 3 / 2 {
		_, _, err := source.Execute(newTimedBlock(source, &Payload{}, startTime, true), &Payload{})
		testutil.RequireNoError(t, err)
	}
	relay.store.limits.maxPatchSize = 0
	restoreSnapshot(t, relay, source)
	restorer := beginRestore(t, l, source)
	copyChunks(t, restorer, source, restorer.ListMissingChunks()[:1])
	index := restorer.ListMissingChunks()[0]
	difference, err := relay.ReadSnapshotChunk(snapshotInterval, index, 0)
	if err != nil || len(difference) != 1 {
		t.Fatalf("the difference is %x with error %v, expected one without a record", difference, err)
	}
	testutil.RequireNoError(t, errors.Join(restorer.WriteChunk(index, difference), restorer.Finish()))
	requireSnapshot(t, l, source.GetLastCommit())
	if shard := l.table.layout.shards[0]; shard.base.count == genesisCount && len(shard.deltas) == 0 {
		t.Fatal("no file has the record of the treasury")
	}
}
