package ledger

import (
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// ErrProofUnavailable reports that this node does not have the state that a proof needs.
var ErrProofUnavailable = errors.New("account proof unavailable")

var errNotActivated = fmt.Errorf("%w: no block of rules version 2 has been executed", ErrProofUnavailable)

// AccountProof is the input of accountproof.Verify.
type AccountProof struct {
	Encoded []byte
	// CommitHeight is the height of the executed commit that verifies the proof.
	CommitHeight chain.Height
}

// ProvableState is a state for which ProveAccountAt succeeds.
type ProvableState struct {
	Height chain.Height
	// Time is that of the block at Height, or 0 if IsActivation is set.
	Time chain.Timestamp
	// IsActivation is set for the last state before rules version 2.
	IsActivation bool
}

// getRecentChanges returns the changes after the last executed block, and its height.
func (l *Ledger) getRecentChanges() (recent *recentChanges, height chain.Height, _ error) {
	err := l.readTable(func(table *accountTable) error {
		if recent, height = table.recent, table.height; recent == nil {
			return errNotActivated
		}
		return nil
	})
	return recent, height, err
}

// ProveAccount proves the state of address, or its absence, after the last executed block.
// An error is ErrClosed, or wraps ErrProofUnavailable or ErrCorrupt.
func (l *Ledger) ProveAccount(address chain.PublicKey) (AccountProof, error) {
	recent, height, err := l.getRecentChanges()
	if err != nil {
		return AccountProof{}, err
	}
	encoded, err := l.buildProof(recent.BaseHeight, func(base *accountproof.State) ([]byte, error) { return base.ProveCurrent(recent, address) })
	return AccountProof{Encoded: encoded, CommitHeight: height}, err
}

// ProveAccountAt is ProveAccount for the state at height, which ListProvableStates must list.
func (l *Ledger) ProveAccountAt(height chain.Height, address chain.PublicKey) (AccountProof, error) {
	recent, executedHeight, err := l.getRecentChanges()
	switch {
	case err != nil:
		return AccountProof{}, err
	case height == recent.ActivationHeight:
		encoded, err := l.buildProof(height, func(state *accountproof.State) ([]byte, error) { return state.ProveActivation(recent, address) })
		return AccountProof{Encoded: encoded, CommitHeight: executedHeight}, err
	case l.isCommittedSnapshot(height, recent):
		encoded, err := l.buildProof(height, func(state *accountproof.State) ([]byte, error) { return state.ProveSnapshot(address) })
		return AccountProof{Encoded: encoded, CommitHeight: height + l.getSnapshotDelay()}, err
	default:
		return AccountProof{}, fmt.Errorf("%w: height %d is neither the activation height %d nor that of a later committed snapshot",
			ErrProofUnavailable, height, recent.ActivationHeight)
	}
}

func (l *Ledger) isCommittedSnapshot(height chain.Height, recent *recentChanges) bool {
	return l.store.catalog.isSnapshotHeight(height) && recent.ActivationHeight < height && height <= recent.BaseHeight
}

// ListProvableStates returns the stored states for ProveAccountAt in ascending order.
func (l *Ledger) ListProvableStates() (states []ProvableState) {
	recent, _, err := l.getRecentChanges()
	if err != nil {
		return nil
	}
	for _, state := range l.store.catalog.listStates() {
		commit := &state.manifest.commit
		if isActivation := commit.Height == recent.ActivationHeight; isActivation || l.isCommittedSnapshot(commit.Height, recent) {
			states = append(states, ProvableState{Height: commit.Height, Time: commit.Time, IsActivation: isActivation})
		}
	}
	return states
}

// buildProof calls prove with the state at height, which is the activation state or a later snapshot.
func (l *Ledger) buildProof(height chain.Height, prove func(*accountproof.State) ([]byte, error)) (encoded []byte, _ error) {
	state, err := l.openProvableState(height)
	if err == nil {
		encoded, err = prove(state)
	}
	return encoded, classifyProofError(err)
}

// classifyProofError wraps ErrProofUnavailable around an error for a missing part of a state.
func classifyProofError(err error) error {
	if errors.Is(err, application.ErrSnapshotUnavailable) || errors.Is(err, accountproof.ErrChangesUnknown) {
		return fmt.Errorf("%w: %w", ErrProofUnavailable, err)
	}
	return err
}

func (l *Ledger) openProvableState(height chain.Height) (*accountproof.State, error) {
	view, err := l.findState(height)
	if err != nil {
		return nil, err
	}
	m := view.manifest
	if !m.commit.IsExtended {
		if m, err = l.getActivationManifest(m); err != nil {
			return nil, err
		}
	}
	source := &proofSource{ledger: l, geometry: m.geometry, readChunk: l.newChunkReader(height)}
	return &accountproof.State{Summary: m.computeSummary(), ChunkHashes: m.chunkHashes, Source: source, Subtrees: &l.subtrees}, nil
}

// proofSource implements accountproof.Source.
type proofSource struct {
	geometry
	ledger    *Ledger
	readChunk chunkFiller
}

func (s *proofSource) FindAccount(address chain.PublicKey) (index uint32, exists bool, _ error) {
	state, err := s.ledger.GetAccount(address)
	return uint32(state.Index), state.Exists && state.Index < s.accountCount, err
}

func (s *proofSource) ReadChunk(index, start, end int) ([]byte, error) {
	location := s.locateChunk(index)
	location.offset, location.size = location.offset+start, end-start
	chunk := make([]byte, location.size)
	err := s.readChunk(chunk, location)
	clearStamps(chunk, location)
	return chunk, err
}

func (s *proofSource) GetAddressSet() (*accountproof.AddressSet, error) {
	return s.ledger.addressSets.getSet(s.geometry, s.readChunk)
}

func (s *proofSource) ListAddresses(bucket accountproof.Bucket) ([]chain.PublicKey, error) {
	candidates, err := s.ledger.addressKeys.listCandidates(s.geometry, s.readChunk, bucket)
	if err != nil {
		return nil, err
	}
	return s.ledger.listBucketAddresses(candidates, bucket)
}

// FindMissingActivationState returns the height of the activation state if the ledger has executed past it and does not hold it.
func (l *Ledger) FindMissingActivationState() (height chain.Height, isMissing bool) {
	recent, _, err := l.getRecentChanges()
	if err != nil {
		return 0, false
	}
	_, err = l.store.catalog.findState(recent.ActivationHeight)
	return recent.ActivationHeight, err != nil
}
