package replica

import (
	"cmp"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

const (
	// kindSubscription is followed by one byte: 0 to pause the live broadcasts to the sender, 1 to resume
	// them, or 2 to resume them with one copy of a small proposal instead of two.
	kindSubscription = transport.FirstOptionalKind

	subscriptionPaused, subscriptionFull, subscriptionSingleCopy = 0, 1, 2
	// singleCopyDuration is the time for which a failed probe, and then each message, selects subscriptionSingleCopy.
	singleCopyDuration = 10 * time.Minute
	// pauseDelay is the time for which a validator is behind before it turns to the stream.
	pauseDelay = 250 * time.Millisecond
	// A pause ends after pauseDuration unless it is renewed.
	pauseDuration        = 30 * time.Second
	pauseRenewalInterval = 20 * time.Second
	// liveTrialDuration is the time for which the live broadcasts must suffice before catch-up ends.
	liveTrialDuration = 3 * time.Second
	// maxResumeDistance is the number of certified blocks whose units the core may lack when the broadcasts resume.
	maxResumeDistance = 48
	// Below minEarlyResumeRoundTrip it may lack none, because a narrow link cannot carry pages and broadcasts.
	minEarlyResumeRoundTrip = 150 * time.Millisecond
	// From the second failed trial in a row, the next waits for a time that doubles within these limits.
	minTrialBackoff, maxTrialBackoff = 15 * time.Second, 2 * time.Minute
	// minOutageDuration is the time without any message that shows an outage, since a full link still delivers some.
	minOutageDuration = 3 * time.Second
)

// A validator that is behind moves from the stream of certified blocks back to the live broadcasts:
//
//  1. While catch-up executes blocks, and then while the core fetches old units, its peers pause the broadcasts.
//  2. It resumes them, and measures its lag until they have sufficed for liveTrialDuration.
//  3. If it falls behind instead, its link may not carry them. It pauses them again, and after
//     repeated failures follows the stream as an observer does, unless the chain stops.
//  4. If its link has failed a probe, it does without the second copy of a proposal, and fetches the few that it then misses.
//
// The message that resumes the broadcasts may be lost, so a pause also ends with a unit of the current era.
type subscriptionState struct {
	// pausedUntil and singleCopyUntil are indexed by validator.
	pausedUntil, singleCopyUntil []time.Duration
	// ownSingleCopyUntil is singleCopyDuration after the last failed probe.
	ownSingleCopyUntil time.Duration
	// isPaused is this node's own state, which it last sent at announcedAt.
	isPaused    bool
	announcedAt time.Duration
	// isCoreBehind has been set since behindSince.
	isCoreBehind bool
	behindSince  time.Duration
	// streamNeededAt is the last time at which the live broadcasts did not suffice.
	streamNeededAt   time.Duration
	failedTrialCount int
	// wasAssisted is set if the core ran beside catch-up at the end of the last Advance.
	wasAssisted bool
	// hasCountedLag is set from a failed trial until catch-up no longer lags, so that one lag counts once.
	hasCountedLag bool
	// lastMessageAt is the time of the last message from a validator, and outageEndedAt that of the first after an outage.
	lastMessageAt, outageEndedAt time.Duration
}

// isSubscribed reports whether validator gets live broadcasts.
func (r *Replica) isSubscribed(validator chain.ValidatorIndex) bool {
	return r.now >= r.subscription.pausedUntil[validator] && r.isConnected(validator)
}

func (r *Replica) handleSubscription(peer transport.PeerID, encoded []byte) {
	reader := codec.NewReader(encoded[1:])
	mode := reader.ReadUvarint(subscriptionSingleCopy)
	switch err := reader.Finish(); {
	case err != nil:
		r.penalizePeer(peer, fmt.Errorf("subscription message: %w", err))
	case int(peer) >= len(r.subscription.pausedUntil):
	case mode == subscriptionFull:
		r.subscription.pausedUntil[peer], r.subscription.singleCopyUntil[peer] = 0, 0
	case mode == subscriptionSingleCopy:
		r.subscription.pausedUntil[peer], r.subscription.singleCopyUntil[peer] = 0, r.now+singleCopyDuration
	default:
		r.subscription.pausedUntil[peer] = r.now + pauseDuration
	}
}

func (r *Replica) sendSubscription(peer chain.ValidatorIndex) {
	mode := byte(subscriptionFull)
	if r.subscription.isPaused {
		mode = subscriptionPaused
	} else if r.needsSingleCopy() {
		mode = subscriptionSingleCopy
	}
	r.sendEncoded(peer, []byte{kindSubscription, mode})
}

func (r *Replica) needsSingleCopy() bool { return r.now < r.subscription.ownSingleCopyUntil }

// isSpareCopy reports whether a relay omits shard for receiver. Near a bare quorum, every receiver gets every copy.
func (r *Replica) isSpareCopy(shard *broadcast.Shard, receiver chain.ValidatorIndex) bool {
	return shard.DataShards == 1 && shard.Index != 0 && r.now < r.subscription.singleCopyUntil[receiver] && r.hasQuorumMargin()
}

// resetSubscription follows a new connection, on which both ends start subscribed.
func (r *Replica) resetSubscription(peer chain.ValidatorIndex) {
	r.subscription.pausedUntil[peer], r.subscription.singleCopyUntil[peer] = 0, 0
	if r.subscription.isPaused || r.needsSingleCopy() {
		r.sendSubscription(peer)
	}
}

// reportCertifiedBlock tells the core of the latest block that the stream has proven.
// Without live broadcasts, the stream is also the first to show that the era has ended.
func (r *Replica) reportCertifiedBlock() {
	switch target := r.catchUp.GetTarget(); {
	case !r.isRunning || !r.catchUp.IsAssisting():
	case r.subscription.isPaused && getEraAfter(target) > r.era:
		r.adoptCheckpoint(target)
	default:
		r.core.HandleCertifiedBlock(r.catchUp.GetProvenCommit())
	}
}

func (r *Replica) advanceSubscription() {
	client := r.catchUp
	if client.HasFailedProbe() {
		r.subscription.ownSingleCopyUntil = r.now + singleCopyDuration
	}
	if !r.subscription.isCoreBehind {
		r.subscription.behindSince = r.now
	}
	isInEarlierEra := client.IsActive() || (!r.isRunning && r.eraChange.checkpointRequests.CountRequests() != 0)
	r.subscription.isCoreBehind = isInEarlierEra || (r.isRunning && r.core.IsBehind())
	needsStream := r.subscription.isCoreBehind && r.hasReached(r.subscription.behindSince+pauseDelay)
	if r.subscription.isCoreBehind || r.subscription.isPaused {
		r.subscription.streamNeededAt = r.now
	}
	r.subscription.hasCountedLag = client.IsLagging() && (r.subscription.hasCountedLag || (r.subscription.outageEndedAt != 0 && r.now < r.subscription.outageEndedAt+liveTrialDuration))
	switch {
	// A paused validator has until the end of the era to fetch its units.
	case r.subscription.wasAssisted && client.IsLagging() && client.IsChainGrowing() && (!r.subscription.isPaused || client.IsActive()):
		r.recordFailedTrial()
	// Beside the broadcasts, a link that has failed a probe would fail each further one.
	case !r.subscription.isPaused && needsStream && isInEarlierEra && (!client.IsRecent() || client.HasFailedProbe()):
		r.setPaused(true)
	case r.subscription.isPaused && (!r.subscription.isCoreBehind || r.mustResumeEarly()) && !client.IsLagging() && !client.IsJoinPostponed():
		r.setPaused(false)
	case r.subscription.isPaused && r.hasReached(r.subscription.announcedAt+pauseRenewalInterval):
		r.setPaused(true)
	}
	if (needsStream && r.isRunning) || client.IsAssisting() {
		client.AssistCore(!r.subscription.isPaused)
		client.FinishAssistance(r.subscription.streamNeededAt + liveTrialDuration)
	}
	if client.IsAssisting() && r.isRunning && !r.subscription.wasAssisted {
		r.deadline = r.now
	}
	r.subscription.wasAssisted = client.IsAssisting() && r.isRunning
	r.peers.SetPageTime(0)
	if r.subscription.isPaused || (client.IsAssisting() && client.IsChainGrowing()) {
		r.peers.SetPageTime(client.GetTransferTime())
	}
	if r.isFollowingStream() {
		r.followStream()
	}
}

// mustResumeEarly reports whether one page per round trip may not outrun the rounds, and the core
// lacks so few that the node can hold the proposals that arrive while it fetches them.
func (r *Replica) mustResumeEarly() bool {
	if !r.isRunning || r.catchUp.GetRoundTrip() < minEarlyResumeRoundTrip {
		return false
	}
	reachedHeight := r.core.GetDAG().Genesis.Height + chain.Height(r.core.GetRound())
	return r.catchUp.GetProvenCommit().Height <= reachedHeight+maxResumeDistance
}

func (r *Replica) recordMessageArrival(peer transport.PeerID) {
	if !r.isValidatorLink(peer) {
		return
	}
	if r.now >= r.subscription.lastMessageAt+minOutageDuration {
		r.subscription.outageEndedAt = r.now
	}
	r.subscription.lastMessageAt = r.now
}

// recordFailedTrial pauses the broadcasts. The lag after an outage says nothing about the link's capacity.
func (r *Replica) recordFailedTrial() {
	if r.subscription.hasCountedLag {
		if !r.subscription.isPaused {
			r.setPaused(true)
		}
		return
	}
	r.subscription.hasCountedLag = true
	if r.now > r.subscription.announcedAt+maxTrialBackoff/2 {
		r.subscription.failedTrialCount = 0
	}
	r.subscription.failedTrialCount++
	r.setPaused(true)
	if r.subscription.failedTrialCount > 1 {
		backoff := min(minTrialBackoff<<min(r.subscription.failedTrialCount-2, 8), maxTrialBackoff)
		r.catchUp.PostponeJoin(r.now + backoff)
		r.config.Logger.Warn("the validator cannot keep up with live rounds and follows certified blocks",
			"retry_after", backoff)
	}
}

func (r *Replica) setPaused(isPaused bool) {
	if isPaused != r.subscription.isPaused {
		r.config.Logger.Info("changed the subscription to live broadcasts", "is_paused", isPaused)
	}
	r.subscription.isPaused, r.subscription.announcedAt = isPaused, r.now
	for index := range r.subscription.pausedUntil {
		if peer := chain.ValidatorIndex(index); peer != r.self && r.isConnected(peer) {
			r.sendSubscription(peer)
		}
	}
}

// estimateLiveBytes returns the bytes that a validator receives for a block of blockBytes.
func (r *Replica) estimateLiveBytes(blockBytes int) int {
	count := r.validators.Len()
	size := blockBytes + count*len(chain.Signature{})
	shape, isCoded := broadcast.ChooseShape(size, count-1, count-1, r.config.UplinkBytesPerSecond, r.selectRedundancy(size), r.distances.path)
	if !isCoded || (shape.DataShards == 1 && r.needsSingleCopy()) {
		return size
	}
	return size * shape.TotalShards / shape.DataShards
}

// isFollowingStream reports whether a validator has left the live rounds for the stream of certified blocks.
func (r *Replica) isFollowingStream() bool {
	return r.catchUp.IsActive() && r.catchUp.IsJoinPostponed() && r.isStarted()
}

// followStream reports the blocks that catch-up has executed, and forwards pending entries.
func (r *Replica) followStream() {
	if certificate := r.findUnfollowedCertificate(); certificate != nil {
		r.recordFailure(r.config.Store.Sync())
		r.collectEvidence(certificate.Commit.Height)
		if r.err != nil {
			return
		}
		r.raiseCertified(certificate)
		r.syncLog()
		r.recordFollowedCertificate(certificate)
	}
	r.fetchHeavierCertificates(followerCertificateInterval, minFollowerCertificateLag)
	r.forwardPending()
}

// refineState corrects the state of a validator whose core is behind. While
// the stream keeps it within seconds of its peers, it continues to serve clients.
func (r *Replica) refineState(state State, reason string) (State, string) {
	if state == StateNoQuorum && r.catchUp.IsAssisting() && r.catchUp.IsChainGrowing() {
		state, reason = StateCatchingUp, "the other validators finalize blocks whose units have not arrived"
	}
	isServing := r.reports.state.IsInService()
	switch {
	case r.isFollower() && r.lacksLoggedBlocks():
		return StateCatchingUp, "fetching blocks that this node had reported and has lost"
	case state != StateCatchingUp || r.isFollower():
		return state, reason
	case !r.catchUp.IsRecent() || !r.isStarted() || r.isBelowStartupHeight():
	// A peer that responds to polls without a new certificate may be cut off as well.
	case r.hasReached(r.participation.quorumSeenAt + r.getSilenceLimit()):
	// Service starts at a lower lag than the one at which it ends.
	case r.catchUp.IsJoinPostponed() && (isServing || r.catchUp.IsCaughtUp()):
		return StateObserving, "the validator cannot keep up with live rounds, so it follows certified blocks"
	case isServing:
		return r.reports.state, r.reports.reason
	}
	return StateCatchingUp, cmp.Or(r.catchUp.DescribeObstacle(), reason)
}
