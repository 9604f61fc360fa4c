package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// GenerateStandbys returns the random network of seed at two sites, with a standby of most validators at the other site.
// The link between the sites fails once or twice, and meanwhile validators restart or lose their homes. The lost homes
// stay under a third of the weight, because a stalled chain moves no lease.
func GenerateStandbys(seed uint64, validatorCount int) *Scenario {
	source := generator{rand.New(rand.NewPCG(seed, 11))}
	if validatorCount == 0 {
		validatorCount = 4 + source.IntN(4)
	}
	scenario := GenerateNetwork(seed, validatorCount)
	scenario.Parameters.EraRounds, scenario.EraChanges = pickOne[chain.Round](source, 8, 24, 40, 64), 1
	validators, firstSiteCount := source.Perm(validatorCount), 1+source.IntN(validatorCount-1)
	firstSite := slices.Clone(validators[:firstSiteCount])
	for position, validator := range validators {
		if position != 0 && source.IntN(5) == 0 {
			continue
		}
		standby := scenario.AddSecondHome(validator)
		scenario.Faults = append(scenario.Faults, Fault{Kind: FaultRunStandby, Nodes: []int{standby}, Start: source.drawBetween(0, time.Second)})
		if position >= firstSiteCount {
			firstSite = append(firstSite, standby)
		}
	}
	slices.Sort(firstSite)
	var totalWeight, lostWeight chain.Weight
	for _, weight := range scenario.GetWeights() {
		totalWeight += weight
	}
	start := source.drawBetween(4*time.Second, 7*time.Second)
	for range 1 + source.IntN(2) {
		partition := Fault{Kind: FaultPartition, Nodes: firstSite, Start: start, Duration: source.drawBetween(time.Second, 12*time.Second)}
		validator := source.IntN(validatorCount)
		fault := Fault{
			Kind: pickOne(source, FaultKill, FaultPowerLoss), Nodes: []int{validator},
			Start: start + source.drawBetween(0, partition.Duration), Duration: source.drawBetween(time.Millisecond, 2*time.Second),
		}
		if weight := lostWeight + scenario.Nodes[validator].Weight; 3*weight < totalWeight && source.IntN(3) != 0 {
			lostWeight, fault.Kind = weight, pickOne(source, FaultWipeDisk, FaultWipeLog)
		}
		scenario.Faults = append(scenario.Faults, partition, fault)
		start += partition.Duration + source.drawBetween(100*time.Millisecond, 4*time.Second)
	}
	return scenario
}
