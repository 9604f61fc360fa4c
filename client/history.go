package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// historyResponse is one node's page, before the verification of its entries.
type historyResponse struct {
	entries     []proof.Proof
	next        *Position
	finalHeight Height
	isStale     bool
	source      *node
}

// getEnd returns the first position that the page does not cover.
func (r *historyResponse) getEnd() Position {
	if r.next != nil {
		return *r.next
	}
	return Position{Height: r.finalHeight + 1}
}

// truncateAfter makes a page that extends beyond toHeight the last one, and ends it at that height.
func (r *historyResponse) truncateAfter(toHeight Height) {
	if r.getEnd().Height > toHeight {
		r.entries = slices.DeleteFunc(r.entries, func(entry proof.Proof) bool { return entry.Height > toHeight })
		r.next, r.finalHeight = nil, toHeight
	}
}

// omitsEntryOf reports whether other has an entry that the page covers but lacks.
func (r *historyResponse) omitsEntryOf(other *historyResponse) bool {
	for index, entry := range other.entries {
		if index == len(r.entries) {
			return Position(entry.Position).IsBefore(r.getEnd())
		}
		if own := r.entries[index].Position; own != entry.Position {
			return entry.IsBefore(own)
		}
	}
	return false
}

// ListAccountTransfers returns a page of an account's transfers from the archive nodes, oldest first. Each entry
// is proved at DefaultThreshold. A page has no proof that it omits none, so it compares those of up to three nodes.
// A page covers only what two archives or the blocks confirm, unless the others are stale or do not respond.
// VerifyEntryCount proves that the pages of a range omit nothing.
func (c *Client) ListAccountTransfers(ctx context.Context, request HistoryRequest) (HistoryPage, error) {
	if request.Limit < 0 || request.Limit > api.MaxHistoryLimit {
		return HistoryPage{}, fmt.Errorf("history limit is %d, expected 0 to %d", request.Limit, api.MaxHistoryLimit)
	}
	var excluded []*node
	var verificationErr error
	for len(excluded) < len(c.nodes.nodes) {
		policy := collectPolicy[*historyResponse]{expectedCount: confirmationCount, excluded: excluded, callsEveryNode: true}
		responses, err := collectResponses(ctx, c.Inspector, policy, func(ctx context.Context, target *node) (*historyResponse, error) {
			return c.readHistoryPage(ctx, target, request)
		})
		if err != nil {
			return HistoryPage{}, cmp.Or(verificationErr, err)
		}
		var pages []*historyResponse
		if pages, verificationErr = c.verifyHistoryPages(ctx, responses); len(pages) > 0 {
			complete := listCompletePages(pages)
			page := c.selectHistoryPage(ctx, complete)
			if longest := complete[len(complete)-1]; len(page.Entries) == 0 && len(longest.entries) > 0 {
				return c.readUnconfirmedEntries(ctx, request, page, longest)
			}
			if len(complete) == 2 {
				page = c.extendHistoryPage(ctx, request, page, complete[1])
			}
			return c.advanceToStart(ctx, request, page)
		}
		for _, response := range responses {
			excluded = append(excluded, response.source)
		}
	}
	return HistoryPage{}, verificationErr
}

func (c *Client) readHistoryPage(ctx context.Context, target *node, request HistoryRequest) (*historyResponse, error) {
	response, err := target.getService().ListAccountTransfers(ctx, connect.NewRequest(&bulrushv1.ListAccountTransfersRequest{
		Address: request.Address.String(), From: convert.EncodePosition((*api.Position)(&request.From)), Limit: uint32(request.Limit), WithPath: !c.skipProofs,
	}))
	if err != nil {
		return nil, err
	}
	page := &historyResponse{finalHeight: Height(min(response.Msg.GetFinalHeight(), MaxAmount)), isStale: response.Msg.GetIsStale(), source: target}
	page.entries, err = convert.DecodeList(response.Msg.GetEntries(), "entries", convert.DecodePositionedEntry)
	if count := len(page.entries); count > 0 {
		page.finalHeight = max(page.finalHeight, page.entries[count-1].Height)
	}
	if next := response.Msg.GetNext(); next != nil {
		page.next = new(Position(convert.DecodePosition(next)))
	}
	err = errors.Join(err, c.validateHistory(request, page.entries, page.next))
	if request.ToHeight != 0 {
		page.truncateAfter(request.ToHeight)
	}
	return page, markMalformed(err)
}

// validateHistory checks that entries belong to the account and that entries and next ascend from request.From.
func (c *Client) validateHistory(request HistoryRequest, entries []proof.Proof, next *Position) error {
	if limit := cmp.Or(request.Limit, api.DefaultHistoryLimit); len(entries) > limit {
		return fmt.Errorf("the page has %d entries, expected at most %d", len(entries), limit)
	}
	lowest := request.From
	for _, entry := range entries {
		signed := entry.Transfer
		if signed == nil || signed.ComputeID(c.network.ChainID) != entry.ID || (signed.Sender != request.Address && signed.Recipient != request.Address) {
			return fmt.Errorf("history entry %s is not a transfer of account %s", entry.ID, request.Address)
		}
		if entry.Height == 0 || Position(entry.Position).IsBefore(lowest) {
			return fmt.Errorf("history entry %s is repeated or out of order", entry.ID)
		}
		lowest = Position{Height: entry.Height, Index: entry.Index + 1}
	}
	if next != nil && (next.IsBefore(lowest) || (len(entries) == 0 && next.Height == request.From.Height)) {
		return fmt.Errorf("the next page starts at height %d, index %d, which is not after this page", next.Height, next.Index)
	}
	return nil
}

// verifyHistoryPages returns the valid pages and the error of an invalid one. An entry at a false height
// never gets a proof, so once a page is valid, the others are dropped after getHeightProofTimeout without a proof.
func (c *Client) verifyHistoryPages(ctx context.Context, responses []queryResponse[*historyResponse]) (pages []*historyResponse, err error) {
	verifyContext, cancel := context.WithCancel(ctx)
	defer cancel()
	verified, progress := make(chan queryResponse[*historyResponse], len(responses)), make(chan struct{})
	for _, response := range responses {
		go func() {
			response.err = c.verifyHistoryEntries(verifyContext, response.source, response.value.entries, progress)
			verified <- response
		}()
	}
	for remainingCount := len(responses); remainingCount > 0; {
		var expired <-chan time.Time
		if len(pages) > 0 {
			expired = time.After(c.getHeightProofTimeout())
		}
		select {
		case <-progress:
		case <-expired:
			cancel()
		case response := <-verified:
			remainingCount--
			if response.err == nil {
				pages = append(pages, response.value)
			} else {
				err = c.nodes.recordQueryError(response.source, response.err)
			}
		}
	}
	if err != nil && ctx.Err() != nil {
		return nil, err // The unverified page may have entries that the others omit.
	}
	return pages, err
}

// verifyHistoryEntries requests the proofs of several heights at once, and signals progress after each.
func (c *Client) verifyHistoryEntries(ctx context.Context, source *node, entries []proof.Proof, progress chan<- struct{}) error {
	if c.skipProofs {
		return nil
	}
	const maxConcurrentProofs = 32
	entriesByHeight := map[Height][]proof.Proof{}
	signedEntries := make([]api.Entry, len(entries))
	for index, entry := range entries {
		entriesByHeight[entry.Height], signedEntries[index] = append(entriesByHeight[entry.Height], entry), entry.Entry
	}
	if err := c.verifySignatures(signedEntries); err != nil {
		return err
	}
	proofs, ctx := errgroup.WithContext(ctx)
	proofs.SetLimit(maxConcurrentProofs)
	for height, blockEntries := range entriesByHeight {
		proofs.Go(func() error {
			proved, err := c.proveCommitWithRetries(ctx, height, DefaultThreshold, source)
			if err != nil {
				return err
			}
			for _, entry := range blockEntries {
				result := api.Result{ID: entry.ID, Status: api.StatusFinal, Outcome: entry.Outcome, Height: height,
					Index: entry.Index, Inclusion: api.Inclusion{Path: entry.Path}}
				if err := proved.verifyResult(c.network, &result); err != nil {
					return err
				}
			}
			progress <- struct{}{}
			return nil
		})
	}
	return proofs.Wait()
}

// listCompletePages returns the verified pages that omit no entry of another, in ascending order of their ends.
func listCompletePages(pages []*historyResponse) []*historyResponse {
	// One page always remains: where two pages first differ, only one has the earlier entry.
	complete := slices.DeleteFunc(slices.Clone(pages), func(page *historyResponse) bool { return slices.ContainsFunc(pages, page.omitsEntryOf) })
	slices.SortFunc(complete, func(a, b *historyResponse) int {
		return cmp.Or(cmp.Compare(a.getEnd().Height, b.getEnd().Height), cmp.Compare(a.getEnd().Index, b.getEnd().Index))
	})
	return complete
}

// selectHistoryPage takes the shortest page of complete with entries, since a longer one may omit later entries.
// The result ends no later than findConfirmedPage's.
func (c *Client) selectHistoryPage(ctx context.Context, complete []*historyResponse) HistoryPage {
	confirmed := c.findConfirmedPage(ctx, complete)
	index := slices.IndexFunc(complete, func(page *historyResponse) bool { return len(page.entries) > 0 })
	if index < 0 || confirmed.getEnd().IsBefore(complete[index].getEnd()) {
		return HistoryPage{Next: confirmed.next, FinalHeight: confirmed.finalHeight}
	}
	selected := complete[index]
	page := HistoryPage{Next: selected.next, FinalHeight: selected.finalHeight}
	if slices.ContainsFunc(complete, func(other *historyResponse) bool {
		return len(other.entries) > len(selected.entries) || (other.next != nil && !other.next.IsBefore(selected.getEnd()))
	}) {
		page.Next = new(selected.getEnd())
	}
	for _, entry := range selected.entries {
		page.Entries = append(page.Entries, HistoryEntry{Entry: exportEntry(entry.Entry), Position: Position(entry.Position)})
	}
	return page
}

// findConfirmedPage returns the second longest of sorted, so that one node can neither skip heights nor, among
// three, hold the reader back. It returns the longest if the others are stale and its last height has a proof.
func (c *Client) findConfirmedPage(ctx context.Context, sorted []*historyResponse) *historyResponse {
	longest, others := sorted[len(sorted)-1], sorted[:len(sorted)-1]
	if len(others) == 0 {
		return longest
	}
	second := others[len(others)-1]
	if second.getEnd() == longest.getEnd() || slices.ContainsFunc(others, func(page *historyResponse) bool { return !page.isStale }) {
		return second
	}
	if !c.hasProvedEnd(ctx, longest) {
		return second
	}
	return longest
}

func (c *Client) hasProvedEnd(ctx context.Context, page *historyResponse) bool {
	ctx, cancel := context.WithTimeout(ctx, c.stragglerTimeout)
	defer cancel()
	_, err := c.proveCommit(ctx, max(page.getEnd().Height, 2)-1, DefaultThreshold, page.source, nil)
	return err == nil
}
