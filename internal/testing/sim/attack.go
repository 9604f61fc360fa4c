package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/testing/adversary"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// Attack describes one attacker from package adversary.
type Attack struct {
	// Behaviors are names from adversary.ListBehaviors. The run does not end
	// before the first of them has taken effect on at least one attacker.
	Behaviors []string
	// Start is the virtual time until which the validator is honest.
	Start time.Duration
	// Accomplices lists the validators whose keys it holds and that it does not attack.
	Accomplices []int
	// ForksPerRound is the rate of fork_bomb per forkInterval. BombSize is the size of layered_bomb and late_forks.
	ForksPerRound, BombSize int
	// PayloadBytes is the size of a stuffed payload.
	PayloadBytes int
	// IsOptional lets the run end without an effect, since a change may remove the attacker first.
	IsOptional bool
}

// forkInterval is the round length of fork_bomb.
const forkInterval = 200 * time.Millisecond

// maxTurnWait limits the wait for the attack of a leader that the honest validators skip.
const maxTurnWait = 30 * time.Second

// equivocatingBehaviors take effect when an honest node holds evidence against the attacker.
var equivocatingBehaviors = []string{"fork_bomb", "private_chains", "late_forks", "twins", "forked_proposals", "private_proposals", "both_forms"}

// attackRecord counts what an attacker did, across its restarts.
type attackRecord struct{ attackStats adversary.Stats }

// attackBehavior adapts an attacker to Behavior.
type attackBehavior struct{ *adversary.Attacker }

func (b attackBehavior) WrapProcess(inner transport.Process) transport.Process {
	return b.Attacker.WrapProcess(inner)
}

// AddAttacker makes validator index run attack. The network does not count as healed before attack.Start.
func (s *Scenario) AddAttacker(index int, attack Attack) {
	s.MinDuration = max(s.MinDuration, attack.Start)
	s.Nodes[index].Attack = &attack
	s.Nodes[index].NewBehavior = func(environment Environment) Behavior {
		subject, accomplices := environment.node, map[chain.ValidatorIndex]chain.Signer{}
		for _, accomplice := range attack.Accomplices {
			accomplices[chain.ValidatorIndex(accomplice)] = testkit.NewSigner(accomplice)
		}
		attacker, err := adversary.New(adversary.Config{
			Network: environment.Network, Index: environment.Index, Signer: environment.Signer, Verifier: environment.Verifier, Seed: environment.Seed,
			Behaviors: attack.Behaviors, Accomplices: accomplices, Stats: &subject.attackStats,
			IsStarted:     func(time.Duration) bool { return subject.run.now >= attack.Start },
			ForksPerRound: attack.ForksPerRound, RoundInterval: forkInterval, BombSize: attack.BombSize,
			StuffPayload: func(application.Payload) application.Payload {
				return testkit.NewPayload(strings.Repeat("x", attack.PayloadBytes))
			},
			InflatePayload: func(_ application.Payload, maxBytes int) application.Payload {
				name := fmt.Sprintf("inflated-%d-%d", index, subject.run.now)
				return testkit.NewPayload(testkit.PadEntry(name, maxBytes-binary.MaxVarintLen32))
			},
			ForgePayload: func(application.Payload) application.Payload { return testkit.NewPayload(testkit.ForgedPrefix) },
		})
		if err != nil {
			panic(err)
		}
		return attackBehavior{attacker}
	}
}

// isKnownEquivocator reports whether an honest node holds evidence against validator.
func (r *run) isKnownEquivocator(validator *node) bool {
	return slices.ContainsFunc(r.nodes, func(other *node) bool {
		return other.isHonest() && slices.Contains(other.knownEvidence, chain.ValidatorIndex(validator.key))
	})
}

// hasTakenEffect reports whether behavior has taken effect on at least one attacker.
func (r *run) hasTakenEffect(behavior string) bool {
	return slices.ContainsFunc(r.nodes, func(subject *node) bool {
		return subject.attackStats.GetActionCount(behavior) > 0 && (!slices.Contains(equivocatingBehaviors, behavior) || r.isKnownEquivocator(subject))
	})
}

// findAttackObstacle names a required attack that has not taken effect yet, or returns "".
func (r *run) findAttackObstacle() string {
	for _, subject := range r.nodes {
		if subject.spec.Attack == nil || subject.spec.Attack.IsOptional {
			continue
		}
		behavior := subject.spec.Attack.Behaviors[0]
		needsTurn := strings.HasSuffix(behavior, "_leader") || strings.HasSuffix(behavior, "_proposals") || behavior == "framed_relays" || behavior == "bad_parts"
		if needsTurn && r.now > r.heal.time+maxTurnWait && r.isSkippedAsLeader(subject) {
			continue
		}
		if !r.hasTakenEffect(behavior) || (behavior == "fork_bomb" && !r.isKnownEquivocator(subject)) {
			return fmt.Sprintf("behavior %s of validator %d has not taken effect", behavior, subject.id)
		}
	}
	return ""
}

// isSkippedAsLeader reports whether an honest validator has subject as demoted or inactive.
func (r *run) isSkippedAsLeader(subject *node) bool {
	return slices.ContainsFunc(r.nodes, func(other *node) bool {
		if !other.isHonest() || !other.isRunning() || other.state != replica.StateVoting {
			return false
		}
		view := other.replica.GetCore().GetValidatorView(chain.ValidatorIndex(subject.id))
		return view.IsSuspended || !view.IsActive
	})
}

// countAttacks adds each behavior that took effect to Result.FaultCounts, under its name.
func (r *run) countAttacks() {
	for _, behavior := range adversary.ListBehaviors() {
		if r.hasTakenEffect(behavior) {
			r.result.FaultCounts[FaultKind(behavior)] = 1
		}
	}
}
