package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/chain/membership/membershiptest"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// submitChange returns the cause of the refusal, or "".
func (n *node) submitChange(change *membership.Change) membership.Cause {
	defer n.scheduleBatchEnd()
	if refusal, found := errors.AsType[*membership.Refusal](n.replica.SubmitChange(n.getLocalTime(), change)); found {
		return refusal.Cause
	}
	return ""
}

// requireTemporaryRefusal checks that the node neither takes change nor refuses it for good.
func (n *node) requireTemporaryRefusal(t *testing.T, change *membership.Change, expected membership.Cause) {
	t.Helper()
	defer n.scheduleBatchEnd()
	err := n.replica.SubmitChange(n.getLocalTime(), change)
	if refusal, found := errors.AsType[*membership.Refusal](err); !found || refusal.IsFinal() || refusal.Cause != expected {
		t.Errorf("seed %d: the error is %v, expected the cause %s and no final refusal, since a block may carry the change", n.run.scenario.Seed, err, expected)
	}
}

// newGovernedScenario has governance keys, which only a scenario with a change gets. The addition of a member is skipped.
func newGovernedScenario(validatorCount int) *Scenario {
	scenario := newLongEraScenario(validatorCount)
	scenario.AddChange(Change{Kind: membership.AddValidator, Nodes: []int{0}})
	return scenario
}

func (r *run) buildRemoval(index int) *membership.Change {
	return membershiptest.BuildChange(membership.GetState(r.latest), membership.Action{Kind: membership.RemoveValidator, Name: membershiptest.GetName(index)})
}

func TestRefusedChangeNeverApplies(t *testing.T) {
	t.Parallel()
	scenario := newGovernedScenario(4)
	observer := scenario.AddJoiner()
	scenario.MinDuration, scenario.Faults = 20*time.Second, []Fault{{Kind: FaultKill, Nodes: []int{3}, Start: 3 * time.Second, Duration: 6 * time.Second}}
	scenario.script = func(r *run) {
		for at, entry := range map[time.Duration]int{8 * time.Second: observer, 8500 * time.Millisecond: 0} {
			r.runAt(at, func() {
				if cause := r.nodes[entry].submitChange(r.buildRemoval(2)); (cause == membership.CauseNoActiveQuorum) != (entry != observer) {
					t.Errorf("node %d returns the cause %q, expected a refusal only at the validator", entry, cause)
				}
			})
		}
	}
	result := runChecked(t, scenario)
	requireFault(t, result, FaultKill)
	requireEpoch(t, result, 0)
}

// Validator 1 has accepted the change while validator 3 was active. Validator 0 then restarts, which empties its pool.
func TestPendingChangeIsRefusedByNoValidator(t *testing.T) {
	t.Parallel()
	scenario := newGovernedScenario(7)
	joiner := scenario.AddJoiner()
	scenario.MinDuration, scenario.Faults = 25*time.Second, []Fault{
		{Kind: FaultKill, Nodes: []int{3}, Start: 3 * time.Second, Duration: 14 * time.Second},
		{Kind: FaultKill, Nodes: []int{0}, Start: 6 * time.Second, Duration: time.Second},
	}
	scenario.script = func(r *run) {
		// Six of the nine weight units are active without validator 3.
		addition := r.buildChange(Change{Kind: membership.AddValidator, Nodes: []int{joiner}, Value: 2 * uint64(scenario.Nodes[0].Weight)})
		r.runAt(5500*time.Millisecond, func() {
			for _, receiver := range []*node{r.nodes[0], r.nodes[2]} {
				r.sendMessage(r.nodes[1], receiver, addition.Append([]byte{transport.KindEpochs + 2}))
			}
		})
		r.runAt(15*time.Second, func() {
			for _, entry := range []*node{r.nodes[0], r.nodes[2]} {
				if cause := entry.submitChange(addition); cause != "" || r.latest.Epoch != 0 {
					t.Errorf("node %d returns the cause %q in epoch %d, expected none in epoch 0", entry.id, cause, r.latest.Epoch)
				}
			}
		})
	}
	requireEpoch(t, runChecked(t, scenario), 1)
}

// The first blocks after a stall can repeat the time from before it.
func TestChangeThatExpiresInAStallNeverApplies(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		submissionTime, clockError time.Duration
		expectedCause              membership.Cause
	}{
		"first submission after the expiry": {10 * time.Second, 0, membership.CauseExpired},
		"submission before the expiry":      {7 * time.Second, 0, ""},
		"a leader ignores the expiry":       {10 * time.Second, -time.Hour, ""},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := uint64(13); seed <= 18; seed++ {
				scenario := newGovernedScenario(4)
				scenario.Seed, scenario.Nodes[0].ClockError = seed, test.clockError
				scenario.Faults = []Fault{{Kind: FaultPause, Nodes: []int{1, 2, 3}, Start: 5*time.Second + time.Duration(seed)*37*time.Millisecond, Duration: 6 * time.Second}}
				var finalCause membership.Cause
				scenario.MinDuration = 18 * time.Second
				scenario.script = func(r *run) {
					change := &membership.Change{
						ExpiresAt: testkit.StartTime.Add(8 * time.Second).ToSeconds(), Actions: []membership.Action{{Kind: membership.SetParameter, Name: "era_rounds", Value: 12}},
					}
					membershiptest.SignChange(r.network.ChainID, change, membership.GetState(r.latest).Governance.Keys...)
					r.runAt(test.submissionTime, func() {
						if test.expectedCause != "" {
							r.nodes[0].requireTemporaryRefusal(t, change, test.expectedCause)
						} else if cause := r.nodes[0].submitChange(change); cause != "" {
							t.Errorf("seed %d: the cause is %q, expected none", seed, cause)
						}
					})
					// Only a final block past the expiry makes a refusal final.
					r.runWhen(func() bool {
						return r.nodes[1].isRunning() && change.CheckExpiry(r.nodes[1].store.GetLastCommit().Time) != nil
					}, func() {
						r.runAt(r.now+2*time.Second, func() {
							refusal, found := errors.AsType[*membership.Refusal](r.nodes[1].replica.SubmitChange(r.nodes[1].getLocalTime(), change))
							if found && refusal.IsFinal() {
								finalCause = refusal.Cause
							}
						})
					})
				}
				result := runChecked(t, scenario)
				requireFault(t, result, FaultPause)
				requireEpoch(t, result, 0)
				if finalCause != membership.CauseExpired {
					t.Errorf("seed %d: the cause after the stall is %q, expected %q", seed, finalCause, membership.CauseExpired)
				}
			}
		})
	}
}

func TestChainOutlastsTheRemovalOfItsOnlyLeader(t *testing.T) {
	t.Parallel()
	scenario := newGovernedScenario(3)
	scenario.Parameters.EraRounds, scenario.MinDuration = 64, 30*time.Second
	scenario.Nodes[0].Weight, scenario.Nodes[1].Weight, scenario.Nodes[2].Weight = 20, 3, 3
	scenario.Faults = []Fault{{Kind: FaultFlap, Nodes: []int{1, 2}, Start: 2 * time.Second, Duration: 18 * time.Second, Period: 400 * time.Millisecond}}
	scenario.script = func(r *run) {
		r.runAt(22*time.Second, func() {
			standings := r.nodes[0].replica.GetCore().GetDAG().Start.Standings
			if slices.ContainsFunc(standings[1:], func(standing chain.Standing) bool { return standing.Suspension == 0 }) {
				t.Errorf("the standings are %v, expected two suspensions", standings)
			}
			r.nodes[0].submitChange(r.buildRemoval(0))
		})
	}
	requireEpoch(t, runChecked(t, scenario), 1)
}

func TestChainOfVersion2ActivatesVersion3UnlessItsLeasesLackIt(t *testing.T) {
	t.Parallel()
	for _, rules := range []chain.RulesVersion{chain.RulesVersion2, chain.RulesVersion3} {
		scenario := NewScenario(1, 4)
		scenario.Parameters.Rules, scenario.AnnouncedRules, scenario.MinDuration = chain.RulesVersion2, rules, 6*time.Second
		scenario.AddChange(Change{Kind: membership.RotateKey, Nodes: []int{1}})
		scenario.script = func(r *run) {
			r.runAt(6*time.Second, func() {
				if current := r.nodes[0].replica.GetCore().GetDAG().Start.Rules; current != rules {
					t.Errorf("the era has rules version %d, expected %d", current, rules)
				}
			})
		}
		requireEpoch(t, runChecked(t, scenario), 1)
	}
}

// The observer returns after the reinstatement, and executes the block with the evidence.
func TestEvidenceOfAFutureEraDoesNotAccuseTheNextKeyOfItsIndex(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(0, 4)
	scenario.Parameters.EraRounds, scenario.Parameters.SnapshotInterval, scenario.SubmitInterval = 256, 1024, 50*time.Millisecond
	scenario.markByzantine(0)
	observer := scenario.AddJoiner()
	for index := range scenario.Nodes {
		scenario.Nodes[index].DiskCap = 1 << 30
	}
	scenario.AddChange(Change{Start: 200 * time.Second, Kind: membership.ReinstateValidator, Nodes: []int{0}})
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{observer}, Start: 3 * time.Second, Duration: 207 * time.Second}}
	scenario.MinDuration, scenario.StopsAtHeal = 230*time.Second, true
	scenario.script = func(r *run) {
		r.runAt(4*time.Second, func() {
			var headers [2]chain.Header
			for index := range headers {
				headers[index].Body = (&chain.HeaderBody{Era: 1 << 40, Round: chain.Round(index)}).Seal(r.network.ChainID)
				headers[index].Sign(r.nodes[0].signers[0])
			}
			for _, receiver := range r.nodes[1:observer] {
				r.sendMessage(r.nodes[0], receiver, wire.Encode(receiver.getStatus().Era, &wire.Units{Batch: wire.Batch{{Evidence: chain.NewEvidence(headers[0], headers[1])}}}))
			}
		})
		r.runAt(199*time.Second, func() {
			if !r.nodes[1].replica.GetCore().GetDAG().Start.Standings[0].Banned {
				t.Error("validator 0 is not banned before its reinstatement")
			}
		})
	}
	result := runChecked(t, scenario)
	requireEpoch(t, result, 1)
	for index, node := range result.Nodes {
		if view := node.Views[0]; view.IsEquivocator || view.IsBanned {
			t.Errorf("node %d accuses the new key of validator 0", index)
		}
	}
}

// The last change of this seed would raise the weight of the attackers to between 33% and a third.
func TestRandomChangesKeepAttackersBelowTheNetworkThreshold(t *testing.T) {
	t.Parallel()
	runChecked(t, GenerateChanges(70189, 0))
}

// The removed validator is a quorum of the old set, and certifies the change while it is cut off.
func TestNewSetFetchesTheLastBlocksFromARemovedValidator(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{2, 3} {
		for _, snapshotInterval := range []chain.Height{4, 1024} {
			scenario := newGovernedScenario(validatorCount)
			scenario.Nodes[0].Weight, scenario.Parameters.SnapshotInterval = 20, snapshotInterval
			scenario.MinDuration = 25 * time.Second
			scenario.script = func(r *run) {
				r.runAt(5050*time.Millisecond, func() { r.nodes[0].submitChange(r.buildRemoval(0)) })
				r.runWhen(r.hasProposedChange, func() { r.addFault(Fault{Kind: FaultPartition, Nodes: []int{0}, Duration: 20 * time.Second}) })
				r.runAt(24*time.Second, func() {
					if height := r.nodes[1].store.GetLastCommit().Height; r.latest.Epoch != 1 || height+1 >= r.latest.FirstHeight {
						t.Errorf("validator 1 has height %d, expected less than the last of epoch 0 in epoch %d", height, r.latest.Epoch)
					}
				})
			}
			result := runChecked(t, scenario)
			requireFault(t, result, FaultPartition)
			requireEpoch(t, result, 1)
		}
	}
}

// In these seeds, a key that has just joined proposes in round 1, and validators with a handover follow it.
func TestValidatorsFollowANewKeyInTheFirstRoundOfItsEpoch(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{888, 2105} {
		runChecked(t, GenerateChanges(seed, 0))
	}
}

func TestReplacedChangeNeverReplacesItsCorrection(t *testing.T) {
	t.Parallel()
	scenario := newGovernedScenario(4)
	scenario.MinDuration, scenario.Faults = 15*time.Second, []Fault{{Kind: FaultPause, Nodes: []int{2, 3}, Start: 4 * time.Second, Duration: 4 * time.Second}}
	isHalted := true
	scenario.script = func(r *run) {
		buildChange := func(lifetime time.Duration, action membership.Action) *membership.Change {
			change := &membership.Change{ExpiresAt: testkit.StartTime.Add(lifetime).ToSeconds(), Actions: []membership.Action{action}}
			membershiptest.SignChange(r.network.ChainID, change, membership.GetState(r.latest).Governance.Keys...)
			return change
		}
		halt := buildChange(time.Hour, membership.Action{Kind: membership.Halt})
		r.runAt(6*time.Second, func() {
			r.nodes[0].submitChange(buildChange(2*time.Hour, membership.Action{Kind: membership.SetParameter, Name: "era_rounds", Value: 48}))
		})
		r.runAt(7*time.Second, func() {
			for _, receiver := range r.nodes[:2] {
				r.sendMessage(r.nodes[1-receiver.id], receiver, halt.Append([]byte{transport.KindEpochs + 2}))
			}
		})
		r.runAt(7500*time.Millisecond, func() {
			r.nodes[1].requireTemporaryRefusal(t, halt, membership.CauseConflict)
		})
		r.runAt(scenario.MinDuration-time.Millisecond, func() { isHalted = r.latest.IsHalted })
	}
	result := runChecked(t, scenario)
	requireFault(t, result, FaultPause)
	if requireEpoch(t, result, 1); isHalted {
		t.Error("the replaced halt has ended the chain")
	}
}

// Without validator 0, the five validators that run after the stall would be four of six, which is no quorum.
func TestChangeFromAStallWaitsUntilFailedValidatorsAreInactive(t *testing.T) {
	t.Parallel()
	checkChangeFromAStall(t, 1, 0)
	// The returning validator has failed long before the stall, and so has not seen it.
	for seed := range uint64(4) {
		checkChangeFromAStall(t, seed, 4*time.Second)
	}
}

func checkChangeFromAStall(t *testing.T, seed uint64, lead time.Duration) {
	stallTime := 4500*time.Millisecond + lead
	scenario := newGovernedScenario(7)
	scenario.Seed = seed
	scenario.Parameters.EraRounds, scenario.StopsAtHeal = 256, true
	scenario.Faults = []Fault{
		{Kind: FaultKill, Nodes: []int{4}, Start: stallTime - lead, Duration: 8*time.Second + lead},
		{Kind: FaultKill, Nodes: []int{5, 6}, Start: stallTime, Duration: 20 * time.Second},
	}
	var status replica.Status
	var epoch chain.Epoch
	scenario.script = func(r *run) {
		r.runAt(stallTime+6*time.Second, func() { r.nodes[0].submitChange(r.buildRemoval(0)) })
		r.runAt(stallTime+19*time.Second, func() { status, epoch = r.nodes[1].getStatus(), r.latest.Epoch })
	}
	if requireFault(t, runChecked(t, scenario), FaultKill); status.State != replica.StateVoting || epoch != 0 {
		t.Errorf("validator 1 is %s in epoch %d, expected voting in epoch 0", status.State, epoch)
	}
}

// In each case, five validators run after the stall, one of which the pending change would remove.
func TestChangeCountsNoValidatorThatHasFailedBeforeOrInAStall(t *testing.T) {
	t.Parallel()
	const stallTime, returnTime, checkTime = 8 * time.Second, 16 * time.Second, 27 * time.Second
	buildFault := func(kind FaultKind, start, end time.Duration, nodes ...int) Fault {
		return Fault{Kind: kind, Nodes: nodes, Start: start, Duration: end - start}
	}
	for name, test := range map[string]struct {
		faults         []Fault
		submissionTime time.Duration
	}{
		"a paused validator ends the stall": {
			[]Fault{buildFault(FaultPause, stallTime, returnTime, 4), buildFault(FaultKill, stallTime, checkTime+time.Second, 5, 6)}, 14 * time.Second,
		},
		"validators fail in the stall": {
			[]Fault{buildFault(FaultKill, stallTime, returnTime, 2, 3, 4), buildFault(FaultKill, 12*time.Second, checkTime+time.Second, 5, 6)}, 14 * time.Second,
		},
		"the change has waited for the returning validator": {
			[]Fault{
				buildFault(FaultPause, 3*time.Second, returnTime, 4), buildFault(FaultKill, 3*time.Second, checkTime+time.Second, 5),
				buildFault(FaultKill, stallTime, checkTime+time.Second, 6),
			}, 3 * time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				scenario := newGovernedScenario(7)
				scenario.Seed, scenario.Faults, scenario.Parameters.EraRounds, scenario.StopsAtHeal = seed, test.faults, 256, true
				scenario.script = func(r *run) {
					r.runAt(test.submissionTime, func() {
						if cause := r.nodes[0].submitChange(r.buildRemoval(0)); cause != "" {
							t.Errorf("seed %d: the cause is %q, expected none", seed, cause)
						}
					})
					r.runAt(checkTime, func() {
						if state := r.nodes[1].getStatus().State; state != replica.StateVoting || r.latest.Epoch != 0 {
							t.Errorf("seed %d: validator 1 is %s in epoch %d, expected voting in epoch 0", seed, state, r.latest.Epoch)
						}
					})
				}
				result := runChecked(t, scenario)
				for _, fault := range test.faults {
					requireFault(t, result, fault.Kind)
				}
			}
		})
	}
}

// An observer's message waits in the socket of a paused validator, while another one refuses the change.
func TestPausedValidatorIgnoresAChangeThatHasWaitedInItsSocket(t *testing.T) {
	t.Parallel()
	for _, rules := range []chain.RulesVersion{chain.RulesVersion2, chain.RulesVersion3} {
		// The message's deadline lies between the ends of these pauses.
		for _, duration := range []time.Duration{7 * time.Second, 9 * time.Second} {
			t.Run(fmt.Sprintf("rules version %d, pause of %s", rules, duration), func(t *testing.T) { checkChangeInASocket(t, rules, duration) })
		}
	}
}

func checkChangeInASocket(t *testing.T, rules chain.RulesVersion, pauseDuration time.Duration) {
	scenario := newGovernedScenario(4)
	observer := scenario.AddJoiner()
	scenario.Parameters.Rules, scenario.AnnouncedRules = rules, rules
	scenario.MinDuration, scenario.Faults = 25*time.Second, []Fault{{Kind: FaultPause, Nodes: []int{3}, Start: 3 * time.Second, Duration: pauseDuration}}
	scenario.script = func(r *run) {
		r.runAt(3*time.Second+deadConnectionTimeout-100*time.Millisecond, func() {
			if r.nodes[observer].links[3].connectionID == 0 {
				t.Error("the observer has no connection to the paused validator")
			}
			r.nodes[observer].submitChange(r.buildRemoval(2))
		})
		r.runAt(9*time.Second, func() {
			if cause := r.nodes[0].submitChange(r.buildRemoval(2)); cause != membership.CauseNoActiveQuorum {
				t.Errorf("the cause is %q, expected %q", cause, membership.CauseNoActiveQuorum)
			}
		})
	}
	result := runChecked(t, scenario)
	requireFault(t, result, FaultPause)
	requireEpoch(t, result, 0)
}

// An observer of an earlier release sends a change without a deadline.
func TestPausedValidatorIgnoresAChangeWithoutADeadline(t *testing.T) {
	t.Parallel()
	for _, rules := range []chain.RulesVersion{chain.RulesVersion2, chain.RulesVersion3} {
		t.Run(fmt.Sprint("rules version ", rules), func(t *testing.T) {
			scenario := newGovernedScenario(4)
			observer := scenario.AddJoiner()
			scenario.Parameters.Rules, scenario.AnnouncedRules = rules, rules
			scenario.MinDuration, scenario.Faults = 25*time.Second, []Fault{{Kind: FaultPause, Nodes: []int{3}, Start: 3 * time.Second, Duration: 7 * time.Second}}
			scenario.script = func(r *run) {
				r.runAt(6*time.Second, func() {
					r.sendMessage(r.nodes[observer], r.nodes[3], r.buildRemoval(2).Append([]byte{transport.KindEpochs + 2}))
				})
				r.runAt(9*time.Second, func() {
					if cause := r.nodes[0].submitChange(r.buildRemoval(2)); cause != membership.CauseNoActiveQuorum {
						t.Errorf("the cause is %q, expected %q", cause, membership.CauseNoActiveQuorum)
					}
				})
			}
			result := runChecked(t, scenario)
			requireFault(t, result, FaultPause)
			requireEpoch(t, result, 0)
		})
	}
}

// Validator 3 accepts a client's change while it cannot send, so validator 0 does not know of it.
func TestChangeThatACutOffValidatorHoldsGetsNoFinalRefusal(t *testing.T) {
	t.Parallel()
	scenario := newGovernedScenario(4)
	scenario.MinDuration, scenario.Faults = 25*time.Second, []Fault{{Kind: FaultPartition, Nodes: []int{3}, Start: 3 * time.Second, Duration: 7 * time.Second}}
	var err error
	scenario.script = func(r *run) {
		r.runAt(3*time.Second+time.Millisecond, func() { r.nodes[3].submitChange(r.buildRemoval(2)) })
		r.runAt(9*time.Second, func() { err = r.nodes[0].replica.SubmitChange(r.nodes[0].getLocalTime(), r.buildRemoval(2)) })
	}
	result := runChecked(t, scenario)
	requireFault(t, result, FaultPartition)
	requireEpoch(t, result, 1)
	if refusal, found := errors.AsType[*membership.Refusal](err); !found || refusal.IsFinal() || strings.Contains(err.Error(), "refused") {
		t.Errorf("the error is %v, expected one that is no final refusal", err)
	}
}

func TestObserverWithASlowClockPassesAChangeOn(t *testing.T) {
	t.Parallel()
	scenario := newGovernedScenario(4)
	observer := scenario.AddJoiner()
	scenario.MinDuration, scenario.Nodes[observer].ClockError = 10*time.Second, -time.Minute
	scenario.script = func(r *run) { r.runAt(6*time.Second, func() { r.nodes[observer].submitChange(r.buildRemoval(2)) }) }
	requireEpoch(t, runChecked(t, scenario), 1)
}

// In these seeds, one validator is a quorum alone, and its eras of four or eight rounds last about a round trip.
func TestChangeAppliesAlthoughTheNewSetLags(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1676, 1986, 2820} {
		runChecked(t, GenerateChanges(seed, 0))
	}
}

// The observer loses the notice of an epoch with a further validator, and then gets the last block of one of its eras.
func TestLostEpochNoticeCausesNoPenalty(t *testing.T) {
	t.Parallel()
	runChecked(t, GenerateChanges(4654, 0))
}
