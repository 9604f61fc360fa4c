package consensus

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
)

func TestLeaderCertifiesBeforeItsProposalOnlyIfItWaitsForItsTurn(t *testing.T) {
	const firstCheckedRound, lastRound = 6, 10
	for _, waitsForTurn := range []bool{false, true} {
		generator, core := newSizedRoundGenerator(t, 30, 0)
		verifier := sigverify.New(core.validators.Keys...)
		for round := chain.Round(1); round <= lastRound; round++ {
			generator.beginCollection(core, round)
			turnTime, hasEarlyCertificate := core.now+core.config.Timing.MinRound, false
			if !waitsForTurn {
				core.now = turnTime
			}
			for batch := range slices.Chunk(generator.encodeConfirmations(core, round-1), 1) {
				output := collectBatch(t, core, verifier, batch)
				hasEarlyCertificate = hasEarlyCertificate || (core.round == round && len(output.Certificates) != 0)
			}
			advanceUntilUnblocked(core, turnTime)
			if core.round != round+1 {
				t.Fatalf("the leader of round %d has not proposed", round)
			}
			isReported := func(counted *tally) bool {
				return counted.block.Height == core.certifiedHeight && counted.reportedThreshold != 0
			}
			if round >= firstCheckedRound && (hasEarlyCertificate != waitsForTurn || !slices.ContainsFunc(core.tallies, isReported)) {
				t.Fatalf("round %d: hasEarlyCertificate is %t, expected %t and a certificate with the proposal", round,
					hasEarlyCertificate, waitsForTurn)
			}
		}
	}
}
