package wire_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/chaintest"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// buildColumnBundle returns a shared-body confirmation, a column of two more with one link, and a proposal.
func buildColumnBundle() wire.Batch {
	header, attestation := chaintest.NewHeader(0, 1), []byte("attestation")
	header.Body.Phase, header.Body.PanoramaHash = chain.PhaseConfirmation,
		chain.HashConfirmation(sampleHash, attestation)
	template := &dag.Candidate{
		Header: *chaintest.SignHeader(header), Attestation: attestation,
		Citations: &dag.Citations{Proposal: &dag.ProposalReference{Proposer: 2, Sequence: 299, ID: sampleHash}},
	}
	column := &dag.Column{
		Template: template, Creators: []byte{0b1010}, Signatures: bytes.Repeat([]byte{7}, 2*len(chain.Signature{})),
		Links: []dag.Link{{Creator: 3, Sequence: 300, Previous: sampleHash}},
	}
	bundle := buildBundle()
	return wire.Batch{{Unit: template}, {Column: column}, bundle[len(bundle)-1]}
}

// The log stores the same encoding, so the golden vector is a stored format.
func TestColumnMatchesItsGoldenVectorAndRoundTrips(t *testing.T) {
	expected := &wire.Proposal{Batch: buildColumnBundle(), Payload: []byte("payload")}
	chaintest.CheckGolden(t, "column-batch", expected.Batch.Append(nil))
	encoded := wire.Encode(chaintest.Era, expected)
	_, decoded, err := wire.Decode(chaintest.Network, encoded)
	if err != nil || !reflect.DeepEqual(decoded, wire.Message(expected)) {
		t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, expected)
	}
	for size := range encoded {
		if _, _, err := wire.Decode(chaintest.Network, encoded[:size]); !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("cut to %d bytes: error is %v, expected ErrMalformed", size, err)
		}
	}
}

func buildLongestAttestation() []byte {
	return slices.Repeat(chain.Attestation{{Members: []byte{1}}}, chain.MaxLevelCount).Append(nil)
}

func TestAttestationLimitIsThatOfTheMostClaims(t *testing.T) {
	limit, expected := chaintest.Network.Validators.GetMaxAttestationSize(), len(buildLongestAttestation())
	if limit != expected {
		t.Fatalf("limit is %d bytes, expected %d", limit, expected)
	}
}

func TestUnitOfAColumnTakes64Bytes(t *testing.T) {
	bundle := buildColumnBundle()
	sizeBefore, column := len(bundle.Append(nil)), bundle[1].Column
	column.Creators[0] |= 1
	column.Signatures = append(column.Signatures, bundle[0].Unit.Header.Signature[:]...)
	if size := len(bundle.Append(nil)) - sizeBefore; size != 64 {
		t.Fatalf("a further unit takes %d bytes", size)
	}
}

func TestDecodeRejectsWrongPreimagesAndInvalidColumns(t *testing.T) {
	modifyColumn := func(modify func(*dag.Column)) wire.Message {
		bundle := buildColumnBundle()
		modify(bundle[1].Column)
		return &wire.Proposal{Batch: bundle}
	}
	valid := buildColumnBundle()
	for name, message := range map[string]wire.Message{
		"another attestation": modifyColumn(func(c *dag.Column) { c.Template.Attestation = nil }),
		"another proposal":    modifyColumn(func(c *dag.Column) { c.Template.Citations.Proposal.ID[0]++ }),
		"witness":             modifyColumn(func(c *dag.Column) { c.Template.Header.Body.Phase = chain.PhaseWitness }),
		"attestation above the limit": modifyColumn(func(c *dag.Column) {
			c.Template.Attestation = append(buildLongestAttestation(), 0)
			c.Template.Header.Body.PanoramaHash = chain.HashConfirmation(sampleHash, c.Template.Attestation)
		}),
		"no creator": modifyColumn(func(c *dag.Column) {
			c.Creators[0], c.Links, c.Signatures = 0, nil, nil
		}),
		"creator out of range":     modifyColumn(func(c *dag.Column) { c.Creators[0] = 0b11000 }),
		"link without a signature": modifyColumn(func(c *dag.Column) { c.Links[0].Creator = 2 }),
		"link out of range":        modifyColumn(func(c *dag.Column) { c.Links[0].Creator = 1000 }),
		"repeated link":            modifyColumn(func(c *dag.Column) { c.Links = slices.Repeat(c.Links, 2) }),
		"no template":              &wire.Proposal{Batch: valid[1:]},
		"explicit template":        &wire.Proposal{Batch: slices.Concat(valid[2:], valid[1:])},
		"too many units": &wire.Proposal{
			Batch: slices.Concat(valid[:1], slices.Repeat(valid[1:2], wire.MaxBatchItems/2), valid[2:]),
		},
		"unsolicited column":   &wire.Units{Batch: valid[:2]},
		"column in a response": &wire.UnitResponse{Batch: valid[:2]},
	} {
		_, _, err := wire.Decode(chaintest.Network, wire.Encode(chaintest.Era, message))
		if !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, err)
		}
	}
}

func FuzzReadColumnBatch(f *testing.F) {
	f.Add(buildColumnBundle().Append(nil))
	f.Add(buildColumnBundle()[:2].Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := codec.NewReader(encoded)
		batch := wire.ReadBatch(reader, chaintest.Network, chaintest.Era)
		if reader.Err() != nil {
			return
		}
		canonical := batch.Append(nil)
		reader = codec.NewReader(canonical)
		batch = wire.ReadBatch(reader, chaintest.Network, chaintest.Era)
		if err := reader.Finish(); err != nil || !bytes.Equal(batch.Append(nil), canonical) {
			t.Fatalf("the batch changed in a round trip, with error %v", err)
		}
	})
}
