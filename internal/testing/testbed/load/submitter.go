package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

// submitter chooses entry nodes and resends as scenario.Clients.Entry says.
type submitter struct {
	settings scenario.Clients
	// clients has settings.Instances clients of all validators for scenario.EntryFailover, and otherwise one per entry node.
	clients []*client.Client
	// timeSource is a client of all validators.
	timeSource  *client.Client
	isClosed    atomic.Bool
	resentCount atomic.Int64
}

func newSubmitter(run *record.Run, clientIndex int) (*submitter, error) {
	s := &submitter{settings: run.Plan.Clients}
	validatorURLs := run.APIURLs[:len(run.Plan.ListValidators())]
	var nodeLists [][]string
	switch s.settings.Entry {
	case scenario.EntryFailover:
		nodeLists = slices.Repeat([][]string{validatorURLs}, s.settings.Instances)
	case scenario.EntryGateway:
		// The nodes of the readers are honest, and free of faults where the scenario allows it.
		gateway := run.Plan.ReaderList[clientIndex%len(run.Plan.ReaderList)].Node
		nodeLists = [][]string{{validatorURLs[gateway]}}
	case scenario.EntryRandom:
		nodeLists = slices.Collect(slices.Chunk(validatorURLs, 1))
	}
	for _, nodes := range nodeLists {
		created, err := client.New(client.Config{
			Nodes: nodes, Network: run.BuildClientNetwork(), SkipProofs: s.settings.SkipProofs,
			FanOut: s.settings.FanOut, RetryDelay: s.settings.RetryDelay, MaxInFlight: maxInFlight,
		})
		if err != nil {
			return nil, err
		}
		s.clients = append(s.clients, created)
	}
	if s.settings.Entry == scenario.EntryFailover {
		s.timeSource = s.clients[0]
		return s, nil
	}
	var err error
	s.timeSource, err = client.New(client.Config{Nodes: validatorURLs, Network: run.BuildClientNetwork()})
	return s, err
}

func selectInstance(sender client.Address, instanceCount int) int {
	return int(sender[0]) % instanceCount
}

// waitForCapacity requires scenario.EntryFailover.
func (s *submitter) waitForCapacity(ctx context.Context, book *workload.AddressBook, submissions []workload.Submission) error {
	counts := make([]int, len(s.clients))
	for _, submission := range submissions {
		counts[selectInstance(book.GetAddress(submission.Sender), len(s.clients))]++
	}
	for instance, count := range counts {
		if count == 0 {
			continue
		}
		if err := s.clients[instance].WaitForCapacity(ctx, count); err != nil {
			return err
		}
	}
	return nil
}

// submitTransfer is a submitFunction.
func (s *submitter) submitTransfer(signed client.Transfer, options client.SubmitOptions, deliver func(client.Result)) {
	if s.settings.Entry == scenario.EntryFailover {
		s.clients[selectInstance(signed.Sender, len(s.clients))].SubmitAsync(signed, options, deliver)
		return
	}
	deadline := time.Now().Add(options.Timeout)
	attempt := client.SubmitOptions{Timeout: min(options.Timeout, s.settings.ResendTimeout), MaxRefusals: 1}
	s.clients[rand.N(len(s.clients))].SubmitAsync(signed, attempt, func(result client.Result) {
		isRefused := result.Status == client.StatusRefused
		isDecided := result.IsTerminal() || (isRefused && (!result.Reason.IsRetryable() || options.MaxRefusals > 0))
		remainingTime := time.Until(deadline) - s.settings.RetryDelay
		if isDecided || remainingTime <= 0 || s.isClosed.Load() {
			deliver(result)
			return
		}
		s.resentCount.Add(1)
		time.AfterFunc(s.settings.RetryDelay, func() {
			s.submitTransfer(signed, client.SubmitOptions{Timeout: remainingTime}, func(later client.Result) {
				// The caller signs again only if no call has sent the transfer.
				later.SendCount += result.SendCount
				deliver(later)
			})
		})
	})
}

func (s *submitter) closeClients() {
	s.isClosed.Store(true)
	s.timeSource.Close()
	for _, opened := range s.clients {
		opened.Close()
	}
}

func (s *submitter) getCounters() map[string]int {
	counters := map[string]int{"resent": int(s.resentCount.Load())}
	for _, opened := range s.clients {
		stats := opened.GetStats()
		counters["hedged"] += int(stats.HedgedCount)
		counters["resent"] += int(stats.ResentCount)
		counters["invalid_answers"] += int(stats.InvalidAnswerCount)
		counters["certificates"] += int(stats.CertificateCount)
		counters["summit_proofs"] += int(stats.SummitProofCount)
		counters["early_results"] += int(stats.EarlyResultCount)
	}
	return counters
}
