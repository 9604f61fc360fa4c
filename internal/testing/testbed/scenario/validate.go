package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/node/config"
)

// Limits of a scenario.
const (
	// MinAccounts is the lowest value of accounts.count.
	MinAccounts = 100
	// MaxAccounts is the highest value of accounts.count.
	MaxAccounts = 250_000_000
	// MaxSubmissions limits the submissions of one run.
	MaxSubmissions = 50_000_000
	// MaxDuration limits the duration of one run.
	MaxDuration = 24 * time.Hour

	maxRate       = 1_000_000
	maxFaults     = 1000
	maxRepetition = 1000
)

var namePattern = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,31}$`)

// validation collects the errors of one scenario.
type validation struct{ failures []error }

func (v *validation) requireCondition(condition bool, format string, arguments ...any) {
	if !condition {
		v.failures = append(v.failures, fmt.Errorf(format, arguments...))
	}
}

func (v *validation) requireName(key, name string) {
	v.requireCondition(namePattern.MatchString(name), "%s is %.40q, expected 1 to 32 lower-case letters, digits, '_' or '-' starting with a letter", key, name)
}

func requireRange[Value cmp.Ordered](v *validation, key string, value, minimum, maximum Value) {
	v.requireCondition(value >= minimum && value <= maximum, "%s is %v, expected %v to %v", key, value, minimum, maximum)
}

// Validate returns an error that names every key with a bad value.
func (s *Scenario) Validate() error {
	v := new(validation)
	requireRange(v, "duration", s.Duration, time.Second, MaxDuration)
	requireRange(v, "warm_up", s.WarmUp, 0, time.Hour)
	requireRange(v, "drain", s.Drain, time.Second, time.Hour)
	requireRange(v, "disk_cap", s.DiskCap, config.MinDiskCap, 1<<40)
	if err := s.GetChainParameters().Validate(); err != nil {
		v.failures = append(v.failures, err)
	}
	requireRange(v, "hosts.validators_per_host", s.Hosts.ValidatorsPerHost, 1, chain.MaxValidators)
	requireRange(v, "hosts.attackers_per_host", s.Hosts.AttackersPerHost, 1, chain.MaxValidators)
	requireRange(v, "hosts.client_hosts", s.Hosts.ClientHosts, 1, 64)
	requireRange(v, "hosts.cores_per_validator", s.Hosts.CoresPerValidator, 0, 1024)
	requireRange(v, "accounts.count", s.Accounts.Count, MinAccounts, MaxAccounts)
	requireRange(v, "accounts.skew", s.Accounts.Skew, 0, 2)
	s.validateSites(v)
	s.validateGroups(v)
	s.validateClients(v)
	s.validateMembership(v)
	requireRange(v, "the number of faults", len(s.Faults), 0, maxFaults)
	for index := range s.Faults {
		s.validateFault(v, fmt.Sprintf("faults[%d]", index), &s.Faults[index])
	}
	for index, window := range s.Windows {
		key := fmt.Sprintf("windows[%d]", index)
		v.requireName(key+".name", window.Name)
		requireRange(v, key+".from", window.From, 0, s.Duration)
		requireRange(v, key+".to", window.To, window.From+time.Millisecond, s.Duration)
	}
	if len(v.failures) == 0 {
		requireRange(v, "the number of submissions (rate times duration)", s.CountSubmissions(), 1, MaxSubmissions)
	}
	return errors.Join(v.failures...)
}

func (s *Scenario) validateSites(v *validation) {
	requireRange(v, "the number of sites", len(s.Sites), 1, 16)
	for index, site := range s.Sites {
		v.requireName(fmt.Sprintf("sites[%d]", index), site)
		v.requireCondition(slices.Index(s.Sites, site) == index, "sites[%d] repeats %q", index, site)
	}
	for index, roundTrip := range s.RoundTrips {
		between := roundTrip.Between
		v.requireCondition(len(between) == 2 && slices.Contains(s.Sites, between[0]) && slices.Contains(s.Sites, between[1]),
			"round_trips[%d].between is %q, expected two of the sites %q", index, between, s.Sites)
		requireRange(v, fmt.Sprintf("round_trips[%d].time", index), roundTrip.Time, time.Millisecond, 10*time.Second)
	}
}

func (s *Scenario) findGroup(name string) int {
	return slices.IndexFunc(s.Groups, func(group Group) bool { return group.Name == name })
}

func (s *Scenario) validateGroups(v *validation) {
	for index, group := range s.Groups {
		key := fmt.Sprintf("groups[%d]", index)
		v.requireName(key+".name", group.Name)
		v.requireCondition(s.findGroup(group.Name) == index, "%s.name repeats %q", key, group.Name)
		requireRange(v, key+".count", group.Count, 1, chain.MaxValidators)
		requireRange(v, key+".weight", group.Weight, 1, 1<<32)
		requireRange(v, key+".threshold", group.Threshold, 1, chain.MaxThreshold)
		v.requireCondition(group.Site == "" || slices.Contains(s.Sites, group.Site), "%s.site is %q, expected one of the sites %q", key, group.Site, s.Sites)
		requireRange(v, key+".start", group.Start, 0, s.Duration)
		requireRange(v, key+".stagger", group.Stagger, 0, s.Duration-group.Start)
		v.requireCondition(group.IsHostile() || (len(group.Options) == 0 && group.Start+group.Stagger == 0 && !group.AttackerHosts),
			"%s has options, start, stagger or attacker_hosts but no behaviors", key)
		for _, behavior := range group.Behaviors {
			v.requireName(key+".behaviors", behavior)
		}
		for _, option := range slices.Sorted(maps.Keys(group.Options)) {
			v.requireName("a key of "+key+".options", option)
		}
	}
	requireRange(v, "the number of validators", s.CountValidators(), 1, chain.MaxValidators)
	if len(v.failures) == 0 {
		hostileWeight, totalWeight := s.sumWeights((*Group).IsHostile)
		v.requireCondition(3*hostileWeight < totalWeight, "groups with behaviors have weight %d of %d, expected less than a third", hostileWeight, totalWeight)
	}
}

// sumWeights returns the weight of the groups that isSelected accepts, and the total weight.
func (s *Scenario) sumWeights(isSelected func(*Group) bool) (selectedWeight, totalWeight chain.Weight) {
	for index := range s.Groups {
		group := &s.Groups[index]
		totalWeight += group.Weight * chain.Weight(group.Count)
		if isSelected(group) {
			selectedWeight += group.Weight * chain.Weight(group.Count)
		}
	}
	return selectedWeight, totalWeight
}

func (s *Scenario) validateClients(v *validation) {
	requireRange(v, "load.rate", s.Load.Rate, 1, maxRate)
	previousAt := time.Duration(0)
	for index, change := range s.Load.Changes {
		requireRange(v, fmt.Sprintf("load.changes[%d].at", index), change.At, previousAt, s.Duration)
		requireRange(v, fmt.Sprintf("load.changes[%d].rate", index), change.Rate, 0, maxRate)
		requireRange(v, fmt.Sprintf("load.changes[%d].payroll_percent", index), change.PayrollPercent, 0, 100)
		previousAt = change.At
	}
	entries := []string{EntryFailover, EntryGateway, EntryRandom}
	v.requireCondition(slices.Contains(entries, s.Clients.Entry), "clients.entry is %.40q, expected one of %v", s.Clients.Entry, entries)
	requireRange(v, "clients.instances", s.Clients.Instances, 1, 256)
	requireRange(v, "clients.resend_timeout", s.Clients.ResendTimeout, time.Millisecond, time.Minute)
	requireRange(v, "clients.fan_out", s.Clients.FanOut, 1, 8)
	requireRange(v, "clients.retry_delay", s.Clients.RetryDelay, time.Millisecond, time.Minute)
	v.requireCondition(s.Clients.OnRefusal == RefusalRetry || s.Clients.OnRefusal == RefusalAbandon,
		"clients.on_refusal is %q, expected %s or %s", s.Clients.OnRefusal, RefusalRetry, RefusalAbandon)
	for _, percentage := range s.Clients.Misbehavior.ListPercentages() {
		requireRange(v, "a percentage in clients.misbehavior", percentage, 0, 10)
	}
	for index, readers := range s.Readers {
		requireRange(v, fmt.Sprintf("readers[%d].threshold", index), readers.Threshold, 1, chain.MaxThreshold)
		requireRange(v, fmt.Sprintf("readers[%d].count", index), readers.Count, 1, 64)
	}
	v.requireCondition(slices.ContainsFunc(s.Readers, func(readers ReaderGroup) bool { return readers.Threshold == chain.NetworkThreshold }),
		"readers has no entry with threshold %d, which measures the finality gap", chain.NetworkThreshold)
}

// faultKeys lists, for each kind, the keys that it accepts besides kind, at and duration.
var faultKeys = map[FaultKind][]string{
	FaultKill:        {"group", "percent", "external"},
	FaultRestart:     {"group", "percent"},
	FaultMove:        {"group"},
	FaultPause:       {"group", "percent"},
	FaultWipe:        {"group", "percent"},
	FaultRestoreDisk: {"group", "percent", "backup_at"},
	FaultPowerLoss:   {"group", "percent", "external"},
	FaultCrashLoop:   {"group", "percent", "period", "downtime"},
	FaultPartition:   {"sides", "sites", "one_way", "period", "external"},
	FaultSlowLink:    {"group", "percent", "link"},
	FaultAPILoad:     {"group", "percent", "load"},
	FaultReinstate:   {"group"},
	FaultRotateKey:   {"group"},
	FaultLeave:       {"group"},
	FaultJoin:        {"group"},
}

func (s *Scenario) validateFault(v *validation, key string, fault *Fault) {
	acceptedKeys, found := faultKeys[fault.Kind]
	if !found {
		v.requireCondition(false, "%s.kind is %q, expected one of %v", key, fault.Kind, slices.Sorted(maps.Keys(faultKeys)))
		return
	}
	isKeySet := map[string]bool{
		"group": fault.Group != "", "percent": fault.Percent != 0, "external": fault.External, "backup_at": fault.BackupAt != 0,
		"period": fault.Period != 0, "downtime": fault.Downtime != 0, "sides": fault.Sides != nil, "one_way": fault.OneWay, "link": fault.Link != LinkShape{},
		"sites": fault.Sites != nil, "load": fault.Load != APILoadShape{},
	}
	for _, name := range slices.Sorted(maps.Keys(isKeySet)) {
		v.requireCondition(!isKeySet[name] || slices.Contains(acceptedKeys, name), "%s.%s does not apply to the kind %s", key, name, fault.Kind)
	}
	requireRange(v, key+".at", fault.At, 0, s.Duration)
	if fault.Kind != FaultKill || fault.Duration != 0 {
		requireRange(v, key+".duration", fault.Duration, time.Millisecond, s.Duration-fault.At)
	}
	if fault.Period != 0 || fault.Kind == FaultCrashLoop {
		requireRange(v, key+".period", fault.Period, max(fault.Duration/maxRepetition, time.Millisecond), fault.Duration)
	}
	if fault.Kind == FaultPartition && isKeySet["sites"] {
		v.requireCondition(!isKeySet["sides"], "%s needs either sides or sites", key)
		isComplete := slices.Equal(slices.Sorted(slices.Values(slices.Concat(fault.Sites...))), slices.Sorted(slices.Values(s.Sites)))
		hasEmptySide := slices.ContainsFunc(fault.Sites, func(side []string) bool { return len(side) == 0 })
		v.requireCondition(len(fault.Sites) >= 2 && isComplete && !hasEmptySide,
			"%s.sites is %q, expected two or more lists that together name each of the sites %q once", key, fault.Sites, s.Sites)
		return
	}
	if fault.Kind == FaultPartition {
		sum := 0
		for _, side := range fault.Sides {
			requireRange(v, "an element of "+key+".sides", side, 1, 99)
			sum += side
		}
		v.requireCondition(sum == 100, "%s.sides is %v, expected two or more percentages that add up to 100", key, fault.Sides)
		return
	}
	v.requireCondition(isKeySet["group"] != isKeySet["percent"], "%s needs either group or percent", key)
	v.requireCondition(fault.Group == "" || s.findGroup(fault.Group) >= 0, "%s.group is %q, which is not in groups", key, fault.Group)
	v.requireCondition(fault.Group == "" || !fault.External, "%s is external and affects whole hosts, so it needs percent instead of group", key)
	requireRange(v, key+".percent", fault.Percent, 0, 100)
	switch fault.Kind {
	case FaultRestoreDisk:
		requireRange(v, key+".backup_at", fault.BackupAt, 0, fault.At-time.Millisecond)
	case FaultCrashLoop:
		requireRange(v, key+".downtime", fault.Downtime, time.Millisecond, fault.Period/2)
	case FaultAPILoad:
		v.requireCondition(isKeySet["load"], "%s.load is missing", key)
		requireRange(v, key+".load.json_readers", fault.Load.JSONReaders, 0, 1000)
		requireRange(v, key+".load.idle_connections", fault.Load.IdleConnections, 0, 10_000)
		requireRange(v, key+".load.unread_streams", fault.Load.UnreadStreams, 0, 10_000)
		requireRange(v, key+".load.addresses", fault.Load.Addresses, 0, 10_000)
	case FaultSlowLink:
		v.requireCondition(isKeySet["link"], "%s.link is missing", key)
		requireRange(v, key+".link.delay", fault.Link.Delay, 0, time.Minute)
		requireRange(v, key+".link.jitter", fault.Link.Jitter, 0, time.Minute)
		requireRange(v, key+".link.loss_percent", fault.Link.LossPercent, 0, 50)
		requireRange(v, key+".link.mbit_per_second", fault.Link.MbitPerSecond, 0, 100_000)
	}
}
