package monitor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

const (
	// summaryTimeout applies to each auditStep of each node.
	summaryTimeout = time.Minute
	// maxOrderReaders limits the nodes of a host that read all their blocks at once, since they share a disk with each other's logs.
	maxOrderReaders = 8
	// maxAccountReaders limits the concurrent reads of one node. Each waits for the read index, which takes an idle round.
	maxAccountReaders = 128
	// The accounts of these numbers of the busiest senders and payees are read.
	validatorRankCount = 10
	archiveRankCount   = 1000
)

// transientReasons are the responses of a correct node that is briefly behind, as on a busy machine.
var transientReasons = []client.Reason{client.ReasonCatchingUp, client.ReasonNoQuorum, client.ReasonTimeout}

// auditStep fills a part of the summary of node.
type auditStep func(ctx context.Context, node *watchedNode, summary *record.NodeSummary) error

// auditNodes runs readState, which needs new final blocks, on all nodes before readOrder loads the disk on any.
func (m *Monitor) auditNodes(ctx context.Context, nodes []*watchedNode, readState, readOrder auditStep) []record.NodeSummary {
	summaries := make([]record.NodeSummary, len(nodes))
	runStep := func(step auditStep, maxConcurrency int) {
		var readers errgroup.Group
		readers.SetLimit(maxConcurrency)
		for position, node := range nodes {
			summary := &summaries[position]
			summary.Node = node.Index
			readers.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
				defer cancel()
				if err := step(ctx, node, summary); err != nil && summary.Error == "" {
					summary.Error = err.Error()
				}
				return nil
			})
		}
		_ = readers.Wait() // The errors are in summaries.
	}
	runStep(readState, len(nodes))
	// Later statuses would extend the drain, by whose end every node must have returned.
	m.stopPollers()
	m.pollers.Wait()
	runStep(readOrder, maxOrderReaders)
	return summaries
}

// retryWhileUnavailable repeats read until ctx ends, while it times out or fails with one of transientReasons.
func retryWhileUnavailable[T any](ctx context.Context, m *Monitor, read func() (T, error)) (T, error) {
	for {
		value, err := read()
		isTimeout := os.IsTimeout(err) || errors.Is(err, context.DeadlineExceeded) || connect.CodeOf(err) == connect.CodeDeadlineExceeded
		if ctx.Err() != nil || (!isTimeout && !slices.Contains(transientReasons, client.GetFailureReason(err))) {
			return value, err
		}
		m.recorder.AddClientCounters(map[string]int{"audit_retries": 1})
		if m.run.GetOffset() > m.run.Plan.Duration+m.run.Plan.Drain {
			m.stopPollers() // Statuses during the retries would extend the drain.
		}
		time.Sleep(fastPollInterval)
	}
}

func (m *Monitor) readCurrentState(ctx context.Context, node *watchedNode, summary *record.NodeSummary) error {
	if err := m.readAccounts(ctx, node, summary); err != nil {
		return err
	}
	values, err := retryWhileUnavailable(ctx, m, func() (map[string]float64, error) { return m.recordMetrics(ctx, node) })
	if err != nil {
		return fmt.Errorf("read metrics: %w", err)
	}
	summary.Counters = selectTotals(values)
	evidence, err := node.client.ListEvidence(ctx)
	if err != nil {
		return fmt.Errorf("list evidence: %w", err)
	}
	for _, entry := range evidence {
		summary.Evidence = append(summary.Evidence, record.Evidence{Validator: int(entry.ValidatorIndex), Era: entry.Era})
	}
	return nil
}

func readStoredOrder(ctx context.Context, node *watchedNode, summary *record.NodeSummary) (err error) {
	for {
		summary.Digests, err = readDigests(ctx, node)
		if _, isPruned := errors.AsType[*client.PrunedError](err); !isPruned || ctx.Err() != nil {
			return err
		}
		time.Sleep(fastPollInterval)
	}
}

// readAccounts reads concurrently, because each response waits until its height is final at the node's threshold.
func (m *Monitor) readAccounts(ctx context.Context, node *watchedNode, summary *record.NodeSummary) error {
	rankCount := validatorRankCount
	if node.IsArchive() {
		rankCount = archiveRankCount
	} else if !m.run.IsThresholdReachable(node.Group.Threshold) {
		rankCount = 0 // The node refuses to report a state that is not final at its threshold.
	}
	for rank := range min(rankCount, m.run.Workload.AccountCount) {
		summary.Accounts = append(summary.Accounts, record.Account{Index: m.run.Workload.GetSenderAccount(rank)}, record.Account{Index: m.run.Workload.GetPayeeAccount(rank)})
	}
	if rankCount != 0 {
		summary.Accounts = append(summary.Accounts, record.Account{Index: workload.TreasuryAccount})
	}
	var readers errgroup.Group
	readers.SetLimit(maxAccountReaders)
	for position := range summary.Accounts {
		reading := &summary.Accounts[position]
		readers.Go(func() error {
			address := m.run.Book.GetAddress(reading.Index)
			account, err := retryWhileUnavailable(ctx, m, func() (client.Account, error) { return node.client.GetAccount(ctx, address) })
			if err != nil {
				return fmt.Errorf("read account %d: %w", reading.Index, err)
			}
			reading.Height, reading.Balance, reading.EntryCount = account.Height, account.Balance, account.EntryCount
			return nil
		})
	}
	return readers.Wait()
}

// readDigests reads every commit that the node holds and checks that each extends the one before it.
func readDigests(ctx context.Context, node *watchedNode) (digests record.DigestRange, err error) {
	status, err := node.client.GetStatus(ctx)
	if err != nil {
		return digests, fmt.Errorf("read status: %w", err)
	}
	if status.State == record.StateHalted {
		return digests, fmt.Errorf("the node is halted: %s", status.Reason)
	}
	from := max(status.EarliestHeight, 1)
	if status.FinalizedHeight < from {
		return digests, nil
	}
	var previous chain.Hash
	for block, err := range node.client.StreamBlocks(ctx, client.BlockRange{From: from, To: status.FinalizedHeight, Threshold: status.Threshold, HeadersOnly: true}) {
		if err != nil {
			return digests, fmt.Errorf("read heights %d to %d: %w", from, status.FinalizedHeight, err)
		}
		if (digests.Len() > 0 && block.Commit.Previous != previous) || !digests.Append((*chain.Commit)(&block.Commit)) {
			return digests, fmt.Errorf("the commit at height %d does not extend the one before it", block.Commit.Height)
		}
		previous = block.Commit.ComputeHash()
	}
	return digests, nil
}
