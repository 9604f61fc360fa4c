package replica

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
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

// runTasks starts the most urgent of tasks, and reports whether the core has got or will get a
// completion event. The core repeats the others.
func (r *Replica) runTasks(tasks *consensus.Tasks) bool {
	var unchecked []*payloadEntry
	hasProgress := false
	r.payloads.missing, r.payloads.missingParts = r.payloads.missing[:0], r.payloads.missingParts[:0]
	for _, block := range tasks.Payloads {
		if entry := r.acquirePayload(block); entry.needsCheck() {
			unchecked = append(unchecked, entry)
		} else if r.core.HandlePayload(block, entry.payload != nil) {
			hasProgress = true
		}
	}
	// Execution waits until the own unit has left, unless that unit needs its result.
	mayExecute := tasks.NeedsCommits || !tasks.IsBlocking
	switch {
	case len(unchecked) != 0:
		r.startPayloadChecks(unchecked)
	case hasProgress:
	case mayExecute && len(tasks.FinalBlocks) != 0:
		r.startExecution(tasks.FinalBlocks[0])
	case tasks.NeedsCommits && len(tasks.SpeculativeBlocks) != 0:
		r.startSpeculation(tasks.SpeculativeBlocks)
	case tasks.Build != nil:
		r.core.HandleBuiltPayload(*tasks.Build, r.buildPayload(tasks.Build))
	case r.core.IsCollecting():
		// A proposal attests nothing, so the leader speculates after its broadcast.
		r.preparePayload()
		return false
	case len(tasks.SpeculativeBlocks) != 0 && mayExecute && r.hasReached(r.jobs.speculateAt):
		r.startSpeculation(tasks.SpeculativeBlocks)
	default:
		return !tasks.IsBlocking && len(tasks.SpeculativeBlocks) == 0 && r.startPartCheck()
	}
	return true
}

func (r *Replica) startPayloadChecks(entries []*payloadEntry) {
	checks := make([]payloadCheck, len(entries))
	r.startJob(StageValidatePayload, func() {
		for index, entry := range entries {
			checks[index] = r.checkPayload(entry)
		}
	}, func() {
		// Validators that share the core are about to confirm the same block.
		r.jobs.speculateAt = r.now + r.estimator.GetEstimate()/4
		for _, check := range checks {
			r.completeCheck(check)
			r.core.HandlePayload(r.core.GetDAG().FindBlock(check.entry.header.ID), check.entry.payload != nil)
		}
	})
}

func (r *Replica) startExecution(block *dag.Block) {
	payload := r.payloads.entries[block.ID].payload
	var commit chain.Commit
	var err error
	r.startJob(StageExecute, func() { commit, err = r.executeBlock(block, payload) }, func() {
		r.recordFailure(err)
		if err == nil {
			r.releasePayloads(block.Height)
			r.core.HandleExecuted(block, commit)
		}
	})
}

func (r *Replica) startSpeculation(blocks []*dag.Block) {
	payloads := r.listUnexecutedPayloads(blocks[len(blocks)-1])
	var commits []chain.Commit
	var err error
	r.startJob(StageSpeculate, func() { commits, err = r.speculateBlocks(blocks, payloads) }, func() {
		r.recordFailure(err)
		for index := range commits {
			if !r.core.HasCommit(blocks[index]) {
				r.config.Listener.OnSpeculation(blocks[index].Header, payloads[index], r.core.FindProofCollector(blocks[index]))
			}
			r.core.HandleSpeculated(blocks[index], &commits[index])
			if proposer := blocks[index].Header.Proposer; payloads[index].IsVoid() && proposer != r.self && index == len(blocks)-1 {
				cause := fmt.Errorf("%w: block %d has a wrong signature", chain.ErrInvalid, blocks[index].Height)
				r.penalizePeer(transport.PeerID(proposer), cause)
			}
		}
		if len(commits) < len(blocks) {
			r.core.HandleSpeculated(blocks[len(commits)], nil)
		}
	})
}

// speculateBlocks returns the commits of blocks, up to the first that the application refuses.
func (r *Replica) speculateBlocks(blocks []*dag.Block, payloads []application.Payload) ([]chain.Commit, error) {
	var commits []chain.Commit
	for index, block := range blocks {
		commit, ok, err := r.config.Application.Speculate(block.Header, payloads[index])
		if err != nil {
			return nil, fmt.Errorf("execute block %d speculatively: %w", block.Height, err)
		}
		if !ok {
			break
		}
		commits = append(commits, commit)
	}
	return commits, nil
}

// recoverExecution executes the blocks that were final before the restart, from logged payloads.
func (r *Replica) recoverExecution() {
	for _, block := range r.core.ListReportedBlocks(r.config.Store.GetLastCommit(), &r.finalHeights) {
		if r.err != nil || !r.loadPayload(block) {
			return
		}
		_, err := r.executeBlock(block, r.payloads.entries[block.ID].payload)
		r.recordFailure(err)
		r.releasePayloads(block.Height)
	}
}

// executeBlock executes and stores the next final block.
func (r *Replica) executeBlock(block *dag.Block, payload application.Payload) (chain.Commit, error) {
	commit, err := executor.New(r.config.Application, r.config.Store).ExecuteBlock(block.Header, payload, nil)
	if err != nil {
		return commit, fmt.Errorf("execute block %d: %w", block.Height, err)
	}
	return commit, nil
}

// listUnexecutedPayloads returns the loaded payloads up to head, oldest first. It returns none if
// head is nil or does not extend the last executed block.
func (r *Replica) listUnexecutedPayloads(head *dag.Block) (payloads []application.Payload) {
	executed := r.config.Store.GetLastCommit()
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
	r.config.Application.PreparePayload(r.listPendingPayloads(r.core.GetHead(), 0))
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
	if r.hasForwardedEarly(forward) {
		return false
	}
	entries := r.collectForward(forward.Head, forward.Round)
	if r.streaming.leadRounds == 0 {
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
