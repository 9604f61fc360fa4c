package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const day = 24 * time.Hour

// timeRecord has the extremes of the final blocks' times, relative to the true time at which each became final.
type timeRecord struct {
	maxLead, lastLead time.Duration
	// maxProposedLead is the greatest lead of any proposed block.
	maxProposedLead time.Duration
}

// recordBlockTimes sets the script of s.
func (s *Scenario) recordBlockTimes() *timeRecord {
	record := &timeRecord{maxLead: -2 * day, maxProposedLead: -2 * day}
	s.script = func(r *run) {
		getLead := func(blockTime chain.Timestamp) time.Duration { return blockTime.Sub(testkit.StartTime.Add(r.now)) }
		var height chain.Height
		r.dropsMessage = func(_, _ *node, message []byte) bool {
			if proposal := r.decodeProposal(message); proposal != nil && proposal.GetUnit().Block != nil {
				record.maxProposedLead = max(record.maxProposedLead, getLead(proposal.GetUnit().Block.Time))
			}
			for commit, found := r.commits[height+1]; found; commit, found = r.commits[height+1] {
				height, record.lastLead = height+1, getLead(commit.Time)
				record.maxLead = max(record.maxLead, record.lastLead)
			}
			return false
		}
	}
	return record
}

func TestWrongClocksNeverStopFinality(t *testing.T) {
	t.Parallel()
	const validatorCount = 15
	for _, wrongCount := range []int{2, 6, validatorCount} {
		for _, clockError := range []time.Duration{-day, day} {
			t.Run(fmt.Sprintf("%d clocks wrong by %s", wrongCount, clockError), func(t *testing.T) {
				scenario := newLongEraScenario(validatorCount)
				scenario.EraChanges = 3
				for index := range wrongCount {
					scenario.Nodes[index].ClockError = clockError
				}
				record := scenario.recordBlockTimes()
				runChecked(t, scenario)
				if clockError > 0 && record.maxProposedLead < day/2 {
					t.Errorf("no leader proposed a time ahead by %s", clockError)
				}
				if 3*wrongCount < validatorCount && (record.maxLead > consensus.MaxClockLead || record.lastLead < -5*time.Second) {
					t.Errorf("block times lead by up to %s and at last by %s, expected them to follow the true time", record.maxLead, record.lastLead)
				}
			})
		}
	}
}

func TestBareQuorumWithASlowClockKeepsItsRounds(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(10)
	scenario.Parameters.EraRounds, scenario.MinDuration = 64, 17*time.Second
	scenario.Nodes[0].ClockError = -time.Minute
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: listIndexes(7, 3), Start: 2 * time.Second, Duration: 15 * time.Second}}
	result := runChecked(t, scenario)
	requireFault(t, result, FaultKill)
	if interval := result.Duration / time.Duration(result.Height); interval > 150*time.Millisecond || result.LongestGap > time.Second {
		t.Errorf("a block took %s on average and %s at most, expected up to 150ms and 1s", interval, result.LongestGap)
	}
}

// Honest witnesses and backup proposals cite the rejected proposal, which must not make it acceptable to a late validator.
func TestHostileLeadersCannotAdvanceTheTime(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	proposedCount := 0
	for seed := range uint64(30) {
		scenario := NewScenario(seed, 7)
		for index := range 2 {
			scenario.markByzantine(index)
			scenario.Nodes[index].ClockError = day
		}
		scenario.Faults = []Fault{{Kind: FaultScramble, Nodes: listIndexes(0, 7), Duration: 20 * time.Second, Period: 300 * time.Millisecond}}
		record := scenario.recordBlockTimes()
		requireFault(t, runChecked(t, scenario), FaultScramble)
		if record.maxLead > consensus.MaxClockLead {
			t.Errorf("seed %d: a final block's time leads by %s", seed, record.maxLead)
		}
		if record.maxProposedLead > day/2 {
			proposedCount++
		}
	}
	if proposedCount < 10 {
		t.Errorf("hostile leaders proposed a future time in %d runs, expected at least 10", proposedCount)
	}
}

func TestTimeCatchesUpAfterAStall(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 4)
	scenario.Faults = []Fault{{Kind: FaultPartition, Nodes: []int{0, 1}, Start: 2 * time.Second, Duration: 2 * time.Minute}}
	record := scenario.recordBlockTimes()
	requireFault(t, runChecked(t, scenario), FaultPartition)
	if record.lastLead < -2*time.Second {
		t.Errorf("the last block's time leads by %s, expected the true time", record.lastLead)
	}
}

// Scrambled links make validators see the votes of all fast clocks before they confirm.
func TestFastClocksOfUnderHalfTheWeightBarelyAdvanceTheTime(t *testing.T) {
	t.Parallel()
	for _, clockError := range []time.Duration{consensus.MaxVotedClockLead + 2*time.Second, day} {
		for seed := range uint64(4) {
			scenario := NewScenario(seed, 7)
			for index := range 3 {
				scenario.Nodes[index].ClockError = clockError
			}
			scenario.Faults = []Fault{{Kind: FaultScramble, Nodes: listIndexes(0, 7), Duration: 10 * time.Second, Period: 300 * time.Millisecond}}
			record := scenario.recordBlockTimes()
			requireFault(t, runChecked(t, scenario), FaultScramble)
			if record.maxLead > consensus.MaxVotedClockLead || record.maxProposedLead <= consensus.MaxVotedClockLead {
				t.Errorf("seed %d: final times lead by up to %s and proposed ones by %s, expected only the latter above %s",
					seed, record.maxLead, record.maxProposedLead, consensus.MaxVotedClockLead)
			}
		}
	}
}

// A fast majority cannot be distinguished from a slow minority after a stall (journal/decisions/block-time.md).
func TestLimitFastClocksOfAMajorityAdvanceTheTime(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "validators have no other source of time than their clocks", func() error {
		scenario := newLongEraScenario(7)
		for index := range 4 {
			scenario.Nodes[index].ClockError = day
		}
		record := scenario.recordBlockTimes()
		if runChecked(t, scenario); record.lastLead > consensus.MaxVotedClockLead {
			return fmt.Errorf("the last block's time leads by %s", record.lastLead)
		}
		return nil
	})
}

func TestSlowClockAndAnAbsentValidatorDoNotStopTheTime(t *testing.T) {
	t.Parallel()
	const duration = 40 * time.Second
	scenario := NewScenario(1, 4)
	scenario.Parameters.EraRounds, scenario.EraChanges, scenario.StopsAtHeal = 256, 0, true
	scenario.Nodes[0].ClockError = -day
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{3}, Start: secondEraTime, Duration: duration}}
	var lag time.Duration
	scenario.script = func(r *run) {
		r.runAt(duration, func() { lag = r.nodes[1].getWallTime().ToTime().Sub(r.nodes[1].store.GetLastCommit().Time.ToTime()) })
	}
	if requireFault(t, runChecked(t, scenario), FaultKill); lag <= 0 || lag > 10*time.Second {
		t.Errorf("the time of the last block lags by %s, expected at most 10s", lag)
	}
}
