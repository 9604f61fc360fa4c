package consensus

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
)

// collectAllButOneConfirmation returns a collector that has proposed without the last confirmation of lateCreator,
// and the tally that lacks it.
func collectAllButOneConfirmation(t *testing.T) (core *Core, counted *attestationTally, lateCreator chain.ValidatorIndex) {
	const lastRound = 7
	generator, core := newSizedRoundGenerator(t, 30, 0)
	verifier := sigverify.New(core.validators.Keys...)
	for round := chain.Round(1); round <= lastRound; round++ {
		generator.beginCollection(core, round)
		core.now += core.config.Timing.MinRound
		messages := generator.encodeConfirmations(core, round-1)
		if round == lastRound {
			lateCreator, messages = messages[0].Peer, messages[1:]
		}
		collectBatch(t, core, verifier, messages)
	}
	if counted = core.lastTally; core.round != lastRound+1 || counted == nil || counted.first.Body.Round != lastRound-1 {
		t.Fatalf("core.round is %d, expected %d and a tally of round %d", core.round, lastRound+1, lastRound-1)
	}
	return core, counted, lateCreator
}

// A header that is counted wrongly would make an early proof invalid, or add its creator's weight twice.
func TestLateConfirmationCountsOnlyWithTheTallysBodyAndANewSigner(t *testing.T) {
	core, counted, lateCreator := collectAllButOneConfirmation(t)
	body, witnessBody := counted.first.Body, *counted.first.Body
	witnessBody.Phase = chain.PhaseWitness
	signer := counted.headers[slices.IndexFunc(counted.headers, func(header *chain.Header) bool { return header.Creator != core.config.Self })]
	for _, step := range []struct {
		name          string
		creator       chain.ValidatorIndex
		body          *chain.HeaderBody
		expectedCount int
	}{
		{"a witness with the panorama hash of the tally", lateCreator, witnessBody.Seal(core.config.Network.ChainID), 0},
		{"a second confirmation of a counted signer", signer.Creator, body, 0},
		{"a confirmation of the proposer", counted.first.Proposal.Creator, body, 0},
		{"the late confirmation", lateCreator, body, 1},
		{"a duplicate of the late confirmation", lateCreator, body, 1},
	} {
		previous := core.graph.GetLatest(step.creator)
		core.countLateConfirmation(&chain.Header{Body: step.body, Creator: step.creator, Sequence: previous.Sequence + 1, Previous: previous.ID})
		if len(counted.lateHeaders) != step.expectedCount {
			t.Fatalf("after %s, lateHeaders has %d headers, expected %d", step.name, len(counted.lateHeaders), step.expectedCount)
		}
	}
}
