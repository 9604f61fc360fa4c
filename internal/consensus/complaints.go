package consensus

import (
	"cmp"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
)

// A payload is underfilled if it is smaller, by a factor of underfillFactor, than the median of the
// comparedBlockCount blocks before it, and that median is at least minComparedPayloadBytes.
const (
	underfillFactor         = 8
	comparedBlockCount      = 5
	minComparedPayloadBytes = 2 << 10
)

// A leader postpones an early era end until verdictRounds after a poor turn, by about maxVerdictWaitBlocks at most.
const verdictRounds, maxVerdictWaitBlocks = 6, 12

// leaseWaitBlocks is the number of blocks by which a block that is full of lease requests postpones an early era end.
const leaseWaitBlocks = 3

// turn is a round and a rank in its schedule.
type turn struct {
	round chain.Round
	rank  int
}

// A validator records the turns that it found poor, and reports them in its next block. What it
// finds poor is its own choice; the scoreboard only counts the reports.
type complaintState struct {
	// poorTurns has the turns of the last chain.MaxComplaintAge rounds.
	poorTurns []turn
	// scoreboard has scored the chain up to scoredBlock.
	scoreboard  *schedule.Scoreboard
	scoredBlock *dag.Block
}

// judgeTurns records the poor turns of the round that ends with the proposal of the leader of
// rank. A stall is no leader's fault.
func (c *Core) judgeTurns(proposal *dag.Unit, rank int, isLate bool) {
	c.poorTurns = slices.DeleteFunc(
		c.poorTurns,
		func(old turn) bool { return old.round+chain.MaxComplaintAge <= c.round },
	)
	if c.isStalled() {
		return
	}
	poorLeaders := c.leaders[:rank]
	lacksEntries := c.isUnderfilled(proposal) && !c.dropsAllEntries(proposal.Vote.Parent)
	// The leaders before a backup decide when each validator sends it its unit and its entries, so it is not at fault for missing ones.
	if rank == 0 && (isLate || lacksEntries || c.omitsUnits(proposal.Panorama)) {
		poorLeaders = c.leaders[:rank+1]
	}
	for _, leader := range poorLeaders {
		c.recordPoorTurn(c.round, leader)
	}
}

func (c *Core) recordPoorTurn(round chain.Round, leader chain.ValidatorIndex) {
	poor := turn{round, slices.Index(c.schedule.GetLeaders(round), leader)}
	if leader != c.config.Self && !slices.Contains(c.poorTurns, poor) {
		c.poorTurns = append(c.poorTurns, poor)
	}
}

// judgeOutcomes records the turn of block as poor if its execution has dropped every entry. A leader
// takes the entries of the parent as ordered, so it is not at fault if those were dropped too.
func (c *Core) judgeOutcomes(block *dag.Block) {
	if c.dropsAllEntries(block) && !c.dropsAllEntries(block.Parent) {
		c.recordPoorTurn(block.Header.Round, block.Header.Proposer)
	}
}

// dropsAllEntries reports whether block is known to have a payload but no outcomes.
func (c *Core) dropsAllEntries(block *dag.Block) bool {
	commit, isKnown := c.commits[block]
	return isKnown && block.Header != nil && block.Header.PayloadSize != 0 && commit.OutcomeCount == 0
}

func (c *Core) isUnderfilled(proposal *dag.Unit) bool {
	block := proposal.Vote
	if !proposal.Body.HasBlock {
		return false
	}
	sizes := c.listPayloadSizes(block.Parent)
	usualSize := computeMedian(sizes)
	return len(sizes) == comparedBlockCount && usualSize >= minComparedPayloadBytes &&
		block.Header.PayloadSize < usualSize/underfillFactor
}

// blamePredecessor records the turn before the own one as poor, because units are missing or late. Its leader
// may have withheld its proposal from too few validators for a verdict. The complaint counts only if
// the own turn is poor.
func (c *Core) blamePredecessor() {
	// After a witness step, the base is the own witness.
	for _, base := range []*dag.Unit{c.base, c.previousBase} {
		if base != nil && base.Body.GetSlot() == chain.NewSlot(c.round-1, chain.PhaseProposal) {
			c.recordPoorTurn(c.round-1, base.Creator)
		}
	}
}

// omitsUnits reports whether the units that are on time in panorama, which is that of a proposal of
// the current round, need more summit levels than those of a usual bundle.
func (c *Core) omitsUnits(panorama *dag.Panorama) bool {
	var weights []chain.Weight
	for _, earlier := range c.listRecentBundles(c.round - 1) {
		weights = append(weights, c.sumCollectedWeight(earlier.Body.Round, earlier.Panorama))
	}
	weight := c.sumCollectedWeight(c.round, panorama)
	return c.quorums.CountLevels(weight) > c.quorums.CountLevels(computeMedian(weights))
}

// sumCollectedWeight returns the weight that is on time in the panorama of a proposal of round.
func (c *Core) sumCollectedWeight(round chain.Round, panorama *dag.Panorama) (weight chain.Weight) {
	if panorama.MaxRound < round {
		return panorama.MaxRoundWeight
	}
	for index, validatorWeight := range c.validators.Weights {
		cited := c.graph.GetCited(panorama, chain.ValidatorIndex(index))
		if cited != nil && cited.Body.Round+1 >= round {
			weight += validatorWeight
		}
	}
	return weight
}

// computeMedian sorts values. It returns zero if there are none.
func computeMedian[T cmp.Ordered](values []T) (median T) {
	if len(values) == 0 {
		return median
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// listComplaints returns the complaints for an own block of round, the latest first.
func (c *Core) listComplaints(round chain.Round) (complaints []chain.Complaint) {
	for _, poor := range c.poorTurns {
		isInRange := poor.round < round && poor.round+chain.MaxComplaintAge >= round
		if c.config.Start.Rules >= chain.RulesVersion1 && isInRange {
			complaints = append(complaints, chain.NewComplaint(round-poor.round, poor.rank))
		}
	}
	slices.Sort(complaints)
	return complaints[:min(len(complaints), chain.MaxComplaints)]
}

// isVerdictPending reports whether an early era end with an own block on parent would leave a failed turn with
// too few reports. The wait also keeps the delays of that turn and of the era change from adding up.
func (c *Core) isVerdictPending(parent *dag.Block) bool {
	earlier := parent.GetAncestor(max(parent.Height, maxVerdictWaitBlocks) - maxVerdictWaitBlocks)
	if earlier.Header != nil && earlier.Leases.AllowsEraEnd(earlier.Header) {
		return false
	}
	return slices.Index(c.leaders, c.config.Self) != 0 || c.awaitsLeaseRequests(parent) ||
		slices.ContainsFunc(c.poorTurns, func(poor turn) bool { return poor.round+verdictRounds > c.round })
}

// awaitsLeaseRequests reports whether more requests are pending than a block on parent holds, or whether a recent block was full.
// Validators that have resumed their leases, and get no grant, must find a stall again in the next era.
func (c *Core) awaitsLeaseRequests(parent *dag.Block) bool {
	isFull := func(requests []*chain.LeaseRequest) bool { return len(requests) == chain.MaxBlockLeaseRequests }
	recent := parent.ListAbove(max(parent.Height, leaseWaitBlocks) - leaseWaitBlocks)
	return isFull(parent.Leases.SelectRequests(c.config.Host.ListLeaseRequests())) ||
		slices.ContainsFunc(recent, func(block *dag.Block) bool { return isFull(block.Header.LeaseRequests) })
}

// scoreChain brings the scoreboard to the chain that ends in head.
func (c *Core) scoreChain(head *dag.Block) {
	if c.scoreboard == nil || !head.Supports(c.scoredBlock) {
		c.scoreboard, c.scoredBlock = c.schedule.NewScoreboard(), c.graph.Genesis
	}
	for _, block := range head.ListAbove(c.scoredBlock.Height) {
		c.scoreboard.AddBlock(block.Header)
	}
	c.scoredBlock = head
}
