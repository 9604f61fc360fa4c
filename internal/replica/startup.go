package replica

import (
	"cmp"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// startupQueryInterval is the time between repeats of the query to peers that have not responded.
	startupQueryInterval = time.Second
	// maxRepeatPostponement limits the time by which a series of responses postpones a repeat.
	maxRepeatPostponement = 2 * time.Second
	// remainingPeersTimeout limits the wait for further responses after those of a quorum.
	remainingPeersTimeout = 2 * time.Second
	// connectionTimeout ends that wait earlier if no response has arrived for this long, and every
	// connected peer has responded. It does not apply to a moved home (minTakeoverDuration).
	connectionTimeout = 500 * time.Millisecond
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
//  2. The validator waits for the responses of a quorum. Its own weight counts only while its
//     signing state is not known to be lost or rolled back.
//  3. It then waits a bounded time for the other peers, because its last unit went to only one.
//  4. Without signing state, it abstains in the highest proven era and the next. A quorum has not
//     left that era, so it cannot have signed in a later one.
//  5. It keeps querying the other peers until two eras have passed, and handles every late response.
type startupState struct {
	startupPhase startupPhase
	startedAt    time.Duration
	nonce        uint64
	// queryAt is the time of the next query. quorumAt is the start of awaitingRemainingPeers.
	queryAt, quorumAt, lastResponseAt time.Duration
	// responses holds each peer's response, or nil.
	responses []*startupResponse
	// isRolledBack is set once a response has had a header that the log lacks.
	isRolledBack bool
	// startupEra is the proven era at startupComplete.
	startupEra chain.Era
	// hasSigned is set from this process's first signature until it abstains.
	hasSigned bool
	// registration is nil until the validator is free to sign, and during an abstention, except for the last step of verifyCopiedLog.
	registration *registration
	// pendingTakeover keeps the start-up from completing, unless it is nil.
	pendingTakeover *pendingTakeover

	readBarrier
	participationState
	inventoryState
	registryState
	copiedLogState
	fencingState
	pauseState
	secondHomeState
	relayedRequestState
}

type startupResponse struct {
	*wire.StartupResponse
	era chain.Era
	// wasConnected is set if the responder was connected at the arrival.
	wasConnected bool
}

func (r *Replica) beginStartup() {
	r.startedAt, r.nonce, r.queryAt = r.now, r.random.Uint64(), r.now
	r.responses = make([]*startupResponse, r.validators.Len())
	r.notices = make([]abstentionNotice, r.validators.Len())
	r.inventories, r.requestedIDs = make([]*inventory, r.validators.Len()), map[chain.ValidatorIndex]startID{}
	r.fencingState, r.relayedRegistrations = newFencingState(r.validators.Len()), map[chain.ValidatorIndex]*relayedMessage{}
	r.supersededConnections = map[chain.ValidatorIndex]bool{}
	r.relayedRequestState = relayedRequestState{r.now + relayInterval, map[relayBudgetKey]*tokenbucket.Bucket{}}
	if r.isValidator {
		r.beginReadBarrier()
		r.detectUnfinishedTakeover()
	} else {
		r.startupPhase = startupComplete
	}
}

func (r *Replica) isStarted() bool { return r.startupPhase == startupComplete }

// lacksSigningState reports whether the log is not known to bound the eras in which the key has signed.
func (r *Replica) lacksSigningState() bool {
	return r.log == nil || (r.isRolledBack && !r.isStarted() && !r.isResumingTakeover())
}

// isStartupObsolete reports whether every era in which an earlier process can have signed has ended.
func (r *Replica) isStartupObsolete() bool {
	return r.isStarted() && !r.isUnverifiedCopy && r.era >= r.startupEra+abstentionEras
}

// isResponseMissing reports whether the validator still needs the response of peer.
func (r *Replica) isResponseMissing(peer chain.ValidatorIndex) bool {
	return peer != r.self && r.responses[peer] == nil && !r.isStartupObsolete()
}

func (r *Replica) queryPeer(peer chain.ValidatorIndex) {
	r.probeTakeover(peer)
	if r.isResponseMissing(peer) || r.isAbstaining() {
		r.sendMessage(peer, r.getStoreEra(), r.buildStartupQuery())
	}
}

func (r *Replica) buildStartupQuery() *wire.StartupQuery {
	return &wire.StartupQuery{Nonce: r.nonce, IsAbstaining: r.isAbstaining()}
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
	if r.core == nil {
		return r.highestHeaders[validator]
	}
	return cmp.Or(r.core.FindHighestHeader(validator), r.highestHeaders[validator])
}

// handleStartupQuery responds at once, also during this node's own start-up.
func (r *Replica) handleStartupQuery(peer chain.ValidatorIndex, query *wire.StartupQuery) {
	r.recordNotice(peer, query.IsAbstaining)
	if r.canRespondToStartupQuery() {
		r.serveRequest(peer, func() wire.Message { return r.buildStartupResponse(peer, query) })
	}
}

// canRespondToStartupQuery is false after a loss of the signing state, until the node has
// regained the era that it had, which its response must not understate.
func (r *Replica) canRespondToStartupQuery() bool {
	return !r.lacksSigningState() && getEraAfter(r.getDurableCheckpoint())+abstentionEras >= r.firstEra
}

func (r *Replica) buildStartupResponse(peer chain.ValidatorIndex, query *wire.StartupQuery) *wire.StartupResponse {
	return &wire.StartupResponse{
		Nonce: query.Nonce, FinalHeight: r.syncedHeights[chain.NetworkThreshold],
		VoteHeight: r.core.FindHighestVote(), Header: r.findHighestReceivedHeader(peer),
	}
}

func (r *Replica) handleStartupResponse(peer chain.ValidatorIndex, era chain.Era, response *wire.StartupResponse) {
	if response.Nonce != r.nonce {
		return
	}
	if r.responses[peer] != nil {
		r.checkRepeatedResponse(peer, response.Header)
		return
	}
	if header := response.Header; header != nil && !r.isLogged(header) {
		if !r.chargeWork(peer, 1) {
			return
		}
		if header.Creator != r.self ||
			!r.config.Verifier.VerifyAll([]chain.SignatureCheck{header.GetSignatureCheck(r.validators)}) {
			r.penalizePeer(transport.PeerID(peer),
				fmt.Errorf("%w: start-up response has a header that this validator did not sign", chain.ErrInvalid))
			return
		}
		r.handleRollback(header)
	}
	r.responses[peer], r.lastResponseAt = &startupResponse{response, era, r.isConnected(peer)}, r.now
	r.updateReadBarrier()
	r.notePeerEra(peer, era)
}

// hasProvenResponse reports whether peer has responded from an era that is proven.
func (r *Replica) hasProvenResponse(peer chain.ValidatorIndex) bool {
	return r.responses[peer] != nil && r.responses[peer].era <= r.getProvenEra()
}

func (r *Replica) sumRespondedWeight() (weight chain.Weight) {
	for index, validatorWeight := range r.validators.Weights {
		validator := chain.ValidatorIndex(index)
		if r.hasProvenResponse(validator) || (validator == r.self && !r.lacksSigningState()) {
			weight += validatorWeight
		}
	}
	return weight
}

func (r *Replica) advanceStartup() {
	r.detectPause()
	r.expirePendingTakeover()
	r.discardDisconnectedResponses()
	switch {
	case r.isStarted():
	case !r.validators.IsQuorum(r.sumRespondedWeight()):
		// The proof of a rollback removes the validator's own weight from a quorum.
		r.startupPhase = awaitingQuorum
	case r.startupPhase == awaitingQuorum:
		r.startupPhase, r.quorumAt = awaitingRemainingPeers, r.now
	}
	if r.startupPhase == awaitingRemainingPeers && r.pendingTakeover == nil && r.hasReached(r.getRemainingPeersDeadline()) {
		r.finishStartup()
	}
	if r.log != nil && !r.hasSigned && r.hasDuplicate() {
		r.handleDuplicate()
	}
	if !r.isStartupObsolete() {
		r.repeatQueries()
	}
	r.updateValidatorConnections()
	r.verifyCopiedLog()
	r.advanceRegistration()
	r.schedulePauseCheck()
	r.trackStartReports()
	r.advanceFences()
	if r.isTakeoverSuspected() {
		r.requestRefutations()
	} else {
		r.resumeSigning()
	}
	r.relayMissingRequests()
	r.respondToRegistrations()
}

// getRemainingPeersDeadline returns the end of awaitingRemainingPeers.
func (r *Replica) getRemainingPeersDeadline() time.Duration {
	deadline, limit := r.quorumAt, r.quorumAt+remainingPeersTimeout
	// Such an original signs without connections, so it must detect its pause. After a restart, only a response reveals its copy.
	if r.isSoleQuorumWithPeers() && (r.isMovedHome || r.lastResponseAt == 0) {
		return r.quorumAt + minTakeoverDuration
	}
	for index := range r.responses {
		peer := chain.ValidatorIndex(index)
		// A peer that has responded through a relay can still be connected to the original.
		if r.isMovedHome && peer != r.self && (r.isResponseMissing(peer) || !r.isConnected(peer)) {
			return r.quorumAt + minTakeoverDuration
		}
		if !r.isResponseMissing(peer) {
			continue
		}
		if r.isConnected(peer) {
			return limit
		}
		deadline = min(r.lastResponseAt+connectionTimeout, limit)
	}
	return deadline
}

// isRepeatDue reports whether repeatAt has passed and the responses have paused. While they still
// arrive the peers are busy, and a repeat to all of them would only add to that.
func (r *Replica) isRepeatDue(repeatAt, lastResponseAt time.Duration) bool {
	return r.hasReached(repeatAt) &&
		(lastResponseAt == 0 || r.hasReached(min(lastResponseAt+startupQueryInterval/2, repeatAt+maxRepeatPostponement)))
}

func (r *Replica) repeatQueries() {
	if !r.isRepeatDue(r.queryAt, r.lastResponseAt) {
		return
	}
	mustRepeat := !r.isStarted() || r.isAbstaining()
	// A late unit of the previous process ends the notice at a peer, which then misreports a stall.
	repeatsNotice := r.isAbstaining() && r.state != StateObserving && !r.catchUp.IsActive()
	for index, response := range r.responses {
		peer := chain.ValidatorIndex(index)
		mustRepeat = mustRepeat || r.isResponseMissing(peer)
		if (r.isResponseMissing(peer) || (repeatsNotice && peer != r.self)) && r.isConnected(peer) {
			r.queryPeer(peer)
		}
		if response != nil && !r.isStarted() {
			r.notePeerEra(peer, response.era)
		}
	}
	r.queryAt = consensus.NoDeadline
	if mustRepeat {
		r.queryAt = r.now + startupQueryInterval
	}
	r.deadline = min(r.deadline, r.queryAt)
}

func (r *Replica) finishStartup() {
	r.startupEra = r.getProvenEra()
	if r.lacksSigningState() {
		r.abstainFrom(r.startupEra, "the signing state is lost or rolled back")
	}
	r.startupPhase = startupComplete
	if r.log == nil {
		r.checkpoint = r.config.Store.GetLatestCheckpoint()
		r.rewriteLog()
		r.createCore(nil)
	}
}
