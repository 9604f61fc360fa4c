package catchup

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

const (
	initialRecordSize = 32 << 10
	// maxBufferedBytes limits the blocks that are requested or wait for an earlier one.
	maxBufferedBytes = 12 << 20
	// maxExecutedBytes limits the work of one Advance.
	maxExecutedBytes = 1 << 20
	// maxOptionalFailures is the number of failed requests after which a validator that holds its target rejoins.
	maxOptionalFailures = 3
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
	// queue starts at the height after the store's last commit.
	queue             []queuedBlock
	averageRecordSize int
	// isQueueLong is set if many blocks were queued at the last answer with commits. That answer is stale once they are executed.
	isQueueLong bool
	// blockFailureCount counts the failed requests for the next block.
	blockFailureCount int
}

// getProvenCommit returns the commit that the next chain of commits must extend.
func (c *Client) getProvenCommit() chain.Commit {
	if len(c.queue) == 0 {
		return c.config.Store.GetLastCommit()
	}
	return c.queue[len(c.queue)-1].commit
}

// findQueued returns nil unless the block at height is in the queue.
func (c *Client) findQueued(height chain.Height) *queuedBlock {
	if len(c.queue) == 0 || height < c.queue[0].commit.Height || height > c.getProvenCommit().Height {
		return nil
	}
	return &c.queue[height-c.queue[0].commit.Height]
}

func (c *Client) handleCommits(asked request, answer *response) error {
	c.isQueueLong = len(c.queue)+len(answer.commits) > currentDistance
	if answer.certificate == nil {
		if answer.earliest > asked.height || (c.target != nil && c.target.Block.Height >= asked.height) {
			return errUnavailable
		}
		c.pollInterval = min(max(2*c.pollInterval, minPollInterval), maxPollInterval)
		c.isNearEnd, c.pollAt = true, c.now+c.pollInterval
		return nil
	}
	if err := c.verifyCommits(asked.height, answer); err != nil {
		return err
	}
	if proven := c.getProvenCommit(); answer.commits[0].Previous != proven.ComputeHash() {
		return fmt.Errorf("a quorum certified a chain with commit hash %s at height %d, but this node has %s; %s",
			answer.commits[0].Previous, proven.Height, proven.ComputeHash(), blockstore.LedgerRepair)
	}
	for _, commit := range answer.commits {
		c.queue = append(c.queue, queuedBlock{commit: commit})
	}
	c.queue[len(c.queue)-1].certificate = answer.certificate
	if c.isNearEnd, c.pollInterval = len(answer.commits) <= currentDistance, 0; c.isNearEnd && c.config.Follow {
		c.pollAt = c.now + minPollInterval
	}
	return nil
}

// verifyCommits checks that the commits of answer form a hash chain from height first to its valid certificate.
func (c *Client) verifyCommits(first chain.Height, answer *response) error {
	commits := answer.commits
	if len(commits) == 0 || commits[0].Height != first || commits[len(commits)-1] != answer.certificate.Commit {
		return fmt.Errorf("%w: %d commits do not lead from height %d to the certificate", chain.ErrInvalid, len(commits), first)
	}
	for index := 1; index < len(commits); index++ {
		if commits[index].Previous != commits[index-1].ComputeHash() {
			return fmt.Errorf("%w: commit %d does not extend the one before", chain.ErrInvalid, commits[index].Height)
		}
	}
	_, err := answer.certificate.Verify(c.config.Network, c.config.Verifier)
	return err
}

func (c *Client) markRequested(asked request, isRequested bool) {
	for offset := range chain.Height(asked.argument) {
		if queued := c.findQueued(asked.height + offset); queued != nil {
			queued.isRequested = isRequested
		}
	}
}

// requestBlocks asks for the lowest missing ranges, as far as the buffer allows.
func (c *Client) requestBlocks() {
	bufferedBytes, responseBytes := 0, targetResponseBytes
	if c.isPaced() {
		responseBytes = pacedResponseBytes
	}
	for index := 0; index < len(c.queue) && bufferedBytes < maxBufferedBytes; index++ {
		queued := &c.queue[index]
		if queued.record != nil {
			bufferedBytes += getRecordSize(queued.record)
			continue
		}
		if bufferedBytes += c.averageRecordSize; queued.isRequested {
			continue
		}
		count, limit := 1, min(responseBytes/c.averageRecordSize, maxRecordCount, len(c.queue)-index)
		for count < limit && c.queue[index+count].record == nil && !c.queue[index+count].isRequested {
			count++
		}
		asked := request{query: queryBlocks, height: queued.commit.Height, argument: uint64(count)}
		if !c.sendPacedRequest(asked, count*c.averageRecordSize) {
			return
		}
		c.markRequested(asked, true)
	}
}

// verifyRecord checks the block and payload of record against a proven commit.
func verifyRecord(record *blockstore.Record, commit *chain.Commit) error {
	if record.Commit != *commit || record.Block.ID != commit.BlockID || !record.Block.MatchesPayload(record.Payload) {
		return fmt.Errorf("%w: block or payload does not match the certified commit at height %d", chain.ErrInvalid, commit.Height)
	}
	return nil
}

func (c *Client) handleBlocks(asked request, answer *response) error {
	if len(answer.records) == 0 {
		return errUnavailable
	}
	// A record keeps its whole response in memory, so padding would bypass maxBufferedBytes.
	isPadded := len(answer.content) != 0 || len(answer.commits) != 0 || answer.certificate != nil || answer.checkpoint != nil ||
		slices.ContainsFunc(answer.records, func(record *blockstore.Record) bool { return len(record.Outcomes) != 0 })
	if uint64(len(answer.records)) > asked.argument || isPadded {
		return fmt.Errorf("%w: response has more than the %d requested blocks", chain.ErrInvalid, asked.argument)
	}
	size := 0
	for offset, record := range answer.records {
		queued := c.findQueued(asked.height + chain.Height(offset))
		if err := verifyRecord(record, &queued.commit); err != nil {
			return err
		}
		queued.record, size = record, size+getRecordSize(record)
	}
	if c.averageRecordSize = (c.averageRecordSize + size/len(answer.records)) / 2; c.isForNextBlock(asked) {
		c.blockFailureCount = 0
	}
	return nil
}

// isForNextBlock reports whether execution waits for asked. Later blocks may be available while the next one is pruned.
func (c *Client) isForNextBlock(asked request) bool {
	return asked.height == c.config.Store.GetLastCommit().Height+1
}

// executeBlocks executes the received blocks at the head of the queue.
func (c *Client) executeBlocks() error {
	store := c.config.Store
	for size := 0; len(c.queue) != 0 && c.queue[0].record != nil; {
		if size >= maxExecutedBytes {
			c.deadline = c.now
			break
		}
		queued := c.queue[0]
		c.queue[0], c.queue = queuedBlock{}, c.queue[1:]
		size += getRecordSize(queued.record)
		block := queued.record.Block
		payload, err := c.config.Executor.DecodePayload(queued.record.Payload)
		if err != nil {
			return fmt.Errorf("decode the certified block %d: %w", block.Height, err)
		}
		if _, err := executor.New(c.config.Executor, store).ExecuteBlock(block, payload, &queued.commit); err != nil {
			return fmt.Errorf("execute the certified block %d: %w", block.Height, err)
		}
		if queued.certificate != nil {
			if err := store.SetCertificate(queued.certificate); err != nil {
				return err
			}
			if block.IsLastOfEra() {
				c.raiseTarget(&chain.Checkpoint{Block: block, Certificate: queued.certificate})
			}
		}
	}
	if len(c.queue) == 0 && c.isQueueLong {
		c.isNearEnd, c.isQueueLong = false, false
	}
	return nil
}

// findLocalBlock returns the next block if this node holds it, or nil. No peer may have it.
func (c *Client) findLocalBlock() (*chain.Block, []byte) {
	store := c.config.Store
	height := store.GetLastCommit().Height + 1
	if store.HasBlock(height) {
		if record, err := store.ReadRecord(height); err == nil {
			return record.Block, record.Payload
		}
	}
	if c.target == nil || c.config.FindHeldBlock == nil {
		return nil, nil
	}
	return c.config.FindHeldBlock(c.target.Block, height)
}

func (c *Client) executeLocalBlocks() error {
	for block, encoded := c.findLocalBlock(); block != nil && c.snapshot == nil; block, encoded = c.findLocalBlock() {
		c.cancelRequests(queryCommits, queryBlocks)
		c.queue = nil
		payload, err := c.config.Executor.DecodePayload(encoded)
		if err == nil {
			_, err = executor.New(c.config.Executor, c.config.Store).ExecuteBlock(block, payload, nil)
		}
		if err != nil {
			return fmt.Errorf("execute block %d: %w", block.Height, err)
		}
	}
	return nil
}
