// Package record defines what one host observed during a run, and its file
// format. Every time is an offset from the common start time.
package record

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

// Run is the input that all hosts and the checker share.
type Run struct {
	Plan     *scenario.Plan
	Workload *workload.Workload
	Book     *workload.AddressBook
	Network  *chain.Network
	// Start is the end of the warm-up. The checker uses neither it nor the URLs.
	Start time.Time
	// APIURLs and MetricsURLs are base URLs, indexed like Plan.Nodes.
	APIURLs, MetricsURLs []string
}

// GetOffset returns the time since r.Start.
func (r *Run) GetOffset() time.Duration { return time.Since(r.Start) }

// SleepUntil returns true at the offset at, or false once ctx has ended.
func (r *Run) SleepUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-time.After(at - r.GetOffset()):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// LosesData reports whether a validator returns from outage without its signing state, and so needs a new lease.
func LosesData(outage scenario.Outage) bool {
	return outage.Fault.Kind == scenario.FaultWipe || outage.Fault.Kind == scenario.FaultRestoreDisk
}

// IsThresholdReachable reports whether the honest validators that are certain to vote at the end
// suffice for threshold. Weight q of a total W reaches at most q - W/3.
func (r *Run) IsThresholdReachable(threshold chain.Percent) bool {
	var weight chain.Weight
	for _, node := range r.Plan.Nodes {
		if !node.Group.IsHostile() && r.Plan.IsRunningAtEnd(node.Index) && !slices.ContainsFunc(r.Plan.ListOutages(node.Index), LosesData) {
			weight += node.Group.Weight
		}
	}
	return 300*weight > (100+3*chain.Weight(threshold))*r.Plan.TotalWeight
}

// Host is the record of one host.
type Host struct {
	HostIndex int
	ChainID   chain.Hash

	// The runner supplies these.
	Start   time.Time `json:",omitzero"`
	Events  []Event
	Usage   []Usage
	Attacks []Attack

	// The monitor supplies these.
	Statuses []Status
	Reads    []Read
	Denials  []Denial
	Metrics  []Metrics
	Nodes    []NodeSummary
	Order    []Block `json:"-"`

	// The load generator supplies these.
	Submissions []Submission `json:"-"`
	Readers     []Reader
	// WalletPayments has no Index and no times.
	WalletPayments []Submission
	// ClientCounters holds totals of the public client and its results by reason, for the report only.
	ClientCounters map[string]int
	Problems       []Problem
}

// EventKind is the kind of an Event.
type EventKind string

const (
	// EventFaultStart means that the fault Event.Fault took effect.
	EventFaultStart EventKind = "fault_start"
	// EventFaultEnd means that the node's process was started or resumed, or that its links were restored.
	EventFaultEnd EventKind = "fault_end"
	// EventUnexpectedExit means that a process exited without a scheduled fault.
	EventUnexpectedExit EventKind = "unexpected_exit"
	// EventError means that the testbed failed, which invalidates the run.
	EventError EventKind = "error"
)

// NoNode is the node of an event or problem that concerns no single node.
const NoNode = -1

// Event is something that the runner did or noticed.
type Event struct {
	At     time.Duration
	Kind   EventKind
	Node   int
	Fault  scenario.FaultKind `json:",omitempty"`
	Detail string             `json:",omitempty"`
}

// Usage is a sample of the resources of one node's process.
type Usage struct {
	At   time.Duration
	Node int
	// RSSBytes excludes MappedBytes, the resident part of mapped files other than the executable.
	RSSBytes, MappedBytes uint64
	// DiskBytes is 0 in a sample that did not measure the data directory.
	DiskBytes uint64 `json:",omitempty"`
	// CPUTime is the total of the current process. It decreases at a restart.
	CPUTime time.Duration
	// MajorFaultCount and DiskReadBytes are such totals too.
	MajorFaultCount, DiskReadBytes uint64 `json:",omitempty"`
}

// Attack holds the totals of one hostile validator.
type Attack struct {
	Node int
	// ForksScheduled is 0 for a behavior that has no rate.
	ForksScheduled, ForksSigned, ForksSent uint64
	DeliveredBytes                         uint64
	// Counters holds any further totals, for the report only.
	Counters map[string]uint64 `json:",omitempty"`
}

// Status is the response to one status poll.
type Status struct {
	At     time.Duration
	Node   int
	State  string
	Era    chain.Era
	Round  chain.Round
	Height chain.Height
}

// Values of Status.State, as the client API names them.
const (
	StateVoting     = "voting"
	StateObserving  = "observing"
	StateCatchingUp = "catching_up"
	StateHalted     = "halted"
)

// IsServingState reports whether a node in state follows the network and accepts transfers.
func IsServingState(state string) bool { return state == StateVoting || state == StateObserving }

// Metrics is one scrape of a node's metrics. The totals decrease at a restart.
type Metrics struct {
	At                       time.Duration
	Node                     int
	SentBytes, ReceivedBytes uint64
	// MaxStoredForks is the most units that the node stored outside the first chain of any one validator.
	MaxStoredForks int `json:",omitempty"`
}

// NodeSummary is what a node reported after the load.
type NodeSummary struct {
	Node int
	// Error is the reason why the summary is incomplete.
	Error    string `json:",omitempty"`
	Digests  DigestRange
	Evidence []Evidence `json:",omitempty"`
	Accounts []Account  `json:",omitempty"`
	// Counters holds selected metrics of the node's last process, for the report only.
	Counters map[string]float64 `json:",omitempty"`
}

// Evidence is one evidence record of a node. Its signatures have been verified.
type Evidence struct {
	Validator int
	Era       chain.Era
}

// Account is the state of one workload account as a node reported it.
type Account struct {
	Index               int
	Height              chain.Height
	Balance, EntryCount uint64
}

// Reader is what one entry of Plan.ReaderList received.
type Reader struct {
	Index   int
	Digests DigestRange
	// TimesMillis and Thresholds have the arrival time and the stated threshold of each block.
	TimesMillis []int64
	Thresholds  []chain.Percent
}

// Problem is a broken promise that was detected while recording.
type Problem struct {
	At      time.Duration
	Promise string
	Node    int
	Detail  string
}

// Digest is the first 8 bytes of a commit hash.
type Digest uint64

const digestSize = 8

// ComputeDigest returns the digest of commit.
func ComputeDigest(commit *chain.Commit) Digest {
	hash := commit.ComputeHash()
	return Digest(binary.BigEndian.Uint64(hash[:]))
}

// DigestRange holds the digests of consecutive heights.
type DigestRange struct {
	First   chain.Height
	Encoded []byte
}

// Len returns the number of digests.
func (r *DigestRange) Len() int { return len(r.Encoded) / digestSize }

// GetEnd returns the height after the last one, or 0 for an empty range.
func (r *DigestRange) GetEnd() chain.Height { return r.First + chain.Height(r.Len()) }

// GetDigest returns the digest of the height r.First+offset.
func (r *DigestRange) GetDigest(offset int) Digest {
	return Digest(binary.BigEndian.Uint64(r.Encoded[offset*digestSize:]))
}

// Append adds commit. It returns false and adds nothing unless commit has the next height.
func (r *DigestRange) Append(commit *chain.Commit) bool {
	if r.Len() == 0 {
		r.First = commit.Height
	} else if commit.Height != r.GetEnd() {
		return false
	}
	r.Encoded = binary.BigEndian.AppendUint64(r.Encoded, uint64(ComputeDigest(commit)))
	return true
}

// maxProblemCount limits Host.Problems.
const maxProblemCount = 200

// Recorder collects a Host record. It is safe for concurrent use.
type Recorder struct {
	lock     sync.Mutex
	host     Host
	fileName string
}

// NewRecorder returns an empty recorder for the host with hostIndex in Plan.HostList.
func NewRecorder(run *Run, hostIndex int) *Recorder {
	return &Recorder{host: Host{HostIndex: hostIndex, ChainID: run.Network.ChainID, ClientCounters: map[string]int{}}}
}

// Update calls modify with exclusive access to the record.
func (r *Recorder) Update(modify func(*Host)) {
	r.lock.Lock()
	defer r.lock.Unlock()
	modify(&r.host)
}

// AddEvent records event.
func (r *Recorder) AddEvent(event Event) {
	r.Update(func(host *Host) { host.Events = append(host.Events, event) })
}

// AddClientCounters adds counters to those of the record.
func (r *Recorder) AddClientCounters(counters map[string]int) {
	r.Update(func(host *Host) {
		for name, count := range counters {
			host.ClientCounters[name] += count
		}
	})
}

// AddUsage records usage.
func (r *Recorder) AddUsage(usage Usage) {
	r.Update(func(host *Host) { host.Usage = append(host.Usage, usage) })
}

// AddAttack records attack. The checker sums the entries of one node.
func (r *Recorder) AddAttack(attack Attack) {
	r.Update(func(host *Host) { host.Attacks = append(host.Attacks, attack) })
}

// AddProblem records problem, unless the record already has maxProblemCount of them.
func (r *Recorder) AddProblem(problem Problem) {
	r.Update(func(host *Host) {
		if len(host.Problems) < maxProblemCount {
			host.Problems = append(host.Problems, problem)
		}
	})
}
