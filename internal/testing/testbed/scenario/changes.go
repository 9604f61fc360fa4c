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
	// FaultJoin adds a group that has left, with new keys.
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
		if fault.Kind != FaultLeave {
			generations[fault.Group]++
		}
		changes[index].KeyGeneration = generations[fault.Group]
	}
	return changes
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
