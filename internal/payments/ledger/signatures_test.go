package ledger

import (
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// countingVerifier counts its batches.
type countingVerifier struct{ batchCount int }

func (v *countingVerifier) VerifyAll(checks []chain.SignatureCheck) bool {
	v.batchCount++
	return testkit.Verifier{}.VerifyAll(checks)
}

func TestWrongSignatureDropsTheWholeBlock(t *testing.T) {
	for _, isForged := range []bool{false, true} {
		second := newSignedTransfer(1, genesisCount, 2000, 0)
		if isForged {
			second.Signature[0]++
		}
		encoded := buildTestPayload(t, openNewLedger(t), newSignedTransfer(0, 1, 300, 0), second).GetBytes()
		// The second pass is that of catch-up or replay, which knows the commit.
		var known *chain.Commit
		for range 2 {
			l, verifier := openNewLedger(t), new(countingVerifier)
			l.config.Verifier = verifier
			block := testkit.NewBlock(l.config.Network, l.GetLastCommit(), 0, encoded, false)
			block.Rules = chain.RulesVersion1
			payload, err := l.DecodePayload(encoded)
			testutil.RequireNoError(t, err)
			if known != nil {
				payload.AdoptCommit(known)
			}
			commit, outcomes, err := l.Execute(block, payload)
			testutil.RequireNoError(t, err)
			sender, err := l.GetAccount(getTestAddress(0))
			testutil.RequireNoError(t, err)
			if (slices.Max(outcomes) == Dropped) != isForged || (sender.Nonce == 0) != isForged || payload.IsVoid() != isForged {
				t.Errorf("isForged %t: outcomes are %v and the first sender is %+v", isForged, outcomes, sender)
			}
			if known != nil && (commit != *known || (verifier.batchCount != 0) != isForged) {
				t.Errorf("isForged %t: commit is %+v after %d batches, expected %+v", isForged, commit, verifier.batchCount, *known)
			}
			known = &commit
		}
	}
}

// Builds without rules version 3 may have certified such a block as void, or as valid.
func TestCertifiedCommitDecidesOnlyABlockWithTheNegativeBasePoint(t *testing.T) {
	expectedKey := new(edwards25519.Point).Negate(edwards25519.NewGeneratorPoint()).Bytes()
	if negativeBasePoint != chain.PublicKey(expectedKey) {
		t.Fatalf("negativeBasePoint is %s, expected %x", negativeBasePoint, expectedKey)
	}
	for _, hasKey := range []bool{false, true} {
		for _, isCommitAdopted := range []bool{false, true} {
			l, second := openNewLedger(t), newSignedTransfer(1, 2, 10, 0)
			if hasKey {
				second.Sender = negativeBasePoint
			}
			encoded := buildTestPayload(t, l, newSignedTransfer(0, 1, 300, 0), second).GetBytes()
			block := testkit.NewBlock(l.config.Network, l.GetLastCommit(), 0, encoded, false)
			block.Rules = chain.RulesVersion1
			payload, err := l.DecodePayload(encoded)
			testutil.RequireNoError(t, err)
			payload.(*Payload).signatures.verdict.Store(signaturesValid)
			_, _, err = l.Speculate(block, payload)
			testutil.RequireNoError(t, err)
			if isCommitAdopted {
				payload.AdoptCommit(new(chain.Commit))
			}
			commit, _, err := l.Execute(block, payload)
			testutil.RequireNoError(t, err)
			if (commit.OutcomeCount == 0) != (hasKey && isCommitAdopted) || payload.IsVoid() || payload.HasAmbiguousVerdict(chain.RulesVersion2+1) {
				t.Errorf("hasKey %t, isCommitAdopted %t: the block has %d outcomes, IsVoid is %t", hasKey, isCommitAdopted, commit.OutcomeCount, payload.IsVoid())
			}
		}
	}
}
