package sim

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
)

// signingRight is that of one key in one era.
type signingRight struct {
	key transport.PeerID
	era chain.Era
}

// signingHome identifies a home. A copy or an image on another machine is another one.
type signingHome struct {
	machine transport.PeerID
	homeID  chain.HomeID
}

// finalBlock is a block with entries, and the time at which the first honest node reported it.
type finalBlock struct {
	height  chain.Height
	finalAt time.Duration
}

// leaseRecord is the state of the checks of leases and block times.
type leaseRecord struct {
	signingHomes map[signingRight]signingHome
	// payloadBlocks is in ascending order.
	payloadBlocks []finalBlock
}

// checkSingleSigner checks that only successive processes of one home sign with a key in the era of start.
// Only a script can give a home an override, or start two under a wildcard.
func (n *node) checkSingleSigner(start *chain.EraStart) {
	right, home := signingRight{n.key, start.Era}, signingHome{n.id, n.identity.HomeID}
	lease := &start.Leases[n.key]
	if n.run.scenario.script != nil && lease.Home != home.homeID {
		return
	}
	if earlier, found := n.run.signingHomes[right]; found && earlier != home {
		n.recordViolation(CheckSingleSigner, "home %x signs in era %d, as home %x of node %d has", home.homeID, start.Era, earlier.homeID, earlier.machine)
	}
	n.run.signingHomes[right] = home
}

// hasGrantedLease reports whether every running honest validator has a lease table that names a process of key.
func (r *run) hasGrantedLease(key transport.PeerID) bool {
	isInformed := func(subject *node) bool { return subject.leaseHolders[key] != transport.Identity{} }
	return slices.ContainsFunc(r.nodes, isInformed) && !slices.ContainsFunc(r.nodes, func(subject *node) bool {
		return subject.isRunning() && subject.isHonest() && subject.isValidator() && !isInformed(subject)
	})
}

// recordFinalTimes records the blocks above r.finalHeight, up to height, which reporter is the first to report.
func (r *run) recordFinalTimes(reporter *node, height chain.Height) {
	for next := r.finalHeight + 1; next <= height; next++ {
		if commit, found := reporter.readCommit(next); found && commit.OutcomeCount != 0 {
			r.payloadBlocks = append(r.payloadBlocks, finalBlock{next, r.now})
		}
	}
}

// checkFreshness checks that a node in service has executed every entry that was final freshness.MaxAge ago. Block
// times can lead the right time by the error of the fastest clock, and the node's own clock can hide as much as it lags.
func (n *node) checkFreshness() {
	if n.state.IsInService() && n.continuity != replica.ContinuityVerified {
		n.recordViolation(CheckFreshness, "is in state %s before it has caught up with its start", n.state)
	}
	if n.state == replica.StateVoting {
		if startHeight := n.replica.GetCore().GetDAG().Genesis.Height; n.heights[1] < startHeight && startHeight <= n.store.GetLastCommit().Height {
			n.recordViolation(CheckFreshness, "votes with the final height %d in an era that starts at the executed height %d", n.heights[1], startHeight)
		}
	}
	blocks, height := n.run.payloadBlocks, n.store.GetLastCommit().Height
	// Over a third of the weight can finalize a recent block on another branch.
	if n.run.safeThreshold > chain.NetworkThreshold+1 || !n.state.IsInService() || len(blocks) == 0 || blocks[len(blocks)-1].height <= height {
		return
	}
	missing := blocks[slices.IndexFunc(blocks, func(block finalBlock) bool { return block.height > height })]
	maxAge := freshness.ComputeMaxAge(n.run.scenario.Timing.IdleRound)
	if n.run.now <= missing.finalAt+maxAge {
		return
	}
	var maxLead time.Duration
	for _, other := range n.run.nodes {
		maxLead = max(maxLead, other.spec.ClockError-n.spec.ClockError)
	}
	if age := n.run.now - missing.finalAt; age > maxAge+maxLead && n.store.GetLastCommit().Time != 0 {
		n.recordViolation(CheckFreshness, "is in state %s without block %d, which became final %s ago", n.state, missing.height, age)
	}
}
