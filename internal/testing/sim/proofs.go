package sim

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// proofKey identifies the proofs that get the same checks.
type proofKey struct {
	panoramaHash, blockID chain.Hash
	signerCount           int
}

// proofRecord is the state of the checks of summit proofs and speculation.
type proofRecord struct {
	checkedProofs map[proofKey]bool
	// speculatedCommits holds, by block id, the results of honest speculation.
	speculatedCommits map[chain.Hash]chain.Commit
	// observeProof, if set, is called for each proof that an honest node releases.
	observeProof func(releaser *node, proof *chain.SummitProof)
	// These are the same for early proofs, and for any node's speculation.
	observeEarlyProof  func(releaser *node, proof *chain.SummitProof, isCollected bool)
	observeSpeculation func(block *chain.Block, payload *testkit.Payload)
}

// OnSummitProof checks and records a logged proof.
func (l listener) OnSummitProof(proof *chain.SummitProof) {
	if !l.isHonest() {
		return
	}
	l.checkSummitProof(proof)
	l.run.result.SummitProofCounts[proof.GetClaim().LevelCount]++
	l.recordProof(proof.Commit.Height, proof.GetThreshold(l.view.GetValidatorsAt(proof.Commit.Height)))
	if l.run.observeProof != nil {
		l.run.observeProof(l.node, proof)
	}
}

// OnEarlyProof checks a proof that the node has not logged.
func (l listener) OnEarlyProof(proof *chain.SummitProof, isCollected bool) {
	if !l.isHonest() {
		return
	}
	l.checkSummitProof(proof)
	if l.run.observeEarlyProof != nil {
		l.run.observeEarlyProof(l.node, proof, isCollected)
	}
}

// OnSpeculation passes the block to observeSpeculation.
func (l listener) OnSpeculation(block *chain.Block, payload application.Payload) {
	if l.run.observeSpeculation != nil {
		l.run.observeSpeculation(block, payload.(*testkit.Payload))
	}
}

// checkSummitProof checks that a client would accept the proof, that it agrees with the order, and
// that neither it nor a forgery from it overstates its threshold.
func (l listener) checkSummitProof(proof *chain.SummitProof) {
	network := l.view.FindByHeight(proof.Commit.Height)
	threshold, err := proof.Verify(network, testkit.Verifier{})
	if err != nil {
		l.recordViolation(CheckSummitProof, "%v", err)
		return
	}
	if min(threshold, l.getThresholdLimit()) >= l.run.safeThreshold {
		l.checkCommit(proof.Commit)
	}
	if l.replica.GetCore() == nil {
		return
	}
	graph := l.replica.GetCore().GetDAG()
	key := proofKey{proof.Confirmations[0].Body.PanoramaHash, proof.Commit.BlockID, len(proof.Confirmations)}
	if l.run.checkedProofs[key] || graph.Start.ID != proof.Proposal.Body.EraID {
		return
	}
	// A standby keeps its proofs when it discards its DAG. The next node that releases this proof checks its threshold.
	if graph.FindUnit(proof.Proposal.Creator, proof.Proposal.Sequence, proof.Proposal.ID) == nil {
		return
	}
	l.run.checkedProofs[key] = true
	l.checkProofThreshold("released proof", graph, proof)
	l.checkProofThreshold("proof with signers of other proposals", graph, addForeignSigners(graph, proof))
	l.checkProofThreshold("proof with invented bans", graph, banAbsentValidators(network, proof))
	if forged, _ := l.run.forgeAttestation(network, proof).Verify(network, testkit.Verifier{}); forged >= l.run.safeThreshold {
		l.recordViolation(CheckSummitProof, "the attackers alone proved a false commit at %d%%", forged)
	}
}

func (n *node) checkProofThreshold(description string, graph *dag.DAG, proof *chain.SummitProof) {
	accepted, _ := proof.Verify(graph.Network, testkit.Verifier{})
	if accepted < n.run.safeThreshold {
		return
	}
	if justified := n.run.computeJustifiedThreshold(graph, proof); accepted > justified {
		n.recordViolation(CheckSummitProof, "%s for height %d is accepted at %d%%, but its units justify %d%%",
			description, proof.Commit.Height, accepted, justified)
	}
}

// addForeignSigners returns proof with the latest confirmation of each validator that it lacks.
func addForeignSigners(graph *dag.DAG, proof *chain.SummitProof) *chain.SummitProof {
	forged := *proof
	forged.Confirmations = slices.Clone(proof.Confirmations)
	for _, validator := range listAbsentValidators(graph.Validators, proof) {
		if unit := graph.GetLatest(validator); unit != nil && unit.Body.Phase == chain.PhaseConfirmation {
			forged.Confirmations = append(forged.Confirmations, &unit.Header)
		}
	}
	chain.SortByCreator(forged.Confirmations)
	return &forged
}

// banAbsentValidators returns proof with a previous era that bans each validator that it lacks.
func banAbsentValidators(network *chain.Network, proof *chain.SummitProof) *chain.SummitProof {
	block := testkit.NewBlock(network, proof.Commit, 0, nil, true)
	block.Rules = chain.LatestRulesVersion
	for _, validator := range listAbsentValidators(network.Validators, proof) {
		block.NextStandings[validator].Banned = true
	}
	forged := *proof
	forged.PreviousEra = &chain.EraEnd{Block: block.Seal()}
	return &forged
}

func listAbsentValidators(validators *chain.ValidatorSet, proof *chain.SummitProof) (absent []chain.ValidatorIndex) {
	isSigner := map[chain.ValidatorIndex]bool{proof.Proposal.Creator: true}
	for _, header := range proof.Confirmations {
		isSigner[header.Creator] = true
	}
	for validator := range chain.ValidatorIndex(validators.Len()) {
		if !isSigner[validator] {
			absent = append(absent, validator)
		}
	}
	return absent
}

// forgeAttestation returns a proof of a false commit: the proposal of proof, and a confirmation by
// every attacker, banned or not.
func (r *run) forgeAttestation(network *chain.Network, proof *chain.SummitProof) *chain.SummitProof {
	commit := proof.Commit
	commit.OutcomeCount++
	forged := testkit.NewSummitProof(network, commit, proof.PreviousEra, proof.Proposal.Creator)
	forged.Proposal, forged.Attestation[0].LevelCount = proof.Proposal, chain.MaxLevelCount
	body := *proof.Confirmations[0].Body
	body.PanoramaHash = chain.HashConfirmation(proof.Proposal.ID, forged.Attestation.Append(nil))
	body.Seal(r.network.ChainID)
	for creator := range chain.ValidatorIndex(network.Validators.Len()) {
		if attacker := r.findHolder(network, creator); attacker != nil && !attacker.isHonest() && creator != proof.Proposal.Creator {
			header := &chain.Header{Body: &body, Creator: creator}
			header.Sign(&testkit.Signer{PublicKey: network.Validators.Keys[creator]})
			forged.Confirmations = append(forged.Confirmations, header)
		}
	}
	return forged
}

// Speculate records the blocks that honest nodes execute speculatively.
func (a chargedApplication) Speculate(block *chain.Block, payload application.Payload) (chain.Commit, bool, error) {
	a.chargeSpeculation(block, payload)
	commit, ok, err := a.Application.Speculate(block, payload)
	if ok && a.node.isHonest() {
		a.node.run.speculatedCommits[block.ID] = commit
	}
	return commit, ok, err
}

// countOrphanedSpeculations returns the number of blocks that were executed speculatively and lost.
func (r *run) countOrphanedSpeculations() (count int) {
	for blockID, commit := range r.speculatedCommits {
		if final, found := r.commits[commit.Height]; found && final.BlockID != blockID {
			count++
		}
	}
	return count
}

func (n *node) recordProof(height chain.Height, threshold chain.Percent) {
	if threshold >= chain.NetworkThreshold {
		n.provenHeight = max(n.provenHeight, height)
	}
}
