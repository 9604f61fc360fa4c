package payments

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/blockindex"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
)

// computeNonceKey returns the index key of a sender and nonce. Two pairs have the
// same key only if the senders' addresses agree in 24 bytes.
func computeNonceKey(signed *transfer.Transfer) blockindex.Key {
	key := blockindex.Key(signed.Sender)
	binary.BigEndian.PutUint64(key[:], binary.BigEndian.Uint64(key[:])^signed.Nonce)
	return key
}

func (s *Service) visitNonces(height chain.Height, visit func(*blockindex.Key)) error {
	block, err := s.loadBlock(height)
	if err != nil {
		return err
	}
	for index := range block.nonceKeys {
		visit(&block.nonceKeys[index])
	}
	return nil
}

// consumerSearch finds the transfers that consumed the nonces of one request.
type consumerSearch struct {
	service *Service
	request *api.SubmitRequest
	// deadline is the time after which no search begins.
	deadline time.Time
	// decoded holds the transfers of the block at decodedHeight, since consecutive nonces share blocks.
	decoded       []ledger.OrderedTransfer
	decodedHeight chain.Height
}

// findConsumer returns the final result of offered, whose nonce is consumed, or a
// result with only Conflict set, or the reason why the node can show neither.
func (c *consumerSearch) findConsumer(
	ctx context.Context, offered *transfer.Transfer, decision *mempool.Decision,
) (result api.Result, reason api.Reason) {
	s, height := c.service, decision.Account.Height
	for _, index := range [...]*blockindex.Index{s.transferIndex, s.nonceIndex} {
		if s.waitUntilIndexed(ctx, index, height) != nil {
			return result, api.ReasonTimeout
		}
	}
	// Each search can read a block, so it is a step of its own.
	if quota.GetTask(ctx).BeginStep() != nil || time.Now().After(c.deadline) {
		return result, api.ReasonOverloaded
	}
	var nonceErr error
	result, idErr := s.findTransfer(decision.ID, height, c.request.WithInclusion)
	if result.Status != api.StatusFinal {
		result, nonceErr = c.findByNonce(offered, decision.ID, height)
	}
	_, isPruned := errors.AsType[*api.PrunedError](idErr)
	switch {
	case result.Status == api.StatusFinal || result.Conflict != nil:
		return result, ""
	case !isPruned && (idErr != nil || nonceErr != nil):
		return result, api.ReasonCatchingUp
	default:
		return result, api.ReasonNoncePruned
	}
}

// hasInvalidSignature must precede the refusal stale_nonce, which permits signing the payment
// again: a transfer that was signed for an exported chain may have been applied there.
func (s *Service) hasInvalidSignature(offered *transfer.Transfer, id chain.Hash) bool {
	return !s.config.Verifier.VerifyAll([]chain.SignatureCheck{offered.GetSignatureCheck(id)})
}

// findByNonce returns a zero result if no stored block up to through has the sender and nonce of offered.
func (c *consumerSearch) findByNonce(offered *transfer.Transfer, id chain.Hash, through chain.Height) (api.Result, error) {
	key := computeNonceKey(offered)
	heights, isComplete := c.service.nonceIndex.FindHeights(&key, 1, through, maxCandidateHeights)
	for _, height := range heights {
		block, err := c.service.loadBlock(height)
		if _, isPruned := errors.AsType[*api.PrunedError](err); isPruned {
			continue
		} else if err != nil {
			return api.Result{}, err
		}
		index := slices.Index(block.nonceKeys, key)
		if index < 0 {
			continue
		}
		final := block.buildResult(uint32(index), c.request.WithInclusion)
		if final.ID == id {
			return final, nil
		}
		if c.decodedHeight != height {
			_, decoded, err := c.service.readTransfers(height)
			if err != nil {
				return api.Result{}, err
			}
			c.decoded, c.decodedHeight = decoded, height
		}
		return api.Result{Conflict: &api.Conflict{Transfer: c.decoded[index].Transfer, Result: final}}, nil
	}
	if !isComplete {
		return api.Result{}, errIndexIncomplete
	}
	return api.Result{}, nil
}
