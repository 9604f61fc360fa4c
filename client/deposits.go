package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// depositWaitTime is how long a node holds a request that has no deposit yet.
const depositWaitTime = 2 * time.Second

// DepositRange selects the applied transfers from other accounts to a set of addresses.
type DepositRange struct {
	// Addresses are 1 to 10,000 recipients.
	Addresses []Address
	// From is the Next of the last stored page. The zero value is the first block, which takes an archive node.
	From Position
	// Threshold is the lowest threshold at which a deposit must be final.
	Threshold Percent
}

// DepositPage is a part of a stream of deposits.
type DepositPage struct {
	// Deposits are in the finalized order. There may be none.
	Deposits []HistoryEntry
	// Next is where the stream resumes. Store it in one transaction with the effects of Deposits.
	Next Position
}

// StreamDeposits yields each deposit once, in order and proved, without the network's other transfers. It retries as StreamBlocks does.
// No proof shows that a node's page is complete, so each page merges those of three nodes, or of most that hold the blocks
// if that is fewer. It is complete if one of them is honest. StreamHistory proves that for one address.
func (c *Client) StreamDeposits(ctx context.Context, selected DepositRange) iter.Seq2[DepositPage, error] {
	return func(yield func(DepositPage, error) bool) {
		threshold, err := resolveThreshold(selected.Threshold)
		if count := len(selected.Addresses); count == 0 || count > api.MaxDepositAddresses {
			err = fmt.Errorf("the range has %d addresses, expected 1 to %d", count, api.MaxDepositAddresses)
		}
		reader := &depositReader{Client: c, threshold: threshold, isSelected: map[Address]bool{}}
		for _, address := range selected.Addresses {
			reader.addresses, reader.isSelected[address] = append(reader.addresses, address.String()), true
		}
		for page := (DepositPage{Next: selected.From}); err == nil; {
			from := page.Next
			if page, err = retryRead(ctx, c, func() (DepositPage, error) { return reader.confirmPage(ctx, from) }); err == nil && !yield(page, nil) {
				return
			}
		}
		yield(DepositPage{}, err)
	}
}

type depositReader struct {
	*Client
	addresses  []string
	isSelected map[Address]bool
	threshold  Percent
}

// confirmPage merges the pages of several nodes, as far as all of them reach.
func (r *depositReader) confirmPage(ctx context.Context, from Position) (merged DepositPage, _ error) {
	var prunedCount atomic.Int64
	countRequired := func() int { return min(confirmationCount, (len(r.nodes.nodes)-int(prunedCount.Load()))/2+1) }
	// With a fixed order, one node could hold the stream back with short pages.
	policy := queryPolicy{preferred: new(atomic.Pointer[node]), count: countRequired(), hedgeDelay: depositWaitTime + blockHedgeDelay, stragglerTimeout: pageTimeout}
	isSufficient := func(pages []DepositPage) bool { return len(pages) >= countRequired() }
	pages, err := collectResponses(ctx, r.Inspector, policy, isSufficient, func(ctx context.Context, target *node) (DepositPage, error) {
		page, err := r.readPage(ctx, target, from)
		if errors.As(convert.DecodeError(err), new(*PrunedError)) && !errors.Is(err, errNoCertificate) {
			prunedCount.Add(1)
		}
		return page, err
	})
	if err != nil || !isSufficient(pages) {
		return merged, cmp.Or(err, fmt.Errorf("%d nodes have served the deposits from height %d, expected %d", len(pages), from.Height, countRequired()))
	}
	merged.Next = slices.MinFunc(pages, func(a, b DepositPage) int { return a.Next.Compare(b.Next) }).Next
	for _, page := range pages {
		merged.Deposits = append(merged.Deposits, slices.DeleteFunc(page.Deposits, func(entry HistoryEntry) bool { return entry.IsBefore(from) || !entry.IsBefore(merged.Next) })...)
	}
	slices.SortFunc(merged.Deposits, func(a, b HistoryEntry) int { return a.Compare(b.Position) })
	merged.Deposits = slices.CompactFunc(merged.Deposits, func(a, b HistoryEntry) bool { return a.Position == b.Position })
	return merged, nil
}

func (r *depositReader) readPage(ctx context.Context, target *node, from Position) (page DepositPage, _ error) {
	callContext, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	response, err := callMethod(callContext, target.getService().ReadDeposits, &bulrushv1.ReadDepositsRequest{
		Addresses: r.addresses, From: convert.EncodePosition(&from), ThresholdPercent: uint32(r.threshold),
		WaitMs: convert.ToMilliseconds(depositWaitTime), WithPath: !r.skipProofs,
	})
	if err = cmp.Or(err, r.followFees(callContext, target, response.GetEntries())); err != nil {
		return page, err
	}
	if page.Next = convert.DecodePosition(response.GetNext()); !from.IsBefore(page.Next) {
		return page, errNoNewBlock
	}
	entries, err := convert.DecodeList(response.GetEntries(), "entries", convert.DecodeHistoryEntry)
	if err = markMalformed(err); err == nil && !r.skipProofs {
		err = r.verifyEntries(ctx, target, r.threshold, entries, func(commit *chain.Commit, entry *api.HistoryEntry) error {
			return proof.VerifyDeposit(r.network.ChainID, commit, r.isSelected, entry)
		})
	}
	page.Deposits = exportHistoryEntries(r.getLatestNetwork(), entries)
	return page, err
}
