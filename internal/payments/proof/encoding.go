package proof

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// HexBytes is a byte string that is hex in JSON.
type HexBytes []byte

// MarshalText returns the bytes in hex.
func (b HexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText parses hex digits.
func (b *HexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

// DecodeCommit parses the canonical encoding of a commit.
func DecodeCommit(encoded []byte) (chain.Commit, error) {
	reader := codec.NewReader(encoded)
	commit := chain.ReadCommit(reader)
	if err := reader.Finish(); err != nil {
		return commit, fmt.Errorf("commit: %w", err)
	}
	return commit, nil
}

// DecodeCommitChain parses canonical encodings. The caller must verify the chain.
func DecodeCommitChain[Bytes ~[]byte](
	commits []Bytes, certificate, summit Bytes, network *chain.Network,
) (*api.CommitChain, error) {
	if len(commits) > MaxFileCommits {
		return nil, fmt.Errorf("commit chain has %d commits, expected at most %d", len(commits), MaxFileCommits)
	}
	commitChain := &api.CommitChain{Commits: make([]chain.Commit, len(commits))}
	name, reader := "certificate", codec.NewReader(certificate)
	switch {
	case len(summit) == 0:
		commitChain.Certificate = chain.ReadCertificate(reader, network)
	case len(certificate) == 0:
		name, reader = "summit proof", codec.NewReader(summit)
		commitChain.Summit = chain.ReadSummitProof(reader, network)
	default:
		return nil, errors.New("commit chain has both a certificate and a summit proof, expected one")
	}
	err := reader.Finish()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	for index, encoded := range commits {
		if commitChain.Commits[index], err = DecodeCommit(encoded); err != nil {
			return nil, err
		}
	}
	return commitChain, nil
}

// VerifyEvidence parses the canonical encoding of an evidence record and checks both of its signatures.
func VerifyEvidence(record []byte, network *chain.Network, verifier chain.Verifier) (*chain.Evidence, error) {
	reader := codec.NewReader(record)
	evidence := chain.ReadEvidence(reader, network)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: evidence record: %w", chain.ErrInvalid, err)
	}
	if err := evidence.Verify(network, verifier); err != nil {
		return nil, err
	}
	return evidence, nil
}
