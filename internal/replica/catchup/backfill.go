package catchup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// backfillRetryInterval is the pause after a peer could not serve the top of an archive's gap.
const backfillRetryInterval = time.Second

type backfillState struct {
	backfillAt time.Duration
	// gapIndex counts from the highest gap. It moves on after each failure, so one gap cannot block the others.
	gapIndex int
}

func buildBackfillRequest(gap chain.HeightRange) request {
	return request{query: queryBackfill, height: gap.Last, argument: uint64(gap.Last - gap.First + 1)}
}

// requestBackfill requests the top of one gap of an archive.
func (c *Client) requestBackfill() {
	if !c.config.Store.IsArchive() || c.isPending(queryBackfill) {
		return
	}
	gaps := c.config.Store.ListGaps()
	switch {
	case len(gaps) == 0:
	case c.now < c.backfillAt:
		c.scheduleAdvance(c.backfillAt)
	default:
		c.addRequest(buildBackfillRequest(gaps[len(gaps)-1-c.gapIndex%len(gaps)]), 0)
	}
}

func (c *Client) handleBackfill(received *response) error {
	if len(received.records) == 0 {
		c.removeRequest(received.request)
		c.backfillAt, c.gapIndex = c.now+backfillRetryInterval, c.gapIndex+1
		return errUnavailable
	}
	batch := backfillBatch{BackfillConfig: BackfillConfig{
		Network: c.config.Network, Verifier: c.config.Verifier,
		Store: c.config.Store, VerifyOutcomes: c.config.Executor.VerifyOutcomes,
	}}
	err := batch.addResponse(received)
	if err == nil {
		err = batch.storeBlocks()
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

// backfillBatch collects the top blocks of a gap. The commit of each block's successor proves it.
type backfillBatch struct {
	BackfillConfig
	// records and certificates descend.
	records      []*blockstore.Record
	certificates []*chain.Certificate
}

// addResponse checks and adds the records of received, which continue the batch downward.
func (b *backfillBatch) addResponse(received *response) error {
	if uint64(len(received.records)) > received.argument {
		return fmt.Errorf("%w: response has more than the %d requested blocks", chain.ErrInvalid, received.argument)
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
		if _, err := certificate.Verify(b.Network, b.Verifier); err != nil {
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
	return b.Store.Prepend(b.records, b.certificates...)
}
