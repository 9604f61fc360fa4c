package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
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
	"github.com/bulrush-network/bulrush/types"
)

const (
	// blockWaitTime is how long a node holds a request for a block that is not final yet.
	blockWaitTime   = 5 * time.Second
	blockHedgeDelay = time.Second
	// pageTimeout ends the first query for a page, and doubles with each that exceeds it, so that a slow link suffices.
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

// blockQuery is a range in which only the transfers that isSelected accepts need valid signatures.
type blockQuery struct {
	BlockRange
	isSelected func(*api.Entry) bool
}

// StreamBlocks yields each block of the range once, in order, waiting for blocks
// that are not final yet. It continues on another node if one fails, stalls or
// sends invalid data, and retries unreachable nodes until ctx ends. An error,
// such as a *PrunedError once no node has the next block, is the last element. If some nodes
// have pruned it and the others fail for a minute, the stream ends with an error of another type.
// It ends with ErrThresholdUnreachable one era after a change that is certified below its threshold.
//
// The proof covers every field of a block. A transfer's signature is verified against its sender.
func (c *Client) StreamBlocks(ctx context.Context, blocks BlockRange) iter.Seq2[*Block, error] {
	return func(yield func(*Block, error) bool) {
		err := c.visitPages(ctx, blockQuery{blocks, func(*api.Entry) bool { return true }}, func(page []*api.Block) error {
			for _, block := range page {
				if !yield(exportBlock(c.getLatestNetwork(), block), nil) {
					return errVisitStopped
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, errVisitStopped) {
			yield(nil, err)
		}
	}
}

// visitPages passes the blocks of StreamBlocks to visit, until that returns an error.
func (c *Client) visitPages(ctx context.Context, query blockQuery, visit func([]*api.Block) error) (err error) {
	query.From = max(query.From, 1)
	if query.Threshold, err = resolveThreshold(query.Threshold); err == nil && query.To != 0 && query.From > query.To {
		return fmt.Errorf("first height %d is above last height %d", query.From, query.To)
	}
	var source atomic.Pointer[node]
	var last *chain.Commit
	for reviewedAt := time.Now(); err == nil && (query.To == 0 || query.From <= query.To); {
		policy, remaining := queryPolicy{preferred: &source, hedgeDelay: blockHedgeDelay}, query
		if last != nil && min(time.Since(reviewedAt), time.Since(last.Time.ToTime())) > maxStreamLag {
			reviewedAt, policy.fallback = time.Now(), source.Load()
			source.Store(c.nodes.selectNode(rand.Uint64(), policy.fallback))
		}
		page, readErr := queryStreamPage(ctx, c, policy, query.From, query.Threshold, func(ctx context.Context, target *node) ([]*api.Block, error) {
			return c.readPage(ctx, target, remaining)
		})
		if readErr != nil {
			return readErr
		} else if !c.skipProofs && last != nil && page[0].Commit.Previous != last.ComputeHash() {
			return fmt.Errorf("%w: the certified blocks at heights %d and %d conflict, so Byzantine weight exceeds the threshold", ErrInvalid, last.Height, query.From)
		}
		last, query.From = &page[len(page)-1].Commit, query.From+Height(len(page))
		err = visit(page)
	}
	return err
}

// selectEntries returns the entries of page that isSelected accepts.
func selectEntries(page []*api.Block, isSelected func(*api.Entry) bool) (entries []api.HistoryEntry) {
	for _, block := range page {
		for index := range block.Entries {
			if entry := &block.Entries[index]; isSelected(entry) {
				entries = append(entries, api.HistoryEntry{Entry: *entry, Position: Position{Height: block.Commit.Height, Index: uint32(index)}, Time: block.Commit.Time})
			}
		}
	}
	return entries
}

// queryStream repeats the query for the next page of a stream until it succeeds, or until that is useless.
func queryStream[T any](ctx context.Context, c *Client, policy queryPolicy, call nodeCall[T]) (T, error) {
	// A node without a new block is called again, so that a slow or silent one cannot hold the stream.
	pollNode := func(ctx context.Context, target *node) (T, error) {
		for {
			if page, err := call(ctx, target); !errors.Is(err, errNoNewBlock) || waitForDuration(ctx, pageRetryDelay) != nil {
				return page, err
			}
		}
	}
	policy.retriesFailedNodes = true
	for start := time.Now(); ; {
		queryContext, cancel := context.WithTimeout(ctx, pageTimeout+time.Since(start))
		page, err := runQuery(queryContext, c.Inspector, policy, pollNode)
		cancel()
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

// fetchPage returns at least one unverified block.
func fetchPage(ctx context.Context, target *node, blocks BlockRange) ([]*api.Block, error) {
	response, err := callMethod(ctx, target, service.ReadBlocks, &bulrushv1.ReadBlocksRequest{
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
		} else if blocks.WithTransfers && slices.ContainsFunc(block.Entries, func(entry api.Entry) bool { return entry.Transfer == nil }) {
			return nil, fmt.Errorf("%w: the block at height %d lacks the requested transfers", ErrInvalid, block.Commit.Height)
		}
	}
	return page, nil
}

func (c *Client) readPage(ctx context.Context, target *node, query blockQuery) ([]*api.Block, error) {
	page, err := fetchPage(ctx, target, query.BlockRange)
	if knownEpoch := c.getLatestNetwork().Epoch; err == nil && c.skipProofs && page[len(page)-1].Commit.Epoch > knownEpoch {
		err = c.fetchTransitions(ctx, target, knownEpoch+1)
	}
	if err != nil {
		return nil, err
	} else if c.skipProofs {
		return page, c.fetchEarlierEpochs(ctx, target, query.From)
	}
	// The last blocks before a gap or a limiting change may have no proof, which must not hide the earlier ones.
	for {
		err := c.verifyPage(ctx, target, query, page)
		if (!errors.As(err, new(*PrunedError)) && !errors.Is(err, ErrThresholdUnreachable)) || len(page) == 1 {
			return page, err
		}
		switch limitedIndex := slices.IndexFunc(page, func(block *api.Block) bool {
			return c.epochs.history.CheckThreshold(block.Commit.Epoch, query.Threshold) != nil
		}); limitedIndex {
		case 0:
			return page, err
		case -1:
			page = page[:len(page)/2]
		default:
			page = page[:limitedIndex]
		}
	}
}

// verifyPage proves the last block with a certificate and each other block with its successor's commit.
func (c *Client) verifyPage(ctx context.Context, source *node, query blockQuery, page []*api.Block) error {
	proved, err := c.queryCommit(ctx, page[len(page)-1].Commit.Height, query.Threshold, source, false)
	if err == nil {
		err = c.fetchEarlierEpochs(ctx, source, page[0].Commit.Height)
	}
	if err != nil {
		return err
	}
	expectedHash := proved.commit.ComputeHash()
	for _, block := range slices.Backward(page) {
		reader := codec.NewReader(block.Header)
		header := chain.ReadBlockHeader(reader, c.getLatestNetwork())
		if reader.Finish() != nil || block.Commit.ComputeHash() != expectedHash ||
			header.ID != block.Commit.BlockID || header.Era != block.Era || header.Round != block.Round || header.Proposer != block.Proposer {
			return fmt.Errorf("%w: the commit or the header of the block at height %d differs from the certified one", ErrInvalid, block.Commit.Height)
		}
		if !query.HeadersOnly {
			err = cmp.Or(err, proof.VerifyEntries(c.network.ChainID, block))
		}
		block.Threshold, expectedHash = proved.threshold, block.Commit.Previous
	}
	if err == nil && len(page) > 1 && !c.requiresLinks(proved.commit.Height) {
		err = c.confirmCommits(ctx, source, convert.EncodeList(page, func(block **api.Block) chain.Commit { return (*block).Commit }))
	}
	if err != nil {
		return err
	}
	return c.verifySignatures(selectEntries(page, func(entry *api.Entry) bool { return entry.Transfer != nil && query.isSelected(entry) })...)
}

// verifySignatures checks the signature of each entry that has a transfer. An id does not cover the signature.
func (c *Client) verifySignatures(entries ...api.HistoryEntry) error {
	var checks []chain.SignatureCheck
	for index := range entries {
		if entry := &entries[index]; entry.Transfer != nil {
			checks = append(checks, entry.Transfer.GetSignatureCheck(entry.ID))
		}
	}
	if len(checks) > 0 && !c.verifier.VerifyAll(checks) {
		return fmt.Errorf("%w: one of %d transfers has an invalid signature", ErrInvalid, len(checks))
	}
	return nil
}

// ErrFutureTime is wrapped by the error for a time that neither the chain nor this machine's clock has reached, or that follows a halt.
var ErrFutureTime = errors.New("the chain has not reached that time")

// FindLastHeight returns the last block with a time of at most instant, or 0 if the first one is later. It waits until a later
// block proves that. It fails with ErrFutureTime or ErrBeforeGenesis, or for a time before the activation of rules version 2 on an upgraded chain.
func (c *Client) FindLastHeight(ctx context.Context, instant time.Time) (Height, error) {
	high, err := c.findSearchStart(ctx, instant)
	if err != nil {
		return 0, err
	}
	// The block at low is not later than instant, and the one at high is.
	low, timestamp := new(c.network.GetGenesisCommit()), types.NewTimestamp(instant)
	for block, err := range c.StreamBlocks(ctx, BlockRange{From: high, HeadersOnly: true}) {
		if err != nil {
			return 0, fmt.Errorf("wait for a block after %s: %w", instant.Format(time.RFC3339Nano), err)
		}
		if high = block.Commit.Height; block.Commit.Time > timestamp {
			break
		}
		if instant.After(time.Now()) {
			return 0, fmt.Errorf("%w: block %d is the latest", ErrFutureTime, high)
		}
		if next, err := c.waitForNextEpoch(ctx, &block.Commit); err != nil {
			return 0, err
		} else if next.IsHalted {
			return 0, fmt.Errorf("%w: governance has halted the chain after block %d", ErrFutureTime, high)
		}
	}
	// bisectRange narrows low and high until they are adjacent, or their midpoint is below minHeight.
	bisectRange := func(minHeight Height) error {
		for low.Height+1 < high && low.Height+(high-low.Height)/2 >= minHeight {
			middle, err := c.proveCommit(ctx, low.Height+(high-low.Height)/2, DefaultThreshold, nil)
			if err != nil {
				return err
			}
			if middle.commit.Time > timestamp {
				high = middle.commit.Height
			} else {
				low = &middle.commit
			}
		}
		return nil
	}
	// No commit from these two heights on can be forged, so instant alone decides whether the search uses commits that are only compared.
	// Each pivot is proved only when the bisection would pass below it, because the nodes may have pruned its block.
	// The first height of an anchor is a pivot too, because a lower one takes the earlier transitions.
	for height := c.findSearchPivot(math.MaxUint64); ; height = c.findSearchPivot(height) {
		if err := bisectRange(height); err != nil {
			return 0, err
		}
		if height <= low.Height {
			break
		}
		switch pivot, err := c.proveCommit(ctx, height, DefaultThreshold, nil); {
		case err != nil:
			return 0, err
		case pivot.commit.Time > timestamp:
			if high = min(high, height); height == c.epochs.history.GetFirstEntry().Network.FirstHeight {
				if err := c.fetchEarlierEpochs(ctx, nil, height-1); err != nil {
					return 0, err
				}
			}
		case height >= high:
			return 0, fmt.Errorf("%w: block %d has a later time than block %d, so retired keys have leaked", ErrInvalid, high, height)
		default:
			low = &pivot.commit
		}
	}
	if err := bisectRange(0); err != nil {
		return 0, err
	}
	if low.Height != 0 && !low.IsExtended {
		return 0, fmt.Errorf("the time is before the activation of rules version 2; the blocks up to height %d have no time, so select them by height", low.Height)
	}
	if low.Height == 0 {
		return 0, proof.CheckGenesisTime(c.network, timestamp)
	}
	return low.Height, nil
}

// findSearchPivot returns the next pivot of FindLastHeight below previous, or 0.
func (c *Client) findSearchPivot(previous Height) (next Height) {
	for _, height := range []Height{c.findTrustedHeight(), c.findLinkBoundary(), c.epochs.history.GetFirstEntry().Network.FirstHeight} {
		if height < previous {
			next = max(next, height)
		}
	}
	return next
}

// findSearchStart returns the latest final height or, if no node knows that, any proved block after instant.
// The archive of an exported chain has no validators to tell it where the chain ends.
func (c *Client) findSearchStart(ctx context.Context, instant time.Time) (Height, error) {
	height, err := c.GetFinalHeight(ctx, DefaultThreshold)
	if err == nil || errors.Is(err, ErrStale) {
		return height, nil
	}
	if status, statusErr := c.GetStatus(ctx); statusErr == nil && status.FinalizedHeight != 0 {
		if last, proofErr := c.proveCommit(ctx, status.FinalizedHeight, DefaultThreshold, nil); proofErr == nil && last.commit.Time > types.NewTimestamp(instant) {
			return status.FinalizedHeight, nil
		}
	}
	return 0, err
}
