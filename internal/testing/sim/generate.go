package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
)

// A node with smallDiskCap prunes everything that it may.
const smallDiskCap, largeDiskCap = 1, 1 << 30

// generator draws the parts of a scenario.
type generator struct{ *rand.Rand }

func pickOne[T any](source generator, options ...T) T { return options[source.IntN(len(options))] }

func (g generator) drawBetween(low, high time.Duration) time.Duration {
	return (low + time.Duration(g.Int64N(int64(high-low)+1))).Round(time.Millisecond)
}

// GenerateScenario returns the random scenario of seed, with its faults. A
// validatorCount of 0 draws one from 4 to 40.
func GenerateScenario(seed uint64, validatorCount int) *Scenario {
	scenario := GenerateNetwork(seed, validatorCount)
	scenario.AddRandomFaults()
	return scenario
}

// GenerateScramble returns the random network of seed with links that stall at random for about as long as
// a leader timeout. Validators then disagree on which proposals arrived, and blocks with many votes are orphaned.
func GenerateScramble(seed uint64, validatorCount int) *Scenario {
	source := generator{rand.New(rand.NewPCG(seed, 7))}
	if validatorCount == 0 {
		validatorCount = 4 + source.IntN(4)
	}
	scenario := GenerateNetwork(seed, validatorCount)
	scenario.EraChanges = 1
	scenario.Faults = []Fault{{
		Kind: FaultScramble, Nodes: source.Perm(len(scenario.Nodes)), Duration: 30 * time.Second, Period: source.drawBetween(100*time.Millisecond, time.Second),
	}}
	if source.IntN(4) == 0 {
		scenario.AddRandomFaults()
	}
	return scenario
}

// GenerateSplitVotes returns the scenario of GenerateScramble without its other faults, and with
// attackers that sign invalid confirmations. Only while honest votes are split can one late vote
// change the majority block of a proposal.
func GenerateSplitVotes(seed uint64, validatorCount int) *Scenario {
	scenario := GenerateScramble(seed, validatorCount)
	scenario.Faults = scenario.Faults[:1]
	for _, index := range (generator{rand.New(rand.NewPCG(seed, 4))}).drawAttackers(scenario.GetWeights()) {
		scenario.AddAttacker(index, Attack{Behaviors: []string{"invalid_confirmations"}})
	}
	return scenario
}

// GenerateNetwork returns the scenario of GenerateScenario without faults, so
// that the caller can add attackers and then call AddRandomFaults.
func GenerateNetwork(seed uint64, validatorCount int) *Scenario {
	source := generator{rand.New(rand.NewPCG(seed, 2))}
	// Small networks are cheap and reach the rare interleavings sooner.
	drawnCount := 4 + source.IntN(pickOne(source, 1, 2, 4, 4, 4, 4, 4, 7, 7, 7, 7, 7, 13, 13, 13, 37))
	if validatorCount == 0 {
		validatorCount = drawnCount
	}
	scenario := NewScenario(seed, validatorCount)
	scenario.Parameters.EraRounds = pickOne[chain.Round](source, 4, 6, 8, 8, 12, 24)
	scenario.Parameters.Window = pickOne[uint32](source, 3, 4, 6, 6, 6, 6, 6, 6, 6, 6)
	scenario.Parameters.SnapshotInterval = pickOne[chain.Height](source, 4, 8, 16)
	if source.IntN(4) != 0 {
		scenario.Timing = consensus.GetDefaultTiming()
	}
	scenario.Costs = GetTestbedCosts()
	scenario.Costs.NodesPerCore = pickOne(source, 1, scenario.Costs.NodesPerCore)
	scenario.Jitter = pickOne(source, 0, 2*time.Millisecond, 10*time.Millisecond, 40*time.Millisecond)
	scenario.SubmitInterval = pickOne(source, 0, 50*time.Millisecond, 200*time.Millisecond, time.Second)
	source.drawWeights(scenario.Nodes)
	if source.IntN(4) == 0 {
		observer := scenario.Nodes[0]
		observer.Weight = 0
		scenario.Nodes = append(scenario.Nodes, observer)
	}
	maxLatency := pickOne(source, time.Millisecond, 5*time.Millisecond, 30*time.Millisecond)
	prunes := source.IntN(2) == 0
	for index := range scenario.Nodes {
		spec := &scenario.Nodes[index]
		spec.Latency = source.drawBetween(0, maxLatency) + 100*time.Microsecond
		spec.Bandwidth = pickOne[int64](source, 2<<20, 13<<20, 100<<20)
		spec.Threshold = pickOne[chain.Percent](source, 1, 10, 33, 33, 33, 33, 50, 66)
		if prunes {
			spec.DiskCap = smallDiskCap
		}
	}
	if source.IntN(8) == 0 {
		scenario.Nodes[source.IntN(len(scenario.Nodes))].IsArchive = true
	}
	scenario.MaxJobDelay = pickOne(source, 0, 200*time.Microsecond, 3*time.Millisecond)
	if source.IntN(8) == 0 {
		// The first era change then activates the next rules version.
		scenario.Parameters.Rules = chain.RulesVersion0
	}
	return scenario
}

func (g generator) drawWeights(validators []NodeSpec) {
	shape := g.IntN(10)
	var total chain.Weight
	for index := range validators {
		switch {
		case shape < 4:
		case shape < 7:
			validators[index].Weight = 1 + chain.Weight(g.IntN(10))
		default:
			validators[index].Weight = 1000 / chain.Weight(1+g.IntN(len(validators)))
		}
		total += validators[index].Weight
	}
	if shape == 9 && g.IntN(2) == 0 {
		// One validator holds a quorum alone.
		validators[g.IntN(len(validators))].Weight = 2 * total
	}
}

var randomFaultKinds = []FaultKind{
	FaultPartition, FaultPartition, FaultCutInbound, FaultCutOutbound, FaultDropInbound, FaultDropOutbound, FaultFlap, FaultReset, FaultDelay,
	FaultPause, FaultKill, FaultPowerLoss, FaultPowerLoss, FaultCrashAtOperation, FaultCrashAtOperation, FaultKillAtOperation, FaultDiskError,
	FaultWipeDisk, FaultWipeLog, FaultWipeBlocks, FaultWipeLedger, FaultRestoreDisk, FaultDiskFull, FaultDamageLog,
	FaultTruncateLog,
}

// AddRandomFaults appends the fault schedule of the scenario's seed. The
// attackers and the validators that lose data together stay under a third of the
// weight, because the protocol promises nothing beyond that.
func (s *Scenario) AddRandomFaults() {
	source := generator{rand.New(rand.NewPCG(s.Seed, 3))}
	var total, lostWeight chain.Weight
	isLost := make([]bool, len(s.Nodes))
	for index, spec := range s.Nodes {
		total += spec.Weight
		if spec.NewBehavior != nil {
			isLost[index], lostWeight = true, lostWeight+spec.Weight
		}
	}
	horizon := source.drawBetween(time.Second, 4*time.Second)
	for range 1 + source.IntN(5) {
		fault := Fault{
			Kind: pickOne(source, randomFaultKinds...), Nodes: source.drawNodes(len(s.Nodes)), Start: source.drawBetween(0, horizon),
			Duration: source.drawBetween(time.Millisecond, pickOne(source, 100*time.Millisecond, time.Second, time.Second, 2*time.Second, 5*time.Second)),
		}
		switch fault.Kind {
		case FaultFlap, FaultReset, FaultDelay:
			fault.Period = source.drawBetween(50*time.Millisecond, time.Second)
		case FaultPowerLoss, FaultKill:
			if source.IntN(3) == 0 {
				fault.Nodes = source.Perm(len(s.Nodes))
			}
		case FaultCrashAtOperation, FaultKillAtOperation, FaultDiskError, FaultDiskFull:
			fault.Operation = 1 + source.IntN(24)
			fault.Nodes = slices.DeleteFunc(fault.Nodes, func(index int) bool { return s.Nodes[index].NewBehavior != nil })
		case FaultWipeDisk, FaultWipeLog, FaultWipeBlocks, FaultWipeLedger, FaultRestoreDisk, FaultDamageLog, FaultTruncateLog:
			fault.Nodes = slices.DeleteFunc(fault.Nodes, func(index int) bool {
				if weight := lostWeight + s.Nodes[index].Weight; !isLost[index] && 3*weight < total {
					isLost[index], lostWeight = true, weight
				}
				return !isLost[index] || s.Nodes[index].NewBehavior != nil
			})
		}
		if fault.Kind == FaultPartition && source.IntN(16) == 0 {
			fault.Duration += noQuorumTime
		}
		if len(fault.Nodes) == 0 {
			continue
		}
		slices.Sort(fault.Nodes)
		s.Faults = append(s.Faults, fault)
		if first := fault.Nodes[0]; source.IntN(6) == 0 && s.Nodes[first].NewBehavior == nil {
			// This crash hits the recovery or the catch-up that follows the fault.
			s.Faults = append(s.Faults, Fault{
				Kind: pickOne(source, FaultCrashAtOperation, FaultKillAtOperation), Nodes: []int{first},
				Start: fault.Start + fault.Duration, Duration: 100 * time.Millisecond, Operation: 1 + source.IntN(40),
			})
		}
	}
}

// drawNodes returns one node, about a third of them, or any proper subset.
func (g generator) drawNodes(nodeCount int) []int {
	return g.Perm(nodeCount)[:pickOne(g, 1, max(1, (nodeCount-1)/3), 1+g.IntN(nodeCount-1))]
}
