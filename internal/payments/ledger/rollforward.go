package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// redoState brings the record chunks of one snapshot to the height of a later one.
//
// With its certified outcome, a transfer adds known amounts to its accounts and the treasury,
// and reads no other record, so any subset of the chunks can be updated. The sums commute
// modulo 2^53, so blocks are applied downward, each proven by its successor's commit.
// A chunk counts as present only once it matches the later manifest.
type redoState struct {
	// height and commitHash identify the next block to apply.
	height     chain.Height
	commitHash chain.Hash
	blockCount uint64
	// heldChunks lists the record chunks that the blocks are applied to.
	heldChunks []int
	// sums holds the additions that have not been written to those chunks.
	sums recordMap
	// addresses has the later snapshot's addresses, and an index of those that are not local. It
	// is nil before the first block.
	addresses *layout
}

var _ application.RollingRestorer = (*restorer)(nil)

func (r *restorer) RollForward(height chain.Height, root chain.Hash, encodedManifest []byte) error {
	return r.runStep(func() error {
		earlier := r.manifest
		if r.redo != nil || height <= earlier.commit.Height {
			return fmt.Errorf("cannot roll forward to height %d: expected a height above %d and no missing block",
				height, earlier.commit.Height)
		}
		later, err := r.store.decodeManifest(encodedManifest, root, height)
		if err != nil {
			return fmt.Errorf("%w snapshot: %w", chain.ErrInvalid, err)
		}
		if err := r.changeSnapshot(later); err != nil || r.redo != nil {
			return err
		}
		return r.saveProgress()
	})
}

// changeSnapshot makes later the staged state, and sets r.redo if staged chunks need the blocks up to it.
func (r *restorer) changeSnapshot(later *manifest) error {
	earlier, earlierStatuses := r.manifest, r.statuses
	// Patches are usually far smaller than an interval's blocks, so the first change of snapshot
	// drops them. Later changes keep them, so that a restore ends on any link.
	if r.hasRolledForward {
		if err := r.stageChunks(0, len(earlierStatuses), chunkPatched); err != nil {
			return err
		}
	}
	r.hasRolledForward = true
	if err := r.setManifest(later); err != nil {
		return err
	}
	if err := r.replaySet.setManifest(later); err != nil {
		return err
	}
	heldChunks, err := r.carryOverChunks(earlier, earlierStatuses)
	if len(heldChunks) > 0 {
		r.redo = &redoState{
			height: later.commit.Height, commitHash: later.commit.ComputeHash(),
			blockCount: uint64(later.commit.Height - earlier.commit.Height), heldChunks: heldChunks, sums: newRecordMap(),
		}
	}
	return err
}

// carryOverChunks keeps the staged chunks of the earlier manifest that are unchanged. It returns
// the staged record chunks that did change, after it has extended them with zeros for new accounts.
func (r *restorer) carryOverChunks(earlier *manifest, earlierStatuses []chunkStatus) (heldChunks []int, _ error) {
	for earlierIndex, status := range earlierStatuses {
		earlierLocation := earlier.locateChunk(earlierIndex)
		index, found := r.manifest.findChunk(earlierLocation)
		if status != chunkStaged || !found {
			continue
		}
		if earlier.chunkHashes[earlierIndex] == r.manifest.chunkHashes[index] {
			r.statuses[index] = chunkStaged
			continue
		}
		if earlierLocation.isAddresses {
			continue
		}
		heldChunks = append(heldChunks, index)
		if location := r.manifest.locateChunk(index); location.size > earlierLocation.size {
			clear(r.chunkBuffer)
			if _, err := r.readStagedChunk(earlierLocation); err != nil {
				return nil, err
			}
			if err := r.writeStagedChunk(r.chunkBuffer[:location.size], location); err != nil {
				return nil, err
			}
		}
	}
	return heldChunks, nil
}

func (r *restorer) GetMissingBlocks() (last chain.Height, count uint64) {
	if r.redo == nil {
		return 0, 0
	}
	return r.redo.height, r.redo.blockCount
}

func (r *restorer) ApplyBlock(commit *chain.Commit, payload, outcomes []byte) error {
	return r.runStep(func() error {
		redo := r.redo
		if redo == nil || slices.Contains(r.statuses[:r.manifest.getAddressChunkCount()], chunkMissing) {
			return fmt.Errorf("block %d was applied although no block is missing or an address chunk is", commit.Height)
		}
		if commit.ComputeHash() != redo.commitHash {
			return fmt.Errorf("%w: commit %d is not the certified one at height %d",
				chain.ErrInvalid, commit.Height, redo.height)
		}
		entries, err := r.decodeVerifiedEntries(commit, payload, outcomes)
		if err != nil {
			return err
		}
		if err := r.redoBlock(commit, entries, outcomes); err != nil {
			return err
		}
		r.replaySet.addOrderedKeys(entries, outcomes)
		redo.height, redo.commitHash, redo.blockCount = redo.height-1, commit.Previous, redo.blockCount-1
		if redo.blockCount == 0 || redo.sums.count >= r.store.limits.overlayWeight {
			err = r.writeSums()
		}
		if err != nil || redo.blockCount > 0 {
			return err
		}
		return errors.Join(r.saveProgress(), r.releaseRedo(), r.adoptStagedChunks(), r.replaySet.adoptOrderedKeys())
	})
}

// indexNewAddresses sets r.redo.addresses.
func (r *restorer) indexNewAddresses() error {
	local := r.store.getNewestLayout()
	addresses := &layout{geometry: r.manifest.geometry, hasher: local.hasher, missTrackers: local.missTrackers}
	if err := r.store.attachAddresses(addresses); err != nil {
		return err
	}
	if err := r.store.extendIndex(addresses, min(local.accountCount, addresses.accountCount), nil); err != nil {
		return err
	}
	r.redo.addresses = addresses
	return nil
}

// decodeVerifiedEntries resolves the entries against the later snapshot's addresses and checks
// them against the outcome root.
func (r *restorer) decodeVerifiedEntries(commit *chain.Commit, payload, outcomes []byte) ([]Entry, error) {
	entries, err := parseEntries(payload)
	if err != nil {
		return nil, fmt.Errorf("%w payload: %w", chain.ErrInvalid, err)
	}
	if r.redo.addresses == nil {
		if err := r.indexNewAddresses(); err != nil {
			return nil, err
		}
	}
	ids := make([]chain.Hash, len(entries))
	for index := range entries {
		entry := &entries[index]
		senderError := r.resolveAccount(&entry.SenderIndex, &entry.Sender)
		if err := cmp.Or(senderError, r.resolveAccount(&entry.RecipientIndex, &entry.Recipient)); err != nil {
			return nil, err
		}
		entry.ID = entry.ComputeID(r.manifest.chainID)
		ids[index] = entry.ID
	}
	return entries, r.ledger.verifyEntryOutcomes(commit, &Payload{entries: entries, ids: ids}, outcomes)
}

// resolveAccount sets whichever of index and address the payload omits.
func (r *restorer) resolveAccount(index *AccountIndex, address *chain.PublicKey) (err error) {
	addresses := r.redo.addresses
	if *index < addresses.accountCount {
		return addresses.readAddress(*index, address)
	}
	if *index != NoAccount {
		return fmt.Errorf("%w payload: an account index is %d, expected one below %d",
			chain.ErrInvalid, *index, addresses.accountCount)
	}
	*index, err = addresses.findAddress(address)
	if err != nil || *index != NoAccount {
		return err
	}
	local, err := r.ledger.GetAccount(*address)
	*index = local.Index
	return err
}

// redoBlock adds the effect of blockView.applyEntries to the sums.
func (r *restorer) redoBlock(commit *chain.Commit, entries []Entry, outcomes []byte) error {
	// charge is added to the sender of each ordered entry, and credit to each account that receives funds.
	charge, credit, fee := record{counter: 1}, record{}, uint64(0)
	if commit.IsExtended {
		fee = r.ledger.config.Network.GetParametersAt(commit.Height).TransferFee
		credit.addEntry()
		charge = record{balance: -fee, counter: credit.counter}
	}
	var err error
	for index, outcome := range outcomes {
		entry := &entries[index]
		if outcome != Dropped {
			err = cmp.Or(err, r.redo.addToSum(entry.SenderIndex, charge))
		}
		if transfer.Outcome(outcome) == transfer.Applied && entry.RecipientIndex != entry.SenderIndex {
			credit.balance = entry.Amount
			err = cmp.Or(err, r.redo.addToSum(entry.SenderIndex, record{balance: -entry.Amount}), r.redo.addToSum(entry.RecipientIndex, credit))
		}
	}
	if credit.balance = fee * uint64(commit.OutcomeCount); credit.balance == 0 || err != nil {
		return err
	}
	treasuryIndex, treasuryAddress := NoAccount, transfer.TreasuryAddress
	if err := r.resolveAccount(&treasuryIndex, &treasuryAddress); err != nil {
		return err
	}
	return r.redo.addToSum(treasuryIndex, credit)
}

func (s *redoState) addToSum(index AccountIndex, addend record) error {
	if index == NoAccount {
		return fmt.Errorf("block %d changes an account that the later snapshot lacks", s.height)
	}
	sum, _ := s.sums.getRecord(index)
	s.sums.setRecord(index, addRecords(sum, addend))
	return nil
}

// writeSums adds the sums to the held chunks and resets them.
func (r *restorer) writeSums() error {
	for _, index := range r.redo.heldChunks {
		location := r.manifest.locateChunk(index)
		chunk, err := r.readStagedChunk(location)
		if err != nil {
			return err
		}
		if chunk == nil {
			continue // The file was truncated, so the chunk will be fetched again.
		}
		first, end := location.getAccountRange()
		for account, sum := range r.redo.sums.listRecords(first, end) {
			encoded := chunk[int(account-first)*recordSize:]
			addRecords(decodeRecord(encoded), sum).encodeRecord(encoded, 0)
		}
		if err := r.writeStagedChunk(chunk, location); err != nil {
			return err
		}
	}
	r.redo.sums = newRecordMap()
	return nil
}

func (r *restorer) releaseRedo() error {
	redo := r.redo
	r.redo = nil
	if redo == nil || redo.addresses == nil {
		return nil
	}
	return r.store.removeDataFiles(redo.addresses.indexRuns)
}
