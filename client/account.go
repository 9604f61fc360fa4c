package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// GetAccount returns a balance and a next nonce, which have no proof. It returns the state on which two nodes agree,
// or else the one with the median balance of three, or the lower balance of two, or that of the only responding node.
// It fails if two nodes contradict each other at one height and no third decides. To sign a payment, use GetNonce.
func (i *Inspector) GetAccount(ctx context.Context, address Address) (Account, error) {
	responses, err := i.collectAccounts(ctx, address, false)
	if err != nil {
		return Account{}, err
	}
	if len(responses) == 2 && !haveEqualStates(responses) {
		// One of the two may be behind or cut off. In a stall neither responds again.
		if fresh, err := i.collectAccounts(ctx, address, true); err == nil {
			responses = fresh
		}
	}
	if len(responses) == 2 && !haveEqualStates(responses) && responses[0].value.Height == responses[1].value.Height {
		return Account{}, fmt.Errorf("%w: node %s reports %+v, but node %s reports %+v",
			ErrInvalid, responses[0].source.url, responses[0].value, responses[1].source.url, responses[1].value)
	}
	slices.SortFunc(responses, func(a, b queryResponse[Account]) int {
		return cmp.Or(cmp.Compare(a.value.Balance, b.value.Balance), cmp.Compare(a.value.Nonce, b.value.Nonce), cmp.Compare(a.value.Height, b.value.Height))
	})
	return responses[(len(responses)-1)/2].value, nil
}

func (i *Inspector) collectAccounts(ctx context.Context, address Address, waitsForNewBlocks bool) ([]queryResponse[Account], error) {
	policy := collectPolicy[Account]{expectedCount: confirmationCount, isSufficient: haveEqualStates}
	return collectResponses(ctx, i, policy, func(ctx context.Context, target *node) (Account, error) {
		return target.getAccount(ctx, &bulrushv1.GetAccountRequest{Address: address.String(), WaitForNewBlocks: waitsForNewBlocks})
	})
}

// haveEqualStates reports whether there are two responses, which differ at most in their heights.
func haveEqualStates(responses []queryResponse[Account]) bool {
	if len(responses) != 2 {
		return false
	}
	first, second := responses[0].value, responses[1].value
	first.Height = second.Height
	return first == second
}

func (n *node) getAccount(ctx context.Context, request *bulrushv1.GetAccountRequest) (Account, error) {
	response, err := n.getService().GetAccount(ctx, connect.NewRequest(request))
	if err != nil {
		return Account{}, err
	}
	decoded := convert.DecodeAccount(response.Msg)
	return Account{Exists: decoded.Exists, Balance: decoded.Balance, Nonce: decoded.Nonce, Height: decoded.Height}, nil
}
