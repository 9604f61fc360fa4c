package pacemaker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// transcript is one of 300 equal validators, with the shipped timing and a delay estimate of 60 ms.
type transcript struct {
	*Pacemaker
	now      time.Duration
	progress Progress
}

func newTranscript() *transcript {
	return &transcript{Pacemaker: New(Config{
		Timing: GetDefaultTiming(), Estimator: NewDelayEstimator(60 * time.Millisecond),
		TotalWeight: 300, Quorums: QuorumTable{249, 216, 207, 203, 201, 201, 201},
	})}
}

// TestTranscripts runs the files in testdata; -rewrite updates their output. The commands are:
//
//	enter [round=N] [rank=N] [leaders=N] [absent=N] [rtt=MS] [idle] [loaded] enters a round, with empty progress
//	wait for=D [PROGRESS]   follows the deadlines for D, or until the validator must sign
//	witness-step            calls RecordWitnessStep
//	large-broadcast [rank=N]   calls RecordLargeBroadcast
//	confirm [rank=N]        calls RecordExchange
//	rounds count=N [PROGRESS]   leads N rounds and prints their durations
//	samples ms=(N, ...)     adds samples and prints the timeout after each
//	return validator=N weight=N, certificate   call RecordReturn and RecordCertificate
//	recover validator=N weight=N, compete      call RecordLinkRecovery and RecordCompetingProposals
//	block for=D             lets D pass without a call, as a slow sync does
//	fail count=N            leaves N rounds at their second timeout and prints the timeout after each
//	follow count=N [PROGRESS]   confirms N rounds as early as allowed and prints their durations
//
// PROGRESS changes the fields of Progress that it names.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, newTranscript().runCommand)
	})
}

func readInteger(t *testing.T, command *datadriven.TestData, key string, value int) int {
	t.Helper()
	command.MaybeScanArgs(t, key, &value)
	return value
}

func (s *transcript) runCommand(t *testing.T, command *datadriven.TestData) string {
	s.updateProgress(t, command)
	var output strings.Builder
	switch command.Cmd {
	case "enter":
		leaderCount := readInteger(t, command, "leaders", chain.MaxLeaderCount)
		s.progress = Progress{}
		s.EnterRound(s.now, RoundStart{
			Round:       chain.Round(readInteger(t, command, "round", int(s.GetRound())+1)),
			LeaderCount: leaderCount, OwnRank: readInteger(t, command, "rank", leaderCount),
			AbsentCount: readInteger(t, command, "absent", 0), IsIdle: command.HasArg("idle"), IsLoaded: command.HasArg("loaded"),
			RoundTrip: time.Duration(readInteger(t, command, "rtt", 0)) * time.Millisecond,
		})
	case "wait":
		var duration time.Duration
		command.ScanArgs(t, "for", &duration)
		s.followDeadlines(s.now+duration, &output)
	case "witness-step":
		s.RecordWitnessStep(s.now, 0)
	case "large-broadcast":
		s.RecordLargeBroadcast(s.now, readInteger(t, command, "rank", 0))
	case "confirm":
		isLate := s.RecordExchange(s.now, readInteger(t, command, "rank", 0))
		fmt.Fprintf(&output, "late=%t timeout=%s", isLate, s.GetTimeout())
	case "rounds":
		for range readInteger(t, command, "count", 1) {
			s.EnterRound(s.now, RoundStart{Round: s.GetRound() + 1, LeaderCount: chain.MaxLeaderCount})
			s.followDeadlines(s.now+time.Hour, new(strings.Builder))
			fmt.Fprint(&output, s.now-s.GetEntryTime(), " ")
		}
	case "samples":
		var milliseconds []int
		command.ScanArgs(t, "ms", &milliseconds)
		for _, sample := range milliseconds {
			s.config.Estimator.AddSample(time.Duration(sample) * time.Millisecond)
			fmt.Fprint(&output, s.GetTimeout().Milliseconds(), " ")
		}
	case "return":
		validator, weight := readInteger(t, command, "validator", 0), readInteger(t, command, "weight", 1)
		s.RecordReturn(chain.ValidatorIndex(validator), chain.Weight(weight))
	case "recover":
		validator, weight := readInteger(t, command, "validator", 0), readInteger(t, command, "weight", 1)
		s.RecordLinkRecovery(chain.ValidatorIndex(validator), chain.Weight(weight))
	case "block":
		var duration time.Duration
		command.ScanArgs(t, "for", &duration)
		s.now += duration
	case "compete":
		s.RecordCompetingProposals()
	case "fail":
		for range readInteger(t, command, "count", 1) {
			s.followDeadlines(s.now+2*s.GetTimeout(), new(strings.Builder))
			s.enterNextRoundAsFollower()
			fmt.Fprint(&output, s.GetTimeout(), " ")
		}
	case "follow":
		for range readInteger(t, command, "count", 1) {
			s.enterNextRoundAsFollower()
			s.followDeadlines(s.GetConfirmationTime(&s.progress), new(strings.Builder))
			fmt.Fprint(&output, s.now-s.GetEntryTime(), " ")
		}
	case "certificate":
		s.RecordCertificate(s.GetRound())
	default:
		command.Fatalf(t, "unknown command %q", command.Cmd)
	}
	return strings.TrimSpace(output.String())
}

func (s *transcript) enterNextRoundAsFollower() {
	s.EnterRound(s.now, RoundStart{
		Round: s.GetRound() + 1, LeaderCount: chain.MaxLeaderCount, OwnRank: chain.MaxLeaderCount,
	})
}

func (s *transcript) updateProgress(t *testing.T, command *datadriven.TestData) {
	progress, units := &s.progress, &s.progress.Units
	for key, weight := range map[string]*chain.Weight{
		"arrived": &units.Arrived, "expected": &units.Expected, "active": &units.Active,
		"previous": &units.Previous, "repeated": &units.Repeated, "witnesses": &progress.Witnesses.Arrived,
	} {
		*weight = chain.Weight(readInteger(t, command, key, int(*weight)))
	}
	for _, tally := range []*Tally{units, &progress.Witnesses} {
		tally.Expected = max(units.Expected, units.Arrived)
		tally.Active = max(units.Active, units.Expected)
	}
	for key, flag := range map[string]*bool{
		"orphans-head": &units.OrphansHead, "needs-witnesses": &progress.NeedsWitnessStep,
		"nothing-to-order": &progress.IsIdle, "unreachable": &progress.HasLeaderFailed,
		"ended": &progress.HasRoundEnded, "uncertified": &progress.HasUncertifiedSummit,
		"aligned": &progress.IsQuorumAligned,
	} {
		command.MaybeScanArgs(t, key, flag)
	}
}

// followDeadlines prints each action with the time since the round began.
func (s *transcript) followDeadlines(end time.Duration, output *strings.Builder) {
	for {
		duty := s.AdvanceRound(s.now, &s.progress)
		if duty.Action != ActionWait || s.now == end {
			fmt.Fprintf(output, "%s: %s (attempt %d, %d collectors, %s)\n", s.now-s.GetEntryTime(), duty.Action,
				s.GetAttempt(), CountCollectors(s.start.LeaderCount, s.GetAttempt()), s.GetStep())
		}
		switch {
		case duty.Action >= ActionBeginWitnessStep || (duty.Action == ActionWait && s.now == end):
			return
		case duty.Action == ActionWait:
			s.now = min(duty.Deadline, end)
		}
	}
}
