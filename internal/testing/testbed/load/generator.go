package load

import (
	"math"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

const (
	// irregularTimeout ends the submissions that need not become final.
	irregularTimeout = 5 * time.Second
	// earlyLead is the time from the end of the run to the expiry of a transfer that is not valid yet.
	earlyLead = 24 * time.Hour
)

// submitFunction has the contract of client.Client.SubmitAsync.
type submitFunction func(client.Transfer, client.SubmitOptions, func(client.Result))

// generator is the state that the signers share.
type generator struct {
	*record.Run
	submit submitFunction
	// getBlockTime returns a recent certified block time without waiting.
	getBlockTime func() time.Time
	pending      sync.WaitGroup
	// results and firstExpiries are indexed like the workload. An element belongs
	// to the signer of its sender; that of results passes to the callback.
	results       []record.Submission
	firstExpiries []uint32

	// lock guards the remaining fields.
	lock          sync.Mutex
	reasonCounts  map[string]int
	highestHeight chain.Height
}

func newGenerator(run *record.Run, submit submitFunction, getBlockTime func() time.Time) *generator {
	return &generator{
		Run: run, submit: submit, getBlockTime: getBlockTime, reasonCounts: map[string]int{},
		results: make([]record.Submission, run.Workload.Len()), firstExpiries: make([]uint32, run.Workload.Len()),
	}
}

// sendBatches signs and submits the transfers of a subset of the senders, in order.
func (g *generator) sendBatches(batches <-chan []scheduledSubmission) {
	for batch := range batches {
		for _, submission := range batch {
			if g.GetOffset() >= g.Plan.Duration+workload.SendGrace {
				continue
			}
			expiresAt := g.chooseExpiry(submission.Submission, g.getBlockTime())
			g.firstExpiries[submission.index] = expiresAt
			g.pending.Add(1)
			g.sendTransfer(submission, expiresAt)
		}
	}
}

func (g *generator) chooseExpiry(submission workload.Submission, blockTime time.Time) uint32 {
	switch {
	case submission.Kind == workload.KindReplay:
		return g.firstExpiries[submission.Original]
	case submission.Kind != workload.KindMistimed:
		return uint32(blockTime.Unix()) + uint32(g.Network.Parameters.GetExpiryWindowSeconds()/2)
	case submission.IsEarly:
		return uint32(g.Start.Add(g.Plan.Duration + earlyLead).Unix())
	}
	return uint32(blockTime.Unix())
}

func (g *generator) sendTransfer(submission scheduledSubmission, expiresAt uint32) {
	result := &g.results[submission.index]
	result.Index, result.ExpiresAt = uint32(submission.index), expiresAt
	signed := g.Book.BuildTransfer(submission.Submission, expiresAt)
	signed.Sign(g.Network.ChainID, g.Book.GetSigner(submission.Sender))
	now := g.GetOffset()
	options := client.SubmitOptions{Timeout: max(g.Plan.Duration+g.Plan.Drain-now, time.Millisecond)}
	if g.Plan.Clients.OnRefusal == scenario.RefusalAbandon {
		options.MaxRefusals = 1
	}
	if submission.Kind == workload.KindBadSignature {
		signed.Signature[submission.index%len(signed.Signature)] ^= 1
	}
	if !submission.Kind.MustBeOrdered() {
		options.Timeout, options.MaxRefusals = min(options.Timeout, irregularTimeout), 1
	}
	if result.ResignCount == 0 {
		result.SendMillis = g.getElapsedMillis(submission.index, now)
	}
	index := submission.index
	g.submit(client.Transfer(signed), options, func(response client.Result) { g.handleResponse(index, &response) })
}

// getElapsedMillis returns the time from the scheduled time of submission index to now, rounded up.
func (g *generator) getElapsedMillis(index int, now time.Duration) uint32 {
	return uint32(max(0, now-g.Workload.GetTime(index)+time.Millisecond-1).Milliseconds())
}

// handleResponse signs an expired payment again, and records any other result.
func (g *generator) handleResponse(index int, response *client.Result) {
	result := &g.results[index]
	if response.Status == client.StatusExpired && g.Workload.GetKind(index).MustBeOrdered() && result.ResignCount < math.MaxUint8 {
		result.ResignCount++
		submission, blockTime := g.Workload.GetSubmission(index), g.getBlockTime()
		if response.Time.After(blockTime) {
			blockTime = response.Time
		}
		// The client's callbacks must not wait for a signature.
		go g.sendTransfer(scheduledSubmission{submission, index}, g.chooseExpiry(submission, blockTime))
		return
	}
	defer g.pending.Done()
	result.EndMillis, result.Result = g.getElapsedMillis(index, g.GetOffset()), classifyResponse(response)
	g.lock.Lock()
	defer g.lock.Unlock()
	if result.ResignCount != 0 {
		g.reasonCounts["signed_again"] += int(result.ResignCount)
	}
	if result.Result != record.ResultFinal {
		g.reasonCounts[string(response.Status)+"_"+string(response.Reason)]++
		return
	}
	result.Outcome, result.Threshold, result.Height, result.Position = transfer.Outcome(response.Outcome), response.Threshold, uint32(response.Height), response.Index
	g.highestHeight = max(g.highestHeight, response.Height)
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
