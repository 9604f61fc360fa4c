package ledger

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// maxReplayUpdates bounds the size of a head.
const maxReplayUpdates = 16

// replayUpdateTotals describes the updates since the last whole set, including those of unfinished flushes.
type replayUpdateTotals struct{ count, size int }

// frozenReplaySet is what one flush writes of the replay set.
type frozenReplaySet struct {
	content  *replay.Snapshot
	isUpdate bool
}

// freezeReplaySet returns the whole set for a snapshot, and whenever its updates have grown as large. Otherwise it returns the
// expiries with new ids, because at a high rate the flushes are much closer than the expiry window.
func (t *accountTable) freezeReplaySet(isSnapshot bool) frozenReplaySet {
	totals := &t.replayUpdateTotals
	if isSnapshot || totals.count == maxReplayUpdates || totals.size >= t.replaySet.GetSize() {
		*totals = replayUpdateTotals{}
		return frozenReplaySet{content: t.replaySet.Freeze()}
	}
	update := t.replaySet.FreezeUpdate()
	totals.count, totals.size = totals.count+1, totals.size+int(update.GetSize())
	return frozenReplaySet{content: update, isUpdate: true}
}

// writeReplaySet returns the attachments of the next state, without its levels. If isHashed is set, it also returns the hash of each chunk.
func (s *store) writeReplaySet(frozen frozenReplaySet, isHashed bool, pacer *pacer) (attachments, []chain.Hash, error) {
	size := frozen.content.GetSize()
	f, hashes, err := s.writeAttachment(replayFilePrefix, io.NewSectionReader(frozen.content, 0, size), int(size), isHashed, pacer)
	if !frozen.isUpdate {
		return attachments{replaySet: f}, hashes, err
	}
	previous := &s.catalog.getNewest().attachments
	next := attachments{replaySet: previous.replaySet, replayUpdates: slices.Clip(previous.replayUpdates)}
	if f != nil {
		next.replayUpdates = append(next.replayUpdates, f)
	}
	return next, nil, err
}

func (s *storedState) loadReplaySet() (set *replay.Set, totals replayUpdateTotals, _ error) {
	set = replay.NewSet()
	for number, f := range append([]*dataFile{s.attachments.replaySet}, s.attachments.replayUpdates...) {
		if f == nil {
			continue
		}
		if err := set.ReadUpdate(&attachmentReader{file: f}, transfer.GetSealEnd(&s.manifest.commit)); errors.Is(err, codec.ErrMalformed) {
			return nil, totals, fmt.Errorf("%w: %s: %w", ErrCorrupt, f.getName(), err)
		} else if err != nil {
			return nil, totals, err
		}
		if number > 0 {
			totals.count, totals.size = number, totals.size+f.count
		}
	}
	if set.GetSize() != s.manifest.replaySize {
		return nil, totals, fmt.Errorf("%w: the replay set of %s has %d bytes, expected %d", ErrCorrupt, s.getHeadName(), set.GetSize(), s.manifest.replaySize)
	}
	return set, totals, nil
}
