// Package load is the open-loop load generator. It sends a host's share of the
// workload through the public client at the scheduled times, whatever the responses.
package load

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

const (
	// dispatchInterval is the least time between two wake-ups of the dispatcher.
	dispatchInterval = time.Millisecond
	maxBatchSize     = 64
	maxSignerCount   = 8
	signerQueueSize  = 256
	// maxInFlight exceeds the client's default, because one client stands for many
	// users and must hold all their transfers through a long partition.
	maxInFlight = 1 << 22
)

// Run sends the submissions and runs the readers of the client host with
// clientIndex. It returns once every submission has a result and the readers have
// seen those results, at the latest at the end of the drain period.
func Run(ctx context.Context, run *record.Run, clientIndex int, recorder *record.Recorder) error {
	submitter, err := newSubmitter(run, clientIndex)
	if err != nil {
		return fmt.Errorf("create the client of the load generator: %w", err)
	}
	runContext, cancel := context.WithDeadline(ctx, run.Start.Add(run.Plan.Duration+run.Plan.Drain))
	defer cancel()
	closeSubmitter := sync.OnceFunc(submitter.closeClients)
	defer closeSubmitter()
	clock, err := startBlockClock(runContext, run, submitter.timeSource)
	if err != nil {
		return err
	}
	readers, err := startReaders(runContext, run, clientIndex, recorder)
	if err != nil {
		return err
	}
	walletContext, stopWallet := context.WithCancel(runContext)
	defer stopWallet()
	var wallet errgroup.Group
	if clientIndex == 0 {
		wallet.Go(func() error { return sendWalletPayments(walletContext, run, recorder) })
	}
	generator := newGenerator(run, submitter.submitTransfer, clock.getTime)
	generator.sendAll(runContext, clientIndex)
	defer context.AfterFunc(runContext, closeSubmitter)()
	generator.pending.Wait()
	run.SleepUntil(runContext, run.Plan.Duration)
	stopWallet()
	walletErr := wallet.Wait()
	readers.stopAtHeight(runContext, generator.highestHeight)

	recorder.AddClientCounters(generator.reasonCounts)
	recorder.AddClientCounters(submitter.getCounters())
	recorder.Update(func(host *record.Host) {
		host.Submissions = slices.DeleteFunc(generator.results, func(sent record.Submission) bool { return sent.Result == record.ResultUnsent })
	})
	return errors.Join(ctx.Err(), walletErr)
}

type scheduledSubmission struct {
	workload.Submission
	index int
}

// sendAll passes each submission of clientIndex to the signer of its sender when it is due.
func (g *generator) sendAll(ctx context.Context, clientIndex int) {
	queues := make([]chan []scheduledSubmission, min(runtime.GOMAXPROCS(0), maxSignerCount))
	var signers sync.WaitGroup
	for index := range queues {
		queues[index] = make(chan []scheduledSubmission, signerQueueSize)
		signers.Go(func() { g.sendBatches(queues[index]) })
	}
	batches := make([][]scheduledSubmission, len(queues))
	flushBatches := func() {
		for index, batch := range batches {
			if len(batch) > 0 {
				queues[index] <- batch
				batches[index] = nil
			}
		}
	}
	now := g.GetOffset()
	for index := range g.Workload.Len() {
		if due := g.Workload.GetTime(index); due > now {
			flushBatches()
			if !g.SleepUntil(ctx, max(due, now+dispatchInterval)) {
				break
			}
			now = g.GetOffset()
		}
		submission := g.Workload.GetSubmission(index)
		if workload.GetClientIndex(submission, g.Plan.ClientCount) != clientIndex {
			continue
		}
		queue := submission.Sender % len(queues)
		batches[queue] = append(batches[queue], scheduledSubmission{submission, index})
		if len(batches[queue]) == maxBatchSize {
			flushBatches()
		}
	}
	flushBatches()
	for _, queue := range queues {
		close(queue)
	}
	signers.Wait()
}
