package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// GenerateFailover returns the random network of seed with wrong clocks, second homes, restored copies, pauses and
// power losses. The keys with a second home or a restored copy stay under a third of the weight, because a stalled
// chain moves no lease. It runs no disk image beside its original, which docs/threat-model.md lists as a limit.
func GenerateFailover(seed uint64, validatorCount int) *Scenario {
	source := generator{rand.New(rand.NewPCG(seed, 8))}
	if validatorCount == 0 {
		validatorCount = 4 + source.IntN(pickOne(source, 1, 4, 4, 7))
	}
	scenario := GenerateNetwork(seed, validatorCount)
	scenario.Parameters.EraRounds, scenario.EraChanges = pickOne[chain.Round](source, 6, 8, 24, 40, 64), 1
	var totalWeight, movedWeight chain.Weight
	for _, weight := range scenario.GetWeights() {
		totalWeight += weight
	}
	// everyNode lists the machines that run throughout.
	everyNode, horizon := source.Perm(len(scenario.Nodes)), source.drawBetween(time.Second, 8*time.Second)
	for _, validator := range source.Perm(validatorCount)[:1+source.IntN(3)%validatorCount] {
		if weight := movedWeight + scenario.Nodes[validator].Weight; 3*weight < totalWeight {
			movedWeight, everyNode = weight, append(everyNode, source.addSecondHomeFaults(scenario, validator, horizon)...)
		}
	}
	slices.Sort(everyNode)
	for range 1 + source.IntN(3) {
		fault := Fault{
			Kind:  pickOne(source, FaultPowerLoss, FaultPowerLoss, FaultKill, FaultPause, FaultPartition, FaultCrashAtOperation),
			Start: source.drawBetween(0, 2*horizon), Duration: source.drawBetween(time.Millisecond, pickOne(source, time.Second, 6*time.Second)),
			Operation: 1 + source.IntN(24), Nodes: everyNode,
		}
		if fault.Kind != FaultPowerLoss || source.IntN(4) == 0 {
			fault.Nodes = source.drawNodes(validatorCount)
		}
		scenario.Faults = append(scenario.Faults, fault)
	}
	source.drawClockErrors(scenario.Nodes)
	return scenario
}

// addSecondHomeFaults returns the machine that it has added, if that keeps running.
func (g generator) addSecondHomeFaults(scenario *Scenario, validator int, horizon time.Duration) (standbys []int) {
	fault := Fault{
		Kind: pickOne(g, FaultRunStandby, FaultRunStandby, FaultRunCopy, FaultRunCopy, FaultRestoreDisk), Nodes: []int{validator},
		Start: g.drawBetween(0, horizon), Duration: g.drawBetween(100*time.Millisecond, pickOne(g, 2*time.Second, 20*time.Second)),
	}
	if fault.Kind != FaultRestoreDisk {
		fault.Nodes = []int{scenario.AddSecondHome(validator)}
	}
	// An outage of over 32 rounds makes the second home take over.
	scenario.Faults = append(scenario.Faults, fault, Fault{
		Kind: pickOne(g, FaultKill, FaultPowerLoss, FaultPause, FaultPause, FaultPartition, FaultCutOutbound), Nodes: []int{validator},
		Start: fault.Start + g.drawBetween(0, 3*time.Second), Duration: g.drawBetween(100*time.Millisecond, pickOne(g, 3*time.Second, 16*time.Second)),
	})
	if fault.Kind == FaultRunStandby {
		return fault.Nodes
	}
	return nil
}

// drawClockErrors leaves the clocks right, or makes some or all of them wrong by up to a day.
func (g generator) drawClockErrors(nodes []NodeSpec) {
	maxError := pickOne(g, 0, 0, 50*time.Millisecond, 500*time.Millisecond, 24*time.Hour)
	for _, index := range g.Perm(len(nodes))[:pickOne(g, 1, len(nodes)/3, len(nodes))] {
		nodes[index].ClockError = g.drawBetween(-maxError, maxError)
	}
}
