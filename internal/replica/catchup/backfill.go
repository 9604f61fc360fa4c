package catchup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

const (
	// backfillRetryInterval is the pause after a peer could not serve a gap. Unless the node is an
	// archive, it doubles after every backfillFailuresPerDoubling failures, up to maxRetryShift times.
	backfillRetryInterval       = time.Second
	backfillFailuresPerDoubling = 4

	// Peers and sources may omit certificates, and a proof reaches only 8,192 blocks. So a gap of over maxUnanchoredGap
	// blocks is filled from its top only within maxUncertifiedCount blocks of a certificate, and otherwise from an anchor.
	maxUnanchoredGap    = 4096
	maxUncertifiedCount = 1536
	// maxAnchorDistance limits the blocks between a requested height and its anchor.
	maxAnchorDistance = blockstore.ArchiveMargin
)

type backfillState struct {
	bridgeState
	backfillAt time.Duration
	// gapIndex counts from the highest gap. It moves on after each failure, so one gap cannot block the others.
	gapIndex int
	// anchor is nil, or the verified certificate that a peer has sent as the nearest one above anchorBase.
	anchor     *chain.Certificate
	anchorBase chain.Height
	// unprovenGaps are those of checkedGaps that follow a stored block without a certificate, or have unproven blocks.
	checkedGaps, unprovenGaps chain.HeightRanges
}

func buildBackfillRequest(gap chain.HeightRange) request {
	return request{query: queryBackfill, height: gap.Last, argument: uint64(gap.Last - gap.First + 1)}
}

// listBackfillGaps returns every gap in the range of an archive. Another node fetches only what the proofs of its blocks need.
func (c *Client) listBackfillGaps() chain.HeightRanges {
	store := c.config.Store
	if store.IsArchive() {
		return store.ListArchiveGaps()
	}
	gaps := store.ListGaps()
	if len(gaps) != 0 && gaps[0].First == 1 {
		gaps = gaps[1:]
	}
	if !slices.Equal(gaps, c.checkedGaps) {
		c.checkedGaps, c.gapIndex, c.backfillAt = gaps, 0, 0
		c.unprovenGaps = slices.DeleteFunc(slices.Clone(gaps), func(gap chain.HeightRange) bool {
			// The node may have served an unproven block at gap.First that no merge can return.
			if _, isAwaited := store.FindAwaitedHeight(gap); isAwaited || store.OverlapsUnprovenBlocks(chain.HeightRange{First: gap.First, Last: gap.First}) {
				return false
			}
			return store.HasStoredCertificate(gap.First - 1)
		})
	}
	return c.unprovenGaps
}

// requestBackfill requests an anchor in one gap, or the blocks below that anchor or below the top of the gap.
func (c *Client) requestBackfill() {
	gaps := c.listBackfillGaps()
	if len(gaps) == 0 || c.isPending(queryBackfill) {
		return
	}
	if c.now < c.backfillAt {
		c.scheduleAdvance(c.backfillAt)
		return
	}
	switch gap := gaps[len(gaps)-1-c.gapIndex%len(gaps)]; {
	case c.anchor != nil && gap.First <= c.anchorBase && c.anchorBase <= gap.Last:
		gap.Last = min(gap.Last, c.anchor.Commit.Height)
		c.addRequest(buildBackfillRequest(gap), 0)
	case !c.config.Store.IsArchive() && gap.First != gap.Last:
		awaitedHeight, _ := c.config.Store.FindAwaitedHeight(gap)
		c.addRequest(request{query: queryBackfill, height: max(gap.First, awaitedHeight)}, 0)
	case needsAnchor(c.config.Store, gap):
		c.addRequest(request{query: queryBackfill, height: gap.Last - maxAnchorDistance}, 0)
	default:
		c.addRequest(buildBackfillRequest(gap), 0)
	}
}

// needsAnchor reports whether more blocks from the top of gap could end up without a proof, or no stored block proves them.
func needsAnchor(store *blockstore.Store, gap chain.HeightRange) bool {
	if store.ListGaps().Contains(gap.Last + 1) {
		return true
	}
	if gap.Last-gap.First < maxUnanchoredGap {
		return false
	}
	if certificate, err := store.FindCertificate(gap.Last+1, 1); err == nil {
		return certificate.Commit.Height-gap.Last > maxUncertifiedCount
	}
	above, found := store.ListRanges().FindNext(gap.Last)
	return found && above.Last-gap.Last > maxUncertifiedCount
}

// postponeBackfill ends the request of received, and passes the turn to the next gap.
func (c *Client) postponeBackfill(received *response) error {
	c.removeRequest(received.request)
	delay := backfillRetryInterval
	if !c.config.Store.IsArchive() {
		delay <<= min(c.gapIndex/backfillFailuresPerDoubling, maxRetryShift)
	}
	c.backfillAt, c.gapIndex = c.now+delay, c.gapIndex+1
	return errUnavailable
}

func (c *Client) handleAnchor(received *response) error {
	anchor := received.certificate
	if anchor == nil || anchor.Commit.Height < received.height || anchor.Commit.Height-received.height > maxAnchorDistance {
		return c.postponeBackfill(received)
	}
	if err := c.config.Network.VerifyCertificate(anchor, c.config.Verifier); err != nil {
		return err
	}
	c.anchor, c.anchorBase = anchor, received.height
	return nil
}

func (c *Client) handleBackfill(received *response) error {
	switch {
	case received.height > c.getHeight():
		return c.handleBridge(received)
	case received.argument == 0:
		return c.handleAnchor(received)
	case len(received.records) == 0:
		return c.postponeBackfill(received)
	}
	batch := backfillBatch{anchor: c.anchor, BackfillConfig: BackfillConfig{
		Network: c.config.Network, Verifier: c.config.Verifier,
		Store: c.config.Store, VerifyOutcomes: c.config.Executor.VerifyOutcomes,
	}}
	err := batch.addResponse(received)
	gap, _ := c.config.Store.ListGaps().FindNext(received.height)
	if err == nil {
		err = batch.storeBlocks()
	}
	// An archive reports its progress in its metrics.
	if err == nil && !c.config.Store.IsArchive() {
		c.config.Logger.Info("fetched blocks of a gap, which prove those before it", "gap_start", gap.First, "last_height", received.height)
	}
	if errors.Is(err, blockstore.ErrNoGap) || errors.Is(err, blockstore.ErrPruned) {
		// The gap has changed since the request.
		return nil
	}
	return err
}

// BackfillConfig holds what is needed to fill the gaps of a store.
type BackfillConfig struct {
	Network  *chain.Network
	Verifier chain.Verifier
	Store    *blockstore.Store
	// VerifyOutcomes is that of application.Executor.
	VerifyOutcomes func(commit *chain.Commit, payload, outcomes []byte) error
}

// backfillBatch collects the blocks below the top of a gap, or below an anchor. The commit of each block's successor proves it.
type backfillBatch struct {
	BackfillConfig
	// anchor is nil or a verified certificate.
	anchor *chain.Certificate
	// records and certificates descend.
	records      []*blockstore.Record
	certificates []*chain.Certificate
}

// addResponse checks and adds the records of received, which continue the batch downward.
func (b *backfillBatch) addResponse(received *response) error {
	if limit := min(received.argument, maxRecordCount); uint64(len(received.records)) > limit {
		return fmt.Errorf("%w: response has more than the %d requested blocks", chain.ErrInvalid, limit)
	}
	expectedHash, err := b.findCommitHash(received.height)
	if err != nil {
		return err
	}
	certificate, isCertified := received.certificate, false
	for _, record := range received.records {
		if record.Commit.ComputeHash() != expectedHash {
			return fmt.Errorf("%w: commit %d is not on the certified chain", chain.ErrInvalid, record.Commit.Height)
		}
		if err := verifyRecord(record, &record.Commit); err != nil {
			return err
		}
		if err := b.VerifyOutcomes(&record.Commit, record.Payload, record.Outcomes); err != nil {
			return err
		}
		expectedHash = record.Commit.Previous
		isCertified = isCertified || (certificate != nil && certificate.Commit == record.Commit)
	}
	if isCertified {
		if err := b.Network.VerifyCertificate(certificate, b.Verifier); err != nil {
			return err
		}
		b.certificates = append(b.certificates, certificate)
	}
	b.records = append(b.records, received.records...)
	return nil
}

func (b *backfillBatch) findCommitHash(height chain.Height) (chain.Hash, error) {
	if len(b.records) != 0 {
		return b.records[len(b.records)-1].Commit.Previous, nil
	}
	if b.anchor != nil && b.anchor.Commit.Height == height {
		return b.anchor.Commit.ComputeHash(), nil
	}
	if last := b.Store.GetLastCommit(); height == last.Height {
		return last.ComputeHash(), nil
	}
	successor, err := b.Store.ReadCommit(height + 1)
	return successor.Previous, err
}

func (b *backfillBatch) storeBlocks() error {
	if len(b.records) == 0 {
		return nil
	}
	slices.Reverse(b.records)
	slices.Reverse(b.certificates)
	if b.anchor != nil && b.anchor.Commit == b.records[len(b.records)-1].Commit {
		b.certificates = append(b.certificates, b.anchor)
	}
	return b.Store.Prepend(b.records, b.certificates...)
}
