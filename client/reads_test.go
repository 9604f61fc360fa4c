package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// tamperingBackend changes or withholds what it reads.
type tamperingBackend struct {
	*rpctest.Chain
	changeBlock func(*api.Block) error
}

func (b *tamperingBackend) ReadBlock(
	ctx context.Context, height Height, threshold Percent, withTransfers bool,
) (*api.Block, error) {
	block, err := b.Chain.ReadBlock(ctx, height, threshold, withTransfers)
	if err == nil && b.changeBlock != nil {
		err = b.changeBlock(block)
	}
	return block, err
}

func (b *tamperingBackend) LookupTransfer(ctx context.Context, id Hash, threshold Percent, withInclusion bool) (api.Result, error) {
	result, err := b.Chain.LookupTransfer(ctx, id, threshold, withInclusion)
	result.Index++
	return result, err
}

func (b *tamperingBackend) ListAccountTransfers(
	ctx context.Context, request api.HistoryRequest,
) (api.HistoryPage, error) {
	page, err := b.Chain.ListAccountTransfers(ctx, request)
	page.Entries[0].Outcome = transfer.InsufficientFunds
	return page, err
}

func (b *tamperingBackend) ListEvidence() []*chain.Evidence {
	evidence := b.BuildEvidence()
	evidence.First.Signature[0]++
	return []*chain.Evidence{evidence}
}

func collectBlocks(ctx context.Context, client *Client, blocks BlockRange) (collected []*Block, err error) {
	for block, err := range client.StreamBlocks(ctx, blocks) {
		if err != nil {
			return collected, err
		}
		collected = append(collected, block)
	}
	return collected, nil
}

func TestStreamRejectsTamperedBlocks(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*api.Block){
		"outcome":       func(block *api.Block) { block.Entries[0].Outcome = transfer.InsufficientFunds },
		"omitted entry": func(block *api.Block) { block.Entries = block.Entries[1:] },
		"order of entries": func(block *api.Block) {
			block.Entries[0], block.Entries[1] = block.Entries[1],
				block.Entries[0]
		},
		"amount":           func(block *api.Block) { block.Entries[0].Transfer.Amount++ },
		"omitted transfer": func(block *api.Block) { block.Entries[0].Transfer = nil },
		"hash":             func(block *api.Block) { block.Commit.BlockID[0]++ },
		"height":           func(block *api.Block) { block.Commit.Height++ },
	} {
		t.Run(name, func(t *testing.T) {
			ledger := buildChain(t, 5)
			tampering := &tamperingBackend{Chain: ledger, changeBlock: func(block *api.Block) error {
				if block.Commit.Height == 3 {
					change(block)
				}
				return nil
			}}
			client, _ := startClient(t, ledger, Config{}, tampering)
			if blocks, err := collectBlocks(t.Context(), client, BlockRange{To: 5, WithTransfers: true}); len(blocks) != 0 || !errors.Is(err, ErrInvalid) {
				t.Fatalf("got %d blocks and error %v, expected ErrInvalid", len(blocks), err)
			}
			client, _ = startClient(t, ledger, Config{}, tampering, nil)
			preferFirstNode(client)
			blocks, err := collectBlocks(t.Context(), client, BlockRange{To: 5, WithTransfers: true})
			if expectNoError(t, err); len(blocks) != 5 {
				t.Fatalf("got %d blocks, expected 5 from the honest node", len(blocks))
			}
		})
	}
}

func TestStreamResumesAfterStallAndStop(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 280)
		stalled := extendChain(ledger, 20)
		client, servers := startClient(t, ledger, Config{}, stalled, nil, nil)
		preferFirstNode(client)
		expectedHeight := Height(1)
		for block, err := range client.StreamBlocks(t.Context(), BlockRange{}) {
			if expectNoError(t, err); block.Commit.Height != expectedHeight || len(block.Entries) != 2 || block.Threshold != rpctest.Threshold {
				t.Fatalf("block is %+v, expected height %d", block, expectedHeight)
			}
			if expectedHeight == 303 {
				return
			}
			if expectedHeight == 301 {
				servers[1].Stop()
			}
			if expectedHeight >= 300 {
				ledger.Order(ledger.SignTransfer(0, uint64(expectedHeight), 1), ledger.SignTransfer(1, uint64(expectedHeight), 1))
			}
			expectedHeight++
		}
		t.Fatal("the endless stream ended")
	})
}

func TestStreamErrors(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 3)
		pruned := &tamperingBackend{Chain: ledger,
			changeBlock: func(*api.Block) error { return &api.PrunedError{EarliestHeight: 7} }}
		client, _ := startClient(t, ledger, Config{}, pruned, pruned)
		_, err := collectBlocks(t.Context(), client, BlockRange{})
		if prunedErr, found := errors.AsType[*PrunedError](err); !found || prunedErr.EarliestHeight != 7 {
			t.Fatalf("error is %v, expected earliest height 7", err)
		}
		if _, err := collectBlocks(t.Context(), client, BlockRange{From: 3, To: 2}); err == nil {
			t.Fatal("an empty range was accepted")
		}
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		if _, err := collectBlocks(ctx, client, BlockRange{From: 9}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error is %v, expected the context's", err)
		}
		client, _ = startClient(t, ledger, Config{}, pruned, pruned, pruned, pruned, nil)
		preferFirstNode(client)
		if blocks, err := collectBlocks(t.Context(), client, BlockRange{To: 3}); err != nil || len(blocks) != 3 {
			t.Fatalf("got %d blocks and error %v, expected 3 from the archive", len(blocks), err)
		}
	})
}

func TestReadsAreVerified(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 3)
		signed := signTransfer(ledger, 0, 1, 1)
		id, otherChainID := signed.ComputeID(ledger.Network.ChainID), Hash{1}
		for name, read := range map[string]func(*Client) (isCorrect bool, err error){
			"lookup": func(client *Client) (bool, error) {
				result, err := client.LookupTransfer(t.Context(), id, 0)
				return result.Status == StatusFinal && result.Height == 2 && result.Index == 0, err
			},
			"proof": func(client *Client) (bool, error) {
				received, threshold, err := client.GetProof(t.Context(), id, 0)
				return err == nil && *received.Transfer == signed && threshold == rpctest.Threshold, err
			},
			"evidence": func(client *Client) (bool, error) {
				records, err := client.ListEvidence(t.Context())
				return len(records) == 1 && records[0].Validator == ledger.Network.Validators.Keys[0], err
			},
			"history": func(client *Client) (bool, error) {
				page, err := client.ListAccountTransfers(t.Context(), HistoryRequest{Address: signed.Sender, From: Position{Height: 2}, Limit: 1})
				return len(page.Entries) == 1 && page.Entries[0].ID == id && *page.Next == Position{Height: 3, ChainID: client.network.ChainID}, err
			},
		} {
			client, _ := startClient(t, ledger, Config{}, &tamperingBackend{Chain: ledger})
			if _, err := read(client); !errors.Is(err, ErrInvalid) {
				t.Errorf("%s from a tampering node: error is %v, expected ErrInvalid", name, err)
			}
			client, _ = startClient(t, ledger, Config{}, &tamperingBackend{Chain: ledger}, nil)
			preferFirstNode(client)
			if isCorrect, err := read(client); !isCorrect || err != nil {
				t.Errorf("%s with failover: correct is %t, error is %v", name, isCorrect, err)
			}
		}
		client, _ := startClient(t, ledger, Config{}, nil)
		if _, err := client.LookupTransfer(t.Context(), Hash{1}, 0); !errors.Is(err, ErrNotFound) {
			t.Errorf("look-up of an absent id: error is %v", err)
		}
		if result, err := client.LookupTransfer(t.Context(), id, 50); err != nil || result.Reason != ReasonPending {
			t.Errorf("look-up above the reached threshold: result is %+v, error is %v", result, err)
		}
		if _, err := client.FetchNetwork(t.Context(), &otherChainID); !errors.Is(err, ErrInvalid) {
			t.Errorf("genesis of another chain: error is %v", err)
		}
	})
}
