package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/signing"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// twoHomes scripts validator 0 on its first machine and on a second one. Its steps run in sequence.
type twoHomes struct {
	*run
	t             *testing.T
	first, second *node
	// time is that of the next step.
	time time.Duration
}

// newTwoHomesScenario calls script, whose first step runs in era 1 unless it sets twoHomes.time.
func newTwoHomesScenario(t *testing.T, seed uint64, weights []chain.Weight, script func(*twoHomes)) *Scenario {
	scenario := NewScenario(seed, len(weights))
	scenario.Parameters.EraRounds, scenario.EraChanges = 128, 1
	for index, weight := range weights {
		scenario.Nodes[index].Weight = weight
	}
	second := scenario.AddSecondHome(0)
	scenario.script = func(r *run) {
		script(&twoHomes{run: r, t: t, first: r.nodes[0], second: r.nodes[second], time: firstGrantTime + time.Second + time.Duration(seed)*31*time.Millisecond})
	}
	return scenario
}

// addStep runs actions delay after the previous step.
func (h *twoHomes) addStep(delay time.Duration, actions ...func()) {
	h.time += delay
	h.runAt(h.time, func() {
		for _, action := range actions {
			action()
		}
	})
}

func (h *twoHomes) startSecond(kind FaultKind) func() {
	return func() { h.second.startSecondHome(kind) }
}

func (h *twoHomes) startFault(kind FaultKind, subject *node, duration time.Duration) func() {
	return func() {
		h.addFault(Fault{Kind: kind, Nodes: []int{int(subject.id)}, Duration: duration, Period: 300 * time.Millisecond})
	}
}

// stallChain stops the last validator, so that a quorum of four needs validator 0.
func (h *twoHomes) stallChain(duration time.Duration) func() {
	return h.startFault(FaultKill, h.nodes[h.second.id-1], duration)
}

func (n *node) restartProcess() {
	n.suspendNode()
	n.resumeNode()
}

func (h *twoHomes) confirmMove() {
	h.second.suspendNode()
	testutil.RequireNoError(h.t, replica.ConfirmMove(h.second.disk, logDirectory, h.second.getWallTime()))
	h.second.resumeNode()
}

func (h *twoHomes) orderTakeOver() { h.second.spec.TakesOver = true }

func (h *twoHomes) requireRole(subject *node, expected signing.State) func() {
	return func() {
		if lease := subject.getStatus().Lease; lease.Role != expected {
			h.t.Errorf("at %s: node %d is %q in era %d, expected %s", h.now, subject.id, lease.Role, lease.Era, expected)
		}
	}
}

// holdRequests withholds the lease requests of subject. The result delivers them, and lets later ones pass.
func (h *twoHomes) holdRequests(subject *node) (deliverRequests func()) {
	var held []byte
	isHolding := true
	h.dropsMessage = func(sender, _ *node, encoded []byte) bool {
		isHeld := isHolding && sender == subject && h.decodeLeaseRequest(encoded) != nil
		if isHeld && held == nil {
			held = encoded
		}
		return isHeld
	}
	return func() {
		if isHolding = false; held == nil {
			h.t.Fatalf("node %d has sent no request", subject.id)
		}
		h.sendMessage(h.nodes[1], h.nodes[2], held)
		h.sendMessage(h.nodes[2], h.nodes[1], held)
	}
}

// Each case is a counterexample of a weaker rule, or of one of the limits that docs/threat-model.md states.
func TestLeaseCounterexamples(t *testing.T) {
	t.Parallel()
	const second, stall = time.Second, 20 * time.Second
	const holder, resumed, standby = signing.StateHolder, signing.StateResumed, signing.StateStandby
	const requesting, needsOverride = signing.StateRequesting, signing.StateNeedsOverride
	for name, testCase := range map[string]struct {
		script     func(h *twoHomes)
		signsTwice bool
	}{
		"limit: memory image": {func(h *twoHomes) {
			// Equal seeds yield equal tokens.
			startWithSeed := func(startProcess func()) func() {
				return func() {
					random := h.random
					h.random = rand.New(rand.NewPCG(1, 1))
					startProcess()
					h.random = random
				}
			}
			h.addStep(0, h.first.suspendNode, startWithSeed(h.first.resumeNode))
			h.addStep(3*second, h.requireRole(h.first, holder), startWithSeed(h.startSecond(FaultRunImage)), h.requireRole(h.second, holder))
			h.addStep(0, h.startFault(FaultPause, h.second, 2*second), h.startFault(FaultDropOutbound, h.first, 2*second))
			h.addStep(second, h.first.suspendNode)
		}, true},
		"limit: disk image in a stall beside its original": {func(h *twoHomes) {
			h.addStep(0, h.stallChain(stall))
			h.addStep(second, h.startFault(FaultCutOutbound, h.first, stall), h.startFault(FaultPause, h.first, 15*second))
			h.addStep(second, h.startSecond(FaultRunImage), h.startFault(FaultReset, h.first, second))
		}, true},
		"limit: wrong override": {func(h *twoHomes) {
			h.addStep(0, h.stallChain(stall), h.startSecond(FaultRunCopy), h.second.suspendNode, h.startFault(FaultDropOutbound, h.first, stall))
			h.addStep(3*second, h.first.suspendNode, h.confirmMove, h.second.resumeNode)
		}, true},
		"limit: two first homes before the first grant": {func(h *twoHomes) {
			h.time = 0
			h.addStep(0, func() {
				h.dropsMessage = func(sender, _ *node, _ []byte) bool {
					return sender == h.first && len(sender.publishedUnits)+len(sender.unpublishedUnits) != 0
				}
			})
			h.addStep(second, h.first.suspendNode, h.startSecond(FaultRunStandby))
		}, true},
		"stall after a grant to a lost home": {func(h *twoHomes) {
			h.addStep(0, h.orderTakeOver, h.startSecond(FaultRunStandby))
			h.addStep(4*second, h.requireRole(h.second, holder), h.second.destroyDisk, h.stallChain(stall))
			h.addStep(stall-second, h.requireRole(h.first, needsOverride))
		}, false},
		"copy in a stall beside its paused original": {func(h *twoHomes) {
			h.addStep(0, h.stallChain(2*stall), h.startFault(FaultPause, h.first, 2*stall), h.startSecond(FaultRunCopy))
			h.addStep(2*stall-second, h.requireRole(h.second, needsOverride))
		}, false},
		"restarted copy in a stall": {func(h *twoHomes) {
			h.addStep(0, h.startSecond(FaultRunCopy), h.stallChain(stall))
			h.addStep(second, h.startFault(FaultKill, h.first, stall), h.second.restartProcess)
			h.addStep(stall-2*second, h.requireRole(h.second, needsOverride))
		}, false},
		"lost log in a stall": {func(h *twoHomes) {
			h.addStep(0, h.stallChain(stall), h.startFault(FaultWipeLog, h.first, second))
			h.addStep(stall-second, h.requireRole(h.first, needsOverride))
		}, false},
		"disk image in a stall with a visible later unit": {func(h *twoHomes) {
			h.addStep(0, h.startSecond(FaultRunImage), h.second.suspendNode)
			h.addStep(second, h.stallChain(stall), h.startFault(FaultKill, h.first, stall), h.second.resumeNode)
			h.addStep(stall-second, h.requireRole(h.second, needsOverride))
		}, false},
		"disk image of a running holder": {func(h *twoHomes) {
			h.addStep(0, h.startSecond(FaultRunImage))
			h.addStep(10*second, h.requireRole(h.first, holder), h.requireRole(h.second, standby))
		}, false},
		"disk image after a clean stop, and its original": {func(h *twoHomes) {
			h.addStep(0, func() { h.first.stopCleanly(h.t) }, h.startSecond(FaultRunImage), h.first.resumeNode)
			h.addStep(10*second, func() {
				if roles := [2]signing.State{h.first.getStatus().Lease.Role, h.second.getStatus().Lease.Role}; roles != [2]signing.State{holder, standby} &&
					roles != [2]signing.State{standby, holder} {
					h.t.Errorf("the roles are %v, expected a holder and a standby", roles)
				}
			})
		}, false},
		"request of a stopped predecessor wins": {func(h *twoHomes) {
			deliverRequests := func() {}
			h.addStep(0, func() { deliverRequests = h.holdRequests(h.first) }, h.first.restartProcess)
			h.addStep(second, h.first.suspendNode, func() { deliverRequests() })
			h.addStep(100*time.Millisecond, h.first.resumeNode)
			h.addStep(8*second, h.requireRole(h.first, holder), func() {
				if era := h.first.getStatus().Lease.Lease.FirstEra; era != 3 {
					h.t.Errorf("the lease begins in era %d, expected 3", era)
				}
			})
		}, false},
		"replayed request": {func(h *twoHomes) {
			deliverRequests := func() {}
			h.addStep(0, func() { deliverRequests = h.holdRequests(h.first) }, h.first.restartProcess)
			h.addStep(second, func() { h.dropsMessage = nil }, h.first.restartProcess)
			h.addStep(4*second, h.requireRole(h.first, holder), func() { deliverRequests() })
			h.addStep(4*second, func() {
				if lease := h.first.getStatus().Lease; lease.Role != holder || lease.Lease.FirstEra != 2 {
					h.t.Errorf("%+v after the replay, expected the lease of era 2", lease)
				}
			})
		}, false},
		"take-over beside the holder, and then an exit": {func(h *twoHomes) {
			h.addStep(0, h.orderTakeOver, h.startSecond(FaultRunStandby))
			h.addStep(5*second, h.requireRole(h.first, standby), h.requireRole(h.second, holder), h.second.suspendNode)
			h.addStep(10*second, h.requireRole(h.first, holder))
		}, false},
		"resumption in an era that grants the lease to another home": {func(h *twoHomes) {
			deliverRequests := func() {}
			h.addStep(0, func() { deliverRequests = h.holdRequests(h.second) }, h.orderTakeOver, h.startSecond(FaultRunStandby))
			h.addStep(second, h.stallChain(stall), func() { deliverRequests() })
			h.addStep(50*time.Millisecond, h.first.restartProcess)
			h.addStep(2*second, h.requireRole(h.first, requesting))
			h.runWhen(func() bool { return h.now > h.time && h.first.getStatus().Lease.Role == resumed }, func() {})
			h.runAt(h.time+12*second, h.requireRole(h.second, holder))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := newTwoHomesScenario(t, 1, []chain.Weight{1, 1, 1, 1}, testCase.script)
			if testCase.signsTwice {
				requireViolation(t, Run(scenario, Options{}), CheckDoubleSigning, CheckSingleSigner)
			} else {
				runChecked(t, scenario)
			}
		})
	}
}

// The original is interrupted while a second home starts, which has faults of its own. Both then run on.
func TestSecondHomeNeverSignsBesideItsOriginal(t *testing.T) {
	t.Parallel()
	secondFaults := map[string]func(h *twoHomes){
		"no fault": func(*twoHomes) {},
		"restarts": func(h *twoHomes) {
			for _, delay := range []time.Duration{20 * time.Millisecond, time.Second, 2 * time.Second, 3 * time.Second} {
				h.addStep(delay, h.second.restartProcess)
			}
		},
		"second move": func(h *twoHomes) {
			h.addStep(2500*time.Millisecond, func() { h.second.restoreDisk(h.second.disk.CopyFiles()) })
		},
		"resets": func(h *twoHomes) { h.addStep(0, h.startFault(FaultReset, h.second, 6*time.Second)) },
		"uninformed peer": func(h *twoHomes) {
			h.addStep(0, func() {
				// Validator 1 hears only the original, and the other peers only the second home.
				h.dropsMessage = func(sender, receiver *node, _ []byte) bool {
					return sender.key == 0 && (sender == h.first) != (receiver.id == 1)
				}
			})
			h.addStep(12*time.Second, func() { h.dropsMessage = nil })
		},
	}
	for _, weights := range [][]chain.Weight{{1, 1, 1, 1}, {2, 1, 1, 1}, {2, 1, 1}, {7, 1, 1}}[:testutil.SelectCoverage(1, 4)] {
		for _, kind := range []FaultKind{FaultRunCopy, FaultRunStandby} {
			for index, originalFault := range []FaultKind{FaultPause, FaultPartition, FaultDropOutbound, FaultKill} {
				for name, addFaults := range secondFaults {
					t.Run(fmt.Sprint(weights, " ", kind, " ", originalFault, " ", name), func(t *testing.T) {
						t.Parallel()
						scenario := newTwoHomesScenario(t, uint64(index), weights, func(h *twoHomes) {
							h.addStep(0, h.startSecond(kind), h.startFault(originalFault, h.first, 10*time.Second))
							addFaults(h)
						})
						scenario.Parameters.EraRounds = 32
						requireFault(t, runChecked(t, scenario), originalFault)
					})
				}
			}
		}
	}
}

// No lease names a home yet, and the chain cannot grant one without validator 0.
func TestFirstHomeResumesAlthoughItsStandbyConnectedEarlier(t *testing.T) {
	t.Parallel()
	requireFault(t, runChecked(t, newTwoHomesScenario(t, 0, []chain.Weight{2, 1, 1}, func(h *twoHomes) {
		h.time = 0
		h.addStep(0, h.startFault(FaultKill, h.first, 2*time.Second), h.startSecond(FaultRunStandby))
		// A home from init --recover has no log.
		h.addStep(0, func() { h.second.restoreDisk(memfs.New(0)) })
		h.addStep(time.Second, h.requireRole(h.second, signing.StateStandby))
		h.addStep(7*time.Second, h.requireRole(h.first, signing.StateHolder))
	})), FaultKill)
}

func TestTakeOverMovesAValidatorOfAnyWeightWithoutAStall(t *testing.T) {
	t.Parallel()
	for seed, weights := range [][]chain.Weight{{1, 1, 1, 1}, {2, 1, 1}, {7, 1, 1}} {
		for _, kind := range []FaultKind{FaultRunCopy, FaultRunStandby} {
			result := runChecked(t, newTwoHomesScenario(t, uint64(seed), weights, func(h *twoHomes) {
				h.addStep(0, h.orderTakeOver, h.startSecond(kind))
				h.addStep(8*time.Second, h.requireRole(h.first, signing.StateStandby), h.requireRole(h.second, signing.StateHolder),
					h.startFault(FaultKill, h.first, 5*time.Second))
			}))
			if result.LongestGap > 2*time.Second {
				t.Errorf("weights %v, %s: no block was final for %s, expected at most 2 s", weights, kind, result.LongestGap)
			}
		}
	}
}

// The holder fails at several points of an era, of which the first 16 rounds cannot end it.
func TestStandbyVotesWithinTenSecondsOfTheHoldersFailure(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	for _, submitInterval := range []time.Duration{0, 50 * time.Millisecond} {
		for _, kind := range []FaultKind{FaultKill, FaultPowerLoss, FaultPause} {
			t.Run(fmt.Sprint(kind, " ", submitInterval), func(t *testing.T) {
				t.Parallel()
				var longestDelay time.Duration
				for seed, round := range []chain.Round{1, 20, 50, 62} {
					scenario := newTwoHomesScenario(t, uint64(seed), []chain.Weight{1, 1, 1, 1}, func(h *twoHomes) {
						h.addStep(0, h.startSecond(FaultRunStandby))
						h.runWhen(func() bool { return h.now > h.time+2*time.Second && h.frontier.round == round }, func() {
							if status := h.second.getStatus(); status.State != replica.StateObserving || status.Lease.Role != signing.StateStandby {
								t.Errorf("the standby is %s with %+v, expected observing", status.State, status.Lease)
							}
							failedAt := h.now
							h.startFault(kind, h.first, 15*time.Second)()
							h.runWhen(func() bool { return h.second.state == replica.StateVoting }, func() { longestDelay = max(longestDelay, h.now-failedAt) })
						})
					})
					scenario.Timing, scenario.SubmitInterval, scenario.Parameters.EraRounds = consensus.GetDefaultTiming(), submitInterval, 64
					requireFault(t, runChecked(t, scenario), kind)
				}
				if t.Logf("longest delay: %s", longestDelay); longestDelay > 10*time.Second {
					t.Error("expected at most 10 s")
				}
			})
		}
	}
}

// The two homes swap roles 20 times in eras of the default length. With the link delay, a round takes about 80 ms.
func TestStandbyVotesWithinTenSecondsOfEveryFailure(t *testing.T) {
	t.Parallel()
	const failureCount = 20
	for _, submitInterval := range []time.Duration{0, 200 * time.Millisecond} {
		var delays []time.Duration
		scenario := newTwoHomesScenario(t, 1, []chain.Weight{1, 1, 1, 1}, func(h *twoHomes) {
			var failHolder func(holder, standby *node)
			failHolder = func(holder, standby *node) {
				h.runWhen(func() bool { return standby.isRunning() && standby.state == replica.StateObserving }, func() {
					failedAt := h.now
					holder.suspendNode()
					h.runWhen(func() bool { return standby.state == replica.StateVoting }, func() {
						holder.resumeNode()
						if delays = append(delays, h.now-failedAt); len(delays) < failureCount {
							failHolder(standby, holder)
						}
					})
				})
			}
			h.addStep(0, h.startSecond(FaultRunStandby), func() { failHolder(h.first, h.second) })
		})
		scenario.Timing, scenario.SubmitInterval = consensus.GetDefaultTiming(), submitInterval
		scenario.Parameters.EraRounds = chain.GetDefaultParameters().EraRounds
		for index := range scenario.Nodes {
			scenario.Nodes[index].Latency = 20 * time.Millisecond
		}
		runChecked(t, scenario)
		if t.Logf("delays: %s", delays); len(delays) != failureCount || slices.Max(delays) > 10*time.Second {
			t.Errorf("submit interval %s: expected %d delays of at most 10 s", submitInterval, failureCount)
		}
	}
}

// All nodes lose power at each point from a request to the first units under its grant: that of a
// restarted validator, or the first ones of all. In a star, no validator but 0 has direct links to a quorum.
func TestPowerLossOfAllNodesDuringAGrantNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for _, requestTime := range []time.Duration{0, firstGrantTime + time.Second} {
		for _, isStar := range []bool{false, true} {
			t.Run(fmt.Sprint("request at ", requestTime, ", star ", isStar), func(t *testing.T) {
				t.Parallel()
				leaseEras := map[chain.Era]bool{}
				for delay := 10 * time.Millisecond; delay < 2400*time.Millisecond; delay += testutil.SelectCoverage[time.Duration](5, 1) * 47 * time.Millisecond {
					scenario, lossTime := newLongEraScenario(5), requestTime+delay
					scenario.StopsAtHeal, scenario.MinDuration = true, lossTime+40*time.Second
					scenario.Faults = []Fault{{Kind: FaultPowerLoss, Nodes: listIndexes(0, 5), Start: lossTime, Duration: time.Second}}
					for index := 1; isStar && index < 5; index++ {
						scenario.Faults = append(scenario.Faults, Fault{Kind: FaultPartition, Nodes: []int{index}, Bridges: []int{0}, Start: lossTime, Duration: 40 * time.Second})
					}
					scenario.script = func(r *run) {
						if requestTime != 0 {
							r.runAt(requestTime, r.nodes[1].restartProcess)
						}
						r.runAt(lossTime-2*scriptInterval, func() { leaseEras[r.nodes[1].getStatus().Lease.Lease.FirstEra] = true })
						r.runWhen(func() bool {
							for _, subject := range r.nodes {
								if r.now <= lossTime || subject.getStatus().State != replica.StateVoting || subject.getStatus().Lease.Role != signing.StateHolder {
									return false
								}
							}
							return true
						}, func() { r.isFinished = true })
					}
					if result := runChecked(t, scenario); result.Duration >= scenario.MinDuration {
						t.Errorf("loss at %s: not every validator holds its lease before the heal", lossTime)
					}
				}
				if len(leaseEras) != 2 {
					t.Errorf("the losses met the leases of the eras %v, expected one before the grant and one after it", leaseEras)
				}
			})
		}
	}
}
