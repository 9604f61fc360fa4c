package checker

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

// placement locates a submission in the order. Its height is 0 if the order does not have it.
type placement struct {
	height, position, expiresAt uint32
	outcome                     transfer.Outcome
}

type accountReading struct {
	record.Account
	nodeName string
}

// replayOrder verifies the archive's hash chain and outcome roots, executes
// every entry, and compares the accounts that nodes reported at each height.
func (c *checker) replayOrder() {
	c.ledger = newLedger(c.Workload, c.Network.Parameters)
	c.placements = make([]placement, c.Workload.Len())
	c.wallet.payment, c.wallet.exists = c.Workload.FindWalletPayment()
	readings := map[chain.Height][]accountReading{}
	for _, node := range c.nodes {
		for _, read := range node.reads {
			if read.Account != nil {
				readings[read.Height] = append(readings[read.Height], accountReading{*read.Account, node.Name})
			}
		}
		if node.summary != nil && node.isHonest() {
			for _, account := range node.summary.Accounts {
				readings[account.Height] = append(readings[account.Height], accountReading{account, node.Name})
			}
		}
	}
	previous := c.Network.GetGenesisCommit()
	c.digests = append(c.digests, record.ComputeDigest(&previous))
	var leaves []chain.Hash
	for index := range c.order {
		block, height := &c.order[index], chain.Height(index+1)
		if block.Commit.Height != height || block.Commit.Previous != previous.ComputeHash() {
			c.addViolation("P3", "broken_chain", "block %d of the archive has height %d and does not extend the block before it", height, block.Commit.Height)
		}
		if block.Commit.Time < previous.Time {
			c.addViolation("P3", "time_decreased", "block %d has the time %d, expected at least %d", height, block.Commit.Time, previous.Time)
		}
		leaves = leaves[:0]
		for position := range block.Entries {
			entry := &block.Entries[position]
			leaves = append(leaves, transfer.HashLeaf(c.replayEntry(entry, height, position), entry.Outcome))
		}
		if len(leaves) != int(block.Commit.OutcomeCount) || transfer.ReduceToRoot(leaves) != block.Commit.OutcomeRoot {
			c.addViolation("P3", "wrong_outcome_root", "the %d entries at height %d do not match the commit", len(leaves), height)
		}
		c.ledger.finishBlock(len(leaves))
		c.compareAccounts(readings[height])
		previous = block.Commit
		c.digests = append(c.digests, record.ComputeDigest(&previous))
		c.report.OrderedCount += len(leaves)
	}
	c.report.BlockCount = len(c.order)
}

// replayEntry executes entry and returns its transfer id.
func (c *checker) replayEntry(entry *record.Entry, height chain.Height, position int) chain.Hash {
	if entry.HasBadSignature {
		c.addViolation("P11", "forged_transfer", "entry %d at height %d has an invalid signature", position, height)
	}
	if entry.Foreign != nil && c.replayWalletPayment(entry, height, position) {
		return entry.Foreign.ComputeID(c.Network.ChainID)
	}
	index := int(entry.Index)
	if entry.Foreign != nil || index >= len(c.placements) {
		c.addViolation("P11", "forged_transfer", "entry %d at height %d is no submission of the workload: %+v", position, height, entry.Foreign)
		if entry.Foreign == nil {
			return chain.Hash{}
		}
		return entry.Foreign.ComputeID(c.Network.ChainID)
	}
	submission := c.Workload.GetSubmission(index)
	if sent := &c.submissions[index]; sent.ResignCount != 0 && entry.ExpiresAt < sent.ExpiresAt {
		c.addViolation("P11", "expired_transfer_ordered", "entry %d at height %d is submission %d with the expiry %d, which its client saw proved", position, height, index, entry.ExpiresAt)
	} else if submission.Kind == workload.KindBadSignature || sent.Result == record.ResultUnsent || sent.ExpiresAt != entry.ExpiresAt {
		c.addViolation("P11", "forged_transfer", "entry %d at height %d is submission %d with the expiry %d, which no client signed", position, height, index, entry.ExpiresAt)
	}
	if earlier := c.placements[index]; earlier.height != 0 {
		c.addViolation("P11", "duplicate_transfer", "submission %d is at heights %d and %d", index, earlier.height, height)
	} else {
		c.placements[index] = placement{height: uint32(height), position: uint32(position), expiresAt: entry.ExpiresAt, outcome: entry.Outcome}
	}
	c.executeEntry(submission, uint64(entry.ExpiresAt), entry.Outcome, height, position)
	unsigned := c.Book.BuildTransfer(submission, entry.ExpiresAt)
	return unsigned.ComputeID(c.Network.ChainID)
}

func (c *checker) executeEntry(submission workload.Submission, expiresAt uint64, outcome transfer.Outcome, height chain.Height, position int) {
	if second := c.order[height-1].Commit.Time.ToSeconds(); second >= expiresAt || second+c.Network.Parameters.GetExpiryWindowSeconds() < expiresAt {
		c.addViolation("P11", "outside_window", "entry %d at height %d expires at %d, but its block is of the second %d", position, height, expiresAt, second)
	}
	if expected := c.ledger.executeTransfer(submission.Sender, submission.Recipient, submission.Amount); outcome != expected {
		c.addViolation("P11", "wrong_outcome", "entry %d at height %d has outcome %s, expected %s", position, height, outcome, expected)
	}
}

func (c *checker) compareAccounts(readings []accountReading) {
	for _, reading := range readings {
		c.report.CheckedAccountCount++
		if expected := c.ledger.getAccount(reading.Index); expected != (account{reading.Balance, reading.EntryCount}) {
			c.addViolation("P11", "wrong_balance", "%s has balance %d and history count %d for account %d at height %d, expected %d and %d",
				reading.nodeName, reading.Balance, reading.EntryCount, reading.Index, reading.Height, expected.balance, expected.entryCount)
		}
	}
}

// checkOrders compares the order of every honest node and every reader with the
// archive's, and with each other beyond its end.
func (c *checker) checkOrders() {
	laterDigests := map[chain.Height]record.Digest{}
	compareDigests := func(digests *record.DigestRange, name string, threshold chain.Percent) {
		for offset := range digests.Len() {
			height, digest := digests.First+chain.Height(offset), digests.GetDigest(offset)
			expected, isKnown := laterDigests[height]
			if height < chain.Height(len(c.digests)) {
				expected = c.digests[height]
			} else if !isKnown {
				laterDigests[height], expected = digest, digest
			}
			if digest != expected {
				c.addViolation("P2", "conflicting_blocks", "%s has commit %016x at height %d and threshold %d%%, but another node has %016x", name, digest, height, threshold, expected)
				return
			}
		}
	}
	requiredHeight := c.getNetworkHeight(c.Plan.Duration - maxLag)
	for _, node := range c.nodes {
		if !node.isHonest() {
			continue
		}
		c.checkStatuses(&node)
		c.checkReads(&node)
		switch {
		case node.summary != nil && node.summary.Error == "":
			compareDigests(&node.summary.Digests, node.Name, node.Group.Threshold)
			if end := node.summary.Digests.GetEnd(); end <= requiredHeight && c.IsThresholdReachable(node.Group.Threshold) {
				c.addViolation("P3", "incomplete_order", "the order of %s ends below height %d, expected at least %d", node.Name, end, requiredHeight)
			}
		case node.summary != nil:
			c.addViolation("P3", "unreadable_order", "%s: %s", node.Name, node.summary.Error)
		case c.Plan.IsRunningAtEnd(node.Index):
			c.addViolation(promiseInvalidRun, "missing_summary", "no record has the final state of %s", node.Name)
		}
	}
	readerEnds := make([]chain.Height, len(c.Plan.ReaderList))
	for _, reader := range c.readers {
		planned := c.Plan.ReaderList[reader.Index]
		name := "a reader of " + c.nodes[planned.Node].Name
		compareDigests(&reader.Digests, name, planned.Threshold)
		readerEnds[reader.Index] = max(readerEnds[reader.Index], reader.Digests.GetEnd())
		for offset, threshold := range reader.Thresholds {
			if threshold < planned.Threshold {
				c.addViolation("P4", "threshold_not_reached", "%s received height %d at %d%%, expected at least %d%%", name, reader.Digests.First+chain.Height(offset), threshold, planned.Threshold)
			}
		}
	}
	for index, planned := range c.Plan.ReaderList {
		if readerEnds[index] <= requiredHeight && c.Plan.IsRunningAtEnd(planned.Node) && c.IsThresholdReachable(planned.Threshold) {
			c.addViolation("P4", "reader_stalled", "a reader of %s at %d%% ends below height %d, expected at least %d",
				c.nodes[planned.Node].Name, planned.Threshold, readerEnds[index], requiredHeight)
		}
	}
}
