package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/pacemaker"
)

// pendingRounds is the number of rounds after which a pending unit is dropped.
const pendingRounds = 4

// If Timing.IdleRound exceeds maxRecoveryIdleRound, a leader does not wait for it in the recoveryRoundCount
// rounds after a stall or a restart, because nodes refuse entries until those rounds finalize a block.
const (
	maxRecoveryIdleRound = 500 * time.Millisecond
	recoveryRoundCount   = 6
)

// roundState connects the pacemaker, which decides what is due, with the DAG.
type roundState struct {
	pacemaker *pacemaker.Pacemaker
	quorums   pacemaker.QuorumTable
	// round is the pacemaker's round, and leaders are its leaders in the order in which this node awaits them.
	round   chain.Round
	leaders []chain.ValidatorIndex
	// leadsNextRound is set if this node expects to be the first leader of the next round, and mayLeadNextRound if it
	// is a candidate for that. leadsSoon is set for a candidate of this round or of the next two.
	leadsNextRound, mayLeadNextRound, leadsSoon bool
	// nextEra is nil until the era's last block is final.
	nextEra *Handover
	// hasForwarded is set once entries were sent in this round.
	hasForwarded bool
	// hasHedged is set once a hedge has ended the first attempt of this round.
	hasHedged bool
	// recoveryEndRound is the first round that may be idle again after a stall or a restart.
	recoveryEndRound chain.Round
	// changeRounds maps each pending membership change to the round of the first own unit that followed its receipt and the last stall.
	changeRounds map[*membership.Change]chain.Round
	// challengesExpireAt is the time after which changeRounds is outdated, unless the node signs another unit by then.
	challengesExpireAt time.Duration

	// highestRound is the highest round of an accepted unit.
	highestRound chain.Round
	// proposals holds the accepted proposals of recent and later rounds.
	proposals map[chain.Round][]*dag.Unit
	// base is the latest unit whose downset the peers are expected to hold: a followed
	// proposal or leader's witness. previousBase is the one before it.
	base, previousBase *dag.Unit
	// head is the block that the node last voted for or followed.
	head *dag.Block
	// expectations is indexed by validator. It is empty until a tally of the current round and base needs it.
	expectations []expectation

	complaintState
	repairState
}

func (c *Core) initializeRounds() {
	c.proposals = map[chain.Round][]*dag.Unit{}
	c.scoreChain(c.graph.Genesis)
	for levelCount := 1; levelCount <= chain.MaxLevelCount; levelCount++ {
		c.quorums = append(c.quorums, c.detector.GetQuorum(chain.NetworkThreshold, levelCount))
	}
	c.pacemaker = pacemaker.New(pacemaker.Config{
		Timing: c.config.Timing, Estimator: c.config.Estimator,
		TotalWeight: c.validators.TotalWeight, Quorums: c.quorums,
	})
}

// resumeRounds enters the era's first round, or after a restart the round after the last own unit.
func (c *Core) resumeRounds() {
	own := c.graph.GetLatest(c.config.Self)
	if own == nil && c.skipsRoundZero() {
		c.pacemaker.RecordCertificate(1)
		c.enterRound(1)
		return
	}
	if own == nil {
		c.enterRound(0)
		return
	}
	for _, proposal := range c.proposals[own.Body.Round] {
		if proposal == own || own.HasCited(proposal) {
			c.setBase(proposal)
		}
	}
	c.enterRound(own.Body.Round + 1)
	c.beginRecoveryRounds()
}

func (c *Core) beginRecoveryRounds() {
	if c.config.Timing.IdleRound > maxRecoveryIdleRound {
		c.recoveryEndRound = c.round + recoveryRoundCount
	}
}

// hasTimedOut reports whether the first leader of the round has failed.
func (c *Core) hasTimedOut() bool { return c.pacemaker.GetAttempt() > 0 }

// hasBackupFailed reports whether the second leader has failed too. Only then may the round lack a
// quorum, rather than a leader, and justify requests from every validator.
func (c *Core) hasBackupFailed() bool { return c.pacemaker.GetAttempt() > 1 }

func (c *Core) isStalled() bool { return c.pacemaker.GetAttempt() >= pacemaker.StalledAttempt }

// isCollecting reports whether the node accepts unsolicited units.
func (c *Core) isCollecting() bool { return c.pacemaker.GetStep() != pacemaker.StepFollowing }

func (c *Core) noteRoundProgress(unit *dag.Unit) {
	body := unit.Body
	c.highestRound = max(c.highestRound, body.Round)
	if body.Phase == chain.PhaseProposal && body.Round+retainedProposalRounds >= c.round {
		c.proposals[body.Round] = append(c.proposals[body.Round], unit)
		if body.Round >= c.certifiedRound && c.proposals[body.Round][0].Creator != unit.Creator {
			c.pacemaker.RecordCompetingProposals()
		}
		c.beginVotePolls()
	}
	// The unit that ends an own bundle may complete the checkpoint, which its receivers then hold.
	if unit.Creator == c.config.Self && unit.Finalized.IsLastOfEra() {
		c.mustDetect = true
	}
	hasMissedRound := unit.PreviousUnit == nil || unit.PreviousUnit.Body.Round+1 < body.Round
	if hasMissedRound && body.Round+1 >= c.round {
		c.pacemaker.RecordReturn(unit.Creator, c.validators.Weights[unit.Creator])
	}
}

// NeedsLinkProbes reports whether the caller must probe its links, and call HandleLinkRecovery.
func (c *Core) NeedsLinkProbes() bool { return c.pacemaker.NeedsLinkProbes() }

// HandleLinkRecovery records that peer responds promptly after it was slow or unreachable.
func (c *Core) HandleLinkRecovery(peer chain.ValidatorIndex) {
	c.pacemaker.RecordLinkRecovery(peer, c.validators.Weights[peer])
}

func (c *Core) enterRound(round chain.Round) {
	maps.DeleteFunc(
		c.proposals,
		func(old chain.Round, _ []*dag.Unit) bool { return old+retainedProposalRounds < round },
	)
	c.config.Counters.Rounds++
	if c.base != nil {
		c.scoreChain(c.base.Vote)
	}
	c.round, c.leaders = round, c.rankLeaders(round)
	c.hasForwarded, c.hasHedged, c.expectations, c.repairState = false, false, c.expectations[:0], repairState{}
	nextRank := slices.Index(listCandidates(c.rankLeaders(round+1)), c.config.Self)
	c.leadsNextRound, c.mayLeadNextRound = nextRank == 0, nextRank >= 0
	c.leadsSoon = c.mayLeadNextRound || slices.Contains(listCandidates(c.leaders), c.config.Self) ||
		slices.Index(c.rankLeaders(round+2), c.config.Self) == 0
	ownRank := slices.Index(c.leaders, c.config.Self)
	if ownRank < 0 {
		ownRank = len(c.leaders)
	}
	c.pacemaker.EnterRound(c.now, pacemaker.RoundStart{
		Round: round, LeaderCount: len(c.leaders), OwnRank: ownRank, AbsentCount: c.countAbsentIfSoleQuorum(),
		IsIdle: c.hasNothingToOrder(), IsLoaded: c.IsLoaded(), RoundTrip: c.config.Host.GetRoundTrip(),
		MustAwaitPeers: len(c.changeRounds) != 0 && c.validators.IsQuorum(c.validators.Weights[c.config.Self]),
	})
	c.releaseDeferred()
	c.pending.RemoveMatching(
		func(pending *admission.Pending) bool { return pending.ArrivalRound+pendingRounds < round },
	)
	c.sendToFirstLeader()
	c.beginSparseRound()
	c.beginVotePolls()
}

// advanceRound takes one step and reports whether another may follow.
func (c *Core) advanceRound() bool {
	if c.isStalled() {
		c.recordOverdueEvidence(0)
	} else {
		c.recordOverdueEvidence(maxUnrecordedRounds)
	}
	switch {
	case c.highestRound >= c.round+2:
		c.enterRound(c.highestRound - 1)
		return true
	case !c.isSynchronized:
		c.isSynchronized = c.hasReached(c.synchronizeBy) || c.validators.IsQuorum(c.validators.Weights[c.config.Self])
		return c.isSynchronized
	case c.hasNextProposal():
		c.enterRound(c.round + 1)
		return true
	case c.mustOpenEra() && c.tryPropose():
		return true
	case c.output.IsBlocking:
		return false
	}
	if c.pacemaker.IsIdle() && !c.hasForwarded && c.config.Host.HasPending() {
		c.forwardToCollectors()
	}
	progress := c.measureProgress()
	// A step that waits for tasks ends the call, because a later step would replace those tasks.
	hasAdvanced := c.now >= c.pacemaker.GetConfirmationTime(&progress) && c.tryConfirm()
	hasAdvanced = hasAdvanced || (!c.output.IsBlocking && c.tryFollowWitness())
	hasAdvanced = hasAdvanced || (!c.output.IsBlocking && c.tryCompletePreviousRound())
	if hasAdvanced || c.output.IsBlocking {
		return hasAdvanced
	}
	duty := c.pacemaker.AdvanceRound(c.now, &progress)
	if c.performAction(duty.Action) {
		return true
	}
	c.fetchForCollection(&progress.Units)
	c.output.Deadline = min(c.output.Deadline, duty.Deadline)
	return false
}

// performAction reports whether the action has changed the state.
func (c *Core) performAction(action pacemaker.Action) bool {
	switch action {
	case pacemaker.ActionTimeOut:
		c.countTimeout()
		c.beginAttempt()
		return true
	case pacemaker.ActionSkipLeader:
		c.beginAttempt()
		return true
	case pacemaker.ActionHedge:
		c.hasHedged = true
		c.beginAttempt()
		return true
	case pacemaker.ActionShareUnits:
		c.blamePredecessor()
		c.broadcastWitness()
		return true
	case pacemaker.ActionBeginWitnessStep:
		return c.tryBeginWitnessStep()
	case pacemaker.ActionPropose:
		return c.tryPropose()
	case pacemaker.ActionCloseRound:
		return c.tryCloseRound()
	}
	return false
}

// countTimeout ignores the timeouts of a stalled round, which only repeat messages.
func (c *Core) countTimeout() {
	attempt := c.pacemaker.GetAttempt()
	if attempt <= pacemaker.StalledAttempt {
		c.countLeaderTimeout(attempt)
	}
	if attempt == pacemaker.StalledAttempt {
		c.config.Counters.Stalls++
		c.mustDetect = true
		c.beginRecoveryRounds()
	}
}

func (c *Core) countLeaderTimeout(attempt int) {
	c.config.Counters.LeaderTimeouts++
	c.output.LeaderTimeoutCount++
	c.config.Logger.Debug("leader timeout", "round", c.round, "attempt", attempt, "leaders", c.listCollectors())
}

func (c *Core) beginAttempt() {
	c.releaseDeferred()
	c.sendToCollectors()
	// A leader that reached only some validators has moved them to the next round, where they lack a quorum.
	c.scheduleFetch()
}
