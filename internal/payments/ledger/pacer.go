package ledger

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// fullProgress is the progress at which a flush should be complete.
	fullProgress = 1 << 16
	// entryCost is the cost of sorting or merging one entry. Hashing or rewriting a byte costs 1.
	entryCost = 128
)

// pacer spreads the work of a flush over the blocks that follow it. Execution reports its progress
// toward the flush's deadline, and the flush may spend that fraction of its total cost. A nil pacer
// never waits.
type pacer struct {
	context context.Context
	// maxJitter bounds a random delay after each wait, which moves the work away from the moment at
	// which all nodes execute a block.
	maxJitter time.Duration

	progress        atomic.Int64
	progressChanged chan struct{}
	// urgent is closed by markUrgent and ends the pacing.
	urgent     chan struct{}
	markUrgent func()

	// totalCost and spentCost belong to the flush's goroutine.
	totalCost, spentCost int
}

func newPacer(ctx context.Context, maxJitter time.Duration) *pacer {
	p := &pacer{
		context: ctx, maxJitter: maxJitter, progressChanged: make(chan struct{}, 1), urgent: make(chan struct{}),
	}
	p.markUrgent = sync.OnceFunc(func() { close(p.urgent) })
	return p
}

func (p *pacer) raiseProgress(progress int) {
	if progress >= fullProgress {
		p.markUrgent()
	} else if int64(progress) > p.progress.Load() {
		p.progress.Store(int64(progress))
		select {
		case p.progressChanged <- struct{}{}:
		default:
		}
	}
}

// waitForBudget waits until work of the given cost is due. It fails once the ledger is closing.
func (p *pacer) waitForBudget(cost int) error {
	if p == nil {
		return nil
	}
	p.spentCost += cost
	runtime.Gosched()
	for p.context.Err() == nil && !p.hasBudget() {
		waitForSignal(p, p.progressChanged)
		if p.hasBudget() {
			waitForSignal(p, time.After(1+rand.N(p.maxJitter+1)))
		}
	}
	return p.context.Err()
}

func (p *pacer) hasBudget() bool {
	return isClosed(p.urgent) || p.spentCost*fullProgress <= p.totalCost*int(p.progress.Load())
}

func waitForSignal[T any](p *pacer, signal <-chan T) {
	select {
	case <-signal:
	case <-p.urgent:
	case <-p.context.Done():
	}
}

// paceChunks returns a filler that waits for the budget of each chunk before it calls fillChunk.
func (p *pacer) paceChunks(fillChunk chunkFiller, costPerByte int) chunkFiller {
	return func(chunk []byte, location chunkRange) error {
		if err := p.waitForBudget(len(chunk) * costPerByte); err != nil {
			return err
		}
		return fillChunk(chunk, location)
	}
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// yieldProcessor lets other goroutines run, and returns the error of ctx.
func yieldProcessor(ctx context.Context) error {
	runtime.Gosched()
	return ctx.Err()
}
