package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// readIndexTimeout is the time in which the nodes that lack a transfer must show that they are current.
const readIndexTimeout = 5 * defaultStragglerTimeout

// searchResponse is that of a current node. err is nil or wraps ErrNotFound.
type searchResponse[T any] struct {
	value T
	err   error
}

// searchTransfer runs a query by transfer id. The nodes that lack the transfer may lag, so their
// responses count only if they repeat them once they have every transfer that was final before the call.
func searchTransfer[T any](ctx context.Context, client *Client, call nodeCall[T]) (T, error) {
	minHeight := client.getMinReadHeight()
	var lacksTransfer sync.Map
	value, searchErr := runQuery(ctx, client.Inspector, queryPolicy{preferred: &client.readNode, isSearch: true}, func(ctx context.Context, target *node) (T, error) {
		value, err := call(ctx, target)
		if isNotFound(err) {
			lacksTransfer.Store(target, true)
		}
		return value, err
	})
	if !errors.Is(searchErr, ErrNotFound) {
		return value, searchErr
	}
	// A pending result claims nothing, so it needs no confirmation.
	timeout, isPending := readIndexTimeout, errors.Is(searchErr, errPending)
	if isPending {
		timeout = defaultStragglerTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	policy := queryPolicy{count: confirmationCount, stragglerTimeout: timeout, excluded: slices.DeleteFunc(slices.Clone(client.nodes.nodes), func(member *node) bool {
		_, found := lacksTransfer.Load(member)
		return found
	})}
	isFound := func(response searchResponse[T]) bool { return response.err == nil }
	responses, err := collectResponses(ctx, client.Inspector, policy, func(responses []searchResponse[T]) bool { return slices.ContainsFunc(responses, isFound) },
		func(ctx context.Context, target *node) (response searchResponse[T], _ error) {
			if err := waitUntilCurrent(ctx, target, minHeight); err != nil {
				return response, err
			} else if response.value, response.err = call(ctx, target); !isNotFound(response.err) {
				return response, response.err
			}
			return response, nil
		})
	if index := slices.IndexFunc(responses, isFound); index >= 0 {
		return responses[index].value, nil
	} else if slices.ContainsFunc(responses, func(response searchResponse[T]) bool { return errors.Is(response.err, errPending) }) {
		return value, errPending
	} else if expectedCount := min(confirmationCount, len(client.nodes.nodes)); !isPending && len(responses) < expectedCount {
		return value, errors.Join(fmt.Errorf("%w: %d of the nodes that lack the transfer are current, expected %d", errUnconfirmed, len(responses), expectedCount), err)
	}
	return value, searchErr
}

func isNotFound(err error) bool { return errors.Is(convert.DecodeError(err), ErrNotFound) }

// waitUntilCurrent returns once target has passed the read index and has minHeight.
func waitUntilCurrent(ctx context.Context, target *node, minHeight Height) error {
	_, err := callMethod(ctx, target, service.GetAccount, &bulrushv1.GetAccountRequest{Address: Address{}.String(), WaitForNewBlocks: true})
	if err == nil && minHeight != 0 {
		_, err = fetchPage(ctx, target, BlockRange{From: minHeight, To: minHeight, Threshold: 1, HeadersOnly: true})
	}
	if err == nil || errors.As(convert.DecodeError(err), new(*PrunedError)) {
		return nil
	} else if isNotFound(err) {
		// A caller must not mistake a missing block for a missing transfer.
		return fmt.Errorf("the node lacks block %d, which has a final transfer", minHeight)
	}
	return err
}
