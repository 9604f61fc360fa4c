package consensus

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// backoffRounds is the number of further such rounds that double the minimum round duration.
	backoffRounds = 4
	// maxBackoffShift limits the doubling.
	maxBackoffShift = 12
	// Partitions and hostile leaders look like congestion too, so it raises the estimate behind a timeout only as far
	// as slow answers show queues, or as the work of retries can explain, which grows with the validator count.
	minCongestedRound          = 250 * time.Millisecond
	maxQueuedRound             = 500 * time.Millisecond
	congestedRoundPerValidator = 7 * time.Millisecond
	// roundPerInactiveValidator is the time in which half of a 2 MB/s uplink sends one peer the units of a round.
	roundPerInactiveValidator = 2 * time.Millisecond
)

// getBackoffShift returns how often the round duration has doubled for lack of a certificate.
func (c *Core) getBackoffShift() chain.Round {
	from := max(c.certifiedRound, c.backoffFrom) + maxUncertifiedRounds
	return min((max(c.round, from)-from)/backoffRounds, maxBackoffShift)
}

func (c *Core) getMinRound() time.Duration {
	minRound := c.config.Timing.MinRound << c.getBackoffShift()
	if c.validators.IsQuorum(c.validators.Weights[c.config.Self]) {
		// This node waits for no confirmation, so nothing else ties its rounds to its uplink. Inactive validators
		// cannot relay, and cannot catch up from behind a growing send queue.
		var duration time.Duration
		for index := range c.validators.Weights {
			if validator := chain.ValidatorIndex(index); !c.isActive(validator, c.round) && !c.graph.IsFaulty(validator) {
				duration += roundPerInactiveValidator
			}
		}
		minRound = max(minRound, duration)
	}
	if c.isCheckpointOverdue {
		return max(minRound, c.config.Timing.IdleRound)
	}
	return minRound
}

// getTimeout returns the wait for one leader.
func (c *Core) getTimeout() time.Duration {
	timing := &c.config.Timing
	timeout := max(2*c.config.Estimator.GetEstimate(), timing.MinTimeout) << c.getBackoffShift()
	return max(min(timeout, timing.MaxTimeout), 2*c.getMinRound())
}

// limitCongestion sets how far timeouts may raise the round estimate.
func (c *Core) limitCongestion() {
	oldTimeout, wasDoubted := c.getTimeout(), c.isCongestionDoubted
	c.isCongestionDoubted = c.config.Estimator.IsCongested() && c.IsDegraded()
	queueLimit := min(max(2*c.recentAnswerTimes[0], minCongestedRound), maxQueuedRound)
	retryLimit := congestedRoundPerValidator * time.Duration(c.validators.Len())
	if c.isCongestionDoubted {
		retryLimit = min(retryLimit, max(4*slices.Min(c.recentAnswerTimes[:]), retryLimit/6))
	}
	c.config.Estimator.SetCongestionLimit(max(queueLimit, retryLimit))
	// Every network looks degraded between the quorum of a full round and its last unit, so the change must be reversible.
	if wasDoubted || c.isCongestionDoubted {
		c.escalateAt += c.getTimeout() - oldTimeout
	}
}

// hasEnoughUnits reports whether to stop waiting for the units of round: a
// quorum has arrived, and so have all validators of the round before, or a grace
// period has passed. A one-level summit needs 83% of the weight in two
// successive rounds, so the wait is short once there is a margin above that.
func (c *Core) hasEnoughUnits(round chain.Round) bool {
	weight := c.sumWeightFrom(round, chain.PhaseProposal)
	if !c.validators.IsQuorum(weight) {
		return false
	}
	if !c.hasQuorum {
		c.hasQuorum, c.quorumAt = true, c.now
	}
	if weight >= c.sumExpectedWeight(round) {
		return true
	}
	grace := c.config.Estimator.GetEstimate() / 3
	if c.validators.ToPercent(weight) >= 88 {
		grace /= 4
	}
	return c.hasReached(c.quorumAt + min(grace, c.getTimeout()/4))
}

func (c *Core) sumExpectedWeight(round chain.Round) chain.Weight {
	if round > 0 {
		return c.sumWeightFrom(round-1, chain.PhaseProposal)
	}
	return c.sumActiveWeight(round)
}

// hasNothingToOrder reports whether no entry is pending and every block with content is certified.
func (c *Core) hasNothingToOrder() bool {
	return c.contentHeight <= c.certifiedHeight && !c.config.Host.HasPending()
}
