package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// blockWaitTime is how long a node holds a request for a block that is not final yet.
	blockWaitTime   = 5 * time.Second
	blockHedgeDelay = time.Second
	// pageTimeout ends a query whose nodes neither respond nor fail.
	pageTimeout    = time.Minute
	pageRetryDelay = 250 * time.Millisecond
)

// errNoNewBlock wraps ErrNotFound, so that a query stops after a few nodes.
var errNoNewBlock = fmt.Errorf("the next final block is %w", ErrNotFound)

// BlockRange selects a part of the finalized order.
type BlockRange struct {
	// From is the first height; 0 selects 1.
	From Height
	// To is the last height; 0 means no end.
	To Height
	// Threshold is the lowest threshold at which a block must be final.
	Threshold Percent
	// WithTransfers sets Entry.Transfer.
	WithTransfers bool
	// HeadersOnly omits Block.Entries.
	HeadersOnly bool
}

// StreamBlocks yields each block of the range once, in order, waiting for blocks
// that are not final yet. It continues on another node if one fails, stalls or
// sends invalid data, and retries unreachable nodes until ctx ends. An error,
// such as a *PrunedError, is the last element.
//
// The proof covers Commit, Threshold and Entries, but not Era, Round, Proposer or the transfers' signatures.
func (c *Client) StreamBlocks(ctx context.Context, blocks BlockRange) iter.Seq2[*Block, error] {
	return func(yield func(*Block, error) bool) {
		remaining := blocks
		var err error
		remaining.From = max(blocks.From, 1)
		if remaining.Threshold, err = resolveThreshold(blocks.Threshold); err == nil && blocks.To != 0 && remaining.From > blocks.To {
			err = fmt.Errorf("first height %d is above last height %d", remaining.From, blocks.To)
		}
		var source atomic.Pointer[node]
		var last *api.Block
		for err == nil && (remaining.To == 0 || remaining.From <= remaining.To) {
			var page []*api.Block
			if page, err = c.waitForPage(ctx, remaining, &source); err != nil {
				break
			}
			if !c.skipProofs && last != nil && page[0].Commit.Previous != last.Commit.ComputeHash() {
				err = fmt.Errorf("%w: the certified blocks at heights %d and %d conflict, so Byzantine weight exceeds the threshold", ErrInvalid, last.Commit.Height, remaining.From)
				break
			}
			last, remaining.From = new(*page[len(page)-1]), remaining.From+Height(len(page))
			for _, block := range page {
				if !yield(exportBlock(block), nil) {
					return
				}
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

// waitForPage returns a non-empty prefix of blocks.
func (c *Client) waitForPage(
	ctx context.Context, blocks BlockRange, source *atomic.Pointer[node],
) ([]*api.Block, error) {
	for {
		pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := runQuery(pageContext, c.Inspector, queryPolicy{preferred: source, hedgeDelay: blockHedgeDelay},
			func(ctx context.Context, target *node) ([]*api.Block, error) {
				return c.readPage(ctx, target, blocks)
			})
		cancel()
		_, isPruned := errors.AsType[*PrunedError](err)
		// A single node that sends invalid data has no replacement.
		if err == nil || isPruned || errors.Is(err, errClosed) || (errors.Is(err, ErrInvalid) && len(c.nodes.nodes) == 1) {
			return page, err
		}
		if cause := waitForDuration(ctx, pageRetryDelay); cause != nil {
			if !errors.Is(err, cause) {
				err = errors.Join(cause, err)
			}
			return nil, err
		}
	}
}

func (c *Client) readPage(ctx context.Context, target *node, blocks BlockRange) ([]*api.Block, error) {
	response, err := target.getService().ReadBlocks(ctx, connect.NewRequest(&bulrushv1.ReadBlocksRequest{
		WaitMs: convert.ToMilliseconds(blockWaitTime), OmitFinalHeight: true,
		Range: &bulrushv1.BlockRange{
			FromHeight: uint64(blocks.From), ToHeight: uint64(blocks.To), ThresholdPercent: uint32(blocks.Threshold),
			WithTransfers: blocks.WithTransfers, HeadersOnly: blocks.HeadersOnly,
		},
	}))
	if err != nil {
		return nil, err
	}
	page, err := convert.DecodeList(response.Msg.GetBlocks(), "blocks", convert.DecodeBlock)
	if err != nil {
		return nil, markMalformed(err)
	}
	if len(page) == 0 {
		return nil, errNoNewBlock
	}
	for index, block := range page {
		if height := blocks.From + Height(index); block.Commit.Height != height || (blocks.To != 0 && height > blocks.To) {
			return nil, fmt.Errorf("%w: element %d of the page from height %d has height %d", ErrInvalid, index, blocks.From, block.Commit.Height)
		}
		if blocks.HeadersOnly {
			block.Entries = nil
		} else if blocks.WithTransfers && slices.ContainsFunc(block.Entries, func(entry api.Entry) bool {
			return entry.Transfer == nil
		}) {
			return nil, fmt.Errorf("%w: the block at height %d lacks the requested transfers", ErrInvalid, block.Commit.Height)
		}
	}
	if c.skipProofs {
		return page, nil
	}
	return page, c.verifyPage(ctx, target, blocks, page)
}

// verifyPage proves the last block with a certificate and each other block with its successor's commit.
func (c *Client) verifyPage(ctx context.Context, source *node, blocks BlockRange, page []*api.Block) error {
	proved, err := c.proveCommit(ctx, page[len(page)-1].Commit.Height, blocks.Threshold, source, nil)
	if err != nil {
		return err
	}
	expectedHash := proved.commit.ComputeHash()
	for _, block := range slices.Backward(page) {
		if block.Commit.ComputeHash() != expectedHash {
			return fmt.Errorf("%w: the block at height %d differs from the certified one", ErrInvalid, block.Commit.Height)
		}
		if !blocks.HeadersOnly {
			if err := proof.VerifyEntries(c.network.ChainID, block); err != nil {
				return err
			}
		}
		block.Threshold, expectedHash = proved.threshold, block.Commit.Previous
	}
	return nil
}
