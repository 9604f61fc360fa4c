package replica

import (
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// rulesWatcher is a Transport that notes which validators have sent blocks of a rules version that this build lacks.
// A node that was absent at the activation can decode no proof of it.
type rulesWatcher struct {
	transport.Transport
	validators *chain.ValidatorSet
	// hasSentLaterRules is indexed by validator, and laterRulesWeight is the weight of its set elements.
	hasSentLaterRules []bool
	laterRulesWeight  chain.Weight
}

func newRulesWatcher(inner transport.Transport, validators *chain.ValidatorSet) *rulesWatcher {
	return &rulesWatcher{Transport: inner, validators: validators, hasSentLaterRules: make([]bool, validators.Len())}
}

// Penalize implements transport.Transport.
func (w *rulesWatcher) Penalize(peer transport.PeerID, cause error) {
	w.recordFault(peer, cause)
	w.Transport.Penalize(peer, cause)
}

func (w *rulesWatcher) recordFault(peer transport.PeerID, cause error) {
	if int(peer) < len(w.hasSentLaterRules) && !w.hasSentLaterRules[peer] && errors.Is(cause, chain.ErrLaterRules) {
		w.hasSentLaterRules[peer] = true
		w.laterRulesWeight += w.validators.Weights[peer]
	}
}

// requireKnownRules gives StateUpgradeRequired once a checkpoint, or over a third of the weight, shows later rules.
func (r *Replica) requireKnownRules(state State, reason string) (State, string) {
	const advice = "this release implements rules versions up to %d, so install a later one"
	checkpoint := r.config.Store.GetLatestCheckpoint()
	if r.needsUpgrade() {
		checkpoint = r.checkpoint
	}
	switch {
	case state == StateHalted:
	case checkpoint != nil && checkpoint.Block.GetNextRules() > chain.LatestRulesVersion:
		return StateUpgradeRequired, fmt.Sprintf("the chain has activated rules version %d after height %d; "+advice,
			checkpoint.Block.GetNextRules(), checkpoint.Block.Height, chain.LatestRulesVersion)
	case !state.IsInService() && r.validators.ExceedsOneThird(r.rules.laterRulesWeight):
		return StateUpgradeRequired, fmt.Sprintf("validators with weight %d of %d have sent blocks of a later rules version; "+advice,
			r.rules.laterRulesWeight, r.validators.TotalWeight, chain.LatestRulesVersion)
	}
	return state, reason
}
