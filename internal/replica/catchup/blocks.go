package catchup

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

const (
	initialRecordSize = 32 << 10
	// rangeBytes is the size of one requested range of blocks, which either side handles in about a millisecond.
	rangeBytes = 128 << 10
	// maxBufferedBytes limits the blocks that are requested or wait for an earlier one.
	maxBufferedBytes = 12 << 20
	// maxExecutedBytes limits the work of one Advance.
	maxExecutedBytes = 256 << 10
	// lostBlockFailureCount is the number of failed requests after which the status names the block.
	lostBlockFailureCount = 32
	// The node stores only the last certificate of a chain of commits, and a proof reaches 8,192 blocks. So it takes a
	// chain of over maxUsualCommitCount only after longChainFailureCount failed polls, when no peer seems to have a shorter one.
	maxUsualCommitCount   = 3 * targetCommitCount
	longChainFailureCount = 24
)

// queuedBlock is a block that a certificate proves and that is not executed yet.
type queuedBlock struct {
	commit chain.Commit
	// certificate is nil unless it is for this very block.
	certificate *chain.Certificate
	record      *blockstore.Record
	isRequested bool
}

type blockState struct {
	// queue starts at the height after the store's last commit, once dropExecutedBlocks has run.
	queue []queuedBlock
	// queuedBytes is the size of the records in queue.
	queuedBytes       int
	averageRecordSize int
	// blockFailureCount counts the failed requests for the next block.
	blockFailureCount int
	// consecutiveBlockFailureCount counts those since the last successful request, across attempts to restore a snapshot.
	consecutiveBlockFailureCount int
}

// GetProvenCommit returns the commit that the next chain of commits must extend.
func (c *Client) GetProvenCommit() chain.Commit {
	if len(c.queue) == 0 {
		return c.config.Store.GetLastCommit()
	}
	return c.queue[len(c.queue)-1].commit
}

// findQueued returns nil unless the block at height is in the queue.
func (c *Client) findQueued(height chain.Height) *queuedBlock {
	if len(c.queue) == 0 || height < c.queue[0].commit.Height || height > c.GetProvenCommit().Height {
		return nil
	}
	return &c.queue[height-c.queue[0].commit.Height]
}

// isBlockInTransit reports whether the block at height is requested and has not arrived.
func (c *Client) isBlockInTransit(height chain.Height) bool {
	queued := c.findQueued(height)
	return queued != nil && queued.isRequested && queued.record == nil
}

// FindPayload reports whether block is certified and queued. If so, payload is nil until the client has received it.
func (c *Client) FindPayload(block *chain.Block) (payload []byte, isQueued bool) {
	queued := c.findQueued(block.Height)
	if queued == nil || queued.commit.BlockID != block.ID {
		return nil, false
	}
	if queued.record == nil {
		// Peers that have lost the block may still hold its payload in their logs.
		return nil, c.mode != modeMonitoring && c.blockFailureCount < maxOptionalFailures
	}
	return queued.record.Payload, true
}

// FindCommit returns the certified commit of block, or nil unless that is queued.
func (c *Client) FindCommit(block *chain.Block) *chain.Commit {
	if queued := c.findQueued(block.Height); queued != nil && queued.commit.BlockID == block.ID {
		return new(queued.commit)
	}
	return nil
}

// dropExecutedBlocks removes the blocks that the store holds from the queue, and the requests for them.
func (c *Client) dropExecutedBlocks() {
	height := c.getHeight()
	for len(c.queue) != 0 && c.queue[0].commit.Height <= height {
		if record := c.queue[0].record; record != nil {
			c.queuedBytes -= getRecordSize(record)
		}
		c.queue[0], c.queue, c.blockFailureCount = queuedBlock{}, c.queue[1:], 0
		c.consecutiveBlockFailureCount = 0
	}
	for key := range c.openRequests {
		if key.query == queryBlocks && key.height+chain.Height(key.argument) <= height+1 {
			c.removeRequest(key)
		}
	}
}

func (c *Client) clearQueue() {
	c.cancelSubscription()
	c.cancelRequests(queryCommits, queryBlocks)
	c.queue, c.queuedBytes, c.blockFailureCount, c.formerCredit = nil, 0, 0, 0
	c.markers, c.reached, c.isLagging, c.roundTrip = nil, nil, false, 0
}

// queueCommits appends the commits of received that are new. Its first height is at most one above the proven one.
func (c *Client) queueCommits(received *response) error {
	commits, proven := received.commits, c.GetProvenCommit()
	if len(commits) == 0 || commits[0].Height != received.height || commits[len(commits)-1] != received.certificate.Commit {
		return fmt.Errorf("%w: %d commits do not lead from height %d to the certificate",
			chain.ErrInvalid, len(commits), received.height)
	}
	firstNew := slices.IndexFunc(commits, func(commit chain.Commit) bool { return commit.Height == proven.Height+1 })
	if firstNew < 0 {
		return nil
	}
	if commits = commits[firstNew:]; len(commits) > maxUsualCommitCount && c.blockFailureCount < longChainFailureCount {
		return errUnavailable
	}
	for index := 1; index < len(commits); index++ {
		if commits[index].Previous != commits[index-1].ComputeHash() {
			return fmt.Errorf("%w: commit %d does not extend the one before", chain.ErrInvalid, commits[index].Height)
		}
	}
	if err := c.config.Network.VerifyCertificate(received.certificate, c.config.Verifier); err != nil {
		return err
	}
	if commits[0].Previous != proven.ComputeHash() {
		if c.IsAssisting() {
			// The core finds the conflict too, and halts.
			c.becomeIdle()
			return nil
		}
		return fmt.Errorf("a quorum certified a chain with commit hash %s at height %d, but this node has %s; %s",
			commits[0].Previous, proven.Height, proven.ComputeHash(), blockstore.LedgerRepair)
	}
	for _, commit := range commits {
		c.queue = append(c.queue, queuedBlock{commit: commit})
	}
	c.queue[len(c.queue)-1].certificate, c.provenAt = received.certificate, c.now
	return nil
}

func (c *Client) markRequested(key request, isRequested bool) {
	for offset := range chain.Height(key.argument) {
		if queued := c.findQueued(key.height + offset); queued != nil {
			queued.isRequested = isRequested
		}
	}
}

// requestBlocks requests the lowest missing ranges, as far as the window and the buffer allow.
func (c *Client) requestBlocks() {
	c.requestBridge()
	bufferedBytes := 0
	for index := 0; index < len(c.queue) && bufferedBytes < maxBufferedBytes && (index == 0 || c.hasCredit()); index++ {
		queued := &c.queue[index]
		if queued.record != nil {
			bufferedBytes += getRecordSize(queued.record)
			continue
		}
		bufferedBytes += c.averageRecordSize
		if queued.isRequested {
			continue
		}
		count, limit := 1, min(rangeBytes/c.averageRecordSize, maxRecordCount, len(c.queue)-index)
		for count < limit && c.queue[index+count].record == nil && !c.queue[index+count].isRequested {
			count++
		}
		key := request{query: queryBlocks, height: queued.commit.Height, argument: uint64(count)}
		c.addRequest(key, count*c.averageRecordSize)
		c.markRequested(key, true)
	}
}

// verifyRecord checks the block and payload of record against a proven commit.
func verifyRecord(record *blockstore.Record, commit *chain.Commit) error {
	if record.Commit != *commit || record.Block.ID != commit.BlockID || !record.Block.MatchesPayload(record.Payload) {
		return fmt.Errorf("%w: block or payload does not match the certified commit at height %d",
			chain.ErrInvalid, commit.Height)
	}
	return nil
}

func (c *Client) handleBlocks(received *response) error {
	if len(received.records) == 0 {
		return errUnavailable
	}
	if uint64(len(received.records)) > received.argument || len(received.commits) != 0 {
		return fmt.Errorf("%w: response has more than the %d requested blocks", chain.ErrInvalid, received.argument)
	}
	return c.queueRecords(received)
}

// queueRecords adds the records of received to their queued commits.
func (c *Client) queueRecords(received *response) error {
	recordBytes := 0
	for _, record := range received.records {
		recordBytes += getRecordSize(record)
	}
	for offset, record := range received.records {
		queued := c.findQueued(received.height + chain.Height(offset))
		if len(record.Outcomes) != 0 {
			return fmt.Errorf("%w: block %d has outcomes that were not requested", chain.ErrInvalid, record.Commit.Height)
		}
		if queued == nil || queued.record != nil {
			recordBytes -= getRecordSize(record)
			received.records[offset] = nil
		} else if err := verifyRecord(record, &queued.commit); err != nil {
			return err
		}
	}
	for _, record := range received.records {
		if record == nil {
			continue
		}
		// A payload keeps its whole message in memory, so padding would bypass maxBufferedBytes.
		if received.size > recordBytes+recordBytes/8 {
			record.Payload = bytes.Clone(record.Payload)
		}
		c.findQueued(record.Commit.Height).record = record
		c.queuedBytes += getRecordSize(record)
		c.averageRecordSize += (getRecordSize(record) - c.averageRecordSize) / 4
	}
	return nil
}

// isForNextBlock reports whether execution waits for key. Later blocks may be available while the next one is pruned.
func (c *Client) isForNextBlock(key request) bool { return key.height <= c.getHeight()+1 }

// DescribeObstacle names the block that catch-up cannot get, and the repair. It returns "" if there is none.
func (c *Client) DescribeObstacle() string {
	failureCount := max(c.blockFailureCount, c.consecutiveBlockFailureCount)
	// The only validator of a network has no peer, so none of its requests fails.
	hasNoSource := len(c.peers) == 1 && !c.config.Follow && c.getTargetHeight() > c.getHeight() && !c.config.Store.HasBlock(c.getHeight()+1)
	if !c.IsActive() || (!hasNoSource && min(failureCount, c.refusalCount) < lostBlockFailureCount) {
		return ""
	}
	return fmt.Sprintf("no connected validator has block %d or a later snapshot; start one that does, "+
		"or stop this node and copy the block files of an archive into a new directory data/blocks/import", c.getHeight()+1)
}

// findNextBlock returns the block after the last commit, or nil. It may be one that only this node holds.
func (c *Client) findNextBlock() (*chain.Block, []byte) {
	store, height := c.config.Store, c.getHeight()+1
	if queued := c.findQueued(height); queued != nil && queued.record != nil {
		return queued.record.Block, queued.record.Payload
	}
	if store.HasBlock(height) {
		if record, err := store.ReadRecord(height); err == nil {
			return record.Block, record.Payload
		}
	} else if record := store.ReadPendingRecord(); record != nil {
		return record.Block, record.Payload
	}
	if c.target == nil || c.config.FindHeldBlock == nil {
		return nil, nil
	}
	return c.config.FindHeldBlock(c.target.Block, height)
}

// executeBlocks executes the blocks that follow the last commit, as far as they are held.
func (c *Client) executeBlocks() error {
	defer c.dropExecutedBlocks()
	if err := c.executeHeldBlocks(); err != nil {
		return err
	}
	// Otherwise a start would check every signature since the last certificate.
	if executed := c.findQueued(c.getHeight()); executed != nil && executed.certificate == nil && executed.commit == c.config.Store.GetLastCommit() {
		return c.config.Store.MarkLastCommitCertified()
	}
	return nil
}

func (c *Client) executeHeldBlocks() error {
	for size := 0; size < maxExecutedBytes; {
		block, encoded := c.findNextBlock()
		if block == nil {
			return nil
		}
		if err := c.executeBlock(block, encoded); errors.Is(err, errCommitNeeded) {
			return nil
		} else if err != nil {
			return fmt.Errorf("execute block %d: %w", block.Height, err)
		}
		size += recordOverhead + len(encoded)
		c.recordBlockSize(recordOverhead + len(encoded))
	}
	c.scheduleAdvance(c.now)
	return nil
}

// errCommitNeeded reports a held block whose verdict is ambiguous, and whose certified commit no peer has sent yet.
var errCommitNeeded = errors.New("the block needs its certified commit")

// findHeldCommit returns the commit of the next block, which has height, if the store's files prove it.
func (c *Client) findHeldCommit(height chain.Height) (commit chain.Commit, isProven bool) {
	store := c.config.Store
	if store.HasBlock(height) {
		commit, err := store.ReadCommit(height)
		return commit, err == nil && store.IsStoredBlockCertified(height)
	}
	if record := store.ReadPendingRecord(); record != nil {
		return record.Commit, true
	}
	return chain.Commit{}, false
}

func (c *Client) executeBlock(block *chain.Block, encoded []byte) error {
	payload, err := c.config.Executor.DecodePayload(encoded)
	if err != nil {
		return err
	}
	if releasable, isReleasable := payload.(interface{ Release() }); isReleasable {
		defer releasable.Release()
	}
	queued := c.findQueued(block.Height)
	if queued == nil {
		if payload.HasAmbiguousVerdict(block.Rules) {
			commit, isProven := c.findHeldCommit(block.Height)
			if !isProven {
				return errCommitNeeded
			}
			payload.AdoptCommit(&commit)
		}
		// The peers may lack the height of the open poll.
		c.cancelRequests(queryCommits)
		_, err := c.executor.ExecuteBlock(block, payload, nil)
		return err
	}
	if _, err := c.executor.ExecuteBlock(block, payload, &queued.commit); err != nil || queued.certificate == nil {
		return err
	}
	if block.IsLastOfEra() {
		c.raiseTarget(&chain.Checkpoint{Block: block, Certificate: queued.certificate})
	}
	return c.config.Store.SetCertificate(queued.certificate)
}
