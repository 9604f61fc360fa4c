package adversary

import (
	"log/slog"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/pacemaker"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// twins runs a second core with the same key for the rest of the era. Peers with
// an odd index talk to the twin, which invents its commits, so its units differ.
type twins struct {
	*Attacker
	graph *dag.DAG
	twin  *consensus.Core
}

const twinPageBytes = 256 << 10

func newTwins(attacker *Attacker) attack { return &twins{Attacker: attacker} }

func (t *twins) isTwinPeer(peer transport.PeerID) bool {
	return t.graph == t.getDAG() && peer%2 == 1 && int(peer) < t.config.Network.Validators.Len()
}

func (t *twins) interceptSend(peer transport.PeerID, message []byte) bool {
	return t.isTwinPeer(peer) && t.revealsOwnUnits(message)
}

func (t *twins) interceptReceive(peer transport.PeerID, encoded []byte) bool {
	if t.graph != t.getDAG() || int(peer) >= t.config.Network.Validators.Len() || !wire.IsBoundToEra(encoded[0]) {
		return false
	}
	isProposal := encoded[0] == wire.KindProposal
	era, message, err := wire.Decode(t.config.Network, encoded)
	if err != nil || era != t.graph.Start.Era || (!isProposal && !t.isTwinPeer(peer)) {
		return false
	}
	if screened, err := t.twin.ScreenMessage(chain.ValidatorIndex(peer), message); err == nil {
		verified, _ := consensus.Verify(t.config.Verifier, []consensus.Screened{screened})
		for _, each := range verified {
			t.twin.HandleMessage(t.now, each)
		}
	}
	return !isProposal
}

func (t *twins) advanceAttack() {
	if graph := t.getDAG(); graph != t.graph && !t.startTwin(graph) {
		return
	}
	for _, output := range advanceWithoutPayloads(t.twin, t.now) {
		t.sendOutput(&output)
	}
}

func (t *twins) sendOutput(output *consensus.Output) {
	t.hasReached(output.Deadline)
	if output.MustSync {
		t.config.Stats.ForksSigned.Add(1)
	}
	// A replica that saw its twin's unit has halted, so the twin supplies both versions.
	isHalted := t.getCore().GetHaltReason() != "" || t.graph.GetLatest(t.config.Index) == nil
	if own := t.twin.GetDAG().GetLatest(t.config.Index); own != nil && output.MustSync && isHalted {
		graph := t.twin.GetDAG()
		original := graph.GetCandidate(own, graph.GetCitations(own.Panorama))
		t.sendToTargets(encodeUnits(original, t.forkUnit(original)))
	}
	for _, send := range output.Sends {
		if peer := transport.PeerID(send.Peer); t.isTwinPeer(peer) {
			t.sendAttackMessage(peer, send.Message)
		}
	}
	for _, request := range output.Requests {
		response, _, mustAdvance := t.twin.BuildResponse(t.now, request, twinPageBytes, func(*chain.Block) []byte { return nil })
		if response != nil {
			t.sendAttackMessage(transport.PeerID(request.Peer), response)
		}
		if mustAdvance {
			t.deadline = t.now
		}
	}
	for _, proposal := range output.Proposals {
		encoded := t.encodeMessage(proposal)
		for _, peer := range t.listTargets() {
			if t.isTwinPeer(peer) {
				t.sendAttackMessage(peer, encoded)
			}
		}
	}
}

// startTwin copies graph into a new core, if graph has no equivocator's units.
func (t *twins) startTwin(graph *dag.DAG) bool {
	timing := consensus.GetDefaultTiming()
	// With the evidence against its own key, the twin would not sign.
	records := slices.DeleteFunc(t.getCore().ListEvidence(), func(evidence *chain.Evidence) bool { return evidence.GetValidator() == t.config.Index })
	twin := consensus.New(consensus.Config{
		Network: t.config.Network, Start: graph.Start, Self: t.config.Index, Signer: t.config.Signer, Threshold: chain.NetworkThreshold,
		Timing: timing, Host: twinHost{t.transport}, Logger: slog.New(slog.DiscardHandler), Evidence: records, Random: t.random,
		Estimator: pacemaker.NewDelayEstimator(timing.InitialDelay), Counters: new(consensus.Counters),
		Peers: consensus.NewPeers(graph.Validators, twinHost{t.transport}.IsConnected, t.random),
	})
	for _, unit := range graph.GetUnits() {
		if twin.Replay(toBatch(t.getCandidate(unit)).Append([]byte{consensus.FirstRecordKind})) != nil {
			return false
		}
	}
	twin.Begin(t.now, graph.Start.Commit, true)
	t.graph, t.twin = graph, twin
	return true
}

// advanceWithoutPayloads calls core.Advance until it has no task left, and returns the outputs.
// Every payload counts as valid, new blocks are empty, and commits name only their block.
func advanceWithoutPayloads(core *consensus.Core, now time.Duration) (outputs []consensus.Output) {
	for {
		output := core.Advance(now)
		outputs = append(outputs, output)
		for _, block := range output.Payloads {
			core.HandlePayload(block, true)
		}
		for _, block := range output.FinalBlocks {
			core.HandleExecuted(block, chain.Commit{Height: block.Height, BlockID: block.ID})
		}
		for _, block := range output.SpeculativeBlocks {
			core.HandleSpeculated(block, &chain.Commit{Height: block.Height, BlockID: block.ID})
		}
		if output.Build != nil {
			core.HandleBuiltPayload(*output.Build, nil)
		}
		if !output.IsBlocking {
			return outputs
		}
	}
}

// twinHost always has entries to order.
type twinHost struct{ transport transport.Transport }

func (twinHost) GetWallTime() chain.Timestamp { return 0 }

func (twinHost) GetRoundTrip() time.Duration { return 0 }

func (twinHost) ListChanges() []*membership.Change { return nil }

func (twinHost) ListLeaseRequests() []*chain.LeaseRequest { return nil }

func (twinHost) HasPending() bool { return true }

func (h twinHost) IsConnected(validator chain.ValidatorIndex) bool {
	return h.transport.IsConnected(transport.PeerID(validator))
}
