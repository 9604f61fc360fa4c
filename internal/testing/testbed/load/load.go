// Package load is the open-loop load generator. It sends a host's share of the
// workload through the public client at the scheduled times, whatever the responses.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

// maxInFlight exceeds the client's default, because one client stands for many
// users and must hold all their transfers through a long partition.
const maxInFlight = 1 << 22

const gcPercent = 200

// Run sends the submissions and runs the readers of the client host with
// clientIndex. It returns once every submission has a result and the readers have
// seen those results, at the latest at the end of the drain period.
func Run(ctx context.Context, run *record.Run, clientIndex int, recorder *record.Recorder) error {
	// The clients allocate much and keep little.
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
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
	if run.Plan.Clients.Entry == scenario.EntryFailover && run.Plan.Clients.OnRefusal == scenario.RefusalRetry {
		generator.waitForCapacity = func(ctx context.Context, submissions []workload.Submission) error {
			return cmp.Or(submitter.waitForCapacity(ctx, run.Book, submissions), clock.waitForRecentTime(ctx, run, submitter.timeSource))
		}
	}
	generator.sendAll(runContext, clientIndex)
	defer context.AfterFunc(runContext, closeSubmitter)()
	generator.pending.Wait()
	run.SleepUntil(runContext, run.Plan.Duration)
	stopWallet()
	walletErr := wallet.Wait()
	readers.stopAtHeight(runContext, generator.findHighestHeight())

	recorder.AddClientCounters(generator.reasonCounts)
	recorder.AddClientCounters(submitter.getCounters())
	recorder.Update(func(host *record.Host) {
		host.Submissions = slices.DeleteFunc(generator.results, func(sent record.Submission) bool { return sent.Result == record.ResultUnsent })
	})
	return errors.Join(ctx.Err(), walletErr)
}
