package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// errPending makes a look-up query further nodes, since one node's "pending" has no proof.
var errPending = fmt.Errorf("the transfer is pending, so its result is %w", ErrNotFound)

// LookupTransfer returns a final result, or an unknown one with ReasonPending,
// or ErrNotFound if up to three nodes do not have the transfer.
func (c *Client) LookupTransfer(ctx context.Context, id Hash, threshold Percent) (Result, error) {
	threshold, err := resolveThreshold(threshold)
	if err != nil {
		return Result{}, err
	}
	request := &bulrushv1.LookupTransferRequest{Id: id.String(), ThresholdPercent: uint32(threshold), WithPath: !c.skipProofs}
	result, err := runRead(ctx, c.Inspector, func(ctx context.Context, target *node) (Result, error) {
		response, err := target.getService().LookupTransfer(ctx, connect.NewRequest(request))
		if err != nil {
			return Result{}, err
		}
		claim, err := convert.DecodeResult(response.Msg.GetResult())
		if err != nil {
			return Result{}, markMalformed(err)
		}
		claim.ID = id
		if claim.Status != api.StatusFinal {
			return Result{}, errPending
		}
		err = c.proveResult(ctx, &claim, threshold, target)
		return exportResult(&claim, target), err
	})
	if errors.Is(err, errPending) {
		return exportResult(&api.Result{ID: id, Status: api.StatusUnknown, Reason: api.ReasonPending}, nil), nil
	}
	return result, err
}

// ListAccountTransfers returns a page of an account's transfers from an archive node, oldest
// first. Each entry is proved at DefaultThreshold, but nothing proves that the node omitted none.
func (c *Client) ListAccountTransfers(ctx context.Context, request HistoryRequest) (HistoryPage, error) {
	if request.Limit < 0 || request.Limit > api.MaxHistoryLimit {
		return HistoryPage{}, fmt.Errorf("history limit is %d, expected 0 to %d", request.Limit, api.MaxHistoryLimit)
	}
	message := &bulrushv1.ListAccountTransfersRequest{Address: request.Address.String(),
		From: convert.EncodePosition((*api.Position)(&request.From)), Limit: uint32(request.Limit), WithPath: !c.skipProofs}
	return runRead(ctx, c.Inspector, func(ctx context.Context, target *node) (page HistoryPage, err error) {
		response, err := target.getService().ListAccountTransfers(ctx, connect.NewRequest(message))
		if err != nil {
			return page, err
		}
		entries, err := convert.DecodeList(response.Msg.GetEntries(), "entries", convert.DecodePositionedEntry)
		if next := response.Msg.GetNext(); next != nil {
			page.Next = new(Position(convert.DecodePosition(next)))
		}
		if err := markMalformed(errors.Join(err, c.validateHistory(request, entries, page.Next))); err != nil {
			return page, err
		}
		for _, entry := range entries {
			result := api.Result{ID: entry.ID, Status: api.StatusFinal, Outcome: entry.Outcome, Height: entry.Height,
				Index: entry.Index, Inclusion: api.Inclusion{Path: entry.Path}}
			if err := c.proveResult(ctx, &result, DefaultThreshold, target); err != nil {
				return page, err
			}
			page.Entries = append(page.Entries, HistoryEntry{Entry: exportEntry(entry.Entry),
				Position: Position(entry.Position)})
		}
		return page, nil
	})
}

// validateHistory checks that entries belong to the account and that entries and next ascend from request.From.
func (c *Client) validateHistory(request HistoryRequest, entries []proof.Proof, next *Position) error {
	lowest := request.From
	for _, entry := range entries {
		signed := entry.Transfer
		if signed == nil || signed.ComputeID(c.network.ChainID) != entry.ID || (signed.Sender != request.Address && signed.Recipient != request.Address) {
			return fmt.Errorf("history entry %s is not a transfer of account %s", entry.ID, request.Address)
		}
		if entry.Height == 0 || Position(entry.Position).IsBefore(lowest) {
			return fmt.Errorf("history entry %s is repeated or out of order", entry.ID)
		}
		lowest = Position{Height: entry.Height, Index: entry.Index + 1}
	}
	if next != nil && (next.IsBefore(lowest) || *next == request.From) {
		return fmt.Errorf("the next page starts at height %d, index %d, which is not after this page", next.Height, next.Index)
	}
	return nil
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

// ListEvidence returns one node's records, one per equivocator, after checking their signatures.
func (c *Client) ListEvidence(ctx context.Context) ([]Evidence, error) {
	return runRead(ctx, c.Inspector, func(ctx context.Context, target *node) ([]Evidence, error) {
		response, err := target.getService().ListEvidence(ctx, connect.NewRequest(&bulrushv1.ListEvidenceRequest{}))
		if err != nil {
			return nil, err
		}
		return convert.DecodeList(response.Msg.GetEvidence(), "evidence",
			func(message *bulrushv1.Evidence) (Evidence, error) {
				verified, err := proof.VerifyEvidence(message.GetRecord(), c.network, c.verifier)
				if err != nil {
					return Evidence{}, err
				}
				index := verified.GetValidator()
				return Evidence{Validator: c.network.Validators.Keys[index], ValidatorIndex: index, Era: verified.GetEra(), Record: message.GetRecord()}, nil
			})
	})
}

// RequestFunds calls the first node that has a faucet to fund recipient. For a final
// result, the recipient and the returned amount are those of the proved transfer.
func (c *Client) RequestFunds(ctx context.Context, recipient Address) (amount uint64, result Result, err error) {
	type grant struct {
		amount uint64
		result Result
	}
	// A hedge could make two faucets pay, so it waits for longer than a grant takes.
	policy := queryPolicy{preferred: new(atomic.Pointer[node]), hedgeDelay: DefaultTimeout + 5*time.Second}
	received, err := runQuery(ctx, c.Inspector, policy, func(ctx context.Context, target *node) (grant, error) {
		response, err := target.getService().RequestFunds(ctx, connect.NewRequest(&bulrushv1.RequestFundsRequest{Address: recipient.String()}))
		if err != nil {
			return grant{}, err
		}
		claim, resultErr := convert.DecodeResult(response.Msg.GetResult())
		signed, transferErr := convert.DecodeTransfer(response.Msg.GetTransfer())
		if err := errors.Join(resultErr, transferErr); err != nil {
			return grant{}, markMalformed(err)
		}
		if claim.Status == api.StatusRefused && claim.Reason == api.ReasonStaleNonce {
			claim.Status = api.StatusUnknown // Only a submission verifies that refusal.
		}
		signed.Recipient = recipient
		claim.ID = signed.ComputeID(c.network.ChainID)
		err = c.proveResult(ctx, &claim, DefaultThreshold, target)
		return grant{signed.Amount, exportResult(&claim, target)}, err
	})
	return received.amount, received.result, err
}
