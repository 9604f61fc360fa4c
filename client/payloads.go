package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const cachedPayloadCount = 8

type payloadKey struct{ amount, nonce uint64 }

// provedPayload holds the entries of a payload that matches the proved header at height.
type provedPayload struct {
	height Height
	// entries are in payload order. An address is zero where the payload has an account index.
	entries map[payloadKey][]Transfer
}

// payloadCache lets the payments of one block share a query. The zero value is ready to use.
type payloadCache struct {
	queries singleflight.Group
	// slots is indexed by height modulo cachedPayloadCount.
	slots [cachedPayloadCount]atomic.Pointer[provedPayload]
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
	slot := &c.payloads.slots[result.Height%cachedPayloadCount]
	if cached := slot.Load(); cached != nil && cached.height == result.Height {
		return cached, nil
	}
	ctx, cancel := context.WithTimeout(c.lifetime, DefaultTimeout)
	defer cancel()
	policy := queryPolicy{preferred: new(atomic.Pointer[node]), needsConfirmation: true}
	if index := slices.IndexFunc(c.nodes.nodes, func(member *node) bool { return member.url == result.Node }); index >= 0 {
		policy.preferred.Store(c.nodes.nodes[index])
	}
	payload, err := runQuery(ctx, c.Inspector, policy, func(ctx context.Context, target *node) (*provedPayload, error) {
		return c.readPayload(ctx, target, result.Height, result.Threshold)
	})
	if err == nil {
		slot.Store(payload)
	}
	return payload, err
}

func (c *Client) readPayload(ctx context.Context, target *node, height Height, threshold Percent) (*provedPayload, error) {
	response, err := target.getService().ReadBlocks(ctx, connect.NewRequest(&bulrushv1.ReadBlocksRequest{
		WaitMs: convert.ToMilliseconds(blockWaitTime), OmitFinalHeight: true, WithPayload: true,
		Range: &bulrushv1.BlockRange{FromHeight: uint64(height), ToHeight: uint64(height), ThresholdPercent: 1, HeadersOnly: true},
	}))
	if err != nil {
		return nil, err
	}
	if len(response.Msg.GetBlocks()) == 0 {
		// ErrNotFound would end the query after three nodes.
		return nil, fmt.Errorf("%w: height %d is not final there", errNodeBehind, height)
	}
	block, err := convert.DecodeBlock(response.Msg.GetBlocks()[0])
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
	payload := &provedPayload{height: height, entries: map[payloadKey][]Transfer{}}
	for _, entry := range entries {
		key := payloadKey{entry.Amount, entry.Nonce}
		payload.entries[key] = append(payload.entries[key], Transfer(entry))
	}
	return payload, err
}
