package replica

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// A rebuild fetches the units of one process per key, and the rebuilt key then signs again each sequence that none of them has.
// A unit that only a standby holds would become evidence against it. So a home without signing state discards its DAG
// whenever the rebuild may have missed it: at its start, in standby mode, and when it is cut off from every lease holder.
// It takes units only from lease holders, or two such homes would restore each other's.

// lacksSigningState is false in a rebuild, and in a copy that lacks no unit, whose DAG ConfirmMove needs.
func (r *Replica) lacksSigningState() bool {
	return r.signing.GetHome().LacksUnits && !r.config.IsRebuilding
}

// ignoresUnits reports whether a message of kind from peer must not reach the DAG.
func (r *Replica) ignoresUnits(peer chain.ValidatorIndex, kind wire.Kind) bool {
	return r.lacksSigningState() && (kind == wire.KindUnits || kind == wire.KindUnitResponse) && r.reachesOnlyStandby(peer)
}

func (r *Replica) hasDisposableDAG() bool {
	return r.lacksSigningState() && (r.isRunning || len(r.core.GetDAG().GetUnits()) != 0)
}

// discardDAG replaces the core by an empty one, and removes its units from the log. Heights, proofs and evidence remain.
func (r *Replica) discardDAG() {
	r.drainStages()
	r.noteHalt()
	// The log loses the payloads of the executed blocks.
	if err := r.config.Store.Sync(); err != nil {
		r.recordFailure(fmt.Errorf("sync the block store: %w", err))
	}
	if r.err != nil {
		return
	}
	r.rewriteLog()
	r.createCore(nil)
	clear(r.eraChange.futureMessages)
	r.deadline = r.now
}

// discardIsolatedDAG calls discardDAG unless a lease holder other than ignoredPeer is connected. A new connection
// must be ignored, because a process that was paused has not noticed the loss of the earlier ones.
func (r *Replica) discardIsolatedDAG(ignoredPeer chain.ValidatorIndex) {
	if !r.lacksSigningState() || len(r.core.GetDAG().GetUnits()) == 0 {
		return
	}
	for peer := range chain.ValidatorIndex(r.validators.Len()) {
		if peer != r.self && peer != ignoredPeer && r.isHolderConnected(peer) {
			return
		}
	}
	r.discardDAG()
}
