package wire_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/chaintest"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

var (
	sampleHash     = chaintest.NewHash(0xab)
	sampleEvidence = []*chain.Evidence{chaintest.NewEvidence(0)}
	sampleTips     = wire.TipSet{Signer: 1, Tips: []wire.Tip{{Equivocator: 0, UnitID: sampleHash}}}
)

// buildBundle returns evidence, a proof, two units with one body, and a proposal.
func buildBundle() wire.Batch {
	shared := &dag.Citations{Entries: []dag.Entry{7, 300, 300, dag.None}, IDs: []dag.ExplicitID{{Validator: 0, ID: sampleHash}}}
	proposal := chaintest.NewHeader(2, 2)
	proposal.Body.Phase, proposal.Body.HasBlock = chain.PhaseProposal, true
	return wire.Batch{
		{Evidence: sampleEvidence[0]},
		{Proof: &wire.TipProof{
			Set: sampleTips, Endorsements: chaintest.NewQuorumSignatures(sampleHash),
			Branches: []wire.Branch{{FirstSequence: 5, Previous: sampleHash, BodyHashes: []chain.Hash{{1}, {2}}}},
		}},
		{Unit: &dag.Candidate{Header: *chaintest.NewHeader(1, 1), Citations: shared}},
		{Unit: &dag.Candidate{
			Header: *chaintest.NewHeader(2, 1), Citations: shared,
			Window: &dag.WindowCertificate{Sequence: 298, UnitID: sampleHash, Signatures: chaintest.NewQuorumSignatures(sampleHash)},
		}},
		{Unit: &dag.Candidate{
			Header: *chaintest.SignHeader(proposal), Citations: &dag.Citations{Entries: []dag.Entry{dag.Faulty, 301, 301, 1}},
			Block: chaintest.NewCheckpoint().Block,
		}},
	}
}

// buildSignedTips returns tips in page 2 for validator 0, one for each of ids.
func buildSignedTips(signer chain.ValidatorIndex, ids ...byte) wire.SignedTips {
	signed := wire.SignedTips{Set: wire.TipSet{Signer: signer, Page: 2}, Signature: chain.Signature{1}}
	for _, id := range ids {
		signed.Set.Tips = append(signed.Set.Tips, wire.Tip{UnitID: chain.Hash{id}})
	}
	return signed
}

var samples = map[string]wire.Message{
	"units":    &wire.Units{Batch: buildBundle()[2:3]},
	"proposal": &wire.Proposal{Batch: buildBundle(), PartHashes: []chain.Hash{sampleHash}, Payload: []byte("payload")},
	"part":     &wire.Part{Round: 9, Payload: []byte("payload")},
	"unit-request": &wire.UnitRequest{
		Have: []dag.Entry{dag.Faulty, 3, 0, 0}, OwnUnitCount: 2, SlotLimit: 9, NeedsHeads: true, Salt: 7,
		HeadIDs: []wire.ShortID{wire.ComputeShortID(7, &sampleHash)}, KnownIDs: []wire.ShortID{2},
	},
	"evidence-request":  &wire.EvidenceRequest{IsHeld: []bool{true, false, false, true}},
	"evidence-response": &wire.EvidenceResponse{Records: sampleEvidence},
	"refusal":           &wire.Refusal{RequestKind: wire.KindUnitRequest, RetryAfter: time.Second},
	"unit-response": &wire.UnitResponse{
		Batch: buildBundle()[:1], IsComplete: true, Payloads: []wire.PayloadResponse{{BlockID: sampleHash, Payload: []byte{1}}},
	},
	"tip-request":  &wire.TipRequest{Sets: []wire.SignedTips{buildSignedTips(1, 1), buildSignedTips(2, 2)}},
	"tip-conflict": &wire.TipConflict{Sets: []wire.SignedTips{buildSignedTips(1, 1)}},
	"tip-offer": &wire.UnitResponse{Batch: buildBundle()[:1], IsOwnUnits: true, Offer: &wire.TipOffer{
		SignedTips: buildSignedTips(1, 1), Branches: []wire.Branch{{FirstSequence: 1024, BodyHashes: []chain.Hash{{1}}}},
	}},
	"window-request":     &wire.WindowRequest{Sequence: 9, UnitID: sampleHash},
	"endorsement":        &wire.Endorsement{Digest: sampleHash, Signature: chain.Signature{1}},
	"payload-request":    &wire.PayloadRequest{Height: 9, BlockID: sampleHash},
	"payload-response":   &wire.PayloadResponse{BlockID: sampleHash, Payload: []byte("payload")},
	"forward":            &wire.Forward{Entries: []byte("entries")},
	"checkpoint-request": &wire.CheckpointRequest{},
	"checkpoint":         &wire.Checkpoint{Checkpoint: chaintest.NewCheckpoint()},
	"startup-query":      &wire.StartupQuery{Nonce: 9, IsAbstaining: true},
	"lease-request":      &wire.LeaseRequest{Request: &chain.LeaseRequest{Validator: 1, ReplacedEra: 3, Home: chain.HomeID{4}, MaxRules: 2}, MustForward: true},
	"startup-response":   &wire.StartupResponse{Nonce: 9, FinalHeight: 11, VoteHeight: 13, HasLostData: true, IsStalled: true, Header: chaintest.NewHeader(1, 1)},
}

func TestMessagesMatchGoldenVectorsAndRoundTrip(t *testing.T) {
	for name, sample := range samples {
		encoded := wire.Encode(chaintest.Era, sample)
		chaintest.CheckGolden(t, name, encoded)
		if era, decoded, err := wire.Decode(chaintest.Network, encoded); err != nil || era != chaintest.Era || !reflect.DeepEqual(decoded, sample) {
			t.Errorf("%s: decoded %+v of era %d with error %v, expected %+v", name, decoded, era, err, sample)
		}
		// A forward has no length prefix, so each of its prefixes is a message.
		for size := 0; size < len(encoded) && name != "forward"; size++ {
			if _, _, err := wire.Decode(chaintest.Network, encoded[:size]); !errors.Is(err, codec.ErrMalformed) {
				t.Fatalf("%s cut to %d bytes: error is %v, expected ErrMalformed", name, size, err)
			}
		}
	}
}

func TestUnitWithASharedBodyTakes101Bytes(t *testing.T) {
	bundle := buildBundle()
	bundle[3].Unit.Window = nil
	// Sequence 300 takes one byte more than a sequence below 128.
	if size := len(bundle[2:4].Append(nil)) - len(bundle[2:3].Append(nil)); size != 101 {
		t.Fatalf("second unit takes %d bytes", size)
	}
}

func TestDecodeRejectsInvalidShapes(t *testing.T) {
	modifyBundle := func(modify func(proof *wire.TipProof, unit *dag.Candidate)) wire.Message {
		bundle := buildBundle()
		modify(bundle[1].Proof, bundle[2].Unit)
		return &wire.Units{Batch: bundle}
	}
	endsInConfirmation := buildBundle()[:3]
	endsInConfirmation[2].Unit.Header.Body.Phase = chain.PhaseConfirmation
	for name, message := range map[string]wire.Message{
		"empty proposal":                 &wire.Proposal{},
		"proposal ending in evidence":    &wire.Proposal{Batch: buildBundle()[:1]},
		"confirmation as the last item":  &wire.Proposal{Batch: endsInConfirmation},
		"payload above the limit":        &wire.PayloadResponse{Payload: make([]byte, chaintest.Network.Parameters.MaxPayloadBytes+1)},
		"too many parts":                 &wire.Proposal{Batch: buildBundle(), PartHashes: make([]chain.Hash, wire.MaxPartCount+1)},
		"too many items":                 &wire.Units{Batch: slices.Repeat(buildBundle()[2:3], wire.MaxBatchItems+1)},
		"head id missing":                &wire.UnitRequest{Have: []dag.Entry{1, 0, 0, 0}},
		"too many entries":               &wire.UnitRequest{Have: make([]dag.Entry, 5)},
		"empty tip set":                  &wire.TipRequest{},
		"two tips of one signer":         &wire.TipRequest{Sets: []wire.SignedTips{buildSignedTips(1, 1, 2)}},
		"two sets of one signer":         &wire.TipRequest{Sets: []wire.SignedTips{buildSignedTips(1, 1), buildSignedTips(1, 2)}},
		"repeated tip":                   modifyBundle(func(p *wire.TipProof, _ *dag.Candidate) { p.Set.Tips = slices.Repeat(p.Set.Tips, 2) }),
		"endorsements below a quorum":    modifyBundle(func(p *wire.TipProof, _ *dag.Candidate) { p.Endorsements = p.Endorsements[1:] }),
		"empty branch":                   modifyBundle(func(p *wire.TipProof, _ *dag.Candidate) { p.Branches[0].BodyHashes = nil }),
		"branch of another page":         modifyBundle(func(p *wire.TipProof, _ *dag.Candidate) { p.Set.Page = 2 }),
		"branch across two pages":        modifyBundle(func(p *wire.TipProof, _ *dag.Candidate) { p.Set.Page, p.Branches[0].FirstSequence = 1, 1023 }),
		"unpaged branch above its limit": modifyBundle(func(p *wire.TipProof, _ *dag.Candidate) { p.Branches[0].BodyHashes = make([]chain.Hash, 1025) }),
		"unit of another era":            modifyBundle(func(_ *wire.TipProof, u *dag.Candidate) { u.Header.Body.Era++ }),
		"entry above the limit":          modifyBundle(func(_ *wire.TipProof, u *dag.Candidate) { u.Citations.Entries[1] = chain.MaxSequence + 1 }),
		"explicit id for an empty entry": modifyBundle(func(_ *wire.TipProof, u *dag.Candidate) { u.Citations.IDs[0].Validator = 3 }),
		"explicit id out of range":       modifyBundle(func(_ *wire.TipProof, u *dag.Candidate) { u.Citations.IDs[0].Validator = 4 }),
		"repeated explicit id":           modifyBundle(func(_ *wire.TipProof, u *dag.Candidate) { u.Citations.IDs = slices.Repeat(u.Citations.IDs, 2) }),
	} {
		if _, _, err := wire.Decode(chaintest.Network, wire.Encode(chaintest.Era, message)); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, err)
		}
	}
}

// buildCitingUnits returns one unit for each of ids, with a body of its own that names that id for validators 0 and 2.
func buildCitingUnits(ids ...chain.Hash) *wire.Units {
	units := new(wire.Units)
	for index, id := range ids {
		header := chaintest.NewHeader(1, 1)
		header.Body.Round += chain.Round(index)
		citations := &dag.Citations{Entries: []dag.Entry{7, 300, 300, 1}, IDs: []dag.ExplicitID{{Validator: 0, ID: id}, {Validator: 2, ID: id}}}
		units.Batch = append(units.Batch, wire.Item{Unit: &dag.Candidate{Header: *chaintest.SignHeader(header), Citations: citations}})
	}
	return units
}

func TestRepeatedExplicitIDIsOmittedAndRoundTrips(t *testing.T) {
	otherHash := chaintest.NewHash(0xcd)
	units := buildCitingUnits(sampleHash, sampleHash, otherHash, otherHash, sampleHash)
	encoded := wire.Encode(chaintest.Era, units)
	if _, decoded, err := wire.Decode(chaintest.Network, encoded); err != nil || !reflect.DeepEqual(decoded, wire.Message(units)) {
		t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, units)
	}
	distinct := wire.Encode(chaintest.Era, buildCitingUnits(chain.Hash{1}, chain.Hash{2}, chain.Hash{3}, chain.Hash{4}, chain.Hash{5}))
	if savedBytes, expected := len(distinct)-len(encoded), 4*len(chain.Hash{}); savedBytes != expected {
		t.Errorf("four repeated ids save %d bytes, expected %d", savedBytes, expected)
	}
}

func TestDecodeChecksRepeatedExplicitIDs(t *testing.T) {
	units := buildCitingUnits(sampleHash, sampleHash)
	encoded := wire.Encode(chaintest.Era, units)
	// The id count, and the flagged indexes of validators 0 and 2.
	repeated := []byte{2, 0x80, 0, 0x80, 2}
	if count := bytes.Count(encoded, repeated); count != 1 {
		t.Fatalf("encoding has %d lists of repeated ids, expected 1", count)
	}
	for name, list := range map[string][]byte{
		"no earlier id":      {2, 0x80, 0, 0x80, 1},
		"index out of range": {2, 0x80, 0, 0xff, 0xff},
		"descending indexes": {2, 0x80, 2, 0x80, 0},
		"duplicate index":    {2, 0x80, 0, 0x80, 0},
	} {
		if _, _, err := wire.Decode(chaintest.Network, bytes.Replace(encoded, repeated, list, 1)); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, err)
		}
	}
	// Logs from before the flag spell out every id.
	unflagged := bytes.Replace(encoded, repeated, slices.Concat([]byte{2, 0, 0}, sampleHash[:], []byte{0, 2}, sampleHash[:]), 1)
	if _, decoded, err := wire.Decode(chaintest.Network, unflagged); err != nil || !reflect.DeepEqual(decoded, wire.Message(units)) {
		t.Errorf("ids without the flag: decoded %+v with error %v, expected %+v", decoded, err, units)
	}
	units.Batch[1].Unit.Citations.Entries[0] = dag.Faulty
	if _, _, err := wire.Decode(chaintest.Network, wire.Encode(chaintest.Era, units)); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("repeated id for a faulty entry: error is %v, expected ErrMalformed", err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(wire.Encode(chaintest.Era, buildCitingUnits(sampleHash, sampleHash, chain.Hash{1}, sampleHash)))
	for _, sample := range samples {
		f.Add(wire.Encode(chaintest.Era, sample))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		era, message, err := wire.Decode(chaintest.Network, encoded)
		if err != nil {
			return
		}
		// Runs and bodies may be repeated on the wire, so only the second encoding is canonical.
		canonical := wire.Encode(era, message)
		if era, message, err = wire.Decode(chaintest.Network, canonical); err != nil || !bytes.Equal(wire.Encode(era, message), canonical) {
			t.Fatalf("%T changed in a round trip, with error %v", message, err)
		}
	})
}
