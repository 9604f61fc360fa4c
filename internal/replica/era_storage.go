package replica

import (
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
)

const (
	// Steps 3 and 4 each fall in one of staggeredRounds rounds from firstStaggeredRound on, by the validator's index.
	// The earlier rounds prove the entries that have waited for the era.
	firstStaggeredRound, staggeredRounds = 4, 12
	// maxStorageDelay limits the wait for those rounds.
	maxStorageDelay = time.Second
	// From urgentCompactionBytes on, step 4 does not wait for its round.
	urgentCompactionBytes = 1 << 20
)

// All validators change the era at once, so a round would wait for each sync that they all perform. Only step 2 precedes the first unit,
// and the slow steps 3 and 4 delay too few validators in any round to matter (journal/decisions/era-handover.md):
//  1. The store syncs the era's blocks once it has the last one, a round before the checkpoint.
//  2. One batch supersedes the log. It then has the checkpoint, and no longer the payloads of those blocks.
//  3. The store saves the checkpoint. After a crash, restoreCheckpoint does that.
//  4. The log is compacted.
type eraStorageState struct {
	// syncedHeight is the last block that step 1 has made durable.
	syncedHeight chain.Height
	// finishBy is the latest time of steps 3 and 4.
	finishBy time.Duration
}

// advanceEraStorage starts step 1, 3 or 4 as a job if it is due. The core has no urgent task.
func (r *Replica) advanceEraStorage() {
	head, lastCommit, compactableBytes := r.core.GetHead(), r.config.Store.GetLastCommit(), r.log.CountCompactableBytes()
	var err error
	switch {
	case r.mustSaveCheckpoint() && r.isStorageStepDue(0):
		checkpoint := r.checkpoint
		r.startJob(StageSync, func() { err = r.config.Store.SaveCheckpoint(checkpoint) }, func() { r.completeSave(checkpoint, err) })
	case compactableBytes >= urgentCompactionBytes || (compactableBytes != 0 && r.isStorageStepDue(staggeredRounds/2)):
		r.startJob(StageSync, func() { err = r.log.Compact() }, func() {
			r.recordFailure(err)
			r.logBytes.Store(r.log.GetSize())
		})
	case head != nil && head.IsLastOfEra() && head.ID == lastCommit.BlockID && r.eraChange.storage.syncedHeight < head.Height && !r.core.IsCollectingUnits():
		r.startStoreSync(func() {})
	}
}

// isStorageStepDue reports whether this validator's round, shifted by offset, has begun, and no other validator waits for it.
func (r *Replica) isStorageStepDue(offset chain.Round) bool {
	isInRound := r.core.GetRound() >= firstStaggeredRound+(chain.Round(r.self)+offset)%staggeredRounds
	return (isInRound && r.core.GetUrgency() == consensus.UrgencyNone) || r.hasReached(r.eraChange.storage.finishBy)
}

// startEraLog is step 2. previous is the core that has completed the checkpoint, or nil.
func (r *Replica) startEraLog(previous *consensus.Core) {
	if previous != nil {
		r.replaceLogRecords((*wal.Log).Supersede)
	} else {
		r.rewriteLog()
	}
}

// startStoreSync makes the executed blocks durable, and then calls complete unless that has failed.
func (r *Replica) startStoreSync(complete func()) {
	height := r.config.Store.GetLastCommit().Height
	if r.eraChange.storage.syncedHeight == height {
		complete()
		return
	}
	var err error
	r.startJob(StageSync, func() { err = r.config.Store.Sync() }, func() {
		if err != nil {
			r.recordFailure(fmt.Errorf("sync the block store: %w", err))
			return
		}
		r.eraChange.storage.syncedHeight = height
		complete()
	})
}

// mustSaveCheckpoint reports whether the store lacks the log's checkpoint, and is not below it.
func (r *Replica) mustSaveCheckpoint() bool {
	return r.getStoreEra() < getEraAfter(r.checkpoint) && r.checkpoint.Block.Height <= r.config.Store.GetLastCommit().Height
}

// restoreCheckpoint is step 3 on the replica's goroutine.
func (r *Replica) restoreCheckpoint() {
	if r.mustSaveCheckpoint() {
		r.completeSave(r.checkpoint, r.config.Store.SaveCheckpoint(r.checkpoint))
	}
}

func (r *Replica) completeSave(checkpoint *chain.Checkpoint, err error) {
	if err != nil {
		r.recordFailure(fmt.Errorf("save the checkpoint of era %d: %w", checkpoint.Block.Era, err))
	}
}

// finishEra starts the era after the checkpoint that the running core has completed.
func (r *Replica) finishEra(checkpoint *chain.Checkpoint) {
	r.drainStages()
	if r.restoreCheckpoint(); r.err != nil {
		return
	}
	r.startStoreSync(func() {
		defer r.endStage(StageEraChange, r.beginStage())
		r.eraChange.storage.finishBy = r.now + maxStorageDelay
		if checkpoint.Block.IsLastOfEpoch() {
			r.finishEpoch(checkpoint)
		} else if r.startEra(checkpoint, true); r.err == nil && !r.isRunning {
			r.restoreCheckpoint()
		}
	})
}

// skipEraEnd starts the era after a peer's checkpoint, whose last block the store has. The era has changed when it returns.
func (r *Replica) skipEraEnd(checkpoint *chain.Checkpoint) {
	if r.restoreCheckpoint(); r.err != nil {
		return
	}
	var err error
	r.runJobInline(StageSync, func() { err = r.config.Store.SaveCheckpoint(checkpoint) }, func() {
		if r.completeSave(checkpoint, err); r.err == nil {
			defer r.endStage(StageEraChange, r.beginStage())
			r.startEra(checkpoint, false)
		}
	})
}
