package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
)

var comparisonDuration = flag.Duration("compare", 0, "virtual time for which TestCompareAlternatives measures each run; 0 skips it")

const (
	comparisonWarmUp = 2 * time.Second
	// 200 entries a second of 1,500 bytes stand for 3,000 transfers of 100 bytes.
	comparisonInterval   = 5 * time.Millisecond
	comparisonEntryBytes = 1500
	// comparisonDrain is the longest wait for the last entries.
	comparisonDrain = 20 * time.Second
)

// TestCompareAlternatives prints one line per run. Select runs with -run 'Compare/validators/mix/design/seed'.
func TestCompareAlternatives(t *testing.T) {
	if *comparisonDuration == 0 {
		t.Skip("a measurement; set -compare")
	}
	for _, validatorCount := range []int{30, 100, 300} {
		for _, mix := range []string{"honest", "hostile"} {
			for _, design := range []string{"default", "witness_step", "relay_tree", "single_leader"} {
				for seed := range uint64(10) {
					t.Run(fmt.Sprintf("%d/%s/%s/%d", validatorCount, mix, design, seed), func(t *testing.T) {
						scenario, _ := newTestbedScenario(seed, validatorCount)
						if mix == "hostile" {
							scenario = GenerateHostileMix(seed, validatorCount)
						}
						scenario.Parameters, scenario.Timing = chain.GetDefaultParameters(), consensus.GetDefaultTiming()
						timing := &scenario.Timing
						timing.WitnessStep, timing.RelayTree, timing.SingleLeader = design == "witness_step", design == "relay_tree", design == "single_leader"
						fmt.Println(t.Name(), measureScenario(t, scenario, *comparisonDuration))
					})
				}
			}
		}
	}
}

type submission struct {
	entry string
	node  *node
	time  time.Duration
}

// latencyProbe submits entries to honest nodes without faults, and times each until its entry node has executed it.
type latencyProbe struct {
	*run
	end        time.Duration
	entryNodes []*node
	pending    []submission
	latencies  []time.Duration
}

func (p *latencyProbe) submitTimedEntry() {
	if p.now >= p.end {
		return
	}
	p.scheduleAction(p.now+p.drawDuration(2*comparisonInterval), p.submitTimedEntry)
	target := p.entryNodes[p.random.IntN(len(p.entryNodes))]
	p.result.EntryCount++
	entry := fmt.Sprint(p.result.EntryCount, strings.Repeat("x", comparisonEntryBytes))
	target.application.Submit(entry)
	target.scheduleBatchEnd()
	if p.now >= comparisonWarmUp {
		p.pending = append(p.pending, submission{entry, target, p.now})
	}
}

// collectLatencies ends the run, and returns true, once the last entry is final or the drain has timed out.
func (p *latencyProbe) collectLatencies() bool {
	p.pending = slices.DeleteFunc(p.pending, func(submitted submission) bool {
		isFinal := submitted.node.application.IsExecuted(submitted.entry)
		if isFinal {
			p.latencies = append(p.latencies, p.now-submitted.time)
		}
		return isFinal
	})
	p.isFinished = p.isFinished || (p.now >= p.end && len(p.pending) == 0) || p.now >= p.end+comparisonDrain
	return p.isFinished
}

// measureScenario returns times in milliseconds, and the messages and kilobytes that one validator sends in a second.
func measureScenario(t *testing.T, scenario *Scenario, duration time.Duration) string {
	t.Helper()
	probe := &latencyProbe{end: comparisonWarmUp + duration}
	var traffic Traffic
	var firstHeight, blockCount chain.Height
	scenario.SubmitInterval, scenario.MinDuration = 0, probe.end+comparisonDrain
	scenario.script = func(r *run) {
		probe.run = r
		for index, subject := range r.nodes {
			if subject.isHonest() && !slices.ContainsFunc(scenario.Faults, func(fault Fault) bool { return slices.Contains(fault.Nodes, index) }) {
				probe.entryNodes = append(probe.entryNodes, subject)
			}
		}
		r.scheduleAction(comparisonWarmUp/4, probe.submitTimedEntry)
		r.scheduleAction(comparisonWarmUp, func() { r.result.Traffic, r.result.LongestGap, firstHeight = [256]Traffic{}, 0, r.finalHeight })
		r.scheduleAction(probe.end, func() {
			blockCount = r.finalHeight - firstHeight
			for _, kind := range r.result.Traffic {
				traffic.MessageCount, traffic.ByteCount = traffic.MessageCount+kind.MessageCount, traffic.ByteCount+kind.ByteCount
			}
		})
		r.repeatUntil(probe.collectLatencies)
	}
	result := runChecked(t, scenario)
	if len(probe.pending) != 0 {
		t.Fatalf("%d entries are not final after a drain of %s", len(probe.pending), comparisonDrain)
	}
	slices.Sort(probe.latencies)
	getPercentile := func(percent int) int64 { return probe.latencies[len(probe.latencies)*percent/100].Milliseconds() }
	nodeSeconds := float64(len(scenario.Nodes)) * duration.Seconds()
	return fmt.Sprintf("p50=%d p99=%d gap=%d blocks=%.1f messages=%.1f kilobytes=%.0f timeouts=%d stalls=%d fetched=%d",
		getPercentile(50), getPercentile(99), result.LongestGap.Milliseconds(), float64(blockCount)/duration.Seconds(),
		float64(traffic.MessageCount)/nodeSeconds, float64(traffic.ByteCount)/1000/nodeSeconds, result.LeaderTimeoutCount, result.StallCount, result.FetchedUnitCount)
}
