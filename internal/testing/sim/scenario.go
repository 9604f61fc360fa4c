package sim

import (
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// Scenario describes one run. Equal scenarios give equal runs.
type Scenario struct {
	Seed       uint64
	Parameters chain.Parameters
	Timing     consensus.Timing
	// Nodes lists the validators by index, and then the observers and the second homes.
	Nodes []NodeSpec
	// Jitter is the greatest random delay that is added to a message.
	Jitter time.Duration
	// SiteDelays, if set, has the one-way delay between each two values of NodeSpec.Site.
	SiteDelays [][]time.Duration
	// InitialWindowBytes, unless it is 0, makes a larger live message take the round trips of TCP's slow start.
	InitialWindowBytes int
	// SendsTopUps is that of testkit.Application.
	SendsTopUps bool
	Costs       Costs
	// PayloadScale is that of replica.StreamingConfig.
	PayloadScale int
	// Burst applies to the load of MeasureLatency.
	Burst Burst
	// MaxJobDelay is the greatest random duration of a payload check, an execution or a sync.
	// With zero they run inline.
	MaxJobDelay time.Duration
	// SubmitInterval is the mean time between client entries. Zero leaves the network idle.
	SubmitInterval time.Duration
	Faults         []Fault
	// Changes are applied in order. The run does not end before the last.
	Changes []Change
	// MinDuration is the earliest heal time. The network heals when the last fault has ended.
	MinDuration time.Duration
	// AnnouncedRules is that of replica.Config, for all nodes.
	AnnouncedRules chain.RulesVersion
	// EraChanges is the number of era changes that every honest node must make after the heal.
	EraChanges int
	// StopsAtHeal ends the run at the heal time and requires no progress. It is
	// for scenarios with a third or more of the weight hostile.
	StopsAtHeal bool
	// StopsAtResumption ends the run at the first final block after the heal.
	StopsAtResumption bool

	// script, if set, is called before the first event. It may schedule actions and set run.dropsMessage.
	script func(*run)
}

// Burst multiplies the load by Factor from Start for Duration.
type Burst struct {
	Start, Duration time.Duration
	Factor          int
}

// NodeSpec describes one node.
type NodeSpec struct {
	// Weight is zero for an observer and for a second home.
	Weight chain.Weight
	// SecondHomeOf is nil, or the validator whose key the node shares.
	SecondHomeOf *int
	// Upstreams lists the machines that an observer follows instead of the validators. It needs a scenario with Changes.
	Upstreams []int
	// TakesOver makes each process of the node request the signing lease, whoever holds it.
	TakesOver bool
	// ClockError is added to the node's wall clock.
	ClockError time.Duration
	Threshold  chain.Percent
	// Latency is the node's share of each one-way delay, and Bandwidth its outgoing bytes per second.
	Latency   time.Duration
	Bandwidth int64
	Site      int
	// NeverStreams makes the node report a shared core to replica.StreamingConfig.
	NeverStreams bool
	// SlowLink may be nil.
	SlowLink *SlowLink
	// DiskCap is the limit of its block store.
	DiskCap int64
	// IsArchive makes the node keep every block, and fetch those that it lacks.
	IsArchive bool
	// NewBehavior makes the node an attacker. It is called at each start of the
	// node. No promise is checked on an attacker, and its weight counts as Byzantine.
	NewBehavior func(Environment) Behavior
	// Attack describes the attacker that Scenario.AddAttacker installed, or is nil.
	Attack *Attack
}

// Environment is what an attacker knows about its node.
type Environment struct {
	Network  *chain.Network
	Index    chain.ValidatorIndex
	Signer   chain.Signer
	Verifier chain.Verifier
	Seed     uint64
	Logger   *slog.Logger

	node *node
}

// Behavior wraps the honest components of one node. The methods are called once each, in this order.
type Behavior interface {
	WrapTransport(inner transport.Transport) transport.Transport
	WrapApplication(inner application.Application) application.Application
	WrapProcess(inner transport.Process) transport.Process
}

// NewScenario returns a fault-free scenario with equal weights, short eras and a steady load.
func NewScenario(seed uint64, validatorCount int) *Scenario {
	scenario := &Scenario{
		Seed: seed, Parameters: chain.GetDefaultParameters(), Timing: consensus.GetDefaultTiming(),
		Jitter: 2 * time.Millisecond, SubmitInterval: 100 * time.Millisecond, EraChanges: 2,
	}
	scenario.Parameters.EraRounds, scenario.Parameters.SnapshotInterval = 8, 8
	scenario.Timing.MinRound, scenario.Timing.MinTimeout = 100*time.Millisecond, 250*time.Millisecond
	for range validatorCount {
		scenario.Nodes = append(scenario.Nodes, NodeSpec{
			Weight: 1, Threshold: chain.NetworkThreshold, Latency: 2 * time.Millisecond, Bandwidth: 13 << 20, DiskCap: largeDiskCap,
		})
	}
	return scenario
}

// GetWeights returns the weights of the validators.
func (s *Scenario) GetWeights() []chain.Weight {
	var weights []chain.Weight
	for _, spec := range s.Nodes {
		if spec.Weight > 0 {
			weights = append(weights, spec.Weight)
		}
	}
	return weights
}

// String returns a description of several lines.
func (s *Scenario) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "seed %d: %+v\n%+v\njitter %s, submit interval %s, %d nodes per core\n",
		s.Seed, s.Parameters, s.Timing, s.Jitter, s.SubmitInterval, s.Costs.NodesPerCore)
	for index, spec := range s.Nodes {
		fmt.Fprintf(&text, "node %d: weight %d, threshold %d, latency %s, bandwidth %d, disk cap %d, attacker %t\n",
			index, spec.Weight, spec.Threshold, spec.Latency, spec.Bandwidth, spec.DiskCap, spec.NewBehavior != nil)
		if spec.SecondHomeOf != nil {
			fmt.Fprintf(&text, "  second home of validator %d\n", *spec.SecondHomeOf)
		}
		if spec.TakesOver {
			text.WriteString("  takes over\n")
		}
		if len(spec.Upstreams) != 0 {
			fmt.Fprintf(&text, "  upstreams: %v\n", spec.Upstreams)
		}
		if spec.ClockError != 0 {
			fmt.Fprintf(&text, "  clock error: %s\n", spec.ClockError)
		}
		if spec.Attack != nil {
			fmt.Fprintf(&text, "  attack: %+v\n", *spec.Attack)
		}
	}
	for _, fault := range s.Faults {
		fmt.Fprintf(&text, "fault: %+v\n", fault)
	}
	for _, change := range s.Changes {
		fmt.Fprintf(&text, "change: %+v\n", change)
	}
	return text.String()
}
