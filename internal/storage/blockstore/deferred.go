package blockstore

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// deferredFileName has the concatenated hashes of the record keys that the upgrade could not check, because a gap separated
// them from the ledger. It distinguishes them from frames inside payloads. A damaged hash matches no record.
// The third release's file version1-deferred lists unanchored records too, so it is never read.
const deferredFileName = "version1-deferred-anchored"

func (k *recordKey) computeHash() chain.Hash {
	return chain.HashPayload(append(k.commit.Append(nil), k.outcomesHash[:]...))
}

func (s *Store) readDeferredHashes() (map[chain.Hash]bool, error) {
	content, err := storage.ReadFile(s.config.FS, s.getPath(deferredFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	hashes := map[chain.Hash]bool{}
	for size := len(chain.Hash{}); len(content) >= size; content = content[size:] {
		hashes[chain.Hash(content)] = true
	}
	return hashes, nil
}

// deferUncheckedRecords adds the anchored, unchecked records to deferredFileName, except those that the replay refused and their descendants.
func (s *Store) deferUncheckedRecords() error {
	// An interrupted upgrade may have moved deferred records already.
	hashes, err := s.readDeferredHashes()
	if err != nil {
		return err
	}
	isRefused := map[chain.Hash]bool{}
	compareHeights := func(a, b recordKey) int { return cmp.Compare(a.commit.Height, b.commit.Height) }
	for _, key := range slices.SortedFunc(maps.Keys(s.upgrade.unchecked), compareHeights) {
		if key.commit.Height <= s.lastCommit.Height+1 || isRefused[key.commit.Previous] {
			isRefused[key.commit.ComputeHash()] = true
		} else if !s.upgrade.unanchored[key] {
			hashes[key.computeHash()] = true
		}
	}
	if len(hashes) == 0 {
		return nil
	}
	var content []byte
	for _, hash := range slices.SortedFunc(maps.Keys(hashes), func(a, b chain.Hash) int { return slices.Compare(a[:], b[:]) }) {
		content = append(content, hash[:]...)
	}
	return storage.WriteFile(s.config.FS, s.getPath(deferredFileName), content)
}

// appendDeferredBlocks adds to blocks the deferred ones of loaded that are below the ledger and pass the checks of verifySegment.
func (s *Store) appendDeferredBlocks(blocks []decodedFrame, loaded *unprovenContent, proven provenCommits) ([]decodedFrame, error) {
	hashes, err := s.readDeferredHashes()
	if err != nil || len(hashes) == 0 {
		return blocks, err
	}
	isSelected, isForgedCommit := map[chain.Height]bool{}, map[chain.Hash]bool{}
	for _, next := range loaded.proven {
		isSelected[next.height] = true
	}
	for _, next := range loaded.intact {
		if next.record == nil || next.height >= s.GetLastCommit().Height {
			continue
		}
		key, hash := computeRecordKey(next.record), next.record.Commit.ComputeHash()
		if provenHash, exists := proven[next.height]; (exists && provenHash != hash) || isForgedCommit[key.commit.Previous] {
			isForgedCommit[hash] = true
		}
		if isForgedCommit[hash] || !hashes[key.computeHash()] || isSelected[next.height] || s.HasBlock(next.height) {
			continue
		}
		switch err := s.verifyRecord(next.record); {
		case err == nil:
			blocks, isSelected[next.height] = append(blocks, next), true
		case isInvalid(err):
			isForgedCommit[hash] = true
		default:
			return nil, err
		}
	}
	slices.SortStableFunc(blocks, func(a, b decodedFrame) int { return cmp.Compare(a.height, b.height) })
	return blocks, nil
}
