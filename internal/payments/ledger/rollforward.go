package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// redoState brings the record chunks of one snapshot to the height of a later one.
//
// With its certified outcome, a transfer adds known amounts to two records and
// reads no other, so any subset of the chunks can be updated. The sums commute
// modulo 2^64, so blocks are applied downward, each proven by its successor's commit.
// A chunk counts as present only once it matches the later manifest.
type redoState struct {
	// height and commitHash identify the next block to apply.
	height     chain.Height
	commitHash chain.Hash
	blockCount uint64
	// isHeld marks the record chunks that the blocks are applied to.
	isHeld []bool
	// base maps the later snapshot's addresses and the restore file. It is nil before the first block.
	base *baseState
}

var _ application.RollingRestorer = (*restorer)(nil)

func (r *restorer) RollForward(height chain.Height, root chain.Hash, encodedManifest []byte) error {
	l, earlier := r.ledger, r.manifest
	if r.isReleased {
		return errRestorerReleased
	}
	if r.redo != nil || height <= earlier.commit.Height {
		return fmt.Errorf("cannot roll forward to height %d: expected a height above %d and no missing block", height, earlier.commit.Height)
	}
	later, err := decodeManifest(encodedManifest, root, l.config.Network.ChainID, height, l.limits.chunkSize)
	if err != nil {
		return fmt.Errorf("%w snapshot: %w", chain.ErrInvalid, err)
	}
	wasMissing := r.isMissing
	r.manifest, r.isMissing = later, slices.Repeat([]bool{true}, later.getChunkCount())
	if err := r.checkAddressPrefix(); err != nil {
		return err
	}
	name := formatFileName(restoreFilePrefix, height)
	if err := l.directory.renameDurably(r.files.records.name, name); err != nil {
		return err
	}
	r.files.records.name = name
	// The records of new accounts start as zeros.
	if err := errors.Join(r.reserveSpace(), r.files.records.truncateFile(int64(earlier.getRecordBytes())), r.files.records.truncateFile(int64(later.getRecordBytes()))); err != nil {
		return err
	}
	if wereRecordsMissing := wasMissing[earlier.getAddressChunkCount():]; slices.Contains(wereRecordsMissing, false) {
		r.redo = &redoState{height: height, commitHash: later.commit.ComputeHash(), blockCount: uint64(height - earlier.commit.Height)}
		for index := range later.getChunkCount() - later.getAddressChunkCount() {
			r.redo.isHeld = append(r.redo.isHeld, index >= len(wereRecordsMissing) || !wereRecordsMissing[index])
		}
	}
	unchangedCount := copy(r.isMissing, wasMissing[:len(earlier.getFullAddressHashes())])
	return r.findMissingChunks(unchangedCount, later.getAddressChunkCount(), true)
}

func (r *restorer) GetMissingBlocks() (last chain.Height, count uint64) {
	if r.redo == nil {
		return 0, 0
	}
	return r.redo.height, r.redo.blockCount
}

func (r *restorer) ApplyBlock(commit *chain.Commit, payload, outcomes []byte) (err error) {
	redo, m := r.redo, r.manifest
	if redo == nil || slices.Contains(r.isMissing[:m.getAddressChunkCount()], true) {
		return fmt.Errorf("block %d was applied although no block is missing or an address chunk is", commit.Height)
	}
	if commit.ComputeHash() != redo.commitHash {
		return fmt.Errorf("%w: commit %d is not the certified one at height %d", chain.ErrInvalid, commit.Height, redo.height)
	}
	if redo.base == nil {
		if redo.base, err = r.ledger.mapBase(m, r.files.records.name, nil); err != nil {
			return err
		}
	}
	entries, err := r.decodeVerifiedEntries(commit, payload, outcomes)
	if err != nil {
		return err
	}
	for index := range entries {
		if err := r.redoEntry(&entries[index], transfer.Outcome(outcomes[index])); err != nil {
			return err
		}
	}
	if redo.height, redo.commitHash, redo.blockCount = redo.height-1, commit.Previous, redo.blockCount-1; redo.blockCount > 0 {
		return nil
	}
	r.releaseRedo()
	return r.findMissingChunks(m.getAddressChunkCount(), m.getChunkCount(), false)
}

// decodeVerifiedEntries resolves the entries against the later snapshot's addresses and checks them against the outcome root.
func (r *restorer) decodeVerifiedEntries(commit *chain.Commit, payload, outcomes []byte) ([]Entry, error) {
	entries, err := parseEntries(payload)
	if err != nil {
		return nil, fmt.Errorf("%w payload: %w", chain.ErrInvalid, err)
	}
	base := r.redo.base
	resolveAccount := func(index *AccountIndex, address *chain.PublicKey) bool {
		switch {
		case *index == NoAccount:
			*index = base.index.findAddress(base.addresses, address)
		case *index < base.manifest.accountCount:
			*address = *getAddressAt(base.addresses, *index)
		default:
			return false
		}
		return true
	}
	for index := range entries {
		entry := &entries[index]
		if !resolveAccount(&entry.SenderIndex, &entry.Sender) || !resolveAccount(&entry.RecipientIndex, &entry.Recipient) {
			return nil, fmt.Errorf("%w payload: entry %d has an account index of %d or more", chain.ErrInvalid, index, base.manifest.accountCount)
		}
		entry.ID = entry.ComputeID(base.manifest.chainID)
	}
	return entries, r.ledger.verifyEntryOutcomes(commit, &Payload{entries: entries}, outcomes)
}

// redoEntry has the effect of Ledger.applyEntry on the held chunks.
func (r *restorer) redoEntry(entry *Entry, outcome transfer.Outcome) error {
	if outcome == Dropped {
		return nil
	}
	if outcome != transfer.Applied {
		return r.addToRecord(entry.SenderIndex, record{nonce: 1})
	}
	return errors.Join(r.addToRecord(entry.SenderIndex, record{balance: -entry.Amount, nonce: 1}), r.addToRecord(entry.RecipientIndex, record{balance: entry.Amount}))
}

func (r *restorer) addToRecord(index AccountIndex, delta record) error {
	if index == NoAccount {
		return fmt.Errorf("block %d changes an account that the snapshot at height %d lacks", r.redo.height, r.manifest.commit.Height)
	}
	offset := int(index) * recordSize
	if !r.redo.isHeld[offset/r.manifest.chunkSize] {
		return nil
	}
	var encoded [recordSize]byte
	current := decodeRecord(r.redo.base.records[offset:])
	record{balance: current.balance + delta.balance, nonce: current.nonce + delta.nonce}.encodeRecord(encoded[:])
	return r.files.records.writeAt(encoded[:], int64(offset))
}

func (r *restorer) releaseRedo() {
	if r.redo != nil {
		r.redo.base.releaseMappings(nil)
		r.redo = nil
	}
}
