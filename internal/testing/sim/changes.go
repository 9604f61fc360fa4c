package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/chain/membership/membershiptest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

const (
	// changeRetryInterval is the time between two submissions of a change that is not applied yet.
	changeRetryInterval = 250 * time.Millisecond
	// simulatedChurnPeriodSeconds lets a run of a minute have many changes.
	simulatedChurnPeriodSeconds = 1
)

// Change is one membership change. It is submitted from Start on, once the changes before it are applied or skipped.
// It is skipped if its nodes are in no state for it, or if the honest validators that keep their keys and
// their data would be no quorum, or the attackers would reach the network threshold.
type Change struct {
	Start time.Duration
	Kind  membership.Kind
	// Nodes are the machines that it concerns. An operator's change concerns one.
	Nodes []int
	// Value is a weight, or that of the parameter Name.
	Name  string
	Value uint64
}

// AddJoiner adds an observer that a Change can add to the set, and returns its index.
func (s *Scenario) AddJoiner() int {
	spec := s.Nodes[0]
	spec.Weight, spec.NewBehavior, spec.Attack = 0, nil, nil
	s.Nodes = append(s.Nodes, spec)
	return len(s.Nodes) - 1
}

// AddChange appends a change, and makes the churn limit allow it.
func (s *Scenario) AddChange(change Change) {
	s.Parameters.ChurnPercent, s.Parameters.ChurnPeriodSeconds = 100, simulatedChurnPeriodSeconds
	s.Changes = append(s.Changes, change)
}

// changeRecord is the progress through Scenario.Changes.
type changeRecord struct {
	finishedChangeCount int
	// pendingChange is the signed form of the next change in pendingEpoch, or nil.
	pendingChange *membership.Change
	pendingEpoch  chain.Epoch
	// finalRefusal is nil unless a node has excluded pendingChange for good.
	finalRefusal error
}

// createKey gives the node the key that it uses once the chain has it. An observer's first key is that key too.
func (n *node) createKey() chain.PublicKey {
	last := n.signers[len(n.signers)-1].PublicKey
	if _, found := n.run.latest.Validators.FindIndex(last); !found && !membership.GetState(n.run.latest).IsRetired(last) {
		return last
	}
	key := membershiptest.DeriveKey(fmt.Sprint("node ", n.id), len(n.signers))
	n.signers, n.run.keyHolders[key] = append(n.signers, &testkit.Signer{PublicKey: key}), n
	return key
}

// findMember returns the index that one of the node's keys has in the latest epoch.
func (n *node) findMember() (index int, found bool) {
	index = slices.IndexFunc(n.run.latest.Validators.Keys, func(key chain.PublicKey) bool { return n.run.keyHolders[key] == n })
	return index, index >= 0
}

// buildChange returns nil if a node of change is in no state for it.
func (r *run) buildChange(change Change) *membership.Change {
	state := membership.GetState(r.latest)
	var actions []membership.Action
	if len(change.Nodes) == 0 {
		actions = append(actions, membership.Action{Kind: change.Kind, Name: change.Name, Value: change.Value})
	}
	for _, machine := range change.Nodes {
		subject := r.nodes[machine]
		index, isMember := subject.findMember()
		action := membership.Action{Kind: change.Kind, Name: membershiptest.GetName(machine)}
		switch {
		case isMember == (change.Kind == membership.AddValidator):
			return nil
		case change.Kind == membership.RotateKey:
			return membershiptest.BuildRotation(state, index, subject.createKey())
		case change.Kind == membership.Leave:
			return membershiptest.BuildLeave(state, index)
		case change.Kind == membership.AddValidator:
			action = membershiptest.BuildAddition(action.Name, subject.createKey(), chain.Weight(change.Value))
		case change.Kind == membership.ReinstateValidator:
			action.Key = subject.createKey()
		case change.Kind == membership.SetWeight:
			action.Weight = chain.Weight(change.Value)
		}
		actions = append(actions, action)
	}
	return membershiptest.BuildChange(state, actions...)
}

// keepsQuorum reports whether the set after change meets the assumptions of the liveness promise. The validators that are honest,
// lose no data and keep their keys are a quorum, and the attackers, exposed or not, stay below the network threshold.
// It computes the weights itself, so that the run also tests the nodes' check of a change.
func (r *run) keepsQuorum(change *membership.Change) bool {
	state := membership.GetState(r.latest)
	_, err := state.Apply([]*membership.Change{change}, membershiptest.BuildContext(state, testkit.StartTime.Add(r.now+time.Hour)))
	if refusal, found := errors.AsType[*membership.Refusal](err); found && refusal.Cause != membership.CauseNoActiveQuorum {
		return false
	}
	members := map[string]membership.Member{}
	for _, member := range state.Members {
		members[member.Name] = member
	}
	for _, action := range change.Actions {
		member := members[action.Name]
		members[action.Name] = membership.Member{Key: cmp.Or(action.Key, member.Key), Weight: cmp.Or(action.Weight, member.Weight)}
		if action.Kind == membership.RemoveValidator || action.Kind == membership.Leave {
			delete(members, action.Name)
		}
	}
	var totalWeight, reliableWeight, hostileWeight chain.Weight
	for _, member := range members {
		if member.Weight == 0 {
			continue
		}
		totalWeight += member.Weight
		holder := r.keyHolders[member.Key]
		_, keepsKey := r.latest.Validators.FindIndex(member.Key)
		losesData := slices.ContainsFunc(r.scenario.Faults, func(fault Fault) bool { return fault.losesData() && slices.Contains(fault.Nodes, int(holder.id)) })
		if keepsKey && !holder.isHonest() {
			hostileWeight += member.Weight
		} else if keepsKey && !losesData {
			reliableWeight += member.Weight
		}
	}
	return 3*reliableWeight > 2*totalWeight && 100*hostileWeight < chain.Weight(chain.NetworkThreshold)*totalWeight
}

// advanceChanges submits the next change to a random honest node, until all are applied or skipped.
func (r *run) advanceChanges() {
	if r.pendingChange != nil && r.latest.Epoch > r.pendingEpoch {
		if r.finalRefusal != nil && r.scenario.script == nil {
			r.recordViolation(CheckRefusal, "a change has applied after the error: %v", r.finalRefusal)
		}
		r.result.FaultCounts[FaultKind(r.scenario.Changes[r.finishedChangeCount].Kind)]++
		r.pendingChange, r.finishedChangeCount = nil, r.finishedChangeCount+1
	}
	if r.finishedChangeCount == len(r.scenario.Changes) {
		return
	}
	r.scheduleAction(r.now+changeRetryInterval, r.advanceChanges)
	next := r.scenario.Changes[r.finishedChangeCount]
	if r.now < next.Start {
		return
	}
	if r.pendingChange == nil {
		r.pendingChange, r.pendingEpoch, r.finalRefusal = r.buildChange(next), r.latest.Epoch, nil
		if r.pendingChange == nil || !r.keepsQuorum(r.pendingChange) {
			r.pendingChange, r.finishedChangeCount = nil, r.finishedChangeCount+1
			return
		}
	}
	if entry := r.nodes[r.random.IntN(len(r.nodes))]; entry.isHonest() && entry.isRunning() && entry.pauseCount == 0 {
		err := entry.replica.SubmitChange(entry.getLocalTime(), r.pendingChange)
		entry.logger.Info("simulator: submitted a change", "kind", next.Kind, "nodes", next.Nodes, "refusal", err)
		entry.scheduleBatchEnd()
		refusal, found := errors.AsType[*membership.Refusal](err)
		// A refusal as replayed may be about this very change.
		if found && refusal.IsFinal() && refusal.Cause != membership.CauseReplayed {
			r.finalRefusal = refusal
		}
		// A banned validator can neither rotate its key nor leave.
		if found && refusal.Cause == membership.CauseConflict &&
			entry.view.Epoch == r.latest.Epoch && !r.nodes[next.Nodes[0]].isHonest() {
			r.pendingChange, r.finishedChangeCount = nil, r.finishedChangeCount+1
		}
	}
}

var randomChangeKinds = []membership.Kind{
	membership.AddValidator, membership.AddValidator, membership.RemoveValidator, membership.SetWeight, membership.RotateKey,
	membership.RotateKey, membership.Leave, membership.ReinstateValidator, membership.SetParameter,
}

// GenerateChanges returns a random network whose validator set changes during random faults. For
// every second seed, some validators attack, and come back with new keys.
func GenerateChanges(seed uint64, validatorCount int) *Scenario {
	source := generator{rand.New(rand.NewPCG(seed, 11))}
	scenario := GenerateNetwork(seed, validatorCount)
	scenario.Parameters.Rules, scenario.Parameters.EraRounds = chain.LatestRulesVersion, pickOne[chain.Round](source, 4, 8, 8, 24)
	weights := scenario.GetWeights()
	for range source.IntN(3) {
		scenario.AddJoiner()
	}
	var attackers []int
	if seed%2 == 1 {
		attackers = source.drawAttackers(weights)
		for _, index := range attackers {
			behavior := pickOne(source, "fork_bomb", "twins", "forked_proposals", "late_confirmations")
			scenario.AddAttacker(index, Attack{Behaviors: []string{behavior}, ForksPerRound: 2, Start: source.drawBetween(0, 3*time.Second), IsOptional: true})
		}
	}
	for range 2 + source.IntN(7) {
		change := Change{Start: source.drawBetween(0, 3*time.Second), Kind: pickOne(source, randomChangeKinds...), Nodes: []int{source.IntN(len(scenario.Nodes))}}
		change.Value = uint64(pickOne(source, weights...))
		switch {
		case change.Kind == membership.SetParameter:
			change.Nodes, change.Name, change.Value = nil, "era_rounds", pickOne[uint64](source, 4, 6, 20)
		case change.Kind == membership.AddValidator && source.IntN(4) != 0:
			change.Nodes[0] = len(scenario.Nodes) - 1 - source.IntN(2)
		case len(attackers) != 0 && source.IntN(2) == 0:
			change.Nodes[0] = pickOne(source, attackers...)
		}
		scenario.AddChange(change)
	}
	scenario.AddRandomFaults()
	return scenario
}
