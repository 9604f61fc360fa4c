package scenario

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// forkRateOption is the one attack option that scales with the number of validators.
	forkRateOption    = "forks_per_round"
	minScaledForkRate = 100
	minScaledAccounts = 10_000
)

// Scaling holds the command-line overrides of a scenario. Zero keeps the scenario's value.
type Scaling struct {
	Validators int
	// Rate replaces the scenario's highest sustained rate: that of its longest segment.
	Rate     int
	Duration time.Duration
	Accounts int
	// ValidatorCores replaces hosts.cores_per_validator.
	ValidatorCores int
	// LimitAccounts lowers accounts.count to the number of submissions if Validators,
	// Rate or Duration is set and Accounts is not, so that a small run starts quickly.
	LimitAccounts bool
}

// Scale changes s in proportion to scaling and validates the result.
func (s *Scenario) Scale(scaling Scaling) error {
	v := new(validation)
	requireRange(v, "--validators", scaling.Validators, 0, chain.MaxValidators)
	requireRange(v, "--rate", scaling.Rate, 0, maxRate)
	if scaling.Duration != 0 {
		requireRange(v, "--duration", scaling.Duration, time.Second, MaxDuration)
	}
	if len(v.failures) > 0 {
		return v.failures[0]
	}
	if scaling.Validators != 0 && scaling.Validators != s.CountValidators() {
		s.scaleGroups(scaling.Validators)
	}
	if scaling.Rate != 0 {
		s.scaleRates(scaling.Rate)
	}
	if scaling.Duration != 0 {
		s.scaleTimes(scaling.Duration)
	}
	if scaling.ValidatorCores != 0 {
		s.Hosts.CoresPerValidator = scaling.ValidatorCores
	}
	if scaling.Accounts != 0 {
		s.Accounts.Count = scaling.Accounts
	} else if scaling.LimitAccounts && scaling != (Scaling{LimitAccounts: true, ValidatorCores: scaling.ValidatorCores}) {
		s.Accounts.Count = min(s.Accounts.Count, max(minScaledAccounts, s.CountSubmissions()))
	}
	if err := s.Validate(); err != nil {
		return fmt.Errorf("scaled scenario: %w", err)
	}
	return nil
}

// isFaulty reports whether group is hostile or the target of a fault.
func (s *Scenario) isFaulty(group *Group) bool {
	return group.IsHostile() || slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Group == group.Name })
}

// scaleGroups resizes the groups to validatorCount in total. The largest group
// that is not faulty starts with all validators. The other groups take one at a
// time, in file order, until each has its proportional share (at least one). A
// faulty group stops before the faulty weight reaches a third, so a small network
// keeps the groups that are listed first. Empty groups and their faults are removed.
func (s *Scenario) scaleGroups(validatorCount int) {
	ratio := float64(validatorCount) / float64(s.CountValidators())
	faultyWeight, totalWeight := s.sumWeights(s.isFaulty)
	isLimited := 3*faultyWeight < totalWeight
	shares := make([]int, len(s.Groups))
	remainder := &s.Groups[0]
	for index := range s.Groups {
		group := &s.Groups[index]
		shares[index] = max(1, int(math.Round(float64(group.Count)*ratio)))
		if !s.isFaulty(group) && (s.isFaulty(remainder) || group.Count > remainder.Count) {
			remainder = group
		}
		if forkRate, err := strconv.Atoi(group.Options[forkRateOption]); err == nil && ratio < 1 {
			group.Options[forkRateOption] = strconv.Itoa(max(min(forkRate, minScaledForkRate), int(float64(forkRate)*ratio)))
		}
	}
	for index := range s.Groups {
		s.Groups[index].Count = 0
	}
	remainder.Count = validatorCount
	for pass := range slices.Max(shares) {
		for index := range s.Groups {
			group := &s.Groups[index]
			if group == remainder || pass >= shares[index] || remainder.Count == 1 {
				continue
			}
			group.Count++
			remainder.Count--
			faultyWeight, totalWeight = s.sumWeights(s.isFaulty)
			if isLimited && 3*faultyWeight >= totalWeight {
				group.Count--
				remainder.Count++
			}
		}
	}
	s.Groups = slices.DeleteFunc(s.Groups, func(group Group) bool { return group.Count == 0 })
	s.Faults = slices.DeleteFunc(s.Faults, func(fault Fault) bool { return fault.Group != "" && s.findGroup(fault.Group) < 0 })
}

func (s *Scenario) scaleRates(rate int) {
	segments := s.ListRateSegments()
	referenceRate, longest := s.Load.Rate, time.Duration(0)
	for index, segment := range segments[1 : len(segments)-1] {
		if length := segments[index+2].Start - segment.Start; length > longest && segment.Rate > 0 {
			referenceRate, longest = segment.Rate, length
		}
	}
	s.Load.Rate = max(1, s.Load.Rate*rate/referenceRate)
	for index := range s.Load.Changes {
		change := &s.Load.Changes[index]
		change.Rate = change.Rate * rate / referenceRate
	}
}

func (s *Scenario) scaleTimes(duration time.Duration) {
	// Integer arithmetic that rounds down keeps the sum of two scaled offsets within duration.
	scaleOffsets := func(offsets ...*time.Duration) {
		for _, offset := range offsets {
			*offset = time.Duration(offset.Milliseconds()*duration.Milliseconds()/s.Duration.Milliseconds()) * time.Millisecond
		}
	}
	if duration < s.Duration {
		scaleOffsets(&s.WarmUp)
	}
	for index := range s.Groups {
		scaleOffsets(&s.Groups[index].Start, &s.Groups[index].Stagger)
	}
	for index := range s.Load.Changes {
		scaleOffsets(&s.Load.Changes[index].At)
	}
	for index := range s.Faults {
		fault := &s.Faults[index]
		scaleOffsets(&fault.At, &fault.Duration, &fault.BackupAt, &fault.Period, &fault.Downtime)
	}
	for index := range s.Windows {
		scaleOffsets(&s.Windows[index].From, &s.Windows[index].To)
	}
	s.Duration = duration
}
