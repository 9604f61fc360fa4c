package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// host implements consensus.Host.
type host struct{ *Replica }

func (h host) GetWallTime() chain.Timestamp { return h.config.GetWallTime() }

func (h host) ListLeaseRequests() []*chain.LeaseRequest { return h.leaseRequests.pool.ListRequests() }

// HasPending also counts the entries that BuildPayload has just taken from the pool.
func (h host) HasPending() bool {
	hasBuilt := h.payloads.built != nil && h.payloads.builtRound == h.core.GetRound() && len(h.payloads.built.GetBytes()) != 0
	return hasBuilt || h.config.Application.HasPending()
}

func (h host) IsConnected(validator chain.ValidatorIndex) bool { return h.isConnected(validator) }

// runTasks starts what it can of tasks, most urgent first. The core repeats the others. It returns true if the
// core has got a completion event, or if a disk job has started.
func (r *Replica) runTasks(tasks *consensus.Tasks) bool {
	if r.acquirePayloads(tasks.Payloads, tasks.FinalBlocks) {
		return true
	}
	r.queuePartChecks()
	// Work that pauses the core waits until the own unit has left, unless that unit needs its result.
	stages, mayPauseCore := &r.stages, tasks.NeedsCommits || !tasks.IsBlocking
	if len(tasks.FinalBlocks) != 0 && !stages.isExecuting() && (mayPauseCore || stages.areConcurrent) {
		r.startExecution(tasks.FinalBlocks[0])
	}
	if r.err != nil || (r.isSpeculationDue(tasks) && r.startSpeculation(tasks.SpeculativeBlocks)) {
		return true
	}
	switch {
	case stages.unstored != nil && mayPauseCore:
		r.storeExecutedBlock(r.startJob)
	case stages.verify.hasJob(StageValidatePayload), tasks.NeedsCommits && stages.hasBlockJobs(), tasks.Build != nil && r.hasLatePartCheck(tasks.Build.Round):
		return false
	case tasks.Build != nil:
		r.core.HandleBuiltPayload(*tasks.Build, r.buildPayload(tasks.Build))
	case r.core.IsCollecting() && r.startPartCheck():
	case r.core.IsCollecting():
		r.preparePayload()
		return false
	default:
		return !tasks.IsBlocking && (len(tasks.SpeculativeBlocks) == 0 || stages.execute.hasJob(StageSpeculate)) && r.startPartCheck()
	}
	return true
}

// maxDecodedAheadBytes limits the payloads that a lagging node decodes before it executes them. Decoded, they take four times their size.
const maxDecodedAheadBytes = 3 << 20

// acquirePayloads checks or fetches the payloads of blocks, and reports whether the core has got news of one.
// To the core, a payload beyond maxDecodedAheadBytes is missing until earlier ones are ready or, if they are finalBlocks, executed.
func (r *Replica) acquirePayloads(blocks, finalBlocks []*dag.Block) (hasProgress bool) {
	var unchecked []*payloadEntry
	decodedBytes := 0
	for _, block := range finalBlocks {
		decodedBytes += int(block.Header.PayloadSize)
	}
	// aheadBytes has, for each of blocks, the size of the payloads that are decoded or must be once its own is.
	aheadBytes := map[*dag.Block]int{}
	r.payloads.missing, r.payloads.missingParts = r.payloads.missing[:0], r.payloads.missingParts[:0]
	for _, block := range blocks {
		parentBytes, isParentListed := aheadBytes[block.Parent]
		aheadBytes[block] = max(parentBytes, decodedBytes) + int(block.Header.PayloadSize)
		isPostponed := (isParentListed || len(blocks) > 1 && decodedBytes != 0) && aheadBytes[block] > maxDecodedAheadBytes
		switch entry := r.acquirePayload(block); {
		case !entry.needsCheck() || isPostponed:
			hasProgress = r.core.HandlePayload(block, entry.payload != nil) || hasProgress
		case entry.encoded != nil || !entry.citation.hasPartJob():
			unchecked = append(unchecked, entry)
		}
	}
	return (len(unchecked) != 0 && !r.stages.verify.hasJob(StageValidatePayload) && r.startPayloadChecks(unchecked)) || hasProgress
}

func (r *Replica) isSpeculationDue(tasks *consensus.Tasks) bool {
	// A concurrent speculation may follow the one final block that is in the queue already.
	followsFinalBlocks := len(tasks.FinalBlocks) == 0 || (len(tasks.FinalBlocks) == 1 && r.stages.areConcurrent)
	switch {
	case len(tasks.SpeculativeBlocks) == 0 || !followsFinalBlocks || r.stages.execute.hasJob(StageSpeculate):
		return false
	case tasks.NeedsCommits:
		return true
	case tasks.Build != nil || r.core.IsCollecting():
		// A proposal attests nothing, so the leader speculates after its broadcast, and builds with every processor.
		return false
	default:
		return (r.stages.areConcurrent || !tasks.IsBlocking) && r.hasReached(r.stages.speculateAt)
	}
}

// computeSpeculationDelay returns the time in which the validators that share a core confirm the same block. That is a smaller
// part of a round under a load, when a longer delay would leave the slowest machines idle (journal/decisions/saturated-rounds.md).
func (r *Replica) computeSpeculationDelay() time.Duration {
	const minLoadedDelay = 25 * time.Millisecond
	estimate := r.estimator.GetEstimate()
	if r.core.IsLoaded() {
		return min(estimate/4, max(estimate/12, minLoadedDelay))
	}
	return estimate / 4
}

func (r *Replica) startPayloadChecks(entries []*payloadEntry) (hasCompleted bool) {
	runChecks, checks := make([]func() payloadCheck, len(entries)), make([]payloadCheck, len(entries))
	for index, entry := range entries {
		runChecks[index] = r.prepareCheck(entry)
	}
	return r.queueJob(&r.stages.verify, StageValidatePayload, nil, func() {
		for index, runCheck := range runChecks {
			checks[index] = runCheck()
		}
	}, func() {
		r.stages.speculateAt = r.now + r.computeSpeculationDelay()
		for _, check := range checks {
			// Meanwhile another block may have become final at this height, or the whole payload may have replaced the parts.
			if entry := check.entry; entry.needsCheck() && check.isJoin == (entry.encoded == nil) && r.payloads.entries[entry.header.ID] == entry {
				r.completeCheck(check)
				r.core.HandlePayload(r.core.GetDAG().FindBlock(entry.header.ID), entry.payload != nil)
			}
		}
	})
}

// startExecution sets r.stages.unstored in its completion. A validator that is behind executes a block
// that catch-up has proven as catch-up does, since with the signature checks it would not gain on a saturated chain.
func (r *Replica) startExecution(block *dag.Block) {
	entry, state := r.payloads.entries[block.ID], r.config.Application
	payload, certified := entry.payload, r.catchUp.FindCommit(block.Header)
	var record *blockstore.Record
	var err error
	r.queueJob(&r.stages.execute, StageExecute, []*payloadEntry{entry}, func() { record, err = executor.ApplyBlock(state, block.Header, payload, certified) }, func() {
		if err != nil {
			r.recordFailure(fmt.Errorf("execute block %d: %w", block.Height, err))
			return
		}
		state.PublishExecution(&record.Commit, payload, record.Outcomes)
		r.stages.unstored = &executedBlock{block, record}
	})
}

// storeExecutedBlock passes the storing of r.stages.unstored to runDiskJob.
func (r *Replica) storeExecutedBlock(runDiskJob func(stage Stage, work, complete func())) {
	executed := r.stages.unstored
	var err error
	runDiskJob(StageStore, func() { err = r.config.Store.Append(executed.record) }, func() {
		if r.stages.unstored = nil; err != nil {
			r.recordFailure(fmt.Errorf("store block %d: %w", executed.block.Height, err))
			return
		}
		r.releasePayloads(executed.block.Height)
		r.core.HandleExecuted(executed.block, executed.record.Commit)
	})
}

// speculatedBlock has what the job of a speculation needs of the core.
type speculatedBlock struct {
	header  *chain.Block
	payload application.Payload
	isNew   bool
}

func (r *Replica) startSpeculation(blocks []*dag.Block) (hasCompleted bool) {
	entries, inputs := make([]*payloadEntry, len(blocks)), make([]speculatedBlock, len(blocks))
	for index, block := range blocks {
		entry := r.payloads.entries[block.ID]
		entries[index], inputs[index] = entry, speculatedBlock{block.Header, entry.payload, !r.core.HasCommit(block)}
		r.startSignatureCheck(entry)
	}
	var commits []chain.Commit
	var err error
	return r.queueJob(&r.stages.execute, StageSpeculate, entries, func() { commits, err = r.speculateBlocks(inputs) }, func() {
		r.recordFailure(err)
		for index := range commits {
			r.markMilestone(MilestoneSpeculated, inputs[index].header.Round, int(blocks[index].Height))
			r.core.HandleSpeculated(blocks[index], &commits[index])
			if proposer := blocks[index].Header.Proposer; inputs[index].payload.IsVoid() && proposer != r.self && index == len(blocks)-1 {
				cause := fmt.Errorf("%w: block %d has a wrong signature", chain.ErrInvalid, blocks[index].Height)
				r.penalizePeer(transport.PeerID(proposer), cause)
			}
		}
		if len(commits) < len(blocks) {
			r.core.HandleSpeculated(blocks[len(commits)], nil)
		}
	})
}

// startSignatureCheck lets the other processors check the signatures while the speculation reads the accounts.
// The bound on the queue also keeps a backlog from delaying the next payload.
func (r *Replica) startSignatureCheck(entry *payloadEntry) {
	stages, payload := &r.stages, entry.payload
	if stages.areConcurrent && !entry.hasSignatureJob && len(entry.encoded) != 0 && len(stages.verify.jobs) < maxVerifyJobs {
		entry.hasSignatureJob = true
		r.queueJob(&stages.verify, StageVerifyPayload, []*payloadEntry{entry}, func() { r.config.Application.CheckSignatures(payload) }, func() {})
	}
}

// speculateBlocks returns the commits of blocks, up to the first that the application refuses.
func (r *Replica) speculateBlocks(blocks []speculatedBlock) ([]chain.Commit, error) {
	var commits []chain.Commit
	for _, block := range blocks {
		commit, ok, err := r.config.Application.Speculate(block.header, block.payload)
		if err != nil {
			return nil, fmt.Errorf("execute block %d speculatively: %w", block.header.Height, err)
		}
		if !ok {
			break
		}
		if commits = append(commits, commit); block.isNew {
			r.config.Listener.OnSpeculation(block.header, block.payload)
		}
	}
	return commits, nil
}

// recoverExecution executes the blocks that were final before the restart, from logged payloads.
func (r *Replica) recoverExecution() {
	for _, block := range r.core.ListReportedBlocks(r.config.Store.GetLastCommit(), &r.finalHeights) {
		if r.err != nil || !r.loadPayload(block) {
			return
		}
		payload := r.payloads.entries[block.ID].payload
		// Such a block was never reported, and catch-up may bring its certified commit.
		if block.Height > r.finalHeights[1] && payload.HasAmbiguousVerdict(block.Header.Rules) {
			return
		}
		if _, err := r.getExecutor().ExecuteBlock(block.Header, payload, nil); err != nil {
			r.recordFailure(fmt.Errorf("execute block %d: %w", block.Height, err))
		}
		r.releasePayloads(block.Height)
	}
}

// listUnexecutedPayloads returns the loaded payloads up to head, oldest first. It returns none if
// head is nil or does not extend the last executed block.
func (r *Replica) listUnexecutedPayloads(head *dag.Block) (payloads []application.Payload) {
	executed := r.getExecutedCommit()
	if head == nil || head.GetAncestor(executed.Height).ID != executed.BlockID {
		return nil
	}
	for _, block := range head.ListAbove(executed.Height) {
		if entry := r.payloads.entries[block.ID]; entry != nil && entry.payload != nil {
			payloads = append(payloads, entry.payload)
		}
	}
	return payloads
}

// listEffectivePayloads omits the void payloads, whose entries are still to be ordered.
func (r *Replica) listEffectivePayloads(head *dag.Block) []application.Payload {
	return slices.DeleteFunc(r.listUnexecutedPayloads(head), application.Payload.IsVoid)
}

func (r *Replica) preparePayload() {
	defer r.endStage(StagePreparePayload, r.beginStage())
	r.config.Application.PreparePayload(r.listPendingPayloads(r.core.GetHead()))
}

func (r *Replica) buildPayload(request *consensus.BuildRequest) []byte {
	defer r.endStage(StageBuildPayload, r.beginStage())
	maxBytes := r.limitPayloadToUplink(request.MaxBytes)
	if maxBytes == 0 {
		// An empty byte string is a valid payload by contract.
		payload, err := r.config.Application.DecodePayload(nil)
		r.recordFailure(err)
		r.payloads.built, r.payloads.builtRound = payload, request.Round
		return nil
	}
	r.payloads.built, r.payloads.builtRound = r.buildWithParts(request, maxBytes), request.Round
	return r.payloads.built.GetBytes()
}

// buildFromPool empties the pool's inbox into a payload that follows pending.
func (r *Replica) buildFromPool(pending []application.Payload, maxBytes int) application.Payload {
	payload, invalidForwarders := r.config.Application.BuildPayload(pending, maxBytes)
	for _, peer := range invalidForwarders {
		r.penalizePeer(peer, fmt.Errorf("%w: forwarded entry with a bad signature", chain.ErrInvalid))
	}
	return payload
}

func (r *Replica) forwardEntries(forward consensus.Forward) (hasSent bool) {
	defer r.endStage(StageForward, r.beginStage())
	if r.sendPartReceipt(forward); r.hasForwardedEarly(forward) {
		return false
	}
	entries := r.collectForward(forward.Head, forward.Round)
	if !r.streaming.isActive {
		r.scheduleTopUps(forward)
	}
	if entries == nil {
		return false
	}
	encoded := wire.Encode(r.era, &wire.Forward{Entries: entries})
	r.sendRoundMessage(encoded, forward.Leaders...)
	r.core.HandleForwarded(forward)
	return true
}
