package membership

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// A summary describes one epoch relative to the genesis. An epoch's hash covers its keys only through all earlier steps,
// so an anchor also has the hash of the summary. See journal/decisions/epoch-summaries.md.

// ErrSummaryMismatch is wrapped by the error about a summary that does not lead to the anchor.
var ErrSummaryMismatch = errors.New("the epoch summary does not match the anchor")

// EncodeSummary returns the summary of network, which is an epoch of the history's chain.
func (h *History) EncodeSummary(network *chain.Network) []byte {
	epochHash := network.GetEpochHash()
	summary := append(binary.BigEndian.AppendUint32(nil, uint32(network.Epoch)), epochHash[:]...)
	return append(binary.BigEndian.AppendUint64(summary, network.GetLowestMinimumBalance()), encodeStep(h.genesis, network, nil)...)
}

// BuildAnchor returns the anchor of network. That of the genesis needs no SummaryHash.
func (h *History) BuildAnchor(network *chain.Network) Anchor {
	anchor := Anchor{Epoch: network.Epoch, Hash: network.GetEpochHash()}
	if network.Epoch > 0 {
		anchor.SummaryHash = chain.HashParts(chain.DomainEpochSummary, h.genesis.ChainID[:], h.EncodeSummary(network))
	}
	return anchor
}

// decodeSummary returns an unverified epoch whose Previous is the genesis.
func (h *History) decodeSummary(summary []byte) (*chain.Network, error) {
	var epochHash chain.Hash
	reader := codec.NewReader(summary)
	epoch := chain.Epoch(reader.ReadUint32())
	reader.ReadInto(epochHash[:])
	lowestMinimumBalance, step := reader.ReadUint64(), reader.ReadBytes(reader.Len())
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: epoch summary: %w", chain.ErrInvalid, err)
	}
	network, _, err := decodeStep(h.genesis, step)
	if err != nil {
		return nil, fmt.Errorf("epoch summary: %w", err)
	}
	network.Epoch, network.EpochHash, network.LowestMinimumBalance = epoch, epochHash, lowestMinimumBalance
	return network, nil
}

// AddSummarizedEpochs adds the anchor's epoch without the earlier ones, and then the later transitions.
// summary is of that epoch or an earlier one, and encoded has the transitions after it.
func (h *History) AddSummarizedEpochs(summary []byte, encoded [][]byte) error {
	network, err := h.decodeSummary(summary)
	if err != nil {
		return err
	}
	firstEpoch := network.Epoch
	for ; network.Epoch < h.anchor.Epoch && len(encoded) > 0; encoded = encoded[1:] {
		transition, err := DecodeTransition(encoded[0])
		if err == nil {
			network, _, err = decodeStep(network, transition.Step)
		}
		if err != nil {
			return err
		}
	}
	if network.Epoch == 0 || h.BuildAnchor(network) != h.anchor {
		return fmt.Errorf("%w: it needs an anchor with its summary hash, of epoch %d or a later one up to the proof's, but the anchor is of epoch %d",
			ErrSummaryMismatch, firstEpoch, h.anchor.Epoch)
	}
	network.Previous = h.genesis // The anchor does not vouch for the epochs before it.
	if err := h.replacePrefix([]*Entry{{Network: network, Threshold: chain.MaxThreshold}}); err != nil {
		return err
	}
	if firstEpoch == h.anchor.Epoch {
		h.hasAnchorSummary.Store(true)
	}
	return h.AddEncodedTransitions(h.anchor.Epoch+1, encoded)
}

// HasAnchorSummary reports whether AddSummarizedEpochs has matched a summary of the anchor's own epoch with Anchor.SummaryHash.
func (h *History) HasAnchorSummary() bool { return h.hasAnchorSummary.Load() }

// AddEarlierEpochs adds the epochs of complete, which has the same anchor, and all epochs from the genesis up to that.
func (h *History) AddEarlierEpochs(complete *History) error {
	entries := complete.ListEntries()
	if err := h.replacePrefix(entries[: h.anchor.Epoch+1 : h.anchor.Epoch+1]); err != nil {
		return err
	}
	for _, entry := range entries[h.anchor.Epoch+1:] {
		if _, err := h.AddTransition(entry.Network.Epoch, entry.Transition); err != nil {
			return err
		}
	}
	return nil
}

// replacePrefix takes entries that end with the anchor's epoch, unless the history has them already.
func (h *History) replacePrefix(entries []*Entry) error {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	known := h.ListEntries()
	if findEntry(known, h.anchor.Epoch) != nil && findEntry(known, entries[0].Network.Epoch) != nil {
		return nil
	}
	for _, entry := range known {
		if entry.Network.Epoch > h.anchor.Epoch {
			relinked, err := h.buildEntry(entries[len(entries)-1], entry.Transition)
			if err != nil {
				return err
			}
			entries = append(entries, relinked)
		}
	}
	h.entries.Store(&entries)
	return nil
}

// GetFirstEntry returns the earliest known epoch: the genesis, or the anchor's while the history lacks those before it.
func (h *History) GetFirstEntry() *Entry { return h.ListEntries()[0] }
