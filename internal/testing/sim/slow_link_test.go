package sim

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

var narrowLinkSeedCount = flag.Uint64("narrow-link-seeds", 0, "number of seeds of the narrow-link test")

// slowLinkGrantTime is the firstGrantTime of newSlowLinkScenario.
const slowLinkGrantTime = 1600 * time.Millisecond

// newSlowLinkScenario returns a network with the shipped eras and rounds of 75 ms, in which validator 0 rarely leads.
func newSlowLinkScenario(validatorCount int, duration time.Duration) *Scenario {
	scenario := NewScenario(1, validatorCount)
	scenario.Parameters, scenario.Timing = chain.GetDefaultParameters(), consensus.GetDefaultTiming()
	scenario.Timing.MinRound, scenario.SubmitInterval = 75*time.Millisecond, 20*time.Millisecond
	scenario.MinDuration, scenario.StopsAtHeal = duration, true
	for index := 1; index < validatorCount; index++ {
		scenario.Nodes[index].Weight = 1000
	}
	return scenario
}

// delayProposals delivers each proposal to validator 0 after its delay from getDelay, and no fetched unit.
func (r *run) delayProposals(t *testing.T, getDelay func(*wire.Proposal) time.Duration) {
	r.dropsMessage = func(sender, receiver *node, encoded []byte) bool {
		if receiver.id != 0 || r.now < time.Second {
			return false
		}
		if encoded[0] == wire.KindProposal {
			_, message, err := wire.Decode(r.network, encoded)
			if err != nil {
				t.Fatal(err)
			}
			delay := getDelay(message.(*wire.Proposal))
			r.scheduleAction(r.now+delay, func() { r.sendMessage(sender, receiver, encoded) })
		}
		return encoded[0] == wire.KindProposal || encoded[0] == wire.KindUnitResponse
	}
}

func requireCurrent(t *testing.T, result *Result) {
	t.Helper()
	status, expectedHeight := result.Nodes[0].Status, result.Nodes[1].Status.FinalizedHeight
	if status.FinalizedHeight+8 < expectedHeight || status.Counters.ForksRefused+status.Counters.PayloadsFetched != 0 {
		t.Errorf("validator 0 is at height %d of %d after %d refused units and %d fetched payloads, expected none",
			status.FinalizedHeight, expectedHeight, status.Counters.ForksRefused, status.Counters.PayloadsFetched)
	}
}

func TestBundleWithEvidenceOvertakesTheLastUnitOfTheEquivocator(t *testing.T) {
	t.Parallel()
	scenario := newSlowLinkScenario(8, 5*time.Second)
	scenario.AddAttacker(7, Attack{Behaviors: []string{"fork_bomb"}, ForksPerRound: 8, Start: 2 * time.Second})
	scenario.Nodes[7].Weight = 1
	overtakingCount := 0
	scenario.script = func(r *run) {
		r.delayProposals(t, func(proposal *wire.Proposal) time.Duration {
			if !slices.ContainsFunc(proposal.Batch, func(item wire.Item) bool { return item.Evidence != nil }) {
				return 120 * time.Millisecond
			}
			overtakingCount++
			return 0
		})
	}
	requireCurrent(t, runChecked(t, scenario))
	if overtakingCount == 0 {
		t.Error("no bundle had evidence")
	}
}

func TestProposalThatIsFortyRoundsLateCostsNoLaterOne(t *testing.T) {
	t.Parallel()
	scenario := newSlowLinkScenario(8, slowLinkGrantTime+7*time.Second)
	scenario.script = func(r *run) {
		r.delayProposals(t, func(proposal *wire.Proposal) time.Duration {
			if proposal.GetLeaderRound() == 30 {
				return 3 * time.Second
			}
			return 0
		})
	}
	result := runChecked(t, scenario)
	requireCurrent(t, result)
	if heldCount := result.Nodes[0].Status.Counters.ProposalsHeld; heldCount < 30 {
		t.Errorf("validator 0 held %d proposals, expected at least 30", heldCount)
	}
}

// The link carries the blocks of 1 Mbit/s, but lacks the capacity for a join. One attacker
// is banned while validator 0 is stopped, and the other is exposed while it follows the stream.
func TestValidatorOnANarrowLinkServesWithoutInterruptionAndHoldsAllEvidence(t *testing.T) {
	t.Parallel()
	upgradeTimes := map[float64]time.Duration{1.65: 75 * time.Second, 1.5: 100 * time.Second}
	seedCount := testutil.SelectCoverage[uint64](1, 36)
	for seed := uint64(1); seed <= cmp.Or(*narrowLinkSeedCount, seedCount); seed++ {
		for mbitPerSecond, upgradeTime := range upgradeTimes {
			t.Run(fmt.Sprintf("seed %d at %g Mbit", seed, mbitPerSecond), func(t *testing.T) {
				t.Parallel()
				checkServiceOnNarrowLink(t, seed, mbitPerSecond, upgradeTime)
			})
		}
	}
}

func checkServiceOnNarrowLink(t *testing.T, seed uint64, mbitPerSecond float64, upgradeTime time.Duration) {
	const returnTime = 11 * time.Second
	end := upgradeTime + 45*time.Second
	scenario := newSlowLinkScenario(10, end)
	scenario.Seed = seed
	link := &SlowLink{Delay: 10 * time.Millisecond, MbitPerSecond: mbitPerSecond}
	scenario.Nodes[0].SlowLink, scenario.SubmitInterval, scenario.Parameters.EraRounds = link, 0, 128
	scenario.Faults = []Fault{{Kind: FaultWipeDisk, Nodes: []int{0}, Start: time.Second, Duration: returnTime}}
	for index, start := range map[int]time.Duration{8: 5 * time.Second, 9: upgradeTime - 10*time.Second} {
		scenario.AddAttacker(index, Attack{Behaviors: []string{"fork_bomb"}, ForksPerRound: 4, Start: start})
		scenario.Nodes[index].Weight = 1
	}
	servingTime := end
	scenario.script = func(r *run) {
		subject := r.nodes[0]
		r.repeatUntil(func() bool {
			if r.now%(100*time.Millisecond) == 0 {
				r.nodes[1].application.Submit(testkit.PadEntry(fmt.Sprint(r.now), 12_500))
			}
			state := subject.getStatus().State
			if state == replica.StateObserving && r.now > returnTime {
				servingTime = min(servingTime, r.now)
			} else if state != replica.StateVoting && r.now > servingTime {
				t.Errorf("at %s: state is %s, after serving from %s on", r.now, state, servingTime)
				return true
			}
			return r.now >= end
		})
		// A short gap in the certificates must not count as a stop of the chain.
		r.runAt(upgradeTime-14*time.Second, func() {
			r.addFault(Fault{Kind: FaultPause, Nodes: []int{2, 3, 4}, Duration: 2 * time.Second})
		})
		r.runAt(upgradeTime, func() {
			if status := subject.getStatus(); !status.IsCatchUpActive || len(subject.evidence) != 2 {
				t.Errorf("validator 0 has evidence against %v and status %+v, expected 2 records in a follower",
					subject.evidence, status)
			}
			link.MbitPerSecond = 8
		})
	}
	state := runChecked(t, scenario).Nodes[0].Status.State
	if state != replica.StateVoting || servingTime > upgradeTime-15*time.Second {
		t.Errorf("validator 0 served from %s on and is %s on the faster link, expected voting", servingTime, state)
	}
}

// As over a long round trip in a large network, no response is complete. Only the first one arrives.
func TestRestartedValidatorContinuesFromAPageWithHeldProposals(t *testing.T) {
	t.Parallel()
	scenario := newSlowLinkScenario(8, slowLinkGrantTime+6500*time.Millisecond)
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{0}, Start: slowLinkGrantTime + time.Second, Duration: time.Second}}
	responseCount := 0
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, receiver *node, encoded []byte) bool {
			if receiver.id != 0 || r.now < slowLinkGrantTime+2*time.Second || encoded[0] != wire.KindUnitResponse {
				// A grant would end the era whose units the validator fetches.
				return r.now > slowLinkGrantTime && encoded[0] == wire.KindLeaseRequest
			}
			if r.now > slowLinkGrantTime+3*time.Second && responseCount == 0 {
				responseCount++
				era, message, err := wire.Decode(r.network, encoded)
				if err != nil {
					t.Fatal(err)
				}
				message.(*wire.UnitResponse).IsComplete = false
				r.runAt(slowLinkGrantTime+5*time.Second, func() { r.sendMessage(sender, receiver, wire.Encode(era, message)) })
			}
			return true
		}
	}
	result := runChecked(t, scenario)
	height, expectedHeight := result.Nodes[0].Status.FinalizedHeight, result.Nodes[1].Status.FinalizedHeight
	if height+2 < expectedHeight || responseCount != 1 {
		t.Errorf("validator 0 is at height %d of %d after %d responses", height, expectedHeight, responseCount)
	}
}
