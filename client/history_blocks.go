package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// VerifyEntryCount checks that address has entryCount transfers in the proved blocks from firstHeight to lastHeight.
// The entries of consecutive pages are proved and distinct, so success excludes any omission, and an omission wraps ErrInvalid.
// It downloads every block of the range, and fails if one takes longer than blockTimeout; 0 selects 5 minutes.
func (c *Client) VerifyEntryCount(ctx context.Context, address Address, firstHeight, lastHeight Height, entryCount int, blockTimeout time.Duration) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	blockTimeout = cmp.Or(blockTimeout, stateProofTimeout)
	timer := time.AfterFunc(blockTimeout, func() { cancel(fmt.Errorf("no block within %s: %w", blockTimeout, context.DeadlineExceeded)) })
	defer timer.Stop()
	expectedCount := 0
	if max(firstHeight, 1) <= lastHeight {
		for block, err := range c.StreamBlocks(ctx, BlockRange{From: firstHeight, To: lastHeight, WithTransfers: true}) {
			if err != nil {
				return err
			}
			timer.Reset(blockTimeout)
			expectedCount += len(listAccountEntries(block, address))
		}
	}
	if entryCount != expectedCount {
		return fmt.Errorf("%w history: it has %d entries, expected %d", ErrInvalid, entryCount, expectedCount)
	}
	return nil
}

func listAccountEntries(block *Block, address Address) (entries []HistoryEntry) {
	for index, entry := range block.Entries {
		if entry.Transfer.Sender == address || entry.Transfer.Recipient == address {
			entries = append(entries, HistoryEntry{entry, Position{Height: block.Commit.Height, Index: uint32(index)}})
		}
	}
	return entries
}

// advanceToStart keeps a last page from ending before request.From, which an archive that is further ahead may have supplied.
// A caller that continues after FinalHeight would otherwise get entries twice.
func (c *Client) advanceToStart(ctx context.Context, request HistoryRequest, page HistoryPage) (HistoryPage, error) {
	start := request.From
	if page.Next != nil || page.FinalHeight >= start.Height {
		return page, nil
	}
	if request.ToHeight != 0 && request.ToHeight < start.Height {
		return HistoryPage{FinalHeight: request.ToHeight}, nil
	}
	if start.Index == 0 {
		return HistoryPage{FinalHeight: start.Height - 1}, nil
	}
	page = c.extendHistoryPage(ctx, request, page, &historyResponse{finalHeight: start.Height})
	if page.Next == nil && page.FinalHeight < start.Height {
		return HistoryPage{}, fmt.Errorf("the archives have reached height %d, and no node proved block %d, in which the page starts: %w",
			page.FinalHeight, start.Height, cmp.Or(context.Cause(ctx), errNodeBehind))
	}
	return page, nil
}

// readUnconfirmedEntries continues an empty page with proved blocks, toward the last entry of longest.
// No second archive covers that range, so longest may omit entries in it.
func (c *Client) readUnconfirmedEntries(ctx context.Context, request HistoryRequest, page HistoryPage, longest *historyResponse) (HistoryPage, error) {
	lastHeight := longest.entries[len(longest.entries)-1].Height
	page = c.extendHistoryPage(ctx, request, page, &historyResponse{next: &Position{Height: lastHeight + 1}, source: longest.source})
	if page.Next == nil {
		return HistoryPage{}, fmt.Errorf("only node %s lists entries up to height %d, and no node proved the blocks after height %d: %w",
			longest.source.url, lastHeight, page.FinalHeight, cmp.Or(context.Cause(ctx), errNodeBehind))
	}
	return page, nil
}

// extendHistoryPage continues a last or empty page with proved blocks, toward the end of longest. Of two archives, either
// may lie: the shorter page about its height, or the longer about its entries. It stops at the first block after stragglerTimeout.
func (c *Client) extendHistoryPage(ctx context.Context, request HistoryRequest, page HistoryPage, longest *historyResponse) HistoryPage {
	start, lastHeight := *cmp.Or(page.Next, &Position{Height: page.FinalHeight + 1}), max(longest.getEnd().Height, 1)-1
	if start.IsBefore(request.From) {
		start = request.From
	}
	if (page.Next != nil && len(page.Entries) > 0) || start.Height > lastHeight || !c.hasProvedEnd(ctx, longest) {
		return page
	}
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	startTime := time.Now()
	for block, err := range c.StreamBlocks(ctx, BlockRange{From: start.Height, To: lastHeight, WithTransfers: true}) {
		if err != nil {
			break // The page states where it ends.
		}
		for _, entry := range listAccountEntries(block, request.Address) {
			if entry.IsBefore(start) {
				continue
			}
			if len(page.Entries) == cmp.Or(request.Limit, api.DefaultHistoryLimit) {
				page.Next = &entry.Position
				return page
			}
			page.Entries = append(page.Entries, entry)
		}
		page.Next, page.FinalHeight = &Position{Height: block.Commit.Height + 1}, block.Commit.Height
		if block.Commit.Height == lastHeight {
			if longest.next == nil {
				page.Next = nil
			}
		} else if time.Since(startTime) > c.stragglerTimeout {
			break
		}
	}
	return page
}
