package rpc

import (
	"context"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// A page of deposits ends once the node has read this many blocks, or blocks with this many transfers.
const (
	maxScannedBlocks    = 1024
	maxScannedTransfers = 1 << 16
)

// depositScan builds one response of ReadDeposits.
type depositScan struct {
	*service
	addresses  []chain.PublicKey
	isSelected map[chain.PublicKey]bool
	threshold  chain.Percent
	withPath   bool

	entries []*bulrushv1.PositionedEntry
	// next is the first position that has not been examined.
	next                      api.Position
	blockCount, transferCount int
}

func (s *service) ReadDeposits(ctx context.Context, request *connect.Request[bulrushv1.ReadDepositsRequest]) (*connect.Response[bulrushv1.ReadDepositsResponse], error) {
	scan := &depositScan{service: s, isSelected: map[chain.PublicKey]bool{}, withPath: request.Msg.GetWithPath(), next: convert.DecodePosition(request.Msg.GetFrom())}
	addresses, addressErr := s.parseAddresses(request.Msg.GetAddresses(), api.MaxDepositAddresses)
	for _, address := range addresses {
		scan.isSelected[address] = true
	}
	threshold, thresholdErr := parseThreshold(request.Msg.GetThresholdPercent())
	wait, waitErr := parseTimeout(request.Msg.GetWaitMs(), "wait_ms", 0)
	if err := checkArguments(addressErr, thresholdErr, waitErr); err != nil {
		return nil, err
	}
	if scan.addresses, scan.threshold = addresses, threshold; scan.next.Height == 0 {
		scan.next = api.Position{Height: 1}
	}
	waitContext, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	// An error describes the first position of a request, so after any progress the next page gets it.
	from := scan.next
	if err := scan.fillPage(ctx, waitContext); err != nil && scan.next == from {
		return nil, convert.EncodeError(err)
	}
	return connect.NewResponse(&bulrushv1.ReadDepositsResponse{Entries: scan.entries, Next: convert.EncodePosition(&scan.next)}), nil
}

func (d *depositScan) isFull() bool {
	return len(d.entries) == api.MaxHistoryLimit || d.blockCount == maxScannedBlocks || d.transferCount >= maxScannedTransfers
}

// fillPage scans the final blocks, and then each new one until the page has an entry or waitContext ends.
func (d *depositScan) fillPage(ctx, waitContext context.Context) error {
	for len(d.entries) == 0 && !d.isFull() {
		// Even without a wait, this call reports a node that must not respond yet.
		if err := d.backend.WaitUntilFinal(waitContext, d.next.Height, d.threshold); connect.CodeOf(convert.EncodeError(err)) == connect.CodeDeadlineExceeded {
			return nil
		} else if err != nil {
			return err
		}
		if err := d.scanThrough(ctx, d.backend.GetFinalHeightForCaller(ctx, d.threshold)); err != nil || waitContext.Err() != nil {
			return err
		}
	}
	return nil
}

// scanThrough advances next beyond last, or until the page is full.
func (d *depositScan) scanThrough(ctx context.Context, last chain.Height) error {
	for _, height := range d.backend.ListActiveHeights(ctx, d.addresses, d.next.Height, last, maxScannedBlocks) {
		if height != d.next.Height {
			d.next = api.Position{Height: height}
		}
		if err := quota.GetTask(ctx).BeginStep(); err != nil {
			return err
		}
		block, err := d.backend.ReadBlock(ctx, height, d.threshold, true)
		if err != nil {
			return err
		}
		if d.scanBlock(block); d.isFull() {
			return nil
		}
	}
	if d.next.Height <= last {
		d.next = api.Position{Height: last + 1}
	}
	return nil
}

func (d *depositScan) scanBlock(block *api.Block) {
	d.blockCount, d.transferCount = d.blockCount+1, d.transferCount+len(block.Entries)
	var tree *transfer.Tree
	for ; int(d.next.Index) < len(block.Entries); d.next.Index++ {
		entry := api.HistoryEntry{Entry: block.Entries[d.next.Index], Position: d.next, Time: block.Commit.Time}
		if !proof.IsDeposit(&entry.Entry, d.isSelected) {
			continue
		}
		if len(d.entries) == api.MaxHistoryLimit {
			return
		}
		if d.withPath {
			if tree == nil {
				tree = new(transfer.Tree)
				rebuildTree(tree, block)
			}
			entry.Path = tree.GetPath(int(entry.Index))
		}
		d.entries = append(d.entries, convert.EncodeHistoryEntry(&entry, d.network))
	}
	d.next = api.Position{Height: d.next.Height + 1}
}
