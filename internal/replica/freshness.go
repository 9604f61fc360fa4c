package replica

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
)

// readGuard holds what decides whether the node's state is recent enough for a client.
type readGuard struct {
	tracker        *freshness.Tracker
	readIndex      *freshness.ReadIndex
	citationRead   citationRead
	isInService    atomic.Bool
	hasOverdueRead atomic.Bool
}

func (r *Replica) initializeFreshness() {
	r.reads.tracker = freshness.NewTracker(r.config.Timing.IdleRound, r.validators.Len())
	r.buildReadIndex()
}

// buildReadIndex abandons the open requests, whose reads stay pending. The epoch keeps the new nonces distinct from theirs.
func (r *Replica) buildReadIndex() {
	config := freshness.Config{
		Network: r.config.Network, Self: r.getSelfID(), Verifier: r.config.Verifier, Transport: r.config.Transport,
		Reads: r.config.Reads, Seed: r.config.Seed + uint64(r.config.Network.Epoch), FindPosition: r.findReadPosition,
		IsStandbyAt: r.config.Connections.IsStandbyAt, ReplacePeer: r.config.Connections.ReplacePeer,
		ReachesOnlyStandby: func(peer transport.PeerID) bool { return r.reachesOnlyStandby(chain.ValidatorIndex(peer)) },
	}
	if r.isValidator {
		config.Signer = r.signing.GetIdentitySigner()
	}
	r.reads.readIndex = freshness.NewReadIndex(config)
}

func (r *Replica) handleFreshnessMessage(peer transport.PeerID, encoded []byte) {
	if err := r.reads.readIndex.HandleMessage(r.now, peer, encoded); err != nil {
		r.penalizePeer(peer, err)
	}
}

// IsStale reports whether the node's state may be too old, even if Advance has not run since. It is safe for concurrent use.
func (r *Replica) IsStale() bool { return r.reads.tracker.IsStale(r.config.GetWallTime()) }

// HasOverdueRead is freshness.ReadIndex.HasOverdueRead at the last Advance. It is safe for concurrent use.
func (r *Replica) HasOverdueRead() bool { return r.reads.hasOverdueRead.Load() }

// requireFreshness takes a node out of service while its state is stale. A validator still signs.
func (r *Replica) requireFreshness(state State, reason string) (State, string) {
	tracker, wallTime, couldServe := r.reads.tracker, r.config.GetWallTime(), state.IsInService()
	tracker.Update(freshness.Evidence{
		Now: r.now, WallTime: wallTime, LastCommit: r.config.Store.GetLastCommit(), CouldServe: couldServe,
		ConfirmedTime: r.reads.readIndex.GetConfirmedTime(),
	})
	if !couldServe {
		return state, reason
	}
	r.deadline = min(r.deadline, tracker.ComputeDeadline(r.now, wallTime))
	if !tracker.IsStale(wallTime) {
		return state, reason
	}
	if r.config.Store.GetLastCommit().Height == 0 {
		return StateCatchingUp, "no block is final yet"
	}
	return StateCatchingUp, fmt.Sprintf("the node's state may be %s old; check its link and its clock", tracker.GetAge().Round(time.Second))
}

// IsInService reports whether a node in the state takes transfers.
func (s State) IsInService() bool { return s == StateVoting || s == StateObserving }
