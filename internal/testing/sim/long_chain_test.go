package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// checkpointWithholder follows the protocol, but signs a false commit hash for the era's last block.
type checkpointWithholder struct{ honestBehavior }

func (checkpointWithholder) WrapApplication(inner application.Application) application.Application {
	return falseLastCommit{inner}
}

type falseLastCommit struct{ application.Application }

func (a falseLastCommit) Execute(block *chain.Block, payload application.Payload) (chain.Commit, []byte, error) {
	commit, outcomes, err := a.Application.Execute(block, payload)
	if block.IsLastOfEra() {
		commit.OutcomeCount++
	}
	return commit, outcomes, err
}

// encodeOwnEvidence returns a message with two conflicting headers of equivocator.
func encodeOwnEvidence(network *chain.Network, equivocator *node) []byte {
	var headers [2]chain.Header
	for index := range headers {
		body := &chain.HeaderBody{Era: 1 << 40, Round: chain.Round(index)}
		headers[index] = chain.Header{Body: body.Seal(network.ChainID), Creator: chain.ValidatorIndex(equivocator.id)}
		headers[index].Sign(equivocator.signer)
	}
	return wire.Encode(0, &wire.Units{Batch: wire.Batch{{Evidence: chain.NewEvidence(headers[0], headers[1])}}})
}

// A partition isolates 20% of the weight, which alone gets evidence against one hostile validator. That validator
// keeps the rounds of the other side going and the era from ending, while two more try to suppress the backoff.
// They all stop at the heal, so the quorum needs the isolated validator, which needs a proof for the whole chain.
func TestChainOfSeveralTipPagesIsAdmittedAfterAnEraOverruns(t *testing.T) {
	t.Parallel()
	const chainLength, isolatedIndex, equivocatorIndex = wire.TipPageSize + 76, 0, 3
	scenario := NewScenario(1, 6)
	scenario.Parameters.EraRounds, scenario.Timing = 32, consensus.GetDefaultTiming()
	// The longest backoff is a multiple of MinRound. With the default, the overrun would take many virtual hours.
	scenario.Timing.MinRound = 10 * time.Microsecond
	for index, weight := range []chain.Weight{21, 33, 33, 11, 1, 1} {
		scenario.Nodes[index].Weight = weight
	}
	scenario.Nodes[equivocatorIndex].NewBehavior = func(Environment) Behavior { return checkpointWithholder{} }
	for _, index := range []int{4, 5} {
		scenario.AddAttacker(index, Attack{Behaviors: []string{"backoff_reset"}, Accomplices: []int{4, 5}})
	}
	scenario.script = func(r *run) {
		isolated, equivocator := r.nodes[isolatedIndex], r.nodes[equivocatorIndex]
		changeLinks := func(changeLink func(sender, receiver *node)) {
			for _, other := range r.nodes[1:] {
				if other != equivocator {
					changeLink(isolated, other)
					changeLink(other, isolated)
				}
			}
			r.noteTopologyChange()
		}
		r.runWhen(func() bool { return r.frontier.round >= 8 }, func() {
			changeLinks(r.cutLink)
			r.sendMessage(equivocator, isolated, encodeOwnEvidence(r.network, equivocator))
		})
		r.runWhen(func() bool {
			return len(r.nodes[1].replica.GetCore().GetDAG().GetChain(equivocatorIndex)) >= chainLength
		}, func() {
			for _, hostile := range r.nodes[equivocatorIndex:] {
				hostile.downCount++
				hostile.stopProcess(false)
			}
			changeLinks(r.restoreLink)
			// A unit that it signs halfway through the chain could complete the checkpoint, in its own DAG too.
			// Without the payloads it cannot vote for the last block.
			r.dropsMessage = func(_, receiver *node, message []byte) bool {
				return receiver == isolated && message[0] == wire.KindPayloadResponse &&
					isolated.getStatus().Counters.ForksAccepted <= wire.TipPageSize
			}
			t.Logf("the partition heals after %s", r.now)
		})
	}
	result := runChecked(t, scenario)
	if count := result.Nodes[isolatedIndex].Status.Counters.ForksAccepted; count <= wire.TipPageSize {
		t.Errorf("the isolated validator admitted %d units by proof, expected over %d", count, wire.TipPageSize)
	}
	t.Logf("resumed after %s", result.ResumeTime.Round(time.Millisecond))
}
