package ledger

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func requireErrorIs(tb testing.TB, err, expected error) {
	tb.Helper()
	if !errors.Is(err, expected) {
		tb.Fatalf("error is %v, expected %v", err, expected)
	}
}

// Commits must not depend on when a node flushes or restarts.
func TestExecutionMatchesModelAcrossFlushesAndRestarts(t *testing.T) {
	countByOutcome := map[byte]int{}
	for seed := range uint64(8) {
		blocks, _ := generateChain(t, seed, 120)
		random, config := rand.New(rand.NewPCG(seed, 1)), newTestConfig()
		for height := chain.Height(0); height < blocks.getLastHeight(); {
			limits := getTestLimits()
			limits.overlayWeight, limits.maxFlushJitter = 1+random.IntN(200), time.Duration(random.IntN(2))*time.Hour
			l := openTestLedger(t, config, limits)
			blocks.checkState(t, l)
			height = min(height+chain.Height(random.IntN(20)), blocks.getLastHeight())
			testutil.RequireNoError(t, blocks.executeThrough(t, l, height))
			if random.IntN(3) == 0 {
				testutil.RequireNoError(t, l.Flush())
			}
			blocks.checkState(t, l)
			testutil.RequireNoError(t, l.Close())
			config.GenesisAccounts = nil
		}
		for _, executed := range blocks {
			for _, outcome := range executed.outcomes {
				countByOutcome[outcome]++
			}
		}
	}
	if len(countByOutcome) != 1+int(transfer.AccountLimitReached) {
		t.Fatalf("outcome counts are %v, expected every outcome", countByOutcome)
	}
}

func TestExecuteRejectsBlockWithWrongParent(t *testing.T) {
	blocks, _ := generateChain(t, 1, 2)
	l, orphan := openNewLedger(t), *blocks[1].block
	orphan.Parent[0]++
	for _, block := range []*chain.Block{blocks[2].block, &orphan} {
		if _, _, err := l.Execute(block, &Payload{}); err == nil {
			t.Fatalf("executed the block at height %d with parent %s", block.Height, block.Parent)
		}
	}
	blocks.checkContinuation(t, l)
}

func TestVerifyOutcomesRejectsEveryChangedOutcome(t *testing.T) {
	blocks, l := generateChain(t, 2, 20)
	for _, executed := range blocks[1:] {
		testutil.RequireNoError(t, l.VerifyOutcomes(&executed.commit, executed.payload, executed.outcomes))
		ordered, err := decodeOrdered(l, executed.payload, executed.outcomes)
		if err != nil || len(ordered) != int(executed.commit.OutcomeCount) {
			t.Fatalf("decoded %d transfers with error %v, expected %d", len(ordered), err, executed.commit.OutcomeCount)
		}
		requireErrorIs(t, l.VerifyOutcomes(&executed.commit, executed.payload, append(slices.Clone(executed.outcomes), Dropped)), chain.ErrInvalid)
		for index := range executed.outcomes {
			for change := byte(1); change < 6; change++ {
				changed := slices.Clone(executed.outcomes)
				changed[index] = (changed[index] + change) % 6
				requireErrorIs(t, l.VerifyOutcomes(&executed.commit, executed.payload, changed), chain.ErrInvalid)
			}
		}
	}
}

func TestReadersSeeWholeBlocksDuringFlushes(t *testing.T) {
	blocks, _ := generateChain(t, 3, 200)
	l := openNewLedger(t)
	var readers sync.WaitGroup
	var readCount atomic.Int64
	for range 2 {
		readers.Go(func() {
			for number := 0; ; number++ {
				address := getTestAddress(number % addressCount)
				state, err := l.GetAccount(address)
				if errors.Is(err, ErrClosed) {
					return
				}
				executed := blocks[state.Height]
				if expected := executed.accounts[address]; !expected.matchesState(state) {
					t.Errorf("account is %+v, expected %+v", state, expected)
				}
				if _, err := decodeOrdered(l, executed.payload, executed.outcomes); err != nil && !errors.Is(err, ErrClosed) {
					t.Error(err)
				}
				readCount.Add(1)
			}
		})
	}
	blocks.checkContinuation(t, l)
	testutil.RequireNoError(t, l.Close())
	readers.Wait()
	if readCount.Load() == 0 {
		t.Fatal("no read ran during execution")
	}
}

func TestOpenRejectsInvalidGenesis(t *testing.T) {
	accounts := listGenesisAccounts()
	for name, invalid := range map[string][]Account{
		"too few":   accounts[1:],
		"too many":  append(slices.Clone(accounts), Account{}),
		"duplicate": append(slices.Clone(accounts[1:]), accounts[1]),
		"supply":    append(slices.Clone(accounts[1:]), Account{Balance: transfer.MaxAmount}),
	} {
		config := newTestConfig()
		config.GenesisAccounts = genesis.StreamAccounts(invalid)
		if _, err := openLedger(config, getTestLimits()); err == nil {
			t.Fatalf("%s: the genesis was accepted", name)
		}
		config.GenesisAccounts = genesis.StreamAccounts(accounts)
		if count := openTestLedger(t, config, getTestLimits()).GetStats().AccountCount; count != genesisCount {
			t.Fatalf("%s: the next Open has %d accounts, expected %d", name, count, genesisCount)
		}
	}
}

func decodeOrdered(decoder *Ledger, encoded, outcomes []byte) ([]OrderedTransfer, error) {
	payload, err := decoder.decodePayload(encoded, false)
	if err != nil {
		return nil, err
	}
	return payload.ListOrdered(outcomes)
}
