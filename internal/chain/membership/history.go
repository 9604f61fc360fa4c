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
	// Transition is nil in the first entry, and after ReleaseTransition.
	Transition *Transition
	// Threshold is that of Transition in the previous epoch's set.
	Threshold chain.Percent
}

// History is the list of epochs that follow from a genesis by verified transitions. It is safe for concurrent use.
type History struct {
	verifier chain.Verifier
	genesis  *chain.Network
	anchor   Anchor
	// readTransition is nil, or returns a transition that ReleaseTransition has removed from its entry.
	readTransition func(chain.Epoch) (*Transition, error)
	// writeMutex serializes the replacements of entries.
	writeMutex sync.Mutex
	entries    atomic.Pointer[[]*Entry]
	// hasAnchorSummary is the result of HasAnchorSummary.
	hasAnchorSummary atomic.Bool
}

// Anchor is the epoch that a verifier trusts. Thresholds refer to its validator set and the later ones. The zero value is the genesis.
type Anchor struct {
	Epoch chain.Epoch
	// Hash is the EpochHash of that epoch. It covers all earlier ones.
	Hash chain.Hash
	// SummaryHash is optional. With it, a verifier needs the earlier epochs only for their own blocks.
	SummaryHash chain.Hash
}

// NewHistory returns the history of a node, whose entries have states.
func NewHistory(genesis *State, verifier chain.Verifier) *History {
	history := &History{verifier: verifier, genesis: genesis.Network}
	history.entries.Store(&[]*Entry{{Network: genesis.Network, State: genesis, Threshold: chain.MaxThreshold}})
	return history
}

// NewStoredHistory is NewHistory for a caller that stores the transitions. Its states have no Changes.
func NewStoredHistory(genesis *State, verifier chain.Verifier, readTransition func(chain.Epoch) (*Transition, error)) *History {
	history := NewHistory(genesis, verifier)
	history.readTransition = readTransition
	return history
}

// NewVerifierHistory returns the history of a client. It does not interpret changes, so it also follows those of later releases.
func NewVerifierHistory(genesis *chain.Network, anchor Anchor, verifier chain.Verifier) *History {
	history := &History{verifier: verifier, genesis: genesis, anchor: anchor}
	history.entries.Store(&[]*Entry{{Network: genesis, Threshold: chain.MaxThreshold}})
	return history
}

// GetAnchor returns the epoch to which thresholds refer.
func (h *History) GetAnchor() Anchor { return h.anchor }

// ListEntries returns the entries of consecutive epochs. They are indexed by epoch, except after AddSummarizedEpochs. The caller must not modify the result.
func (h *History) ListEntries() []*Entry { return *h.entries.Load() }

// GetGenesis returns the network of epoch 0.
func (h *History) GetGenesis() *chain.Network { return h.genesis }

// GetLatest returns the entry of the highest known epoch.
func (h *History) GetLatest() *Entry {
	entries := h.ListEntries()
	return entries[len(entries)-1]
}

// GetEntry returns the entry of epoch, or an *UnknownEpochError.
func (h *History) GetEntry(epoch chain.Epoch) (*Entry, error) {
	if entry := findEntry(h.ListEntries(), epoch); entry != nil {
		return entry, nil
	}
	return nil, &UnknownEpochError{epoch}
}

func findEntry(entries []*Entry, epoch chain.Epoch) *Entry {
	if first := entries[0].Network.Epoch; epoch >= first && uint64(epoch-first) < uint64(len(entries)) {
		return entries[epoch-first]
	}
	return nil
}

// GetTransition returns the transition of entry, which is not the first one.
func (h *History) GetTransition(entry *Entry) (*Transition, error) {
	if entry.Transition != nil {
		return entry.Transition, nil
	}
	return h.readTransition(entry.Network.Epoch)
}

// ReleaseTransition frees the memory of the transition to epoch, which the caller of NewStoredHistory has stored.
func (h *History) ReleaseTransition(epoch chain.Epoch) {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	entries := slices.Clone(h.ListEntries())
	entries[epoch] = new(*entries[epoch])
	entries[epoch].Transition = nil
	h.entries.Store(&entries)
}

// FindByEra returns the last known epoch that begins at or before era, or else the first.
func (h *History) FindByEra(era chain.Era) *Entry {
	entries := h.ListEntries()
	return entries[sort.Search(len(entries)-1, func(index int) bool { return entries[index+1].Network.FirstEra > era })]
}

// FindByHeight returns the last known epoch that begins at or before height, or else the first.
func (h *History) FindByHeight(height chain.Height) *Entry {
	entries := h.ListEntries()
	return entries[sort.Search(len(entries)-1, func(index int) bool { return entries[index+1].Network.FirstHeight > height })]
}

// AddTransition verifies and adds the transition to epoch, which is at most one above the latest. For a known epoch it
// keeps the transition with the higher threshold. It returns the entry if it is new, so that the caller can store it.
// A valid transition to another hash than the known one gives a *ForkError.
func (h *History) AddTransition(epoch chain.Epoch, transition *Transition) (added *Entry, err error) {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	entries := h.ListEntries()
	first := entries[0].Network.Epoch
	if epoch <= first || findEntry(entries, epoch-1) == nil {
		return nil, fmt.Errorf("%w: got the transition to epoch %d, expected %d to %d", chain.ErrInvalid, epoch, first+1, int(first)+len(entries))
	}
	index := int(epoch - first)
	if added, err = h.buildEntry(entries[index-1], transition); err != nil {
		return nil, fmt.Errorf("transition to epoch %d: %w", epoch, err)
	}
	hash := added.Network.EpochHash
	switch {
	case epoch == h.anchor.Epoch && hash != h.anchor.Hash:
		return nil, &ForkError{epoch, h.anchor.Hash, hash}
	case index == len(entries):
		entries = append(slices.Clip(entries), added)
	case hash != entries[index].Network.EpochHash:
		return nil, &ForkError{epoch, entries[index].Network.EpochHash, hash}
	case added.Threshold <= entries[index].Threshold:
		return nil, nil
	default:
		added.Network, added.State = entries[index].Network, entries[index].State
		entries = slices.Clone(entries)
		entries[index] = added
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
	if entry.Network = entry.State.Network; h.readTransition != nil {
		entry.State.Changes, entry.State.step = nil, nil
	}
	return entry, nil
}

// OfferCertificate raises the threshold of the transition to the epoch of certificate, if the certificate is from
// that epoch's first era and has enough signers. It returns the replaced entry, or nil, at once if it does not.
func (h *History) OfferCertificate(certificate *chain.Certificate) (added *Entry, err error) {
	entries, epoch := h.ListEntries(), certificate.Commit.Epoch
	entry := findEntry(entries, epoch)
	if entry == nil || entry == entries[0] {
		return nil, nil
	}
	if certificate.GetEra(entry.Network.Validators) != entry.Network.FirstEra || measureOverlap(entry.Network.Previous, entry.Network, certificate) <= entry.Threshold {
		return nil, nil
	}
	known, err := h.GetTransition(entry)
	if err != nil {
		return nil, err
	}
	return h.AddTransition(epoch, &Transition{known.Step, known.Certificate, certificate.Append(nil)})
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
	for _, required := range []chain.Epoch{max(epoch, h.anchor.Epoch), epoch} {
		if findEntry(entries, required) == nil {
			return nil, &UnknownEpochError{required}
		}
	}
	network, err := entries[len(entries)-1].Network.FindSigners(commit, era)
	if errors.Is(err, chain.ErrLaterEpoch) {
		return findEntry(entries, epoch).Network, nil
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
