package proof

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

const (
	// A proof file has one of these versions, by what it holds.
	certificateFileVersion = 1
	summitFileVersion      = 2
	// MaxFileCommits limits the commit chain of a proof file, which can join several responses.
	MaxFileCommits = 400_000
	// MaxFileSize limits a proof file. The longest commit chain and the largest certificate fit.
	MaxFileSize = 128 << 20
)

type proofFile struct {
	Version     int              `json:"version"`
	ChainID     chain.Hash       `json:"chain_id"`
	ID          chain.Hash       `json:"id"`
	Transfer    *transferFields  `json:"transfer,omitempty"`
	Outcome     transfer.Outcome `json:"outcome"`
	Height      chain.Height     `json:"height"`
	Index       uint32           `json:"index"`
	Path        []chain.Hash     `json:"path"`
	Commits     []HexBytes       `json:"commits"`
	Certificate HexBytes         `json:"certificate,omitempty"`
	SummitProof HexBytes         `json:"summit_proof,omitempty"`
}

func (f *proofFile) getExpectedVersion() int {
	if len(f.SummitProof) != 0 {
		return summitFileVersion
	}
	return certificateFileVersion
}

// transferFields are the fields that the id covers. The signature is not among them.
type transferFields struct {
	Sender    chain.PublicKey `json:"sender"`
	Recipient chain.PublicKey `json:"recipient"`
	Amount    uint64          `json:"amount"`
	Nonce     uint64          `json:"nonce"`
}

// EncodeFile returns the contents of a proof file.
func (p *Proof) EncodeFile(chainID chain.Hash) ([]byte, error) {
	file := proofFile{
		ChainID: chainID, ID: p.ID, Outcome: p.Outcome, Height: p.Height, Index: p.Index,
		Path: append([]chain.Hash{}, p.Path...), Commits: make([]HexBytes, len(p.Chain.Commits)),
	}
	file.Certificate, file.SummitProof = p.Chain.EncodeSignatures()
	file.Version = file.getExpectedVersion()
	if p.Transfer != nil {
		file.Transfer = &transferFields{Sender: p.Transfer.Sender, Recipient: p.Transfer.Recipient, Amount: p.Transfer.Amount, Nonce: p.Transfer.Nonce}
	}
	for index := range p.Chain.Commits {
		file.Commits[index] = p.Chain.Commits[index].Append(nil)
	}
	contents, err := json.MarshalIndent(&file, "", "  ")
	return append(contents, '\n'), err
}

func parseFile(contents []byte) (file proofFile, err error) {
	if len(contents) > MaxFileSize {
		return file, fmt.Errorf("proof file exceeds the limit of %d bytes", MaxFileSize)
	}
	if err := fileio.DecodeJSON(bytes.TrimPrefix(contents, []byte("\ufeff")), &file); err != nil {
		return file, fmt.Errorf("parse proof file as UTF-8 JSON: %w", err)
	}
	return file, nil
}

// IsFile reports whether contents have the layout of a proof file of any chain.
func IsFile(contents []byte) bool {
	file, err := parseFile(contents)
	return err == nil && len(file.Certificate)+len(file.SummitProof) > 0
}

// DecodeFile parses a proof file of network. The caller must Verify the proof.
func DecodeFile(contents []byte, network *chain.Network) (*Proof, error) {
	file, err := parseFile(contents)
	switch {
	case err != nil:
		return nil, err
	case file.Version != file.getExpectedVersion():
		return nil, fmt.Errorf("proof file has version %d, expected %d", file.Version, file.getExpectedVersion())
	case file.ChainID != network.ChainID:
		return nil, fmt.Errorf("proof file is for chain id %s, but the genesis has chain id %s", file.ChainID, network.ChainID)
	}
	commitChain, err := DecodeCommitChain(file.Commits, file.Certificate, file.SummitProof, network)
	if err != nil {
		return nil, err
	}
	decoded := &Proof{
		Entry: api.Entry{ID: file.ID, Outcome: file.Outcome}, Position: api.Position{Height: file.Height, Index: file.Index},
		Path: file.Path, Chain: *commitChain,
	}
	if fields := file.Transfer; fields != nil {
		decoded.Transfer = &transfer.Transfer{Sender: fields.Sender, Recipient: fields.Recipient, Amount: fields.Amount, Nonce: fields.Nonce}
	}
	return decoded, nil
}
