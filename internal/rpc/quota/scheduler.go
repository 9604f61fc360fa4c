package quota

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
)

const (
	// clientBucketCount is the number of usage counters of a class. Clients share them by a keyed hash.
	clientBucketCount = 4096
	// maxStepCost caps the charge of one step, so that a paused process builds up no deficit.
	maxStepCost = 200 * time.Millisecond
	// maxClientCredit is how far the usage of a client can be below that of the backlogged clients.
	maxClientCredit = 10 * time.Millisecond
	// creditClientCount is the number of clients that can use their whole credit before a backlogged one continues.
	creditClientCount = 8
	// maxCreditDeficit is the deficit of a class up to which a client with credit still runs.
	maxCreditDeficit = 100 * time.Millisecond
	// While blocks carry transfers, bulk reads get readTimePerTransfer for each, which lets a few readers gain on
	// the chain at any rate. They get at least their budget divided by maxBusyBulkFactor, and at most all of it.
	readTimePerTransfer = 10 * time.Microsecond
	maxBusyBulkFactor   = 4
	// maxReadRate caps the budget of ClassIdle, in microseconds per second, because each refused call takes the pools' mutexes.
	maxReadRate = 400_000
)

// classLimits divides the budget. The token bucket of ClassPayment is the whole budget and pays for
// every class of calls, so payments can use all of it, and the other classes leave them at least 30%.
// ClassIdle pays for received data (see readMeter), in addition to that budget.
var classLimits = [ClassCount]struct {
	budgetPercent int64
	// burstWindow is the period whose tokens can be spent at once.
	burstWindow       time.Duration
	slotsPerProcessor float64
	// maxSlotCount bounds the decoded blocks and requests in memory on a machine with many processors.
	maxSlotCount int
}{
	ClassIdle:    {20, 250 * time.Millisecond, 1, 4},
	ClassBulk:    {30, 200 * time.Millisecond, 0.5, 4},
	ClassQuery:   {30, 500 * time.Millisecond, 2, 8},
	ClassStatus:  {10, time.Second, 2, 8},
	ClassPayment: {100, 2 * time.Second, 4, 16},
}

// Scheduler limits the time that clients' calls take from consensus. A call computes in steps, each
// of which needs a slot and tokens of its class, and is charged its elapsed time. That exceeds its
// CPU time when consensus or another process needs the processor, so clients then get less.
//
// Within a class, the waiting client with the least usage goes first (start-time fair queuing).
// A Scheduler is safe for concurrent use.
type Scheduler struct {
	// GetTransferRate returns the transfers per second of the last blocks. It may be set before the first task, and must not block.
	GetTransferRate func() float64

	startTime      time.Time
	seed           maphash.Seed
	processorCount int
	// spareThreshold is half the burst of ClassPayment, in microseconds.
	spareThreshold int64
	// bulkProcessors is the budget of ClassBulk, in processors.
	bulkProcessors float64

	mutex  sync.Mutex
	queues [ClassCount]*classQueue
}

type classQueue struct {
	// bucket holds microseconds.
	bucket                   tokenbucket.Bucket
	slotCount, freeSlotCount int
	waiting                  []*Task
	refillTimer              *time.Timer
	stepCostLimit            time.Duration
	// virtualTime is the highest usage at which a client has started a step.
	virtualTime time.Duration
	// credit is how far the usage of a client can be below virtualTime now.
	credit      time.Duration
	usages      [clientBucketCount]time.Duration
	chargedTime time.Duration
}

// NewScheduler returns a scheduler whose budget is cpuPercent of each of processorCount processors.
func NewScheduler(cpuPercent, processorCount int) *Scheduler {
	s := &Scheduler{startTime: time.Now(), seed: maphash.MakeSeed(), processorCount: processorCount}
	for class := range ClassCount {
		limits := &classLimits[class]
		rate := time.Second.Microseconds() * int64(cpuPercent*processorCount) / 100 * limits.budgetPercent / 100
		if class == ClassIdle {
			rate = min(rate, maxReadRate)
		}
		burst := int64(float64(rate) * limits.burstWindow.Seconds())
		if class == ClassPayment {
			s.spareThreshold = burst / 2
		}
		if class == ClassBulk {
			s.bulkProcessors = (time.Duration(rate) * time.Microsecond).Seconds()
		}
		queue := &classQueue{
			credit:        maxClientCredit,
			stepCostLimit: maxStepCost,
			bucket:        tokenbucket.New(rate, burst),
			freeSlotCount: min(max(1, int(limits.slotsPerProcessor*float64(processorCount))), limits.maxSlotCount),
		}
		queue.slotCount = queue.freeSlotCount
		if class == ClassStatus {
			// These steps are short unless they are preempted, and a deficit would delay the health probes.
			queue.stepCostLimit = min(maxStepCost, time.Duration(burst)*time.Microsecond)
		}
		queue.refillTimer = time.AfterFunc(time.Hour, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			queue.dispatchTasks(s.getTime())
		})
		queue.refillTimer.Stop()
		s.queues[class] = queue
	}
	return s
}

func (s *Scheduler) getTime() time.Duration { return time.Since(s.startTime) }

func (q *classQueue) getUsage(task *Task) time.Duration {
	return max(q.usages[task.clientIndex], q.virtualTime-q.credit)
}

// getStartTime returns the time from which the bucket lets task run. A client with credit does not
// wait for the deficit of the others, or it would get one short step for each of their long ones.
func (q *classQueue) getStartTime(task *Task) time.Duration {
	if q.getUsage(task) < q.virtualTime {
		return q.bucket.GetRefillTime(-maxCreditDeficit.Microseconds())
	}
	return q.bucket.GetRefillTime(0)
}

func (q *classQueue) takeSlot(task *Task) {
	q.freeSlotCount--
	advance := max(0, q.getUsage(task)-q.virtualTime)
	q.virtualTime, q.credit = q.virtualTime+advance, min(q.credit+advance, maxClientCredit)
}

// dispatchTasks starts waiting tasks while there are slots and tokens.
func (q *classQueue) dispatchTasks(now time.Duration) {
	for q.freeSlotCount > 0 && len(q.waiting) > 0 {
		nextIndex := 0
		for index, task := range q.waiting {
			if q.getUsage(task) < q.getUsage(q.waiting[nextIndex]) {
				nextIndex = index
			}
		}
		next := q.waiting[nextIndex]
		delay := q.getStartTime(next) - now
		if delay > 0 {
			q.refillTimer.Reset(delay)
			return
		}
		q.waiting = slices.Delete(q.waiting, nextIndex, nextIndex+1)
		q.takeSlot(next)
		close(next.granted)
	}
}

func (q *classQueue) tryTakeSlot(task *Task, now time.Duration) bool {
	isAvailable := len(q.waiting) == 0 && q.freeSlotCount > 0 && q.getStartTime(task) <= now
	if isAvailable {
		q.takeSlot(task)
	}
	return isAvailable
}

func (s *Scheduler) tryAcquireSlot(task *Task) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queues[task.class].tryTakeSlot(task, s.getTime())
}

// takeSpareTokens takes cost from the whole budget if that leaves spareThreshold tokens, so it delays no call.
func (s *Scheduler) takeSpareTokens(task *Task, cost time.Duration) bool {
	bucket, now := &s.queues[ClassPayment].bucket, s.getTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if bucket.GetRefillTime(s.spareThreshold+cost.Microseconds()) > now {
		return false
	}
	bucket.TakeTokens(now, cost.Microseconds())
	s.queues[task.class].chargedTime += cost
	return true
}

// acquireSlot returns false if the context of task ends first, or interrupt, which may be nil, receives a value.
func (s *Scheduler) acquireSlot(task *Task, interrupt <-chan struct{}) bool {
	queue, now := s.queues[task.class], s.getTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue.tryTakeSlot(task, now) {
		return true
	}
	task.granted = make(chan struct{})
	queue.waiting = append(queue.waiting, task)
	queue.dispatchTasks(now)
	s.mutex.Unlock()
	select {
	case <-task.granted:
	case <-task.ctx.Done():
	case <-interrupt:
	}
	s.mutex.Lock()
	index := slices.Index(queue.waiting, task)
	if index >= 0 {
		queue.waiting = slices.Delete(queue.waiting, index, index+1)
	}
	return index < 0
}

// chargeTask spends cost and frees slotCount slots.
func (s *Scheduler) chargeTask(task *Task, now, cost time.Duration, slotCount int) {
	queue, classCost := s.queues[task.class], cost
	if task.class == ClassBulk && s.GetTransferRate != nil {
		if rate := s.GetTransferRate(); rate > 0 {
			classCost = time.Duration(float64(cost) * min(max(s.bulkProcessors/(rate*readTimePerTransfer.Seconds()), 1), maxBusyBulkFactor))
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if runningCount := queue.slotCount - queue.freeSlotCount; task.class == ClassPayment && slotCount != 0 && s.processorCount > 1 && runningCount > s.processorCount {
		// Submissions wait together while consensus uses the processors, and at most processorCount of them compute.
		cost = cost * time.Duration(s.processorCount) / time.Duration(runningCount)
		classCost = cost
	}
	usage := queue.getUsage(task)
	if usage > queue.usages[task.clientIndex] {
		// Otherwise each of thousands of new clients would use maxClientCredit before an earlier client continues.
		queue.credit = max(0, queue.credit-cost/creditClientCount)
	}
	queue.usages[task.clientIndex] = usage + cost
	queue.chargedTime += cost
	queue.bucket.TakeTokens(now, classCost.Microseconds())
	if task.class != ClassPayment && task.class != ClassIdle {
		s.queues[ClassPayment].bucket.TakeTokens(now, cost.Microseconds())
	}
	queue.freeSlotCount += slotCount
	queue.dispatchTasks(now)
}

// returnCost reverses a charge of a task of ClassIdle.
func (s *Scheduler) returnCost(task *Task, cost time.Duration) {
	queue, now := s.queues[task.class], s.getTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue.usages[task.clientIndex] -= cost
	queue.bucket.ReturnTokens(now, cost.Microseconds())
	queue.dispatchTasks(now)
}

// ClassStats describes the work of one class.
type ClassStats struct {
	// ChargedTime only grows.
	ChargedTime  time.Duration
	WaitingCount int
}

// GetStats returns the statistics of a class.
func (s *Scheduler) GetStats(class Class) ClassStats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return ClassStats{ChargedTime: s.queues[class].chargedTime, WaitingCount: len(s.queues[class].waiting)}
}
