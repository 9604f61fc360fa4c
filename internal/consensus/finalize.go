package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/finality"
)

const (
	// maxSummits is the number of recent summits that a new unit is compared with.
	maxSummits = 8
	// tallyDepth is the number of heights below the latest certificate whose certificates can still grow.
	tallyDepth = 2
	// A certificate needs units that name the same block, but a late validator names other blocks than the
	// punctual ones, and much later. So every validator names each block whose height is a multiple of
	// alignedHeightInterval, and their certificates can grow for alignedTallyDepth heights.
	alignedHeightInterval = 16
	alignedTallyDepth     = 256
	// maxCertificateLag is the number of rounds without a certificate after which late validators complete the earlier ones.
	maxCertificateLag = 3
)

// tally holds the first unit of each validator that names one finalized block and commit hash.
type tally struct {
	block      *dag.Block
	commitHash chain.Hash
	units      []*dag.Unit
	weight     chain.Weight
	// reportedThreshold is the threshold of the last certificate built from the tally.
	reportedThreshold chain.Percent
}

type finalityState struct {
	// mustDetect requests detection in the next Advance. hasNewUnits is set if it could find anything.
	mustDetect, hasNewUnits bool
	detectedAt              time.Duration
	// hasUnsyncedUnit is set from the signing of a unit to the end of that Advance.
	hasUnsyncedUnit bool
	// summits are at the network threshold, oldest first.
	summits []*finality.Summit
	// signed is the latest block for which a quorum has signed this node's commit hash, or nil.
	signed *dag.Block
	// isDiverged is set once the executed blocks contradict the network.
	isDiverged bool
	// hasExecutionFault is set if they do because a quorum computed another commit hash.
	hasExecutionFault bool

	tallies []*tally
	// mustCertify is set by a new quorum or commit, and cleared by buildCertificates.
	mustCertify bool
	// certifiedHeight is the highest certified block, and certifiedRound the round in which it was seen.
	certifiedHeight chain.Height
	certifiedRound  chain.Round
	// publishRound is the round whose proposal brings the certificate of the last block with content to everyone.
	publishRound chain.Round
	// contentHeight is the highest block with a payload or that ends the era.
	contentHeight chain.Height

	missedSummitState
}

// isTallyClosed reports whether block is too far below the latest certificate to gain signers.
func (c *Core) isTallyClosed(block *dag.Block) bool {
	if block.Height%alignedHeightInterval == 0 {
		return block.Height+alignedTallyDepth < c.certifiedHeight
	}
	return block.Height+tallyDepth < c.certifiedHeight
}

// countFinalized adds unit to the tally of the block that it names as finalized.
func (c *Core) countFinalized(unit *dag.Unit) {
	c.hasNewUnits = true
	c.countAttestation(unit)
	if header := unit.Vote.Header; unit.Body.HasBlock && (header.PayloadSize != 0 || header.IsLastOfEra()) {
		c.contentHeight = max(c.contentHeight, header.Height)
	}
	block := unit.Finalized
	if unit.IsFork || block == c.graph.Genesis || c.isTallyClosed(block) || repeatsCommit(unit) {
		return
	}
	index := len(c.tallies) - 1
	for index >= 0 && (c.tallies[index].block != block || c.tallies[index].commitHash != unit.Body.CommitHash) {
		index--
	}
	if index < 0 {
		index, c.tallies = len(c.tallies), append(c.tallies, &tally{block: block, commitHash: unit.Body.CommitHash})
	}
	counted := c.tallies[index]
	counted.units, counted.weight = append(counted.units, unit), counted.weight+c.validators.Weights[unit.Creator]
	if c.validators.IsQuorum(counted.weight) && block.Height > c.certifiedHeight {
		if c.contentHeight > c.certifiedHeight {
			c.publishRound = unit.Body.Round + 1
		}
		c.certifiedHeight, c.certifiedRound = block.Height, max(c.round, unit.Body.Round)
		c.pacemaker.RecordCertificate(c.certifiedRound)
		c.tallies = slices.DeleteFunc(c.tallies, func(old *tally) bool { return c.isTallyClosed(old.block) })
		c.mustDetect = c.mustDetect || c.isStalled()
		c.mustCertify = c.mustCertify || !block.IsLastOfEra()
	}
}

// repeatsCommit reports whether an earlier unit of the creator names the finalized block and the commit hash of unit.
func repeatsCommit(unit *dag.Unit) bool {
	for earlier := unit.PreviousUnit; earlier != nil && earlier.Finalized == unit.Finalized; earlier = earlier.PreviousUnit {
		if earlier.Body.CommitHash == unit.Body.CommitHash {
			return true
		}
	}
	return false
}

// advanceFinality detects finality after a bundle, a response or a round, not after every unit.
func (c *Core) advanceFinality() {
	if c.mustDetect || (c.isStalled() && c.hasNewUnits && c.hasReached(c.detectedAt+c.config.Timing.MinTimeout/2)) {
		c.detectFinality()
		return
	}
	c.requestFinalBlocks()
	if c.mustCertify && !c.isProposalImminent() {
		c.buildCertificates()
	}
}

// isProposalImminent reports whether this node is the first leader, has collected a certificate and waits only for
// further units. The sync of its proofs would then delay the round, so they share that of the proposal.
// Otherwise its clients do not wait for the proposal.
func (c *Core) isProposalImminent() bool {
	return c.isCollecting() && !c.hasTimedOut() && c.certifiedRound == c.round && !c.pacemaker.IsIdle() &&
		c.now >= c.pacemaker.GetEntryTime()+c.config.Timing.MinRound && c.head != nil && !c.head.IsLastOfEra()
}

// detectFinality waits for the next Advance if an own unit is not durable yet. A crash could
// lose that unit and with it the summit, but keep the executed block in the store.
func (c *Core) detectFinality() {
	c.mustDetect = c.hasUnsyncedUnit
	if c.hasUnsyncedUnit {
		c.output.Deadline = c.now
		return
	}
	if c.hasNewUnits {
		c.hasNewUnits, c.detectedAt = false, c.now
		c.addSummit(c.detector.Detect(chain.NetworkThreshold))
		c.detectMissedSummits()
		// A higher threshold is reported only with a certificate of that threshold, whose tally raises the latch.
		c.detector.DetectUpTo(chain.NetworkThreshold)
		for _, counted := range c.tallies {
			if threshold := c.validators.GetQuorumThreshold(counted.weight); threshold > counted.reportedThreshold {
				c.detector.RaiseThreshold(counted.block, threshold)
			}
		}
		c.appendLatchRecord()
	}
	c.requestFinalBlocks()
	c.buildCertificates()
}

// addSummit ignores nil.
func (c *Core) addSummit(summit *finality.Summit) {
	if summit != nil {
		c.summits = append(c.summits[max(0, len(c.summits)-maxSummits+1):], summit)
	}
}

// getUnsafeThreshold returns the highest threshold that known equivocation has reached.
func (c *Core) getUnsafeThreshold() chain.Percent {
	threshold := c.validators.ToPercent(c.graph.GetFaultyWeight())
	if conflict := c.detector.GetConflict(); conflict != nil {
		threshold = max(threshold, min(conflict.FirstThreshold, conflict.SecondThreshold))
	}
	return threshold
}

func (c *Core) haltOnDivergence(format string, arguments ...any) {
	c.isDiverged = true
	c.haltCore(fmt.Sprintf(format, arguments...))
}

// requestFinalBlocks checks the executed chain against the latches, and requests its extension.
func (c *Core) requestFinalBlocks() {
	c.resolveExecutedBlock()
	if c.executed == nil {
		return
	}
	if conflict := c.detector.GetConflict(); conflict != nil && min(conflict.FirstThreshold, conflict.SecondThreshold) >= chain.NetworkThreshold {
		c.haltOnDivergence("conflicting blocks %s and %s are both final at the network threshold", conflict.First.ID, conflict.Second.ID)
	}
	target := c.detector.GetFinalBlock(chain.NetworkThreshold)
	if !target.Supports(c.executed) && !c.executed.Supports(target) {
		c.haltOnDivergence("executed block %s conflicts with block %s, which is final at the network threshold", c.executed.ID, target.ID)
	}
	if own := c.config.Threshold; own < chain.NetworkThreshold && own > c.getUnsafeThreshold() && c.detector.GetFinalBlock(own).Supports(target) {
		target = c.detector.GetFinalBlock(own)
	}
	c.requestExecution(target)
}

// buildCertificates reports each certificate of an executed block whose threshold has grown.
func (c *Core) buildCertificates() {
	c.mustCertify = false
	c.buildSummitProofs()
	for _, counted := range c.tallies {
		threshold := c.validators.GetQuorumThreshold(counted.weight)
		commit, isExecuted := c.commits[counted.block]
		if threshold <= counted.reportedThreshold || !isExecuted {
			continue
		}
		if hash := commit.ComputeHash(); hash != counted.commitHash {
			c.hasExecutionFault = true
			c.haltOnDivergence("a quorum certified commit hash %s at height %d, but this node computed %s", counted.commitHash, commit.Height, hash)
			return
		}
		c.raiseSigned(counted.block)
		if c.executed == nil || !c.executed.Supports(counted.block) {
			continue
		}
		counted.reportedThreshold = threshold
		c.detector.RaiseThreshold(counted.block, threshold)
		c.appendLatchRecord()
		certificate := &chain.Certificate{Commit: commit, Headers: make([]*chain.Header, len(counted.units))}
		for index, unit := range counted.units {
			certificate.Headers[index] = &unit.Header
		}
		chain.SortByCreator(certificate.Headers)
		if counted.block.IsLastOfEra() {
			certificate = certificate.Clone()
			c.output.Checkpoint = &chain.Checkpoint{Block: counted.block.Header, Certificate: certificate}
		}
		c.output.Certificates = append(c.output.Certificates, certificate)
	}
}

// HasExecutionFault reports whether a quorum has certified another commit hash than this node's.
func (c *Core) HasExecutionFault() bool { return c.hasExecutionFault }

// raiseSigned records that a quorum has signed this node's commit hash of block.
func (c *Core) raiseSigned(block *dag.Block) {
	if c.signed == nil || !c.signed.Supports(block) {
		c.signed = block
	}
}

// chooseFinalized returns the highest block with a known commit that a unit with panorama
// may name as finalized. The panorama must cover the top level of a summit for
// it, or rule V3 could later force a vote that rule V4 forbids.
func (c *Core) chooseFinalized(panorama *dag.Panorama, previous, vote *dag.Block) *dag.Block {
	for _, summit := range slices.Backward(c.summits) {
		block := summit.Block.FindCommonAncestor(c.lastFinal)
		if c.hasCommit(block) && block.Supports(previous) && vote.Supports(block) && summit.IsCoveredBy(panorama) {
			return c.limitToAlignedHeight(previous, c.limitToIncompleteTally(previous, block))
		}
	}
	return previous
}

// limitToIncompleteTally returns block, unless certificates lag and most validators have named a lower one above previous.
// It then returns the highest such block. A quorum may need every honest validator, also one that has skipped a round.
func (c *Core) limitToIncompleteTally(previous, block *dag.Block) *dag.Block {
	if c.round <= c.certifiedRound+maxCertificateLag || block.IsLastOfEra() {
		return block
	}
	var highest *dag.Block
	for _, counted := range c.tallies {
		named := counted.block
		isIncomplete := named.Height > max(previous.Height, c.certifiedHeight) && 2*counted.weight > c.validators.TotalWeight
		if isIncomplete && block.Supports(named) && c.hasCommit(named) && (highest == nil || named.Height > highest.Height) {
			highest = named
		}
	}
	return cmp.Or(highest, block)
}

// limitToAlignedHeight returns the highest aligned ancestor of block above previous, or else block.
// It never delays the end of the era.
func (c *Core) limitToAlignedHeight(previous, block *dag.Block) *dag.Block {
	if height := block.Height - block.Height%alignedHeightInterval; height > previous.Height && !block.IsLastOfEra() {
		if aligned := block.GetAncestor(height); c.hasCommit(aligned) {
			return aligned
		}
	}
	return block
}

// RaiseFinalHeights adds to heights the blocks that may be reported once Tasks.FinalBlocks are executed.
// A quorum has signed this node's commit hash for them, so a local execution error reaches no client.
// A threshold that known equivocation has reached gains no blocks of its own.
func (c *Core) RaiseFinalHeights(heights *chain.FinalHeights) {
	if c.signed == nil || c.isDiverged {
		return
	}
	last, limit := c.graph.Genesis, c.signed.FindCommonAncestor(c.lastFinal)
	for threshold, floor := chain.MaxThreshold, c.getUnsafeThreshold(); threshold > floor; threshold-- {
		if block := c.detector.GetFinalBlock(threshold); block != last {
			last = block
			if reportable := block.FindCommonAncestor(limit); reportable != c.graph.Genesis {
				heights.RaiseHeight(reportable.Height, threshold)
			}
		}
	}
}
