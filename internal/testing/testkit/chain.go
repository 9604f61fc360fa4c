package testkit

import "github.com/bulrush-network/bulrush/internal/chain"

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
