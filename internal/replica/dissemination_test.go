package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const relayValidatorCount = 300

// relayFixture is a running validator 0, and the first leader of round 1.
type relayFixture struct {
	*testing.T
	*Replica
	leader  chain.ValidatorIndex
	leaders *schedule.Schedule
}

func newRelayFixture(t *testing.T) *relayFixture {
	config, _ := newConfig(t, blockstoretest.NewChain(t, relayValidatorCount, 0, 1), 0)
	createLog(t, config, logState{})
	relay := openReplica(t, config)
	for peer := transport.PeerID(1); !relay.isRunning; peer++ {
		deliverMessage(t, relay, peer, 0, &wire.StartupResponse{Nonce: relay.startup.nonce})
	}
	leaders := schedule.New(config.Network, config.Network.GetEraStart(nil))
	return &relayFixture{t, relay, leaders.GetLeaders(1)[0], leaders}
}

// deliverShard sends the first shard of size bytes from the leader, and returns the bytes that validator 0 forwards.
func (f *relayFixture) deliverShard(now time.Duration, round chain.Round, size int, shape broadcast.Shape) uint64 {
	relays := make([]chain.ValidatorIndex, shape.CountRelays())
	for index := range relays {
		relays[index] = chain.ValidatorIndex(index)
	}
	key := broadcast.Key{Round: round, Leader: f.leader}
	shards, err := broadcast.Encode(f.config.Network, testkit.NewSigner(int(f.leader)), key, make([]byte, size), shape.DataShards, shape.TotalShards, relays, wire.KindShard)
	testutil.RequireNoError(f, err)
	before := f.traffic[f.leader].RelayedBytes
	testutil.RequireNoError(f, f.HandleMessage(now, transport.PeerID(f.leader), shards[0]))
	return f.traffic[f.leader].RelayedBytes - before
}

// deliverDistantShards sends one shard for each of roundCount turns of the leader, from firstRound on.
func (f *relayFixture) deliverDistantShards(firstRound chain.Round, roundCount int) (relayedBytes uint64) {
	for round := firstRound; roundCount > 0; round++ {
		if f.leaders.GetLeaders(round)[0] == f.leader {
			// The work budget would stop these shards before the limits under test do.
			f.peers.Work = admission.NewWorkBudget(f.validators)
			relayedBytes += f.deliverShard(time.Second, round, 1000, broadcast.Shape{DataShards: 2, TotalShards: 2, GroupCount: 1})
			roundCount--
		}
	}
	return relayedBytes
}

func TestShardsOfDistantRoundsAreNotRelayed(t *testing.T) {
	if relayedBytes := newRelayFixture(t).deliverDistantShards(100, 20); relayedBytes != 0 {
		t.Errorf("relayed %d bytes, expected none", relayedBytes)
	}
}

func TestOversizedShardIsNotRelayed(t *testing.T) {
	// With many groups, a leader would direct every relay at the same few receivers.
	for _, groupCount := range []int{1, 64} {
		if relayedBytes := newRelayFixture(t).deliverShard(time.Second, 1, transport.MaxMessageSize, broadcast.Shape{DataShards: 2, TotalShards: 2, GroupCount: groupCount}); relayedBytes != 0 {
			t.Errorf("relayed %d bytes with %d groups, expected none", relayedBytes, groupCount)
		}
	}
}

// A leader that evicts its own root from the assembler can deliver the same round again.
func TestRelayBudgetCoversTheLargestProposalAndIsRenewed(t *testing.T) {
	f := newRelayFixture(t)
	size := int(f.config.Network.Parameters.MaxPayloadBytes) + 700<<10
	shape, _ := broadcast.ChooseShape(size, relayValidatorCount-1, relayValidatorCount-2, 60<<20, usualRedundancy, broadcast.Path{})
	for index, step := range []struct {
		now       time.Duration
		isRelayed bool
	}{{time.Second, true}, {2 * time.Second, false}, {3 * time.Minute, true}} {
		if relayedBytes := f.deliverShard(step.now, 1, size, shape); (relayedBytes != 0) != step.isRelayed {
			t.Errorf("relayed %d bytes at %s, expected relaying to be %t", relayedBytes, step.now, step.isRelayed)
		}
		f.deliverDistantShards(chain.Round(index+1)*1_000_000, 256)
	}
}

func TestRelayBudgetCoversEveryCodeThatALeaderChooses(t *testing.T) {
	const maxHeaderBytes = 1 << 10
	for _, count := range []int{minDatagramValidators, 95, 127, relayValidatorCount, 1000} {
		network := blockstoretest.NewChain(t, count, 0, 1).Network
		for _, redundancy := range []broadcast.Redundancy{usualRedundancy, repairedRedundancy} {
			for size := minRepairedBytes; size <= int(network.Parameters.MaxPayloadBytes)+100*count; size += 16 << 10 {
				shape, _ := broadcast.ChooseShape(size, count-1, count*2/3, 60<<20, redundancy, broadcast.Path{})
				cost := computeRelayCost(size/shape.DataShards+maxHeaderBytes, count/shape.GroupCount+1, count)
				if !newRelayBudgets(network)[0].TryTakeTokens(0, cost) {
					t.Errorf("%d validators, %+v: %d bytes in the shape %+v cost %d, which exceeds the budget", count, redundancy, size, shape, cost)
				}
			}
		}
	}
}

func TestProposalsOfOtherRoundsDoNotEvictTheAwaitedPayload(t *testing.T) {
	f, payload := newRelayFixture(t), []byte{1}
	deliverProposal := func(round chain.Round) *chain.Block {
		block := (&chain.Block{Round: round, Proposer: f.leaders.GetLeaders(round)[0], PayloadHash: chain.HashPayload(payload), PayloadSize: 1}).Seal()
		unit := &dag.Candidate{Header: chain.Header{Body: &chain.HeaderBody{Round: round}}, Block: block}
		f.handleProposal(block.Proposer, &wire.Proposal{Batch: wire.Batch{{Unit: unit}}, Payload: payload}, payload)
		return block
	}
	awaited := deliverProposal(1)
	for offset := range chain.Round(4 * maxOffers) {
		deliverProposal(100 + offset)
	}
	if offerCount := len(f.payloads.offers); offerCount > maxOffers || !f.takeOffer(&payloadEntry{header: awaited}) {
		t.Errorf("%d offers are held, expected at most %d that include the payload of round 1", offerCount, maxOffers)
	}
}
