package replica

import (
	"cmp"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/signing"
)

const (
	// The query to peers that have not responded is repeated after startupQueryIntervalPerValidator for each
	// validator, and at least minStartupQueryInterval. A connection loses none, so a missing response is usually late.
	minStartupQueryInterval, startupQueryIntervalPerValidator = time.Second, 20 * time.Millisecond
	// remainingPeersTimeout limits the wait for further responses after those of a quorum.
	remainingPeersTimeout = 2 * time.Second
	// connectionTimeout ends that wait earlier if the last response is this old, and every connected peer has responded.
	connectionTimeout = 500 * time.Millisecond
	// startupEraCount is the number of eras that may have begun before a start: the proven one and the next.
	startupEraCount = 2
)

// startupPhase is the step of the start-up.
type startupPhase int

const (
	awaitingQuorum startupPhase = iota
	awaitingRemainingPeers
	startupComplete
)

// At every start a validator queries its peers for its own highest header:
//  1. A response counts once a checkpoint proves the era that it claims.
//  2. The validator waits for the responses of a quorum, which includes itself.
//  3. It then waits a bounded time for the other peers, because its last unit went to only one. Only a
//     resumption needs that unit, so the start-up goes on meanwhile if the holders of leases are a quorum.
//  4. It keeps querying the missing peers until it holds the lease or two eras have passed.
//
// The signing state machine repeats the query for as long as it needs reports.
type startupQuery struct {
	phase startupPhase
	nonce uint64
	// hasAwaitedPeers is set at the end of step 3.
	hasAwaitedPeers bool
	// repeatAt is the time of the next query. quorumAt is the start of awaitingRemainingPeers.
	repeatAt, quorumAt, lastResponseAt time.Duration
	// relayAt is the time of the next series of relayed queries.
	relayAt time.Duration
	// responses holds each peer's first response, or nil. One with HasLostData gives way to the next.
	responses []*startupResponse
	// ownHolderResponse is that of another process of this key, or nil. It counts only toward the read barrier.
	ownHolderResponse *startupResponse
	// provenEra is the proven era at startupComplete.
	provenEra chain.Era
	formation meshFormation
	// checkedHeaderID is the last header of a response whose signature was checked.
	checkedHeaderID chain.Hash
}

type startupResponse struct {
	*wire.StartupResponse
	era chain.Era
}

func (r *Replica) beginStartup() {
	r.startup = startupQuery{
		nonce: r.random.Uint64(), repeatAt: r.now, relayAt: r.now + relayInterval, responses: make([]*startupResponse, r.validators.Len()),
	}
	if r.isValidator {
		r.beginReadBarrier()
	} else {
		r.startup.phase = startupComplete
	}
}

func (r *Replica) isStarted() bool { return r.startup.phase == startupComplete }

// isStartupObsolete reports whether the current era began after the start of this process.
func (r *Replica) isStartupObsolete() bool {
	return r.isStarted() && (r.era >= r.startup.provenEra+startupEraCount || (r.isValidator && r.signing.GetState() == signing.StateHolder))
}

// isResponseMissing reports whether the validator still needs a response of peer.
func (r *Replica) isResponseMissing(peer chain.ValidatorIndex) bool {
	response := r.startup.responses[peer]
	return peer != r.self && (response == nil || (response.HasLostData && r.isStarted())) && !r.isStartupObsolete()
}

func (r *Replica) encodeStartupQuery() []byte {
	return wire.Encode(r.getStoreEra(), &wire.StartupQuery{Nonce: r.startup.nonce, IsAbstaining: r.isAbstaining()})
}

// queryPeer follows a new connection.
func (r *Replica) queryPeer(peer chain.ValidatorIndex) {
	r.startup.formation.recordConnection(r.now, peer)
	r.discardIsolatedDAG(peer)
	// The notice may be that of another process of the key.
	r.recordNotice(peer, false)
	if r.isResponseMissing(peer) || !r.signing.MaySign() {
		r.sendEncoded(peer, r.encodeStartupQuery())
	}
}

// queryRandomPeers queries up to peerCount peers. If that means all, it uses relays for the unreachable ones.
func (r *Replica) queryRandomPeers(peerCount int) {
	if peerCount == 0 {
		return
	}
	peers, query := r.listRecipients(), r.encodeStartupQuery()
	for _, peer := range peers[:min(peerCount, len(peers))] {
		r.sendEncoded(peer, query)
	}
	if peerCount >= r.validators.Len() && !r.isConnectedToQuorum() {
		r.relayRequest(query, func(peer chain.ValidatorIndex) bool { return !r.isReachable(peer) || r.reachesOnlyStandby(peer) })
	}
}

// getHighestHeader returns the highest header of validator that this node has accepted, or nil.
func (r *Replica) getHighestHeader(validator chain.ValidatorIndex) *chain.Header {
	if r.core != nil {
		if latest := r.core.GetDAG().GetLatest(validator); latest != nil {
			return &latest.Header
		}
	}
	return r.highestHeaders[validator]
}

// findHighestReceivedHeader is getHighestHeader, but includes a unit that is still pending.
func (r *Replica) findHighestReceivedHeader(validator chain.ValidatorIndex) *chain.Header {
	return cmp.Or(r.core.FindHighestHeader(validator), r.highestHeaders[validator])
}

// serveStartupQuery responds to a process of validator, also during this node's own start-up.
func (r *Replica) serveStartupQuery(peer transport.PeerID, validator chain.ValidatorIndex, query *wire.StartupQuery) {
	build := func(int) ([]byte, int) { return r.encodeStartupResponse(validator, query), 0 }
	if peer == transport.PeerID(validator) {
		r.recordNotice(validator, query.IsAbstaining)
		r.enqueueResponse(validator, scheduler.ClassControl, build)
	} else {
		r.scheduler.EnqueueResponse(r.now, peer, scheduler.ClassControl, build)
	}
}

func (r *Replica) encodeStartupResponse(validator chain.ValidatorIndex, query *wire.StartupQuery) []byte {
	report := r.signing.BuildReport(r.now, r.config.Timing.IdleRound)
	response := &wire.StartupResponse{
		Nonce: query.Nonce, FinalHeight: r.syncedHeights[chain.NetworkThreshold], VoteHeight: r.core.FindHighestVote(),
		HasLostData: r.barrier.hasLostData && !r.recovery.hasCaughtUp, HoldsLease: report.HoldsLease, IsStalled: report.IsStalled || r.core.IsCertificationStalled(),
		Header: r.findHighestReceivedHeader(validator),
	}
	if !r.ownsLatestLease() {
		response.MarkAsStandby()
	}
	return wire.Encode(getEraAfter(r.getDurableCheckpoint()), response)
}

func (r *Replica) handleStartupResponse(peer chain.ValidatorIndex, era chain.Era, response *wire.StartupResponse) {
	startup := &r.startup
	if response.Nonce != startup.nonce || !r.checkOwnHeader(peer, response.Header) {
		return
	}
	if !r.config.Connections.IsStandbyAt(transport.PeerID(peer)) {
		r.signing.HandleReport(r.now, peer, signing.Report{
			Era: era, HoldsLease: response.HoldsLease, IsStalled: response.IsStalled, IsStandby: response.IsFromStandby(),
		})
	}
	if held := startup.responses[peer]; held == nil || held.HasLostData {
		if startup.responses[peer] = (&startupResponse{response, era}); held == nil {
			startup.lastResponseAt = r.now
			r.startup.formation.recordProgress(r.now)
		}
		r.updateReadBarrier()
	}
	r.notePeerEra(peer, era)
}

// checkOwnHeader takes the header of a response, which may be nil, and reports whether that response counts.
func (r *Replica) checkOwnHeader(peer chain.ValidatorIndex, header *chain.Header) bool {
	if header == nil || header.ID == r.startup.checkedHeaderID || (header.Creator == r.self && r.isLogged(header)) {
		return true
	}
	if !r.chargeWork(peer, 1) {
		return false
	}
	if header.Creator != r.self || !r.config.Verifier.VerifyAll([]chain.SignatureCheck{header.GetSignatureCheck(r.validators)}) {
		r.penalizePeer(transport.PeerID(peer),
			fmt.Errorf("%w: start-up response has a header that this validator did not sign", chain.ErrInvalid))
		return false
	}
	r.startup.checkedHeaderID = header.ID
	r.handleForeignHeader(header)
	return true
}

// hasProvenResponse reports whether peer has responded from an era that is proven.
func (r *Replica) hasProvenResponse(peer chain.ValidatorIndex) bool {
	response := r.startup.responses[peer]
	return response != nil && response.era <= r.getProvenEra()
}

func (r *Replica) sumRespondedWeight() (weight chain.Weight) {
	for index, validatorWeight := range r.validators.Weights {
		if validator := chain.ValidatorIndex(index); validator == r.self || r.hasProvenResponse(validator) {
			weight += validatorWeight
		}
	}
	return weight
}

func (r *Replica) advanceStartup() {
	startup := &r.startup
	if startup.phase == awaitingQuorum && r.validators.IsQuorum(r.sumRespondedWeight()) {
		startup.phase, startup.quorumAt = awaitingRemainingPeers, r.now
	}
	if startup.phase == awaitingRemainingPeers && (r.hasHolderQuorum() || !r.awaitsRemainingPeers()) {
		r.finishStartup()
	}
	if !r.isStartupObsolete() {
		r.repeatQueries()
		r.relayMissingQueries()
	}
}

func (r *Replica) finishStartup() {
	r.startup.phase, r.startup.provenEra = startupComplete, r.getProvenEra()
}

// hasHolderQuorum reports whether the peers that have responded as holders can grant a lease without this validator.
func (r *Replica) hasHolderQuorum() bool { return r.validators.IsQuorum(r.sumHolderWeight()) }

// sumHolderWeight returns the weight of the peers that have responded as holders, from proven eras.
func (r *Replica) sumHolderWeight() (weight chain.Weight) {
	for index, response := range r.startup.responses {
		if r.hasProvenResponse(chain.ValidatorIndex(index)) && response.HoldsLease {
			weight += r.validators.Weights[index]
		}
	}
	return weight
}

// awaitsRemainingPeers reports whether step 3 is incomplete.
func (r *Replica) awaitsRemainingPeers() bool {
	startup := &r.startup
	startup.hasAwaitedPeers = startup.hasAwaitedPeers || (startup.phase != awaitingQuorum && r.hasReached(r.getRemainingPeersDeadline()))
	return !startup.hasAwaitedPeers
}

// getRemainingPeersDeadline returns the end of step 3.
func (r *Replica) getRemainingPeersDeadline() time.Duration {
	startup := &r.startup
	deadline, limit := startup.quorumAt, startup.quorumAt+remainingPeersTimeout
	for index, response := range startup.responses {
		peer := chain.ValidatorIndex(index)
		switch {
		case peer == r.self || (response != nil && !response.IsFromStandby()):
		// A validator that is a quorum by itself may have no response yet.
		case (response == nil && r.isReachable(peer)) || startup.lastResponseAt == 0:
			return limit
		default:
			deadline = min(startup.lastResponseAt+connectionTimeout, limit)
		}
	}
	return deadline
}

// isRepeatDue reports whether repeatAt has passed, and new connections and responses have stopped arriving.
func (r *Replica) isRepeatDue(repeatAt time.Duration) bool {
	return r.hasReached(repeatAt) && !r.isMeshForming()
}

func (r *Replica) getStartupQueryInterval() time.Duration {
	return max(minStartupQueryInterval, time.Duration(r.validators.Len())*startupQueryIntervalPerValidator)
}

func (r *Replica) repeatQueries() {
	if !r.isRepeatDue(r.startup.repeatAt) {
		return
	}
	mustRepeat := !r.isStarted()
	for index, response := range r.startup.responses {
		peer := chain.ValidatorIndex(index)
		if r.isResponseMissing(peer) {
			if mustRepeat = true; r.isReachable(peer) {
				r.sendEncoded(peer, r.encodeStartupQuery())
			}
		}
		if response != nil && !r.isStarted() {
			r.notePeerEra(peer, response.era)
		}
	}
	r.startup.repeatAt = consensus.NoDeadline
	if mustRepeat {
		r.startup.repeatAt = r.now + r.getStartupQueryInterval()
	}
	r.deadline = min(r.deadline, r.startup.repeatAt)
}
