package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestLargeProposalsKeepOneSpareShard(t *testing.T) {
	testutil.RequireLongTests(t)
	const validatorCount, rate, duration, minLargeBytes = 72, 20000, 2 * time.Second, 128 << 10
	for name, configure := range map[string]func(*scenarioBuilder){
		"three sites":       func(b *scenarioBuilder) { b.assignSites([][]int{{}, {20}, {70, 55}}) },
		"a fifth is paused": func(b *scenarioBuilder) { b.addFault(FaultPause, 63, -measurementStart/2, time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			builder := newScenarioBuilder(1, validatorCount, duration)
			configure(builder)
			var largeCount, thinCount, datagramCount int
			builder.script = func(r *run) {
				r.dropsDatagram = func(*node, *node) bool {
					if r.now >= measurementStart {
						datagramCount++
					}
					return false
				}
				r.dropsMessage = func(_, _ *node, message []byte) bool {
					if message[0] != wire.KindShard || r.now < measurementStart {
						return false
					}
					if shard, err := broadcast.DecodeShard(r.network, message); err == nil && shard.DataLength >= minLargeBytes {
						if largeCount++; shard.TotalShards == shard.DataShards+1 {
							thinCount++
						}
					}
					return false
				}
			}
			if result := MeasureLatency(builder.Scenario, rate, duration, Options{}); result.Violation != nil {
				t.Fatal(result.Violation)
			}
			if largeCount < 1000 || 2*thinCount < largeCount || datagramCount < largeCount {
				t.Errorf("%d shards of large proposals, %d of codes with one spare shard, and %d datagrams; expected at least 1000, half of them, and as many",
					largeCount, thinCount, datagramCount)
			}
		})
	}
}

func TestLostDatagramsLeaveShortGapsWithASmallMargin(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const validatorCount, duration, maxGap = 64, 3 * time.Second, 2 * time.Second
	for _, lossInterval := range []int{1, 7, 30} {
		builder := newScenarioBuilder(1, validatorCount, duration)
		builder.addFault(FaultPause, 85, -measurementStart/2, time.Minute)
		count, lostCount := 0, 0
		builder.script = func(r *run) {
			r.dropsDatagram = func(*node, *node) bool {
				if count++; r.now < measurementStart || count%lossInterval != 0 {
					return false
				}
				lostCount++
				return true
			}
		}
		result := MeasureLatency(builder.Scenario, 100, duration, Options{})
		t.Logf("one in %d: lost %d datagrams, height %d, longest gap %s", lossInterval, lostCount, result.Height, result.LongestGap)
		if result.Violation != nil || lostCount < 20 || result.LongestGap > maxGap {
			t.Errorf("one in %d: violation %v, and the longest gap is %s with %d lost datagrams, expected at most %s with at least 20",
				lossInterval, result.Violation, result.LongestGap, lostCount, maxGap)
		}
	}
}

// A node without rules version 3 disconnects the sender of a shard with packed groups.
func TestShardsHavePackedGroupsOnlyFromRulesVersion3(t *testing.T) {
	t.Parallel()
	const validatorCount, rate, duration = 20, 8000, time.Second
	for rules, expectedVersion := range map[chain.RulesVersion]byte{chain.RulesVersion2: 3, chain.RulesVersion3: 4} {
		builder := newScenarioBuilder(1, validatorCount, duration)
		builder.assignSites([][]int{{}, {70}})
		builder.Parameters.Rules, builder.AnnouncedRules = rules, rules
		var highestVersion byte
		builder.script = func(r *run) {
			r.dropsMessage = func(_, _ *node, message []byte) bool {
				if message[0] == wire.KindShard {
					highestVersion = max(highestVersion, message[1])
				}
				return false
			}
		}
		if result := MeasureLatency(builder.Scenario, rate, duration, Options{}); result.Violation != nil || highestVersion != expectedVersion {
			t.Errorf("rules version %d: violation %v and shards up to version %d, expected version %d", rules, result.Violation, highestVersion, expectedVersion)
		}
	}
}

// Such a node stops at the start of the era that activates the version, and still decodes the shards of that era.
func TestShardsHaveNoPackedGroupsInTheEraOfTheActivation(t *testing.T) {
	t.Parallel()
	const validatorCount, rate, duration = 20, 8000, 4 * time.Second
	builder := newScenarioBuilder(1, validatorCount, duration)
	builder.assignSites([][]int{{}, {70}})
	builder.Parameters.Rules, builder.Parameters.EraRounds = chain.RulesVersion2, 8
	// highestVersions is indexed by the rules version of the previous era.
	var highestVersions [chain.LatestRulesVersion + 1]byte
	builder.script = func(r *run) {
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			if message[0] != wire.KindShard {
				return false
			}
			if start := sender.getDAG().Start; start.Rules == chain.RulesVersion3 && start.Era == broadcast.ReadEra(message) {
				highestVersions[start.Block.Rules] = max(highestVersions[start.Block.Rules], message[1])
			}
			return false
		}
	}
	result := MeasureLatency(builder.Scenario, rate, duration, Options{})
	if first, later := highestVersions[chain.RulesVersion2], highestVersions[chain.RulesVersion3]; result.Violation != nil || first != 3 || later != 4 {
		t.Errorf("violation %v, and shards up to version %d in the first era and %d later, expected 3 and 4", result.Violation, first, later)
	}
}

func TestFirstRoundsOfAnEraTakeDatagrams(t *testing.T) {
	t.Parallel()
	const validatorCount, duration = 64, time.Second
	builder := newScenarioBuilder(1, validatorCount, duration)
	builder.Parameters.EraRounds = 8
	var shardCount, datagramCount int
	builder.script = func(r *run) {
		isLaterShard := false
		r.dropsMessage = func(_, _ *node, message []byte) bool {
			if isLaterShard = message[0] == wire.KindShard && broadcast.ReadEra(message) != 0; isLaterShard {
				shardCount++
			}
			return false
		}
		// It follows dropsMessage for the same message.
		r.dropsDatagram = func(*node, *node) bool {
			if isLaterShard {
				datagramCount++
			}
			return false
		}
	}
	result := MeasureLatency(builder.Scenario, 3000, duration, Options{})
	if result.Violation != nil || result.Era < 3 || shardCount < 1000 || 100*datagramCount < 98*shardCount {
		t.Errorf("violation %v in era %d, and %d of %d shards after era 0 were datagrams; expected at least era 3 and 98%% of 1000",
			result.Violation, result.Era, datagramCount, shardCount)
	}
}
