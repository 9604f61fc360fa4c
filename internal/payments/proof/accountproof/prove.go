package accountproof

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// ErrChangesUnknown reports that a proof needs a level of which only the roots are known.
var ErrChangesUnknown = errors.New("the changes since the committed snapshot are not all known")

// ErrBucketFull reports that the proof of an absent address would exceed MaxSize.
var ErrBucketFull = errors.New("the address has no account, and its bucket is too large to prove that")

// noChanges has no entries, for the proof of a stored state.
var noChanges = new(Changes)

// Source reads the accounts of one state.
type Source interface {
	FindAccount(address chain.PublicKey) (index uint32, exists bool, err error)
	// ReadChunk returns the bytes of a chunk from start to below end. start is a multiple of 1 KiB.
	ReadChunk(index, start, end int) ([]byte, error)
	GetAddressSet() (*AddressSet, error)
	// ListAddresses returns the addresses of bucket in index order.
	ListAddresses(bucket Bucket) ([]chain.PublicKey, error)
}

// State is a stored state from which proofs are built.
type State struct {
	Summary
	ChunkHashes []chain.Hash
	Source      Source
	// Subtrees may be nil.
	Subtrees *SubtreeCache
}

// ProveCurrent returns the proof of address after changes, whose base is s. The commit with the state root of changes verifies it.
func (s *State) ProveCurrent(changes *Changes, address chain.PublicKey) ([]byte, error) {
	return s.proveAccount(changes.AppendRoots([]byte{kindCurrent}), changes, address)
}

// ProveActivation returns the proof of address in s, which is the activation state. The commit with the state root of changes verifies it.
func (s *State) ProveActivation(changes *Changes, address chain.PublicKey) ([]byte, error) {
	return s.proveAccount(changes.AppendRoots([]byte{kindActivation}), noChanges, address)
}

// ProveSnapshot returns the proof of address in s. Any commit that names s as its snapshot verifies it.
func (s *State) ProveSnapshot(address chain.PublicKey) ([]byte, error) {
	return s.proveAccount([]byte{kindSnapshot}, noChanges, address)
}

// proofWriter builds a proof, and keeps its first error.
type proofWriter struct {
	encoded []byte
	err     error
}

func (w *proofWriter) recordError(err error) { w.err = cmp.Or(w.err, err) }

func (w *proofWriter) appendPath(path []chain.Hash) {
	w.encoded = codec.AppendCount(w.encoded, len(path))
	for _, hash := range path {
		w.encoded = append(w.encoded, hash[:]...)
	}
}

func (s *State) proveAccount(header []byte, changes *Changes, address chain.PublicKey) ([]byte, error) {
	w := &proofWriter{encoded: s.appendSummary(header)}
	if index, exists := w.proveIndex(s, changes, address); exists {
		w.proveRecord(s, changes, index)
	}
	if len(w.encoded) > MaxSize {
		w.recordError(fmt.Errorf("%w: the proof has %d bytes, expected at most %d", ErrBucketFull, len(w.encoded), MaxSize))
	}
	if w.err != nil {
		return nil, w.err
	}
	return w.encoded, nil
}

func (w *proofWriter) proveIndex(base *State, changes *Changes, address chain.PublicKey) (index uint32, exists bool) {
	index, isInBase, err := base.Source.FindAccount(address)
	if err != nil {
		w.recordError(err)
		return 0, false
	}
	if w.encoded = codec.AppendBool(w.encoded, isInBase); isInBase {
		w.encoded = binary.BigEndian.AppendUint32(w.encoded, index)
		w.proveItem(base, base.locateAddress(index))
		return index, true
	}
	for depth := range LevelCount {
		if value := w.proveKey(createdFormat, changes.created[depth], depth, address[:]); value != nil {
			return binary.BigEndian.Uint32(value), true
		}
	}
	w.proveAbsence(base.Source, address)
	return 0, false
}

func (w *proofWriter) proveRecord(base *State, changes *Changes, index uint32) {
	for depth := range LevelCount {
		if w.proveKey(changedFormat, changes.changed[depth], depth, encodeChangedKey(index)) != nil {
			return
		}
	}
	w.proveItem(base, base.locateRecord(index))
}
