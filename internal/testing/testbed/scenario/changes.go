package scenario

import (
	"cmp"
	"slices"
)

// These kinds change the membership of Fault.Group. The chain must apply each within Fault.Duration.
const (
	// FaultReinstate waits until the group is banned, and gives it new keys. A hostile group attacks again, unless this is its last.
	FaultReinstate FaultKind = "reinstate"
	// FaultRotateKey makes each operator rotate its key.
	FaultRotateKey FaultKind = "rotate_key"
	// FaultLeave makes each operator leave. The nodes continue as observers.
	FaultLeave FaultKind = "leave"
	// FaultJoin adds a group that has left, with new keys. If it is the first change of its group, the genesis omits
	// that group, which must be the last one, and its nodes are observers until then.
	FaultJoin FaultKind = "join"
)

// changeChurnPercent and changeChurnPeriodSeconds fit the changes of weeks into one run.
const changeChurnPercent, changeChurnPeriodSeconds = 34, 1

// IsChange reports whether f changes the validator set.
func (f *Fault) IsChange() bool {
	return slices.Contains([]FaultKind{FaultReinstate, FaultRotateKey, FaultLeave, FaultJoin}, f.Kind)
}

// Change is one change of the validator set.
type Change struct {
	Interval
	Nodes []int
	// KeyGeneration counts the new keys that Nodes have got, this change included.
	KeyGeneration int
}

// HasChanges reports whether the scenario changes the validator set, and so needs governance keys.
func (s *Scenario) HasChanges() bool {
	return slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.IsChange() })
}

// ListChanges returns the changes in ascending order of time.
func (p *Plan) ListChanges() (changes []Change) {
	for index := range p.Faults {
		if fault := &p.Faults[index]; fault.IsChange() {
			changes = append(changes, Change{Interval: Interval{Fault: fault, Start: fault.At, End: fault.At + fault.Duration}, Nodes: p.selectTargets(fault, nil)})
		}
	}
	slices.SortStableFunc(changes, func(first, second Change) int { return cmp.Compare(first.Start, second.Start) })
	generations := map[string]int{}
	for index := range changes {
		fault := changes[index].Fault
		generation, hasChanged := generations[fault.Group]
		if fault.Kind != FaultLeave && (fault.Kind != FaultJoin || hasChanged) {
			generation++
		}
		generations[fault.Group], changes[index].KeyGeneration = generation, generation
	}
	return changes
}

// IsInGenesis reports whether the genesis lists the members of group, which it does unless their first change is FaultJoin.
func (s *Scenario) IsInGenesis(group *Group) bool {
	var first *Fault
	for index := range s.Faults {
		if fault := &s.Faults[index]; fault.IsChange() && fault.Group == group.Name && (first == nil || fault.At < first.At) {
			first = fault
		}
	}
	return first == nil || first.Kind != FaultJoin
}

// validateMembership requires that a validator's index equals that of its node, and that no proxy needs its address after a move.
func (s *Scenario) validateMembership(v *validation) {
	for index := range s.Groups {
		group := &s.Groups[index]
		v.requireCondition(s.IsInGenesis(group) || (index > 0 && index == len(s.Groups)-1 && !group.IsHostile()),
			"groups[%d] joins without having left, so it must be honest and follow all other groups", index)
	}
	countFaults := func(kinds ...FaultKind) int {
		return len(slices.DeleteFunc(slices.Clone(s.Faults), func(fault Fault) bool { return !slices.Contains(kinds, fault.Kind) }))
	}
	moveCount := countFaults(FaultMove)
	v.requireCondition(moveCount == 0 || (moveCount == 1 && len(s.RoundTrips)+countFaults(FaultPartition, FaultSlowLink) == 0),
		"a %s excludes round_trips and any other %s, %s or %s", FaultMove, FaultMove, FaultPartition, FaultSlowLink)
}

// ListMoves returns the outages of kind FaultMove.
func (p *Plan) ListMoves() []Outage {
	return slices.DeleteFunc(slices.Clone(p.Outages), func(outage Outage) bool { return outage.Fault.Kind != FaultMove })
}

// CountReinstatements returns the number of changes of kind FaultReinstate that concern group.
func (s *Scenario) CountReinstatements(group *Group) (count int) {
	for _, fault := range s.Faults {
		if fault.Kind == FaultReinstate && fault.Group == group.Name {
			count++
		}
	}
	return count
}
