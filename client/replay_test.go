package client

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// changedAccountBackend applies changeAccount to each account that it reports, and counts the blocks and chunks that it serves.
type changedAccountBackend struct {
	*rpctest.Chain
	changeAccount          func(*api.Account)
	blockCount, chunkCount atomic.Int64
}

func (b *changedAccountBackend) GetAccount(ctx context.Context, address Address) (api.Account, error) {
	account, err := b.Chain.GetAccount(ctx, address)
	if b.changeAccount != nil {
		b.changeAccount(&account)
	}
	return account, err
}

func (b *changedAccountBackend) ReadBlock(ctx context.Context, height Height, threshold Percent, withTransfers bool) (*api.Block, error) {
	b.blockCount.Add(1)
	return b.Chain.ReadBlock(ctx, height, threshold, withTransfers)
}

func (b *changedAccountBackend) ReadGenesisChunk(index uint32) ([]byte, error) {
	b.chunkCount.Add(1)
	return b.Chain.ReadGenesisChunk(index)
}

func TestOnlyNodeCannotFalsifyABalance(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 2)
	for name, changeAccount := range map[string]func(*api.Account){
		"a false balance": func(account *api.Account) { account.Balance++ },
		"a false nonce":   func(account *api.Account) { account.Nonce-- },
		"a false height":  func(account *api.Account) { account.Height-- },
		"the height 0":    func(account *api.Account) { account.Height = 0 },
		"a false absence": func(account *api.Account) { *account = api.Account{Height: account.Height} },
	} {
		client, _ := startClient(t, ledger, Config{}, &changedAccountBackend{Chain: ledger, changeAccount: changeAccount})
		for range 2 {
			_, err := client.GetAccount(t.Context(), signTransfer(ledger, 0, 0, 1).Sender)
			expectInvalid(t, name, err)
		}
	}
	client, _ := startClient(t, ledger, Config{}, &tamperingBackend{Chain: ledger})
	_, err := client.GetAccount(t.Context(), Address{1})
	expectInvalid(t, "an invented account", err)
}

// inflatedGenesisBackend raises the first account's balance by 1, also in the genesis.
type inflatedGenesisBackend struct{ inflatedBalanceBackend }

func (b inflatedGenesisBackend) ReadGenesisChunk(index uint32) ([]byte, error) {
	chunk, err := b.Chain.ReadGenesisChunk(index)
	chunk[39]++
	return chunk, err
}

func TestOnlyNodeCannotFalsifyTheGenesisAccounts(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	client, _ := startClient(t, ledger, Config{}, inflatedGenesisBackend{inflatedBalanceBackend{ledger}})
	_, err := client.GetAccount(t.Context(), signTransfer(ledger, 0, 0, 1).Sender)
	expectInvalid(t, "a false genesis balance", err)
}

func TestColludingNodesCannotFalsifyABalance(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	hostile := inflatedBalanceBackend{ledger}
	client, _ := startClient(t, ledger, Config{}, hostile, hostile, hostile)
	_, err := client.GetAccount(t.Context(), signTransfer(ledger, 0, 0, 1).Sender)
	expectInvalid(t, "a false balance of three nodes", err)
}

func TestReplayCacheEvictsTheLowestHeights(t *testing.T) {
	t.Parallel()
	cache, effects := newReplayCache(), make([]transferEffect, maxCachedEffectCount/10)
	for height := range Height(30) {
		cache.addEffects(height, effects)
	}
	if _, found := cache.findEffects(29); !found || cache.size > maxCachedEffectCount || cache.size != len(cache.byHeight)*(len(effects)+1) {
		t.Errorf("the cache has the size %d and the heights %v, expected at most %d and the last height", cache.size, slices.Sorted(maps.Keys(cache.byHeight)), maxCachedEffectCount)
	}
}

func TestRepeatedProofOfABalanceReadsOnlyNewBlocks(t *testing.T) {
	t.Parallel()
	const blockCount = 2*replayRangeLength + 1
	backend := &changedAccountBackend{Chain: buildChain(t, blockCount)}
	client, _ := startClient(t, backend.Chain, Config{}, backend)
	for nonce := uint64(blockCount); nonce < blockCount+2; nonce++ {
		next := backend.SignTransfer(0, nonce, 1)
		account, err := client.GetAccount(t.Context(), next.Sender)
		if expected := (Account{true, rpctest.InitialBalance - nonce, nonce, Height(nonce)}); account != expected {
			t.Fatalf("the account is %+v with error %v, expected %+v", account, err, expected)
		}
		backend.Order(next)
	}
	_, err := client.GetAccount(t.Context(), backend.SignTransfer(1, 0, 1).Sender)
	expectNoError(t, err)
	if backend.blockCount.Load() != blockCount+2 || backend.chunkCount.Load() != 2 {
		t.Errorf("the node served %d blocks and %d chunks, expected %d and one chunk per address", backend.blockCount.Load(), backend.chunkCount.Load(), blockCount+2)
	}
}

func TestBalanceBetweenTwoHonestOnesIsNotReported(t *testing.T) {
	t.Parallel()
	ledger, earlier := buildChain(t, 5), buildChain(t, 1)
	hostile := &changedAccountBackend{Chain: ledger, changeAccount: func(account *api.Account) {
		*account = api.Account{Exists: true, Balance: rpctest.InitialBalance - 2, Nonce: 2, Height: 4}
	}}
	client, _ := startClient(t, ledger, Config{}, hostile, ledger, earlier)
	client.stragglerTimeout = time.Hour
	for _, getAccount := range listAccountReaders(client) {
		if account, err := getAccount(t.Context(), signTransfer(ledger, 0, 0, 1).Sender); account.Nonce != 5 || account.Height != 5 {
			t.Errorf("the account is %+v with error %v, expected the state at height 5", account, err)
		}
	}
}

func TestUnchangedBalanceAtTwoHeightsTakesNoBlock(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 3)
	var callCount atomic.Uint64
	advancing := &changedAccountBackend{Chain: ledger, changeAccount: func(account *api.Account) { account.Height = Height(callCount.Add(1)) }}
	other := &changedAccountBackend{Chain: ledger}
	client, _ := startClient(t, ledger, Config{}, advancing, other)
	client.stragglerTimeout = time.Hour
	account, err := client.Inspector.GetAccount(t.Context(), signTransfer(ledger, 5, 0, 1).Sender)
	if blockCount := advancing.blockCount.Load() + other.blockCount.Load(); account.Height != 3 || blockCount != 0 {
		t.Errorf("the account is %+v with error %v after %d blocks, expected the height 3 after none", account, err, blockCount)
	}
}

func TestCurrentNodeOutweighsADistantStaleOneWithAProof(t *testing.T) {
	t.Parallel()
	const height = maxReplayedBlockCount + 2
	ledger := buildChain(t, height)
	client, _ := startClient(t, ledger, Config{}, staleBackend{buildChain(t, 1)}, nil)
	client.stragglerTimeout, client.proofReader = time.Hour, nil
	if account, err := client.Inspector.GetAccount(t.Context(), signTransfer(ledger, 0, 0, 1).Sender); account.Nonce != height {
		t.Errorf("the account is %+v with error %v, expected the nonce %d", account, err, height)
	}
}

func TestHistoryWithoutOneOfItsEntriesFailsVerification(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 3)
	client, _ := startClient(t, ledger, Config{}, nil)
	address := signTransfer(ledger, 1, 0, 1).Sender
	page, err := client.ListAccountTransfers(t.Context(), HistoryRequest{Address: address, ToHeight: 2})
	if len(page.Entries) != 4 {
		t.Fatalf("the page is %+v with error %v, expected 4 entries", page, err)
	}
	verifyWithout := func(first, end int) error {
		totals := NewHistoryTotals(address)
		totals.AddEntries(slices.Concat(page.Entries[:first], page.Entries[end:]))
		return client.VerifyHistoryTotals(t.Context(), totals, 2)
	}
	expectNoError(t, verifyWithout(0, 0))
	for first := range page.Entries {
		for end := first + 1; end <= len(page.Entries); end++ {
			expectInvalid(t, "a history with an omission", verifyWithout(first, end))
		}
	}
}
