package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// blockWaitTime is how long a node holds a request for a block that is not final yet.
	blockWaitTime   = 5 * time.Second
	blockHedgeDelay = time.Second
	// pageTimeout ends a query in which no node responds, fails or sends progressBytes.
	// It also limits the wait for nodes that fail while the others have pruned a block.
	pageTimeout    = time.Minute
	pageRetryDelay = 250 * time.Millisecond
	// A stream whose blocks are older than maxStreamLag tries another node that often, because its own may be throttling it.
	maxStreamLag = 2 * time.Second
)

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
// such as a *PrunedError once no node has the next block, is the last element. If some nodes
// have pruned it and the others fail for a minute, the stream ends with an error of another type.
//
// The proof covers every field of a block. A transfer's signature is verified against its sender.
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
		for reviewedAt := time.Now(); err == nil && (remaining.To == 0 || remaining.From <= remaining.To); {
			policy := queryPolicy{preferred: &source, hedgeDelay: blockHedgeDelay}
			if last != nil && min(time.Since(reviewedAt), time.Since(last.Commit.Time.ToTime())) > maxStreamLag {
				reviewedAt, policy.fallback = time.Now(), source.Load()
				source.Store(c.nodes.selectNode(rand.Uint64(), policy.fallback))
			}
			var page []*api.Block
			if page, err = retryRead(ctx, c, func() ([]*api.Block, error) { return c.queryPage(ctx, remaining, policy) }); err != nil {
				break
			}
			if !c.skipProofs && last != nil && page[0].Commit.Previous != last.Commit.ComputeHash() {
				err = fmt.Errorf("%w: the certified blocks at heights %d and %d conflict, so Byzantine weight exceeds the threshold", ErrInvalid, last.Commit.Height, remaining.From)
				break
			}
			last, remaining.From = new(*page[len(page)-1]), remaining.From+Height(len(page))
			for _, block := range page {
				if !yield(exportBlock(c.getLatestNetwork(), block), nil) {
					return
				}
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

// retryRead repeats a query for the next part of a stream until it succeeds, or until that is useless.
func retryRead[T any](ctx context.Context, c *Client, query func() (T, error)) (T, error) {
	for start := time.Now(); ; {
		page, err := query()
		isPruned := errors.As(err, new(*PrunedError)) || (errors.Is(err, errPartlyPruned) && time.Since(start) > pageTimeout)
		// A single node that sends invalid data has no replacement.
		if err == nil || isPruned || c.lifetime.Err() != nil || (errors.Is(err, ErrInvalid) && len(c.nodes.nodes) == 1) {
			return page, err
		}
		if cause := waitForDuration(ctx, pageRetryDelay); errors.Is(err, cause) {
			return page, err
		} else if cause != nil {
			return page, errors.Join(cause, err)
		}
	}
}

// queryPage runs one query for a page. A download extends its timeout, and the
// other nodes are then called repeatedly, so that a slow sender cannot hold the stream.
func (c *Client) queryPage(ctx context.Context, blocks BlockRange, policy queryPolicy) ([]*api.Block, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(pageTimeout, func() { cancel(fmt.Errorf("no progress for %s", pageTimeout)) })
	defer timer.Stop()
	var downloadCount atomic.Int64
	return runQuery(ctx, c.Inspector, policy, func(ctx context.Context, target *node) ([]*api.Block, error) {
		for {
			var isDownloading atomic.Bool
			page, err := c.readPage(withProgressCallback(ctx, func() {
				timer.Reset(pageTimeout)
				if !isDownloading.Swap(true) {
					downloadCount.Add(1)
				}
			}), target, blocks)
			if isDownloading.Swap(true) {
				downloadCount.Add(-1)
				return page, err
			}
			if err == nil || errors.Is(err, ErrInvalid) || downloadCount.Load() <= 0 || waitForDuration(ctx, blockHedgeDelay) != nil {
				return page, err
			}
		}
	})
}

func (c *Client) readPage(ctx context.Context, target *node, blocks BlockRange) ([]*api.Block, error) {
	response, err := callMethod(ctx, target.getService().ReadBlocks, &bulrushv1.ReadBlocksRequest{
		WaitMs: convert.ToMilliseconds(blockWaitTime), OmitFinalHeight: true,
		Range: &bulrushv1.BlockRange{
			FromHeight: uint64(blocks.From), ToHeight: uint64(blocks.To), ThresholdPercent: uint32(blocks.Threshold),
			WithTransfers: blocks.WithTransfers, HeadersOnly: blocks.HeadersOnly, Packed: true,
		},
	})
	if err != nil {
		return nil, err
	}
	page, err := convert.DecodeList(response.GetBlocks(), "blocks", convert.DecodeBlock)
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
	if knownEpoch := c.getLatestNetwork().Epoch; c.skipProofs && page[len(page)-1].Commit.Epoch > knownEpoch {
		return page, c.fetchTransitions(ctx, target, knownEpoch+1)
	} else if c.skipProofs {
		return page, nil
	}
	// The last blocks before a gap may have no proof, which must not hide the earlier ones.
	for ; ; page = page[:len(page)/2] {
		err := c.verifyPage(ctx, target, blocks, page)
		if _, isPruned := errors.AsType[*PrunedError](err); !isPruned || len(page) == 1 {
			return page, err
		}
	}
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
		if err := c.verifyHeader(block); err != nil {
			return err
		}
		if !blocks.HeadersOnly {
			if err := errors.Join(proof.VerifyEntries(c.network.ChainID, block), c.verifySignatures(block.Entries)); err != nil {
				return err
			}
		}
		block.Threshold, expectedHash = proved.threshold, block.Commit.Previous
	}
	return nil
}

// verifyHeader checks the era, round and proposer of a block whose commit is proved.
func (c *Client) verifyHeader(block *api.Block) error {
	reader := codec.NewReader(block.Header)
	header := chain.ReadBlockHeader(reader, c.getLatestNetwork())
	if err := reader.Finish(); err != nil {
		return markMalformed(err)
	}
	if header.ID != block.Commit.BlockID || header.Era != block.Era || header.Round != block.Round || header.Proposer != block.Proposer {
		return fmt.Errorf("%w: the header of the block at height %d differs from the certified one", ErrInvalid, block.Commit.Height)
	}
	return nil
}

// verifySignatures checks the signature of each entry that has a transfer. An id does not cover the signature.
func (c *Client) verifySignatures(entries []api.Entry) error {
	var checks []chain.SignatureCheck
	for _, entry := range entries {
		if entry.Transfer != nil {
			checks = append(checks, entry.Transfer.GetSignatureCheck(entry.ID))
		}
	}
	if len(checks) > 0 && !c.verifier.VerifyAll(checks) {
		return fmt.Errorf("%w: one of %d transfers has an invalid signature", ErrInvalid, len(checks))
	}
	return nil
}
