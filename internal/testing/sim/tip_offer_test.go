package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// runPrivateProposals runs 25 validators, of which the first sends each a proposal of its own.
// It returns the result, and the collections and merged offers of all honest nodes.
func runPrivateProposals(t *testing.T, modify func(*Scenario)) (result *Result, collectionCount, offerCount uint64) {
	t.Helper()
	scenario := newLongEraScenario(25).addAttackers(1, "private_proposals")
	scenario.Nodes[0].Weight = 4
	modify(scenario)
	result = runChecked(t, scenario)
	for _, summary := range result.Nodes[2:] {
		collectionCount += summary.Status.Counters.TipCollections
		offerCount += summary.Status.Counters.TipOffersMerged
	}
	if result.MaxStoredForks < 18 {
		t.Fatalf("at most %d forks were stored, expected nearly one for each validator", result.MaxStoredForks)
	}
	return result, collectionCount, offerCount
}

func TestTipsOfAllValidatorsShareAFewCollections(t *testing.T) {
	t.Parallel()
	_, collectionCount, offerCount := runPrivateProposals(t, func(*Scenario) {})
	if collectionCount > 8 || offerCount < 16 {
		t.Errorf("%d collections with %d offers, expected at most 8 with at least 16", collectionCount, offerCount)
	}
}

func TestOfferThatContradictsAnEarlierTipIsLeftOut(t *testing.T) {
	t.Parallel()
	result, _, offerCount := runPrivateProposals(t, func(scenario *Scenario) {
		scenario.markByzantine(1)
		scenario.script = func(r *run) {
			// Along with each offer, validator 1 has the other validators endorse another tip.
			r.dropsMessage = func(sender, collector *node, encoded []byte) bool {
				if sender.id != 1 || encoded[0] != wire.KindUnitResponse {
					return false
				}
				era, message, _ := wire.Decode(r.network, encoded)
				if offer := message.(*wire.UnitResponse).Offer; offer != nil {
					offer.Set.Tips[0].UnitID = chain.Hash{1}
					signed := wire.SignTips(offer.Set, sender.replica.GetCore().GetDAG().Start.ID, sender.signer)
					for _, endorser := range r.nodes[2:] {
						if endorser != collector {
							r.sendMessage(sender, endorser, wire.Encode(era, &wire.TipRequest{Sets: []wire.SignedTips{signed}}))
						}
					}
				}
				return false
			}
		}
	})
	if conflictCount := result.Traffic[wire.KindTipConflict].MessageCount; conflictCount == 0 || offerCount < 16 {
		t.Errorf("%d conflicts and %d merged offers, expected some and at least 16", conflictCount, offerCount)
	}
}

// With these costs, each exchange of the collector with all validators takes longer than a usual timeout.
func TestRepairOfAForkedProposalOnBusyCoresNeedsNoStall(t *testing.T) {
	t.Parallel()
	// The forks reach nearly all validators only if the attacker leads in time, and no backup competes with it.
	const maxSeed, minForkCount = 6, 30
	for seed, forkCount := uint64(1), 0; forkCount < minForkCount; seed++ {
		if seed > maxSeed {
			t.Fatalf("none of %d seeds has %d forks", maxSeed, minForkCount)
		}
		scenario := NewLatencyScenario("steady", seed, 40, time.Second)
		scenario.Costs.SentPacket *= 7
		scenario.Costs.ReceivedPacket *= 7
		scenario.AddAttacker(0, Attack{Behaviors: []string{"private_proposals"}, ForksPerRound: 40, Start: measurementStart})
		scenario.Nodes[0].Weight = 6
		result := measureChecked(t, scenario, 3*time.Second)
		if forkCount = result.MaxStoredForks; result.TipCollectionCount > 6 || result.StallCount != 0 {
			t.Errorf("seed %d: %d forks took %d collections and %d stalls, expected at most 6 and none",
				seed, forkCount, result.TipCollectionCount, result.StallCount)
		}
	}
}
