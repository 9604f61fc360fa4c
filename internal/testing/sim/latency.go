package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

const (
	// transferBytes is the size of a transfer in a payload.
	transferBytes = 80
	// maxEntryBytes limits the transfers that one entry stands for.
	maxEntryBytes = 15 * transferBytes
	// probeInterval is the time between two measured entries.
	probeInterval = 5 * time.Millisecond
	// loadStart is the time of the first entry, and measurementStart that of the first measured one.
	loadStart, measurementStart = 500 * time.Millisecond, 3 * time.Second
	// maxDrainTime limits the wait for the last entries of a measurement.
	maxDrainTime = time.Minute
)

// LatencySample describes one entry.
type LatencySample struct {
	// SubmittedAt counts from the start of the measurement.
	SubmittedAt time.Duration
	// Latency ends when the entry node holds a certificate or summit proof that covers the entry.
	Latency time.Duration
	// BlockWait ends with the proposal of the entry's block.
	BlockWait time.Duration
	// EarlyLatency is that of a client beside the entry node, which also gets the proofs of the honest collectors.
	EarlyLatency time.Duration
}

// LatencyResult is the result of MeasureLatency.
type LatencyResult struct {
	*Result
	// Samples are in order of submission.
	Samples []LatencySample
	// RoundStarts holds, from the start of the measurement, the time at which each round began.
	RoundStarts []time.Duration
	// MaxDemotedHonest and MaxDemotedHostile are the most validators that did not lead at one time.
	// Validators with a fault count as hostile. Banned ones do not count.
	MaxDemotedHonest, MaxDemotedHostile int
}

// probe is an entry whose latency is not known yet.
type probe struct {
	entry       string
	entryNode   *node
	sampleIndex int
	// height is that of the block with the entry, or 0 before it is executed.
	height chain.Height
	// proposed is the last proposed block with the entry.
	proposed *proposedBlock
}

// proposedBlock describes a block from its first speculative execution on.
type proposedBlock struct {
	// collector is the first to have collected the block's proof, at provedAt, or nil.
	collector *node
	provedAt  time.Duration
}

// latencyMeter submits entries and follows them.
type latencyMeter struct {
	run        *run
	result     *LatencyResult
	entryNodes []*node
	entryBytes int
	endTime    time.Duration
	probes     []*probe
	roundCount int
	blocks     map[chain.Hash]*proposedBlock
}

// MeasureLatency runs scenario under a load of transferRate transfers a second, and measures for
// duration. The entry nodes are the honest validators without a fault, so it includes no client failover.
func MeasureLatency(scenario *Scenario, transferRate int, duration time.Duration, options Options) *LatencyResult {
	meter := &latencyMeter{
		result: new(LatencyResult), endTime: measurementStart + duration, blocks: map[chain.Hash]*proposedBlock{},
		entryBytes: transferRate * transferBytes / int(time.Second/probeInterval),
	}
	scenario.SubmitInterval, scenario.MinDuration = 0, meter.endTime+2*maxDrainTime
	script := scenario.script
	scenario.script = func(r *run) {
		meter.run, r.observeSpeculation, r.observeEarlyProof = r, meter.recordBlock, meter.recordEarlyProof
		meter.entryNodes = slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool {
			return !n.isHonest() || slices.ContainsFunc(scenario.Faults, func(fault Fault) bool {
				return slices.Contains(fault.Nodes, int(n.id))
			})
		})
		r.scheduleAction(loadStart, meter.advanceMeasurement)
		if script != nil {
			script(r)
		}
	}
	meter.result.Result = Run(scenario, options)
	return meter.result
}

func (m *latencyMeter) advanceMeasurement() {
	r := m.run
	if r.now < m.endTime {
		m.submitEntry()
	}
	if r.now == measurementStart {
		r.result.LongestGap = 0
	}
	if m.roundCount < r.roundCount {
		m.countDemotions()
	}
	for ; m.roundCount < r.roundCount; m.roundCount++ {
		m.result.RoundStarts = append(m.result.RoundStarts, r.now-measurementStart)
	}
	m.probes = slices.DeleteFunc(m.probes, m.updateProbe)
	switch {
	case r.now >= m.endTime && len(m.probes) == 0:
		r.isFinished = true
	case r.now >= m.endTime+maxDrainTime:
		r.recordViolation(CheckProgress, "%d entries have no proof %s after the load\n%s",
			len(m.probes), maxDrainTime, r.describeNodes())
	}
	r.scheduleAction(r.now+probeInterval, m.advanceMeasurement)
}

func (m *latencyMeter) submitEntry() {
	r := m.run
	entryBytes := m.entryBytes
	if burst := r.scenario.Burst; r.now >= burst.Start && r.now < burst.Start+burst.Duration {
		entryBytes *= burst.Factor
	}
	// A high load reaches more entry nodes, each of which then forwards.
	entryCount := (entryBytes + maxEntryBytes - 1) / maxEntryBytes
	for index := 1; index < entryCount; index++ {
		entryNode := m.entryNodes[r.random.IntN(len(m.entryNodes))]
		entryNode.application.Submit(testkit.PadEntry(fmt.Sprint(r.now.Milliseconds(), "/", index), entryBytes/entryCount))
		entryNode.scheduleBatchEnd()
	}
	entry := testkit.PadEntry(fmt.Sprint(r.now.Milliseconds()), entryBytes/max(1, entryCount))
	entryNode := m.entryNodes[r.random.IntN(len(m.entryNodes))]
	entryNode.application.Submit(entry)
	entryNode.scheduleBatchEnd()
	if r.now >= measurementStart {
		m.probes = append(m.probes, &probe{entry: entry, entryNode: entryNode, sampleIndex: len(m.result.Samples)})
		m.result.Samples = append(m.result.Samples, LatencySample{SubmittedAt: r.now - measurementStart})
	}
}

func (m *latencyMeter) recordBlock(block *chain.Block, payload *testkit.Payload) {
	if m.blocks[block.ID] != nil {
		return
	}
	m.blocks[block.ID] = new(proposedBlock)
	for _, p := range m.probes {
		if p.height == 0 && slices.Contains(payload.Entries, p.entry) {
			sample := &m.result.Samples[p.sampleIndex]
			p.proposed, sample.BlockWait = m.blocks[block.ID], m.run.now-measurementStart-sample.SubmittedAt
		}
	}
}

func (m *latencyMeter) recordEarlyProof(releaser *node, proof *chain.SummitProof, isCollected bool) {
	if block := m.blocks[proof.Commit.BlockID]; block != nil && block.collector == nil && isCollected {
		block.collector, block.provedAt = releaser, m.run.now
	}
}

// updateProbe records the latency so far, and reports whether it has ended.
func (m *latencyMeter) updateProbe(p *probe) bool {
	if p.height == 0 {
		if !p.entryNode.application.IsExecuted(p.entry) {
			return false
		}
		p.height = p.entryNode.store.GetLastCommit().Height
	}
	sample := &m.result.Samples[p.sampleIndex]
	sample.Latency = m.run.now - measurementStart - sample.SubmittedAt
	sample.EarlyLatency = sample.Latency
	if block := p.proposed; block != nil && block.collector != nil {
		arrivalTime := block.provedAt + block.collector.getPropagationDelay(p.entryNode)
		sample.EarlyLatency = min(sample.Latency, arrivalTime-measurementStart-sample.SubmittedAt)
	}
	return p.entryNode.provenHeight >= p.height
}

func (m *latencyMeter) countDemotions() {
	core, honestCount, hostileCount := m.entryNodes[0].replica.GetCore(), 0, 0
	for index := range m.run.network.Validators.Len() {
		switch view := core.GetValidatorView(chain.ValidatorIndex(index)); {
		case !view.IsSuspended || view.IsBanned:
		case slices.Contains(m.entryNodes, m.run.nodes[index]):
			honestCount++
		default:
			hostileCount++
		}
	}
	m.result.MaxDemotedHonest = max(m.result.MaxDemotedHonest, honestCount)
	m.result.MaxDemotedHostile = max(m.result.MaxDemotedHostile, hostileCount)
}

// LatencySummary describes the entries and rounds of one time window.
type LatencySummary struct {
	MeanRound, P50, P90, P99, Max time.Duration
	// These describe LatencySample.BlockWait and LatencySample.EarlyLatency.
	BlockWaitP50, EarlyP50, EarlyP99 time.Duration
}

// SummarizeWindow covers the entries that were submitted from start until before end. There must be at least one.
func (r *LatencyResult) SummarizeWindow(start, end time.Duration) LatencySummary {
	var latencies, blockWaits, earlyLatencies []time.Duration
	for _, sample := range r.Samples {
		if sample.SubmittedAt >= start && sample.SubmittedAt < end {
			latencies = append(latencies, sample.Latency)
			blockWaits, earlyLatencies = append(blockWaits, sample.BlockWait), append(earlyLatencies, sample.EarlyLatency)
		}
	}
	slices.Sort(latencies)
	slices.Sort(blockWaits)
	slices.Sort(earlyLatencies)
	firstRound, _ := slices.BinarySearch(r.RoundStarts, start)
	endRound, _ := slices.BinarySearch(r.RoundStarts, end)
	count := len(latencies)
	return LatencySummary{
		MeanRound: (end - start) / time.Duration(max(1, endRound-firstRound)),
		P50:       latencies[count/2], P90: latencies[count*9/10],
		P99: latencies[count*99/100], Max: latencies[count-1],
		BlockWaitP50: blockWaits[count/2], EarlyP50: earlyLatencies[count/2], EarlyP99: earlyLatencies[count*99/100],
	}
}
