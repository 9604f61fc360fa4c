package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
)

const unconfirmedHeightReason = "validators with over a third of the weight have not confirmed the node's height in the last seconds"

type freshnessState struct {
	freshnessMonitor *freshness.Monitor
	// freshnessCollector is nil in an observer.
	freshnessCollector *freshness.Collector
	readIndex          *freshness.ReadIndex
	citationRead       citationRead
	voterFreshnessState
}

func (r *Replica) initializeFreshness(self transport.PeerID) {
	config := freshness.Config{
		Network: r.config.Network, Self: self, Verifier: r.config.Verifier, Transport: r.config.Transport,
		Seed: r.config.Seed, GetHeight: r.getLatestCertifiedHeight, GetLag: r.getStatedLag,
		LacksSupport: r.config.LacksFreshness, ReplacePeer: r.config.Connections.ReplacePeer,
	}
	if r.isValidator && !r.config.IsRebuilding {
		config.Signer = r.signing.GetIdentitySigner()
	}
	r.freshnessMonitor = freshness.NewMonitor(config)
	if r.isValidator {
		r.freshnessCollector = freshness.NewCollector(config)
		// The read barrier keeps a validator from serving a state that is older than its start.
		r.freshnessMonitor.RecordCurrent(r.now)
	}
	config.GetHeight, config.LacksSupport = r.getReadIndexHeight, r.config.LacksReadIndex
	r.readIndex = freshness.NewReadIndex(config, r.config.Reads)
}

func (r *Replica) getLatestCertifiedHeight() chain.Height {
	if certificate := r.config.Store.GetLatestCertificate(); certificate != nil {
		return certificate.Commit.Height
	}
	return 0
}

func (r *Replica) getStatedLag() time.Duration {
	switch {
	case r.state == "":
		return freshness.MaxAge
	case r.config.GetStatedLag != nil:
		return r.config.GetStatedLag()
	}
	return r.GetLag()
}

func (r *Replica) handleFreshnessMessage(peer transport.PeerID, encoded []byte) {
	var err error
	switch {
	case encoded[0] >= freshness.FirstReadIndexKind:
		err = r.readIndex.HandleMessage(r.now, peer, encoded)
	case encoded[0] == freshness.KindResponse:
		err = r.freshnessMonitor.HandleMessage(peer, encoded)
	case r.isValidator:
		err = r.freshnessCollector.HandleMessage(r.now, peer, encoded)
	}
	if err != nil {
		r.penalizePeer(peer, err)
	}
}

// requireFreshness takes a node that signs no units out of service unless signed statements bound the age of its state.
// A voting validator measures that age by the citations of its units.
func (r *Replica) requireFreshness(state State, reason string) (State, string) {
	r.checkVoterFreshness(state)
	if state != StateObserving {
		return state, reason
	}
	isFresh, deadline := r.freshnessMonitor.CheckFreshness(r.now)
	r.deadline = min(r.deadline, deadline)
	switch {
	case isFresh:
		return state, reason
	case r.isValidator:
		return StateCatchingUp, unconfirmedHeightReason + "; " + reason
	// An observer in StateNoQuorum replaces its peers sooner.
	case r.state == StateObserving || r.state == StateNoQuorum:
		return StateNoQuorum, unconfirmedHeightReason
	}
	return StateCatchingUp, unconfirmedHeightReason
}
