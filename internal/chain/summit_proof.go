package chain

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// SummitProof proves a commit one round before a certificate does: the confirmations of one
// proposal attest its hash and the lower levels of a summit for its block, and are themselves the
// top level. It is for clients only. A false attestation is not an equivocation, so a validator
// that finalized a block by a proof could diverge without any equivocator.
type SummitProof struct {
	Commit Commit
	// PreviousEra justifies the ban credit. It is nil in a proof that takes none.
	PreviousEra *EraEnd
	// Attestation is what the confirmations signed. Its first claim for Commit.BlockID applies.
	Attestation Attestation
	Proposal    *Header
	// Confirmations are in ascending order of creator.
	Confirmations []*Header
}

// EraEnd is the header of an era's last block and its commit hash. Both determine the next era's id.
type EraEnd struct {
	Block      *Block
	CommitHash Hash
}

// Clone returns a copy whose headers do not keep the units that contain them, and so a whole DAG, in memory.
func (p *SummitProof) Clone() *SummitProof {
	clone := *p
	clone.Proposal, clone.Confirmations = new(*p.Proposal), cloneHeaders(p.Confirmations)
	return &clone
}

// GetClaim returns the claim that applies, or nil.
func (p *SummitProof) GetClaim() *Claim {
	for index := range p.Attestation {
		if p.Attestation[index].BlockID == p.Commit.BlockID {
			return &p.Attestation[index]
		}
	}
	return nil
}

// signerTally sums the weights of the signers of a proof.
type signerTally struct {
	validators *ValidatorSet
	claim      *Claim
	banCredit  Weight
	// Both weights count only the members of claim.
	proposerWeight, confirmedWeight Weight
}

func (p *SummitProof) newSignerTally(validators *ValidatorSet) signerTally {
	tally := signerTally{validators: validators, claim: p.GetClaim()}
	if p.PreviousEra != nil {
		tally.banCredit = validators.GetBanCredit(p.PreviousEra.Block)
	}
	tally.proposerWeight = tally.getMemberWeight(p.Proposal)
	return tally
}

func (t *signerTally) getMemberWeight(header *Header) Weight {
	if !t.claim.HasMember(header.Creator) {
		return 0
	}
	return t.validators.Weights[header.Creator]
}

// getThreshold is limited by the confirmed weight too. The proposer does not sign the attestation,
// so one of the other signers must be honest.
func (t *signerTally) getThreshold() Percent {
	quorum := min(t.claim.Quorum, t.proposerWeight+t.confirmedWeight)
	threshold := t.validators.GetSummitThreshold(quorum, t.claim.LevelCount, t.banCredit)
	return min(threshold, t.validators.ToPercent(t.banCredit+t.confirmedWeight))
}

// GetThreshold returns the threshold of a valid proof.
func (p *SummitProof) GetThreshold(validators *ValidatorSet) Percent {
	tally := p.newSignerTally(validators)
	for _, header := range p.Confirmations {
		tally.confirmedWeight += tally.getMemberWeight(header)
	}
	return tally.getThreshold()
}

// TrimSigners returns a copy with the fewest confirmations that reach threshold, which p must reach.
func (p *SummitProof) TrimSigners(validators *ValidatorSet, threshold Percent) *SummitProof {
	tally, headers := p.newSignerTally(validators), slices.Clone(p.Confirmations)
	slices.SortStableFunc(headers, func(a, b *Header) int {
		return cmp.Compare(tally.getMemberWeight(b), tally.getMemberWeight(a))
	})
	count := 0
	for ; count < len(headers) && (count == 0 || tally.getThreshold() < threshold); count++ {
		tally.confirmedWeight += tally.getMemberWeight(headers[count])
	}
	trimmed := *p
	trimmed.Confirmations = headers[:count]
	SortByCreator(trimmed.Confirmations)
	return &trimmed
}

// SortByCreator sorts headers in ascending order of creator, in linear time.
func SortByCreator(headers []*Header) {
	var offsets [MaxValidators + 1]uint16
	for _, header := range headers {
		offsets[header.Creator+1]++
	}
	for creator := range MaxValidators {
		offsets[creator+1] += offsets[creator]
	}
	// With a constant capacity, the copy stays on the stack.
	for _, header := range append(make([]*Header, 0, MaxValidators/2), headers...) {
		headers[offsets[header.Creator]] = header
		offsets[header.Creator]++
	}
}

// Verify checks the proof as Certificate.Verify does.
func (p *SummitProof) Verify(network *Network, verifier Verifier) (Percent, error) {
	if err := p.checkStructure(network); err != nil {
		return 0, fmt.Errorf("%w: summit proof for height %d: %w", ErrInvalid, p.Commit.Height, err)
	}
	threshold := p.GetThreshold(network.Validators)
	if threshold == 0 {
		return 0, fmt.Errorf("%w: the signers of the summit proof for height %d reach no threshold",
			ErrInvalid, p.Commit.Height)
	}
	checks := make([]SignatureCheck, 0, 1+len(p.Confirmations))
	checks = append(checks, p.Proposal.GetSignatureCheck(network.Validators))
	for _, header := range p.Confirmations {
		checks = append(checks, header.GetSignatureCheck(network.Validators))
	}
	if !verifier.VerifyAll(checks) {
		return 0, fmt.Errorf("%w: summit proof for height %d has a bad signature", ErrInvalid, p.Commit.Height)
	}
	return threshold, nil
}

// checkStructure checks everything but the weights and the signatures.
func (p *SummitProof) checkStructure(network *Network) error {
	proposal := p.Proposal.Body
	if claim := p.GetClaim(); claim == nil || claim.CommitHash != p.Commit.ComputeHash() {
		return fmt.Errorf("no claim names block %s and its commit hash", p.Commit.BlockID)
	}
	if end := p.PreviousEra; end != nil {
		eraID := network.ComputeEraID(proposal.Era, end.Block.ID, end.CommitHash)
		if len(end.Block.NextStandings) != network.Validators.Len() || eraID != proposal.EraID {
			return fmt.Errorf("block %s does not start the era with id %s", end.Block.ID, proposal.EraID)
		}
	}
	if proposal.Phase != PhaseProposal || p.isBanned(p.Proposal.Creator) {
		return fmt.Errorf("validator %d is banned, or its header is no proposal", p.Proposal.Creator)
	}
	panoramaHash := HashConfirmation(p.Proposal.ID, p.Attestation.Append(nil))
	for index, header := range p.Confirmations {
		switch body := header.Body; {
		case header.Creator == p.Proposal.Creator || (index > 0 && header.Creator <= p.Confirmations[index-1].Creator):
			return fmt.Errorf("signer %d is repeated or out of order", header.Creator)
		case p.isBanned(header.Creator):
			return fmt.Errorf("signer %d is banned", header.Creator)
		case body.Phase != PhaseConfirmation || body.EraID != proposal.EraID || body.PanoramaHash != panoramaHash:
			return fmt.Errorf("the header of validator %d does not confirm this proposal and attestation", header.Creator)
		}
	}
	return nil
}

func (p *SummitProof) isBanned(validator ValidatorIndex) bool {
	return p.PreviousEra != nil && p.PreviousEra.Block.NextStandings[validator].Banned
}

// Append appends the canonical encoding.
func (p *SummitProof) Append(buffer []byte) []byte {
	buffer = codec.AppendBool(p.Commit.Append(buffer), p.PreviousEra != nil)
	if end := p.PreviousEra; end != nil {
		buffer = append(end.Block.AppendHeader(buffer), end.CommitHash[:]...)
	}
	buffer = codec.AppendPrefixed(buffer, p.Attestation.Append(nil))
	return AppendHeaders(p.Proposal.Append(buffer), p.Confirmations)
}

// ReadSummitProof reads one proof. The caller must Verify it.
func ReadSummitProof(reader *codec.Reader, network *Network) *SummitProof {
	proof := &SummitProof{Commit: ReadCommit(reader)}
	network = network.FindByHeight(proof.Commit.Height)
	if reader.ReadBool() {
		proof.PreviousEra = &EraEnd{Block: ReadBlockHeader(reader, network), CommitHash: ReadHash(reader)}
	}
	attestation, err := DecodeAttestation(reader.ReadPrefixed(MaxAttestationSize), network.Validators)
	if err != nil {
		reader.Failf("attestation: %v", err)
	}
	proof.Attestation, proof.Proposal = attestation, ReadHeader(reader, network)
	proof.Confirmations = ReadHeaders(reader, network)
	return proof
}
