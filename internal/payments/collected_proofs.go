package payments

import (
	"context"
	"iter"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
)

// proofSubscribers holds the queues of FollowCollectedProofs. The API's limit on open calls bounds them. The zero value is ready to use.
type proofSubscribers struct {
	// queues has keys of type chan *heldSummit.
	queues sync.Map
}

// publishProof does not block.
func (p *proofSubscribers) publishProof(collected *heldSummit) {
	for queue := range p.queues.Range {
		select {
		case queue.(chan *heldSummit) <- collected:
		default:
		}
	}
}

// FollowCollectedProofs implements api.DataBackend.
func (s *Service) FollowCollectedProofs(ctx context.Context) iter.Seq[*api.CommitChain] {
	return func(yield func(*api.CommitChain) bool) {
		// The confirmations of one round prove at most one block per level.
		queue := make(chan *heldSummit, chain.MaxLevelCount)
		s.proofSubscribers.queues.Store(queue, nil)
		defer s.proofSubscribers.queues.Delete(queue)
		for {
			collected, err := quota.RunBetweenSteps(ctx, func() *heldSummit {
				select {
				case collected := <-queue:
					return collected
				case <-ctx.Done():
					return nil
				}
			})
			if err != nil || collected == nil || !yield(new(collected.getTrimmed(s.config.Network, chain.NetworkThreshold))) {
				return
			}
		}
	}
}
