package consensus

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/dag/dagtest"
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

func TestLateValidatorNamesTheHighestBlockThatLacksOnlyAFewSigners(t *testing.T) {
	builder := dagtest.NewBuilder(t, 1, 1, 1, 1, 1, 1, 1)
	core := &Core{graph: builder.Graph, validators: builder.Graph.Validators}
	core.commits = map[*dag.Block]chain.Commit{}
	cited, blocks := builder.AddRound(0, 0, 1, 2, 3, 4, 5, 6), []*dag.Block{builder.Graph.Genesis}
	// Four of seven have named blocks 1 and 2, and three block 3.
	for index, weight := range []chain.Weight{4, 4, 3, 0} {
		round := chain.Round(index + 1)
		cited[1] = builder.Add(dagtest.Draft{Creator: 1, Round: round, Phase: chain.PhaseProposal, Cited: cited})
		block, base := cited[1].Vote, slices.Clone(cited)
		for _, creator := range []int{0, 2, 3, 4, 5, 6} {
			cited[creator] = builder.Add(dagtest.Draft{Creator: creator, Round: round, Phase: chain.PhaseConfirmation, Cited: base, Vote: block})
		}
		blocks, core.commits[block], core.tallies = append(blocks, block), chain.Commit{}, append(core.tallies, &tally{block: block, weight: weight})
	}
	for _, step := range []struct {
		round                         chain.Round
		certified, previous, expected chain.Height
	}{{maxCertificateLag, 0, 0, 4}, {maxCertificateLag + 1, 0, 0, 2}, {maxCertificateLag + 1, 0, 2, 4}, {maxCertificateLag + 1, 2, 0, 4}} {
		core.round, core.certifiedHeight = step.round, step.certified
		if named := core.limitToIncompleteTally(blocks[step.previous], blocks[4]); named.Height != step.expected {
			t.Errorf("%+v: the validator names height %d", step, named.Height)
		}
	}
}
