package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
)

// The first behavior of a random attacker must take effect. The optional ones act only on a request or on evidence.
var (
	requiredBehaviors = []string{
		"false_attestations", "both_forms", "endorsed_confirmations",
		"fork_bomb", "fork_bomb", "private_chains", "private_chains", "late_forks", "twins", "twins", "layered_bomb", "forked_proposals", "forked_proposals",
		"bad_leader", "bad_leader", "bad_leader", "stubborn_voter", "phantom_units", "bad_signatures", "request_flood", "drop_transfers",
		"mutated_units", "early_proposals",
		"backoff_reset", "evidence_flood", "signature_flood", "shard_flood", "private_proposals",
		"slow_leader", "excluding_leader", "slow_excluding_leader", "bare_quorum_leader", "late_confirmations",
		"erratic_confirmations", "deadline_leader", "stealthy_leader", "splitting_leader",
		"framing_leader", "stuffing_leader", "bloated_units", "packet_flood", "staggered_leader", "framed_relays",
	}
	optionalBehaviors = []string{"withhold_relay", "withhold_relay", "bad_catchup", "invented_tips", "forged_shards",
		"wrong_preimages", "invalid_confirmations"}
	// sharedBehaviors, leaseBehaviors and partBehaviors are added to all attackers of a scenario or to none.
	sharedBehaviors = []string{"single_unit_responses", "old_payload_requests", "padded_catchup"}
	leaseBehaviors  = []string{"lease_flood", "lease_censor"}
	partBehaviors   = []string{"leader_only_parts", "bad_parts"}
)

// maxLongEraValidators keeps large random networks affordable.
const maxLongEraValidators = 100

// GenerateAttackScenario returns the random network of seed with attackers whose
// weight is as close below the network threshold as the weights allow, or half
// of that. Of five scenarios, two also have random faults, one has
// a partition that only the attackers cross, and one has links that stall at random.
func GenerateAttackScenario(seed uint64, validatorCount int) *Scenario {
	source := generator{rand.New(rand.NewPCG(seed, 4))}
	scenario := GenerateNetwork(seed, validatorCount)
	if validatorCount > maxLongEraValidators {
		scenario.Parameters.EraRounds = min(scenario.Parameters.EraRounds, 8)
	}
	attackers := source.drawAttackers(scenario.GetWeights())
	// The attackers share a few behaviors, so that they act together.
	palette := make([]string, 1+source.IntN(3))
	for index := range palette {
		palette[index] = pickOne(source, requiredBehaviors...)
		if index == 0 {
			// Any len(requiredBehaviors) successive seeds cover every behavior.
			palette[index] = requiredBehaviors[seed%uint64(len(requiredBehaviors))]
		}
		if palette[index] == "twins" && !hasBothParities(len(scenario.GetWeights()), attackers) {
			palette[index] = "fork_bomb"
		}
	}
	start, spread := source.drawBetween(0, 1500*time.Millisecond), pickOne(source, 0, 300*time.Millisecond, time.Second)
	// The attackers with one of these behaviors share their keys.
	accomplices := map[string][]int{"layered_bomb": nil, "endorsed_confirmations": nil}
	for _, index := range attackers {
		attack := Attack{
			Behaviors: []string{pickOne(source, palette...)}, Start: start + source.drawBetween(0, spread),
			ForksPerRound: 1 + source.IntN(len(scenario.Nodes)), BombSize: pickOne(source, 1, 4, 16, 64), PayloadBytes: pickOne(source, 100, 100, 4<<10, 64<<10),
		}
		if group, sharesKeys := accomplices[attack.Behaviors[0]]; sharesKeys {
			accomplices[attack.Behaviors[0]] = append(group, index)
		}
		if source.IntN(2) == 0 {
			attack.Behaviors = append(attack.Behaviors, pickOne(source, optionalBehaviors...))
		}
		scenario.AddAttacker(index, attack)
	}
	for _, index := range attackers {
		attack := scenario.Nodes[index].Attack
		attack.Accomplices = accomplices[attack.Behaviors[0]]
		if strings.HasSuffix(attack.Behaviors[0], "_leader") {
			attack.Accomplices = attackers
		}
	}
	scenario.addSharedBehavior(attackers)
	switch source.IntN(5) {
	case 0, 1:
		scenario.AddRandomFaults()
		// An exposed attacker has no connection to reset or delay.
		scenario.Faults = slices.DeleteFunc(scenario.Faults, func(fault Fault) bool {
			return (fault.Kind == FaultReset || fault.Kind == FaultDelay) && !slices.ContainsFunc(fault.Nodes, func(index int) bool { return !slices.Contains(attackers, index) })
		})
	case 2:
		scenario.addBridgedPartition(attackers, start, source.drawBetween(200*time.Millisecond, 2500*time.Millisecond))
	case 3:
		scenario.Faults = []Fault{{
			Kind: FaultScramble, Nodes: source.Perm(len(scenario.Nodes)), Duration: start + 4*time.Second, Period: source.drawBetween(100*time.Millisecond, time.Second),
		}}
	}
	return scenario
}

// addSharedBehavior gives the attackers of one scenario in eight one of sharedBehaviors, those of another one of
// leaseBehaviors, and those of one in sixteen each paced_flood, or part_flood and one of partBehaviors in a network that streams.
func (s *Scenario) addSharedBehavior(attackers []int) {
	behaviors, isAdded := map[uint64][]string{3: leaseBehaviors, 5: {"paced_flood"}, 7: sharedBehaviors, 11: leaseBehaviors, 13: {"part_flood"}, 15: sharedBehaviors}[s.Seed%16]
	if !isAdded {
		return
	}
	var extraBehaviors []string
	if s.Seed%16 == 13 {
		s.EnableStreaming()
		extraBehaviors = []string{partBehaviors[s.Seed/16%2]}
	}
	for _, index := range attackers {
		attack := *s.Nodes[index].Attack
		attack.Behaviors = append(append(attack.Behaviors, behaviors[s.Seed/8%uint64(len(behaviors))]), extraBehaviors...)
		s.AddAttacker(index, attack)
	}
}

// hasBothParities reports whether honest validators have odd and even indexes, as behavior twins needs.
func hasBothParities(validatorCount int, attackers []int) bool {
	var isSeen [2]bool
	for index := range validatorCount {
		isSeen[index%2] = isSeen[index%2] || !slices.Contains(attackers, index)
	}
	return isSeen[0] && isSeen[1]
}

// addBridgedPartition separates the honest nodes with an odd index, which talk to
// the second core of behavior twins, from the others. The attackers reach both sides.
func (s *Scenario) addBridgedPartition(attackers []int, start, duration time.Duration) {
	fault := Fault{Kind: FaultPartition, Bridges: attackers, Start: start, Duration: duration}
	for index := 1; index < len(s.Nodes); index += 2 {
		if !slices.Contains(attackers, index) {
			fault.Nodes = append(fault.Nodes, index)
		}
	}
	if len(fault.Nodes) > 0 && len(fault.Nodes)+len(attackers) < len(s.Nodes) {
		s.Faults = append(s.Faults, fault)
	}
}

// drawAttackers returns validators that together weigh less than the network threshold, and leaves at least two honest.
func (g generator) drawAttackers(weights []chain.Weight) (attackers []int) {
	var total, hostileWeight chain.Weight
	for _, weight := range weights {
		total += weight
	}
	order := g.Perm(len(weights))
	if g.IntN(4) == 0 {
		// The attackers have adjacent indexes.
		slices.Sort(order)
	}
	limit := total * chain.Weight(chain.NetworkThreshold)
	for _, index := range order {
		if 100*(hostileWeight+weights[index]) < limit && len(attackers) < len(weights)-2 {
			attackers, hostileWeight = append(attackers, index), hostileWeight+weights[index]
		}
	}
	if g.IntN(3) == 0 {
		attackers = attackers[:(len(attackers)+1)/2]
	}
	return attackers
}

// newTestbedScenario returns a network with equal weights and the shipped
// timeouts, and a random 40/300 of its validators. A validatorCount of 0 means 60.
func newTestbedScenario(seed uint64, validatorCount int) (*Scenario, []int) {
	if validatorCount == 0 {
		validatorCount = 60
	}
	scenario := NewScenario(seed, validatorCount)
	scenario.Parameters.EraRounds, scenario.SubmitInterval = 32, 10*time.Millisecond
	scenario.Timing.MinTimeout = consensus.GetDefaultTiming().MinTimeout
	scenario.Timing.MinRound = scenario.Timing.MinTimeout / 2
	scenario.Jitter = 20 * time.Millisecond
	return scenario, rand.New(rand.NewPCG(seed, 5)).Perm(validatorCount)[:max(1, validatorCount*40/300)]
}

// GenerateHostileMix returns a network in which 40 of every 300 validators are hostile or unreliable: half of them
// run fork_bomb, a quarter lead badly and withhold as relays, and a quarter crash or have slow links.
func GenerateHostileMix(seed uint64, validatorCount int) *Scenario {
	scenario, hostile := newTestbedScenario(seed, validatorCount)
	source := generator{rand.New(rand.NewPCG(seed, 6))}
	for rank, index := range hostile {
		attack := Attack{Behaviors: []string{"fork_bomb"}, Start: time.Second, ForksPerRound: len(scenario.Nodes), PayloadBytes: 200 << 10}
		switch rank % 4 {
		case 1:
			attack.Behaviors = []string{"bad_leader", "withhold_relay"}
		case 2:
			attack.Start = source.drawBetween(time.Second, 4*time.Second)
		case 3:
			scenario.Faults = append(scenario.Faults, Fault{
				Kind: pickOne(source, FaultKill, FaultDelay), Nodes: []int{index}, Period: 200 * time.Millisecond,
				Start: source.drawBetween(time.Second, 3*time.Second), Duration: source.drawBetween(500*time.Millisecond, 2*time.Second),
			})
			continue
		}
		scenario.AddAttacker(index, attack)
	}
	return scenario
}

// GenerateDeepForks returns a network in which 40 of every 300 validators collude: half of
// them in a layered bomb, and the others in private chains, late forks and forked proposals.
func GenerateDeepForks(seed uint64, validatorCount int) *Scenario {
	scenario, hostile := newTestbedScenario(seed, validatorCount)
	bombBuilders := hostile[:(len(hostile)+1)/2]
	for rank, index := range hostile {
		attack := Attack{Behaviors: []string{"layered_bomb"}, Start: time.Second, Accomplices: bombBuilders, BombSize: 1000, PayloadBytes: 200 << 10}
		if rank >= len(bombBuilders) {
			attack.Behaviors, attack.Accomplices = []string{[]string{"private_chains", "late_forks", "forked_proposals"}[rank%3]}, nil
		}
		scenario.AddAttacker(index, attack)
	}
	return scenario
}
