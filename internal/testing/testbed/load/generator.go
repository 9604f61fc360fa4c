package load

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
	"github.com/bulrush-network/bulrush/internal/traffic"
)

const (
	// irregularTimeout ends the submissions that need not become final.
	irregularTimeout = 5 * time.Second
	// earlyLead is the time from the end of the run to the expiry of a transfer that is not valid yet.
	earlyLead = 24 * time.Hour
	// maxQueuedTransfers limits the signed transfers that wait for one client.
	maxQueuedTransfers = 1 << 14
)

// submitFunction has the contract of client.Client.SubmitAsync.
type submitFunction func(client.Transfer, client.SubmitOptions, func(client.Result))

// generator is the state that the signers share.
type generator struct {
	*record.Run
	submit submitFunction
	// getBlockTime returns a recent certified block time without waiting.
	getBlockTime func() time.Time
	// waitForCapacity never blocks by default.
	waitForCapacity capacityFunction
	// lifetime ends with the run.
	lifetime context.Context
	unsigned unsignedQueue
	// proofSeconds is the latest block time of a proof of expiry.
	proofSeconds atomic.Int64
	pending      sync.WaitGroup
	// results and firstExpiries are indexed like the workload. An element of results passes from its signer to the callback.
	results       []record.Submission
	firstExpiries []atomic.Uint32

	// lock guards reasonCounts.
	lock         sync.Mutex
	reasonCounts map[string]int
}

func newGenerator(run *record.Run, submit submitFunction, getBlockTime func() time.Time) *generator {
	return &generator{
		Run: run, submit: submit, getBlockTime: getBlockTime, reasonCounts: map[string]int{},
		waitForCapacity: func(context.Context, []workload.Submission) error { return nil },
		results:         make([]record.Submission, run.Workload.Len()), firstExpiries: make([]atomic.Uint32, run.Workload.Len()),
	}
}

// queuedTransfer is the signed submission at index of the workload.
type queuedTransfer struct {
	index  int
	signed *transfer.Transfer
}

// startQueues starts one goroutine per client instance. A client holds its mutex while it verifies the results of a
// block, and a signer that waited for it would delay the transfers of all others. stopQueues waits for the goroutines.
func (g *generator) startQueues(ctx context.Context) (queues []chan queuedTransfer, stopQueues func()) {
	var senders sync.WaitGroup
	for range g.Plan.Clients.Instances {
		queue := make(chan queuedTransfer, maxQueuedTransfers)
		queues = append(queues, queue)
		senders.Go(func() {
			for queued := range queue {
				if ctx.Err() == nil {
					g.recordAttempt(queued.index)
					g.sendTransfer(queued.index, queued.signed)
				}
			}
		})
	}
	return queues, func() {
		for _, queue := range queues {
			close(queue)
		}
		senders.Wait()
	}
}

// recordAttempt makes the submission at index pending.
func (g *generator) recordAttempt(index int) {
	g.pending.Add(1)
	g.results[index].Index, g.results[index].SendMillis = uint32(index), g.getElapsedMillis(index, g.GetOffset())
}

// sendAll signs and submits each submission of clientIndex when it is due, or queues it while its client has no capacity.
func (g *generator) sendAll(ctx context.Context, clientIndex int) {
	g.lifetime = ctx
	ctx, cancel := context.WithDeadline(ctx, g.Start.Add(g.Plan.Duration+workload.SendGrace))
	defer cancel()
	queues, stopQueues := g.startQueues(ctx)
	defer stopQueues()
	endedContext, endContext := context.WithCancel(ctx)
	endContext()
	traffic.SendOpenLoop(ctx, g.Start, g.Workload.Len(), g.Workload.GetTime, func(first, end int) {
		indexes, submissions := make([]int, 0, end-first), make([]workload.Submission, 0, end-first)
		for index := first; index < end; index++ {
			if submission := g.Workload.GetSubmission(index); workload.GetClientIndex(submission, g.Plan.ClientCount) == clientIndex {
				indexes, submissions = append(indexes, index), append(submissions, submission)
			}
		}
		if g.unsigned.signerCount.Load() > 0 || g.waitForCapacity(endedContext, submissions) != nil {
			for _, index := range indexes {
				g.recordAttempt(index)
			}
			g.queueUnsigned(indexes...)
			return
		}
		batch := g.signSubmissions(indexes, submissions)
		for position, index := range indexes {
			signed := &batch[position].Transfer
			queues[selectInstance(signed.Sender, len(queues))] <- queuedTransfer{index, signed}
		}
	})
}

// signSubmissions returns the transfers of submissions, which are at indexes of the workload.
func (g *generator) signSubmissions(indexes []int, submissions []workload.Submission) []workload.SignedSubmission {
	batch := make([]workload.SignedSubmission, len(indexes))
	blockTime := g.getBlockTime()
	for position, submission := range submissions {
		original, expiresAt := indexes[position], g.chooseExpiry(submission, blockTime)
		if g.results[original].ResignCount > 0 {
			expiresAt = g.chooseExpiry(submission, time.Unix(max(blockTime.Unix(), g.proofSeconds.Load()), 0))
		} else {
			if submission.Kind == workload.KindReplay {
				original = submission.Original
			}
			// A replay may be signed before its original.
			g.firstExpiries[original].CompareAndSwap(0, expiresAt)
			expiresAt = g.firstExpiries[original].Load()
		}
		batch[position] = g.buildSubmission(original, submission, expiresAt)
	}
	g.Book.SignTransfers(g.Network.ChainID, batch)
	return batch
}

func (g *generator) buildSubmission(index int, submission workload.Submission, expiresAt uint32) workload.SignedSubmission {
	return workload.SignedSubmission{Transfer: g.Book.BuildTransfer(submission, expiresAt), Index: index, SenderAccount: submission.Sender}
}

func (g *generator) chooseExpiry(submission workload.Submission, blockTime time.Time) uint32 {
	switch {
	case submission.Kind != workload.KindMistimed:
		return uint32(blockTime.Unix()) + uint32(g.Network.Parameters.GetExpiryWindowSeconds()/2)
	case submission.IsEarly:
		return uint32(g.Start.Add(g.Plan.Duration + earlyLead).Unix())
	}
	return uint32(blockTime.Unix())
}

func (g *generator) sendTransfer(index int, signed *transfer.Transfer) {
	result, kind, now := &g.results[index], g.Workload.GetKind(index), g.GetOffset()
	result.ExpiresAt = uint32(signed.ExpiresAt)
	options := client.SubmitOptions{Timeout: max(g.Plan.Duration+g.Plan.Drain-now, time.Millisecond)}
	if g.Plan.Clients.OnRefusal == scenario.RefusalAbandon {
		options.MaxRefusals = 1
	}
	if kind == workload.KindBadSignature {
		signed.Signature[index%len(signed.Signature)] ^= 1
	}
	if !kind.MustBeOrdered() {
		options.Timeout, options.MaxRefusals = min(options.Timeout, irregularTimeout), 1
	}
	g.submit(client.Transfer(*signed), options, func(response client.Result) { g.handleResponse(index, &response) })
}

// findHighestHeight returns the highest height of a final result, once no submission is pending.
func (g *generator) findHighestHeight() (highest chain.Height) {
	for index := range g.results {
		highest = max(highest, chain.Height(g.results[index].Height))
	}
	return highest
}

// getElapsedMillis returns the time from the scheduled time of submission index to now, rounded up.
func (g *generator) getElapsedMillis(index int, now time.Duration) uint32 {
	return uint32(max(0, now-g.Workload.GetTime(index)+time.Millisecond-1).Milliseconds())
}

// handleResponse signs a payment again that has expired, also unsent in the client's backlog, and records any other result.
func (g *generator) handleResponse(index int, response *client.Result) {
	result := &g.results[index]
	isUnsent := response.SendCount == 0 && response.Reason == client.ReasonOverloaded && g.Plan.Clients.OnRefusal != scenario.RefusalAbandon
	if isUnsent && g.Plan.Clients.Misbehavior.Replays != 0 && g.Workload.GetKind(index).MustBeOrdered() {
		// A replay may have sent the same transfer, so only a proof permits another signature.
		go g.sendTransfer(index, (*transfer.Transfer)(&response.Transfer))
		return
	}
	if (response.Status == client.StatusExpired || isUnsent) && g.Workload.GetKind(index).MustBeOrdered() && result.ResignCount < math.MaxUint8 {
		result.ResignCount++
		for known := g.proofSeconds.Load(); known < response.Time.Unix() && !g.proofSeconds.CompareAndSwap(known, response.Time.Unix()); {
			known = g.proofSeconds.Load()
		}
		g.queueUnsigned(index)
		return
	}
	defer g.pending.Done()
	result.EndMillis, result.Result = g.getElapsedMillis(index, g.GetOffset()), classifyResponse(response)
	if result.ResignCount != 0 {
		g.addReason("signed_again", int(result.ResignCount))
	}
	if result.Result != record.ResultFinal {
		g.addReason(string(response.Status)+"_"+string(response.Reason), 1)
		return
	}
	result.Outcome, result.Threshold, result.Height, result.Position = response.Outcome, response.Threshold, uint32(response.Height), response.Index
}

func (g *generator) addReason(reason string, count int) {
	g.lock.Lock()
	defer g.lock.Unlock()
	g.reasonCounts[reason] += count
}

func classifyResponse(response *client.Result) record.Result {
	switch {
	case response.Status == client.StatusFinal:
		return record.ResultFinal
	case response.Status == client.StatusExpired:
		return record.ResultExpired
	case response.Status != client.StatusRefused:
		return record.ResultUnfinished
	case response.Reason.IsRetryable():
		return record.ResultAbandoned
	default:
		return record.ResultInvalid
	}
}
