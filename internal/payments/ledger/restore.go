package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// restorer replaces the state by a snapshot from peers. It needs only the chunks that differ from
// the local state, and of a record chunk only the changed records. rollforward.go changes a
// restore in progress to a later snapshot.
type restorer struct {
	*stagedState
	ledger           *Ledger
	baseHeight       chain.Height
	isReleased       bool
	hasRolledForward bool
	replaySet        stagedReplaySet
	// redo is nil unless blocks must be applied to the record chunks.
	redo *redoState
	// progressFile has progressSize bytes. It is nil until resumeRestore.
	progressFile storage.File
	progressSize int64
}

var errRestorerReleased = errors.New("the restore was already finished or aborted")

// BeginRestore starts or resumes the replacement of the state by the snapshot at height, which
// must be above the last executed block. The block store must hold that block.
// The result may lack blocks at once, if an earlier process has fetched chunks of an earlier snapshot.
func (l *Ledger) BeginRestore(height chain.Height, root chain.Hash, encodedManifest []byte) (application.Restorer, error) {
	if l.failure != nil {
		return nil, l.failure
	}
	m, err := l.store.decodeManifest(encodedManifest, root, height)
	if err != nil {
		return nil, fmt.Errorf("%w snapshot: %w", chain.ErrInvalid, err)
	}
	r := &restorer{stagedState: l.store.newStagedState(), ledger: l, baseHeight: l.GetLastCommit().Height, replaySet: stagedReplaySet{store: l.store}}
	l.store.isRestoring.Store(true)
	err = r.runStep(func() error {
		if err := l.flushBeforeRestore(height); err != nil {
			return err
		}
		if err := r.resumeRestore(m); err != nil {
			return err
		}
		return l.store.syncEntries()
	})
	if err != nil {
		r.Abort()
		return nil, err
	}
	return r, nil
}

// flushBeforeRestore checks that a snapshot is ahead of the ledger, and stores the executed state.
func (l *Ledger) flushBeforeRestore(height chain.Height) error {
	if executedHeight := l.GetLastCommit().Height; height <= executedHeight {
		return fmt.Errorf("snapshot has height %d, expected a height above the executed height %d", height, executedHeight)
	}
	return l.Flush()
}

// runStep calls step, which may read mapped files, unless the restore has ended.
func (r *restorer) runStep(step func() error) error {
	if r.isReleased {
		return errRestorerReleased
	}
	if r.ledger.failure != nil {
		return r.ledger.failure
	}
	return r.ledger.detectDamage(step)
}

func (r *restorer) GetBaseHeight() chain.Height { return r.baseHeight }

func (r *restorer) ListMissingChunks() []int {
	var indexes []int
	for index, status := range r.statuses {
		if status == chunkMissing && (r.redo == nil || index < r.manifest.getAddressChunkCount()) {
			indexes = append(indexes, index)
		}
	}
	// These come last, because a change of snapshot replaces them.
	for _, index := range r.replaySet.listMissingChunks() {
		if r.redo == nil {
			indexes = append(indexes, len(r.statuses)+index)
		}
	}
	return indexes
}

// WriteChunk takes a whole chunk, or a difference, which is shorter.
func (r *restorer) WriteChunk(index int, content []byte) error {
	return r.runStep(func() error {
		if count := len(r.statuses) + len(r.manifest.replayHashes); index < 0 || index >= count {
			return fmt.Errorf("%w snapshot chunk: index is %d, expected 0 to %d", chain.ErrInvalid, index, count-1)
		}
		if index >= len(r.statuses) {
			return r.addReplayChunk(index, content)
		}
		location := r.manifest.locateChunk(index)
		if r.redo != nil && !location.isAddresses {
			return fmt.Errorf("record chunk %d was written while %d blocks are missing", index, r.redo.blockCount)
		}
		chunk, err := r.expandChunk(content, location)
		if err != nil {
			return err
		}
		switch {
		case !r.matchesManifest(index, chunk):
			return newChunkMismatchError(index, content)
		case r.statuses[index] != chunkMissing:
			return nil
		case len(content) < len(chunk) && r.isPatchSize(len(content)):
			r.statuses[index], r.patches[index] = chunkPatched, slices.Clone(content)
			return r.appendProgress(appendPatch(nil, index, content))
		default:
			return r.addChunk(index, chunk)
		}
	})
}

func newChunkMismatchError(index int, content []byte) error {
	return fmt.Errorf("%w snapshot chunk: the %d bytes at index %d do not match the manifest", chain.ErrInvalid, len(content), index)
}

func (r *restorer) addReplayChunk(index int, content []byte) error {
	isMatch, err := r.replaySet.addChunk(index-len(r.statuses), content)
	if !isMatch {
		return newChunkMismatchError(index, content)
	}
	return err
}

// installState stores the restored state and makes it that of the ledger.
func (r *restorer) installState() error {
	replaySet, err := r.replaySet.writeAttachment()
	if err != nil {
		return err
	}
	state, err := r.publishState(attachments{replaySet: replaySet})
	if err != nil {
		return err
	}
	r.Abort()
	if err := r.ledger.resetState(state); err != nil {
		return err
	}
	return r.store.removeObsoleteStates()
}

func (r *restorer) expandChunk(content []byte, location chunkRange) ([]byte, error) {
	if location.isAddresses || len(content) >= location.size {
		return content, nil
	}
	chunk, err := r.readLocalChunk(location)
	if err != nil {
		return nil, err
	}
	if err := applyDifference(chunk, content); err != nil {
		return nil, fmt.Errorf("%w snapshot chunk: %w", chain.ErrInvalid, err)
	}
	return chunk, nil
}

func (r *restorer) Finish() error {
	return r.runStep(func() error {
		if missing := r.ListMissingChunks(); len(missing) > 0 {
			return fmt.Errorf("%d snapshot chunks are missing, the first at index %d", len(missing), missing[0])
		}
		if r.redo != nil {
			return fmt.Errorf("%d blocks up to height %d are missing", r.redo.blockCount, r.redo.height)
		}
		defer r.Abort()
		l := r.ledger
		if err := l.flushBeforeRestore(r.manifest.commit.Height); err != nil {
			return err
		}
		l.failure = r.installState()
		return l.failure
	})
}

// Abort keeps the chunks until the next flush, so a BeginRestore before then resumes.
func (r *restorer) Abort() {
	if !r.isReleased {
		r.isReleased = true
		r.replaySet.closeFile()
		r.closeFiles()
		r.closeProgress()
		_ = r.releaseRedo() // The next Open removes what is left.
		r.store.isRestoring.Store(false)
	}
}
