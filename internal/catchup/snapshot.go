package catchup

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/application"
	"github.com/bulrush-network/bulrush/internal/chain"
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
)

type snapshotState struct {
	// snapshot is the certified commit that names the snapshot being restored, or nil.
	snapshot *chain.Commit
	// restorer is nil until the manifest has arrived.
	restorer             application.Restorer
	missingChunks        []int
	chunkCount           int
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
	if c.config.Store.IsArchive() {
		return c.blockFailureCount >= maxArchiveBlockFailures
	}
	isFar := snapshotHeight-height > snapshotDistance*c.config.Network.Parameters.SnapshotInterval
	return c.blockFailureCount >= maxBlockFailures || (isFar && snapshotHeight > c.retryHeight)
}

func (c *Client) advanceSnapshot() error {
	if c.snapshot == nil {
		if !c.needsSnapshot() {
			return nil
		}
		c.cancelRequests(queryCommits, queryBlocks, queryBackfill)
		c.queue, c.blockFailureCount, c.isCurrent, c.isNearEnd = nil, 0, false, false
		c.snapshot = new(c.latestSnapshot)
		c.config.Logger.Info("restoring a snapshot", "height", c.snapshot.SnapshotHeight)
	}
	if latest := c.latestSnapshot; c.restorer == nil && latest.SnapshotHeight > c.snapshot.SnapshotHeight {
		// Nothing is restored yet, and peers keep the later snapshot for longer.
		c.cancelRequests(queryManifest)
		c.snapshot = &latest
	}
	height := c.snapshot.SnapshotHeight
	switch {
	case c.restorer != nil && len(c.missingChunks) == 0:
		restorer := c.restorer
		c.snapshotState = snapshotState{}
		return c.config.Store.FinishRestore(restorer)
	case c.snapshotFailureCount >= min(maxSnapshotFailures, 2*len(c.peers)):
		// The peers have probably moved on to a later snapshot.
		if c.cancelRequests(queryManifest, queryChunk); c.restorer != nil {
			c.restorer.Abort()
		}
		distance := c.config.Network.Parameters.SnapshotInterval << min(c.abandonCount, maxRetryShift)
		c.snapshotState, c.deadline = snapshotState{retryHeight: height + distance, abandonCount: c.abandonCount + 1}, c.now
	case c.restorer == nil:
		if !c.isPending(queryManifest) {
			c.sendRequest(request{query: queryManifest, height: height})
		}
	default:
		for _, index := range c.missingChunks {
			isRequested := slices.ContainsFunc(c.pending, func(pending pendingRequest) bool {
				return pending.query == queryChunk && pending.argument == uint64(index)
			})
			if !isRequested && !c.sendRequest(request{query: queryChunk, height: height, argument: uint64(index)}) {
				break
			}
		}
	}
	return nil
}

func (c *Client) handleManifest(answer *response) error {
	if len(answer.content) == 0 {
		return errUnavailable
	}
	restorer, err := c.config.Executor.BeginRestore(c.snapshot.SnapshotHeight, c.snapshot.SnapshotRoot, answer.content)
	if err != nil {
		return fmt.Errorf("manifest of the snapshot at height %d: %w", c.snapshot.SnapshotHeight, err)
	}
	c.restorer, c.missingChunks, c.snapshotFailureCount = restorer, slices.Clone(restorer.ListMissingChunks()), 0
	c.chunkCount = len(c.missingChunks)
	return nil
}

func (c *Client) handleChunk(asked request, answer *response) error {
	if len(answer.content) == 0 {
		return errUnavailable
	}
	if err := c.restorer.WriteChunk(int(asked.argument), answer.content); err != nil {
		return fmt.Errorf("chunk %d of the snapshot at height %d: %w", asked.argument, asked.height, err)
	}
	c.missingChunks = slices.DeleteFunc(c.missingChunks, func(index int) bool { return index == int(asked.argument) })
	c.snapshotFailureCount = 0
	return nil
}
