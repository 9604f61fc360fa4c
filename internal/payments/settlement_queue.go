package payments

import (
	"context"
	"sync"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
)

const (
	// maxQueuedSettlements limits the settlements of all clients. Each takes about 400 bytes with its waiter.
	maxQueuedSettlements = 1 << 16
	// maxSettlementBatch is the number of settlements whose results are delivered together.
	maxSettlementBatch = 256
)

// settlementLane identifies a queue. Each has its own goroutine while it is not empty.
type settlementLane struct {
	connectionID uint64
	// mayWait is set for the settlements that wait for the index or for the rebuild of a seal.
	mayWait bool
}

// settlementQueue runs settlements outside the calls that submit them, in the order of their arrival.
// They use the CPU budget of queries, so they cannot take that of new payments.
type settlementQueue struct {
	settleTransfers func(context.Context, settlementLane, []*settlement)
	ctx             context.Context
	cancel          context.CancelFunc
	workers         sync.WaitGroup

	mutex sync.Mutex
	// lanes has an element, which may be empty, for each running goroutine.
	lanes map[settlementLane][]*settlement
	// countByClient and totalCount are the settlements in lanes.
	countByClient map[uint64]int
	totalCount    int
}

func newSettlementQueue(settleTransfers func(context.Context, settlementLane, []*settlement)) *settlementQueue {
	queue := &settlementQueue{settleTransfers: settleTransfers, lanes: map[settlementLane][]*settlement{}, countByClient: map[uint64]int{}}
	queue.ctx, queue.cancel = context.WithCancel(context.Background())
	return queue
}

// pushSettlements returns those that exceed the share of their client, which may hold as many as remain free.
// task belongs to that client, or is nil.
func (q *settlementQueue) pushSettlements(lane settlementLane, task *quota.Task, settlements []*settlement) (excess []*settlement) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	client := api.GetClientHash(lane.connectionID)
	count := min(len(settlements), (maxQueuedSettlements-q.totalCount-q.countByClient[client])/2)
	if count <= 0 || q.ctx.Err() != nil {
		return settlements
	}
	queued, isRunning := q.lanes[lane]
	q.lanes[lane] = append(queued, settlements[:count]...)
	q.countByClient[client] += count
	q.totalCount += count
	if !isRunning {
		task = task.NewBackgroundTask(q.ctx, quota.ClassQuery)
		q.workers.Go(func() {
			for batch := q.popBatch(lane); len(batch) > 0; batch = q.popBatch(lane) {
				q.settleTransfers(quota.WithTask(q.ctx, task), lane, batch)
				task.EndStep()
			}
		})
	}
	return settlements[count:]
}

// popBatch removes the lane if it returns nothing.
func (q *settlementQueue) popBatch(lane settlementLane) []*settlement {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued, client := q.lanes[lane], api.GetClientHash(lane.connectionID)
	if len(queued) == 0 {
		delete(q.lanes, lane)
		return nil
	}
	count := min(len(queued), maxSettlementBatch)
	q.lanes[lane], q.totalCount = queued[count:], q.totalCount-count
	if q.countByClient[client] -= count; q.countByClient[client] == 0 {
		delete(q.countByClient, client)
	}
	return queued[:count:count]
}

// stopWorkers returns once no settlement runs or can start.
func (q *settlementQueue) stopWorkers() {
	q.mutex.Lock()
	q.cancel()
	q.mutex.Unlock()
	q.workers.Wait()
}
