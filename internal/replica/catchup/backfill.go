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

// requestBackfill asks for the blocks just below an archive's earliest one, whose commit proves them.
func (c *Client) requestBackfill() {
	if !c.config.Store.IsArchive() || c.isPending(queryBackfill) {
		return
	}
	if first, last := c.config.Store.GetGap(); first <= last && c.hasReached(c.backfillAt) {
		c.sendRequest(request{query: queryBackfill, height: last, argument: uint64(last - first + 1)})
	}
}

func (c *Client) handleBackfill(asked request, answer *response) error {
	store, records := c.config.Store, answer.records
	if len(records) == 0 {
		return errUnavailable
	}
	if uint64(len(records)) > asked.argument {
		return fmt.Errorf("%w: response has more than the %d requested blocks", chain.ErrInvalid, asked.argument)
	}
	expectedHash := new(store.GetLastCommit()).ComputeHash()
	if asked.height < store.GetLastCommit().Height {
		successor, err := store.ReadRecord(asked.height + 1)
		if errors.Is(err, blockstore.ErrPruned) {
			// The successor was damaged, so the gap has grown.
			return nil
		} else if err != nil {
			return err
		}
		expectedHash = successor.Commit.Previous
	}
	isCertified := false
	for _, record := range records {
		if record.Commit.ComputeHash() != expectedHash {
			return fmt.Errorf("%w: commit %d is not on the certified chain", chain.ErrInvalid, record.Commit.Height)
		}
		if err := verifyRecord(record, &record.Commit); err != nil {
			return err
		}
		if err := c.config.Executor.VerifyOutcomes(&record.Commit, record.Payload, record.Outcomes); err != nil {
			return fmt.Errorf("%w: %w", chain.ErrInvalid, err)
		}
		expectedHash = record.Commit.Previous
		isCertified = isCertified || (answer.certificate != nil && answer.certificate.Commit == record.Commit)
	}
	slices.Reverse(records)
	if !isCertified {
		return store.Prepend(records)
	}
	if _, err := answer.certificate.Verify(c.config.Network, c.config.Verifier); err != nil {
		return err
	}
	return store.Prepend(records, answer.certificate)
}
