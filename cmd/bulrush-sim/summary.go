package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/sim"
)

// listedSeedCount is the length of each list of slow seeds.
const listedSeedCount = 8

// resumption describes one passed run.
type resumption struct {
	seed       uint64
	roundCount int
	duration   time.Duration
}

func (r resumption) String() string {
	return fmt.Sprintf("%d:%d/%.1fs", r.seed, r.roundCount, r.duration.Seconds())
}

// insertSlowest returns the listedSeedCount runs of slowest and added with the highest keys.
func insertSlowest(slowest []resumption, added resumption, getKey func(resumption) int64) []resumption {
	slowest = append(slowest, added)
	slices.SortFunc(slowest, func(first, second resumption) int {
		return cmp.Or(cmp.Compare(getKey(second), getKey(first)), cmp.Compare(first.seed, second.seed))
	})
	return slowest[:min(len(slowest), listedSeedCount)]
}

// summary shows what a range of seeds has covered.
type summary struct {
	startTime              time.Time
	runCount, failureCount int
	failures               map[sim.Check]int
	faults                 map[sim.FaultKind]int
	events                 map[string]uint64
	// resumeRounds counts the passed runs by the rounds from their heal to the next final block.
	resumeRounds [sim.MaxResumeRounds + 1]int
	// resumeSeconds counts them by the whole seconds.
	resumeSeconds  [sim.MaxResumeTime/time.Second + 1]int
	maxResumeTime  time.Duration
	maxStoredForks int
	longestGap     time.Duration

	slowestByRounds, slowestByTime []resumption
}

func newSummary() *summary {
	return &summary{startTime: time.Now(), failures: map[sim.Check]int{}, faults: map[sim.FaultKind]int{}, events: map[string]uint64{}}
}

func (s *summary) addResult(result *sim.Result) {
	s.runCount++
	if result.Violation != nil {
		s.failureCount++
		s.failures[result.Violation.Check]++
		return
	}
	for kind, count := range result.FaultCounts {
		s.faults[kind] += count
	}
	for name, count := range map[string]uint64{
		"rounds": uint64(result.RoundCount), "eras": uint64(result.Era), "entries": uint64(result.EntryCount),
		"catch_ups": result.CatchUpCount, "stalls": result.StallCount, "penalties": uint64(result.PenaltyCount),
		"tip_collections": result.TipCollectionCount, "window_collections": result.WindowCollectionCount,
		"detected_rollbacks": uint64(result.DetectedRollbackCount), "long_isolations": uint64(result.LongIsolationCount),
	} {
		s.events[name] += count
	}
	resumed := resumption{result.Scenario.Seed, result.ResumeRounds, result.ResumeTime}
	s.slowestByRounds = insertSlowest(s.slowestByRounds, resumed, func(r resumption) int64 { return int64(r.roundCount) })
	s.slowestByTime = insertSlowest(s.slowestByTime, resumed, func(r resumption) int64 { return int64(r.duration) })
	s.longestGap = max(s.longestGap, result.LongestGap)
	s.resumeRounds[result.ResumeRounds]++
	s.resumeSeconds[result.ResumeTime/time.Second]++
	s.maxResumeTime, s.maxStoredForks = max(s.maxResumeTime, result.ResumeTime), max(s.maxStoredForks, result.MaxStoredForks)
}

func (s *summary) writeTo(output io.Writer) {
	fmt.Fprintf(output, "%d runs in %s, %d failed %v\n", s.runCount, time.Since(s.startTime).Round(time.Millisecond), s.failureCount, s.failures)
	fmt.Fprintf(output, "faults: %v\nevents: %v\n", s.faults, s.events)
	fmt.Fprintf(output, "runs by rounds to resume, from 0: %v; by seconds: %v; longest time to resume: %s; longest finality gap: %s; most stored forks: %d\n",
		s.resumeRounds, s.resumeSeconds, s.maxResumeTime.Round(time.Millisecond), s.longestGap.Round(time.Millisecond), s.maxStoredForks)
	fmt.Fprintf(output, "slowest seeds by rounds: %v\nslowest seeds by time: %v\n", s.slowestByRounds, s.slowestByTime)
}
