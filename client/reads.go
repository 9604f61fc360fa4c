package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// errPending makes a look-up query further nodes, since one node's "pending" has no proof.
var errPending = fmt.Errorf("the transfer is pending, so its result is %w", ErrNotFound)

// LookupTransfer returns a final result, or an unknown one with ReasonPending,
// or ErrNotFound if no node proves the transfer, and three nodes, or all of fewer, still lack it after the read index.
func (c *Client) LookupTransfer(ctx context.Context, id Hash, threshold Percent) (Result, error) {
	threshold, err := resolveThreshold(threshold)
	if err != nil {
		return Result{}, err
	}
	request := &bulrushv1.LookupTransferRequest{Id: id.String(), ThresholdPercent: uint32(threshold), WithPath: !c.skipProofs}
	result, err := searchTransfer(ctx, c, bindMethod(service.LookupTransfer, request, func(ctx context.Context, target *node, response *bulrushv1.LookupTransferResponse) (Result, error) {
		claim, err := convert.DecodeResult(response.GetResult())
		if claim.ID = id; err != nil || claim.Status != StatusFinal {
			return Result{}, cmp.Or(markMalformed(err), errPending)
		}
		result, err := c.proveResult(ctx, &claim, threshold, target)
		if err != nil || c.skipProofs || claim.Height >= c.getLatestNetwork().FirstHeight {
			return result, err
		}
		// Only the transfer's fields show that it is no later than the epoch of the block, whose keys may have leaked.
		verified, err := c.fetchProof(ctx, target, id, threshold, true)
		if err == nil && (verified.Height != result.Height || verified.Index != result.Index || verified.Outcome != result.Outcome || !verified.Time.Equal(result.Time)) {
			err = fmt.Errorf("%w: the transfer has two different results, at the heights %d and %d", ErrInvalid, claim.Height, verified.Height)
		}
		return result, err
	}))
	if errors.Is(err, errPending) {
		return exportResult(&api.Result{ID: id, Status: StatusUnknown, Reason: ReasonPending}, nil), nil
	}
	return result, err
}

// Evidence is a verified equivocation.
type Evidence struct {
	// Validator is the equivocator's public key.
	Validator Address
	// ValidatorIndex is the equivocator's index in the genesis file.
	ValidatorIndex ValidatorIndex
	// Era is the era of the two headers.
	Era Era
	// Record is the canonical encoding of the two conflicting signed headers.
	Record []byte
}

// ListEvidence returns the records of up to three nodes, one per equivocator, after checking their signatures.
func (c *Client) ListEvidence(ctx context.Context) ([]Evidence, error) {
	call := bindMethod(service.ListEvidence, &bulrushv1.ListEvidenceRequest{}, func(ctx context.Context, target *node, response *bulrushv1.ListEvidenceResponse) ([]Evidence, error) {
		if err := c.fetchTransitions(ctx, target, c.getLatestNetwork().Epoch+1); err != nil {
			return nil, err
		}
		// A record of an era before the anchor takes the keys of its own epoch.
		if first := c.epochs.history.GetFirstEntry().Network; slices.ContainsFunc(response.GetEvidence(), func(message *bulrushv1.Evidence) bool { return Era(message.GetEra()) < first.FirstEra }) {
			if err := c.fetchEarlierEpochs(ctx, target, 0); err != nil {
				return nil, err
			}
		}
		isListed, first, network := map[Address]bool{}, c.epochs.history.GetFirstEntry().Network, c.getLatestNetwork()
		return convert.DecodeList(response.GetEvidence(), "evidence", func(message *bulrushv1.Evidence) (Evidence, error) {
			verified, err := proof.VerifyEvidence(message.GetRecord(), network, c.verifier)
			if err == nil && verified.GetEra() < first.FirstEra {
				err = fmt.Errorf("%w: the record is of era %d, but the response states %d", ErrInvalid, verified.GetEra(), message.GetEra())
			}
			if err != nil || isListed[*verified.GetKey(network)] {
				return Evidence{}, cmp.Or(err, fmt.Errorf("%w: a validator has a second record", ErrInvalid))
			}
			isListed[*verified.GetKey(network)] = true
			return Evidence{*verified.GetKey(network), verified.GetValidator(), verified.GetEra(), message.GetRecord()}, nil
		})
	})
	lists, err := collectResponses(ctx, c.Inspector, queryPolicy{count: confirmationCount}, nil, call)
	if err != nil {
		return nil, err
	}
	records := slices.Concat(lists...)
	slices.SortStableFunc(records, func(a, b Evidence) int {
		return cmp.Or(cmp.Compare(a.ValidatorIndex, b.ValidatorIndex), bytes.Compare(a.Validator[:], b.Validator[:]))
	})
	return slices.CompactFunc(records, func(a, b Evidence) bool { return a.Validator == b.Validator }), nil
}
