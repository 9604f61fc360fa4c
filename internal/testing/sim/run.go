// Package sim runs whole networks of the production replica, block store and
// catch-up code on a virtual clock, network and disk, and checks the promises
// that result.go lists on every event.
//
// A run has three phases:
//  1. Faults start and end on the scenario's schedule, under client load.
//  2. Once the last has ended, a new block must become final within
//     MaxResumeRounds and MaxResumeTime.
//  3. The eras must change, and every honest node must catch up, vote, hold all
//     evidence and see its entries executed.
//
// One goroutine and one seeded generator drive everything, so a scenario reproduces its run exactly.
package sim

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership/membershiptest"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// Options change what a run prints, never what it does.
type Options struct {
	// Trace receives the logs of all nodes, with the virtual time. It may be nil.
	Trace io.Writer
	// TracesMessages adds a line for each delivered message.
	TracesMessages bool
}

// run is the state of one simulation.
type run struct {
	clock
	progress
	proofRecord
	leaseRecord
	epochRecord
	changeRecord
	scenario *Scenario
	options  Options
	// network is the genesis.
	network *chain.Network
	nodes   []*node
	// sharedKeyNodes lists the second homes and their originals.
	sharedKeyNodes []*node
	random         *rand.Rand
	logger         *slog.Logger
	result         *Result

	// safeThreshold is the lowest threshold above the attackers' weight.
	safeThreshold chain.Percent
	// commits is the one order.
	commits map[chain.Height]chain.Commit

	// dropsMessage, if set, is called for each message that is sent on an open connection.
	dropsMessage func(sender, receiver *node, message []byte) bool
	// dropsDatagram, if set, does the same for the messages of transport.LaneDatagram only.
	dropsDatagram func(sender, receiver *node) bool

	lastFinalityTime              time.Duration
	lastConnectionID, lastTimerID uint32
	isFinished                    bool
}

// Run simulates scenario until it has settled or a check has failed.
func Run(scenario *Scenario, options Options) (result *Result) {
	current := newRun(scenario, options)
	defer func() {
		if cause := recover(); cause != nil {
			current.recordViolation(CheckPanic, "%v\n%s", cause, debug.Stack())
		}
		result = current.result
		result.Duration, result.RoundCount, result.Era, result.Height = current.now, current.roundCount, current.frontier.era, current.finalHeight
	}()
	current.scheduleScenario()
	for !current.isFinished {
		switch next := current.popEvent(); {
		case next.action != nil:
			next.action()
		case next.message != nil:
			current.deliverMessage(next)
		default:
			next.node.handleTimer(next.id)
		}
	}
	for _, subject := range current.nodes {
		current.result.Nodes = append(current.result.Nodes, subject.buildNodeResult())
	}
	current.countAttacks()
	return current.result
}

func newRun(scenario *Scenario, options Options) *run {
	network, _ := testkit.NewNetwork(scenario.GetWeights(), scenario.Parameters)
	if len(scenario.Changes) != 0 {
		membershiptest.AddGovernance(network)
	}
	created := &run{
		epochRecord: epochRecord{latest: network, keyHolders: map[chain.PublicKey]*node{}},
		scenario:    scenario, options: options, network: network, random: rand.New(rand.NewPCG(scenario.Seed, 1)),
		result: &Result{Scenario: scenario, FaultCounts: map[FaultKind]int{}}, commits: map[chain.Height]chain.Commit{},
	}
	created.checkedProofs, created.speculatedCommits = map[proofKey]bool{}, map[chain.Hash]chain.Commit{}
	created.signingHomes = map[signingRight]signingHome{}
	created.logger = created.newLogger()
	for index, spec := range scenario.Nodes {
		created.nodes = append(created.nodes, &node{
			run: created, id: transport.PeerID(index), key: transport.PeerID(index), spec: spec, signer: testkit.NewSigner(index), logger: created.logger.With("node", index),
			disk: memfs.New(created.random.Uint64()), reads: freshness.NoReads{}, links: make([]link, len(scenario.Nodes)),
			nodeRecord: nodeRecord{publishedUnits: map[unitPosition]chain.Hash{}, evidenceRecords: map[chain.ValidatorIndex]*chain.Evidence{}},
		})
		subject := created.nodes[index]
		if spec.SecondHomeOf != nil {
			subject.shareKey(created.nodes[*spec.SecondHomeOf])
			continue
		}
		if spec.Weight == 0 && len(scenario.Changes) != 0 {
			// A key that joins must be a point of the curve.
			subject.signer = &testkit.Signer{PublicKey: membershiptest.DeriveKey("joiner", index)}
		}
		subject.signers, created.keyHolders[subject.signer.PublicKey] = []*testkit.Signer{subject.signer}, subject
	}
	for _, subject := range created.nodes {
		subject.indexes = slices.Repeat([]int{-1}, len(created.nodes))
		subject.setView(network)
	}
	created.assignProcessors()
	created.safeThreshold = created.computeHostilePercent(network) + 1
	return created
}

func (r *run) newLogger() *slog.Logger {
	if r.options.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(r.options.Trace, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			switch attribute.Key {
			case slog.TimeKey:
				return slog.String(slog.TimeKey, fmt.Sprintf("%.4f", r.now.Seconds()))
			case slog.LevelKey:
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

func (r *run) scheduleScenario() {
	for _, subject := range r.nodes {
		if err := replica.Initialize(subject.disk, logDirectory, r.network, subject.signer.PublicKey); err != nil {
			r.recordViolation(CheckFatalError, "initialize node %d: %v", subject.id, err)
		}
		r.scheduleAction(0, subject.startProcess)
	}
	r.remainingFaults = len(r.scenario.Faults)
	for _, fault := range r.scenario.Faults {
		r.scheduleAction(fault.Start, func() { r.beginFault(fault) })
	}
	if r.scenario.SubmitInterval > 0 {
		r.scheduleAction(0, r.submitEntry)
	}
	r.scheduleAction(pollInterval, r.runPeriodicChecks)
	if len(r.scenario.Changes) != 0 {
		r.scheduleAction(0, r.advanceChanges)
	}
	if r.scenario.script != nil {
		r.scenario.script(r)
	}
}

// drawDuration returns a uniform duration from 0 to limit.
func (r *run) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit) + 1))
}

// updateDigest mixes value and the current time into Result.Digest.
func (r *run) updateDigest(value uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	r.result.Digest = (r.result.Digest*multiplier+value)*multiplier + uint64(r.now)
}

// recordViolation ends the run. Only the first violation is kept, because later ones follow from it.
func (r *run) recordViolation(check Check, format string, arguments ...any) {
	r.isFinished = true
	if r.result.Violation == nil {
		r.result.Violation = &Violation{Check: check, Time: r.now, Detail: fmt.Sprintf(format, arguments...)}
	}
}
