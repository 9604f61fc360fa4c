package payments

import (
	"cmp"
	"context"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/blockindex"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// maxScannedTransfers ends a page of history early, which bounds its cost and keeps its blocks in the cache.
const maxScannedTransfers = cacheCapacity / 2

// ListAccountTransfers implements api.DataBackend. A page ends before a gap, and at the last certified
// block of a node that is not current. Its Next is then set, and the request for that page fails.
func (s *Service) ListAccountTransfers(ctx context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	if s.accountIndex == nil {
		return api.HistoryPage{}, fmt.Errorf("account history needs storage.archive = true: %w", api.ErrUnsupported)
	}
	current := s.report.Load()
	unavailable := current.checkReadable()
	from, finalHeight := max(request.From.Height, 1), current.heights[s.config.Threshold]
	if unavailable != nil {
		finalHeight = s.GetFinalHeight(s.config.Threshold)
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
	heights, isComplete := s.accountIndex.FindHeights((*blockindex.Key)(&request.Address), from, through, heightLimit)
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
		if !fillPage(&page, &request, height, transfers) {
			break
		}
	}
	return page, nil
}

// fillPage appends the matching transfers of one block. It sets page.Next and returns false if one does not fit.
func fillPage(page *api.HistoryPage, request *api.HistoryRequest, height chain.Height, transfers []ledger.OrderedTransfer) bool {
	for index := range transfers {
		ordered, position := &transfers[index], api.Position{Height: height, Index: uint32(index)}
		if (ordered.Sender != request.Address && ordered.Recipient != request.Address) || (height == request.From.Height && position.Index < request.From.Index) {
			continue
		}
		if len(page.Entries) == request.Limit {
			page.Next = new(position)
			return false
		}
		page.Entries = append(page.Entries, api.HistoryEntry{Entry: api.Entry{ID: ordered.ID, Outcome: ordered.Outcome, Transfer: new(ordered.Transfer)}, Position: position})
	}
	return true
}
