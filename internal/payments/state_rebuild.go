package payments

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/samplestore"
	"github.com/bulrush-network/bulrush/internal/payments/throttle"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	// pastLedgerDirectory holds the second ledger of a rebuild, which a restart resumes.
	pastLedgerDirectory = "past-ledger"
	// rebuildCheckInterval is the time between two searches for missing states. Failures double it, up to maxRebuildDelay.
	rebuildCheckInterval = 500 * time.Millisecond
	maxRebuildDelay      = 10 * time.Minute
	// maxStartFailures is the number of damaged second ledgers after which their start state counts as damaged.
	// The first failure can be damage to the second ledger alone.
	maxStartFailures = 2
)

var errOtherCommit = errors.New("the result differs from the stored commit")

// ListMissingStates returns the heights of the archive's range whose samples are missing, and the block after a missing
// activation state. It omits the samples that only blocks below the range, or a damaged state, could rebuild.
func (s *Service) ListMissingStates() chain.HeightRanges {
	activationHeight, isActivated := s.config.Ledger.GetActivationHeight()
	if s.sampleStore == nil || !isActivated {
		return nil
	}
	archived, first := s.store.GetArchiveRange(), activationHeight+1
	var missing chain.HeightRanges
	for _, gap := range s.sampleStore.ListGaps(chain.HeightRange{First: max(first, archived.First), Last: min(s.store.GetLastCommit().Height, archived.Last)}) {
		if plan, found := s.planRebuild(gap, s.store.ListGaps().Clip(1, archived.First-1)); found {
			missing = append(missing, plan.heights)
		}
	}
	firstBlock := chain.HeightRange{First: first, Last: first}
	if _, isMissing := s.config.Ledger.FindMissingActivationState(); isMissing && s.store.OverlapsArchive(firstBlock) && !missing.Contains(first) {
		missing = slices.Insert(missing, 0, firstBlock)
	}
	return missing
}

// rebuildPlan rebuilds the states at heights by executing the blocks above startHeight.
type rebuildPlan struct {
	startHeight chain.Height
	heights     chain.HeightRange
}

// planRebuild returns the plan for the lowest part of gap that needs none of missingBlocks.
func (s *Service) planRebuild(gap chain.HeightRange, missingBlocks chain.HeightRanges) (plan rebuildPlan, found bool) {
	for _, start := range s.config.Ledger.ListReplayStarts() {
		if _, isDamaged := s.damagedStartHeights.Load(start.Height); isDamaged {
			continue
		}
		heights := chain.HeightRange{First: max(gap.First, start.FirstSampleHeight), Last: gap.Last}
		if found && heights.First > plan.heights.First {
			break
		}
		if next, isMissing := missingBlocks.FindNext(start.Height + 1); isMissing {
			heights.Last = min(heights.Last, next.First-1)
		}
		if heights.First <= heights.Last {
			plan, found = rebuildPlan{start.Height, heights}, true
		}
	}
	return plan, found
}

// RunStateRebuild executes the stored blocks of ListMissingStates again, in a second ledger, until ctx ends. That restores
// their samples, their daily snapshots and the activation state. It uses about half of one core. It may follow Start.
func (s *Service) RunStateRebuild(ctx context.Context) error {
	if s.sampleStore == nil {
		return nil
	}
	rebuild := s.newStateRebuild()
	defer rebuild.writer.Close()
	defer rebuild.closeLedger()
	for delay := rebuildCheckInterval; ; {
		if err := rebuild.rebuildMissingStates(ctx); err == nil {
			delay = rebuildCheckInterval
		} else if ctx.Err() == nil {
			delay = min(2*delay, maxRebuildDelay)
			s.config.Logger.Warn("cannot rebuild the archive's past states", "error", errors.Join(err, rebuild.recoverFromError(err)), "retry_in", delay)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay):
		}
	}
}

type stateRebuild struct {
	*Service
	directory string
	writer    *samplestore.Writer
	// past is nil between rebuilds. hasFiles is false if directory is known to be empty.
	past     *ledger.Ledger
	hasFiles bool
	// startHeight is that of the last plan. failureCounts has, by start height, the failures that a damaged start state may have caused.
	startHeight   chain.Height
	failureCounts map[chain.Height]int
}

func (s *Service) newStateRebuild() *stateRebuild {
	return &stateRebuild{
		Service: s, directory: filepath.Join(s.config.Directory, pastLedgerDirectory), writer: s.sampleStore.NewWriter(),
		hasFiles: true, failureCounts: map[chain.Height]int{},
	}
}

// rebuildMissingStates returns once no state is missing, or each needs a block that the store lacks.
func (r *stateRebuild) rebuildMissingStates(ctx context.Context) error {
	for {
		missing := r.ListMissingStates()
		if len(missing) == 0 {
			if r.past != nil {
				r.config.Logger.Info("rebuilt the archive's past states", "height", r.past.GetLastCommit().Height)
			}
			clear(r.failureCounts)
			return r.removeLedger()
		}
		plan, found := rebuildPlan{}, false
		for index := 0; index < len(missing) && !found; index++ {
			plan, found = r.planRebuild(missing[index], r.store.ListGaps())
		}
		if !found {
			return nil
		}
		if err := r.executePlan(ctx, plan); err != nil {
			return err
		} else if r.ListMissingStates().Contains(plan.heights.First) {
			return fmt.Errorf("the states at height %d were not stored", plan.heights.First)
		}
	}
}

func (r *stateRebuild) executePlan(ctx context.Context, plan rebuildPlan) (err error) {
	gap, starts := plan.heights, chain.HeightRange{First: plan.startHeight, Last: plan.heights.First - 1}
	r.startHeight = plan.startHeight
	if r.past == nil || r.past.GetLastCommit().Height < starts.First || r.past.GetLastCommit().Height > starts.Last {
		r.closeLedger()
		r.hasFiles = true
		if r.past, err = r.config.Ledger.OpenPastLedger(ctx, r.directory, starts, func() error { r.writer.Sync(); return nil }); err != nil {
			return err
		}
		r.config.Logger.Info("rebuilding the archive's past states", "from_height", r.past.GetLastCommit().Height+1, "to_height", gap.Last)
	}
	for limiter := throttle.New(ctx); r.past.GetLastCommit().Height < gap.Last && err == nil; {
		if err = r.executeNextBlock(ctx, gap.First); err == nil {
			err = limiter.YieldProcessor()
		}
	}
	return err
}

// executeNextBlock also imports the state before the block, and writes the block's samples if it is not below firstMissingHeight.
func (r *stateRebuild) executeNextBlock(ctx context.Context, firstMissingHeight chain.Height) error {
	parent := r.past.GetLastCommit()
	if r.config.Ledger.LacksProvableState(&parent) {
		if err := r.config.Ledger.ImportState(ctx, r.past); err != nil {
			return fmt.Errorf("import the state at height %d: %w", parent.Height, err)
		}
	}
	r.limitReplayHeap()
	record, err := r.store.ReadRecord(parent.Height + 1)
	if err != nil {
		return fmt.Errorf("read block %d: %w", parent.Height+1, err)
	}
	payload, err := r.past.DecodePayload(record.Payload)
	if err != nil {
		return fmt.Errorf("decode block %d: %w", parent.Height+1, err)
	}
	defer payload.(*ledger.Payload).Release()
	payload.AdoptCommit(&record.Commit)
	commit, _, err := r.past.Execute(record.Block, payload)
	if err == nil && commit != record.Commit {
		err = errOtherCommit
	} else if err == nil && commit.Height >= firstMissingHeight {
		err = writeSamples(r.writer, r.past, commit.Height)
	}
	if err != nil {
		return fmt.Errorf("execute block %d: %w", parent.Height+1, err)
	}
	return nil
}

// recoverFromError keeps the progress, unless cause shows that the second ledger is unusable, or that the node needs its disk space.
func (r *stateRebuild) recoverFromError(cause error) error {
	r.closeLedger()
	switch {
	case errors.Is(cause, ledger.ErrCorrupt), errors.Is(cause, errOtherCommit):
		if r.failureCounts[r.startHeight]++; r.startHeight != 0 && r.failureCounts[r.startHeight] >= maxStartFailures {
			r.damagedStartHeights.Store(r.startHeight, struct{}{})
			r.config.Logger.Warn("a stored state is damaged, so the rebuild starts at another one", "height", r.startHeight)
		}
	case !errors.Is(cause, ledger.ErrProofUnavailable) && !storage.IsDiskFull(cause):
		return nil
	}
	return r.removeLedger()
}

func (r *stateRebuild) closeLedger() {
	if r.past != nil {
		_ = r.past.Close() // The next opening continues from the last complete flush.
		r.past = nil
	}
}

func (r *stateRebuild) removeLedger() error {
	if r.closeLedger(); !r.hasFiles {
		return nil
	}
	r.writer.Sync()
	if err := storage.RemoveFiles(r.config.FS, r.directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.hasFiles = false
	return nil
}
