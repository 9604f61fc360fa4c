package load

import (
	"slices"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

// irregularTimeout ends the submissions that need not become final.
const irregularTimeout = 5 * time.Second

// submitFunction has the contract of client.Client.SubmitAsync.
type submitFunction func(client.Transfer, client.SubmitOptions, func(client.Result))

// generator is the state that the signers share.
type generator struct {
	*record.Run
	submit  submitFunction
	pending sync.WaitGroup
	// results is indexed like the workload, and nextNonces by account. An element
	// belongs to the signer of its sender; the result fields pass to the callback.
	results    []record.Submission
	nextNonces []uint32

	// lock guards the remaining fields.
	lock sync.Mutex
	// abandonedNonces has each sender's reusable nonces in descending order.
	abandonedNonces map[int][]uint32
	reasonCounts    map[string]int
	highestHeight   chain.Height
}

func newGenerator(run *record.Run, submit submitFunction) *generator {
	return &generator{
		Run: run, submit: submit, results: make([]record.Submission, run.Workload.Len()), nextNonces: make([]uint32, run.Workload.AccountCount),
		abandonedNonces: map[int][]uint32{}, reasonCounts: map[string]int{},
	}
}

// sendBatches signs and submits the transfers of a subset of the senders, in order.
func (g *generator) sendBatches(batches <-chan []scheduledSubmission) {
	for batch := range batches {
		for _, submission := range batch {
			if g.GetOffset() < g.Plan.Duration+workload.SendGrace {
				g.sendSubmission(submission)
			}
		}
	}
}

func (g *generator) sendSubmission(submission scheduledSubmission) {
	result := &g.results[submission.index]
	result.Index, result.Nonce = uint32(submission.index), g.chooseNonce(submission.Submission)
	signed := g.Book.BuildTransfer(submission.Submission, uint64(result.Nonce))
	signed.Sign(g.Network.ChainID, g.Book.GetSigner(submission.Sender))
	now := g.GetOffset()
	options := client.SubmitOptions{Timeout: max(g.Plan.Duration+g.Plan.Drain-now, time.Millisecond)}
	if g.Plan.Clients.OnRefusal == scenario.RefusalAbandon {
		options.MaxRefusals = 1
	}
	switch submission.Kind {
	case workload.KindBadSignature:
		signed.Signature[submission.index%len(signed.Signature)] ^= 1
		fallthrough
	case workload.KindNonceGap, workload.KindReplay:
		options.Timeout, options.MaxRefusals = min(options.Timeout, irregularTimeout), 1
	}
	result.SendMillis = g.getElapsedMillis(submission.index, now)
	g.pending.Add(1)
	index, sender, takesNonce := submission.index, submission.Sender, submission.Kind.TakesNonce()
	g.submit(client.Transfer(signed), options, func(response client.Result) { g.recordResponse(index, sender, takesNonce, &response) })
}

func (g *generator) chooseNonce(submission workload.Submission) uint32 {
	switch submission.Kind {
	case workload.KindReplay, workload.KindDoubleSpend:
		return g.results[submission.Original].Nonce
	case workload.KindNonceGap:
		return uint32(submission.GapNonce)
	case workload.KindBadSignature:
		return g.nextNonces[submission.Sender]
	}
	if nonce, exists := g.takeAbandonedNonce(submission.Sender); exists {
		return nonce
	}
	g.nextNonces[submission.Sender]++
	return g.nextNonces[submission.Sender] - 1
}

func (g *generator) takeAbandonedNonce(sender int) (nonce uint32, exists bool) {
	g.lock.Lock()
	defer g.lock.Unlock()
	nonces := g.abandonedNonces[sender]
	switch len(nonces) {
	case 0:
		return 0, false
	case 1:
		delete(g.abandonedNonces, sender)
	default:
		g.abandonedNonces[sender] = nonces[:len(nonces)-1]
	}
	return nonces[len(nonces)-1], true
}

// getElapsedMillis returns the time from the scheduled time of submission index to now, rounded up.
func (g *generator) getElapsedMillis(index int, now time.Duration) uint32 {
	return uint32(max(0, now-g.Workload.GetTime(index)+time.Millisecond-1).Milliseconds())
}

func (g *generator) recordResponse(index, sender int, takesNonce bool, response *client.Result) {
	defer g.pending.Done()
	result := &g.results[index]
	result.EndMillis, result.Result = g.getElapsedMillis(index, g.GetOffset()), classifyResponse(response)
	g.lock.Lock()
	defer g.lock.Unlock()
	if result.Result == record.ResultFinal {
		result.Outcome, result.Threshold, result.Height, result.Position = transfer.Outcome(response.Outcome), response.Threshold, uint32(response.Height), response.Index
		g.highestHeight = max(g.highestHeight, response.Height)
		return
	}
	g.reasonCounts[string(response.Status)+"_"+string(response.Reason)]++
	if result.Result == record.ResultAbandoned && takesNonce && g.Plan.Clients.OnRefusal == scenario.RefusalAbandon {
		nonces := g.abandonedNonces[sender]
		position, _ := slices.BinarySearchFunc(nonces, result.Nonce, func(element, target uint32) int { return int(target) - int(element) })
		g.abandonedNonces[sender] = slices.Insert(nonces, position, result.Nonce)
	}
}

func classifyResponse(response *client.Result) record.Result {
	switch {
	case response.Status == client.StatusFinal:
		return record.ResultFinal
	case response.Status != client.StatusRefused:
		return record.ResultUnfinished
	case response.Reason == client.ReasonStaleNonce:
		return record.ResultStaleNonce
	case response.Reason.IsRetryable():
		return record.ResultAbandoned
	default:
		return record.ResultInvalid
	}
}
