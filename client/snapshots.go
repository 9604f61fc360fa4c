package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// hedgeDelayPerAccount allows a node 40 MB a second for the genesis accounts.
	hedgeDelayPerAccount    = time.Microsecond
	maxSnapshotAttemptCount = 3
)

var errSnapshotMissing = errors.New("the node does not hold the snapshot")

// baseState is the proved state of an account in a snapshot or in the genesis.
type baseState struct {
	Account
	// index is the position in the account table, if Exists is set.
	index uint32
}

func readState(ctx context.Context, target *node, request *bulrushv1.ReadStateRequest) (*bulrushv1.ReadStateResponse, error) {
	response, err := target.getService().ReadState(ctx, connect.NewRequest(request))
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
	} else if connect.CodeOf(err) == connect.CodeNotFound {
		// A caller must not mistake ErrNotFound for a missing account.
		return nil, fmt.Errorf("%w: %s", errSnapshotMissing, err.Error())
	} else if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// retryWithLaterSnapshot repeats call if the nodes have deleted its snapshot, or the blocks after it, meanwhile.
func retryWithLaterSnapshot[T any](call func() (T, error)) (result T, err error) {
	for range maxSnapshotAttemptCount {
		result, err = call()
		if _, isPruned := errors.AsType[*PrunedError](err); !isPruned && !errors.Is(err, errSnapshotMissing) {
			break
		}
	}
	return result, err
}

// proveBaseState returns the state of address in the snapshot that a proved commit names, or in the genesis if it names none.
func (c *Client) proveBaseState(ctx context.Context, address Address, commit *chain.Commit, source *node) (baseState, error) {
	if commit.SnapshotHeight != 0 {
		return runStateQuery(ctx, c, source, 0, func(ctx context.Context, target *node) (baseState, error) {
			return c.readSnapshotState(ctx, target, address, commit)
		})
	}
	summary, err := runStateQuery(ctx, c, source, 0, c.readAccountsSummary)
	if err != nil {
		return baseState{}, err
	}
	return c.proveGenesisState(ctx, address, summary, source)
}

func (c *Client) proveGenesisState(ctx context.Context, address Address, summary genesis.AccountsSummary, source *node) (baseState, error) {
	return runStateQuery(ctx, c, source, time.Duration(summary.Count)*hedgeDelayPerAccount, func(ctx context.Context, target *node) (baseState, error) {
		return c.readGenesisState(ctx, target, address, summary)
	})
}

// runStateQuery starts at source. It hedges late, and not before minHedgeDelay, because a call may download many chunks.
func runStateQuery[T any](ctx context.Context, c *Client, source *node, minHedgeDelay time.Duration, call func(context.Context, *node) (T, error)) (T, error) {
	policy := queryPolicy{preferred: new(atomic.Pointer[node]), hedgeDelay: max(defaultStragglerTimeout, minHedgeDelay)}
	policy.preferred.Store(source)
	return runQuery(ctx, c.Inspector, policy, call)
}

func (c *Client) readSnapshotState(ctx context.Context, target *node, address Address, commit *chain.Commit) (baseState, error) {
	state, height := baseState{Account: Account{Height: commit.SnapshotHeight}}, uint64(commit.SnapshotHeight)
	location, err := readState(ctx, target, &bulrushv1.ReadStateRequest{SnapshotHeight: height, Address: address.String()})
	if err != nil {
		return state, err
	}
	snapshot, err := proof.VerifyManifest(commit, location.GetManifest())
	if err != nil {
		return state, markMalformed(err)
	}
	searchChunk := func(chunkIndex uint32) (found bool, err error) {
		addresses, err := readState(ctx, target, &bulrushv1.ReadStateRequest{SnapshotHeight: height, ChunkIndex: chunkIndex})
		if err == nil {
			state.index, state.Exists, err = snapshot.FindAddress(chunkIndex, addresses.GetChunk(), address)
		}
		return state.Exists, err
	}
	if location.AccountIndex != nil && location.GetAccountIndex() < snapshot.AccountCount {
		chunkIndex, _ := snapshot.LocateChunks(location.GetAccountIndex())
		if _, err = searchChunk(chunkIndex); err == nil && !state.Exists {
			err = fmt.Errorf("%w: account %d of the snapshot is not %s", ErrInvalid, location.GetAccountIndex(), address)
		}
	} else {
		// The addresses are not sorted, so only all of them prove that one is absent.
		err = c.scans.findOrAddScan(address).searchChunks(snapshot.GetAddressChunkCount(), searchChunk)
	}
	if err != nil || !state.Exists {
		return state, err
	}
	_, chunkIndex := snapshot.LocateChunks(state.index)
	records, err := readState(ctx, target, &bulrushv1.ReadStateRequest{SnapshotHeight: height, ChunkIndex: chunkIndex})
	if err == nil {
		state.Balance, state.Nonce, err = snapshot.ReadRecord(state.index, records.GetChunk())
	}
	return state, err
}

// readAccountsSummary returns the part of the genesis that Network omits.
func (c *Client) readAccountsSummary(ctx context.Context, target *node) (genesis.AccountsSummary, error) {
	response, err := target.getService().GetGenesis(ctx, connect.NewRequest(&bulrushv1.GetGenesisRequest{}))
	if err != nil {
		return genesis.AccountsSummary{}, err
	}
	document, network, err := genesis.ParseDocument([]byte(response.Msg.GetGenesis()))
	if err != nil {
		return genesis.AccountsSummary{}, markMalformed(err)
	}
	if network.ChainID != c.network.ChainID {
		return genesis.AccountsSummary{}, fmt.Errorf("%w: the genesis has chain id %s, expected %s", ErrInvalid, network.ChainID, c.network.ChainID)
	}
	return document.Accounts, nil
}

// readGenesisState downloads all accounts, because the genesis has only the hash of the whole file.
func (c *Client) readGenesisState(ctx context.Context, target *node, address Address, expected genesis.AccountsSummary) (state baseState, readErr error) {
	actual, err := genesis.SummarizeAccounts(func(yield func(genesis.Account, error) bool) {
		for first := uint64(0); first < expected.Count; first += genesis.ChunkAccountCount {
			var response *bulrushv1.ReadStateResponse
			if response, readErr = readState(ctx, target, &bulrushv1.ReadStateRequest{ChunkIndex: uint32(first / genesis.ChunkAccountCount)}); readErr != nil {
				return
			}
			accounts, err := genesis.DecodeAccountChunk(response.GetChunk(), int(min(expected.Count-first, genesis.ChunkAccountCount)))
			if readErr = markMalformed(err); err != nil {
				return
			}
			for position, account := range accounts {
				if account.Address == address {
					state = baseState{Account{Exists: true, Balance: account.Balance}, uint32(first) + uint32(position)}
				}
				if !yield(account, nil) {
					return
				}
			}
		}
	})
	if readErr == nil && (err != nil || actual != expected) {
		readErr = fmt.Errorf("%w: the genesis accounts differ from those of the chain id", ErrInvalid)
	}
	return state, readErr
}
