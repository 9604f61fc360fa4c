package sim

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/chain/membership/membershiptest"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica"
)

func requireEpoch(t *testing.T, result *Result, expected chain.Epoch) {
	t.Helper()
	if result.Epoch != expected {
		t.Fatalf("the run has ended in epoch %d, expected %d", result.Epoch, expected)
	}
}

// hasProposedChange reports whether some node has voted for a block with changes.
func (r *run) hasProposedChange() bool {
	return slices.ContainsFunc(r.nodes, func(subject *node) bool {
		if !subject.isRunning() || subject.replica.GetCore() == nil {
			return false
		}
		head := subject.replica.GetCore().GetHead()
		return head != nil && head.NextEpoch != nil
	})
}

func TestRandomChangesKeepPromises(t *testing.T) {
	t.Parallel()
	var epochCount, offerCount int
	appliedCounts := map[FaultKind]int{}
	generate := func(seed uint64) *Scenario { return GenerateChanges(seed, 5+int(seed%3)) }
	RunSeeds(0, 48, runtime.GOMAXPROCS(0), generate, func(result *Result) bool {
		if result.Violation != nil {
			t.Errorf("seed %d: %v", result.Scenario.Seed, result.Violation)
		}
		epochCount, offerCount = epochCount+int(result.Epoch), offerCount+result.EpochOfferCount
		for kind, count := range result.FaultCounts {
			appliedCounts[kind] += count
		}
		return !t.Failed()
	})
	for _, kind := range randomChangeKinds {
		if appliedCounts[FaultKind(kind)] == 0 {
			t.Errorf("no change of kind %s was applied", kind)
		}
	}
	if offerCount == 0 {
		t.Errorf("in %d epochs, no dial has got epochs instead of a connection", epochCount)
	}
}

func TestChangesAddLittleToTheLongestGap(t *testing.T) {
	t.Parallel()
	newScenario := func() *Scenario {
		scenario := newDefaultTimingScenario(1, 16)
		scenario.Parameters.EraRounds, scenario.SubmitInterval, scenario.MinDuration = 32, 10*time.Millisecond, 8*time.Second
		scenario.Costs = GetTestbedCosts()
		return scenario
	}
	// The start of a network has the longest gap of all.
	measureGap := func(scenario *Scenario) *Result {
		scenario.script = func(r *run) { r.runAt(2*time.Second, func() { r.result.LongestGap = 0 }) }
		return runChecked(t, scenario)
	}
	baseline, scenario := measureGap(newScenario()), newScenario()
	joiners := []int{scenario.AddJoiner(), scenario.AddJoiner(), scenario.AddJoiner()}
	for _, change := range []Change{
		{Kind: membership.AddValidator, Nodes: joiners[:2], Value: 1}, {Kind: membership.RotateKey, Nodes: []int{3}},
		{Kind: membership.RemoveValidator, Nodes: []int{4, 5}}, {Kind: membership.AddValidator, Nodes: joiners[2:], Value: 2},
		{Kind: membership.Leave, Nodes: []int{6}}, {Kind: membership.SetWeight, Nodes: []int{0}, Value: 3},
		{Kind: membership.SetParameter, Name: "max_payload_bytes", Value: 4096},
	} {
		change.Start = 2 * time.Second
		scenario.AddChange(change)
	}
	result := measureGap(scenario)
	requireEpoch(t, result, 7)
	t.Logf("the longest gap is %s with changes and %s without", result.LongestGap, baseline.LongestGap)
	if result.LongestGap > baseline.LongestGap+250*time.Millisecond {
		t.Error("the changes have added over 250 ms")
	}
	// The third joiner takes an index that the removal has vacated.
	if count := len(result.Nodes[0].Views); count != 18 || result.Nodes[joiners[2]].Status.State != replica.StateVoting {
		t.Errorf("the set has %d indexes and its last joiner is %s, expected 18 and voting", count, result.Nodes[joiners[2]].Status.State)
	}
}

// Six banned keys would be six of the seven validators without the changes.
func TestChainOutlastsSuccessiveAttacks(t *testing.T) {
	t.Parallel()
	const attackCount = 3
	scenario, attackers := NewScenario(1, 7), []int{0, 1}
	for _, index := range attackers {
		scenario.AddAttacker(index, Attack{Behaviors: []string{"fork_bomb"}, ForksPerRound: 4, Start: time.Second})
	}
	for attack := 1; attack < attackCount; attack++ {
		scenario.AddChange(Change{Start: time.Duration(attack) * 8 * time.Second, Kind: membership.ReinstateValidator, Nodes: attackers})
	}
	scenario.MinDuration = attackCount * 8 * time.Second
	bannedKeys := map[chain.PublicKey]bool{}
	scenario.script = func(r *run) {
		r.repeatUntil(func() bool {
			if witness := r.nodes[6]; witness.isRunning() {
				for index, standing := range witness.replica.GetCore().GetDAG().Start.Standings {
					if standing.Banned {
						bannedKeys[witness.view.Validators.Keys[index]] = true
					}
				}
			}
			return len(bannedKeys) == attackCount*len(attackers)
		})
	}
	requireEpoch(t, runChecked(t, scenario), attackCount-1)
}

// Only governance lowers the total weight, and a chain without a quorum orders no change (docs/threat-model.md).
func TestThirdThatIsBannedAtOnceStopsTheChain(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 6)
	scenario.MinDuration = 10 * time.Second
	for index := range 2 {
		scenario.AddAttacker(index, Attack{Behaviors: []string{"fork_bomb"}, ForksPerRound: 4, Start: time.Second})
	}
	requireViolation(t, Run(scenario, Options{}), CheckResumption)
}

// All peers have pruned the blocks, and none has a key that the returning nodes know.
func TestNodesReturnAfterThirtyChanges(t *testing.T) {
	t.Parallel()
	const changeCount, returning = 30, 7
	scenario := NewScenario(1, 8)
	scenario.Parameters.EraRounds = 4
	observer := scenario.AddJoiner()
	for index := range scenario.Nodes {
		scenario.Nodes[index].DiskCap = smallDiskCap
	}
	for index := range changeCount {
		scenario.AddChange(Change{Start: 2 * time.Second, Kind: membership.RotateKey, Nodes: []int{index % returning}})
	}
	scenario.script = func(r *run) {
		absent := []*node{r.nodes[returning], r.nodes[observer]}
		r.runAt(time.Second, func() {
			for _, subject := range absent {
				subject.downCount++
				subject.stopProcess(true)
			}
		})
		r.runWhen(func() bool { return r.latest.Epoch == changeCount }, func() {
			for _, subject := range absent {
				subject.downCount--
				subject.startProcess()
			}
		})
	}
	result := runChecked(t, scenario)
	requireEpoch(t, result, changeCount)
	if result.Nodes[returning].EarliestHeight <= 1 || result.Nodes[observer].EarliestHeight <= 1 {
		t.Error("a node has returned without a snapshot")
	}
}

// newReplacementScenario has one block add a validator. The next rotates a key, and the last removes a validator.
func newReplacementScenario(seed uint64) *Scenario {
	scenario := NewScenario(seed, 4)
	scenario.Parameters.EraRounds, scenario.EraChanges = 4, 1
	joiner := scenario.AddJoiner()
	scenario.AddChange([]Change{
		{Kind: membership.AddValidator, Nodes: []int{joiner}, Value: 1}, {Kind: membership.RotateKey, Nodes: []int{1}},
		{Kind: membership.RemoveValidator, Nodes: []int{2}},
	}[seed%3])
	return scenario
}

func TestPowerLossAtEachOperationOfAChange(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		// The last operations follow the first unit of the new epoch.
		for operation := 1; operation <= 48; operation++ {
			scenario := newReplacementScenario(seed)
			scenario.script = func(r *run) {
				r.runWhen(r.hasProposedChange, func() {
					r.addFault(Fault{Kind: FaultCrashAtOperation, Nodes: listIndexes(0, len(r.nodes)), Operation: operation, Duration: time.Second})
				})
			}
			if result := Run(scenario, Options{}); result.Violation != nil || result.Epoch != 1 || result.FaultCounts[FaultCrashAtOperation] != 1 {
				t.Fatalf("seed %d, operation %d: epoch %d, faults %v: %v", seed, operation, result.Epoch, result.FaultCounts, result.Violation)
			}
		}
	}
}

func TestPartitionAtEachStepOfAChange(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		for step := range 24 {
			scenario, side := newReplacementScenario(seed), [][]int{{2}, {0, 1}, {1, 4}}[step%3]
			scenario.script = func(r *run) {
				r.runWhen(r.hasProposedChange, func() {
					r.runAt(r.now+time.Duration(step)*15*time.Millisecond, func() {
						r.addFault(Fault{Kind: FaultPartition, Nodes: side, Duration: 4 * time.Second})
					})
				})
			}
			if result := Run(scenario, Options{}); result.Violation != nil || result.Epoch != 1 || result.FaultCounts[FaultPartition] != 1 {
				t.Fatalf("seed %d, step %d: epoch %d, faults %v: %v", seed, step, result.Epoch, result.FaultCounts, result.Violation)
			}
		}
	}
}

func TestAbsentJoinerStallsNothing(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 4)
	joiner := scenario.AddJoiner()
	scenario.AddChange(Change{Start: time.Second, Kind: membership.AddValidator, Nodes: []int{joiner}, Value: 1})
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{joiner}, Start: 500 * time.Millisecond, Duration: 10 * time.Second}}
	scenario.script = func(r *run) {
		r.runAt(10*time.Second, func() {
			if r.latest.Epoch != 1 || r.now-r.lastFinalityTime > time.Second {
				t.Errorf("the epoch is %d and the last block is from %s, expected epoch 1 with recent blocks", r.latest.Epoch, r.lastFinalityTime)
			}
		})
	}
	requireEpoch(t, runChecked(t, scenario), 1)
}

// The leaders hold both changes, because an observer cannot tell who is active.
func TestLeadersOrderNoChangeThatIsReplayedOrLeavesNoActiveQuorum(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 4)
	observer := scenario.AddJoiner()
	scenario.AddChange(Change{Kind: membership.SetParameter, Name: "era_rounds", Value: 6})
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{3}, Start: 4 * time.Second, Duration: 8 * time.Second}}
	scenario.script = func(r *run) {
		r.runAt(7*time.Second, func() {
			state, entry := membership.GetState(r.latest), r.nodes[observer]
			applied, _ := membership.DecodeChanges(r.nodes[0].epochs.GetCheckpoint().Block.Changes)
			if err := entry.replica.SubmitChange(entry.getLocalTime(), applied[0]); err == nil {
				t.Error("the applied change is accepted again")
			}
			addition := membershiptest.BuildChange(state, membershiptest.BuildAddition("late", membershiptest.DeriveKey("late", 0), 1))
			addition.ExpiresAt, addition.Approvals = entry.getWallTime().ToSeconds()+3, nil
			membershiptest.SignChange(r.network.ChainID, addition, state.Governance.Keys...)
			if err := r.nodes[0].replica.SubmitChange(r.nodes[0].getLocalTime(), addition); err == nil {
				t.Error("a validator accepts a change after which 3 of 5 are active")
			}
			if err := entry.replica.SubmitChange(entry.getLocalTime(), addition); err != nil {
				t.Errorf("the observer has not passed the change on: %v", err)
			}
		})
	}
	requireEpoch(t, runChecked(t, scenario), 1)
}

func encodeEvidenceOfKey(chainID chain.Hash, era chain.Era, validator chain.ValidatorIndex, key chain.Signer) []byte {
	var headers [2]chain.Header
	for index := range headers {
		body := &chain.HeaderBody{Round: chain.Round(index)}
		headers[index] = chain.Header{Body: body.Seal(chainID), Creator: validator}
		headers[index].Sign(key)
	}
	return wire.Encode(era, &wire.Units{Batch: wire.Batch{{Evidence: chain.NewEvidence(headers[0], headers[1])}}})
}

func TestEvidenceAgainstAnOldKeyBansOnlyItsOperatorInTheNextEpoch(t *testing.T) {
	t.Parallel()
	rotation, reinstatement := Change{Kind: membership.RotateKey, Nodes: []int{0}}, Change{Kind: membership.ReinstateValidator, Nodes: []int{0}}
	for name, testCase := range map[string]struct {
		changes  []Change
		isBanned bool
	}{
		"rotation":                   {[]Change{rotation}, true},
		"reinstatement":              {[]Change{reinstatement}, false},
		"rotation and another epoch": {[]Change{rotation, {Kind: membership.SetParameter, Name: "era_rounds", Value: 12}}, false},
	} {
		scenario := NewScenario(1, 7)
		for _, index := range []int{0, 1} {
			scenario.Nodes[index].NewBehavior = func(Environment) Behavior { return honestBehavior{} }
		}
		for _, change := range testCase.changes {
			scenario.AddChange(change)
		}
		scenario.MinDuration = 12 * time.Second
		scenario.script = func(r *run) {
			r.runAt(8*time.Second, func() {
				for _, receiver := range r.nodes[2:] {
					r.sendMessage(r.nodes[1], receiver, encodeEvidenceOfKey(r.network.ChainID, receiver.getStatus().Era, 0, r.nodes[0].signers[0]))
				}
			})
		}
		result := runChecked(t, scenario)
		requireEpoch(t, result, chain.Epoch(len(testCase.changes)))
		if isBanned := result.Nodes[6].Views[0].IsBanned; isBanned != testCase.isBanned || (result.PenaltyCount == 0) != isBanned {
			t.Errorf("%s: the ban is %t with %d penalties, expected %t, and penalties only without it", name, isBanned, result.PenaltyCount, testCase.isBanned)
		}
	}
}

func TestHaltEndsTheChainAtOneCertifiedBlock(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 4)
	observer := scenario.AddJoiner()
	scenario.AddChange(Change{Start: 2 * time.Second, Kind: membership.Halt})
	scenario.Faults = []Fault{
		{Kind: FaultKill, Nodes: []int{3, observer}, Start: time.Second, Duration: 5 * time.Second},
		{Kind: FaultPowerLoss, Nodes: listIndexes(0, 4), Start: 8 * time.Second, Duration: time.Second},
	}
	scenario.StopsAtHeal, scenario.MinDuration = true, 15*time.Second
	result := runChecked(t, scenario)
	requireEpoch(t, result, 1)
	for index, each := range result.Nodes {
		if expected := fmt.Sprint("governance has halted the chain at block ", result.Height); each.Status.Reason != expected {
			t.Errorf("node %d is %s (%s), expected %q", index, each.Status.State, each.Status.Reason, expected)
		}
	}
}

// Each twin runs on both sides of a partition, and each side removes the honest validators of the other.
// Both new sets then sign unanimously, which without the limit of the transitions would prove conflicting blocks at 66%.
func TestTwinsAcrossATransitionProveNoMoreThanTheirWeight(t *testing.T) {
	t.Parallel()
	for _, twinPercent := range []chain.Weight{34, 40, 50, 60} {
		scenario := NewScenario(1, 3)
		scenario.Nodes[0].Weight, scenario.Nodes[1].Weight, scenario.Nodes[2].Weight = twinPercent, 50-twinPercent/2, 50-twinPercent/2
		scenario.Nodes[0].NewBehavior = func(Environment) Behavior { return honestBehavior{} }
		twin := scenario.AddSecondHome(0)
		scenario.AddChange(Change{Start: time.Hour, Kind: membership.Halt})
		scenario.StopsAtHeal, scenario.MinDuration = true, 20*time.Second
		scenario.script = func(r *run) {
			for _, first := range []*node{r.nodes[0], r.nodes[1]} {
				for _, second := range []*node{r.nodes[twin], r.nodes[2]} {
					r.cutLink(first, second)
					r.cutLink(second, first)
				}
			}
			r.nodes[twin].startSecondHome(FaultRunStandby)
			r.runAt(5*time.Second, func() {
				for _, side := range []*node{r.nodes[1], r.nodes[2]} {
					removal := membership.Action{Kind: membership.RemoveValidator, Name: membershiptest.GetName(3 - int(side.id))}
					if err := side.replica.SubmitChange(side.getLocalTime(), membershiptest.BuildChange(membership.GetState(r.network), removal)); err != nil {
						t.Error(err)
					}
				}
			})
			r.runAt(19*time.Second, func() {
				proved := chain.MaxThreshold
				for _, side := range []*node{r.nodes[1], r.nodes[2]} {
					certificate := side.store.ListHeaviestCertificates()[0]
					for _, held := range side.store.ListHeaviestCertificates() {
						if held.Commit.Epoch == 1 && held.GetThreshold(side.view.Validators) == chain.MaxThreshold {
							certificate = held
						}
					}
					threshold, err := side.epochs.GetHistory().VerifyCertificate(certificate)
					if proved = min(proved, threshold); err != nil || certificate.GetThreshold(side.view.Validators) != chain.MaxThreshold {
						t.Errorf("twins of %d%%: node %d has no unanimous certificate of its new set: %v", twinPercent, side.id, err)
					}
				}
				if r.nodes[1].view.EpochHash == r.nodes[2].view.EpochHash || proved > chain.Percent(twinPercent) {
					t.Errorf("twins of %d%% have proved conflicting blocks at %d%%, or have not forked the chain", twinPercent, proved)
				}
			})
		}
		runChecked(t, scenario)
	}
}
