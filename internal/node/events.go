package node

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/payments"
	"github.com/bulrush-network/bulrush/internal/peer/mesh"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/statuspage"
	"github.com/bulrush-network/bulrush/internal/storage/epochstore"
)

const (
	// maxSnapshotAge limits how often queries make the loop take a snapshot.
	maxSnapshotAge = 100 * time.Millisecond
	// snapshotTimeout is how long a query waits for a busy loop before it uses the last snapshot.
	snapshotTimeout = 500 * time.Millisecond
)

// eventLog implements replica.Listener. It passes the events on to the payments
// service and keeps what status queries need.
type eventLog struct {
	*payments.Service
	mesh      *mesh.Mesh
	threshold chain.Percent
	getLimits func() *epochstore.Limits
	// certificateSignal wakes the catch-up server, whose followers wait for certificates.
	certificateSignal chan struct{}
	roleListener      RoleListener
	// checkStaleness is replica.Replica.IsStale, and isStale the result that the payments service has.
	checkStaleness func() bool
	isStale        atomic.Bool
	// hasBeenInService is set by the first state that takes transfers.
	hasBeenInService atomic.Bool

	mutex         sync.Mutex
	state         replica.State
	finalHeight   chain.Height
	lastFinalTime time.Time
	// hasFinalizedLive is set while lastFinalTime is that of a new block, not of the start or of catch-up.
	hasFinalizedLive bool
	evidence         []*chain.Evidence
	// overridingState is the state that the payments service has instead of state, or "".
	overridingState replica.State
}

func (e *eventLog) OnFinality(heights *chain.FinalHeights) {
	e.mutex.Lock()
	if height := e.getLimits().CapHeights(*heights)[e.threshold]; height > e.finalHeight {
		e.hasFinalizedLive = e.finalHeight != 0 && e.state != replica.StateCatchingUp
		e.finalHeight, e.lastFinalTime = height, time.Now()
	}
	e.mutex.Unlock()
	e.Service.OnFinality(heights)
}

func (e *eventLog) OnCertificate(certificate *chain.Certificate) {
	e.Service.OnCertificate(certificate)
	sendSignal(e.certificateSignal)
}

func (e *eventLog) OnEvidence(evidence *chain.Evidence) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.evidence = append(e.evidence, evidence)
	slices.SortFunc(e.evidence, func(first, second *chain.Evidence) int {
		return cmp.Compare(first.GetValidator(), second.GetValidator())
	})
}

func (e *eventLog) OnState(state replica.State) {
	if state.IsInService() {
		e.hasBeenInService.Store(true)
	}
	if state != replica.StateCatchingUp {
		hasCaughtUp.Store(true)
		if e.roleListener != nil {
			e.roleListener.NoteCaughtUp()
		}
	}
	e.mesh.SetUrgent(state == replica.StateNoQuorum || state == replica.StateCatchingUp)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isStale.Store(e.checkStaleness())
	// An observer whose peers have let its state expire replaces them as soon as without a quorum.
	e.mesh.SetNoQuorum(state == replica.StateNoQuorum || (e.state.IsInService() && e.isStale.Load()))
	e.state, e.overridingState = state, ""
	e.publishState()
}

func (e *eventLog) hasFinalTime() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.hasFinalizedLive
}

func (e *eventLog) getProgress() (state replica.State, finalHeight chain.Height, lastFinalTime time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.state, e.finalHeight, e.lastFinalTime
}

func (e *eventLog) listEvidence() []*chain.Evidence {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Clone(e.evidence)
}

func (e *eventLog) removeRetiredEvidence(network *chain.Network) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.evidence = slices.DeleteFunc(e.evidence, func(evidence *chain.Evidence) bool { return !evidence.AppliesIn(network) })
}

// snapshot is a copy of the replica's status.
type snapshot struct {
	time   time.Time
	status replica.Status
	// validators and the validators of listPeers are indexed as in network.
	network    *chain.Network
	validators []replica.ValidatorView
	// retiredEvidence has the records that no longer apply in network.
	retiredEvidence []*chain.Evidence
	// listPeers reads the mesh at its first call.
	listPeers func() []mesh.PeerStats
	// superseded is closed when a newer snapshot exists.
	superseded chan struct{}
	// requestTime is when a query first requested a newer snapshot, or nil.
	requestTime atomic.Pointer[time.Time]
}

// getLoopSilence returns how long the loop has not responded to a request for a newer snapshot.
func (s *snapshot) getLoopSilence() time.Duration {
	if requestTime := s.requestTime.Load(); requestTime != nil {
		return time.Since(*requestTime)
	}
	return 0
}

// inspector hands snapshots from the loop to queries. The loop takes one only
// on demand and never waits for a query.
type inspector struct {
	requestSignal chan struct{}
	// unitRequests carries the channels, of capacity 1, on which the loop returns the recent units.
	unitRequests chan chan []consensus.UnitView

	mutex  sync.Mutex
	latest *snapshot
}

func (i *inspector) getLatest() *snapshot {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.latest
}

// publishSnapshot runs on the loop.
func (n *node) publishSnapshot() {
	next := &snapshot{time: time.Now(), status: n.replica.GetStatus(), validators: n.replica.GetValidatorViews(n.getTime()), superseded: make(chan struct{})}
	next.network, next.retiredEvidence = n.replica.GetNetwork(), n.replica.ListRetiredEvidence()
	n.events.removeRetiredEvidence(next.network)
	next.listPeers = sync.OnceValue(func() []mesh.PeerStats {
		// The mesh may be in a later epoch by now.
		return slices.DeleteFunc(n.mesh.ListPeers(), func(peer mesh.PeerStats) bool {
			return peer.IsValidator && peer.Key != *next.network.Validators.GetKey(chain.ValidatorIndex(peer.ID))
		})
	})
	n.inspector.mutex.Lock()
	defer n.inspector.mutex.Unlock()
	if n.inspector.latest != nil {
		close(n.inspector.latest.superseded)
	}
	n.inspector.latest = next
}

// getSnapshot returns a recent snapshot, or an old one if the loop does not respond.
func (n *node) getSnapshot() *snapshot {
	latest := n.inspector.getLatest()
	if state, _, _ := n.events.getProgress(); time.Since(latest.time) < maxSnapshotAge && state == latest.status.State {
		return latest
	}
	latest.requestTime.CompareAndSwap(nil, new(time.Now()))
	sendSignal(n.inspector.requestSignal)
	select {
	case <-latest.superseded:
	case <-time.After(snapshotTimeout - latest.getLoopSilence()):
	}
	return n.inspector.getLatest()
}

// inspectNode serves the status page. It returns no units if the loop does not respond.
func (n *node) inspectNode() statuspage.Inspection {
	inspection := statuspage.Inspection{Status: n.GetStatus(), HasFinalTime: n.events.hasFinalTime()}
	current := n.getSnapshot()
	inspection.Network, inspection.Details = current.network, n.ListValidators().Validators
	for _, view := range current.validators {
		inspection.Validators = append(inspection.Validators, view.ValidatorView)
	}
	reply := make(chan []consensus.UnitView, 1)
	select {
	case n.inspector.unitRequests <- reply:
		inspection.Units = <-reply
	case <-time.After(snapshotTimeout):
	}
	return inspection
}
