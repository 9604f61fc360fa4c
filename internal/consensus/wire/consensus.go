package wire

import (
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// Units carries the sender's own latest units, and evidence.
type Units struct{ Batch Batch }

// GetKind returns KindUnits.
func (*Units) GetKind() Kind { return KindUnits }

func (m *Units) appendBody(buffer []byte) []byte { return m.Batch.Append(buffer) }

func (m *Units) readBody(reader *codec.Reader, network *chain.Network, era chain.Era) {
	m.Batch = readBatchWithoutColumns(reader, network, era)
}

// Proposal carries a leader's bundle, whose last item is the proposal, and the payload of its block.
type Proposal struct {
	Batch Batch
	// PartHashes names the parts that precede Payload in the block's payload.
	PartHashes []chain.Hash
	Payload    []byte
}

// GetLeaderRound returns the round that the sender leads. A bundle that ends in a witness comes from a leader of the next round.
func (m *Proposal) GetLeaderRound() chain.Round {
	body := m.GetUnit().Header.Body
	if body.Phase == chain.PhaseWitness {
		return body.Round + 1
	}
	return body.Round
}

// GetKind returns KindProposal.
func (*Proposal) GetKind() Kind { return KindProposal }

// GetUnit returns the proposal unit.
func (m *Proposal) GetUnit() *dag.Candidate { return m.Batch[len(m.Batch)-1].Unit }

func (m *Proposal) appendBody(buffer []byte) []byte {
	return codec.AppendPrefixed(appendPartHashes(m.Batch.Append(buffer), m.PartHashes), m.Payload)
}

func (m *Proposal) readBody(reader *codec.Reader, network *chain.Network, era chain.Era) {
	m.Batch = ReadBatch(reader, network, era)
	if len(m.Batch) == 0 || m.GetUnit() == nil || m.GetUnit().Header.Body.Phase == chain.PhaseConfirmation {
		reader.Failf("bundle does not end in a proposal or a witness")
	}
	m.PartHashes, m.Payload = readPartHashes(reader), reader.ReadPrefixed(int(network.Parameters.MaxPayloadBytes))
}

// WindowRequest requests a signature on a window certificate for the sender's own unit.
type WindowRequest struct {
	Sequence uint32
	UnitID   chain.Hash
}

// GetKind returns KindWindowRequest.
func (*WindowRequest) GetKind() Kind { return KindWindowRequest }

func (m *WindowRequest) appendBody(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, m.Sequence), m.UnitID[:]...)
}

func (m *WindowRequest) readBody(reader *codec.Reader, _ *chain.Network, _ chain.Era) {
	m.Sequence, m.UnitID = reader.ReadUint32(), chain.ReadHash(reader)
}

// Endorsement is the sender's signature over the digest of a tip set or of a window statement.
type Endorsement struct {
	Digest    chain.Hash
	Signature chain.Signature
}

// GetKind returns KindEndorsement.
func (*Endorsement) GetKind() Kind { return KindEndorsement }

func (m *Endorsement) appendBody(buffer []byte) []byte {
	return append(append(buffer, m.Digest[:]...), m.Signature[:]...)
}

func (m *Endorsement) readBody(reader *codec.Reader, _ *chain.Network, _ chain.Era) {
	m.Digest = chain.ReadHash(reader)
	reader.ReadInto(m.Signature[:])
}

// AppendEvidenceList appends a count and the records.
func AppendEvidenceList(buffer []byte, records []*chain.Evidence) []byte {
	buffer = codec.AppendCount(buffer, len(records))
	for _, evidence := range records {
		buffer = evidence.Append(buffer)
	}
	return buffer
}

// ReadEvidenceList reads at most as many records as there are validators.
func ReadEvidenceList(reader *codec.Reader, network *chain.Network) []*chain.Evidence {
	var records []*chain.Evidence
	for range reader.ReadCount(network.Validators.Len(), chain.MinEvidenceSize) {
		records = append(records, chain.ReadEvidence(reader, network))
	}
	return records
}
