package payments

import (
	"cmp"
	"context"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/blockindex"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// maxScannedTransfers ends a page of history early, which bounds its cost and keeps its blocks in the cache.
const maxScannedTransfers = cacheCapacity / 2

var errNoArchive = fmt.Errorf("account history needs storage.archive = true: %w", api.ErrUnsupported)

// ListAccountTransfers implements api.DataBackend. A page ends before a gap, at the last reported block of a node
// that is not current, and before transfers that stay below the node's threshold. Its Next is then set, and the
// request for that page fails.
func (s *Service) ListAccountTransfers(ctx context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	if s.accountIndex == nil {
		return api.HistoryPage{}, errNoArchive
	}
	current := s.report.Load()
	threshold := cmp.Or(request.Threshold, s.getOwnThreshold(current))
	page, err := s.readFinalHistory(ctx, request, current, threshold)
	if err != nil || page.Next != nil || request.ToHeight != 0 || threshold <= chain.NetworkThreshold {
		return page, err
	}
	// Clients may have been told that later transfers are final.
	next := api.Position{Height: current.getHeights(api.VerifiesProofs(ctx))[threshold] + 1}
	isPastEnd := max(request.From.Height, 1) >= next.Height
	if isPastEnd {
		next = request.From
	}
	later, err := s.readFinalHistory(ctx, api.HistoryRequest{Address: request.Address, From: next, Limit: 1}, current, chain.NetworkThreshold)
	if err == nil && len(later.Entries) == 0 && later.Next == nil {
		return page, nil
	}
	err = waitWithTimeout(ctx, &api.UnavailableError{Reason: api.ReasonNoQuorum}, func(ctx context.Context) error {
		return s.WaitUntilFinal(ctx, current.heights[chain.NetworkThreshold], threshold)
	})
	switch {
	case isPastEnd && err != nil:
		return api.HistoryPage{}, fmt.Errorf("later blocks have not reached the threshold of %d%%: %w", threshold, err)
	case isPastEnd:
		return s.readFinalHistory(ctx, request, s.report.Load(), threshold)
	case err != nil:
		page.Next = &next
	}
	return page, nil
}

// readFinalHistory returns a page of the blocks that current has as final at threshold.
func (s *Service) readFinalHistory(ctx context.Context, request api.HistoryRequest, current *report, threshold chain.Percent) (api.HistoryPage, error) {
	unavailable := current.checkReadable()
	from, finalHeight := max(request.From.Height, 1), current.getHeights(api.VerifiesProofs(ctx))[threshold]
	if request.ToHeight != 0 && request.ToHeight <= finalHeight {
		finalHeight, unavailable = request.ToHeight, nil
	}
	if from > finalHeight {
		return api.HistoryPage{}, unavailable
	}
	through := finalHeight
	if gap, found := s.store.ListGaps().FindNext(from); found && gap.First <= from {
		return api.HistoryPage{}, cmp.Or[error](unavailable, &api.PrunedError{EarliestHeight: gap.Last + 1})
	} else if found {
		through = min(through, gap.First-1)
	}
	page, err := s.readHistoryPage(ctx, request, from, through)
	if gap, found := s.store.ListGaps().FindNext(from); err != nil && found && gap.First <= through {
		// The read or the index has found damage, so the page ends earlier.
		return s.readFinalHistory(ctx, request, current, threshold)
	}
	if err == nil && page.Next == nil && (through < finalHeight || unavailable != nil) {
		page.Next = &api.Position{Height: through + 1}
	}
	return page, err
}

func (s *Service) readHistoryPage(ctx context.Context, request api.HistoryRequest, from, through chain.Height) (
	page api.HistoryPage, err error,
) {
	if err := waitForIndex(ctx, s.accountIndex, from, through); err != nil {
		return page, err
	}
	// The block at From may have no entry left, and one more shows whether a next page exists.
	heightLimit := request.Limit + 2
	heights, isComplete := s.accountIndex.FindHeightsIn((*blockindex.Key)(&request.Address), chain.HeightRanges{{First: from, Last: through}}, heightLimit)
	if !isComplete {
		return page, errIndexIncomplete
	}
	scannedCount := 0
	for position, height := range heights {
		if len(page.Entries) == request.Limit || scannedCount >= maxScannedTransfers || position == heightLimit-1 {
			page.Next = &api.Position{Height: height}
			break
		}
		record, transfers, err := s.readTransfers(height)
		if err != nil {
			return api.HistoryPage{}, err
		}
		// The Merkle paths of the entries need this block next.
		if s.findCachedBlock(height) == nil {
			s.cacheBlock(record, transfers)
		}
		scannedCount += len(transfers) + blockOverhead
		if !s.fillPage(&page, &request, &record.Commit, transfers) {
			break
		}
	}
	return page, nil
}

// fillPage appends the account's entries of one block. It sets page.Next and returns false if one does not fit.
func (s *Service) fillPage(page *api.HistoryPage, request *api.HistoryRequest, commit *chain.Commit, transfers []ledger.OrderedTransfer) bool {
	addEntry := func(entry api.HistoryEntry) bool {
		switch {
		case entry.IsBefore(request.From):
		case len(page.Entries) == request.Limit:
			page.Next = new(entry.Position)
		default:
			page.Entries = append(page.Entries, entry)
		}
		return page.Next == nil
	}
	for index := range transfers {
		entry := api.Entry{ID: transfers[index].ID, Outcome: transfers[index].Outcome, Transfer: &transfers[index].Transfer}
		if !proof.IsInHistory(&entry, request.Address) {
			continue
		}
		entry.Transfer = new(*entry.Transfer) // The page must not keep the whole block in memory.
		if !addEntry(api.HistoryEntry{Entry: entry, Position: api.Position{Height: commit.Height, Index: uint32(index)}, Time: commit.Time}) {
			return false
		}
	}
	fees, hasFees := proof.BuildFeeEntry(s.config.Network, commit)
	return !hasFees || request.Address != transfer.TreasuryAddress || addEntry(fees)
}

// visitAddresses passes each address whose history has an entry at height to visit.
func (s *Service) visitAddresses(height chain.Height, visit func(*blockindex.Key)) error {
	record, payload, err := s.readPayload(height)
	if err != nil {
		return err
	}
	defer payload.Release()
	for index, outcome := range record.Outcomes {
		if outcome == ledger.Dropped {
			continue
		}
		ordered := &payload.GetEntries()[index]
		visit((*blockindex.Key)(&ordered.Sender))
		if proof.IsInHistory(&api.Entry{Outcome: transfer.Outcome(outcome), Transfer: &ordered.Transfer}, ordered.Recipient) {
			visit((*blockindex.Key)(&ordered.Recipient))
		}
	}
	if _, hasFees := proof.BuildFeeEntry(s.config.Network, &record.Commit); hasFees {
		visit((*blockindex.Key)(&transfer.TreasuryAddress))
	}
	return nil
}
