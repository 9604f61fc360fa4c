package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// GenerateChangesWithHomes returns the scenario of GenerateChanges with standbys, moved and offline homes,
// observers that begin with an empty disk, and up to two tiers of observers with upstreams.
func GenerateChangesWithHomes(seed uint64, validatorCount int) *Scenario {
	source, scenario := generator{rand.New(rand.NewPCG(seed, 12))}, GenerateChanges(seed, validatorCount)
	// The machines that the changes concern come first, and may come repeatedly.
	var machines []int
	for _, change := range scenario.Changes {
		machines = append(machines, change.Nodes...)
	}
	machines = slices.DeleteFunc(append(machines, source.Perm(len(scenario.Nodes))...), func(index int) bool { return scenario.Nodes[index].NewBehavior != nil })
	drawMachine := func() int { return machines[source.IntN(1+source.IntN(len(machines)))] }
	var drawn []int
	for range source.IntN(4) {
		if machine := drawMachine(); !slices.Contains(drawn, machine) {
			drawn = append(drawn, machine)
			source.addHomeFaults(scenario, machine)
		}
	}
	for range source.IntN(3) {
		var observer int
		switch first, second := drawMachine(), drawMachine(); source.IntN(4) {
		case 0:
			observer = scenario.AddJoiner()
		case 1:
			observer = scenario.AddDownstream(scenario.AddDownstream(first))
		default:
			observer = scenario.AddDownstream(slices.Compact([]int{first, second})...)
		}
		if kind := pickOne(source, "", FaultKill, FaultWipeDisk); kind != "" {
			scenario.Faults = append(scenario.Faults, source.drawOutage(kind, observer))
		}
	}
	if source.IntN(8) == 0 {
		// The rest may change the set meanwhile, and the check of a long isolation applies after the last change.
		partition := source.drawOutage(FaultPartition, drawMachine())
		partition.Duration += noQuorumTime
		scenario.Faults = append(scenario.Faults, partition)
	}
	return scenario
}

// drawOutage returns a fault that can outlast several changes.
func (g generator) drawOutage(kind FaultKind, machine int) Fault {
	return Fault{Kind: kind, Nodes: []int{machine}, Start: g.drawBetween(0, 5*time.Second), Duration: g.drawBetween(time.Second, 12*time.Second)}
}

// addHomeFaults gives machine a standby, moves its home or stops it. A confirmed move excludes a standby and a loss of data.
func (g generator) addHomeFaults(scenario *Scenario, machine int) {
	losesData := slices.ContainsFunc(scenario.Faults, func(fault Fault) bool { return fault.losesData() && slices.Contains(fault.Nodes, machine) })
	switch choice := g.IntN(4); {
	case choice == 0 && !losesData:
		scenario.Faults = append(scenario.Faults, g.drawOutage(FaultMoveHome, machine))
	case choice <= 1:
		scenario.Faults = append(scenario.Faults, g.drawOutage(FaultKill, machine))
	default:
		standby := scenario.AddSecondHome(machine)
		scenario.Nodes[standby].TakesOver = g.IntN(4) == 0
		scenario.Faults = append(scenario.Faults, Fault{Kind: FaultRunRecovered, Nodes: []int{standby}, Start: g.drawBetween(0, 5*time.Second)})
		if kind := pickOne(g, "", FaultKill, FaultPowerLoss, FaultPause); kind != "" {
			scenario.Faults = append(scenario.Faults, g.drawOutage(kind, machine))
		}
	}
}
