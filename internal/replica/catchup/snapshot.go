package catchup

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

const (
	// snapshotDistance is the number of snapshot intervals from which a snapshot is cheaper than the blocks.
	snapshotDistance = 3
	// After this many failed requests in a row, the client changes between blocks and
	// snapshot. An archive tries longer, because it must fetch the blocks anyway.
	maxBlockFailures        = 6
	maxArchiveBlockFailures = 64
	maxSnapshotFailures     = 24
	// maxRetryShift limits the doubling of the distance between attempts to restore a snapshot.
	maxRetryShift = 10
	// holderTimeout is the time for which a restore waits for the last peer that served it, while all others fail.
	holderTimeout = 30 * time.Second
	// initialChunkSize is the estimate before the first chunks arrive.
	initialChunkSize = 512 << 10
)

type snapshotState struct {
	// snapshot is the certified commit that names the snapshot being restored, or nil.
	snapshot *chain.Commit
	// requestedSnapshot is the commit for the last manifest request.
	requestedSnapshot chain.Commit
	// resumableHeight is that of a restore that an earlier process has begun, or 0.
	resumableHeight chain.Height
	// restorer is nil until the manifest has arrived.
	restorer             application.Restorer
	missingChunks        []int
	chunkCount           int
	averageChunkSize     int
	snapshotFailureCount int
	// After a snapshot that peers did not serve to the end, only failing blocks lead to one at or
	// below retryHeight. The distance doubles with abandonCount, so that the blocks get their turn.
	retryHeight  chain.Height
	abandonCount int
}

func (c *Client) needsSnapshot() bool {
	height := c.config.Store.GetLastCommit().Height
	snapshotHeight := c.latestSnapshot.SnapshotHeight
	if snapshotHeight <= height {
		return false
	}
	if c.config.Store.OverlapsArchive(chain.HeightRange{First: height + 1, Last: snapshotHeight}) {
		return c.blockFailureCount >= maxArchiveBlockFailures
	}
	isFar := snapshotHeight-height > snapshotDistance*c.config.Network.Parameters.SnapshotInterval<<min(c.restoreCount, maxRetryShift)
	return c.blockFailureCount >= maxBlockFailures || (isFar && snapshotHeight > c.retryHeight)
}

func (c *Client) advanceSnapshot() error {
	if c.snapshot == nil {
		if !c.needsSnapshot() {
			return nil
		}
		c.cancelRequests(queryBackfill)
		c.clearQueue()
		c.clearCurrency()
		c.clearRefusals()
		// After an abandoned attempt, the peers may have lost that snapshot.
		if c.snapshot = new(c.latestSnapshot); c.abandonCount == 0 {
			c.resumableHeight = c.config.Executor.ReadResumableHeight()
		}
		if c.DescribeObstacle() == "" {
			c.config.Logger.Info("restoring a snapshot", "height", c.snapshot.SnapshotHeight)
		}
	}
	if latest := c.latestSnapshot; c.restorer == nil && latest.SnapshotHeight > c.snapshot.SnapshotHeight {
		// Nothing is restored yet, and peers keep the later snapshot for longer.
		c.cancelRequests(queryManifest)
		c.clearRefusals()
		c.snapshot = &latest
	}
	height := c.snapshot.SnapshotHeight
	lastBlock, blockCount := c.getRedoBlocks()
	switch {
	case c.restorer != nil && len(c.missingChunks) == 0 && blockCount == 0:
		restorer := c.restorer
		c.snapshotState = snapshotState{}
		c.restoreCount++
		c.pollAt = c.now
		c.scheduleAdvance(c.now)
		var reportedHeight chain.Height
		if c.config.GetReportedHeight != nil {
			reportedHeight = c.config.GetReportedHeight()
		}
		return c.executor.FinishRestore(restorer, reportedHeight)
	case c.isSnapshotUnavailable():
		// The peers, including the last one that served data, have probably moved on to a later snapshot.
		c.cancelRequests(queryManifest, queryChunk, queryBackfill)
		if c.restorer != nil {
			c.restorer.Abort()
		}
		// The next offer may be an earlier snapshot, if the nodes that held this one have lost it.
		c.latestSnapshot = chain.Commit{}
		distance := c.config.Network.Parameters.SnapshotInterval << min(c.abandonCount, maxRetryShift)
		c.snapshotState, c.deadline = snapshotState{retryHeight: height + distance, abandonCount: c.abandonCount + 1}, c.now
	case c.isPending(queryManifest) || c.isPending(queryBackfill):
	case c.restorer == nil && height < c.resumableHeight:
		// A checkpoint can name an earlier snapshot. No snapshot has this height, so a peer responds with its latest certificate.
		c.addRequest(request{query: queryManifest, height: c.resumableHeight - 1}, 0)
	case c.restorer == nil || (blockCount == 0 && c.canRollForward()):
		// The chunks in transit are of use only before the change.
		c.cancelUnsentRequests()
		if !c.isPending(queryChunk) {
			c.requestedSnapshot = c.latestSnapshot
			c.addRequest(request{query: queryManifest, height: c.requestedSnapshot.SnapshotHeight}, 0)
		}
	case len(c.missingChunks) == 0:
		c.addRequest(request{query: queryBackfill, height: lastBlock, argument: blockCount}, 0)
	default:
		for _, index := range c.missingChunks {
			if !c.hasCredit() {
				break
			}
			key := request{query: queryChunk, height: height, argument: uint64(index), baseHeight: c.getChunkBaseHeight()}
			c.addRequest(key, cmp.Or(c.averageChunkSize, initialChunkSize))
		}
	}
	return nil
}

// isSnapshotUnavailable needs few failures for an obsolete snapshot, since no current peer keeps that.
func (c *Client) isSnapshotUnavailable() bool {
	if c.isSnapshotObsolete() {
		return c.snapshotFailureCount >= min(maxBlockFailures, 2*len(c.peers))
	}
	return c.snapshotFailureCount >= min(maxSnapshotFailures, 2*len(c.peers)) && (!c.hasHolder() || c.now > c.progressAt+holderTimeout)
}

// getChunkBaseHeight returns the snapshot's own height, which requests whole chunks, if the ledger ends at an unanchored block.
// That block may be forged, and a correct difference would then fail its check.
func (c *Client) getChunkBaseHeight() chain.Height {
	if c.config.Store.GetAnchoredHeight() < c.getHeight() {
		return c.snapshot.SnapshotHeight
	}
	return c.restorer.GetBaseHeight()
}

// canRollForward reports whether a later snapshot is certified, and near enough for its blocks to be cheaper than a new download.
func (c *Client) canRollForward() bool {
	_, isRolling := c.restorer.(application.RollingRestorer)
	return isRolling && c.latestSnapshot.SnapshotHeight > c.snapshot.SnapshotHeight && !c.isSnapshotObsolete()
}

// isSnapshotObsolete reports whether the snapshot being restored is over snapshotDistance intervals below a certified one.
func (c *Client) isSnapshotObsolete() bool {
	return c.snapshot != nil && c.latestSnapshot.SnapshotHeight-c.snapshot.SnapshotHeight > snapshotDistance*c.config.Network.Parameters.SnapshotInterval
}

// getRedoBlocks returns the blocks that the restorer needs to update its chunks.
func (c *Client) getRedoBlocks() (last chain.Height, count uint64) {
	if rolling, isRolling := c.restorer.(application.RollingRestorer); isRolling {
		return rolling.GetMissingBlocks()
	}
	return 0, 0
}

func (c *Client) handleRedoBlocks(received *response) error {
	if len(received.records) == 0 {
		return errUnavailable
	}
	if uint64(len(received.records)) > received.argument {
		return fmt.Errorf("%w: response has more than the %d requested blocks", chain.ErrInvalid, received.argument)
	}
	// An invalid response to the same request may have begun with valid blocks.
	last, _ := c.getRedoBlocks()
	appliedCount := int(received.height - last)
	if len(received.records) <= appliedCount {
		c.removeRequest(received.request)
		return nil
	}
	for _, record := range received.records[appliedCount:] {
		if err := c.restorer.(application.RollingRestorer).ApplyBlock(&record.Commit, record.Payload, record.Outcomes); err != nil {
			return fmt.Errorf("apply block %d to the snapshot at height %d: %w", record.Commit.Height, c.snapshot.SnapshotHeight, err)
		}
	}
	c.updateMissingChunks()
	return nil
}

func (c *Client) updateMissingChunks() {
	c.missingChunks, c.snapshotFailureCount = slices.Clone(c.restorer.ListMissingChunks()), 0
	c.chunkCount = max(c.chunkCount, len(c.missingChunks))
}

func (c *Client) handleManifest(received *response) (err error) {
	if len(received.content) == 0 || received.height != c.requestedSnapshot.SnapshotHeight {
		return errUnavailable
	}
	restorer, commit := c.restorer, c.requestedSnapshot
	if restorer == nil {
		restorer, err = c.config.Executor.BeginRestore(commit.SnapshotHeight, commit.SnapshotRoot, received.content)
	} else if err = restorer.(application.RollingRestorer).RollForward(commit.SnapshotHeight, commit.SnapshotRoot, received.content); err == nil {
		c.config.Logger.Info("continuing with a later snapshot", "height", commit.SnapshotHeight)
	}
	if err != nil {
		return fmt.Errorf("manifest of the snapshot at height %d: %w", commit.SnapshotHeight, err)
	}
	c.restorer, c.snapshot = restorer, &commit
	c.updateMissingChunks()
	// The executor has reserved the space of the snapshot, and no Append prunes before its chunks are written.
	return c.config.Store.PruneToCap()
}

func (c *Client) handleChunk(received *response) error {
	if len(received.content) == 0 {
		return errUnavailable
	}
	if err := c.restorer.WriteChunk(int(received.argument), received.content); err != nil {
		return fmt.Errorf("chunk %d of the snapshot at height %d: %w", received.argument, received.height, err)
	}
	c.missingChunks = slices.DeleteFunc(c.missingChunks, func(index int) bool { return index == int(received.argument) })
	c.snapshotFailureCount = 0
	c.averageChunkSize = (3*cmp.Or(c.averageChunkSize, initialChunkSize) + len(received.content)) / 4
	return nil
}
