package membership

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// ErrThresholdUnreachable is wrapped by the error about a threshold above that of a transition since the anchor.
var ErrThresholdUnreachable = errors.New("threshold unreachable from the anchor")

// UnknownEpochError reports a commit that cannot be checked before the history has the transitions up to Epoch.
type UnknownEpochError struct{ Epoch chain.Epoch }

// Error names the epoch.
func (e *UnknownEpochError) Error() string {
	return fmt.Sprintf("the transition to epoch %d is missing", e.Epoch)
}

// Unwrap returns chain.ErrInvalid, since a proof must come with its transitions.
func (e *UnknownEpochError) Unwrap() error { return chain.ErrInvalid }

// Entry is one verified epoch. It is immutable.
type Entry struct {
	Network *chain.Network
	// State is nil in a history of NewVerifierHistory.
	State *State
	// Transition is nil in epoch 0.
	Transition *Transition
	// Threshold is that of Transition in the previous epoch's set.
	Threshold chain.Percent
}

// History is the list of epochs that follow from a genesis by verified transitions. It is safe for concurrent use.
type History struct {
	verifier chain.Verifier
	anchor   Anchor
	// writeMutex serializes the replacements of entries.
	writeMutex sync.Mutex
	entries    atomic.Pointer[[]*Entry]
}

// Anchor is the epoch that a verifier trusts. Thresholds refer to its validator set and the later ones. The zero value is the genesis.
type Anchor struct {
	Epoch chain.Epoch
	// Hash is the EpochHash of that epoch. It covers all earlier ones.
	Hash chain.Hash
}

// NewHistory returns the history of a node, whose entries have states.
func NewHistory(genesis *State, verifier chain.Verifier) *History {
	history := &History{verifier: verifier}
	history.entries.Store(&[]*Entry{{Network: genesis.Network, State: genesis, Threshold: chain.MaxThreshold}})
	return history
}

// NewVerifierHistory returns the history of a client. It does not interpret changes, so it also follows those of later releases.
func NewVerifierHistory(genesis *chain.Network, anchor Anchor, verifier chain.Verifier) *History {
	history := &History{verifier: verifier, anchor: anchor}
	history.entries.Store(&[]*Entry{{Network: genesis, Threshold: chain.MaxThreshold}})
	return history
}

// GetAnchor returns the epoch to which thresholds refer.
func (h *History) GetAnchor() Anchor { return h.anchor }

// ListEntries returns the entries, indexed by epoch. The caller must not modify the result.
func (h *History) ListEntries() []*Entry { return *h.entries.Load() }

// GetGenesis returns the network of epoch 0.
func (h *History) GetGenesis() *chain.Network { return h.ListEntries()[0].Network }

// GetLatest returns the entry of the highest known epoch.
func (h *History) GetLatest() *Entry {
	entries := h.ListEntries()
	return entries[len(entries)-1]
}

// GetEntry returns the entry of epoch, or an *UnknownEpochError.
func (h *History) GetEntry(epoch chain.Epoch) (*Entry, error) {
	entries := h.ListEntries()
	if uint64(epoch) >= uint64(len(entries)) {
		return nil, &UnknownEpochError{epoch}
	}
	return entries[epoch], nil
}

// FindByEra returns the last known epoch that begins at or before era.
func (h *History) FindByEra(era chain.Era) *Entry {
	entries := h.ListEntries()
	return entries[sort.Search(len(entries), func(index int) bool { return entries[index].Network.FirstEra > era })-1]
}

// FindByHeight returns the last known epoch that begins at or before height.
func (h *History) FindByHeight(height chain.Height) *Entry {
	entries := h.ListEntries()
	return entries[sort.Search(len(entries), func(index int) bool { return entries[index].Network.FirstHeight > height })-1]
}

// AddTransition verifies and adds the transition to epoch, which is at most one above the latest. For a known epoch it
// keeps the transition with the higher threshold. It returns the entry if it is new, so that the caller can store it.
// A valid transition to another hash than the known one gives a *ForkError.
func (h *History) AddTransition(epoch chain.Epoch, transition *Transition) (added *Entry, err error) {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	entries := h.ListEntries()
	if epoch == 0 || uint64(epoch) > uint64(len(entries)) {
		return nil, fmt.Errorf("%w: got the transition to epoch %d, expected 1 to %d", chain.ErrInvalid, epoch, len(entries))
	}
	if added, err = h.buildEntry(entries[epoch-1], transition); err != nil {
		return nil, fmt.Errorf("transition to epoch %d: %w", epoch, err)
	}
	hash := added.Network.EpochHash
	switch {
	case epoch == h.anchor.Epoch && hash != h.anchor.Hash:
		return nil, &ForkError{epoch, h.anchor.Hash, hash}
	case int(epoch) == len(entries):
		entries = append(slices.Clip(entries), added)
	case hash != entries[epoch].Network.EpochHash:
		return nil, &ForkError{epoch, entries[epoch].Network.EpochHash, hash}
	case added.Threshold <= entries[epoch].Threshold:
		return nil, nil
	default:
		added.Network, added.State = entries[epoch].Network, entries[epoch].State
		entries = slices.Clone(entries)
		entries[epoch] = added
	}
	h.entries.Store(&entries)
	return added, nil
}

// ForkError reports that a quorum of one epoch has certified two successors. It wraps chain.ErrInvalid.
type ForkError struct {
	Epoch                chain.Epoch
	KnownHash, OtherHash chain.Hash
}

// Error names both hashes.
func (e *ForkError) Error() string {
	return fmt.Sprintf("the validators of epoch %d have certified a successor with the hash %s, but the known one has %s", e.Epoch-1, e.OtherHash, e.KnownHash)
}

// Unwrap returns chain.ErrInvalid.
func (e *ForkError) Unwrap() error { return chain.ErrInvalid }

func (h *History) buildEntry(previous *Entry, transition *Transition) (*Entry, error) {
	network, changes, err := decodeStep(previous.Network, transition.Step)
	if err != nil {
		return nil, err
	}
	entry := &Entry{Network: network, Transition: transition}
	if entry.Threshold, err = transition.verifySignatures(previous.Network, network, h.verifier); err != nil || previous.State == nil {
		return entry, err
	}
	if entry.State, err = previous.State.replayStep(network, changes); err != nil {
		return nil, err
	}
	entry.Network = entry.State.Network
	return entry, nil
}

// OfferCertificate raises the threshold of the transition to the epoch of certificate, if the certificate is from
// that epoch's first era and has enough signers. It returns the replaced entry, or nil, at once if it does not.
func (h *History) OfferCertificate(certificate *chain.Certificate) (added *Entry, err error) {
	entries, epoch := h.ListEntries(), certificate.Commit.Epoch
	if epoch == 0 || uint64(epoch) >= uint64(len(entries)) {
		return nil, nil
	}
	entry := entries[epoch]
	if certificate.GetEra(entry.Network.Validators) != entry.Network.FirstEra || measureOverlap(entries[epoch-1].Network, entry.Network, certificate) <= entry.Threshold {
		return nil, nil
	}
	return h.AddTransition(epoch, &Transition{entry.Transition.Step, entry.Transition.Certificate, certificate.Append(nil)})
}

// GetThresholdLimit returns the lowest threshold of the transitions from the anchor up to epoch.
func (h *History) GetThresholdLimit(epoch chain.Epoch) chain.Percent {
	limit := chain.MaxThreshold
	for _, entry := range h.ListEntries() {
		if entry.Network.Epoch > h.anchor.Epoch && entry.Network.Epoch <= epoch {
			limit = min(limit, entry.Threshold)
		}
	}
	return limit
}

// FindSigners returns the network whose validators may sign commit in era. It fails with an *UnknownEpochError if
// the transition to that epoch is missing. The proof of an epoch's last block can precede the transition that it announces.
func (h *History) FindSigners(commit *chain.Commit, era chain.Era) (*chain.Network, error) {
	entries, epoch := h.ListEntries(), commit.Epoch
	if required := max(epoch, h.anchor.Epoch); uint64(required) >= uint64(len(entries)) {
		return nil, &UnknownEpochError{required}
	}
	network, err := entries[len(entries)-1].Network.FindSigners(commit, era)
	if errors.Is(err, chain.ErrLaterEpoch) {
		return entries[epoch].Network, nil
	}
	return network, err
}

// VerifyCertificate checks certificate, which was decoded with the network of its commit's epoch, and returns its threshold from the anchor.
func (h *History) VerifyCertificate(certificate *chain.Certificate) (chain.Percent, error) {
	if len(certificate.Headers) == 0 {
		return 0, fmt.Errorf("%w: the certificate for height %d has no signers", chain.ErrInvalid, certificate.Commit.Height)
	}
	era := certificate.GetEra(h.GetLatest().Network.FindByHeight(certificate.Commit.Height).Validators)
	return h.verifySigners(&certificate.Commit, era, certificate.Verify)
}

// VerifySummit is VerifyCertificate for a summit proof.
func (h *History) VerifySummit(summit *chain.SummitProof) (chain.Percent, error) {
	return h.verifySigners(&summit.Commit, summit.Proposal.Body.Era, summit.Verify)
}

func (h *History) verifySigners(commit *chain.Commit, era chain.Era, verify func(*chain.Network, chain.Verifier) (chain.Percent, error)) (chain.Percent, error) {
	network, err := h.FindSigners(commit, era)
	if err != nil {
		return 0, err
	}
	threshold, err := verify(network, h.verifier)
	return min(threshold, h.GetThresholdLimit(commit.Epoch)), err
}
