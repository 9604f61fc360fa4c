package ledger

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/parallel"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// blockResult is a block that was computed but has not changed the table.
type blockResult struct {
	commit      chain.Commit
	outcomes    []byte
	tree        transfer.Tree
	changes     changeSet
	replay      replay.Change
	recent      *recentChanges
	isLastOfEra bool
}

// Execute applies the next block. outcomes has one byte per payload entry: Dropped or a
// transfer.Outcome. It reuses the result of Speculate for that block, and otherwise discards all
// speculated blocks. After an I/O error every later call fails.
func (l *Ledger) Execute(block *chain.Block, payload application.Payload) (chain.Commit, []byte, error) {
	if l.failure != nil {
		return chain.Commit{}, nil, l.failure
	}
	decoded, err := getDecodedPayload(block, payload)
	if err != nil {
		return chain.Commit{}, nil, err
	}
	previous := l.GetLastCommit()
	if block.Height != previous.Height+1 || block.Parent != previous.BlockID {
		return chain.Commit{}, nil, fmt.Errorf("block has height %d and parent %s, expected height %d and parent %s",
			block.Height, block.Parent, previous.Height+1, previous.BlockID)
	}
	var outcomes []byte
	outcomes, l.failure = l.executeBlock(block, decoded)
	if l.failure != nil {
		return chain.Commit{}, nil, l.failure
	}
	return l.GetLastCommit(), outcomes, nil
}

func getDecodedPayload(block *chain.Block, payload application.Payload) (*Payload, error) {
	decoded, isLedgerPayload := payload.(*Payload)
	if !isLedgerPayload {
		return nil, fmt.Errorf("payload has type %T, expected %T", payload, decoded)
	}
	if len(decoded.entries) == 0 && len(decoded.encoded) != 0 {
		return nil, fmt.Errorf("payload of block %d was released", block.Height)
	}
	return decoded, nil
}

func (l *Ledger) executeBlock(block *chain.Block, payload *Payload) (outcomes []byte, err error) {
	if err := l.detectDamage(l.scheduleFlushes); err != nil {
		return nil, err
	}
	if !l.isSpeculated(block, 0) || payload.isCertifiedVoid(block.Rules) {
		l.discardSpeculation(0)
		if height, isDue := l.getDueSnapshot(block.Height); isDue {
			if err := l.waitForSnapshotRoot(height); err != nil {
				return nil, err
			}
		}
		if err := l.pushResult(block, payload); err != nil {
			return nil, err
		}
	}
	result := l.speculated[0]
	l.speculated = slices.Delete(l.speculated, 0, 1)
	l.applyResult(result)
	l.recycleResult(result)
	l.refreshPageCache(len(result.outcomes))
	return result.outcomes, nil
}

// applyResult changes the table in one critical section, so readers see whole blocks only.
func (l *Ledger) applyResult(result *blockResult) {
	l.tableLock.Lock()
	defer l.tableLock.Unlock()
	entryCount := len(result.outcomes)
	parallel.RunTasks(entryCount, func() { l.table.replaySet.ApplyChange(&result.replay) }, func() { l.table.applyChanges(&result.changes, entryCount, result.commit.Time) })
	l.table.height, l.table.recent = result.commit.Height, result.recent
	if result.isLastOfEra {
		l.table.checkpointAccountCount = l.table.accountCount
		l.checkpointSnapshotHeight = result.commit.SnapshotHeight
	}
	l.outcomeTree, result.tree = result.tree, l.outcomeTree
	l.lastCommit.Store(new(result.commit))
}

func buildOutcomeTree(tree *transfer.Tree, payload *Payload, outcomeBytes []byte) (uint32, chain.Hash) {
	ids, outcomes := payload.SelectOrdered(outcomeBytes)
	tree.Rebuild(ids, outcomes)
	return uint32(len(ids)), tree.GetRoot()
}

// TakeOutcomeTree returns the outcome tree of the block that Execute has just
// applied. The ledger reuses the memory of a tree that nobody takes.
func (l *Ledger) TakeOutcomeTree() *transfer.Tree { return l.outcomeTree.Share() }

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
	count, root := buildOutcomeTree(new(transfer.Tree), payload, outcomes)
	if count != commit.OutcomeCount || root != commit.OutcomeRoot {
		return fmt.Errorf("%w outcomes at height %d: count is %d and root is %s, expected %d and %s",
			chain.ErrInvalid, commit.Height, count, root, commit.OutcomeCount, commit.OutcomeRoot)
	}
	return nil
}
