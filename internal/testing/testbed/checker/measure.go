package checker

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/report"
	"github.com/bulrush-network/bulrush/internal/traffic"
)

const (
	maxPointCount = 600
	megabitBytes  = 1e6 / 8
)

func roundFigure(value float64) float64 { return math.Round(value*1000) / 1000 }

// measurements holds the series from which the figures of any period are computed.
type measurements struct {
	*checker
	// finalTimes has the arrival time of each final result, and blockTimes that of
	// each height at its first reader. Both are sorted.
	finalTimes, blockTimes []time.Duration
	resources              []resourceSeries
}

func (c *checker) measureRun() {
	m := &measurements{checker: c, blockTimes: c.listBlockTimes()}
	for index := range c.submissions {
		if sent := c.findMeasuredSubmission(index); sent != nil && sent.Result == record.ResultFinal {
			m.finalTimes = append(m.finalTimes, c.Workload.GetTime(index)+sent.GetLatency())
		}
	}
	slices.Sort(m.finalTimes)
	counterNodeCount := 0
	for _, node := range c.nodes {
		series := newResourceSeries(&node)
		entry := report.Node{Name: node.Name, Host: node.Host, Resources: series.measurePeriod(0, c.Plan.Duration)}
		if len(node.statuses) > 0 {
			entry.Height = uint64(node.statuses[len(node.statuses)-1].Height)
		}
		if node.isHonestValidator() {
			entry.NotVotingMillis = report.ToMillis(c.checkVoting(&node))
			c.report.NotVotingMillis = max(c.report.NotVotingMillis, entry.NotVotingMillis)
		}
		c.report.Nodes = append(c.report.Nodes, entry)
		if !node.isHonestValidator() {
			continue
		}
		m.resources = append(m.resources, series)
		if node.summary != nil && len(node.summary.Counters) > 0 {
			counterNodeCount++
			for name, value := range node.summary.Counters {
				c.report.Counters[name] += value
			}
		}
	}
	for name, sum := range c.report.Counters {
		c.report.Counters[name] = roundFigure(sum / float64(counterNodeCount))
	}
	c.report.Load = m.measurePeriod(0, c.Plan.Duration)
	for _, window := range c.Plan.Windows {
		c.report.Windows = append(c.report.Windows, report.Window{
			Name: window.Name, FromSeconds: window.From.Seconds(), ToSeconds: window.To.Seconds(), Load: m.measurePeriod(window.From, window.To),
		})
	}
	step := (c.Plan.Duration/maxPointCount + time.Second).Truncate(time.Second)
	for from := -c.Plan.WarmUp.Truncate(step); from+step <= c.Plan.Duration; from += step {
		load := m.measurePeriod(from, from+step)
		c.report.Series = append(c.report.Series, report.Point{
			Seconds: from.Seconds(), OfferedRate: roundFigure(float64(load.Offered) / step.Seconds()),
			Throughput: load.Throughput, Latency: load.Latency, Mean: load.Mean, Max: load.Max,
		})
	}
	c.report.Throughputs = m.listThroughputs()
	m.checkBacklogs()
	c.listFaultPeriods()
}

// findMeasuredSubmission returns the record of submission index, or nil unless it must be ordered.
func (c *checker) findMeasuredSubmission(index int) *record.Submission {
	if !c.Workload.GetKind(index).MustBeOrdered() {
		return nil
	}
	return &c.submissions[index]
}

func (c *checker) listBlockTimes() []time.Duration {
	firstTimes := map[chain.Height]time.Duration{}
	for _, reader := range c.readers {
		if c.Plan.ReaderList[reader.Index].Threshold != chain.NetworkThreshold {
			continue
		}
		for offset, millis := range reader.TimesMillis {
			height, at := reader.Digests.First+chain.Height(offset), time.Duration(millis)*time.Millisecond
			if known, exists := firstTimes[height]; !exists || at < known {
				firstTimes[height] = at
			}
		}
	}
	times := make([]time.Duration, 0, len(firstTimes))
	for _, at := range firstTimes {
		times = append(times, at)
	}
	slices.Sort(times)
	return times
}

// selectTimes returns the part of sorted times in [from, to).
func selectTimes(times []time.Duration, from, to time.Duration) []time.Duration {
	first, _ := slices.BinarySearch(times, from)
	end, _ := slices.BinarySearch(times, to)
	return times[first:end]
}

func (m *measurements) measurePeriod(from, to time.Duration) (load report.Load) {
	var latencies, refusalLatencies []report.Millis
	for index, end := m.Workload.FindIndex(from), m.Workload.FindIndex(to); index < end; index++ {
		sent := m.findMeasuredSubmission(index)
		if sent == nil {
			continue
		}
		load.Offered++
		switch sent.Result {
		case record.ResultFinal:
			load.Final++
			latencies = append(latencies, report.Millis(sent.EndMillis))
		case record.ResultAbandoned:
			load.Abandoned++
			refusalLatencies = append(refusalLatencies, report.Millis(sent.EndMillis))
		default:
			latencies = append(latencies, report.Infinite)
		}
	}
	load.Latency, load.RefusalLatency = traffic.ComputeDistribution(latencies), traffic.ComputeDistribution(refusalLatencies)
	seconds := (to - from).Seconds()
	load.Throughput = m.measureThroughput(from, to)
	blockTimes, previous := selectTimes(m.blockTimes, from, to), from
	load.BlockRate = roundFigure(float64(len(blockTimes)) / seconds)
	for _, at := range blockTimes {
		load.LongestGap, previous = max(load.LongestGap, report.ToMillis(at-previous)), at
	}
	load.LongestGap = max(load.LongestGap, report.ToMillis(to-previous))
	load.Mean, load.Max = aggregateResources(m.resources, from, to)
	return load
}

// listFaultPeriods lists each distinct period of a fault, and each distinct start of an attacker.
func (c *checker) listFaultPeriods() {
	addPeriod := func(label string, from, to time.Duration) {
		period := report.FaultPeriod{Label: label, FromSeconds: from.Seconds(), ToSeconds: min(to, c.Plan.Duration).Seconds()}
		if !slices.Contains(c.report.Faults, period) {
			c.report.Faults = append(c.report.Faults, period)
		}
	}
	for _, node := range c.Plan.Nodes {
		if node.Group.IsHostile() {
			addPeriod(fmt.Sprintf("attack by %d %s", node.Group.Count, node.Group.Name), node.AttackStart, c.Plan.Duration)
		}
	}
	for _, outage := range c.Plan.Outages {
		addPeriod(outage.Fault.String(), outage.Start, outage.End)
	}
	for _, slowLink := range c.Plan.SlowLinks {
		addPeriod(slowLink.Fault.String(), slowLink.Start, slowLink.End)
	}
	for _, partition := range c.Plan.Partitions {
		addPeriod(partition.Fault.String(), partition.Start, partition.End)
	}
	for _, apiLoad := range c.Plan.APILoads {
		addPeriod(apiLoad.Fault.String(), apiLoad.Start, apiLoad.End)
	}
}
