package ledger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// importFilePrefix precedes the name of a file that ImportState has copied, and that no state refers to yet.
const importFilePrefix = "import-"

// GetActivationHeight returns the height of the activation state, once the ledger has executed past it.
func (l *Ledger) GetActivationHeight() (height chain.Height, isKnown bool) {
	recent, _, err := l.getRecentChanges()
	if err != nil {
		return 0, false
	}
	return recent.ActivationHeight, true
}

// ReplayStart is a stored state from which a second ledger can execute blocks, and prove the samples from FirstSampleHeight on.
type ReplayStart struct{ Height, FirstSampleHeight chain.Height }

// ListReplayStarts returns the genesis and the provable states, in ascending order.
func (l *Ledger) ListReplayStarts() []ReplayStart {
	starts := []ReplayStart{{0, 1}}
	for _, state := range l.ListProvableStates() {
		// A snapshot is the base of proofs only after its delay.
		delay := l.getSnapshotDelay()
		if state.IsActivation {
			delay = 1
		}
		starts = append(starts, ReplayStart{state.Height, state.Height + delay})
	}
	return starts
}

// OpenPastLedger opens a second ledger in path, whose height is one of heights. Unless path holds such a ledger, it
// replaces the files there by a copy of the stored state at heights.First, or by the genesis state if that height is 0.
func (l *Ledger) OpenPastLedger(ctx context.Context, path string, heights chain.HeightRange, beforeFlush func() error) (*Ledger, error) {
	target := &directory{fileSystem: l.config.FS, path: path}
	if err := target.fileSystem.CreateDirectory(path); err != nil {
		return nil, err
	}
	names, err := target.listFiles()
	isReusable := false
	for _, name := range names {
		if height, isHead := parseHeightName(headFilePrefix, name); isHead {
			isReusable = heights.First <= height && height <= heights.Last
		}
	}
	if err == nil && !isReusable {
		if err = storage.RemoveFiles(target.fileSystem, path); err == nil && heights.First != 0 {
			err = l.copyWholeState(ctx, heights.First, target)
		}
	}
	if err != nil {
		return nil, err
	}
	config := l.config
	config.Directory, config.BeforeFlush, config.IsArchive, config.OnDamagedSnapshot = path, beforeFlush, false, nil
	return openLedger(config, l.limits)
}

// copyWholeState makes the stored state at height the only one of the empty directory target.
func (l *Ledger) copyWholeState(ctx context.Context, height chain.Height, target *directory) error {
	state, err := l.store.copyStateFiles(ctx, height, target, "")
	if err != nil {
		return err
	}
	addressBytes := l.store.getAddressFormat().GetStoredSize(state.layout.getAddressBytes())
	if err := l.store.copyFilePrefix(ctx, addressFileName, addressBytes, target, addressFileName); err != nil {
		return err
	}
	return target.writeHead(state)
}

// writeHead makes the synced files of state a durable state of d.
func (d *directory) writeHead(state *storedState) error {
	if err := d.syncEntries(); err != nil {
		return err
	}
	version, head := state.encodeHead()
	return d.writeMetadata(state.getHeadName(), version, head)
}

// listFileSizes returns the sizes of the layout and the data files by their names.
func (s *storedState) listFileSizes() map[string]int {
	sizes := map[string]int{s.layout.getName(): 1 + s.layout.fileSize + checksumSize}
	for _, f := range s.listDataFiles() {
		sizes[f.getName()] = f.size
	}
	return sizes
}

// copyStateFiles copies the layout and the data files of the state at height to target, with namePrefix. It fails if that state is removed meanwhile.
func (s *store) copyStateFiles(ctx context.Context, height chain.Height, target *directory, namePrefix string) (*storedState, error) {
	state, err := s.catalog.findState(height)
	if err != nil {
		return nil, err
	}
	for name, size := range state.listFileSizes() {
		if err := s.copyFilePrefix(ctx, name, size, target, namePrefix+name); err != nil {
			return nil, err
		}
	}
	return state, nil
}

// copyFilePrefix writes and syncs the first size bytes of the file with name as the file with targetName.
func (d *directory) copyFilePrefix(ctx context.Context, name string, size int, target *directory, targetName string) error {
	const stepSize = 1 << 20
	source, err := d.fileSystem.Open(d.getPath(name))
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := target.createFile(targetName)
	if err != nil {
		return err
	}
	defer destination.Close()
	buffer := make([]byte, min(size, stepSize))
	for offset := 0; offset < size; offset += stepSize {
		part := buffer[:min(stepSize, size-offset)]
		if _, err := io.ReadFull(io.NewSectionReader(source, int64(offset), int64(len(part))), part); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return fmt.Errorf("%w: %s has fewer than %d bytes", ErrCorrupt, name, size)
		} else if err != nil {
			return fmt.Errorf("read %s: %w", name, err)
		}
		if _, err := destination.WriteAt(part, int64(offset)); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	defer storage.EvictFile(destination.File)
	return destination.Sync()
}

// LacksProvableState reports whether the archive would keep the state after commit for proofs, and does not hold it.
func (l *Ledger) LacksProvableState(commit *chain.Commit) bool {
	if height, isMissing := l.FindMissingActivationState(); isMissing && height == commit.Height {
		return true
	}
	c := &l.store.catalog
	if !commit.IsExtended || !c.isSnapshotHeight(commit.Height) || commit.Height >= c.getNewest().getHeight() {
		return false
	}
	return !slices.ContainsFunc(c.listStates(), func(state *storedState) bool {
		stored := &state.manifest.commit
		return stored.IsExtended && c.isSnapshotHeight(stored.Height) && stored.Height <= commit.Height && getDay(stored) == getDay(commit)
	})
}

// ImportState flushes past, and adds a copy of its state to the earlier states of l. It belongs to the goroutine that executes in past.
func (l *Ledger) ImportState(ctx context.Context, past *Ledger) (err error) {
	if err := past.Flush(); err != nil {
		return err
	}
	s := l.store
	defer func() {
		err = errors.Join(err, s.removeMatching(func(name string) bool { return strings.HasPrefix(name, importFilePrefix) }))
	}()
	state, err := past.store.copyStateFiles(ctx, past.GetLastCommit().Height, &s.directory, importFilePrefix)
	if err != nil {
		return err
	}
	s.removalLock.Lock()
	defer s.removalLock.Unlock()
	isUsed := s.catalog.listFileNames()
	if newestHeight := s.catalog.getNewest().getHeight(); isUsed[state.getHeadName()] || state.getHeight() > newestHeight {
		return fmt.Errorf("the state at height %d is stored already, or is above the newest one at height %d", state.getHeight(), newestHeight)
	}
	for name := range state.listFileSizes() {
		// past shares the files that it has not changed since it was copied from l.
		if !isUsed[name] {
			if err := s.fileSystem.Rename(s.getPath(importFilePrefix+name), s.getPath(name)); err != nil {
				return err
			}
		}
	}
	if err := s.writeHead(state); err != nil {
		return err
	}
	return s.loadState(state.getHeadName(), state.getHeight())
}
