package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const cachedPayloadCount = 8

// provedPayload holds the entries of a payload that matches the proved header at height.
type provedPayload struct {
	height Height
	// entries are in payload order. An address is zero where the payload has an account index.
	entries []transfer.Transfer
	// droppedCount is the number of entries without an outcome.
	droppedCount int
}

// listCandidates returns the entries that can have the outcome at index. Execution keeps the payload order.
func (p *provedPayload) listCandidates(index uint32) []transfer.Transfer {
	remaining := p.entries[min(int(index), len(p.entries)):]
	return remaining[:min(p.droppedCount+1, len(remaining))]
}

// payloadCache lets the payments of one block share a query. The zero value is ready to use.
type payloadCache struct {
	queries singleflight.Group
	// slots is indexed by height modulo cachedPayloadCount.
	slots [cachedPayloadCount]atomic.Pointer[provedPayload]
}

// findPayload returns nil if the payload at height is not cached.
func (p *payloadCache) findPayload(height Height) *provedPayload {
	if cached := p.slots[height%cachedPayloadCount].Load(); cached != nil && cached.height == height {
		return cached
	}
	return nil
}

// waitForPayload returns the payload of the block of a final result. It retries until ctx ends or an error is permanent.
func (c *Client) waitForPayload(ctx context.Context, result Result) (*provedPayload, error) {
	var lastErr error
	for {
		select {
		case query := <-c.payloads.queries.DoChan(strconv.FormatUint(uint64(result.Height), 10), func() (any, error) { return c.queryPayload(result) }):
			if query.Err == nil {
				return query.Val.(*provedPayload), nil
			}
			if lastErr = query.Err; c.isPermanentReadError(lastErr) || waitForDuration(ctx, pageRetryDelay) != nil {
				return nil, lastErr
			}
		case <-ctx.Done():
			return nil, errors.Join(context.Cause(ctx), lastErr)
		}
	}
}

// queryPayload has a context of its own, because several payments may wait for it.
func (c *Client) queryPayload(result Result) (*provedPayload, error) {
	if cached := c.payloads.findPayload(result.Height); cached != nil {
		return cached, nil
	}
	ctx, cancel := context.WithTimeout(c.lifetime, DefaultTimeout)
	defer cancel()
	policy := queryPolicy{preferred: new(atomic.Pointer[node]), needsConfirmation: true}
	policy.preferred.Store(c.nodes.findNodeByURL(result.Node))
	payload, err := runQuery(ctx, c.Inspector, policy, func(ctx context.Context, target *node) (*provedPayload, error) {
		return c.readPayload(ctx, target, result.Height, result.Threshold)
	})
	if err == nil {
		c.payloads.slots[result.Height%cachedPayloadCount].Store(payload)
	}
	return payload, err
}

func (c *Client) readPayload(ctx context.Context, target *node, height Height, threshold Percent) (*provedPayload, error) {
	response, err := target.getService().GetSignatures(ctx, connect.NewRequest(&bulrushv1.GetSignaturesRequest{
		Height: uint64(height), WaitMs: convert.ToMilliseconds(blockWaitTime),
	}))
	if err != nil {
		return nil, err
	}
	if response.Msg.GetBlock() == nil {
		// ErrNotFound would end the query after three nodes.
		return nil, fmt.Errorf("%w: height %d is not final there", errNodeBehind, height)
	}
	block, err := convert.DecodeBlock(response.Msg.GetBlock())
	if err != nil {
		return nil, markMalformed(err)
	}
	if !c.skipProofs {
		proved, err := c.proveCommit(ctx, height, threshold, target, nil)
		if err != nil {
			return nil, err
		}
		block.Commit = proved.commit
	}
	header, err := c.verifyHeader(block)
	if err != nil {
		return nil, err
	}
	if !header.MatchesPayload(response.Msg.GetPayload()) {
		return nil, fmt.Errorf("%w: the payload at height %d differs from the certified one", ErrInvalid, height)
	}
	entries, err := transfer.DecodePayload(response.Msg.GetPayload())
	return &provedPayload{height: height, entries: entries, droppedCount: max(len(entries)-int(block.Commit.OutcomeCount), 0)}, err
}
