package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/linkfault"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const slowIndex = 3

// emulateSlowLink makes launchNetwork route every connection of validator slowIndex through a
// proxy. linkShape is the value of a scenario's key link.
func (w *workspace) emulateSlowLink(linkShape string) *linkfault.Proxy {
	parsed, err := scenario.Parse(fmt.Appendf(nil, `
duration: 1h
groups: [{name: direct, count: 3}, {name: slow, count: 1}]
load: {rate: 1}
faults: [{kind: slow_link, group: slow, link: %s}]`, linkShape))
	testutil.RequireNoError(w.t, err)
	plan, err := scenario.BuildPlan(parsed, scenario.Placement{})
	testutil.RequireNoError(w.t, err)
	plan.SlowLinks[0].Nodes = []int{slowIndex}
	var peerAddresses []string
	for index := range plan.Nodes {
		peerAddresses = append(peerAddresses, w.getAddress(index, 0))
	}
	listener, err := net.Listen("tcp", w.getAddress(len(plan.Nodes), 0))
	testutil.RequireNoError(w.t, err)
	proxy := linkfault.NewProxy(linkfault.NewRules(plan), peerAddresses, func() time.Duration { return time.Minute })
	go proxy.Serve(w.t.Context(), listener)
	w.configureNode = func(index int) {
		w.editConfig(getHome("first", index), func(settings *config.Config) {
			settings.Peers.Addresses = map[string]string{}
			for peer := range plan.ListValidators() {
				if (index == slowIndex) != (peer == slowIndex) {
					settings.Peers.Addresses[fmt.Sprint("operator-", peer)] = listener.Addr().String()
				}
			}
		})
	}
	return proxy
}

// startLoad pays 1 unit to payee through node 0, transfersPerSecond times a second, until stopLoad.
// It pauses while the transfers of 2 s are in flight, so a busy machine gets a lower rate.
func (w *workspace) startLoad(payee string, transfersPerSecond int) (stopLoad func()) {
	const batchesPerSecond = 50
	network, err := client.LoadGenesis(w.getPath("first/genesis.json"))
	testutil.RequireNoError(w.t, err)
	key, err := client.LoadKey(w.getPath("payer.key"))
	testutil.RequireNoError(w.t, err)
	recipient, err := network.ParseAddress(payee)
	testutil.RequireNoError(w.t, err)
	sender, err := client.New(client.Config{Nodes: []string{w.getURL(0)}, Network: network, SkipProofs: true})
	testutil.RequireNoError(w.t, err)
	wallet, inFlight := sender.NewWallet(key), make(chan struct{}, 2*transfersPerSecond)
	ctx, cancel := context.WithCancel(w.t.Context())
	var generator sync.WaitGroup
	generator.Go(func() {
		for ticks := time.Tick(time.Second / batchesPerSecond); ctx.Err() == nil; <-ticks {
			for range min(transfersPerSecond/batchesPerSecond, cap(inFlight)-len(inFlight)) {
				signed, err := wallet.Sign(ctx, recipient, 1)
				if err != nil {
					break // The next batch reads the block time again.
				}
				inFlight <- struct{}{}
				sender.SubmitAsync(signed, client.SubmitOptions{Timeout: testTimeout}, func(client.Result) { <-inFlight })
			}
		}
	})
	stopLoad = sync.OnceFunc(func() {
		cancel()
		generator.Wait()
		sender.Close()
	})
	w.t.Cleanup(stopLoad)
	return stopLoad
}

// waitForContinuousService waits for 15 s in which validator slowIndex is always in a state that
// isExpected accepts, and at most 5 s behind validator 0. It returns the start of that period.
func (w *workspace) waitForContinuousService(isExpected func(state string) bool) time.Time {
	w.t.Helper()
	const period, maxLag = 15 * time.Second, 5 * time.Second
	type sample struct {
		time   time.Time
		height uint64
	}
	var samples []sample
	var lastError error
	start := time.Now()
	waitWithTimeout(w.t, 2*testTimeout, func() error {
		height := w.waitForHeight(0, 1)
		now := time.Now()
		samples = append(samples, sample{now, height})
		for len(samples) > 1 && now.Sub(samples[1].time) >= maxLag {
			samples = samples[1:]
		}
		status, err := w.tryJSONCommand("status --node %s", w.getURL(slowIndex))
		if err != nil || !isExpected(status.State) || status.FinalizedHeight < samples[0].height {
			start = time.Now()
			lastError = errors.Join(err, fmt.Errorf("validator %d was %s at height %d of %d: %s",
				slowIndex, status.State, status.FinalizedHeight, height, status.Reason))
		}
		if now.Sub(start) < period {
			return fmt.Errorf("no %s of continuous service: %w", period, lastError)
		}
		return nil
	})
	return start
}

func TestLongValidatorReturnsOverASlowLink(t *testing.T) {
	t.Parallel()
	testutil.RequireLongTests(t)
	for name, test := range map[string]struct {
		linkShape          string
		transfersPerSecond int
		// minReturnTime is a lower bound that the link imposes.
		minReturnTime time.Duration
		mayFollow     bool
	}{
		// The handshake, the start-up query and a request for blocks each take a round trip.
		"round trip of 1 s with loss": {"{delay: 500ms, loss_percent: 1}", 200, 3 * time.Second, false},
		// The 15,000 missed signatures alone are 7.68 Mbit.
		"2 Mbit per second": {"{delay: 10ms, mbit_per_second: 2}", 1500, 3800 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.eraRounds, w.snapshotInterval = 256, 1<<20
			proxy := w.emulateSlowLink(test.linkShape)
			processes, payer, payee := w.launchFundedNetwork()
			w.killProcess(processes[slowIndex])
			w.requireTransfer(w.getURL(0), "payer.key", payee, 5000)
			stopLoad := w.startLoad(payee, test.transfersPerSecond)
			waitUntil(t, func() error {
				account, err := w.tryJSONCommand("account %s --node %s", payee, w.getURL(0))
				minBalance := uint64(5000 + 10*test.transfersPerSecond)
				if err == nil && account.Balance < minBalance {
					return fmt.Errorf("the balance is %d, expected at least %d", account.Balance, minBalance)
				}
				return err
			})

			startHeight, delayedCount, startTime := w.waitForHeight(0, 100), proxy.GetDelayedCount(0), time.Now()
			w.startNode(getHome("first", slowIndex))
			returnTime := w.waitForContinuousService(func(state string) bool {
				return state == "voting" || (state == "observing" && test.mayFollow)
			}).Sub(startTime)
			t.Logf("returned after %s at %.0f blocks/s", returnTime.Round(time.Millisecond),
				float64(w.waitForHeight(0, startHeight+100)-startHeight)/time.Since(startTime).Seconds())
			if proxy.GetDelayedCount(0) == delayedCount || returnTime < test.minReturnTime {
				t.Fatalf("returned after %s and %d delayed reads, expected at least %s and 1",
					returnTime, proxy.GetDelayedCount(0)-delayedCount, test.minReturnTime)
			}

			// The remaining quorum includes the slow validator.
			stopLoad()
			w.killProcess(processes[2])
			w.waitForHeight(0, w.waitForHeight(0, 1)+8)
			w.waitForOutput("applied", "transfer --node %s --key payee.key --to %s --amount 1 --timeout 1m --payment-file refund.json", w.getURL(slowIndex), payer)
			w.requireNoEvidence(0)
		})
	}
}

// waitForHeight waits until node index has finalized minHeight, and returns its height.
func (w *workspace) waitForHeight(index int, minHeight uint64) (height uint64) {
	w.t.Helper()
	waitUntil(w.t, func() error {
		status, err := w.tryJSONCommand("status --node %s", w.getURL(index))
		height = status.FinalizedHeight
		if err == nil && height < minHeight {
			return fmt.Errorf("node %d is %s at height %d, expected at least %d", index, status.State, height, minHeight)
		}
		return err
	})
	return height
}
