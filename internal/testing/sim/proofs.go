package sim

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// OnSummitProof checks that a client would accept the proof and that it agrees with the order.
func (l listener) OnSummitProof(proof *chain.SummitProof) {
	if !l.isHonest() {
		return
	}
	threshold, err := proof.Verify(l.run.network, testkit.Verifier{})
	if err != nil {
		l.recordViolation(CheckCertificate, "%v", err)
		return
	}
	l.run.result.SummitProofCounts[proof.GetClaim().LevelCount]++
	if threshold >= l.run.safeThreshold {
		l.checkCommit(proof.Commit)
	}
}
