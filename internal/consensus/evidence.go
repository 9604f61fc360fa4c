package consensus

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

const (
	// maxUnrecordedRounds limits the wait for a bundle that carries the evidence against a new equivocator.
	maxUnrecordedRounds = 3
	// maxUnrecordedPerMessage limits the evidence that one confirmation offers to a leader.
	maxUnrecordedPerMessage = 2
)

// unrecordedEvidence is a verified pair of conflicting headers that is not recorded yet.
//
// Recording evidence closes the equivocator's first chain. If each node did so
// at its own time, the bundle in flight would cite a unit that some of them can
// no longer accept without an endorsed tip. So a node cuts
// off the equivocator at once and passes the pair to the next leader, and all nodes
// record it at the same point of that leader's bundle. To the protocol this is
// evidence that arrived a few rounds later. For the same reason, a node that
// is fetching the era's units records it where the responses have it.
type unrecordedEvidence struct {
	evidence *chain.Evidence
	round    chain.Round
}

type evidenceState struct {
	unrecorded             []*unrecordedEvidence
	unrecordedEquivocators []chain.ValidatorIndex
	// accusedList lists the validators against which evidence is requested.
	accusedList []chain.ValidatorIndex
	// unblocked holds the pending units whose dependency has just arrived.
	unblocked []*admission.Pending
}

// isKnownEquivocator reports whether validator is banned or known to have equivocated.
func (c *Core) isKnownEquivocator(validator chain.ValidatorIndex) bool {
	return c.graph.IsFaulty(validator) || c.unrecorded[validator] != nil
}

// detectEquivocation compares header with the accepted and pending headers at its position.
func (c *Core) detectEquivocation(header *chain.Header, origin source) {
	if origin == sourceLog || c.isKnownEquivocator(header.Creator) {
		return
	}
	if units := c.graph.GetChain(header.Creator); int(header.Sequence) < len(units) {
		c.addUnrecordedEvidence(chain.NewEvidence(units[header.Sequence].Header, *header))
		return
	}
	for _, pending := range c.pending.GetCopies(header) {
		if pending.Candidate.Header.ID != header.ID {
			c.addUnrecordedEvidence(chain.NewEvidence(pending.Candidate.Header, *header))
			return
		}
	}
}

func (c *Core) addUnrecordedEvidence(evidence *chain.Evidence) {
	validator := evidence.GetValidator()
	if c.unrecorded[validator] != nil || c.forks.GetEquivocator(validator) != nil {
		return
	}
	c.unrecorded[validator] = &unrecordedEvidence{evidence, c.round}
	c.unrecordedEquivocators = append(c.unrecordedEquivocators, validator)
	if body := evidence.First.Body; body.Era == c.config.Start.Era && body.Phase == chain.PhaseProposal && body.Round <= c.round {
		c.repairRound = max(c.repairRound, body.Round+1)
	}
	c.output.NewEquivocators = append(c.output.NewEquivocators, validator)
	c.pending.RemoveMatching(func(pending *admission.Pending) bool { return pending.Peer == validator && !pending.IsBundled })
}

// recordEvidenceAgainst records the evidence against validator and reports whether any was unrecorded.
func (c *Core) recordEvidenceAgainst(validator chain.ValidatorIndex) bool {
	unrecorded := c.unrecorded[validator]
	if unrecorded == nil {
		return false
	}
	c.unrecorded[validator] = nil
	c.unrecordedEquivocators = slices.DeleteFunc(c.unrecordedEquivocators,
		func(other chain.ValidatorIndex) bool { return other == validator })
	c.forks.Record(unrecorded.evidence)
	c.output.Evidence = append(c.output.Evidence, unrecorded.evidence)
	c.unblocked = c.pending.TakeWaiters(c.unblocked, validator, dag.Faulty)
	if validator == c.config.Self {
		c.haltCore(fmt.Sprintf("this validator's key signed two units with one sequence in era %d",
			unrecorded.evidence.GetEra()))
	}
	return true
}

func (c *Core) recordEvidence(evidence *chain.Evidence) {
	c.addUnrecordedEvidence(evidence)
	c.recordEvidenceAgainst(evidence.GetValidator())
}

// receiveEarlyEvidence takes evidence that need not follow the equivocator's units, which a pulling node still lacks.
func (c *Core) receiveEarlyEvidence(evidence *chain.Evidence) {
	c.addUnrecordedEvidence(evidence)
	if !c.isPulling() {
		c.recordEvidenceAgainst(evidence.GetValidator())
	}
}

// recordOverdueEvidence records the evidence that has waited for at least roundCount rounds, unless the node is pulling.
func (c *Core) recordOverdueEvidence(roundCount chain.Round) {
	for _, validator := range slices.Clone(c.unrecordedEquivocators) {
		if c.unrecorded[validator].round+roundCount <= c.round && !c.isPulling() {
			c.recordEvidenceAgainst(validator)
		}
	}
	c.retryUnblocked()
}

func (c *Core) retryUnblocked() {
	for len(c.unblocked) != 0 {
		ready := c.unblocked
		c.unblocked = nil
		c.retryPending(ready)
	}
}

// listUnsharedEquivocators returns the recorded equivocators that the peers
// may not know: those that are not faulty in base, which may be nil.
func (c *Core) listUnsharedEquivocators(base *dag.Unit) []*admission.Equivocator {
	var equivocators []*admission.Equivocator
	for _, validator := range c.forks.ListEquivocators() {
		if !c.config.Start.Standings[validator].Banned && (base == nil || base.Panorama.GetEntries()[validator] != dag.Faulty) {
			equivocators = append(equivocators, c.forks.GetEquivocator(validator))
		}
	}
	return equivocators
}

// selectBlockEvidence returns records that neither a ban nor the chain of parent has yet.
func (c *Core) selectBlockEvidence(parent *dag.Block) []*chain.Evidence {
	equivocators := c.listUnsharedEquivocators(nil)
	for block := parent; len(equivocators) != 0 && block.Header != nil; block = block.Parent {
		for _, included := range block.Header.Evidence {
			equivocators = slices.DeleteFunc(equivocators, func(equivocator *admission.Equivocator) bool {
				return equivocator.Evidence.GetValidator() == included.GetValidator()
			})
		}
	}
	var records []*chain.Evidence
	for _, equivocator := range equivocators[:min(len(equivocators), chain.MaxBlockEvidence)] {
		records = append(records, equivocator.Evidence)
	}
	return records
}
