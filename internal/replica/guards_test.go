package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/dag/dagtest"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// penaltyRecorder is a transport that keeps the cause of each peer's penalty.
type penaltyRecorder struct {
	transport.Transport
	causes map[transport.PeerID]error
}

func (p penaltyRecorder) Penalize(peer transport.PeerID, cause error) { p.causes[peer] = cause }

func (f *relayFixture) recordPenalties() penaltyRecorder {
	recorder := penaltyRecorder{f.config.Transport, map[transport.PeerID]error{}}
	f.config.Transport = recorder
	return recorder
}

func (p penaltyRecorder) requireOnly(t *testing.T, peer chain.ValidatorIndex, expected error) {
	t.Helper()
	if len(p.causes) != 1 || !errors.Is(p.causes[transport.PeerID(peer)], expected) {
		t.Fatalf("penalties are %v, expected only %q for validator %d", p.causes, expected, peer)
	}
}

func (f *relayFixture) deliverEncoded(sender chain.ValidatorIndex, encoded []byte) {
	testutil.RequireNoError(f, f.HandleMessage(f.now, transport.PeerID(sender), encoded))
	_, err := f.Advance(f.now)
	testutil.RequireNoError(f, err)
}

// buildInconsistentShards returns 3 signed shards, any 2 of which yield another third one, and their relays.
func (f *relayFixture) buildInconsistentShards() ([][]byte, []chain.ValidatorIndex) {
	relays := slices.DeleteFunc([]chain.ValidatorIndex{1, 2, 3, 4}, func(relay chain.ValidatorIndex) bool {
		return relay == f.leader
	})[:3]
	key, signer := broadcast.Key{Round: 1, Leader: f.leader}, testkit.NewSigner(int(f.leader))
	shards, err := broadcast.BuildShards(f.config.Network, signer, key, 100, 2, 3, relays, wire.KindShard,
		func(bodies [][]byte) error {
			bodies[2][0] = 1
			return nil
		})
	testutil.RequireNoError(f, err)
	return shards, relays
}

func TestInvalidShardPenalizesItsSender(t *testing.T) {
	for name, corruptShard := range map[string]func(shards [][]byte) []byte{
		"truncated":              func(shards [][]byte) []byte { return shards[0][:len(shards[0])-1] },
		"changed body":           func(shards [][]byte) []byte { return append(shards[0][:len(shards[0])-1], 1) },
		"index of another relay": func(shards [][]byte) []byte { return shards[1] },
	} {
		t.Run(name, func(t *testing.T) {
			f := newRelayFixture(t)
			penalties := f.recordPenalties()
			shards, relays := f.buildInconsistentShards()
			f.deliverEncoded(relays[0], corruptShard(shards))
			penalties.requireOnly(t, relays[0], broadcast.ErrInvalidShard)
		})
	}
}

func TestInconsistentShardsPenalizeTheLeaderAndNoRelay(t *testing.T) {
	f := newRelayFixture(t)
	penalties := f.recordPenalties()
	shards, relays := f.buildInconsistentShards()
	for index, relay := range relays {
		f.deliverEncoded(relay, shards[index])
	}
	penalties.requireOnly(t, f.leader, broadcast.ErrInconsistent)
}

// deliverBareProposal delivers round 0 and the leader's proposal of payload, without payload itself.
func (f *relayFixture) deliverBareProposal(payload []byte) *chain.Block {
	// The core begins to vote once its wait for the units of its peers has timed out.
	_, err := f.Advance(f.now + 5*time.Second)
	testutil.RequireNoError(f, err)
	builder := dagtest.NewBuilder(f, f.validators.Weights...)
	builder.Graph = dag.New(f.config.Network, f.config.Network.GetEraStart(nil), f.leaders)
	var batch wire.Batch
	for creator := 1; creator < relayValidatorCount; creator++ {
		draft := dagtest.Draft{Creator: creator, Phase: chain.PhaseConfirmation}
		batch = append(batch, wire.Item{Unit: builder.Build(draft)})
		builder.Add(draft)
	}
	proposal := builder.Build(dagtest.Draft{
		Creator: int(f.leader), Round: 1, Phase: chain.PhaseProposal, Cited: builder.Graph.GetUnits(),
		Modify: func(unit *dag.Candidate) {
			unit.Block.PayloadHash, unit.Block.PayloadSize = chain.HashPayload(payload), uint32(len(payload))
		},
	})
	f.deliverEncoded(f.leader, wire.Encode(0, &wire.Proposal{Batch: append(batch, wire.Item{Unit: proposal})}))
	if f.core.GetDAG().FindBlock(proposal.Block.ID) == nil {
		f.Fatal("the proposal was not accepted")
	}
	return proposal.Block
}

func TestMismatchedPayloadPenalizesTheResponder(t *testing.T) {
	f := newRelayFixture(t)
	penalties, responder := f.recordPenalties(), f.leader%2+1
	block := f.deliverBareProposal(testkit.NewPayload("first").GetBytes())
	response := &wire.PayloadResponse{BlockID: block.ID, Payload: testkit.NewPayload("other").GetBytes()}
	f.deliverEncoded(responder, wire.Encode(0, response))
	penalties.requireOnly(t, responder, chain.ErrInvalid)
}

func TestMalformedPayloadPenalizesTheProposerAndGetsNoVote(t *testing.T) {
	f := newRelayFixture(t)
	penalties, payload := f.recordPenalties(), testkit.NewPayload("truncated").GetBytes()[:3]
	block := f.deliverBareProposal(payload)
	f.deliverEncoded(f.leader%2+1, wire.Encode(0, &wire.PayloadResponse{BlockID: block.ID, Payload: payload}))
	penalties.requireOnly(t, f.leader, codec.ErrMalformed)
	if vote := f.core.GetDAG().GetLatest(f.self).Vote; vote.ID == block.ID {
		t.Fatal("the validator voted for the block")
	}
}

func TestForgedPayloadPenalizesTheProposerAfterTheVote(t *testing.T) {
	f := newRelayFixture(t)
	penalties, payload := f.recordPenalties(), testkit.NewPayload(testkit.ForgedPrefix).GetBytes()
	block := f.deliverBareProposal(payload)
	f.deliverEncoded(f.leader%2+1, wire.Encode(0, &wire.PayloadResponse{BlockID: block.ID, Payload: payload}))
	if vote := f.core.GetDAG().GetLatest(f.self).Vote; vote.ID != block.ID || len(penalties.causes) != 0 {
		t.Fatalf("vote is %s and penalties are %v, expected a vote for the unchecked block", vote.ID, penalties.causes)
	}
	_, err := f.Advance(f.stages.speculateAt)
	testutil.RequireNoError(t, err)
	penalties.requireOnly(t, f.leader, chain.ErrInvalid)
}

// Hostile validators can complete a checkpoint for one validator alone. No honest peer can serve
// the blocks of that era before it holds the checkpoint too, and this validator is its only source.
func TestValidatorInCatchUpSharesItsTargetCheckpoint(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 10, 1)
	config, host := newConfig(t, blocks, 0)
	createLog(t, config, logState{})
	holder, target := openReplica(t, config), blocks.BuildCheckpoint(10)
	deliverMessage(t, holder, 1, 1, &wire.Checkpoint{Checkpoint: target})
	if !holder.catchUp.IsActive() || holder.getDurableCheckpoint() != nil {
		t.Fatal("the validator is not in catch-up toward a checkpoint whose blocks it lacks")
	}
	deliverMessage(t, holder, 2, 0, &wire.Units{})
	era, _, err := wire.Decode(blocks.Network, host.sent[wire.KindCheckpointRequest])
	if err != nil || era != 1 {
		t.Fatalf("a peer in era 0 was told of era %d with error %v, expected era 1", era, err)
	}
	deliverMessage(t, holder, 2, 0, &wire.CheckpointRequest{})
	_, response, err := wire.Decode(blocks.Network, host.sent[wire.KindCheckpoint])
	if err != nil || response.(*wire.Checkpoint).Checkpoint.Block.ID != target.Block.ID {
		t.Fatalf("response is %v with error %v, expected the target checkpoint", response, err)
	}
}
