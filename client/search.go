package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// runSearch is runRead for a query by transfer id. The first nodes that return ErrNotFound may lag or lack
// the transfer's block, so it then calls all others. ErrNotFound takes all nodes, or one that holds every block.
func runSearch[T any](ctx context.Context, inspector *Inspector, call func(context.Context, *node) (T, error)) (T, error) {
	// negativeNodes holds the nodes that have returned ErrNotFound.
	var negativeNodes sync.Map
	var hasCompleteSearch, isPending atomic.Bool
	recordCall := func(ctx context.Context, target *node) (T, error) {
		value, err := call(ctx, target)
		if decoded := decodeError(err); errors.Is(decoded, ErrNotFound) {
			negativeNodes.Store(target, true)
			if errors.Is(err, errPending) {
				isPending.Store(true)
			} else if connect.CodeOf(err) == connect.CodeNotFound && !errors.As(decoded, new(*api.PartialSearchError)) {
				hasCompleteSearch.Store(true)
			}
		}
		return value, err
	}
	listNegativeNodes := func() (listed []*node) {
		for target := range negativeNodes.Range {
			listed = append(listed, target.(*node))
		}
		return listed
	}
	value, err := runRead(ctx, inspector, recordCall)
	policy := collectPolicy[T]{excluded: listNegativeNodes(), isSufficient: hasResponse[T]}
	if policy.expectedCount = len(inspector.nodes.nodes) - len(policy.excluded); !errors.Is(err, ErrNotFound) || policy.expectedCount == 0 {
		return value, err
	}
	waitContext, cancel := context.WithTimeout(ctx, 2*inspector.stragglerTimeout)
	defer cancel()
	if responses, _ := collectResponses(waitContext, inspector, policy, recordCall); len(responses) > 0 {
		return responses[0].value, nil
	}
	if isPending.Load() {
		return value, errPending
	}
	if silentCount := len(inspector.nodes.nodes) - len(listNegativeNodes()); silentCount > 0 && !hasCompleteSearch.Load() {
		return value, fmt.Errorf("%w, since the %d others may include an archive: %s", errUnconfirmed, silentCount, err.Error())
	}
	return value, cmp.Or(inspector.checkInterruption(ctx), err)
}

func hasResponse[T any](responses []queryResponse[T]) bool { return len(responses) > 0 }
