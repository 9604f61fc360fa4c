package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// largeValidatorCount is large enough for broadcasts through relays.
const largeValidatorCount = 65

func TestSilentLeaderCostsOneTimeoutAndOneMessageEach(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, largeValidatorCount)
	var silent *node
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			if silent == nil && r.getProposalRound(message) == 4 {
				silent = sender
			}
			return sender == silent && r.frontier.era == 0 && (message[0] == wire.KindShard || r.getProposalRound(message) == 4 || message[0] == wire.KindUnitResponse)
		}
	}
	result := runChecked(t, scenario)
	if result.LeaderTimeoutCount < largeValidatorCount-1 || result.StallCount != 0 {
		t.Errorf("%d timeouts and %d stalls, expected a timeout on every follower and no stall", result.LeaderTimeoutCount, result.StallCount)
	}
	if messageCount, limit := result.Traffic[wire.KindUnits].MessageCount, uint64(result.RoundCount*largeValidatorCount*5/4); messageCount > limit {
		t.Errorf("%d unit messages in %d rounds, expected at most %d", messageCount, result.RoundCount, limit)
	}
}

// A collection costs every validator a sync and two messages.
func TestValidatorThatMissedAnExposureNeedsNoTips(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(largeValidatorCount).addAttackers(3, "fork_bomb")
	// The units before the exposure fill several responses, and a peer offers the evidence before the first.
	scenario.Parameters.EraRounds, scenario.EraChanges = 108, 1
	for index := range 3 {
		scenario.Nodes[index].Attack.Start = 7 * time.Second
	}
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{20}, Start: 100 * time.Millisecond, Duration: 8 * time.Second}}
	// Lost requests make the next ones precise, and a precise request lists the recorded evidence.
	requestCount := 0
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			// Its lease request would end the era, whose units it is to fetch.
			if r.now > secondEraTime && message[0] == wire.KindLeaseRequest && r.frontier.era == 1 {
				return true
			}
			if r.now < secondEraTime || sender.id != 20 || message[0] != wire.KindUnitRequest {
				return false
			}
			if requestCount++; requestCount == 2 {
				evidence := r.nodes[21].replica.GetCore().ListEvidence()[0]
				r.sendMessage(r.nodes[21], sender, wire.Encode(1, &wire.Units{Batch: wire.Batch{{Evidence: evidence}}}))
			}
			return requestCount >= 2 && requestCount <= 4
		}
	}
	result := runChecked(t, scenario.moveToSecondEra())
	requireRecords(t, result, 3)
	if counters := result.Nodes[20].Status.Counters; requestCount < 5 || counters.CatchUps != 0 || counters.UnitsFetched == 0 || result.TipCollectionCount != 0 {
		t.Errorf("%d requests, %d catch-ups, %d fetched units and %d tip collections, expected over 4 requests and only fetched units",
			requestCount, counters.CatchUps, counters.UnitsFetched, result.TipCollectionCount)
	}
}
