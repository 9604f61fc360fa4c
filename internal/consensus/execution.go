package consensus

import (
	"cmp"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// These limit the payloads that are requested or held, from the first missing one on.
const (
	maxLookaheadBlocks = 16
	maxLookaheadBytes  = 32 << 20
)

// Tasks is the work on payloads that the core needs from its caller. Every Output repeats the
// tasks that are still needed, so the caller may postpone or drop any of them.
type Tasks struct {
	// Payloads lists the blocks whose payloads are to be validated and logged, or else fetched.
	// The completion event is HandlePayload.
	Payloads []*dag.Block
	// Build, unless nil, requests the payload of a new block. The event is HandleBuiltPayload.
	Build *BuildRequest
	// FinalBlocks are to be executed in order, once the log is synced if Output.MustSync is set.
	// The event is HandleExecuted.
	FinalBlocks []*dag.Block
	// SpeculativeBlocks extend FinalBlocks, or else the last executed block. They are to be executed
	// in order without any lasting effect. The event is HandleSpeculated.
	SpeculativeBlocks []*dag.Block
	// IsBlocking is set if the round cannot continue before Payloads and Build are complete, and
	// NeedsCommits if it waits for FinalBlocks and SpeculativeBlocks too.
	IsBlocking, NeedsCommits bool
}

// BuildRequest identifies the block for which a payload is needed.
type BuildRequest struct {
	Round  chain.Round
	Parent *dag.Block
	// MaxBytes limits the size of the payload.
	MaxBytes int
}

// payloadStatus is the caller's last response to a request for a block's payload.
type payloadStatus uint8

const (
	payloadUnknown payloadStatus = iota
	payloadMissing
	payloadReady
)

type executionState struct {
	// payloads has no entries for executed blocks.
	payloads map[*dag.Block]payloadStatus
	// builtPayload is the response to builtFor.
	builtFor     BuildRequest
	builtPayload []byte
	// lastCommit belongs to the last executed block, and executed is that block
	// once the DAG has it. Catch-up may have executed blocks whose units are still missing.
	lastCommit chain.Commit
	executed   *dag.Block
	// lastFinal is the last of Tasks.FinalBlocks, or else executed.
	lastFinal *dag.Block
	// commits holds the results of execution, speculative or not.
	commits map[*dag.Block]chain.Commit
	// awaitedBlock is the block for whose commit the current Advance waits, or nil.
	awaitedBlock *dag.Block
	// isSpeculationPaused is set from a refused speculation to the next execution.
	isSpeculationPaused bool
}

// HandlePayload completes an entry of Tasks.Payloads. isReady is set if the payload is valid and
// logged. It reports whether that is new to the core, in which case Advance is due.
func (c *Core) HandlePayload(block *dag.Block, isReady bool) bool {
	previous := c.payloads[block]
	c.payloads[block] = payloadMissing
	if isReady {
		c.payloads[block] = payloadReady
	}
	return c.payloads[block] != previous
}

// HandleBuiltPayload completes Tasks.Build. If the payload then appears in Output.Proposals, the
// caller logs it before the records of that Output.
func (c *Core) HandleBuiltPayload(request BuildRequest, payload []byte) {
	c.builtFor, c.builtPayload = request, payload
}

// HandleExecuted completes the first entry of Tasks.FinalBlocks.
func (c *Core) HandleExecuted(block *dag.Block, commit chain.Commit) {
	if block.Parent != c.executed {
		panic("executed block does not extend the last executed block")
	}
	c.executed, c.lastCommit, c.commits[block] = block, commit, commit
	c.mustCertify, c.isSpeculationPaused = true, false
	delete(c.payloads, block)
	c.judgeOutcomes(block)
}

// HandleSpeculated completes an entry of Tasks.SpeculativeBlocks. commit is nil if the application
// cannot compute it before it has executed another final block.
func (c *Core) HandleSpeculated(block *dag.Block, commit *chain.Commit) {
	if commit == nil {
		c.isSpeculationPaused = true
	} else {
		c.commits[block] = *commit
		c.judgeOutcomes(block)
	}
}

// requirePayloads requests the missing payloads up to block, oldest first, and returns true if
// there are none. The round waits for the caller's first response for each.
func (c *Core) requirePayloads(block *dag.Block) bool {
	if c.executed == nil {
		return false
	}
	blockCount, byteCount := 0, 0
	for _, unexecuted := range block.ListAbove(block.FindCommonAncestor(c.executed).Height) {
		status := c.payloads[unexecuted]
		if status == payloadReady && blockCount == 0 {
			continue
		}
		blockCount++
		byteCount += int(unexecuted.Header.PayloadSize)
		if blockCount > maxLookaheadBlocks || byteCount > maxLookaheadBytes {
			break
		}
		if status != payloadReady && !slices.Contains(c.output.Payloads, unexecuted) {
			c.output.Payloads = append(c.output.Payloads, unexecuted)
			c.output.IsBlocking = c.output.IsBlocking || status == payloadUnknown
		}
	}
	return blockCount == 0
}

// takeBuiltPayload returns the payload for a new block, or else requests it.
func (c *Core) takeBuiltPayload(request BuildRequest) (payload []byte, isBuilt bool) {
	if c.builtFor != request {
		c.output.Build, c.output.IsBlocking = &request, true
		return nil, false
	}
	payload = c.builtPayload
	c.builtFor, c.builtPayload = BuildRequest{}, nil
	return payload, true
}

// resolveExecutedBlock sets c.executed once the DAG has the block of c.lastCommit.
func (c *Core) resolveExecutedBlock() {
	if c.executed != nil && c.executed.ID == c.lastCommit.BlockID {
		return
	}
	c.executed = c.graph.FindBlock(c.lastCommit.BlockID)
	if c.executed != nil {
		c.commits[c.executed], c.mustCertify = c.lastCommit, true
	}
}

// requestExecution sets Tasks.FinalBlocks to the blocks up to target whose payloads are ready.
func (c *Core) requestExecution(target *dag.Block) {
	c.output.FinalBlocks, c.lastFinal = nil, c.executed
	if c.isDiverged || target == c.executed || !target.Supports(c.executed) {
		return
	}
	c.requirePayloads(target)
	for _, block := range c.listUnexecuted(target) {
		if c.payloads[block] != payloadReady {
			break
		}
		c.output.FinalBlocks, c.lastFinal = append(c.output.FinalBlocks, block), block
		// The next unit names the commit hash of the block.
		if !c.hasCommit(block) || block.IsLastOfEra() {
			c.output.IsBlocking, c.output.NeedsCommits = true, true
		}
	}
}

// GetHead returns the block that the node last voted for or followed, or nil.
func (c *Core) GetHead() *dag.Block { return c.head }

// IsCollecting reports whether the node collects units or entries for its next proposal.
func (c *Core) IsCollecting() bool { return c.isCollecting() || c.LeadsNextEra() }

// IsCollectingUnits is IsCollecting without the first leader of the next era.
func (c *Core) IsCollectingUnits() bool { return c.isCollecting() }

func (c *Core) hasCommit(block *dag.Block) bool {
	_, found := c.commits[block]
	return found
}

// listSpeculativeBlocks returns the blocks from c.lastFinal, exclusive, to target, which may be nil.
// It returns none unless the commit of target is unknown and can be computed.
func (c *Core) listSpeculativeBlocks(target *dag.Block) []*dag.Block {
	if target == nil || c.executed == nil || c.isDiverged || c.isSpeculationPaused || c.hasCommit(target) {
		return nil
	}
	blocks := target.ListAbove(c.lastFinal.Height)
	isMissing := func(block *dag.Block) bool { return c.payloads[block] != payloadReady }
	if !target.Supports(c.lastFinal) || slices.ContainsFunc(blocks, isMissing) {
		return nil
	}
	return blocks
}

// requireCommit makes the round wait for the speculative execution of block, if that is possible.
func (c *Core) requireCommit(block *dag.Block) {
	if len(c.listSpeculativeBlocks(block)) != 0 {
		c.awaitedBlock, c.output.IsBlocking, c.output.NeedsCommits = block, true, true
	}
}

// finishTasks sets Tasks.SpeculativeBlocks at the end of an Advance, when Tasks.FinalBlocks can no
// longer change. A blocked round is due again at once, so it cannot outlive its tasks.
func (c *Core) finishTasks() {
	c.output.SpeculativeBlocks = c.listSpeculativeBlocks(cmp.Or(c.awaitedBlock, c.head))
	c.awaitedBlock = nil
	if c.output.IsBlocking {
		c.output.Deadline = c.now
	}
}

// listUnexecuted returns the blocks up to head, which may be nil, that extend the executed chain.
func (c *Core) listUnexecuted(head *dag.Block) []*dag.Block {
	if head == nil || c.executed == nil || !head.Supports(c.executed) {
		return nil
	}
	return head.ListAbove(c.executed.Height)
}

// ListReportedBlocks returns, oldest first, the blocks above executed that the replayed records
// latch. They may have been reported before the restart, so the caller executes them before Begin.
func (c *Core) ListReportedBlocks(executed chain.Commit, reported *chain.FinalHeights) []*dag.Block {
	target := c.detector.GetFinalBlock(chain.NetworkThreshold)
	// Evidence that reached the node's own threshold later does not retract what it reported at it.
	own := c.detector.GetFinalBlock(c.config.Threshold).GetAncestor(reported[c.config.Threshold])
	if !target.Supports(own) {
		target = own
	}
	if target.GetAncestor(executed.Height).ID != executed.BlockID {
		return nil
	}
	return target.ListAbove(executed.Height)
}
