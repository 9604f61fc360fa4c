package consensus

import "time"

// On sparse links, the pause between two polls doubles twice, up to maxSparsePollInterval or
// sparsePollIntervalPerValidator for each validator, because one peer may have to serve them all.
// A limit that followed the timeout would lengthen the rounds, and so the timeout.
const (
	maxSparsePollInterval          = 40 * time.Millisecond
	sparsePollIntervalPerValidator = time.Millisecond
)

// hasSparseLinks reports whether units must travel over several hops. The validator then:
//   - polls its peers throughout a round, and sends them its own units;
//   - accepts unsolicited units as a collector does, so that it can serve them;
//   - waits for a disconnected leader, whose proposal a poll can bring.
func (c *Core) hasSparseLinks() bool {
	return c.config.HasSparseLinks != nil && c.config.HasSparseLinks()
}

// acceptsUnsolicitedUnits reports whether such units enter the DAG at once.
func (c *Core) acceptsUnsolicitedUnits() bool { return c.isCollecting() || c.hasSparseLinks() }

// computePollInterval returns the pause after a response.
func (c *Core) computePollInterval() time.Duration {
	if _, awaitsVotes := c.findVoteHolder(); (c.hasSparseLinks() || awaitsVotes) && !c.isStalled() {
		limit := max(maxSparsePollInterval, time.Duration(c.validators.Len())*sparsePollIntervalPerValidator)
		return min(max(2*c.pollInterval, limit/4), limit)
	}
	return min(2*max(c.pollInterval, c.config.Peers.units.GetTimeout()), maxRequestBackoff)
}

// beginSparseRound starts the polls of a new round.
func (c *Core) beginSparseRound() {
	if c.hasSparseLinks() {
		c.beginPolls()
	}
}

func (c *Core) beginPolls() { c.pollAt, c.pollInterval, c.fetchAt = 0, 0, c.now }
