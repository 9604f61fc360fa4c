// Package chaintest provides sample values and golden files for the tests of encodings.
package chaintest

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// Era is the era of all sample values.
const Era chain.Era = 3

// Network has four validators of weights 1, 2, 3 and 4. A quorum has weight 7 or more.
var Network, _ = testkit.NewNetwork([]chain.Weight{1, 2, 3, 4}, chain.GetDefaultParameters())

// NewHash returns the hash whose bytes all equal value.
func NewHash(value byte) chain.Hash {
	return chain.Hash(bytes.Repeat([]byte{value}, len(chain.Hash{})))
}

// NewHeader returns a signed witness at sequence 300. Headers of one variant have equal bodies.
func NewHeader(creator chain.ValidatorIndex, variant byte) *chain.Header {
	body := &chain.HeaderBody{
		Era: Era, EraID: NewHash(0x11), Round: 0x0102, Phase: chain.PhaseWitness,
		PanoramaHash: NewHash(variant), Vote: NewHash(0x22), Finalized: NewHash(0x33), CommitHash: NewHash(0x44),
	}
	header := &chain.Header{Body: body, Creator: creator, Sequence: 300, Previous: NewHash(0x55)}
	return SignHeader(header)
}

// SignHeader replaces the body of header by a sealed copy, signs header as its creator and returns it.
func SignHeader(header *chain.Header) *chain.Header {
	header.Body = new(*header.Body).Seal(Network.ChainID)
	header.Sign(testkit.NewSigner(int(header.Creator)))
	return header
}

// NewEvidence returns evidence against validator.
func NewEvidence(validator chain.ValidatorIndex) *chain.Evidence {
	return chain.NewEvidence(*NewHeader(validator, 1), *NewHeader(validator, 2))
}

// NewCheckpoint returns a valid checkpoint in which every field is set.
func NewCheckpoint() *chain.Checkpoint {
	block := &chain.Block{
		Era: Era, EraID: NewHash(0x11), Height: 0x0304, Parent: NewHash(0x66), Round: 0x0102, Proposer: 2,
		PayloadHash: chain.HashPayload([]byte("payload")), PayloadSize: 7, Evidence: []*chain.Evidence{NewEvidence(0)},
		NextStandings: []chain.Standing{{Banned: true}, {Strikes: 2, Suspension: 4}, {}, {}},
	}
	commit := chain.Commit{
		Height: block.Height, BlockID: block.Seal().ID, Previous: NewHash(0x77), OutcomeRoot: NewHash(0x88), OutcomeCount: 5,
		SnapshotHeight: 0x0300, SnapshotRoot: NewHash(0x99),
	}
	certificate := &chain.Certificate{Commit: commit}
	for creator := chain.ValidatorIndex(1); creator <= 3; creator++ {
		header := NewHeader(creator, byte(creator%2))
		header.Body.Finalized, header.Body.CommitHash = block.ID, commit.ComputeHash()
		certificate.Headers = append(certificate.Headers, SignHeader(header))
	}
	return &chain.Checkpoint{Block: block, Certificate: certificate}
}

// NewQuorumSignatures returns the endorsements of digest by validators 2 and 3.
func NewQuorumSignatures(digest chain.Hash) (signatures chain.QuorumSignatures) {
	for _, signer := range []chain.ValidatorIndex{2, 3} {
		signature := testkit.NewSigner(int(signer)).Sign(chain.BuildSigningMessage(chain.DomainEndorsement, digest))
		signatures = append(signatures, chain.ValidatorSignature{Signer: signer, Signature: signature})
	}
	return signatures
}

// CheckGolden compares encoded with testdata/NAME.hex. If that file is missing, it writes it and fails.
func CheckGolden(t testing.TB, name string, encoded []byte) {
	t.Helper()
	var text strings.Builder
	for line := range slices.Chunk(encoded, 64) {
		text.WriteString(hex.EncodeToString(line) + "\n")
	}
	path := filepath.Join("testdata", name+".hex")
	expected, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		testutil.RequireNoError(t, errors.Join(os.MkdirAll("testdata", 0o755), os.WriteFile(path, []byte(text.String()), 0o644)))
		t.Errorf("golden file %s was missing and has been written; review it", path)
		return
	}
	testutil.RequireNoError(t, err)
	if text.String() != string(expected) {
		t.Errorf("encoding differs from %s, so the format needs a new version:\n%s", path, text.String())
	}
}
