package ledger

import (
	"slices"
	"testing"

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
