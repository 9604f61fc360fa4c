package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/types"
)

// RequestFunds calls one faucet after another to fund recipient, until one does not refuse. For a final result,
// the recipient and the returned amount are those of a proved transfer that became final during the call.
func (c *Client) RequestFunds(ctx context.Context, recipient Address) (amount uint64, result Result, err error) {
	startHeight, err := c.GetFinalHeight(ctx, DefaultThreshold)
	if err != nil {
		return 0, Result{}, err
	}
	var refusal atomic.Pointer[Result]
	// A hedge could make two faucets pay, so it waits for longer than a grant takes.
	policy := queryPolicy{preferred: new(atomic.Pointer[node]), hedgeDelay: DefaultTimeout + 5*time.Second}
	result, err = runQuery(ctx, c.Inspector, policy, func(ctx context.Context, target *node) (Result, error) {
		grant, err := c.requestGrant(ctx, target, recipient)
		switch {
		case err != nil:
		case grant.Status == StatusRefused:
			refusal.Store(&grant)
			err = fmt.Errorf("the grant was refused with %s", grant.Reason)
		case grant.Status == StatusFinal && grant.Height <= startHeight:
			err = fmt.Errorf("the faucet returned transfer %s of height %d, which was final before the request", grant.ID, grant.Height)
		}
		return grant, err
	})
	if refused := refusal.Load(); err != nil && refused != nil && ctx.Err() == nil {
		result, err = *refused, nil
	}
	return result.Transfer.Amount, result, err
}

// excludesGrant reports whether a faucet returns err only if its node has not taken the transfer.
func excludesGrant(err error) bool {
	coded, isCoded := errors.AsType[*connect.Error](err)
	if !isCoded || !connect.IsWireError(err) {
		return false
	} else if coded.Code() == connect.CodeUnavailable {
		// A shutdown or a proxy yields this code with another message.
		return strings.Contains(coded.Message(), new(api.UnavailableError).Error())
	}
	return slices.Contains([]connect.Code{connect.CodeFailedPrecondition, connect.CodeInvalidArgument, connect.CodeResourceExhausted, connect.CodeUnimplemented}, coded.Code())
}

func (c *Client) requestGrant(ctx context.Context, target *node, recipient Address) (Result, error) {
	// A hung node must be skipped before the request, which cannot be withdrawn.
	probeContext, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	if len(c.nodes.nodes) > 1 {
		if _, err := callMethod(probeContext, target, service.GetStatus, &bulrushv1.GetStatusRequest{}); err != nil {
			return Result{}, err
		}
	}
	response, err := callMethod(ctx, target, service.RequestFunds, &bulrushv1.RequestFundsRequest{Address: types.FormatAddress(c.network.ChainID, recipient)})
	if err != nil && len(c.nodes.nodes) > 1 && !excludesGrant(err) && ctx.Err() == nil {
		// The faucet may have paid before the failure, so no other one must be called.
		return Result{Status: StatusUnknown, Reason: ReasonUnreachable, Err: err, Node: target.url, NodeIndex: target.index}, nil
	}
	claim, resultErr := convert.DecodeResult(response.GetResult())
	signed, transferErr := convert.DecodeTransfer(response.GetTransfer())
	if err = cmp.Or(err, markMalformed(resultErr), markMalformed(transferErr)); err != nil {
		return Result{}, err
	}
	signed.Recipient = recipient
	switch claim.ID = signed.ComputeID(c.network.ChainID); {
	case claim.Status == StatusRefused && !claim.Reason.IsRetryable():
		claim.Status = StatusUnknown // Only a submission verifies such a refusal.
	case claim.Status == StatusExpired:
		claim.Status, claim.Reason = StatusUnknown, ReasonTimeout // The expiry has no proof.
	}
	result, err := c.proveResult(ctx, &claim, DefaultThreshold, target)
	result.Transfer = Transfer(signed)
	return result, err
}
