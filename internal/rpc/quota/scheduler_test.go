package quota

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func makeClient(index int) Client {
	return ParseClient(fmt.Sprintf("10.0.%d.%d:1", index/256, index%256))
}

// simulatedLoad is goroutineCount closed loops, each of which computes for stepTime and then waits for pauseTime.
type simulatedLoad struct {
	class                       Class
	goroutineCount, clientCount int
	transfersPerSecond          float64
	stepTime, pauseTime         time.Duration

	// These are the results.
	cpuShare float64
	maxWait  time.Duration
}

// runLoads simulates 20 s of half a processor.
func runLoads(t *testing.T, loads ...*simulatedLoad) {
	const duration = 20 * time.Second
	testutil.RunInBubble(t, func(t *testing.T) {
		scheduler := NewScheduler(50, 1)
		scheduler.GetTransferRate = func() float64 { return loads[0].transfersPerSecond }
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var goroutines sync.WaitGroup
		var mutex sync.Mutex
		for loadIndex, load := range loads {
			for index := range load.goroutineCount {
				task := scheduler.NewTask(ctx, Client{}, load.class)
				task.clientIndex = 1000*loadIndex + index%load.clientCount
				goroutines.Go(func() {
					for requestTime := time.Now(); task.BeginStep() == nil; requestTime = time.Now() {
						mutex.Lock()
						load.cpuShare += float64(load.stepTime) / float64(duration)
						load.maxWait = max(load.maxWait, time.Since(requestTime))
						mutex.Unlock()
						time.Sleep(load.stepTime)
						task.EndStep()
						time.Sleep(load.pauseTime)
					}
				})
			}
		}
		goroutines.Wait()
	})
}

func expectShare(t *testing.T, name string, load *simulatedLoad, minShare, maxShare float64) {
	t.Helper()
	if load.cpuShare < minShare || load.cpuShare > maxShare {
		t.Errorf("%s used %.4f of the processor, expected %.4f to %.4f", name, load.cpuShare, minShare, maxShare)
	}
}

func TestClientsShareAClassWhateverTheirCallCount(t *testing.T) {
	parallel := &simulatedLoad{class: ClassBulk, goroutineCount: 100, clientCount: 1, stepTime: 20 * time.Millisecond}
	serial := &simulatedLoad{class: ClassBulk, goroutineCount: 1, clientCount: 1, stepTime: 5 * time.Millisecond}
	runLoads(t, parallel, serial)
	expectShare(t, "parallel client", parallel, 0.06, 0.1)
	expectShare(t, "serial client", serial, 0.06, 0.1)
}

func TestLightClientKeepsItsRateBesideManyHeavyOnes(t *testing.T) {
	heavy := &simulatedLoad{class: ClassBulk, goroutineCount: 16, clientCount: 16, stepTime: 10 * time.Millisecond}
	follower := &simulatedLoad{
		class: ClassBulk, goroutineCount: 1, clientCount: 1, stepTime: 100 * time.Microsecond, pauseTime: 20 * time.Millisecond,
	}
	runLoads(t, heavy, follower)
	expectShare(t, "heavy clients", heavy, 0.13, 0.16)
	expectShare(t, "follower", follower, 0.004, 0.005)
}

func TestReadsNeverDelayPayments(t *testing.T) {
	payments := &simulatedLoad{
		class: ClassPayment, goroutineCount: 1, clientCount: 1, stepTime: time.Millisecond, pauseTime: 9 * time.Millisecond,
	}
	loads := []*simulatedLoad{payments}
	for _, class := range []Class{ClassBulk, ClassQuery, ClassStatus} {
		loads = append(loads, &simulatedLoad{class: class, goroutineCount: 200, clientCount: 200, stepTime: 50 * time.Millisecond})
	}
	runLoads(t, loads...)
	expectShare(t, "bulk reads", loads[1], 0.14, 0.17)
	expectShare(t, "payments", payments, 0.099, 0.101)
	if payments.maxWait != 0 {
		t.Errorf("a payment waited for %s", payments.maxWait)
	}
}

func TestBulkReadsYieldToConsensusButFollowItsRate(t *testing.T) {
	for transfersPerSecond, share := range map[float64]float64{10: 0.0375, 3000: 0.0375, 11_000: 0.11, 200_000: 0.15} {
		reads := &simulatedLoad{class: ClassBulk, goroutineCount: 8, clientCount: 1, stepTime: time.Millisecond, transfersPerSecond: transfersPerSecond}
		runLoads(t, reads)
		expectShare(t, fmt.Sprintf("bulk reads at %.0f transfers/s", transfersPerSecond), reads, 0.94*share, 1.06*share)
	}
}

func TestAllClassesShareOneBudget(t *testing.T) {
	payments := &simulatedLoad{class: ClassPayment, goroutineCount: 8, clientCount: 8, stepTime: 5 * time.Millisecond}
	queries := &simulatedLoad{class: ClassQuery, goroutineCount: 8, clientCount: 8, stepTime: 5 * time.Millisecond}
	runLoads(t, payments, queries)
	expectShare(t, "queries", queries, 0.14, 0.17)
	expectShare(t, "payments", payments, 0.34, 0.41)
}

func TestCanceledTaskLeavesTheQueue(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		scheduler := NewScheduler(50, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		running := scheduler.NewTask(t.Context(), makeClient(1), ClassBulk)
		if running.BeginStep() != nil || scheduler.NewTask(ctx, makeClient(2), ClassBulk).BeginStep() == nil {
			t.Fatal("expected the first task to hold the only slot")
		}
		running.EndStep()
		if stats := scheduler.GetStats(ClassBulk); stats != (ClassStats{ChargedTime: maxStepCost}) {
			t.Errorf("statistics are %+v, expected no waiting task and a charge of %s", stats, maxStepCost)
		}
	})
}
