package consensus

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// A round runs as follows, in either mode:
//  1. The round's active leaders are ranked. The first proposes once it holds a
//     quorum of units of the last round.
//  2. Each timeout makes the next rank eligible. After maxEscalations timeouts
//     the round is stalled, and finishes as a full round.
//  3. A validator confirms one eligible proposal.
//  4. In pipelined mode it then enters the next round, and sends the confirmation
//     to that round's first leader. In full mode it sends the confirmation
//     and then a witness to everyone, and waits for a quorum of witnesses.
const (
	maxEscalations = 3
	// activeRounds is the age of a validator's latest unit, in rounds, up to which others wait for it.
	activeRounds = 4
	// maxUncertifiedRounds is M: rounds without a certificate before full mode.
	// A bare quorum needs nine pipelined rounds for one.
	maxUncertifiedRounds = 12
	// oneLevelPercent is the active weight from which a summit at the network threshold needs only one level.
	oneLevelPercent = 84
	// degradedPercent is the active weight below which a large network is degraded. Late units
	// do not take a network that needs only one summit level this low.
	degradedPercent = 80
	// maxSmallNetwork is the highest validator count at which a full round is cheap. Its cost grows
	// with the square of the count: at 300 validators, one takes as long as ten pipelined rounds.
	maxSmallNetwork = 64
	// maxSmallUncertifiedRounds is M in a small network: the rounds from a proposal to its certificate if nothing fails.
	maxSmallUncertifiedRounds = 3
	// pendingRounds is the number of rounds after which a pending unit is dropped.
	pendingRounds = 4
)

type roundState struct {
	round     chain.Round
	enteredAt time.Duration
	// leaders are the round's ranked leaders that this node considers active.
	leaders []chain.ValidatorIndex
	// escalation is the number of timeouts in this round, and so the last eligible rank.
	escalation int
	// escalateAt is the time of the next timeout.
	escalateAt time.Duration
	// isExtended is set once the timeout was extended for a proposal in transit.
	isExtended bool
	// isStalled is set if the round has timed out for good; wasStalled if the last one had.
	isStalled, wasStalled bool
	// isFullPreferred is the result of prefersFullRound when the round began.
	isFullPreferred bool
	// isCheckpointOverdue is set if the node had repeated its vote for the checkpoint when the round began. Such a round
	// carries no block and runs at the idle pace, because the checkpoint lacks validators that are still fetching.
	isCheckpointOverdue bool
	// isIdle is set if there was nothing to order when the round began.
	isIdle, hasForwarded bool
	// isConfirmed is set once the round's proposal was made or followed.
	isConfirmed bool
	// quorumAt is the time at which the quorum that the node waits for was complete, if hasQuorum.
	hasQuorum bool
	quorumAt  time.Duration

	// recentAnswerTimes has the round trips of the last requests, newest first. Overload lengthens
	// all of them, and a peer with a slow uplink or a tip collection only one.
	recentAnswerTimes [4]time.Duration
	// isCongestionDoubted is set while a degraded network's timeouts are explained by absent leaders.
	isCongestionDoubted bool

	// highestRound is the highest round of an accepted unit.
	highestRound chain.Round
	// witnessedRoundCount is one above the highest round of an accepted witness, or 0.
	witnessedRoundCount chain.Round
	// proposals holds the accepted proposals of the current and later rounds.
	proposals map[chain.Round][]*dag.Unit
	// base is the latest unit whose downset the peers are expected to hold: a
	// followed proposal or an own witness. previousBase is the one before it.
	base, previousBase *dag.Unit
	// head is the block that the node last voted for or followed.
	head *dag.Block
	// backoffFrom is the round from which uncertified rounds lengthen the next ones.
	backoffFrom chain.Round
	// hasReturned marks the validators whose return from absence has reset the backoff.
	hasReturned map[chain.ValidatorIndex]bool
}

func (c *Core) getResumeRound() chain.Round {
	if own := c.graph.GetLatest(c.config.Self); own != nil {
		return own.Body.Round
	}
	return 0
}

func (c *Core) isFullMode() bool {
	return c.isStalled || c.isFullByDefault()
}

// isLargeFullRound reports whether the validators of a large network send their units to everyone.
func (c *Core) isLargeFullRound() bool {
	return c.validators.Len() > maxSmallNetwork && (c.isFullMode() || c.wasStalled)
}

// IsLargeRecovery reports whether a large network has just stalled, or has had a round with two timeouts that
// timely rounds have not undone yet. Its quorum may need every honest validator, however slow its uplink.
func (c *Core) IsLargeRecovery() bool {
	return c.validators.Len() > maxSmallNetwork && (c.isStalled || c.wasStalled || c.config.Estimator.IsCongested())
}

func (c *Core) isFullByDefault() bool {
	return c.config.Timing.Mode == ModeFull || c.isFullPreferred || c.round > c.certifiedRound+maxUncertifiedRounds
}

// prefersFullRound reports whether a small network lacks summit levels, of which a full round adds two and a
// pipelined round one: certificates are overdue, or the era changes in a network that is not healthy.
// A bare quorum needs seven levels for a block, and an era change needs two such summits in succession.
func (c *Core) prefersFullRound() bool {
	if c.config.Timing.Mode != ModePipelined || c.validators.Len() > maxSmallNetwork {
		return false
	}
	isEraStart, isEraEnd := c.certifiedHeight == c.graph.Genesis.Height, c.head != nil && c.head.IsLastOfEra()
	// Round 0 has no block.
	if c.round > max(1, c.certifiedRound)+maxSmallUncertifiedRounds || (isEraStart && c.config.WasRecovering) {
		return true
	}
	return (isEraStart || isEraEnd) && c.validators.ToPercent(c.sumActiveWeight(c.round)) < oneLevelPercent
}

// IsRecovering reports whether a round has just stalled, or a certificate or the checkpoint is overdue.
// A leader that completes the checkpoint on time has named the last block twice.
func (c *Core) IsRecovering() bool {
	return c.isStalled || c.wasStalled || c.countLastBlockUnits() > 2 || c.round > c.certifiedRound+maxSmallUncertifiedRounds
}

// isCollecting reports whether the node accepts unsolicited units.
func (c *Core) isCollecting() bool {
	return c.wasStalled || c.isFullMode() || c.isActingLeader()
}

// countLastBlockUnits returns the number of own units that name the era's last block as finalized.
func (c *Core) countLastBlockUnits() (count int) {
	for unit := c.graph.GetLatest(c.config.Self); unit != nil && unit.Finalized.IsLastOfEra(); unit = unit.PreviousUnit {
		count++
	}
	return count
}

// IsDegraded reports whether a large pipelined network has less than degradedPercent in its latest round with a quorum.
func (c *Core) IsDegraded() bool {
	if c.config.Timing.Mode != ModePipelined || c.validators.Len() <= maxSmallNetwork {
		return false
	}
	for age := range min(c.highestRound+1, activeRounds) {
		if weight := c.sumWeightFrom(c.highestRound-age, chain.PhaseProposal); c.validators.IsQuorum(weight) {
			return c.validators.ToPercent(weight) < degradedPercent
		}
	}
	return c.config.WasDegraded
}

// sumWeightFrom returns the weight of the validators, equivocators aside, whose latest unit is at or after a slot.
func (c *Core) sumWeightFrom(round chain.Round, phase chain.Phase) (weight chain.Weight) {
	slot := chain.NewSlot(round, phase)
	for index, validatorWeight := range c.validators.Weights {
		validator := chain.ValidatorIndex(index)
		if latest := c.graph.GetLatest(validator); latest != nil && latest.Body.GetSlot() >= slot && !c.graph.IsFaulty(validator) {
			weight += validatorWeight
		}
	}
	return weight
}

func (c *Core) noteRoundProgress(unit *dag.Unit) {
	body := unit.Body
	c.highestRound = max(c.highestRound, body.Round)
	if body.Phase == chain.PhaseWitness {
		c.witnessedRoundCount = max(c.witnessedRoundCount, body.Round+1)
	}
	if body.Phase == chain.PhaseProposal && body.Round >= c.round {
		c.proposals[body.Round] = append(c.proposals[body.Round], unit)
	}
	if c.getBackoffShift() == 0 || c.hasReturned[unit.Creator] || body.Round+1 < c.round {
		return
	}
	if previous := unit.PreviousUnit; previous == nil || previous.Body.Round+activeRounds < body.Round {
		if c.hasReturned == nil {
			c.hasReturned = map[chain.ValidatorIndex]bool{}
		}
		c.hasReturned[unit.Creator], c.backoffFrom = true, c.round
		c.escalateAt = min(c.escalateAt, c.now+c.getTimeout())
	}
}

func (c *Core) enterRound(round chain.Round) {
	for old := range c.proposals {
		if old < round {
			delete(c.proposals, old)
		}
	}
	c.config.Counters.Rounds++
	c.leaderWitnessState = leaderWitnessState{}
	c.round, c.enteredAt, c.leaders = round, c.now, c.listActiveLeaders(round)
	c.wasStalled, c.isFullPreferred = c.isStalled, c.prefersFullRound()
	c.escalation, c.isExtended, c.isStalled, c.isConfirmed, c.hasQuorum, c.hasForwarded = 0, false, false, false, false, false
	c.isIdle, c.isCheckpointOverdue = c.hasNothingToOrder(), c.countLastBlockUnits() > 1
	c.escalateAt = c.now + c.getTimeout()
	if c.isIdle {
		c.escalateAt += c.config.Timing.IdleRound
	}
	c.releaseDeferred()
	c.pending.RemoveMatching(func(pending *admission.Pending) bool { return pending.ArrivalRound+pendingRounds < round })
	c.forwardEntries()
	// The first preferred full round needs the confirmations of the pipelined round before it.
	if (!c.isFullMode() || c.isFullPreferred) && !c.wasStalled {
		c.sendToLeaders()
	}
}

// advanceRound takes one step and reports whether another may follow.
func (c *Core) advanceRound() bool {
	c.limitCongestion()
	if c.isFullMode() {
		c.recordSuspects(0)
	} else {
		c.recordSuspects(maxSuspectRounds)
	}
	if c.highestRound >= c.round+2 {
		c.isStalled = false
		c.enterRound(c.highestRound - 1)
		return true
	}
	if !c.isSynchronized {
		c.isSynchronized = c.hasReached(c.synchronizeBy) || c.validators.IsQuorum(c.validators.Weights[c.config.Self])
		return c.isSynchronized
	}
	if next := c.round + 1; len(c.proposals[next]) != 0 && c.findProposal(next, c.listActiveLeaders(next), 0) != nil {
		c.isStalled = false
		c.enterRound(next)
		return true
	}
	if c.isIdle && !c.hasForwarded && c.config.Host.HasPending() {
		c.forwardEntries()
	}
	c.skipFaultyLeaders()
	if !c.isConfirmed && (c.tryPropose() || c.tryConfirm()) {
		c.isConfirmed, c.hasQuorum = true, false
		if !c.isFullByDefault() {
			c.isStalled = false
			c.enterRound(c.round + 1)
		}
		return true
	}
	if !c.isConfirmed && c.tryFollowWitness() {
		return true
	}
	if c.output.IsBlocking {
		return false
	}
	// More than a third includes an honest validator that has timed out, so this one need not wait for its own timeouts.
	// In a round that is full anyway, witnesses after a confirmation are no sign of a timeout.
	mayBeStalled := (c.wasStalled && !c.isConfirmed) || (c.round < c.witnessedRoundCount && !c.isFullByDefault())
	if mayBeStalled && !c.isStalled && c.validators.ExceedsOneThird(c.sumWeightFrom(c.round, chain.PhaseWitness)) {
		c.switchToFullRound()
		return true
	}
	if c.isFullMode() && c.advanceWitness() {
		return true
	}
	return !c.output.IsBlocking && c.handleRoundTimeout()
}

// skipFaultyLeaders drops the leaders whose evidence was recorded during the round. Their proposals
// are not eligible, so a wait for one would be a whole timeout and could not succeed.
func (c *Core) skipFaultyLeaders() {
	if c.isConfirmed || c.isStalled {
		return
	}
	awaited := c.leaders[min(c.escalation, len(c.leaders)):]
	if !slices.ContainsFunc(awaited, c.graph.IsFaulty) {
		return
	}
	remaining := slices.DeleteFunc(slices.Clone(awaited), c.graph.IsFaulty)
	if len(remaining) == 0 {
		return
	}
	c.leaders = slices.Concat(c.leaders[:c.escalation], remaining)
	if remaining[0] != awaited[0] {
		c.escalateAt = max(c.escalateAt, c.now+c.getTimeout())
		c.awaitNextLeader()
	}
}

// awaitNextLeader gives the leader that has just become eligible the entries, and it or its standby the own units.
func (c *Core) awaitNextLeader() {
	if !c.isConfirmed {
		c.forwardEntries()
	}
	if next := c.escalation + c.getStandbyCount(); !c.isFullMode() && next < len(c.leaders) {
		c.sendOwnUnits(c.leaders[next])
	}
	c.releaseDeferred()
}

// handleRoundTimeout handles the round's timeout.
func (c *Core) handleRoundTimeout() bool {
	if c.isStalled || !c.hasReached(c.escalateAt) {
		return false
	}
	c.config.Counters.LeaderTimeouts++
	c.output.LeaderTimeoutCount++
	// One silent leader is no sign of congestion.
	if c.escalation++; c.escalation > 1 {
		c.config.Estimator.NoteCongestion()
	}
	c.escalateAt = c.now + c.getTimeout()
	if c.escalation >= min(maxEscalations, len(c.leaders)) {
		c.switchToFullRound()
		return true
	}
	c.awaitNextLeader()
	// A leader that sent only some shards may have moved other validators to the next round, where they lack a quorum.
	if c.scheduleFetch(); c.isExtended {
		c.fetchNow()
	}
	return true
}

// switchToFullRound switches the current round to full mode.
func (c *Core) switchToFullRound() {
	wasFull := c.isFullMode() || c.wasStalled
	c.config.Counters.Stalls++
	c.config.Estimator.NoteCongestion()
	c.config.Logger.Debug("round stalled", "round", c.round)
	c.isStalled, c.escalation, c.mustDetect = true, len(c.leaders), true
	c.releaseDeferred()
	if message := c.encodeOwnUnits(); message != nil && !wasFull {
		c.sendToAll(message)
	}
	c.scheduleFetch()
}

// advanceWitness signs the witness of a full round, or leaves the round, and reports whether it did.
func (c *Core) advanceWitness() bool {
	witnessWeight := c.sumWeightFrom(c.round, chain.PhaseWitness)
	own := c.graph.GetLatest(c.config.Self)
	if c.canSign() && dag.IsSlotOpen(own, c.round, chain.PhaseWitness) {
		isDue := c.isStalled || c.validators.ExceedsOneThird(witnessWeight) || (c.isConfirmed && c.hasEnoughUnits(c.round))
		if isDue && c.hasReached(c.enteredAt+c.getMinRound()) && c.tryWitness() {
			return true
		}
		if !c.isStalled || c.output.IsBlocking {
			return false
		}
	}
	// After a timeout a quorum of any units is enough: validators that confirmed
	// the round in pipelined mode never witness it.
	hasTimedOut := c.isStalled && (c.highestRound > c.round || c.validators.IsQuorum(c.sumWeightFrom(c.round, chain.PhaseProposal))) &&
		c.hasReached(c.escalateAt)
	if !c.validators.IsQuorum(witnessWeight) && !hasTimedOut && !c.isAwaitedAsLeader(witnessWeight) {
		return false
	}
	c.mustDetect = true
	c.enterRound(c.round + 1)
	return true
}

// isAwaitedAsLeader reports whether this node leads the next round and a quorum has confirmed the current one, but
// hardly any has witnessed it. Those validators have not chosen a full round, and wait for this node's proposal.
func (c *Core) isAwaitedAsLeader(witnessWeight chain.Weight) bool {
	if !c.isFullPreferred || !c.isConfirmed || !c.hasQuorum || c.validators.ExceedsOneThird(witnessWeight-min(witnessWeight, c.validators.Weights[c.config.Self])) {
		return false
	}
	leaders := c.listActiveLeaders(c.round + 1)
	return len(leaders) != 0 && leaders[0] == c.config.Self && c.hasReached(c.quorumAt+c.getTimeout()/2)
}

// NoteBroadcast extends the current timeout, once per round, because the
// awaited leader's proposal has begun to arrive.
func (c *Core) NoteBroadcast(now time.Duration, round chain.Round, leader chain.ValidatorIndex) {
	if round == c.round && !c.isExtended && c.isEligible(leader, round, c.leaders, c.escalation) {
		c.isExtended, c.escalateAt = true, max(c.escalateAt, now+c.getTimeout())
	}
}
