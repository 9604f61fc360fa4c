package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// depositWaitTime is how long a node holds a request that has no deposit yet.
	depositWaitTime = 2 * time.Second
	// The entry counts of up to maxCountedAddresses prove a page. Each costs about as many bytes as
	// pageDelayPerAddress of a busy network's blocks, so pages are at least that far apart.
	maxCountedAddresses = 100
	pageDelayPerAddress = 10 * time.Millisecond
	// If no archive proves a state within archiveTimeout, a stream filters fallbackBlockCount blocks before it tries again.
	archiveTimeout     = 5 * time.Second
	fallbackBlockCount = 1024
)

// DepositRange selects the applied transfers from other accounts to a set of addresses.
type DepositRange struct {
	// Addresses are 1 to 10,000 recipients.
	Addresses []Address
	// From is the Next of the last stored page. The zero value is the first block, which takes an archive node.
	// The stream fails with ErrForeignPosition if it is of another chain, or names none on a chain with a predecessor.
	From Position
	// Threshold is the lowest threshold at which a deposit must be final.
	Threshold Percent
	// SkipCompleteness lets any one node select the deposits, which spares a large set the download of every block. It is off because
	// that node can omit a deposit for good. Set it if every node is trusted. See journal/decisions/deposits-and-statements.md.
	SkipCompleteness bool
}

// DepositPage is a part of a stream of deposits.
type DepositPage struct {
	// Deposits are in the finalized order. There may be none.
	Deposits []HistoryEntry
	// Next is where the stream resumes. Store it in one transaction with the effects of Deposits.
	Next Position
}

// StreamDeposits yields each deposit once, in order, with a proof that none is omitted. It retries as StreamBlocks does.
// For up to 100 addresses and with an archive, it downloads only their entries and states. Otherwise it filters every block.
func (c *Client) StreamDeposits(ctx context.Context, selected DepositRange) iter.Seq2[DepositPage, error] {
	return func(yield func(DepositPage, error) bool) {
		threshold, err := resolveThreshold(selected.Threshold)
		if count := len(selected.Addresses); count == 0 || count > api.MaxDepositAddresses {
			err = fmt.Errorf("the range has %d addresses, expected 1 to %d", count, api.MaxDepositAddresses)
		}
		err = cmp.Or(err, c.checkStoredPosition(selected.From))
		reader := &depositReader{Client: c, threshold: threshold, isSelected: map[Address]bool{}, next: selected.From, yield: yield}
		for _, address := range selected.Addresses {
			reader.addresses, reader.isSelected[address] = append(reader.addresses, address), true
		}
		for reader.next.Height = max(reader.next.Height, 1); err == nil; {
			if selected.SkipCompleteness {
				err = reader.readSelection(ctx)
			} else if entries, end, historyErr := reader.readHistories(ctx); historyErr == nil {
				err = reader.yieldPage(entries, Position{Height: end + 1})
			} else {
				err = reader.readBlocks(ctx)
			}
		}
		if !errors.Is(err, errVisitStopped) {
			yield(DepositPage{}, err)
		}
	}
}

type depositReader struct {
	*Client
	addresses  []Address
	isSelected map[Address]bool
	threshold  Percent
	next       Position
	// isCurrent is set while the last page is that of the histories up to a recent block.
	isCurrent bool
	yield     func(DepositPage, error) bool
}

// yieldPage yields the deposits among entries, which include all from r.next up to next, some perhaps twice.
func (r *depositReader) yieldPage(entries []api.HistoryEntry, next Position) error {
	entries = slices.DeleteFunc(entries, func(entry api.HistoryEntry) bool {
		return !proof.IsDeposit(&entry.Entry, r.isSelected) || entry.IsBefore(r.next) || !entry.IsBefore(next)
	})
	if r.next = next; !r.yield(DepositPage{exportHistoryEntries(r.getLatestNetwork(), sortEntries(entries)), r.addChainID(next)}, nil) {
		return errVisitStopped
	}
	return nil
}

// readHistories returns the entries of all addresses up to the next state that an archive can prove, and its height.
func (r *depositReader) readHistories(ctx context.Context) ([]api.HistoryEntry, Height, error) {
	if len(r.addresses) > maxCountedAddresses {
		return nil, 0, ErrUnsupported
	}
	if r.isCurrent && waitForDuration(ctx, time.Duration(len(r.addresses))*pageDelayPerAddress) == nil {
		waitContext, cancel := context.WithTimeout(ctx, 2*depositWaitTime)
		_, _ = r.requestSelection(waitContext, r.nodes.selectQueryNode(true, nil), false) // It only waits for a deposit, so it needs no check.
		cancel()
	}
	stateContext, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	_, end, err := r.findEnclosingStates(stateContext, r.addresses[0], r.next.Height, false)
	if err == nil {
		_, err = r.proveCommit(stateContext, end.Height, r.threshold, nil)
	}
	if r.isCurrent = err == nil && time.Since(end.Time.ToTime()) < archiveTimeout; err != nil || end.IsActivation {
		return nil, 0, cmp.Or(err, ErrUnsupported) // The blocks before the activation have no counts.
	}
	// With leaked keys, a false count or entry in their epoch could hide a later deposit. The caller then filters blocks.
	minStateHeight := r.findMinStateHeight(r.next.Height)
	histories := make([][]api.HistoryEntry, len(r.addresses))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxOpenProofGroupCount)
	for index, address := range r.addresses {
		reads.Go(func() error {
			_, err := r.visitHistory(ctx, HistoryRange{Address: address, From: r.next.Height, To: end.Height}, minStateHeight, func(entry *api.HistoryEntry) bool {
				histories[index] = append(histories[index], *entry)
				return true
			})
			return err
		})
	}
	err = reads.Wait()
	return slices.Concat(histories...), end.Height, err
}

func (r *depositReader) readBlocks(ctx context.Context) error {
	isDeposit := func(entry *api.Entry) bool { return proof.IsDeposit(entry, r.isSelected) }
	query := blockQuery{BlockRange{From: r.next.Height, To: r.next.Height + fallbackBlockCount, Threshold: r.threshold, WithTransfers: true}, isDeposit}
	return r.visitPages(ctx, query, func(page []*api.Block) error {
		return r.yieldPage(selectEntries(page, isDeposit), Position{Height: page[len(page)-1].Commit.Height + 1})
	})
}

func (r *depositReader) requestSelection(ctx context.Context, target *node, withPath bool) (*bulrushv1.ReadDepositsResponse, error) {
	return callMethod(ctx, target, service.ReadDeposits, &bulrushv1.ReadDepositsRequest{
		Addresses: convert.EncodeList(r.addresses, func(address *Address) string { return address.String() }), From: convert.EncodePosition(&r.next),
		ThresholdPercent: uint32(r.threshold), WaitMs: convert.ToMilliseconds(depositWaitTime), WithPath: withPath,
	})
}

// readSelection yields the next page of one node.
func (r *depositReader) readSelection(ctx context.Context) error {
	policy := queryPolicy{preferred: &r.readNode, hedgeDelay: depositWaitTime + blockHedgeDelay}
	from := *r // A canceled call may still read it.
	received, err := queryStreamPage(ctx, r.Client, policy, r.next.Height, r.threshold, func(ctx context.Context, target *node) (api.HistoryPage, error) {
		response, err := from.requestSelection(ctx, target, true)
		next := convert.DecodePosition(response.GetNext())
		if err != nil || !from.next.IsBefore(next) {
			return api.HistoryPage{}, cmp.Or(err, errNoNewBlock)
		}
		entries, err := convert.DecodeList(response.GetEntries(), "entries", convert.DecodeHistoryEntry)
		return api.HistoryPage{Entries: entries, Next: &next}, cmp.Or(markMalformed(err), r.verifyEntries(ctx, target, r.threshold, entries, func(commit *chain.Commit, entry *api.HistoryEntry) error {
			return proof.VerifyDeposit(r.network.ChainID, commit, r.isSelected, entry)
		}))
	})
	if err != nil {
		return err
	}
	return r.yieldPage(received.Entries, *received.Next)
}
