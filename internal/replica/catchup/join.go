package catchup

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// A link suffices if it carries capacityFactor times the live broadcasts. After strictProbeCount failed probes
	// minCapacityFactor is worth a trial. Each postponed join doubles that count, up to maxStrictProbeShift times.
	capacityFactor, minCapacityFactor     = 2, 1.5
	strictProbeCount, maxStrictProbeShift = 6, 4
	// minRateSpan is the shortest period over which the block rate is measured, and maxRateSpan the longest.
	minRateSpan, maxRateSpan = time.Second, 30 * time.Second
	// maxBlockSampleCount keeps one large block from enlarging a probe.
	maxBlockSampleCount = 128
	// A probe requests padding from probePeerCount peers at once, and needs probeResponseCount responses in time.
	probePeerCount, probeResponseCount = 16, 12
	// Those take minProbeTime on a link that just suffices. Each further probe is twice as large, up to maxProbeTime.
	minProbeTime, maxProbeTime = 125 * time.Millisecond, time.Second
	// probeTolerance is allowed for a small probe beside that time and 1.5 round trips.
	probeTolerance = 250 * time.Millisecond
	// maxFastTransferTime is the time that the smallest window takes at about 4 Mbit/s.
	maxFastTransferTime = 500 * time.Millisecond
	// The pause after a failed probe doubles within these limits.
	minProbeBackoff, maxProbeBackoff = time.Second, 30 * time.Second
	// The pause ends early once the required rate is below retryRateFactor times that of the failed probe, as after a burst.
	retryRateFactor = 0.6
	// toleratedProbeFailures may be due to a busy machine.
	toleratedProbeFailures = 2
	// eraStartBlockCount is the number of blocks whose units a follower fetches without a lag that clients see.
	eraStartBlockCount = 24
	// Above distantRoundTrip, pages of units are too slow for a join in the middle of an era.
	distantRoundTrip = 3 * longRoundTrip
	// maxNearBacklog is the number of blocks that a validator fetches in less time than a lease takes.
	maxNearBacklog = 256
	// maxEraWait limits the wait for the start of an era.
	maxEraWait = time.Minute
)

// joinState decides when a validator that has caught up leaves the stream. The broadcasts would fill a link
// that is too narrow for them, and interrupt the service to clients (journal/decisions/slow-links.md).
//
//  1. If the download was fast enough for the broadcasts, it joins at once.
//  2. Otherwise it probes the link. Probes grow until one is late, and a follower waits for the blocks that each delays.
//  3. After three failures it follows the stream, and probes again later.
//  4. A follower or a distant validator that passes joins at the start of an era, where it has few units to fetch.
//  5. While eras end before their units can be fetched, it follows the stream, since each of its votes would be late too.
//
// None of this applies once the chain stops growing, because it may then need this validator.
type joinState struct {
	// isFollowing is set while the validator serves clients from the stream.
	isFollowing bool
	// joinAt is the earliest time of the next probe.
	joinAt           time.Duration
	failedProbeCount int
	// failedRate is the required rate at the last failed probe, or 0.
	failedRate float64
	// firstPoll and lastPoll give the block rate. firstPoll is nil before the first poll.
	firstPoll *marker
	lastPoll  marker
	// meanBlockBytes is the mean size of about the last blockSampleCount executed blocks.
	meanBlockBytes, blockSampleCount int
	// probe is nil unless one is in transit.
	probe *linkProbe
	// nextProbeTime is the nominal time of the probe that continues a series, or 0.
	nextProbeTime time.Duration
	probeEndedAt  time.Duration
	// probePeers responded to the last probe in time.
	probePeers []transport.PeerID
	// passedAt is the time at which the link passed its last probe, or 0.
	passedAt time.Duration
}

type linkProbe struct {
	request
	sentAt, nominalTime time.Duration
	awaitedPeers        []transport.PeerID
	// otherBytes is the size of the other responses since the first one to the probe.
	otherBytes int
}

// PostponeJoin keeps a validator's client executing blocks until the given time, and then until its link has passed
// a probe, for as long as the chain grows without it.
func (c *Client) PostponeJoin(until time.Duration) {
	c.joinAt, c.failedRate, c.isFollowing, c.hasPassedProbe = until, 0, true, false
	c.postponedJoinCount++
}

// SetFollow replaces ClientConfig.Follow, for a validator that becomes a standby or ends being one.
func (c *Client) SetFollow(follows bool) {
	c.config.Follow, c.isCurrent, c.joinState = follows, false, joinState{}
}

// IsJoinPostponed reports whether the validator follows the stream after PostponeJoin or a failed probe.
func (c *Client) IsJoinPostponed() bool {
	if c.IsActive() {
		return c.isFollowing && !c.hasChainStopped()
	}
	return c.now < c.joinAt && c.IsChainGrowing()
}

// HasFailedProbe reports whether a probe of the link has failed since the validator last joined.
func (c *Client) HasFailedProbe() bool { return c.failedProbeCount != 0 }

// IsAwaitingEra reports whether the validator follows the stream only until the next era starts.
func (c *Client) IsAwaitingEra() bool { return c.IsActive() && c.passedAt != 0 && c.IsCaughtUp() }

// IsNearlyCaughtUp reports whether few blocks remain, and the download has shown that the validator can then join at once.
func (c *Client) IsNearlyCaughtUp() bool {
	isLinkFast := c.window.peakRate != 0 && !c.requiresProbe() && c.roundTrip != 0 && c.roundTrip <= longRoundTrip
	return isLinkFast && c.snapshot == nil && c.GetProgress().TargetHeight <= c.getHeight()+maxNearBacklog
}

// hasChainStopped waits longer on a narrow link, where a probe and one poll of a lagging peer can take seconds.
func (c *Client) hasChainStopped() bool {
	return !c.IsChainGrowing() && (!c.requiresProbe() || c.now >= c.provenAt+maxCurrentLag)
}

func (c *Client) requiresProbe() bool {
	hasProbed := c.probe != nil || c.nextProbeTime != 0 || c.failedProbeCount != 0 || c.passedAt != 0
	return c.isFollowing || hasProbed || (c.wasDownloadSlow() && !c.hasPassedProbe)
}

// wasDownloadSlow reports whether the download leaves it open that the link carries the broadcasts.
// Until their rate is known, it reports whether a window took much longer than a round trip.
func (c *Client) wasDownloadSlow() bool {
	requiredRate := c.estimateRequiredRate()
	if requiredRate == 0 {
		return c.config.EstimateLiveBytes != nil && c.getWindowTime() > c.roundTrip*3/2+maxFastTransferTime
	}
	// The median response arrives after at least half of a window.
	return c.window.peakRate < requiredRate && requiredRate*c.getWindowTime().Seconds() > minWindowBytes/2
}

func (c *Client) recordPoll(polled marker) {
	if c.firstPoll == nil {
		c.firstPoll = &polled
	}
	c.lastPoll = polled
	if first := c.firstPoll; polled.learnedAt > first.learnedAt+maxRateSpan {
		c.firstPoll = &marker{height: (first.height + polled.height) / 2, learnedAt: (first.learnedAt + polled.learnedAt) / 2}
	}
}

func (c *Client) recordBlockSize(blockBytes int) {
	c.blockSampleCount = min(c.blockSampleCount+1, maxBlockSampleCount)
	c.meanBlockBytes += (blockBytes - c.meanBlockBytes) / c.blockSampleCount
}

// estimateRequiredRate returns the bytes per second that the link must carry, or 0 if that is not known yet.
func (c *Client) estimateRequiredRate() float64 {
	if c.config.EstimateLiveBytes == nil || c.firstPoll == nil ||
		c.lastPoll.learnedAt < c.firstPoll.learnedAt+minRateSpan {
		return 0
	}
	blockCount := max(c.lastPoll.height, c.firstPoll.height) - c.firstPoll.height
	blockRate := float64(blockCount) / (c.lastPoll.learnedAt - c.firstPoll.learnedAt).Seconds()
	factor := float64(capacityFactor)
	if c.failedProbeCount >= strictProbeCount<<min(c.postponedJoinCount, maxStrictProbeShift) {
		factor = minCapacityFactor
	}
	return factor * blockRate * float64(c.config.EstimateLiveBytes(c.meanBlockBytes))
}

// advanceJoin requires that the store holds the target.
func (c *Client) advanceJoin() {
	// No block after the target is required, since it may need this validator's vote.
	mayJoin := c.IsCaughtUp() || c.blockFailureCount >= maxOptionalFailures || !c.hasConnectedPeer()
	isEraStart := c.getHeight() <= c.getTargetHeight()+eraStartBlockCount
	if c.IsCaughtUp() && c.roundTrip > distantRoundTrip && !isEraStart && c.IsChainGrowing() {
		if c.isFollowing = true; c.hasPassedProbe && c.passedAt == 0 {
			c.passedAt = c.now
		}
	}
	if c.areErasTooShort() && !c.hasChainStopped() {
		c.isFollowing, c.passedAt, c.probe, mayJoin = true, 0, nil, false
	} else if c.requiresProbe() && !c.hasChainStopped() {
		c.advanceProbe()
		awaitsEra := c.isFollowing && c.now < c.passedAt+maxEraWait && !isEraStart
		mayJoin = c.passedAt != 0 && c.hasRecoveredFromProbe() && !awaitsEra
	}
	if mayJoin {
		c.mode, c.blockFailureCount, c.restoreCount, c.joinState = modePrefetching, 0, 0, joinState{}
	}
}

// hasRecoveredFromProbe reports whether the blocks that the last probe delayed have arrived.
// A follower serves clients, so it needs a margin for the lag that its next probe or its join adds.
func (c *Client) hasRecoveredFromProbe() bool {
	return c.IsCaughtUp() && c.reached.learnedAt >= c.probeEndedAt && (!c.isFollowing || c.lag <= maxLiveLag+2*c.roundTrip)
}

func (c *Client) advanceProbe() {
	probe := c.probe
	if probe == nil {
		c.isFollowing = c.isFollowing || (c.failedProbeCount > toleratedProbeFailures && c.hasRecoveredFromProbe())
		requiredRate := c.estimateRequiredRate()
		if requiredRate != 0 && requiredRate < retryRateFactor*c.failedRate {
			c.joinAt, c.failedRate = c.now, 0
		}
		if c.passedAt == 0 && c.now >= c.joinAt && c.hasRecoveredFromProbe() && requiredRate != 0 {
			c.startProbe(max(minProbeTime, c.nextProbeTime))
		}
		return
	}
	c.probe, c.nextProbeTime, c.probeEndedAt = nil, 0, c.now
	deadline := c.computeProbeDeadline(probe)
	switch isComplete := len(c.probePeers) >= probeResponseCount; {
	case isComplete && (probe.nominalTime >= maxProbeTime || c.now <= probe.sentAt+probe.nominalTime):
		c.passedAt, c.hasPassedProbe = c.now, true
		c.isFollowing = c.isFollowing || c.roundTrip > longRoundTrip
	case isComplete && !c.isFollowing:
		c.startProbe(2 * probe.nominalTime)
	case isComplete:
		c.nextProbeTime = 2 * probe.nominalTime
	case c.now < deadline:
		c.probe = probe
		c.scheduleAdvance(deadline)
	default:
		backoff := min(minProbeBackoff<<min(c.failedProbeCount, 8), maxProbeBackoff)
		c.config.Logger.Warn("the link has too little spare capacity for live rounds",
			"required_kbit_per_second", int(c.estimateRequiredRate()/125), "retry_after", backoff)
		c.failedProbeCount++
		c.joinAt, c.failedRate = c.now+backoff, c.estimateRequiredRate()
	}
}

// computeProbeDeadline allows for the blocks that share the link. The last two probes of a series
// have the same margin in proportion, so the largest is sent only if it is likely to pass.
func (c *Client) computeProbeDeadline(probe *linkProbe) time.Duration {
	tolerance := probeTolerance
	if 2*probe.nominalTime >= maxProbeTime {
		tolerance = probe.nominalTime / 8
	}
	otherTime := probe.nominalTime * time.Duration(probe.otherBytes) / time.Duration(probeResponseCount*probe.argument+1)
	return probe.sentAt + probe.nominalTime + min(otherTime, maxProbeTime) + c.roundTrip*3/2 + tolerance
}

func (c *Client) startProbe(nominalTime time.Duration) {
	var connected []transport.PeerID
	for _, index := range c.random.Perm(len(c.peers)) {
		if peer := transport.PeerID(index); c.isConnected(peer) {
			connected = append(connected, peer)
		}
	}
	if len(connected) == 0 {
		return
	}
	// Keeping the peers that have responded replaces those that withhold.
	peers := append(c.probePeers, slices.Repeat(connected, probePeerCount/len(connected)+1)...)[:probePeerCount]
	paddingBytes := c.estimateRequiredRate() * nominalTime.Seconds() / probeResponseCount
	// The height tells the responses to successive probes apart.
	key := request{query: queryPadding, height: c.getHeight(), argument: min(uint64(paddingBytes), maxPaddingBytes)}
	c.probe, c.probePeers = &linkProbe{request: key, sentAt: c.now, nominalTime: nominalTime, awaitedPeers: peers}, nil
	for _, peer := range peers {
		c.sendRequest(peer, key)
	}
	c.scheduleAdvance(c.now + nominalTime)
}

func (c *Client) isPaddingAwaited(key request, peer transport.PeerID) bool {
	return c.probe != nil && c.probe.request == key && slices.Contains(c.probe.awaitedPeers, peer)
}

func (c *Client) handlePadding(peer transport.PeerID, received *response) {
	index := slices.Index(c.probe.awaitedPeers, peer)
	c.probe.awaitedPeers = slices.Delete(c.probe.awaitedPeers, index, index+1)
	// On a full link every poll may have waited behind blocks, which would extend the deadline of a probe.
	c.roundTrip = min(c.roundTrip, c.now-c.probe.sentAt)
	// advanceProbe does not run while the store lacks a new checkpoint, so it may have missed the deadline.
	if uint64(len(received.content)) == received.argument && c.now <= c.computeProbeDeadline(c.probe) {
		c.probePeers = append(c.probePeers, peer)
	}
}
