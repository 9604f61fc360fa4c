package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/pacemaker"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
)

// BenchmarkCollection measures a leader's consensus work for one round: collecting the single
// confirmations in batches of a fixed size, and separately the batch that ends in the encoded
// proposal. One core leads every round, with the key of that round's leader.
func BenchmarkCollection(b *testing.B) {
	for _, validatorCount := range []int{300, 1000} {
		for _, batchSize := range []int{1, 8, 64} {
			b.Run(fmt.Sprintf("validators=%d,batch=%d", validatorCount, batchSize), func(b *testing.B) {
				for b.Loop() {
					measureCollections(b, validatorCount, batchSize)
				}
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

func measureCollections(b *testing.B, validatorCount, batchSize int) {
	generator, core := newSizedRoundGenerator(b, validatorCount, 0)
	verifier := sigverify.New(core.validators.Keys...)
	var collectTimes, proposeTimes []time.Duration
	for round := chain.Round(1); round <= benchmarkRounds; round++ {
		generator.beginCollection(core, round)
		core.now += core.config.Timing.MinRound
		var collectTime, proposeTime time.Duration
		for batch := range slices.Chunk(generator.encodeConfirmations(core, round-1), batchSize) {
			begin, roundBefore := time.Now(), core.round
			collectBatch(b, core, verifier, batch)
			if core.round == roundBefore {
				collectTime += time.Since(begin)
			} else {
				proposeTime = time.Since(begin)
			}
		}
		if core.round != round+1 {
			b.Fatalf("the leader of round %d has not proposed", round)
		}
		collectTimes, proposeTimes = append(collectTimes, collectTime), append(proposeTimes, proposeTime)
	}
	for name, samples := range map[string][]time.Duration{"collect-µs": collectTimes, "propose-µs": proposeTimes} {
		slices.Sort(samples)
		b.ReportMetric(float64(samples[benchmarkRounds/2].Microseconds()), name)
	}
}

// beginCollection makes core the first leader of round.
func (g *roundGenerator) beginCollection(core *Core, round chain.Round) {
	core.config.Self, core.config.Signer = core.leaders[0], g.signers[core.leaders[0]]
	if core.canOccupy(round-1, chain.PhaseConfirmation) {
		core.signConfirmation(round-1, core.base)
	}
	core.pacemaker = pacemaker.New(pacemaker.Config{
		Timing: core.config.Timing, Estimator: core.config.Estimator, TotalWeight: core.validators.TotalWeight,
		Quorums: core.quorums,
	})
	core.enterRound(round)
	advanceUntilUnblocked(core, core.now)
}

// encodeConfirmations returns, in random order, a message of each validator without a unit of round.
func (g *roundGenerator) encodeConfirmations(core *Core, round chain.Round) (messages []Send) {
	own := core.graph.GetLatest(core.config.Self)
	draft := core.graph.GetCandidate(own, core.graph.GetCitations(own.Panorama))
	if own == core.base {
		// A leader with two successive turns has no confirmation to copy.
		body := *own.Body
		body.Phase, body.HasBlock, body.PanoramaHash = chain.PhaseConfirmation, false,
			chain.HashConfirmation(own.ID, nil)
		draft = &dag.Candidate{Citations: core.graph.GetCitations(core.graph.GetBase(own))}
		draft.Header.Body = body.Seal(core.config.Network.ChainID)
	}
	for _, index := range g.config.Random.Perm(len(g.signers)) {
		draft.Header = chain.Header{Body: draft.Header.Body, Creator: chain.ValidatorIndex(index)}
		previous := core.graph.GetLatest(draft.Header.Creator)
		if !dag.IsSlotOpen(previous, round, chain.PhaseConfirmation) {
			continue
		}
		if previous != nil {
			draft.Header.Sequence, draft.Header.Previous = previous.Sequence+1, previous.ID
		}
		draft.Header.Sign(g.signers[index])
		messages = append(messages, Send{Peer: draft.Header.Creator,
			Message: core.encodeMessage(&wire.Units{Batch: wire.Batch{{Unit: draft}}})})
	}
	return messages
}

// collectBatch handles messages, each from its Peer, and encodes the proposal if one follows.
func collectBatch(t testing.TB, core *Core, verifier chain.Verifier, messages []Send) Output {
	var batch []Screened
	for _, sent := range messages {
		_, message, decodeErr := wire.Decode(core.config.Network, sent.Message)
		screened, screenErr := core.ScreenMessage(sent.Peer, message)
		if decodeErr != nil || screenErr != nil {
			t.Fatal(decodeErr, screenErr)
		}
		batch = append(batch, screened)
	}
	verified, _ := Verify(verifier, batch)
	for _, message := range verified {
		core.HandleMessage(core.now, message)
	}
	output := advanceUntilUnblocked(core, core.now)
	for _, proposal := range output.Proposals {
		core.encodeMessage(proposal)
	}
	return output
}
