package epochstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// Limits says how far the transitions since an anchor let each threshold advance. It is immutable.
//
// A proof after a transition counts for at most the threshold of that transition, for earlier blocks too.
// So a higher threshold ends at its last certificate before the transition.
type Limits struct {
	// AnchorEpoch is 0 unless the store has the epoch of the anchor, with its hash.
	AnchorEpoch chain.Epoch
	// PendingEpoch, unless it is 0, has a new transition that the node's first requests to its peers may still raise.
	PendingEpoch chain.Epoch
	// MissedHeight is the last block for which other nodes may hold heavier certificates, because this one was absent at the end of its epoch.
	MissedHeight chain.Height
	// Transitions has, at each threshold, the first epoch after AnchorEpoch whose transition is below it, or nil.
	Transitions [chain.MaxThreshold + 1]*membership.Entry
	// maxHeights applies to the thresholds that have an element of Transitions.
	maxHeights chain.FinalHeights
}

// CapHeights returns the part of heights that is final from the anchor. Each of heights refers to the set that signed its proof.
func (l *Limits) CapHeights(heights chain.FinalHeights) chain.FinalHeights {
	for threshold, entry := range l.Transitions {
		if entry != nil {
			heights[threshold] = min(heights[threshold], l.maxHeights[threshold])
		}
	}
	return heights
}

// SetAnchor selects the anchor of GetLimits, which is the genesis by default. It fails if the stored epoch of anchor has another hash.
// AddRecord checks an anchor of a later epoch.
func (s *Store) SetAnchor(anchor membership.Anchor) error {
	s.anchor = anchor
	s.publishLimits()
	return s.checkAnchor()
}

// checkAnchor does not wrap chain.ErrInvalid, since the peer that sends a valid record is not at fault.
func (s *Store) checkAnchor() error {
	entries, anchor := s.history.ListEntries(), s.anchor
	if anchor == (membership.Anchor{}) || uint64(anchor.Epoch) >= uint64(len(entries)) {
		return nil
	}
	if hash := entries[anchor.Epoch].Network.GetEpochHash(); hash != anchor.Hash {
		return fmt.Errorf("consensus.anchor has the hash %s, but epoch %d of this node's chain has %s; either the anchor is wrong, or the node follows a fork",
			anchor.Hash, anchor.Epoch, hash)
	}
	return nil
}

// RecoverHeights derives the heights of each ended epoch that has no intact heights file, such as one that ended under 0.5.0.
// listCertificates returns the highest stored certificate of each threshold within a range of heights. An error is fatal.
func (s *Store) RecoverHeights(verifier chain.Verifier, listCertificates func(chain.HeightRange) ([]*chain.Certificate, error)) error {
	entries := s.history.ListEntries()
	for index, next := range entries[1:] {
		network := entries[index].Network
		heights := chain.HeightRange{First: max(network.FirstHeight, 1), Last: next.Network.FirstHeight - 1}
		if s.certifiedHeights[index][chain.MaxThreshold] == heights.Last {
			continue
		}
		if content, err := storage.ReadFile(s.fileSystem, s.getHeightsPath(network.Epoch)); err == nil &&
			string(content) == string(encodeHeights(network, new(decodeHeights(network, content)))) {
			continue
		}
		certificates, err := listCertificates(heights)
		if err != nil {
			return err
		}
		for _, certificate := range certificates {
			if s.GetNetwork().VerifyCertificate(certificate, verifier) == nil {
				s.raiseCertifiedHeights(certificate)
			}
		}
		// On a full disk the node starts, and the next start derives the heights again.
		if err := s.writeHeights(network.Epoch); err != nil && !storage.IsDiskFull(err) {
			return err
		}
	}
	s.publishLimits()
	return nil
}

// SetPendingEpoch sets Limits.PendingEpoch.
func (s *Store) SetPendingEpoch(epoch chain.Epoch) {
	if epoch != s.pendingEpoch {
		s.pendingEpoch = epoch
		s.publishLimits()
	}
}

// SetMissedHeight sets Limits.MissedHeight.
func (s *Store) SetMissedHeight(height chain.Height) {
	if height != s.missedHeight {
		s.missedHeight = height
		s.publishLimits()
	}
}

// GetLimits returns the limits of the stored transitions. Their heights never fall, unless files are lost.
func (s *Store) GetLimits() *Limits { return s.limits.Load() }

func (s *Store) publishLimits() {
	limits, entries := &Limits{PendingEpoch: s.pendingEpoch, MissedHeight: s.missedHeight}, s.history.ListEntries()
	if epoch := s.anchor.Epoch; uint64(epoch) < uint64(len(entries)) && entries[epoch].Network.EpochHash == s.anchor.Hash {
		limits.AnchorEpoch = epoch
	}
	var earlierHeights chain.FinalHeights
	reachable := chain.MaxThreshold
	for epoch, entry := range entries {
		for ; chain.Epoch(epoch) > limits.AnchorEpoch && reachable > entry.Threshold; reachable-- {
			limits.Transitions[reachable], limits.maxHeights[reachable] = entry, earlierHeights[reachable]
		}
		for threshold, height := range s.certifiedHeights[epoch] {
			earlierHeights[threshold] = max(earlierHeights[threshold], height)
		}
	}
	s.limits.Store(limits)
}

// raiseCertifiedHeights reports whether certificate raises a height of its epoch above the network threshold, which every transition reaches.
func (s *Store) raiseCertifiedHeights(certificate *chain.Certificate) bool {
	entry, err := s.history.GetEntry(certificate.Commit.Epoch)
	if err != nil {
		return false
	}
	heights, threshold := &s.certifiedHeights[entry.Network.Epoch], certificate.GetThreshold(entry.Network.Validators)
	if threshold <= chain.NetworkThreshold || certificate.Commit.Height <= heights[threshold] {
		return false
	}
	heights.RaiseHeight(certificate.Commit.Height, threshold)
	return true
}

func (s *Store) getHeightsPath(epoch chain.Epoch) string {
	return filepath.Join(s.directory, fmt.Sprintf("%010d.heights", epoch))
}

// encodeHeights returns the content of a heights file: the hash of the epoch, the heights, and a checksum.
func encodeHeights(network *chain.Network, heights *chain.FinalHeights) []byte {
	hash := network.GetEpochHash()
	content := hash[:]
	for _, height := range heights {
		content = binary.AppendUvarint(content, uint64(height))
	}
	return binary.BigEndian.AppendUint32(content, storage.UpdateChecksum(0, content))
}

// decodeHeights returns zero heights unless content is an output of encodeHeights for network.
func decodeHeights(network *chain.Network, content []byte) (heights chain.FinalHeights) {
	reader := codec.NewReader(content)
	reader.ReadBytes(len(chain.Hash{}))
	for threshold := range heights {
		heights[threshold] = chain.Height(reader.ReadUvarint(math.MaxUint64))
	}
	if string(encodeHeights(network, &heights)) != string(content) {
		return chain.FinalHeights{}
	}
	return heights
}

// writeHeights stores the heights of an epoch that has ended. The replica's log has those of the latest epoch.
func (s *Store) writeHeights(epoch chain.Epoch) error {
	return s.writeFile(s.getHeightsPath(epoch), encodeHeights(s.history.ListEntries()[epoch].Network, &s.certifiedHeights[epoch]))
}

// readHeights ignores a missing or damaged file, which RecoverHeights replaces.
func (s *Store) readHeights(network *chain.Network) error {
	content, err := storage.ReadFile(s.fileSystem, s.getHeightsPath(network.Epoch))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	s.certifiedHeights[network.Epoch] = decodeHeights(network, content)
	return err
}
