package chain_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/chaintest"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

var network = chaintest.Network

type encodable interface{ Append(buffer []byte) []byte }

// format pairs a sample value with its decoder.
type format struct {
	name   string
	sample encodable
	read   func(*codec.Reader) encodable
}

func (f format) decodeValue(encoded []byte) (encodable, error) {
	reader := codec.NewReader(encoded)
	value := f.read(reader)
	return value, reader.Finish()
}

func newFormat[Value encodable](name string, sample Value, read func(*codec.Reader, *chain.Network) Value) format {
	return format{name, sample, func(reader *codec.Reader) encodable { return read(reader, network) }}
}

var (
	sampleCheckpoint = chaintest.NewCheckpoint()
	headerFormat     = newFormat("header", chaintest.NewHeader(1, 1), chain.ReadHeader)
	evidenceFormat   = newFormat("evidence", chaintest.NewEvidence(1), chain.ReadEvidence)
	blockFormat      = newFormat("block", sampleCheckpoint.Block, chain.ReadBlock)
	quorumFormat     = newFormat("quorum-signatures", chaintest.NewQuorumSignatures(chain.Hash{}), func(reader *codec.Reader, network *chain.Network) chain.QuorumSignatures {
		return chain.ReadQuorumSignatures(reader, network.Validators)
	})
	formats = []format{
		headerFormat, evidenceFormat, blockFormat, quorumFormat,
		newFormat("commit", &sampleCheckpoint.Certificate.Commit, func(reader *codec.Reader, _ *chain.Network) *chain.Commit { return new(chain.ReadCommit(reader)) }),
		newFormat("certificate", sampleCheckpoint.Certificate, chain.ReadCertificate),
		newFormat("summit-proof", newSampleSummitProof(), chain.ReadSummitProof),
		newFormat("checkpoint", sampleCheckpoint, chain.ReadCheckpoint),
		newFormat("block-version2", newVersion2Block(), chain.ReadBlock),
		newFormat("lease-request", newLeaseRequest(1), chain.ReadLeaseRequest),
	}
)

func TestEncodingsMatchGoldenVectorsAndRoundTrip(t *testing.T) {
	for _, format := range formats {
		encoded := format.sample.Append(nil)
		chaintest.CheckGolden(t, format.name, encoded)
		if decoded, err := format.decodeValue(encoded); err != nil || !reflect.DeepEqual(decoded, format.sample) {
			t.Errorf("%s: decoded %+v with error %v, expected %+v", format.name, decoded, err, format.sample)
		}
		for size := range len(encoded) {
			if _, err := format.decodeValue(encoded[:size]); !errors.Is(err, codec.ErrMalformed) {
				t.Fatalf("%s cut to %d bytes: error is %v, expected ErrMalformed", format.name, size, err)
			}
		}
	}
	if size := len(headerFormat.sample.(*chain.Header).Body.Append(nil)); size != chain.HeaderBodySize || len(new(chain.Commit).Append(nil)) != chain.MinCommitSize {
		t.Error("HeaderBodySize or MinCommitSize differs from the encoded size")
	}
}

// The expected values follow the formulas of docs/protocol.md and use no encoder of the package.
func TestIdentifiersFollowTheDocumentedFormulas(t *testing.T) {
	hashHex := func(fields ...string) chain.Hash {
		preimage, err := hex.DecodeString(strings.Join(fields, ""))
		testutil.RequireNoError(t, err)
		return sha256.Sum256(preimage)
	}
	repeatByte := func(digits string) string { return strings.Repeat(digits, 32) }
	header, block := chaintest.NewHeader(1, 0xaa), sampleCheckpoint.Block
	bodyHash := hashHex("03", network.ChainID.String(), "0000000000000003", repeatByte("11"), "00000102", "02", "00", repeatByte("aa"), repeatByte("22"), repeatByte("33"), repeatByte("44"))
	unitID := hashHex("04", bodyHash.String(), "0001", "0000012c", repeatByte("55"))
	commitHash := hashHex("08", "0000000000000304", block.ID.String(), repeatByte("77"), repeatByte("88"), "00000005", "0000000000000300", repeatByte("99"))
	for name, pair := range map[string][2]chain.Hash{
		"body hash":   {header.Body.Hash, bodyHash},
		"unit id":     {header.ID, unitID},
		"block id":    {block.ID, hashHex("07", hex.EncodeToString(block.Append(nil)))},
		"commit hash": {sampleCheckpoint.Certificate.Commit.ComputeHash(), commitHash},
		"era id":      {network.GetEraStart(sampleCheckpoint).ID, hashHex("02", network.ChainID.String(), "0000000000000004", block.ID.String(), commitHash.String())},
	} {
		if pair[0] != pair[1] {
			t.Errorf("%s is %s, expected %s", name, pair[0], pair[1])
		}
	}
	if message := header.GetSignatureCheck(network.Validators).Message; !bytes.Equal(message, append([]byte{5}, unitID[:]...)) {
		t.Errorf("signed message is %x, expected 05 and the unit id", message)
	}
	if digest := chain.HashPayload(nil).String(); digest != "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262" {
		t.Errorf("hash of the empty payload is %s, expected the BLAKE3 test vector", digest)
	}
}

func TestDecodersRejectInvalidShapes(t *testing.T) {
	modifyHeader := func(modify func(*chain.Header)) *chain.Header {
		header := chaintest.NewHeader(1, 2)
		modify(header)
		return chaintest.SignHeader(header)
	}
	pairWith := func(second *chain.Header) *chain.Evidence {
		return chain.NewEvidence(*chaintest.NewHeader(1, 1), *second)
	}
	signatures := chaintest.NewQuorumSignatures(chain.Hash{})
	for name, testCase := range map[string]struct {
		format format
		value  encodable
	}{
		"unknown phase":            {headerFormat, modifyHeader(func(h *chain.Header) { h.Body.Phase = 3 })},
		"block in a witness":       {headerFormat, modifyHeader(func(h *chain.Header) { h.Body.HasBlock = true })},
		"creator out of range":     {headerFormat, modifyHeader(func(h *chain.Header) { h.Creator = 4 })},
		"sequence above the limit": {headerFormat, modifyHeader(func(h *chain.Header) { h.Sequence = chain.MaxSequence + 1 })},
		"same header twice":        {evidenceFormat, pairWith(chaintest.NewHeader(1, 1))},
		"different creators":       {evidenceFormat, pairWith(chaintest.NewHeader(2, 2))},
		"different sequences":      {evidenceFormat, pairWith(modifyHeader(func(h *chain.Header) { h.Sequence++ }))},
		"different eras":           {evidenceFormat, pairWith(modifyHeader(func(h *chain.Header) { h.Body.Era++ }))},
		"proposer out of range":    {blockFormat, &chain.Block{Proposer: 4}},
		"payload above the limit":  {blockFormat, &chain.Block{PayloadSize: network.Parameters.MaxPayloadBytes + 1}},
		"too much evidence":        {blockFormat, &chain.Block{Evidence: slices.Repeat(sampleCheckpoint.Block.Evidence, chain.MaxBlockEvidence+1)}},
		"too few standings":        {blockFormat, &chain.Block{NextStandings: make([]chain.Standing, 3)}},
		"no quorum":                {quorumFormat, signatures[1:]},
		"repeated signer":          {quorumFormat, chain.QuorumSignatures{signatures[1], signatures[1]}},
		"signers out of order":     {quorumFormat, chain.QuorumSignatures{signatures[1], signatures[0]}},
	} {
		if _, err := testCase.format.decodeValue(testCase.value.Append(nil)); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, err)
		}
	}
}

func TestSwappedEvidenceHeadersDecodeToTheSameRecord(t *testing.T) {
	evidence := chaintest.NewEvidence(1)
	decoded, err := evidenceFormat.decodeValue(evidence.First.Append(evidence.Second.Append(nil)))
	if err != nil || !reflect.DeepEqual(decoded, evidence) {
		t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, evidence)
	}
}

func FuzzDecoders(f *testing.F) {
	for index, format := range formats {
		f.Add(uint8(index), format.sample.Append(nil))
	}
	f.Fuzz(func(t *testing.T, index uint8, encoded []byte) {
		format := formats[int(index)%len(formats)]
		value, err := format.decodeValue(encoded)
		if err != nil {
			return
		}
		if again, err := format.decodeValue(value.Append(nil)); err != nil || !reflect.DeepEqual(again, value) {
			t.Fatalf("%s changed in a round trip, with error %v", format.name, err)
		}
		if checkpoint, isCheckpoint := value.(*chain.Checkpoint); isCheckpoint {
			if _, err := checkpoint.Verify(network, testkit.Verifier{}); err == nil && checkpoint.Block.ID != sampleCheckpoint.Block.ID {
				t.Fatalf("checkpoint of the modified block %s verifies", checkpoint.Block.ID)
			}
		}
	})
}
