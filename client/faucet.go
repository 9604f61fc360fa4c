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

// faucetProbeTimeout limits the status query that precedes a request for funds.
const faucetProbeTimeout = 5 * time.Second

// faucetGrant is a faucet's response.
type faucetGrant struct {
	amount uint64
	result Result
}

// RequestFunds calls one faucet after another to fund recipient, until one does not refuse. For a final result,
// the recipient and the returned amount are those of a proved transfer that became final during the call.
func (c *Client) RequestFunds(ctx context.Context, recipient Address) (amount uint64, result Result, err error) {
	startHeight, err := c.GetFinalHeight(ctx, DefaultThreshold)
	if err != nil {
		return 0, Result{}, err
	}
	var refusal atomic.Pointer[faucetGrant]
	// A hedge could make two faucets pay, so it waits for longer than a grant takes.
	policy := queryPolicy{preferred: new(atomic.Pointer[node]), hedgeDelay: DefaultTimeout + 5*time.Second}
	received, err := runQuery(ctx, c.Inspector, policy, func(ctx context.Context, target *node) (faucetGrant, error) {
		grant, err := c.requestGrant(ctx, target, recipient)
		switch {
		case err != nil:
		case grant.result.Status == StatusRefused:
			refusal.Store(&grant)
			err = fmt.Errorf("the grant was refused with %s", grant.result.Reason)
		case grant.result.Status == StatusFinal && grant.result.Height <= startHeight:
			err = fmt.Errorf("the faucet returned transfer %s of height %d, which was final before the request", grant.result.ID, grant.result.Height)
		}
		return grant, err
	})
	if refused := refusal.Load(); err != nil && refused != nil && ctx.Err() == nil {
		return refused.amount, refused.result, nil
	}
	return received.amount, received.result, err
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

func (c *Client) requestGrant(ctx context.Context, target *node, recipient Address) (faucetGrant, error) {
	// A hung node must be skipped before the request, which cannot be withdrawn.
	probeContext, cancel := context.WithTimeout(ctx, faucetProbeTimeout)
	defer cancel()
	if len(c.nodes.nodes) > 1 {
		if _, err := callMethod(probeContext, target, service.GetStatus, &bulrushv1.GetStatusRequest{}); err != nil {
			return faucetGrant{}, err
		}
	}
	response, err := callMethod(ctx, target, service.RequestFunds, &bulrushv1.RequestFundsRequest{Address: types.FormatAddress(c.network.ChainID, recipient)})
	if err != nil && len(c.nodes.nodes) > 1 && !excludesGrant(err) && ctx.Err() == nil {
		// The faucet may have paid before the failure, so no other one must be called.
		result := buildResult(StatusUnknown, ReasonUnreachable, target)
		result.Err = err
		return faucetGrant{result: result}, nil
	} else if err != nil {
		return faucetGrant{}, err
	}
	claim, err := convert.DecodeResult(response.GetResult())
	switch {
	case err != nil:
	case claim.Status == StatusRefused && !claim.Reason.IsRetryable():
		claim.Status = StatusUnknown // Only a submission verifies such a refusal.
	case claim.Status == StatusExpired:
		claim.Status, claim.Reason = StatusUnknown, ReasonTimeout // The expiry has no proof.
	case claim.Status == StatusFinal:
		signed, err := convert.DecodeTransfer(response.GetTransfer())
		signed.Recipient = recipient
		claim.ID = signed.ComputeID(c.network.ChainID)
		result, proofErr := c.proveResult(ctx, &claim, DefaultThreshold, target)
		return faucetGrant{signed.Amount, result}, cmp.Or(markMalformed(err), proofErr)
	}
	return faucetGrant{response.GetTransfer().GetAmount(), exportResult(&claim, target)}, markMalformed(err)
}
