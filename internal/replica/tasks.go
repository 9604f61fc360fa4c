package replica

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
)

// host implements consensus.Host.
type host struct{ *Replica }

// HasPending also counts the entries that BuildPayload has just taken from the pool.
func (h host) HasPending() bool {
	hasBuilt := h.built != nil && h.builtRound == h.core.GetRound() && len(h.built.GetBytes()) != 0
	return hasBuilt || h.config.Application.HasPending()
}

func (h host) IsConnected(validator chain.ValidatorIndex) bool { return h.isConnected(validator) }

// runTasks performs tasks and reports whether the core got a completion event.
func (r *Replica) runTasks(tasks *consensus.Tasks) (hasProgress bool) {
	for _, block := range tasks.Payloads {
		isNew := r.core.HandlePayload(block, r.loadPayload(block))
		hasProgress = hasProgress || isNew
	}
	switch {
	case len(tasks.FinalBlocks)+len(tasks.SpeculativeBlocks) == 0:
	case tasks.NeedsCommits || (!tasks.IsBlocking && !r.hasUnflushedUnit):
		r.executeBlocks(tasks)
		hasProgress = true
	default:
		// The own unit leaves first.
		r.deadline = r.now
	}
	if request := tasks.Build; request != nil {
		r.core.HandleBuiltPayload(*request, r.buildPayload(request))
		hasProgress = true
	}
	return hasProgress
}

// executeBlocks executes the final blocks of tasks, and then the speculative ones.
func (r *Replica) executeBlocks(tasks *consensus.Tasks) {
	for _, block := range tasks.FinalBlocks {
		commit := r.executeBlock(block)
		if r.err != nil {
			return
		}
		r.core.HandleExecuted(block, commit)
	}
	defer r.endStage(StageSpeculate, r.beginStage())
	for _, block := range tasks.SpeculativeBlocks {
		commit, ok, err := r.config.Application.Speculate(block.Header, r.payloads[block.ID].payload)
		if err != nil {
			r.recordFailure(fmt.Errorf("execute block %d speculatively: %w", block.Height, err))
		}
		if !ok {
			r.core.HandleSpeculated(block, nil)
			return
		}
		r.core.HandleSpeculated(block, &commit)
	}
}

// recoverExecution executes the blocks that were final before the restart, from logged payloads.
func (r *Replica) recoverExecution() {
	for _, block := range r.core.ListReportedBlocks(r.config.Store.GetLastCommit(), &r.finalHeights) {
		if r.err != nil || !r.loadPayload(block) {
			return
		}
		r.executeBlock(block)
	}
}

// executeBlock executes and stores the next final block, whose payload is loaded.
func (r *Replica) executeBlock(block *dag.Block) chain.Commit {
	defer r.endStage(StageExecute, r.beginStage())
	payload := r.payloads[block.ID].payload
	commit, err := executor.New(r.config.Application, r.config.Store).ExecuteBlock(block.Header, payload, nil)
	if err != nil {
		r.recordFailure(fmt.Errorf("execute block %d: %w", block.Height, err))
	}
	r.releasePayloads(block.Height)
	return commit
}

// listUnexecutedPayloads returns the loaded payloads up to head, oldest first. It returns none if
// head is nil or does not extend the last executed block.
func (r *Replica) listUnexecutedPayloads(head *dag.Block) (payloads []application.Payload) {
	executed := r.config.Store.GetLastCommit()
	if head == nil || head.GetAncestor(executed.Height).ID != executed.BlockID {
		return nil
	}
	for _, block := range head.ListAbove(executed.Height) {
		if entry := r.payloads[block.ID]; entry != nil && entry.payload != nil {
			payloads = append(payloads, entry.payload)
		}
	}
	return payloads
}

func (r *Replica) buildPayload(request *consensus.BuildRequest) []byte {
	defer r.endStage(StageBuildPayload, r.beginStage())
	payload, invalidForwarders := r.config.Application.BuildPayload(r.listUnexecutedPayloads(request.Parent))
	for _, peer := range invalidForwarders {
		r.penalizePeer(peer, fmt.Errorf("%w: forwarded entry with a bad signature", chain.ErrInvalid))
	}
	r.built, r.builtRound = payload, request.Round
	return payload.GetBytes()
}

func (r *Replica) forwardEntries(forward consensus.Forward) {
	defer r.endStage(StageForward, r.beginStage())
	entries := r.config.Application.CollectForward(r.listUnexecutedPayloads(forward.Head))
	if entries == nil {
		return
	}
	encoded := wire.Encode(r.era, &wire.Forward{Entries: entries})
	for _, leader := range forward.Leaders {
		r.sendEncoded(leader, encoded)
	}
	r.core.HandleForwarded(forward)
}
