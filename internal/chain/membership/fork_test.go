package membership_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	. "github.com/bulrush-network/bulrush/internal/chain/membership"
	. "github.com/bulrush-network/bulrush/internal/chain/membership/membershiptest"
)

// forkTrial has the branch, 0 or 1, that each honest key of the genesis signs in the era of the fork and in the next.
// Byzantine keys and new keys sign both. So does everybody in later eras, which conflict with nothing on the other branch.
type forkTrial struct {
	genesis        *State
	byzantineCount int
	branchesByEra  [2][]int
}

func (f *forkTrial) certifyCommit(network *chain.Network, commit chain.Commit, eraOffset int, eraID chain.Hash, branch int) *chain.Certificate {
	certificate := Certify(network, commit, chain.Era(1+eraOffset), eraID, network.Validators.Len())
	certificate.Headers = slices.DeleteFunc(certificate.Headers, func(header *chain.Header) bool {
		index, isOld := f.genesis.Network.Validators.FindIndex(network.Validators.Keys[header.Creator])
		return isOld && int(index) >= f.byzantineCount && f.branchesByEra[eraOffset][index] != branch
	})
	return certificate
}

// measureBranch returns the highest threshold that a verifier accepts on a branch that replaces keyCount keys, or 0.
func (f *forkTrial) measureBranch(t *testing.T, branch, firstIndex, keyCount int) chain.Percent {
	history, old := newVerifierHistory(f.genesis, Anchor{}), f.genesis.Network
	if keyCount == 0 {
		// The era after the fork exists only if its last block is certified.
		last, _ := history.VerifyCertificate(f.certifyCommit(old, BuildCommit(old, 100), 0, chain.Hash{}, branch))
		later, _ := history.VerifyCertificate(f.certifyCommit(old, BuildCommit(old, 101), 1, chain.Hash{}, branch))
		if last == 0 {
			return 0
		}
		return max(last, later)
	}
	next := applyChanges(t, f.genesis, startTime, BuildChange(f.genesis, buildReinstatements(firstIndex, keyCount, branch)...))
	network, last := next.Network, BuildLastCommit(next.Network)
	if _, err := history.AddTransition(1, next.BuildTransition(f.certifyCommit(old, last, 0, chain.Hash{}, branch))); err != nil {
		return 0
	}
	eraID := network.ComputeEraID(network.FirstEra, last.BlockID, last.ComputeHash())
	_, _ = history.OfferCertificate(f.certifyCommit(network, BuildCommit(network, 101), 1, eraID, branch)) // Its signers may be no quorum.
	laterCertificate := Certify(network, BuildCommit(network, 500), network.FirstEra+1, chain.Hash{}, network.Validators.Len())
	_, _ = history.OfferCertificate(laterCertificate)
	threshold, _ := history.VerifyCertificate(laterCertificate)
	return threshold
}

func TestConflictingBranchesNeedTheirThresholdOfByzantineWeight(t *testing.T) {
	const validatorCount = 30
	random, genesis, forkCount := rand.New(rand.NewPCG(1, 2)), newGenesis(validatorCount), 0
	for range 2000 {
		trial := forkTrial{genesis: genesis, byzantineCount: 9 + random.IntN(10)}
		for eraOffset := range trial.branchesByEra {
			boundary := trial.byzantineCount + random.IntN(validatorCount-trial.byzantineCount+1)
			trial.branchesByEra[eraOffset] = append(make([]int, boundary), slices.Repeat([]int{1}, validatorCount-boundary)...)
		}
		thresholds := [2]chain.Percent{trial.measureBranch(t, 0, random.IntN(26), 1+random.IntN(4)), trial.measureBranch(t, 1, random.IntN(26), random.IntN(5))}
		if lower := slices.Min(thresholds[:]); lower > genesis.Network.Validators.ToPercent(chain.Weight(trial.byzantineCount)) {
			t.Fatalf("%d Byzantine validators reach the thresholds %v with the honest votes %v", trial.byzantineCount, thresholds, trial.branchesByEra)
		} else if lower != 0 {
			forkCount++
		}
	}
	if forkCount < 100 {
		t.Errorf("only %d trials certify both branches", forkCount)
	}
}
