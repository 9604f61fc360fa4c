package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
)

const (
	readerPollInterval = 20 * time.Millisecond
	// readerStopTimeout limits the wait for a stalled reader.
	readerStopTimeout = 30 * time.Second
)

// readerSet runs the readers of one client host.
type readerSet struct {
	*record.Run
	recorder *record.Recorder
	cancel   context.CancelFunc
	running  sync.WaitGroup
	// heights has the last height of each reader that must reach the end of the order.
	heights []*atomic.Uint64
}

func startReaders(ctx context.Context, run *record.Run, clientIndex int, recorder *record.Recorder) (*readerSet, error) {
	ctx, cancel := context.WithCancel(ctx)
	readers := &readerSet{Run: run, recorder: recorder, cancel: cancel}
	for index, planned := range run.Plan.ReaderList {
		if planned.ClientIndex != clientIndex {
			continue
		}
		source, err := client.New(client.Config{Nodes: []string{run.APIURLs[planned.Node]}, Network: run.BuildClientNetwork(), SkipProofs: run.Plan.Clients.SkipProofs})
		if err != nil {
			cancel()
			return nil, fmt.Errorf("create reader %d: %w", index, err)
		}
		height := new(atomic.Uint64)
		if run.Plan.IsRunningAtEnd(planned.Node) && run.IsThresholdReachable(planned.Threshold) {
			readers.heights = append(readers.heights, height)
		}
		readers.running.Go(func() {
			defer source.Close()
			for from := chain.Height(1); from != 0; {
				from = readers.followOrder(ctx, source, index, from, height)
			}
		})
	}
	return readers, nil
}

// followOrder records the blocks from the height from on. It returns the height
// at which to continue if the node has pruned the next block, and otherwise 0.
func (r *readerSet) followOrder(ctx context.Context, source *client.Client, index int, from chain.Height, height *atomic.Uint64) chain.Height {
	planned, received := r.Plan.ReaderList[index], record.Reader{Index: index}
	defer r.recorder.Update(func(host *record.Host) { host.Readers = append(host.Readers, received) })
	for block, err := range source.StreamBlocks(ctx, client.BlockRange{From: from, Threshold: planned.Threshold}) {
		if pruned, isPruned := errors.AsType[*client.PrunedError](err); isPruned && pruned.EarliestHeight > max(from, received.Digests.GetEnd()) {
			return pruned.EarliestHeight
		}
		if err == nil && !received.Digests.Append((*chain.Commit)(&block.Commit)) {
			err = fmt.Errorf("received height %d, expected %d", block.Commit.Height, received.Digests.GetEnd())
		}
		if err != nil {
			if ctx.Err() == nil {
				r.recorder.AddProblem(record.Problem{At: r.GetOffset(), Promise: "P3", Node: planned.Node, Detail: fmt.Sprintf("reader at %d%%: %v", planned.Threshold, err)})
			}
			return 0
		}
		received.TimesMillis, received.Thresholds = append(received.TimesMillis, r.GetOffset().Milliseconds()), append(received.Thresholds, block.Threshold)
		height.Store(uint64(block.Commit.Height))
	}
	return 0
}

// stopAtHeight waits until the readers have reached target or ctx ends, and stops them.
func (r *readerSet) stopAtHeight(ctx context.Context, target chain.Height) {
	ctx, cancel := context.WithTimeout(ctx, readerStopTimeout)
	defer cancel()
	for _, height := range r.heights {
		for chain.Height(height.Load()) < target && ctx.Err() == nil {
			time.Sleep(readerPollInterval)
		}
	}
	r.cancel()
	r.running.Wait()
}
