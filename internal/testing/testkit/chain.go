package testkit

import (
	"bytes"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// NewBlock returns the sealed block of era that extends parent with payload.
func NewBlock(network *chain.Network, parent chain.Commit, era chain.Era, payload []byte, isLastOfEra bool) *chain.Block {
	block := &chain.Block{
		Era: era, Height: parent.Height + 1, Parent: parent.BlockID,
		PayloadHash: chain.HashPayload(payload), PayloadSize: uint32(len(payload)),
	}
	if isLastOfEra {
		block.NextStandings = make([]chain.Standing, network.Validators.Len())
	}
	return block.Seal()
}

// NewCertificate returns a certificate for commit by the first signerCount validators of a network from NewNetwork.
func NewCertificate(network *chain.Network, era chain.Era, commit chain.Commit, signerCount int) *chain.Certificate {
	body := &chain.HeaderBody{Era: era, Phase: chain.PhaseConfirmation, Vote: commit.BlockID, Finalized: commit.BlockID, CommitHash: commit.ComputeHash()}
	body.Seal(network.ChainID)
	certificate := &chain.Certificate{Commit: commit}
	for index := range signerCount {
		header := &chain.Header{Body: body, Creator: chain.ValidatorIndex(index)}
		header.Sign(&Signer{PublicKey: network.Validators.Keys[index]})
		certificate.Headers = append(certificate.Headers, header)
	}
	return certificate
}

// NewSummitProof returns an unsigned one-level proof of commit in era 1. Every validator is a
// member. The first of creators is the proposer, and the others confirm. previousEra may be nil.
func NewSummitProof(
	network *chain.Network, commit chain.Commit, previousEra *chain.EraEnd, creators ...chain.ValidatorIndex,
) *chain.SummitProof {
	body := chain.HeaderBody{Era: 1, Round: 5, Vote: commit.BlockID}
	if previousEra != nil {
		body.EraID = network.ComputeEraID(body.Era, previousEra.Block.ID, previousEra.CommitHash)
	}
	proof := &chain.SummitProof{
		Commit: commit, PreviousEra: previousEra, Proposal: &chain.Header{Body: new(body), Creator: creators[0]},
		Attestation: chain.Attestation{{
			BlockID: commit.BlockID, CommitHash: commit.ComputeHash(), LevelCount: 1,
			Quorum: network.Validators.TotalWeight, Members: bytes.Repeat([]byte{0xff}, (network.Validators.Len()+7)/8),
		}},
	}
	body.Phase = chain.PhaseConfirmation
	for _, creator := range creators[1:] {
		proof.Confirmations = append(proof.Confirmations, &chain.Header{Body: new(body), Creator: creator})
	}
	return proof
}

// SignSummitProof makes the confirmations name the proposal and the attestation, signs all headers
// and returns proof.
func SignSummitProof[Key chain.Signer](network *chain.Network, proof *chain.SummitProof, keys []Key) *chain.SummitProof {
	proof.Proposal.Body.Seal(network.ChainID)
	proof.Proposal.Sign(keys[proof.Proposal.Creator])
	for _, header := range proof.Confirmations {
		header.Body.PanoramaHash = chain.HashConfirmation(proof.Proposal.ID, proof.Attestation.Append(nil))
		header.Body.Seal(network.ChainID)
		header.Sign(keys[header.Creator])
	}
	return proof
}

// StartTime is the wall time at which a test in virtual time starts.
const StartTime chain.Timestamp = 1_800_000_000_000
