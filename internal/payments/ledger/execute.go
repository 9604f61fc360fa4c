package ledger

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// Dropped is the outcome byte of an entry that did not enter the finalized
// order, because its sender has no account or its nonce is not the next one.
const Dropped = 0

// Execute applies the next block. outcomes has one byte per payload entry:
// Dropped or a transfer.Outcome. After an I/O error every later call fails.
func (l *Ledger) Execute(block *chain.Block, payload application.Payload) (commit chain.Commit, outcomes []byte, err error) {
	if l.failure != nil {
		return chain.Commit{}, nil, l.failure
	}
	decoded, isLedgerPayload := payload.(*Payload)
	if !isLedgerPayload {
		return chain.Commit{}, nil, fmt.Errorf("payload has type %T, expected %T", payload, decoded)
	}
	if len(decoded.entries) == 0 && len(decoded.encoded) != 0 {
		return chain.Commit{}, nil, fmt.Errorf("payload of block %d was released", block.Height)
	}
	previous := l.GetLastCommit()
	if block.Height != previous.Height+1 || block.Parent != previous.BlockID {
		return chain.Commit{}, nil, fmt.Errorf("block has height %d and parent %s, expected height %d and parent %s",
			block.Height, block.Parent, previous.Height+1, previous.BlockID)
	}
	next := &chain.Commit{
		Height: block.Height, BlockID: block.ID, Previous: previous.ComputeHash(),
		SnapshotHeight: previous.SnapshotHeight, SnapshotRoot: previous.SnapshotRoot,
	}
	if l.failure = l.scheduleFlushes(); l.failure == nil {
		l.failure = l.commitSnapshot(next)
	}
	if l.failure != nil {
		return chain.Commit{}, nil, l.failure
	}

	entries := decoded.GetEntries()
	outcomes = l.applyBlock(block, entries)
	next.OutcomeCount, next.OutcomeRoot = l.computeOutcomeRoot(entries, outcomes)
	if block.IsLastOfEra() {
		l.checkpointSnapshotHeight = next.SnapshotHeight
	}
	l.lastCommit.Store(next)
	return *next, outcomes, nil
}

func (l *Ledger) computeOutcomeRoot(entries []Entry, outcomes []byte) (count uint32, root chain.Hash) {
	l.leafIDs, l.leafOutcomes = l.leafIDs[:0], l.leafOutcomes[:0]
	for index, outcome := range outcomes {
		if outcome != Dropped {
			l.leafIDs, l.leafOutcomes = append(l.leafIDs, entries[index].ID), append(l.leafOutcomes, transfer.Outcome(outcome))
		}
	}
	l.outcomeTree.Rebuild(l.leafIDs, l.leafOutcomes)
	return uint32(len(l.leafIDs)), l.outcomeTree.GetRoot()
}

// TakeOutcomeTree returns the outcome tree of the block that Execute has just
// applied. The ledger reuses the memory of a tree that nobody takes.
func (l *Ledger) TakeOutcomeTree() *transfer.Tree {
	taken := l.outcomeTree
	l.outcomeTree = transfer.Tree{}
	return &taken
}

// VerifyOutcomes checks, without executing, that the payload and outcomes of a
// block at or below the last executed height give the ordered transfers that commit covers.
func (l *Ledger) VerifyOutcomes(commit *chain.Commit, encodedPayload, outcomes []byte) error {
	payload, err := l.decodePayload(encodedPayload, false)
	if err != nil {
		return err
	}
	return l.verifyEntryOutcomes(commit, payload, outcomes)
}

func (l *Ledger) verifyEntryOutcomes(commit *chain.Commit, payload *Payload, outcomes []byte) error {
	if err := payload.checkOutcomes(outcomes); err != nil {
		return err
	}
	if count, root := l.computeOutcomeRoot(payload.entries, outcomes); count != commit.OutcomeCount || root != commit.OutcomeRoot {
		return fmt.Errorf("%w outcomes at height %d: count is %d and root is %s, expected %d and %s",
			chain.ErrInvalid, commit.Height, count, root, commit.OutcomeCount, commit.OutcomeRoot)
	}
	return nil
}

// commitSnapshot sets the snapshot fields of commit if a snapshot's root is due at its height.
func (l *Ledger) commitSnapshot(commit *chain.Commit) error {
	delay := l.getSnapshotDelay()
	if commit.Height <= delay || !l.catalog.isSnapshotHeight(commit.Height-delay) {
		return nil
	}
	height := commit.Height - delay
	if err := l.waitForFlushes(height); err != nil {
		return err
	}
	m, err := l.catalog.findSnapshot(height, false)
	if err != nil {
		return fmt.Errorf("%w: %s is missing; remove the directory %s to rebuild the ledger", ErrCorrupt, getStateFileName(height), l.directory.path)
	}
	commit.SnapshotHeight, commit.SnapshotRoot = height, hashManifest(m.encodeManifest())
	return nil
}

// applyBlock changes the table in one critical section, so readers see whole blocks only.
func (l *Ledger) applyBlock(block *chain.Block, entries []Entry) []byte {
	outcomes := make([]byte, len(entries))
	l.tableLock.Lock()
	defer l.tableLock.Unlock()
	for index := range entries {
		if index%readBatchSize == 0 {
			var buffer indexBatch
			l.table.prefetchRecords(buffer.listAccounts(entries[index:min(index+readBatchSize, len(entries))]))
		}
		outcomes[index] = byte(l.applyEntry(&entries[index]))
	}
	active := l.table.getActiveOverlay()
	active.entryCount += len(entries)
	active.blockCount++
	l.table.height = block.Height
	if block.IsLastOfEra() {
		l.table.checkpointAccountCount = l.table.accountCount
	}
	return outcomes
}

// applyEntry executes one entry. No balance overflows, because the supply is constant and at most transfer.MaxAmount.
func (l *Ledger) applyEntry(entry *Entry) transfer.Outcome {
	table := &l.table
	senderIndex, recipientIndex := entry.SenderIndex, entry.RecipientIndex
	if senderIndex == NoAccount {
		if senderIndex = table.findAccount(&entry.Sender); senderIndex == NoAccount {
			return Dropped
		}
	}
	sender := table.getRecord(senderIndex)
	if entry.Nonce != sender.nonce {
		return Dropped
	}
	if recipientIndex == NoAccount {
		recipientIndex = table.findAccount(&entry.Recipient)
	}

	outcome := transfer.Applied
	switch {
	case entry.Amount > sender.balance:
		outcome = transfer.InsufficientFunds
	case recipientIndex == senderIndex:
	case recipientIndex == NoAccount && entry.Amount < l.config.Network.Parameters.MinimumBalance:
		outcome = transfer.BelowMinimumBalance
	case recipientIndex == NoAccount && table.accountCount == l.limits.maxAccounts:
		outcome = transfer.AccountLimitReached
	default:
		if recipientIndex == NoAccount {
			recipientIndex = table.createAccount(&entry.Recipient)
		}
		recipient := table.getRecord(recipientIndex)
		recipient.balance += entry.Amount
		table.setRecord(recipientIndex, recipient)
		sender.balance -= entry.Amount
	}
	sender.nonce++
	table.setRecord(senderIndex, sender)
	return outcome
}
