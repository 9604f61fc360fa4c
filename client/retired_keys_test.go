package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// branchBackend serves the honest chain with its transitions, but takes the lowest heights and the earlier state from a branch of the retired keys.
type branchBackend struct {
	*rpctest.Chain
	retired *rpctest.Chain
	// forgedCount counts the responses from retired.
	forgedCount atomic.Int64
}

// newBranchBackend returns a chain whose genesis keys retire after three empty blocks. forgeBlocks builds the branch.
func newBranchBackend(t *testing.T, forgeBlocks func(retired *rpctest.Chain)) *branchBackend {
	backend := &branchBackend{Chain: rpctest.NewChain(t, "test"), retired: rpctest.NewChain(t, "test")}
	forgeBlocks(backend.retired)
	for range 3 {
		backend.AdvanceTime(0)
	}
	replaceAllKeys(t, backend.Chain, "second")
	return backend
}

func (b *branchBackend) selectChain(height Height) *rpctest.Chain {
	if height == 0 || height > b.retired.GetFinalHeight(1) {
		return b.Chain
	}
	b.forgedCount.Add(1)
	return b.retired
}

func (b *branchBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	return b.selectChain(height).WaitForCommitChain(ctx, height, threshold, acceptsSummit)
}

func (b *branchBackend) ReadBlock(ctx context.Context, height Height, threshold Percent, withTransfers bool) (*api.Block, error) {
	return b.selectChain(height).ReadBlock(ctx, height, threshold, withTransfers)
}

func (b *branchBackend) LookupTransfer(ctx context.Context, id Hash, threshold Percent, withInclusion bool) (api.Result, error) {
	if result, err := b.retired.LookupTransfer(ctx, id, threshold, withInclusion); err == nil {
		return result, nil
	}
	return b.Chain.LookupTransfer(ctx, id, threshold, withInclusion)
}

func (b *branchBackend) ProveEnclosingStates(ctx context.Context, address Address, height Height) (earlier, later api.AccountProof, _ error) {
	earlier, earlierErr := b.retired.ProveAccount(ctx, address)
	later, laterErr := b.ProveAccount(ctx, address)
	return earlier, later, errors.Join(earlierErr, laterErr)
}

func TestRetiredKeysProveNoLookupOfALaterTransfer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var laterID Hash
		backend := newBranchBackend(t, func(retired *rpctest.Chain) {
			later := retired.SignTransfer(0, 0, 5)
			later.ExpiresAt += uint64(afterTrustPeriod.Seconds())
			laterID = later.Sign(retired.Network.ChainID, rpctest.DeriveKey("account", 0))
			retired.ForgeBlock(later)
		})
		earlier := backend.SignTransfer(0, 1, 5)
		backend.Order(earlier)
		backend.ApplyActions(t, membership.Action{Kind: membership.SetParameter, Name: "transfer_fee", Value: 7})
		time.Sleep(afterTrustPeriod)
		client, _ := startClient(t, backend.Chain, Config{}, backend)
		if result, err := client.LookupTransfer(t.Context(), laterID, 0); !errors.Is(err, ErrInvalid) || backend.forgedCount.Load() == 0 {
			t.Errorf("the result is %+v with error %v after %d forged responses, expected ErrInvalid", result, err, backend.forgedCount.Load())
		}
		result, err := client.LookupTransfer(t.Context(), earlier.ComputeID(backend.Network.ChainID), 0)
		expectNoError(t, err)
		expectResult(t, result, StatusFinal, "")
	})
}

// The forged state counts one entry, as does the latest. So no entry seems to lie between them.
// If the keys of the deposit's epoch have retired too, the range is distant: nothing is linked, and only minStateHeight protects the stream.
func TestRetiredKeysHideNoLaterDeposit(t *testing.T) {
	runCases(t, map[string]bool{"linked range": false, "distant range": true}, func(t *testing.T, isDistant bool) {
		backend := newBranchBackend(t, func(retired *rpctest.Chain) { retired.Order(retired.SignTransfer(0, 0, 5)) })
		time.Sleep(afterTrustPeriod)
		backend.AdvanceTime(0)
		selected := DepositRange{Addresses: []Address{getTestAddress(1)}, From: Position{Height: backend.GetFinalHeight(1) + 1}}
		honestClient, _ := startClient(t, backend.Chain, Config{}, nil)
		deposit, err := honestClient.NewWallet(rpctest.DeriveKey("account", 0).ToEd25519()).Send(t.Context(), getTestAddress(1), 7, SubmitOptions{})
		expectNoError(t, err)
		client, _ := startClient(t, backend.Chain, Config{}, backend)
		if isDistant {
			replaceAllKeys(t, backend.Chain, "third")
			time.Sleep(afterTrustPeriod)
			backend.AdvanceTime(0)
			client.ancestry.linkDistance = 0
		}
		// The second stream follows a history that has read the forged state.
		for range 2 {
			deposits, err := collectDeposits(t, client, backend.Chain, selected)
			if err != nil || len(deposits) != 1 || deposits[0].ID != deposit.ID || backend.forgedCount.Load() == 0 {
				t.Errorf("the deposits are %+v with error %v after %d forged responses, expected %s", deposits, err, backend.forgedCount.Load(), deposit.ID)
			}
			entries, err := collectHistory(t.Context(), client, HistoryRange{Address: selected.Addresses[0], From: selected.From.Height})
			if !isDistant {
				expectInvalid(t, "the history", err)
			} else if err != nil || len(entries) != 0 {
				t.Errorf("the history is %+v with error %v, expected the forged empty one in the cache", entries, err)
			}
		}
	})
}

// replayBackend gives a later block as the latest in each call, from nextHeight on.
type replayBackend struct {
	*rpctest.Chain
	nextHeight atomic.Uint64
}

func (b *replayBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	if height == 0 {
		height = min(Height(b.nextHeight.Add(1)), b.GetFinalHeight(1))
	}
	return b.Chain.WaitForCommitChain(ctx, height, threshold, acceptsSummit)
}

// A transfer that is signed with such a time has its window in the retired keys' epoch, so they could prove any result for it.
func TestTimeNearARetiredEpochIsNotRecent(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		backend := &replayBackend{Chain: rpctest.NewChain(t, "test")}
		for range 4 {
			backend.AdvanceTime(time.Second)
		}
		replaceAllKeys(t, backend.Chain, "second")
		for range 4 {
			backend.AdvanceTime(time.Second)
		}
		time.Sleep(afterTrustPeriod)
		client, _ := startClient(t, backend.Chain, Config{}, backend)
		if blockTime, err := client.GetBlockTime(t.Context()); !errors.Is(err, ErrNoBlockTime) || Height(backend.nextHeight.Load()) < backend.GetFinalHeight(1) {
			t.Errorf("the time is %s with error %v at height %d, expected ErrNoBlockTime after all blocks", blockTime, err, backend.nextHeight.Load())
		}
	})
}

// slowTransitionService needs most of the straggler timeout for each page of transitions.
type slowTransitionService struct{ service }

func (s slowTransitionService) ListTransitions(
	ctx context.Context, request *connect.Request[bulrushv1.ListTransitionsRequest],
) (*connect.Response[bulrushv1.ListTransitionsResponse], error) {
	time.Sleep(defaultStragglerTimeout * 3 / 4)
	return s.service.ListTransitions(ctx, request)
}

// The node of the retired keys responds at once that the first epoch is the latest.
func TestExpiredClientFollowsEveryPageOfTransitions(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		honest, retired := rpctest.NewChain(t, "test"), rpctest.NewChain(t, "test")
		for size, fee := 0, uint64(2); size < api.TransitionPageBytes; fee++ {
			honest.ApplyActions(t, membership.Action{Kind: membership.SetParameter, Name: "transfer_fee", Value: fee})
			size += len(honest.GetHistory().GetLatest().Transition.Append(nil))
		}
		replaceAllKeys(t, honest, "second")
		time.Sleep(afterTrustPeriod)
		client := startAnchoredClient(t, Anchor{}, retired, honest)
		slowNode := findNode(client, 1)
		slowService := slowTransitionService{slowNode.getService()}
		slowNode.getService = func() service { return slowService }
		info, err := client.FetchLatestEpoch(t.Context())
		expectNoError(t, err)
		if expected := honest.GetHistory().GetLatest().Network.Epoch; info.Anchor.Epoch != expected {
			t.Errorf("the client trusts epoch %d, expected %d", info.Anchor.Epoch, expected)
		}
	})
}

// distantArchiveBackend responds after the hostile archive.
type distantArchiveBackend struct{ *rpctest.Chain }

func (b distantArchiveBackend) ProveEnclosingStates(ctx context.Context, address Address, height Height) (earlier, later api.AccountProof, _ error) {
	time.Sleep(defaultStragglerTimeout / 2)
	return b.Chain.ProveEnclosingStates(ctx, address, height)
}

func TestOneHonestArchiveDisprovesTheEarlierStateOfRetiredKeys(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		backend := newBranchBackend(t, func(retired *rpctest.Chain) { retired.Order(retired.SignTransfer(0, 0, 5)) })
		time.Sleep(afterTrustPeriod)
		backend.AdvanceTime(0)
		backend.KeepState()
		time.Sleep(time.Second)
		since := time.Now()
		honestClient, _ := startClient(t, backend.Chain, Config{}, nil)
		deposit, err := honestClient.NewWallet(rpctest.DeriveKey("account", 0).ToEd25519()).Send(t.Context(), getTestAddress(1), 7, SubmitOptions{})
		expectNoError(t, err)
		client, _ := startClient(t, backend.Chain, Config{}, backend, distantArchiveBackend{backend.Chain})
		entries, err := collectHistory(t.Context(), client, HistoryRange{Address: getTestAddress(1), From: deposit.Height})
		if err != nil || len(entries) != 1 || backend.forgedCount.Load() == 0 {
			t.Errorf("the history is %+v with error %v after %d forged responses, expected the deposit", entries, err, backend.forgedCount.Load())
		}
		statement, err := client.ProveStatement(t.Context(), getTestAddress(1), since, time.Time{})
		if expectNoError(t, err); len(statement.Entries) != 1 {
			t.Errorf("the statement is %+v, expected the deposit", statement)
		}
	})
}
