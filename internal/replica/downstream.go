package replica

import (
	"math"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// An observer serves its own observers as a validator does. It pushes certified blocks, admits their entries to its pool,
// and relays their read index requests (package freshness).

// getServedWeights returns the weights by which the node's responses are shared. A validator's rates fall
// with the size of the set, to protect its rounds. An observer has the whole rates.
func (r *Replica) getServedWeights() []chain.Weight {
	if r.isValidator {
		return r.validators.Weights
	}
	return []chain.Weight{1}
}

// getServedBarrier returns the height that the node's observers must reach to be current. An observer or a standby
// that is not in service knows none. It is safe for concurrent use.
func (r *Replica) getServedBarrier() chain.Height {
	if !r.barrier.ownsLease.Load() && !r.reads.isInService.Load() {
		return math.MaxUint64
	}
	return r.GetReadBarrier()
}
