package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

func TestStreamingKeepsPromisesUnderFaultsAndAttacks(t *testing.T) {
	t.Parallel()
	var joinedCount uint64
	RunSeeds(0, 16, 2, func(seed uint64) *Scenario { return GenerateStreamingScenario(seed, 4+int(seed%5)) }, func(result *Result) bool {
		if result.Violation != nil {
			t.Errorf("%v\n%s", result.Violation, result.Scenario)
		}
		joinedCount += result.JoinedPartCount
		return true
	})
	if joinedCount < 100 {
		t.Errorf("validators joined %d parts, expected at least 100", joinedCount)
	}
}

func TestOnlyAHighLoadTravelsInPartsAndOnlyOnce(t *testing.T) {
	t.Parallel()
	// With so few validators, every broadcast is direct.
	const validatorCount, duration = 6, 2 * time.Second
	for _, rate := range []int{3000, 65000} {
		result := MeasureLatency(NewLatencyScenario("national", 1, validatorCount, duration), rate, duration, Options{})
		if result.Violation != nil {
			t.Fatal(result.Violation)
		}
		submittedBytes := uint64((validatorCount - 1) * rate * transferBytes * int(measurementStart+duration-loadStart) / int(time.Second))
		partBytes, proposalBytes := result.Traffic[wire.KindPart].ByteCount, result.Traffic[wire.KindProposal].ByteCount
		if rate == 3000 && partBytes != 0 {
			t.Errorf("%d bytes of parts at %d transfers a second, expected none", partBytes, rate)
		}
		if rate != 3000 && (partBytes < submittedBytes*6/10 || partBytes+proposalBytes > submittedBytes*11/10) {
			t.Errorf("%d bytes of parts and %d of proposals for %d bytes of entries, expected over 60%% in parts and under 110%% in all",
				partBytes, proposalBytes, submittedBytes)
		}
	}
}

func TestBadPartsCostOnlyTheirLeadersTurns(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(10).addAttackers(3, "bad_parts", "part_flood").EnableStreaming()
	scenario.MinDuration = 8 * time.Second
	result := runChecked(t, scenario)
	if result.FetchedPartCount == 0 || result.JoinedPartCount < 100 || result.LongestGap > 2*time.Second {
		t.Errorf("%d parts fetched, %d joined and a finality gap of %s, expected some, at least 100 and at most 2s",
			result.FetchedPartCount, result.JoinedPartCount, result.LongestGap)
	}
}
