package consensus

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// attestationRounds is the number of rounds for which late confirmations can extend a summit proof.
const attestationRounds = 3

// attestationTally holds the confirmations of one proposal that have one attestation.
type attestationTally struct {
	// first is the first of these confirmations, and headers has all of them.
	first   *dag.Unit
	headers []*chain.Header
	weight  chain.Weight
	// lateHeaders are those of further confirmations that are not in the DAG. The log cannot name them, so only early proofs have them.
	lateHeaders []*chain.Header
	// reportedCounts has, by claim, the number of headers when its proof was last built.
	reportedCounts [chain.MaxLevelCount]int
	// examinedCounts is the same for buildEarlyProofs.
	examinedCounts [chain.MaxLevelCount]int
	// attestation is decoded once the tally is a quorum. It stays empty if it is malformed.
	attestation chain.Attestation
	// reportedThresholds has, by claim, the threshold of its last proof.
	reportedThresholds [chain.MaxLevelCount]chain.Percent
}

type attestationState struct {
	// attestationTallies is keyed by the panorama hash field. A validator adds at most one per round.
	attestationTallies map[chain.Hash]*attestationTally
	// lastTally saves the look-up for consecutive confirmations with one body.
	lastTally *attestationTally
	// attestedRound is the highest round of a tally.
	attestedRound chain.Round
	// quorumTallies lists the tallies that are a quorum together with their proposer, oldest first.
	quorumTallies []*attestationTally
	// earlyProofHeight is the height of the last early proof.
	earlyProofHeight chain.Height
}

// buildAttestation returns the attestation of this node's shared-body confirmation, given its
// proposal and its vote. It omits the claims that this node cannot sign.
func (c *Core) buildAttestation(proposal *dag.Unit, vote *dag.Block) []byte {
	var attestation chain.Attestation
	for _, claim := range c.detector.ListClaims(proposal) {
		block := c.graph.FindBlock(claim.BlockID)
		commit, isExecuted := c.commits[block]
		if isExecuted && (!claim.HasMember(c.config.Self) || c.hasUnbrokenSupport(block, proposal, vote)) {
			claim.CommitHash = commit.ComputeHash()
			attestation = append(attestation, claim)
		}
	}
	return attestation.Append(nil)
}

// hasUnbrokenSupport reports whether vote, and every own unit from the one that proposal cites,
// supports block.
func (c *Core) hasUnbrokenSupport(block *dag.Block, proposal *dag.Unit, vote *dag.Block) bool {
	units := c.graph.GetChain(c.config.Self)[proposal.Panorama.GetEntries()[c.config.Self]-1:]
	isDissenting := func(unit *dag.Unit) bool { return !unit.Vote.Supports(block) }
	return vote.Supports(block) && !slices.ContainsFunc(units, isDissenting)
}

// countAttestation adds unit to the tally of its attestation.
func (c *Core) countAttestation(unit *dag.Unit) {
	round := unit.Body.Round
	if len(unit.Attestation) == 0 || unit.IsFork || round+attestationRounds < c.attestedRound {
		return
	}
	if round > c.attestedRound {
		c.attestedRound = round
		c.pruneAttestations()
	}
	counted := c.lastTally
	if counted == nil || counted.first.Body != unit.Body {
		counted = c.attestationTallies[unit.Body.PanoramaHash]
	}
	if counted == nil {
		counted = &attestationTally{first: unit}
		c.attestationTallies[unit.Body.PanoramaHash] = counted
	}
	c.lastTally = counted
	proposerWeight := c.validators.Weights[unit.Proposal.Creator]
	isListed := counted.weight != 0 && c.validators.IsQuorum(counted.weight+proposerWeight)
	counted.headers = append(counted.headers, &unit.Header)
	counted.weight += c.validators.Weights[unit.Creator]
	counted.lateHeaders = slices.DeleteFunc(counted.lateHeaders, func(late *chain.Header) bool { return late.Creator == unit.Creator })
	if !isListed && c.validators.IsQuorum(counted.weight+proposerWeight) {
		c.quorumTallies = append(c.quorumTallies, counted)
		if attestation, err := chain.DecodeAttestation(counted.first.Attestation, c.validators); err == nil {
			counted.attestation = attestation
		}
	}
}

// countLateConfirmation takes an unsolicited unit that stays out of the DAG. If it has only missed this node's
// proposal, its header can complete an early proof a round before the next bundle does (journal/decisions/late-confirmations.md).
func (c *Core) countLateConfirmation(header *chain.Header) {
	counted, previous := c.attestationTallies[header.Body.PanoramaHash], c.graph.GetLatest(header.Creator)
	if counted == nil || counted.first.Body.Hash != header.Body.Hash || previous == nil {
		return
	}
	// A creator with a unit of this round in the DAG is counted already, or is the proposer.
	extendsChain := header.Previous == previous.ID && header.Sequence == previous.Sequence+1 && header.Body.Round > previous.Body.Round
	if extendsChain && !slices.ContainsFunc(counted.lateHeaders, func(late *chain.Header) bool { return late.Creator == header.Creator }) {
		counted.lateHeaders = append(counted.lateHeaders, new(*header))
	}
}

func (c *Core) pruneAttestations() {
	isOld := func(counted *attestationTally) bool {
		return counted.first.Body.Round+attestationRounds < c.attestedRound
	}
	for hash, counted := range c.attestationTallies {
		if isOld(counted) {
			delete(c.attestationTallies, hash)
		}
	}
	c.quorumTallies = slices.DeleteFunc(c.quorumTallies, isOld)
}

// findAttestedBlock returns the block of claim if this node has computed the same commit hash, and else nil.
func (c *Core) findAttestedBlock(claim *chain.Claim) *dag.Block {
	block := c.graph.FindBlock(claim.BlockID)
	if commit, isExecuted := c.commits[block]; !isExecuted || commit.ComputeHash() != claim.CommitHash {
		return nil
	}
	return block
}

// newSummitProof returns a proof that shares the headers of counted.
func (c *Core) newSummitProof(counted *attestationTally, block *dag.Block) *chain.SummitProof {
	return &chain.SummitProof{
		Commit: c.commits[block], PreviousEra: c.getCreditedEraEnd(), Attestation: counted.attestation,
		Proposal: &counted.first.Proposal.Header, Confirmations: counted.headers,
	}
}

// detachProof gives proof its own sorted list of confirmations.
func detachProof(proof *chain.SummitProof) *chain.SummitProof {
	proof.Confirmations = slices.Clone(proof.Confirmations)
	chain.SortByCreator(proof.Confirmations)
	return proof
}

// buildSummitProofs reports a proof for each claim whose threshold has grown and that names this
// node's own commit hash. Proofs never reach the detector.
func (c *Core) buildSummitProofs() {
	for _, counted := range c.quorumTallies {
		for index := range min(len(counted.attestation), chain.MaxLevelCount) {
			if counted.reportedCounts[index] == len(counted.headers) {
				continue
			}
			block := c.findAttestedBlock(&counted.attestation[index])
			if block == nil {
				continue
			}
			counted.reportedCounts[index] = len(counted.headers)
			if c.validators.IsQuorum(counted.weight) {
				c.raiseSigned(block)
			}
			proof := c.newSummitProof(counted, block)
			if threshold := proof.GetThreshold(c.validators); threshold > max(counted.reportedThresholds[index], c.getUnsafeThreshold()) {
				counted.reportedThresholds[index] = threshold
				c.output.SummitProofs = append(c.output.SummitProofs, detachProof(proof))
			}
		}
	}
}

// buildEarlyProofs runs before an Advance signs anything, so every own unit in its proofs is synced.
func (c *Core) buildEarlyProofs() {
	for _, counted := range c.quorumTallies {
		headerCount := len(counted.headers) + len(counted.lateHeaders)
		// Claims descend in height.
		for index := min(len(counted.attestation), chain.MaxLevelCount) - 1; index >= 0 && c.haltReason == ""; index-- {
			if counted.examinedCounts[index] == headerCount {
				continue
			}
			block := c.findAttestedBlock(&counted.attestation[index])
			if block == nil {
				continue
			}
			counted.examinedCounts[index] = headerCount
			if block.Height <= max(c.earlyProofHeight, c.lastCommit.Height) {
				continue
			}
			proof := c.newSummitProof(counted, block)
			if len(counted.lateHeaders) != 0 {
				proof.Confirmations = slices.Concat(counted.headers, counted.lateHeaders)
			}
			if threshold := proof.GetThreshold(c.validators); threshold >= chain.NetworkThreshold && threshold > c.getUnsafeThreshold() {
				c.output.EarlyProofs, c.earlyProofHeight = append(c.output.EarlyProofs, detachProof(proof)), block.Height
			}
		}
	}
}

// HasCommit reports whether the core has the result of a speculative or final execution of block.
func (c *Core) HasCommit(block *dag.Block) bool { return c.hasCommit(block) }

// HasCollected reports whether this node has an early proof as a collector of its confirmations, and so before the other nodes.
func (c *Core) HasCollected(proof *chain.SummitProof) bool {
	round := proof.Proposal.Body.Round + 1
	isOfPeer := func(proposal *dag.Unit) bool { return proposal.Creator != c.config.Self }
	return !slices.ContainsFunc(c.proposals[round], isOfPeer) && c.ExpectsBroadcast(round, c.config.Self)
}

// getCreditedEraEnd returns the end of the previous era, or nil if this era has no ban credit.
func (c *Core) getCreditedEraEnd() *chain.EraEnd {
	start := c.config.Start
	// Verifiers of version 2 refuse the one header that activates version 3, and accept those of later eras.
	if c.validators.GetBanCredit(start.Block) == 0 || (start.Rules == chain.RulesVersion3 && start.Block.ActivatesNextRules) {
		return nil
	}
	return &chain.EraEnd{Block: start.Block, CommitHash: start.Commit.ComputeHash()}
}
