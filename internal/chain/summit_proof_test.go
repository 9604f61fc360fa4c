package chain_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// summitFixture is a network whose last validators are banned in era 1.
type summitFixture struct {
	network *chain.Network
	signers []*testkit.Signer
	eraEnd  *chain.EraEnd
}

func newSummitFixture(bannedCount int, weights ...chain.Weight) *summitFixture {
	network, signers := testkit.NewNetwork(weights, chain.GetDefaultParameters())
	block := testkit.NewBlock(network, network.GetGenesisCommit(), 0, nil, true)
	block.Rules = chain.RulesVersion1
	for offset := range bannedCount {
		block.NextStandings[len(weights)-1-offset].Banned = true
	}
	return &summitFixture{network, signers, &chain.EraEnd{Block: block.Seal(), CommitHash: chain.Hash{1}}}
}

// draftProof returns an unsigned proof by the first signerCount validators.
func (f *summitFixture) draftProof(signerCount int) *chain.SummitProof {
	creators := make([]chain.ValidatorIndex, signerCount)
	for index := range creators {
		creators[index] = chain.ValidatorIndex(index)
	}
	return testkit.NewSummitProof(f.network, chain.Commit{Height: 7, BlockID: chain.Hash{7}}, f.eraEnd, creators...)
}

func (f *summitFixture) signProof(proof *chain.SummitProof) *chain.SummitProof {
	return testkit.SignSummitProof(f.network, proof, f.signers)
}

func TestSummitProofNeedsTheDocumentedSignerCount(t *testing.T) {
	for _, test := range []struct{ bannedCount, levelCount, expectedCount int }{
		{0, 1, 249}, {0, 2, 216}, {0, 5, 201}, {20, 1, 219}, {20, 2, 201}, {32, 1, 201}, {40, 1, 201},
	} {
		f := newSummitFixture(test.bannedCount, slices.Repeat([]chain.Weight{1}, 300)...)
		proof := f.draftProof(300 - test.bannedCount)
		proof.Attestation[0].LevelCount = test.levelCount
		trimmed := f.signProof(proof).TrimSigners(f.network.Validators, chain.NetworkThreshold)
		threshold, err := trimmed.Verify(f.network, testkit.Verifier{})
		if count := 1 + len(trimmed.Confirmations); count != test.expectedCount || threshold < chain.NetworkThreshold {
			t.Errorf("%+v: %d signers reach %d%%, with error %v", test, count, threshold, err)
		}
	}
}

func TestSummitProofThreshold(t *testing.T) {
	f := newSummitFixture(1, slices.Repeat([]chain.Weight{10}, 10)...)
	// The expected threshold of an invalid proof is 0.
	for name, test := range map[string]struct {
		modify   func(p *chain.SummitProof)
		expected chain.Percent
	}{
		"unchanged":           {func(*chain.SummitProof) {}, 45},
		"without ban credit":  {func(p *chain.SummitProof) { p.PreviousEra = nil }, 30},
		"proposer no member":  {func(p *chain.SummitProof) { p.Attestation[0].Members[0] &^= 1 }, 35},
		"signer no member":    {func(p *chain.SummitProof) { p.Attestation[0].Members[0] &^= 2 }, 35},
		"lower attested q":    {func(p *chain.SummitProof) { p.Attestation[0].Quorum = 70 }, 35},
		"two levels":          {func(p *chain.SummitProof) { p.Attestation[0].LevelCount = 2 }, 56},
		"no quorum":           {func(p *chain.SummitProof) { p.Confirmations = p.Confirmations[:5] }, 0},
		"banned signer":       {func(p *chain.SummitProof) { p.Confirmations[6].Creator = 9 }, 0},
		"banned proposer":     {func(p *chain.SummitProof) { p.Proposal.Creator = 9 }, 0},
		"proposer confirms":   {func(p *chain.SummitProof) { p.Confirmations[0].Creator = 0 }, 0},
		"repeated signer":     {func(p *chain.SummitProof) { p.Confirmations[1].Creator = 1 }, 0},
		"signer of other era": {func(p *chain.SummitProof) { p.Confirmations[1].Body.EraID[0]++ }, 0},
		"witness":             {func(p *chain.SummitProof) { p.Confirmations[1].Body.Phase = chain.PhaseWitness }, 0},
		"no proposal":         {func(p *chain.SummitProof) { p.Proposal.Body.Phase = chain.PhaseWitness }, 0},
		"other commit":        {func(p *chain.SummitProof) { p.Commit.OutcomeCount++ }, 0},
		"other block":         {func(p *chain.SummitProof) { p.Attestation[0].BlockID[0]++ }, 0},
		"invented bans": {func(p *chain.SummitProof) {
			p.PreviousEra = newSummitFixture(2, f.network.Validators.Weights...).eraEnd
		}, 0},
	} {
		proof := f.draftProof(8)
		test.modify(proof)
		threshold, err := f.signProof(proof).Verify(f.network, testkit.Verifier{})
		if threshold != test.expected || errors.Is(err, chain.ErrInvalid) != (test.expected == 0) {
			t.Errorf("%s: threshold is %d with error %v, expected %d", name, threshold, err, test.expected)
		}
	}
}

func TestSummitProofRejectsChangesAfterSigning(t *testing.T) {
	f := newSummitFixture(0, 1, 1, 1, 1)
	other := f.draftProof(4)
	other.Proposal.Body.Round++
	f.signProof(other)
	for name, modify := range map[string]func(p *chain.SummitProof){
		"signers of two proposals": func(p *chain.SummitProof) { p.Confirmations[0] = other.Confirmations[0] },
		"level count":              func(p *chain.SummitProof) { p.Attestation[0].LevelCount++ },
		"proposal signature":       func(p *chain.SummitProof) { p.Proposal.Signature[0]++ },
		"confirmation signature":   func(p *chain.SummitProof) { p.Confirmations[2].Signature[0]++ },
	} {
		proof := f.signProof(f.draftProof(4))
		modify(proof)
		if _, err := proof.Verify(f.network, testkit.Verifier{}); !errors.Is(err, chain.ErrInvalid) {
			t.Errorf("%s: error is %v, expected %v", name, err, chain.ErrInvalid)
		}
	}
}

// Otherwise a weight of 5% could attach any commit to a proposal of an honest validator of 70%.
func TestSummitProofThresholdIsLimitedByTheWeightThatAttested(t *testing.T) {
	f := newSummitFixture(0, 70, 5, 25)
	for signerCount, expected := range map[int]chain.Percent{1: 0, 2: 5, 3: 30} {
		threshold, _ := f.signProof(f.draftProof(signerCount)).Verify(f.network, testkit.Verifier{})
		if threshold != expected {
			t.Errorf("%d signers reach %d%%, expected %d%%", signerCount, threshold, expected)
		}
	}
}

func TestRulesVersion0HasNoBanCredit(t *testing.T) {
	f := newSummitFixture(1, 1, 1, 1, 1)
	f.eraEnd.Block.Rules = chain.RulesVersion0
	if credit := f.network.Validators.GetBanCredit(f.eraEnd.Block); credit != 0 {
		t.Errorf("ban credit is %d, expected 0", credit)
	}
}

func newSampleSummitProof() *chain.SummitProof {
	_, signers := testkit.NewNetwork(network.Validators.Weights, network.Parameters)
	commit := sampleCheckpoint.Certificate.Commit
	end := &chain.EraEnd{Block: sampleCheckpoint.Block, CommitHash: commit.Previous}
	return testkit.SignSummitProof(network, testkit.NewSummitProof(network, commit, end, 2, 1, 3), signers)
}

// One branch has bans and a summit. The other has no bans, and the smallest quorum completes the
// same era on it, with the banned validators and as few of the summit's senders as possible.
func TestBranchesWithDifferentBansShareTheThresholdInEquivocators(t *testing.T) {
	validators := newSummitFixture(0, slices.Repeat([]chain.Weight{1}, 300)...).network.Validators
	for banned := range chain.Weight(100) {
		for quorum := chain.Weight(201); quorum <= 300-banned; quorum++ {
			equivocating := validators.ToPercent(banned + quorum + 201 - 300)
			if threshold := validators.GetSummitThreshold(quorum, chain.MaxLevelCount, banned); threshold > equivocating {
				t.Fatalf("%d banned, q = %d: threshold is %d%%, but %d%% can revert it", banned, quorum, threshold, equivocating)
			}
		}
	}
}
