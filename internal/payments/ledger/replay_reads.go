package ledger

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// ReplayState describes the replay set after the block at Height.
type ReplayState struct {
	Height chain.Height
	Time   chain.Timestamp
	// FreeCount is the number of transfers that the next block can order.
	FreeCount int
}

// GetReplayState returns the state after the last executed block. A closed ledger has no free capacity.
func (l *Ledger) GetReplayState() ReplayState {
	_, state := l.LookupKeys(nil)
	return state
}

// LookupKeys returns the status of each transfer after the block at state.Height. A closed
// ledger has forgotten every transfer.
func (l *Ledger) LookupKeys(keys []transfer.Key) (statuses []replay.Status, state ReplayState) {
	l.tableLock.RLock()
	defer l.tableLock.RUnlock()
	commit := l.lastCommit.Load()
	state = ReplayState{Height: commit.Height, Time: commit.Time}
	if l.table.isClosed() {
		return slices.Repeat([]replay.Status{replay.Forgotten}, len(keys)), state
	}
	state.FreeCount = l.config.Network.Parameters.GetReplayCapacity() - l.table.replaySet.Len()
	return l.table.replaySet.GetStatuses(keys, transfer.GetSealEnd(commit)), state
}

// FindRecentSeal returns the seal that covers key, or nil unless one of the latest executed blocks has it.
func (l *Ledger) FindRecentSeal(key transfer.Key) *replay.BlockSeal {
	l.tableLock.RLock()
	defer l.tableLock.RUnlock()
	if l.table.isClosed() {
		return nil
	}
	return l.table.replaySet.FindSeal(key)
}

// AppendOrderedKeys appends the keys in keyRange that an executed block has ordered, from its stored
// payload and outcomes. It computes only the ids of the entries that expire in keyRange.
func (l *Ledger) AppendOrderedKeys(keys []transfer.Key, keyRange transfer.KeyRange, encodedPayload, outcomes []byte) ([]transfer.Key, error) {
	entries, err := parseEntries(encodedPayload)
	if err != nil {
		return nil, fmt.Errorf("%w payload: %w", chain.ErrInvalid, err)
	}
	payload := Payload{entries: entries}
	defer payload.Release()
	if err := payload.checkOutcomes(outcomes); err != nil {
		return nil, err
	}
	selected := entries[:0]
	for index, outcome := range outcomes {
		lowestKey := transfer.Key{ExpiresAt: entries[index].ExpiresAt}
		if outcome != Dropped && (lowestKey.ExpiresAt == keyRange.Start.ExpiresAt || keyRange.Contains(lowestKey)) {
			selected = append(selected, entries[index])
		}
	}
	if _, err := l.identifyEntries(selected, false); err != nil {
		return nil, err
	}
	for index := range selected {
		if key := selected[index].GetKey(selected[index].ID); keyRange.Contains(key) {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// ListUnsealedKeys returns the replay set after the last executed block, in ascending order.
func (l *Ledger) ListUnsealedKeys() (keys []transfer.Key, _ error) {
	err := l.readTable(func(table *accountTable) error {
		keys = slices.AppendSeq(make([]transfer.Key, 0, table.replaySet.Len()), table.replaySet.ListKeys())
		return nil
	})
	return keys, err
}
