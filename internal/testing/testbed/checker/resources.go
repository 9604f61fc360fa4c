package checker

import (
	"sort"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/report"
)

type sample struct {
	at    time.Duration
	value float64
}

// series is a sampled quantity, in ascending order of time.
type series []sample

func (s series) countSamples(until time.Duration) int {
	return sort.Search(len(s), func(index int) bool { return s[index].at > until })
}

// getPeak returns the highest value of a gauge in (from, to], or the latest earlier value.
func (s series) getPeak(from, to time.Duration) (peak float64) {
	end := s.countSamples(to)
	for _, sample := range s[max(0, min(s.countSamples(from), end-1)):end] {
		peak = max(peak, sample.value)
	}
	return roundFigure(peak)
}

// getRate returns the growth per second of a total, interpolated linearly between samples.
func (s series) getRate(from, to time.Duration) float64 {
	if len(s) == 0 {
		return 0
	}
	from, to = max(from, s[0].at), min(to, s[len(s)-1].at)
	if to <= from {
		return 0
	}
	interpolate := func(at time.Duration) float64 {
		count := s.countSamples(at)
		if count == len(s) {
			return s[count-1].value
		}
		before, after := s[count-1], s[count]
		return before.value + (after.value-before.value)*float64(at-before.at)/float64(after.at-before.at)
	}
	return roundFigure((interpolate(to) - interpolate(from)) / (to - from).Seconds())
}

// removeResets turns the totals of successive processes into one total.
func (s series) removeResets() {
	var previous, offset float64
	for index := range s {
		if s[index].value < previous {
			offset += previous
		}
		previous = s[index].value
		s[index].value += offset
	}
}

type resourceSeries struct {
	cpuSeconds, rssMiB, diskMiB, sentMbit, receivedMbit, majorFaults, diskReadMiB series
}

func newResourceSeries(node *nodeRecord) (r resourceSeries) {
	for _, usage := range node.usage {
		r.cpuSeconds = append(r.cpuSeconds, sample{usage.At, usage.CPUTime.Seconds()})
		r.rssMiB = append(r.rssMiB, sample{usage.At, toMiB(usage.RSSBytes)})
		r.majorFaults = append(r.majorFaults, sample{usage.At, float64(usage.MajorFaultCount)})
		r.diskReadMiB = append(r.diskReadMiB, sample{usage.At, float64(usage.DiskReadBytes) / (1 << 20)})
		if usage.DiskBytes != 0 {
			r.diskMiB = append(r.diskMiB, sample{usage.At, toMiB(usage.DiskBytes)})
		}
	}
	for _, metrics := range node.metrics {
		r.sentMbit = append(r.sentMbit, sample{metrics.At, float64(metrics.SentBytes) / megabitBytes})
		r.receivedMbit = append(r.receivedMbit, sample{metrics.At, float64(metrics.ReceivedBytes) / megabitBytes})
	}
	r.cpuSeconds.removeResets()
	r.majorFaults.removeResets()
	r.diskReadMiB.removeResets()
	r.sentMbit.removeResets()
	r.receivedMbit.removeResets()
	return r
}

func (r *resourceSeries) measurePeriod(from, to time.Duration) report.Resources {
	return report.Resources{
		CPUCores: r.cpuSeconds.getRate(from, to), RSSMiB: r.rssMiB.getPeak(from, to), DiskMiB: r.diskMiB.getPeak(from, to),
		SentMbit: r.sentMbit.getRate(from, to), ReceivedMbit: r.receivedMbit.getRate(from, to),
		MajorFaults: r.majorFaults.getRate(from, to), DiskReadMiB: r.diskReadMiB.getRate(from, to),
	}
}

func listFields(r *report.Resources) [7]*float64 {
	return [...]*float64{&r.CPUCores, &r.RSSMiB, &r.DiskMiB, &r.SentMbit, &r.ReceivedMbit, &r.MajorFaults, &r.DiskReadMiB}
}

func aggregateResources(nodes []resourceSeries, from, to time.Duration) (mean, peak report.Resources) {
	meanFields, peakFields := listFields(&mean), listFields(&peak)
	for index := range nodes {
		resources := nodes[index].measurePeriod(from, to)
		for field, value := range listFields(&resources) {
			*meanFields[field] += *value / float64(len(nodes))
			*peakFields[field] = max(*peakFields[field], *value)
		}
	}
	for _, field := range meanFields {
		*field = roundFigure(*field)
	}
	return mean, peak
}
