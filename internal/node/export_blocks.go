package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

const (
	// exportLedgerDirectory holds a copy of the ledger during an export.
	exportLedgerDirectory = home.DataDirectory + "/export-ledger"
	// sealedBlockCount is the number of stored blocks whose outcomes the last seal has, because an archive may lack them.
	sealedBlockCount = 256
)

// exportedState is the state after the last block of an export.
type exportedState struct {
	ledger *ledger.Ledger
	// storedLedger is the state after the last block of store.
	storedLedger *ledger.Ledger
	store        *blockstore.Store
	// records are the exported blocks above store.
	records []*blockstore.Record
	// directory is set if ledger is a copy.
	directory string
}

// executeSupportedBlocks executes blocks in a copy of the ledger. They need not be final, so the home must not serve them.
func executeSupportedBlocks(state *chainState, blocks []replica.SupportedBlock) (*exportedState, error) {
	exported, directory := &exportedState{ledger: state.ledger, storedLedger: state.ledger, store: state.store.Load()}, state.home.GetPath(exportLedgerDirectory)
	if err := os.RemoveAll(directory); err != nil || len(blocks) == 0 {
		return exported, err
	}
	copied, err := state.ledger.OpenCopy(directory)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("copy the ledger to %s: %w", directory, err), os.RemoveAll(directory))
	}
	exported.ledger, exported.directory = copied, directory
	for _, block := range blocks {
		var record *blockstore.Record
		payload, err := copied.DecodePayload(block.Payload)
		if err == nil {
			record, err = executor.ApplyBlock(copied, block.Header, payload, nil)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("execute block %d: %w", block.Header.Height, err), exported.Close())
		}
		exported.records = append(exported.records, record)
	}
	return exported, nil
}

// Close removes the copy of the ledger.
func (s *exportedState) Close() error {
	if s.directory == "" {
		return nil
	}
	return errors.Join(s.ledger.Close(), os.RemoveAll(s.directory))
}

// listAncestors returns the commit hashes of all but the last of s.records.
func (s *exportedState) listAncestors() (hashes []chain.Hash) {
	for _, record := range s.records[:max(0, len(s.records)-1)] {
		hashes = append(hashes, record.Commit.ComputeHash())
	}
	return hashes
}

// writeLastSeal seals all remaining expiry times of the exported chain, and returns the root.
func (s *exportedState) writeLastSeal(path string, network *chain.Network) (chain.Hash, error) {
	keys, err := s.ledger.ListUnsealedKeys()
	if err != nil {
		return chain.Hash{}, err
	}
	commit := s.ledger.GetLastCommit()
	seal := proof.BuildLastSeal(network.ChainID, transfer.GetSealEnd(&commit), keys)
	for epoch := network.GetLatest().FindByHeight(commit.Height); epoch != nil; epoch = epoch.Previous {
		seal.Fees = append(seal.Fees, epoch.Parameters.TransferFee)
	}
	slices.Reverse(seal.Fees)
	if seal.Blocks, err = s.listLastBlocks(); err == nil {
		err = s.addSegments(network, seal.Blocks)
	}
	if err == nil {
		err = fileio.WriteAtomically(path+proof.SealTransfersSuffix, func(writer io.Writer) error { return seal.WriteTransfers(writer, s.listTransfers) })
	}
	if err != nil {
		return chain.Hash{}, err
	}
	return seal.GetRoot(), fileio.WriteAtomically(path, seal.WriteFile)
}

// findRecord returns nil for a pruned or damaged block, which is no reason to refuse the balances.
func (s *exportedState) findRecord(height chain.Height) *blockstore.Record {
	if storedHeight := s.store.GetLastCommit().Height; height > storedHeight {
		return s.records[height-storedHeight-1]
	}
	record, _ := s.store.ReadRecord(height)
	return record
}

// listLastBlocks returns the outcomes of s.records, and of the readable blocks directly before them.
func (s *exportedState) listLastBlocks() (blocks []proof.SealedBlock, _ error) {
	lastHeight, storedHeight := s.ledger.GetLastCommit().Height, s.store.GetLastCommit().Height
	for height := lastHeight; height > 0 && height+sealedBlockCount > storedHeight; height-- {
		record := s.findRecord(height)
		if record == nil {
			break
		}
		payload, err := s.ledger.DecodePayload(record.Payload)
		if err != nil {
			return nil, fmt.Errorf("decode block %d: %w", height, err)
		}
		block := proof.SealedBlock{Commit: record.Commit}
		block.IDs, block.Outcomes = payload.(*ledger.Payload).SelectOrdered(record.Outcomes)
		blocks = append(blocks, block)
	}
	slices.Reverse(blocks)
	return blocks, nil
}

// listTransfers returns the ordered transfers of one of listLastBlocks.
func (s *exportedState) listTransfers(height chain.Height) (transfers []transfer.Transfer, _ error) {
	record := s.findRecord(height)
	if record == nil {
		return nil, fmt.Errorf("block %d has become unreadable; repeat the export", height)
	}
	payload, err := s.ledger.DecodePayload(record.Payload)
	if err != nil {
		return nil, fmt.Errorf("decode block %d: %w", height, err)
	}
	ordered, err := payload.(*ledger.Payload).ListOrdered(record.Outcomes)
	for index := range ordered {
		transfers = append(transfers, ordered[index].Transfer)
	}
	return transfers, err
}

// addSegments gives each of blocks the content of its own seal, unless a block with one of those keys is pruned.
func (s *exportedState) addSegments(network *chain.Network, blocks []proof.SealedBlock) error {
	if len(blocks) == 0 {
		return nil
	}
	parent := s.store.GetLastCommit()
	if height := blocks[0].Commit.Height - 1; height == 0 {
		parent = network.GetGenesisCommit()
	} else if record := s.findRecord(height); record != nil {
		parent = record.Commit
	} else if height != parent.Height {
		parent, blocks = blocks[0].Commit, blocks[1:]
	}
	start := transfer.GetSealEnd(&parent)
	keys, err := s.listOrderedKeys(network, transfer.KeyRange{Start: start, End: transfer.GetSealEnd(new(s.ledger.GetLastCommit()))})
	if err != nil {
		return err
	}
	for index := range blocks {
		block := &blocks[index]
		end := transfer.GetSealEnd(&block.Commit)
		keyCount, _ := slices.BinarySearchFunc(keys, end, transfer.CompareKeys)
		segment := &transfer.Segment{KeyRange: transfer.KeyRange{Start: start, End: end}, Keys: keys[:keyCount]}
		if block.MatchesSegment(network.ChainID, segment) {
			block.Segment = segment
		}
		start, keys = end, keys[keyCount:]
	}
	return nil
}

// listOrderedKeys returns, in ascending order, the keys in keyRange that a readable block or the replay set of s.storedLedger has.
func (s *exportedState) listOrderedKeys(network *chain.Network, keyRange transfer.KeyRange) ([]transfer.Key, error) {
	keys, err := s.storedLedger.ListUnsealedKeys()
	if err != nil {
		return nil, err
	}
	keys = slices.DeleteFunc(keys, func(key transfer.Key) bool { return !keyRange.Contains(key) })
	for height := s.ledger.GetLastCommit().Height; height > 0; height-- {
		record := s.findRecord(height)
		if record == nil || network.PrecedesWindow(&record.Commit, keyRange.Start.ExpiresAt) {
			break
		}
		if keys, err = s.ledger.AppendOrderedKeys(keys, keyRange, record.Payload, record.Outcomes); err != nil {
			return nil, fmt.Errorf("decode block %d: %w", height, err)
		}
	}
	slices.SortFunc(keys, transfer.CompareKeys)
	return slices.Compact(keys), nil
}
