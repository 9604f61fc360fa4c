package testkit

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// Submit accepts an entry from a client and holds it until it is executed.
func (a *Application) Submit(entry string) {
	if !a.IsExecuted(entry) && !slices.Contains(a.accepted, entry) {
		a.accepted, a.uncollected = append(a.accepted, entry), append(a.uncollected, entry)
	}
}

// maxForwardBytes stands for the real pool's limit on a batch, which is well below the largest payload.
const maxForwardBytes = 640 << 10

// CollectForward implements application.Pool.
func (a *Application) CollectForward(unexecuted []application.Payload) []byte {
	a.removeExecuted()
	batch := a.selectEntries(a.listUnheld(), unexecuted, min(int(a.network.Parameters.MaxPayloadBytes), maxForwardBytes))
	a.holds.lastBatch, a.uncollected = batch.Entries, nil
	return batch.encoded
}

// CollectTopUp implements application.Pool.
func (a *Application) CollectTopUp() []byte {
	if !a.SendsTopUps {
		return nil
	}
	batch := a.selectEntries(slices.DeleteFunc(a.uncollected, a.IsExecuted), nil, min(int(a.network.Parameters.MaxPayloadBytes), maxForwardBytes))
	a.uncollected = nil
	return batch.encoded
}

// HandleTopUp implements application.Pool.
func (a *Application) HandleTopUp(peer transport.PeerID, encoded []byte) error {
	entries, err := readEntries(codec.NewReader(encoded))
	if err == nil {
		a.forwarded[peer] = append(a.forwarded[peer], entries...)
	}
	return err
}

// CollectSelected implements application.Pool. An entry that exceeds maxBytes is returned alone.
func (a *Application) CollectSelected(maxBytes int, isSelected func(chain.Hash) bool) (encoded []byte, ids []chain.Hash) {
	a.removeExecuted()
	var selected []string
	for _, entry := range a.accepted {
		if id := chain.HashPayload([]byte(entry)); isSelected(id) && (len(entry) <= maxBytes || ids == nil) {
			selected, ids, maxBytes = append(selected, entry), append(ids, id), maxBytes-len(entry)
		}
	}
	return NewPayload(selected...).encoded, ids
}

// HandleForward implements application.Pool.
func (a *Application) HandleForward(peer transport.PeerID, encoded []byte) error {
	if int(peer) >= a.network.Validators.Len() {
		return a.AdmitForward(peer, encoded)
	}
	entries, err := readEntries(codec.NewReader(encoded))
	if err == nil {
		a.forwarded[peer] = entries
	}
	return err
}

// AdmitForward implements application.Pool.
func (a *Application) AdmitForward(_ transport.PeerID, encoded []byte) error {
	entries, err := readEntries(codec.NewReader(encoded))
	if err != nil {
		return err
	}
	for _, entry := range slices.DeleteFunc(entries, isForged) {
		a.Submit(entry)
	}
	return nil
}

// NoteLeaderTimeout implements application.Pool. This pool has fixed limits.
func (a *Application) NoteLeaderTimeout() {}

// HasPending implements application.Pool.
func (a *Application) HasPending() bool {
	a.removeExecuted()
	return len(a.accepted) > 0 || len(a.forwarded) > 0
}

// PreparePayload implements application.Pool. This pool has nothing to prepare.
func (a *Application) PreparePayload([]application.Payload) {}

// BuildPayload implements application.Pool.
func (a *Application) BuildPayload(
	unexecuted []application.Payload, maxBytes int,
) (application.Payload, []transport.PeerID) {
	a.removeExecuted()
	candidates := a.listUnheld()
	var invalidForwarders []transport.PeerID
	// positions holds the index of each entry in its batch, by which the forwarders share a full payload.
	positions := map[string]int{}
	for _, peer := range slices.Sorted(maps.Keys(a.forwarded)) {
		if slices.ContainsFunc(a.forwarded[peer], isForged) {
			invalidForwarders = append(invalidForwarders, peer)
			continue
		}
		candidates = append(candidates, a.forwarded[peer]...)
		for index, entry := range a.forwarded[peer] {
			positions[trimPadding(entry)] = index
		}
	}
	clear(a.forwarded)
	slices.SortStableFunc(candidates, func(a, b string) int { return positions[trimPadding(a)] - positions[trimPadding(b)] })
	return a.selectEntries(candidates, unexecuted, maxBytes), invalidForwarders
}

func (a *Application) removeExecuted() {
	a.accepted = slices.DeleteFunc(a.accepted, a.IsExecuted)
	for peer, entries := range a.forwarded {
		a.forwarded[peer] = slices.DeleteFunc(entries, a.IsExecuted)
		if len(a.forwarded[peer]) == 0 {
			delete(a.forwarded, peer)
		}
	}
}

// selectEntries returns the distinct candidates that are not in unexecuted, up to maxBytes.
func (a *Application) selectEntries(candidates []string, unexecuted []application.Payload, maxBytes int) *Payload {
	if len(candidates) == 0 {
		return NewPayload()
	}
	isIncluded := map[string]bool{}
	for _, payload := range unexecuted {
		for _, entry := range payload.(*Payload).Entries {
			isIncluded[entry] = true
		}
	}
	var selected []string
	remainingBytes := maxBytes
	for _, entry := range candidates {
		if size := len(entry) + binary.MaxVarintLen32; !isIncluded[entry] && size <= remainingBytes {
			isIncluded[entry], selected, remainingBytes = true, append(selected, entry), remainingBytes-size
		}
	}
	return NewPayload(selected...)
}
