package monitor

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
)

const (
	// orderStallTimeout ends the wait for the rest of the order if no block arrives.
	orderStallTimeout = 20 * time.Second
	accountReadTime   = 2 * time.Second
	maxPendingBlocks  = 4
)

// orderReader follows the archive node and stores each entry as a submission index.
type orderReader struct {
	*record.Run
	node     *watchedNode
	recorder *record.Recorder
	height   atomic.Uint64
}

// followOrder compacts up to maxPendingBlocks at once, since one core handles fewer transfers than a network can order.
func (r *orderReader) followOrder(ctx context.Context) {
	pending := make(chan chan record.Block, maxPendingBlocks)
	go func() {
		defer close(pending)
		verifier := sigverify.New()
		r.visitBlocks(ctx, func(block *client.Block) {
			result := make(chan record.Block, 1)
			pending <- result
			go func() { result <- r.compactBlock(block, verifier) }()
		})
	}()
	for result := range pending {
		compact := <-result
		r.recorder.Update(func(host *record.Host) { host.Order = append(host.Order, compact) })
		r.height.Store(uint64(compact.Commit.Height))
	}
}

func (r *orderReader) visitBlocks(ctx context.Context, visit func(*client.Block)) {
	for next := chain.Height(1); ; {
		for block, err := range r.node.client.StreamBlocks(ctx, client.BlockRange{From: next, WithTransfers: true}) {
			// An archive that restored a snapshot reports pruned until it has filled the gap.
			if _, isPruned := errors.AsType[*client.PrunedError](err); isPruned || ctx.Err() != nil {
				break
			} else if err != nil {
				r.addProblem(err.Error())
				return
			}
			next = block.Commit.Height + 1
			visit(block)
		}
		if !r.SleepUntil(ctx, r.GetOffset()+slowPollInterval) {
			return
		}
	}
}

func (r *orderReader) addProblem(detail string) {
	r.recorder.AddProblem(record.Problem{At: r.GetOffset(), Promise: "P3", Node: r.node.Index, Detail: "read the order: " + detail})
}

// compactBlock verifies the signatures of block and replaces each transfer that equals a submission by its index.
func (r *orderReader) compactBlock(block *client.Block, verifier chain.Verifier) record.Block {
	compact := record.Block{Commit: chain.Commit(block.Commit), Era: block.Era, Round: block.Round, Proposer: block.Proposer, Entries: make([]record.Entry, len(block.Entries))}
	checks := make([][]chain.SignatureCheck, len(block.Entries))
	for position, entry := range block.Entries {
		signed := (*transfer.Transfer)(entry.Transfer)
		id := signed.ComputeID(r.Network.ChainID)
		if id != entry.ID {
			r.addProblem(fmt.Sprintf("entry %d at height %d has id %s, expected %s", position, block.Commit.Height, entry.ID, id))
		}
		checks[position] = []chain.SignatureCheck{signed.GetSignatureCheck(id)}
		compact.Entries[position] = record.Entry{Outcome: entry.Outcome, Foreign: signed}
		if index, isInRange := r.Workload.GuessIndex(signed.PaymentID); isInRange && signed.ExpiresAt <= math.MaxUint32 {
			expected := r.Book.BuildTransfer(r.Workload.GetSubmission(index), uint32(signed.ExpiresAt))
			expected.Signature = signed.Signature
			if expected == *signed {
				compact.Entries[position] = record.Entry{Index: uint32(index), ExpiresAt: uint32(signed.ExpiresAt), Outcome: entry.Outcome}
			}
		}
	}
	for _, position := range sigverify.FindInvalid(verifier, checks) {
		compact.Entries[position].HasBadSignature = true
	}
	return compact
}

// waitForEnd returns once the order has been read up to the archive's current height.
func (r *orderReader) waitForEnd(ctx context.Context, m *Monitor) {
	// Other hosts read their accounts at this time, and those heights must be part of the order.
	if r.Plan.Placement.IsDistributed {
		r.SleepUntil(ctx, r.Plan.Duration+r.Plan.Drain+accountReadTime)
	}
	statusContext, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	status, err := retryWhileUnavailable(statusContext, m, func() (client.NodeStatus, error) {
		requestContext, cancel := context.WithTimeout(statusContext, requestTimeout)
		defer cancel()
		return r.node.client.GetStatus(requestContext)
	})
	if err != nil {
		r.addProblem(err.Error())
		return
	}
	lastHeight, lastProgress := r.height.Load(), time.Now()
	for chain.Height(lastHeight) < status.FinalizedHeight && r.SleepUntil(ctx, r.GetOffset()+fastPollInterval) {
		if height := r.height.Load(); height > lastHeight {
			lastHeight, lastProgress = height, time.Now()
		} else if time.Since(lastProgress) > orderStallTimeout {
			r.addProblem(fmt.Sprintf("the archive served no block above height %d for %v, but reports height %d", lastHeight, orderStallTimeout, status.FinalizedHeight))
			return
		}
	}
}
