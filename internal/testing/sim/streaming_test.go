package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica"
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

func TestLeaderCitesNoPartThatOnlyItHolds(t *testing.T) {
	t.Parallel()
	const attackerCount = 2
	scenario := newLongEraScenario(7).addAttackers(attackerCount, "leader_only_parts").EnableStreaming()
	scenario.MinDuration = 8 * time.Second
	withheld, withheldCount, citedCount := map[chain.Hash]bool{}, 0, 0
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, receiver *node, message []byte) bool {
			switch _, decoded, _ := wire.Decode(r.network, message); decoded := decoded.(type) {
			case *wire.Part:
				// An honest disseminator can later build the same part.
				leader, _ := sender.replica.GetCore().FindFirstLeader(decoded.Round)
				if hash := chain.HashPayload(decoded.Payload); sender.isHonest() || int(leader) == int(receiver.id) {
					withheld[hash] = !sender.isHonest() && r.now > 2*attackStart
					if withheld[hash] {
						withheldCount++
					}
				}
			case *wire.Proposal:
				if sender.isHonest() && slices.ContainsFunc(decoded.PartHashes, func(hash chain.Hash) bool { return withheld[hash] }) {
					citedCount++
				}
			}
			return false
		}
	}
	if result := runChecked(t, scenario); withheldCount < 5 || citedCount != 0 || result.JoinedPartCount < 100 {
		t.Errorf("%d parts reached only a leader, %d honest proposals cited one, and %d parts were joined, expected at least 5, none and at least 100",
			withheldCount, citedCount, result.JoinedPartCount)
	}
}

// Each era begins with a backlog that exceeds the limit on a part.
func TestBacklogDoesNotStarveTheParts(t *testing.T) {
	t.Parallel()
	const duration, maxP99 = 2 * time.Second, 550 * time.Millisecond
	scenario := NewLatencyScenario("national", 1, 8, duration)
	scenario.Parameters.EraRounds = 16
	result := MeasureLatency(scenario, 65000, duration, Options{})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	if p99 := result.SummarizeWindow(0, duration).P99; p99 > maxP99 || result.JoinedPartCount < 500 {
		t.Errorf("the p99 is %s with %d joined parts, expected at most %s with at least 500", p99, result.JoinedPartCount, maxP99)
	}
}

func TestBurstDoesNotQueuePartsOnANarrowLink(t *testing.T) {
	t.Parallel()
	const burstDuration, upgradeTime, duration, maxQueueTime = 5 * time.Second, 12 * time.Second, 40 * time.Second, 2 * time.Second
	scenario := NewLatencyScenario("national", 1, 6, duration)
	scenario.Burst, scenario.Timing.MinRound = Burst{Start: measurementStart, Duration: burstDuration, Factor: 60}, 70*time.Millisecond
	scenario.Nodes[0].SlowLink = &SlowLink{Delay: 100 * time.Millisecond, MbitPerSecond: 20}
	// A validator with a fault is no entry node.
	scenario.Faults = []Fault{{Kind: FaultDelay, Nodes: []int{0}, Duration: time.Millisecond, Period: time.Millisecond}}
	var queueTime time.Duration
	var lag chain.Height
	scenario.script = func(r *run) {
		r.runAt(measurementStart+burstDuration, func() {
			queueTime, lag = r.nodes[0].slowDownlinkFreeAt-r.now, r.nodes[1].store.GetLastCommit().Height-r.nodes[0].store.GetLastCommit().Height
		})
		r.runAt(upgradeTime, func() { r.nodes[0].spec.SlowLink = nil })
	}
	result := MeasureLatency(scenario, 1000, duration, Options{})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	if state := result.Nodes[0].Status.State; lag < 20 || queueTime > maxQueueTime || state != replica.StateVoting {
		t.Errorf("after the burst the validator lacks %d blocks and its link has a queue of %s, and it ends as %s, expected at least 20, at most %s and voting",
			lag, queueTime, state, maxQueueTime)
	}
}
