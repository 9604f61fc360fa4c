package replica

import (
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
)

// maxCheckpointDelay limits the time for which the store lacks the checkpoint of the running era.
const maxCheckpointDelay = 250 * time.Millisecond

// All validators change the era at once, so the round waits for each of their syncs. Only the rotation of the log must
// precede the first unit. The store's share runs while the validator waits for a leader:
//  1. The store syncs the era's blocks once it has the last one, a round before the checkpoint.
//  2. The log is rotated. It then has the checkpoint, and no longer the payloads of those blocks.
//  3. The store saves the checkpoint after the first round. After a crash, restoreCheckpoint does that.
type eraStorageState struct {
	// syncedHeight is the last block that step 1 has made durable.
	syncedHeight chain.Height
	// saveBy is the latest time of step 3.
	saveBy time.Duration
}

// advanceEraStorage starts step 1 or 3 as a job if it is due. The core has no urgent task.
func (r *Replica) advanceEraStorage() {
	head, lastCommit := r.core.GetHead(), r.config.Store.GetLastCommit()
	switch {
	case r.mustSaveCheckpoint():
		if (r.core.GetRound() > 1 && !r.core.IsLeading()) || r.hasReached(r.eraChange.storage.saveBy) {
			checkpoint := r.checkpoint
			var err error
			r.startJob(StageSync, func() { err = r.config.Store.SaveCheckpoint(checkpoint) }, func() { r.completeSave(checkpoint, err) })
		}
	case head != nil && head.IsLastOfEra() && head.ID == lastCommit.BlockID && r.eraChange.storage.syncedHeight < head.Height && !r.core.IsCollectingUnits():
		r.startStoreSync(func() {})
	}
}

// startEraLog is step 2. previous is the core that has completed the checkpoint, or nil.
// All validators wait for the era's first leader, which therefore leaves the old records in its files for one era.
func (r *Replica) startEraLog(previous *consensus.Core) {
	if previous != nil && previous.LeadsNextEra() {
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
		r.eraChange.storage.saveBy = r.now + maxCheckpointDelay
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
