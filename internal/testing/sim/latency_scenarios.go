package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
)

// referenceValidatorCount is the network size for which the group sizes below are stated.
const referenceValidatorCount = 300

// latencyScenarios models the testbed's scenarios of the same names. uneven is fork-bomb on
// cores that differ twofold and stall, which gives it the tail of real machines.
var latencyScenarios = map[string]func(*scenarioBuilder){
	"steady":       func(*scenarioBuilder) {},
	"fork-bomb":    (*scenarioBuilder).addHostileMix,
	"outage":       (*scenarioBuilder).addOutage,
	"slow-leaders": func(b *scenarioBuilder) { b.addAttackers(40, 0, 0, slowLeaderBehaviors...) },
	"partition":    func(b *scenarioBuilder) { b.addFault(FaultPartition, 150, b.duration/3, b.duration/3) },
	"deep-forks": func(b *scenarioBuilder) {
		for _, behavior := range []string{"private_chains", "late_forks", "forked_proposals"} {
			b.addAttackers(13, 0, b.duration/2, behavior)
		}
	},
	"private-proposals": func(b *scenarioBuilder) { b.addAttackers(40, 0, 0, "private_proposals") },
	"signature-flood":   func(b *scenarioBuilder) { b.addAttackers(40, 0, 0, "signature_flood") },
	"request-flood":     func(b *scenarioBuilder) { b.addAttackers(40, 0, 0, "request_flood") },
	"burst": func(b *scenarioBuilder) {
		b.Burst = Burst{Start: measurementStart + b.duration/3, Duration: b.duration / 3, Factor: 5}
		b.addHostileMix()
	},
	"dense": func(b *scenarioBuilder) {
		b.Costs.NodesPerCore *= 2
		b.addHostileMix()
	},
	"uneven": func(b *scenarioBuilder) {
		b.Costs.MaxSlowdownPercent, b.Costs.MaxStolenPercent, b.SendsTopUps = 100, 30, true
		b.addHostileMix()
	},
	"national": func(b *scenarioBuilder) {
		b.Costs.NodesPerCore, b.Parameters.MaxPayloadBytes = 1, chain.MaxPayloadLimit
		b.addHostileMix()
	},
	"wide-area": func(b *scenarioBuilder) {
		b.assignSites([][]int{{}, {60}, {70, 110}, {80, 100, 110}})
		b.addHostileMix()
	},
	"three-sites": func(b *scenarioBuilder) {
		b.assignSites([][]int{{}, {20}, {70, 55}})
		b.addHostileMix()
	},
	"worldwide": (*scenarioBuilder).addWorldwideMix,
	"worldwide-mtu-1500": func(b *scenarioBuilder) {
		b.addWorldwideMix()
		b.InitialWindowBytes = internetWindowBytes
	},
}

// These are TCP's initial windows at the testbed's MTU of 60,000 and at one of 1,500.
const testbedWindowBytes, internetWindowBytes = 56 << 10, 10 * 1448

var slowLeaderBehaviors = []string{"slow_excluding_leader", "late_confirmations", "bare_quorum_leader"}

// ListLatencyScenarios returns the names that NewLatencyScenario accepts, sorted.
func ListLatencyScenarios() []string { return slices.Sorted(maps.Keys(latencyScenarios)) }

// scenarioBuilder assigns random validators to groups whose sizes scale with the network.
type scenarioBuilder struct {
	*Scenario
	duration   time.Duration
	unassigned []int
}

// NewLatencyScenario returns the scenario for MeasureLatency with a name from ListLatencyScenarios.
// It has the shipped parameters and timing, and the testbed's costs.
func NewLatencyScenario(name string, seed uint64, validatorCount int, duration time.Duration) *Scenario {
	builder := newScenarioBuilder(seed, validatorCount, duration)
	latencyScenarios[name](builder)
	return builder.Scenario
}

// ReplaceBehaviors gives all attackers of the scenario other behaviors.
func (s *Scenario) ReplaceBehaviors(behaviors []string) {
	for _, spec := range s.Nodes {
		if spec.Attack != nil {
			spec.Attack.Behaviors = behaviors
		}
	}
}

func newScenarioBuilder(seed uint64, validatorCount int, duration time.Duration) *scenarioBuilder {
	scenario := NewScenario(seed, validatorCount)
	scenario.Parameters, scenario.Timing = chain.GetDefaultParameters(), consensus.GetDefaultTiming()
	scenario.Parameters.SnapshotInterval = 64
	scenario.Costs, scenario.Jitter = GetTestbedCosts(), time.Millisecond
	for index := range scenario.Nodes {
		spec := &scenario.Nodes[index]
		spec.Latency, spec.Bandwidth, spec.DiskCap = 500*time.Microsecond, 100<<20, smallDiskCap
	}
	return &scenarioBuilder{scenario, duration, rand.New(rand.NewPCG(seed, 5)).Perm(validatorCount)}
}

// takeGroup returns unassigned validators, referenceSize of every referenceValidatorCount.
func (b *scenarioBuilder) takeGroup(referenceSize int) []int {
	size := referenceSize * len(b.Nodes) / referenceValidatorCount
	group := b.unassigned[:size]
	b.unassigned = b.unassigned[size:]
	return group
}

// addAttackers adds colluders that start one after another within stagger from start.
func (b *scenarioBuilder) addAttackers(referenceSize int, start, stagger time.Duration, behaviors ...string) {
	group := b.takeGroup(referenceSize)
	for rank, index := range group {
		b.AddAttacker(index, Attack{
			Behaviors: behaviors, Accomplices: group, ForksPerRound: len(b.Nodes), PayloadBytes: 630 << 10,
			Start: measurementStart + start + stagger*time.Duration(rank)/time.Duration(len(group)),
		})
		b.Nodes[index].Bandwidth = 1 << 30
	}
}

func (b *scenarioBuilder) addFault(kind FaultKind, referenceSize int, start, duration time.Duration) {
	if group := b.takeGroup(referenceSize); len(group) != 0 {
		b.Faults = append(b.Faults, Fault{
			Kind: kind, Nodes: group, Start: measurementStart + start, Duration: duration,
			Period: 200 * time.Millisecond,
		})
	}
}

func (b *scenarioBuilder) addHostileMix() {
	b.addAttackers(10, 0, 0, "fork_bomb")
	b.addAttackers(10, b.duration/15, b.duration*9/10, "fork_bomb")
	b.addAttackers(10, 0, 0, "bad_leader", "withhold_relay")
	b.addFault(FaultKill, 5, b.duration/4, b.duration/6)
	b.addFault(FaultDelay, 5, 0, b.duration)
}

func (b *scenarioBuilder) addWorldwideMix() {
	b.assignSites([][]int{
		{}, {65}, {115, 175}, {70, 120, 175}, {90, 145, 205, 25}, {190, 220, 300, 125, 120},
		{150, 100, 260, 205, 225, 130}, {200, 140, 310, 255, 250, 150, 105},
	})
	b.addHostileMix()
}

// addOutage has its onsets at the starts of the second and the fourth of six windows, and the return at that of the
// last.
func (b *scenarioBuilder) addOutage() {
	b.addAttackers(20, b.duration/6, 0, "fork_bomb")
	b.addFault(FaultPause, 20, b.duration/6, b.duration*4/6)
	b.addFault(FaultPause, 50, b.duration/2, b.duration/3)
}

// assignSites spreads the validators over sites. Row i has the round trips, in milliseconds,
// between site i and the sites before it.
func (b *scenarioBuilder) assignSites(roundTrips [][]int) {
	b.SiteDelays, b.InitialWindowBytes, b.SendsTopUps = make([][]time.Duration, len(roundTrips)), testbedWindowBytes, true
	for site, row := range roundTrips {
		b.SiteDelays[site] = make([]time.Duration, len(roundTrips))
		for other, milliseconds := range row {
			delay := time.Duration(milliseconds) * time.Millisecond / 2
			b.SiteDelays[site][other], b.SiteDelays[other][site] = delay, delay
		}
	}
	for index := range b.Nodes {
		b.Nodes[index].Site = index * len(roundTrips) / len(b.Nodes)
	}
}
