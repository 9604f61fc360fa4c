// Package scenario reads scenario files, scales them, and derives from a
// scenario the Plan that every host and the checker compute identically.
package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

const maxFileSize = 256 << 10

// Scenario is the content of a scenario file. Every time is an offset from the
// start time, at which the warm-up ends and the measurement begins.
type Scenario struct {
	// Name is the file name without its extension.
	Name        string        `yaml:"-"`
	Description string        `yaml:"description"`
	Seed        uint64        `yaml:"seed"`
	Duration    time.Duration `yaml:"duration"`
	// WarmUp is the period of load before the start time. Its transfers are checked but not measured.
	WarmUp time.Duration `yaml:"warm_up"`
	// Drain is the time after Duration in which transfers and returning nodes must finish.
	Drain   time.Duration   `yaml:"drain"`
	DiskCap config.ByteSize `yaml:"disk_cap"`
	// MemoryCap is the resident memory that the checker allows an honest validator.
	MemoryCap  config.ByteSize `yaml:"memory_cap"`
	Parameters Parameters      `yaml:"parameters"`
	Hosts      HostLimits      `yaml:"hosts"`
	Sites      []string        `yaml:"sites"`
	RoundTrips []RoundTrip     `yaml:"round_trips"`
	Groups     []Group         `yaml:"groups"`
	Accounts   Accounts        `yaml:"accounts"`
	Load       Load            `yaml:"load"`
	Clients    Clients         `yaml:"clients"`
	Readers    []ReaderGroup   `yaml:"readers"`
	Faults     []Fault         `yaml:"faults"`
	Windows    []Window        `yaml:"windows"`
}

// Parameters overrides genesis parameters.
type Parameters struct {
	EraRounds        chain.Round  `yaml:"era_rounds"`
	SnapshotInterval chain.Height `yaml:"snapshot_interval"`
	MaxPayloadBytes  uint32       `yaml:"max_payload_bytes"`
	ReplayCapacity   uint32       `yaml:"replay_capacity"`
}

// HostLimits determines the hosts of a run on several machines.
type HostLimits struct {
	ValidatorsPerHost int `yaml:"validators_per_host"`
	AttackersPerHost  int `yaml:"attackers_per_host"`
	ClientHosts       int `yaml:"client_hosts"`
	// CoresPerValidator, unless 0, gives each validator of a run on one machine that many cores of its own.
	CoresPerValidator int `yaml:"cores_per_validator"`
}

// RoundTrip is the round-trip time between two sites.
type RoundTrip struct {
	Between []string      `yaml:"between"`
	Time    time.Duration `yaml:"time"`
}

// Group is a set of validators with equal settings.
type Group struct {
	Name   string       `yaml:"name"`
	Count  int          `yaml:"count"`
	Weight chain.Weight `yaml:"weight"`
	// Site is empty for a group that is distributed over all sites.
	Site      string        `yaml:"site"`
	Threshold chain.Percent `yaml:"threshold"`
	// Behaviors and Options are passed to the attack command. An honest group has none.
	Behaviors []string          `yaml:"behaviors"`
	Options   map[string]string `yaml:"options"`
	// The members begin to attack at even intervals in [Start, Start+Stagger).
	Start   time.Duration `yaml:"start"`
	Stagger time.Duration `yaml:"stagger"`
	// AttackerHosts places the group on hosts of the attacker role.
	AttackerHosts bool `yaml:"attacker_hosts"`
}

// IsHostile reports whether the group runs the attack command.
func (g *Group) IsHostile() bool { return len(g.Behaviors) > 0 }

// Accounts describes the funded accounts.
type Accounts struct {
	Count int `yaml:"count"`
	// Skew is the Zipf exponent of senders and payees. 0 is uniform.
	Skew float64 `yaml:"skew"`
}

// Load is the offered rate in transfers per second: Rate, until the first change.
type Load struct {
	Rate    int          `yaml:"rate"`
	Changes []RateChange `yaml:"changes"`
	// IsPoisson draws the arrival times at random instead of spacing them evenly.
	IsPoisson bool `yaml:"poisson"`
}

// RateChange sets the rate from At on.
type RateChange struct {
	At   time.Duration `yaml:"at"`
	Rate int           `yaml:"rate"`
	// PayrollPercent is the share of these submissions that one sender makes.
	PayrollPercent int `yaml:"payroll_percent"`
}

// The values of Clients.OnRefusal.
const (
	// RefusalRetry resends a refused transfer until it is final.
	RefusalRetry = "retry"
	// RefusalAbandon drops a refused transfer.
	RefusalAbandon = "abandon"
)

// The values of Clients.Entry.
const (
	// EntryFailover gives the public client every validator and leaves the choice to it.
	EntryFailover = "failover"
	// EntryGateway sends every attempt of a client host to one honest validator.
	EntryGateway = "gateway"
	// EntryRandom sends each attempt to a random validator.
	EntryRandom = "random"
)

// Clients configures the load generator.
type Clients struct {
	Entry string `yaml:"entry"`
	// Instances is the number of public clients among which a host divides its senders, if Entry is EntryFailover.
	Instances int `yaml:"instances"`
	// ResendTimeout ends one attempt, unless Entry is EntryFailover.
	ResendTimeout time.Duration `yaml:"resend_timeout"`
	// FanOut is the number of concurrent submissions of each transfer.
	FanOut    int    `yaml:"fan_out"`
	OnRefusal string `yaml:"on_refusal"`
	// RetryDelay is the delay before the first resend. It doubles up to eight times that value.
	RetryDelay  time.Duration `yaml:"retry_delay"`
	SkipProofs  bool          `yaml:"skip_proofs"`
	Misbehavior Misbehavior   `yaml:"misbehavior"`
}

// Misbehavior gives the percentage of scheduled submissions of each irregular kind.
type Misbehavior struct {
	Replays      float64 `yaml:"replays_percent"`
	DoubleSpends float64 `yaml:"double_spends_percent"`
	Overdrafts   float64 `yaml:"overdrafts_percent"`
	// Mistimed transfers have expired or are not valid yet, half of them each.
	Mistimed      float64 `yaml:"mistimed_percent"`
	BadSignatures float64 `yaml:"bad_signatures_percent"`
	// NewAccounts pay an address that has no account, half of them less than the minimum balance.
	NewAccounts float64 `yaml:"new_accounts_percent"`
}

// ListPercentages returns the fields in their order of declaration.
func (m Misbehavior) ListPercentages() []float64 {
	return []float64{m.Replays, m.DoubleSpends, m.Overdrafts, m.Mistimed, m.BadSignatures, m.NewAccounts}
}

// ReaderGroup is a number of clients that each follow one node's order at Threshold.
type ReaderGroup struct {
	Threshold chain.Percent `yaml:"threshold"`
	Count     int           `yaml:"count"`
}

// FaultKind selects what a Fault does.
type FaultKind string

// The fault kinds. Each acts from Fault.At for Fault.Duration.
const (
	// FaultKill sends SIGKILL. Without a duration the nodes stay down.
	FaultKill FaultKind = "kill"
	// FaultRestart stops the nodes with SIGTERM.
	FaultRestart FaultKind = "restart"
	// FaultMove is FaultRestart with a new peer port, which the nodes advertise and all others must learn.
	FaultMove FaultKind = "move"
	// FaultPause sends SIGSTOP and later SIGCONT.
	FaultPause FaultKind = "pause"
	// FaultWipe kills the nodes and deletes their data.
	FaultWipe FaultKind = "wipe"
	// FaultRestoreDisk kills the nodes and replaces their data by a copy made at BackupAt.
	FaultRestoreDisk FaultKind = "restore_disk"
	// FaultPowerLoss is FaultKill unless it is applied externally.
	FaultPowerLoss FaultKind = "power_loss"
	// FaultCrashLoop kills each node at random, on average once per Period, for Downtime.
	FaultCrashLoop FaultKind = "crash_loop"
	// FaultPartition separates Sides. With a Period it is in effect for the first half of each period.
	FaultPartition FaultKind = "partition"
	// FaultSlowLink applies Link to every peer connection of the nodes.
	FaultSlowLink FaultKind = "slow_link"
	// FaultAPILoad directs Load at the client API of the nodes.
	FaultAPILoad FaultKind = "api_load"
)

// Fault is one entry of the fault schedule.
type Fault struct {
	Kind     FaultKind     `yaml:"kind"`
	At       time.Duration `yaml:"at"`
	Duration time.Duration `yaml:"duration"`
	// Group selects the nodes of a group, and Percent a random share of the validators.
	// 100 percent includes the archive node.
	Group   string `yaml:"group"`
	Percent int    `yaml:"percent"`
	// External faults affect whole hosts and, on several machines, are applied by the operator.
	External bool          `yaml:"external"`
	BackupAt time.Duration `yaml:"backup_at"`
	Period   time.Duration `yaml:"period"`
	Downtime time.Duration `yaml:"downtime"`
	// Sides are percentages of the total weight.
	Sides []int `yaml:"sides"`
	// Sites lists the sites of each side, in place of Sides.
	Sites [][]string `yaml:"sites"`
	// OneWay blocks only what a side sends to later sides.
	OneWay bool         `yaml:"one_way"`
	Link   LinkShape    `yaml:"link"`
	Load   APILoadShape `yaml:"load"`
}

// String returns the kind of f and what it affects.
func (f *Fault) String() string {
	switch {
	case f.Group != "":
		return fmt.Sprintf("%s of %s", f.Kind, f.Group)
	case f.Sides != nil:
		return fmt.Sprint(f.Kind, " ", f.Sides)
	case f.Sites != nil:
		return fmt.Sprint(f.Kind, " ", f.Sites)
	default:
		return fmt.Sprintf("%s of %d%%", f.Kind, f.Percent)
	}
}

// APILoadShape counts the expensive clients of each affected node.
type APILoadShape struct {
	// JSONReaders request blocks with their transfers as JSON, without a pause.
	JSONReaders int `yaml:"json_readers"`
	// IdleConnections send nothing, and reconnect when they are closed.
	IdleConnections int `yaml:"idle_connections"`
	// UnreadStreams request all blocks and never read them.
	UnreadStreams int `yaml:"unread_streams"`
	// Addresses is the number of loopback addresses that each kind uses in a run on one machine. 0 means 1.
	Addresses int `yaml:"addresses"`
}

// LinkShape degrades each direction of a connection.
type LinkShape struct {
	Delay       time.Duration `yaml:"delay"`
	Jitter      time.Duration `yaml:"jitter"`
	LossPercent float64       `yaml:"loss_percent"`
	// MbitPerSecond limits the sum of a node's connections. 0 is unlimited.
	MbitPerSecond float64 `yaml:"mbit_per_second"`
}

// Window is a period for which the report has separate figures.
type Window struct {
	Name string        `yaml:"name"`
	From time.Duration `yaml:"from"`
	To   time.Duration `yaml:"to"`
}

// ReadFile returns the name and the text of the scenario file at path.
func ReadFile(path string) (name, text string, err error) {
	encoded, err := fileio.ReadText(path, maxFileSize)
	if err != nil {
		return "", "", fmt.Errorf("read scenario: %w", err)
	}
	return strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), string(encoded), nil
}

var unknownFieldPattern = regexp.MustCompile(`field (\S+) not found in type scenario\.\w+`)

// Parse decodes and validates a scenario. Unknown keys are errors.
func Parse(encoded []byte) (*Scenario, error) {
	defaults := chain.GetDefaultParameters()
	scenario := &Scenario{
		Seed: 1, WarmUp: 10 * time.Second, Drain: 20 * time.Second, DiskCap: 1 << 30, MemoryCap: 256 << 20,
		Parameters: Parameters{EraRounds: defaults.EraRounds, SnapshotInterval: defaults.SnapshotInterval, MaxPayloadBytes: defaults.MaxPayloadBytes, ReplayCapacity: defaults.ReplayCapacity},
		Hosts:      HostLimits{ValidatorsPerHost: 5, AttackersPerHost: 5, ClientHosts: 1},
		Sites:      []string{"main"},
		Accounts:   Accounts{Count: 1_000_000, Skew: 1},
		Clients: Clients{
			Entry: EntryFailover, Instances: 1, ResendTimeout: 2 * time.Second,
			FanOut: 1, OnRefusal: RefusalRetry, RetryDelay: 250 * time.Millisecond,
		},
		Readers: []ReaderGroup{{Threshold: chain.NetworkThreshold, Count: 4}, {Threshold: 10, Count: 2}, {Threshold: 50, Count: 2}},
	}
	decoder := yaml.NewDecoder(bytes.NewReader(encoded))
	decoder.KnownFields(true)
	if err := decoder.Decode(scenario); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty, expected at least duration, groups and load")
	} else if err != nil {
		message := unknownFieldPattern.ReplaceAllString(err.Error(), `unknown key "$1"`)
		return nil, errors.New(strings.ReplaceAll(message, `"nonce_gaps_percent"`, `"nonce_gaps_percent", which mistimed_percent replaces`))
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, errors.New("the file has content after its first YAML document")
	}
	scenario.normalizeFields()
	if err := scenario.Validate(); err != nil {
		return nil, err
	}
	return scenario, nil
}

// normalizeFields fills the defaults of list elements and folds the case of enumerations.
func (s *Scenario) normalizeFields() {
	s.Clients.OnRefusal = strings.ToLower(s.Clients.OnRefusal)
	s.Clients.Entry = strings.ToLower(s.Clients.Entry)
	for index := range s.Groups {
		group := &s.Groups[index]
		if group.Weight == 0 {
			group.Weight = 1
		}
		if group.Threshold == 0 {
			group.Threshold = chain.NetworkThreshold
		}
	}
	for index := range s.Faults {
		fault := &s.Faults[index]
		fault.Kind = FaultKind(strings.ToLower(string(fault.Kind)))
		if fault.Duration == 0 && (fault.Kind == FaultCrashLoop || fault.Kind == FaultSlowLink) {
			fault.Duration = s.Duration - fault.At
		}
	}
}

// GetChainParameters returns the genesis parameters.
func (s *Scenario) GetChainParameters() chain.Parameters {
	parameters := chain.GetDefaultParameters()
	parameters.EraRounds, parameters.SnapshotInterval = s.Parameters.EraRounds, s.Parameters.SnapshotInterval
	parameters.MaxPayloadBytes, parameters.ReplayCapacity = s.Parameters.MaxPayloadBytes, s.Parameters.ReplayCapacity
	if s.HasChanges() {
		parameters.ChurnPercent, parameters.ChurnPeriodSeconds = changeChurnPercent, changeChurnPeriodSeconds
	}
	return parameters
}

// CountValidators returns the sum of the group sizes.
func (s *Scenario) CountValidators() int {
	count := 0
	for _, group := range s.Groups {
		count += group.Count
	}
	return count
}

// RateSegment is a period of constant rate. Its submissions have the indexes from FirstIndex on.
type RateSegment struct {
	Start          time.Duration
	Rate           int
	FirstIndex     int
	PayrollPercent int
}

// ListRateSegments returns the load from the beginning of the warm-up on. The
// last segment starts at Duration and has rate 0, so its FirstIndex is the number of submissions.
func (s *Scenario) ListRateSegments() []RateSegment {
	segments := []RateSegment{{Start: -s.WarmUp, Rate: s.Load.Rate}}
	changes := append([]RateChange{{Rate: s.Load.Rate}}, s.Load.Changes...)
	for _, change := range append(changes, RateChange{At: s.Duration}) {
		last := segments[len(segments)-1]
		count := int((change.At - last.Start).Milliseconds() * int64(last.Rate) / 1000)
		segments = append(segments, RateSegment{
			Start: change.At, Rate: change.Rate, FirstIndex: last.FirstIndex + count, PayrollPercent: change.PayrollPercent,
		})
	}
	return segments
}

// CountSubmissions returns the number of scheduled submissions, the warm-up included.
func (s *Scenario) CountSubmissions() int {
	segments := s.ListRateSegments()
	return segments[len(segments)-1].FirstIndex
}
