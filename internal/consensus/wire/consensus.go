package wire

import (
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// MaxKnownIDs limits UnitRequest.KnownIDs.
const MaxKnownIDs = 1 << 15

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
	Batch   Batch
	Payload []byte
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
	return codec.AppendPrefixed(m.Batch.Append(buffer), m.Payload)
}

func (m *Proposal) readBody(reader *codec.Reader, network *chain.Network, era chain.Era) {
	m.Batch = ReadBatch(reader, network, era)
	if len(m.Batch) == 0 || m.GetUnit() == nil || m.GetUnit().Header.Body.Phase == chain.PhaseConfirmation {
		reader.Failf("bundle does not end in a proposal or a witness")
	}
	m.Payload = reader.ReadPrefixed(int(network.Parameters.MaxPayloadBytes))
}

// UnitRequest asks for the oldest units that the sender lacks.
type UnitRequest struct {
	// Have is the length of each first chain, or dag.Faulty where the sender holds evidence.
	Have []dag.Entry
	// IsPrecise asks for forks too, with their proofs. The remaining fields are empty otherwise.
	IsPrecise bool
	// HeadIDs has the id of the last unit for each correct entry of Have, in order.
	HeadIDs []chain.Hash
	// KnownIDs lists units of equivocators that the sender holds, with their ancestors.
	KnownIDs []chain.Hash
	// Evidence lets the receiver issue tips for the sender's equivocators.
	Evidence []*chain.Evidence
}

// GetKind returns KindUnitRequest.
func (*UnitRequest) GetKind() Kind { return KindUnitRequest }

func (m *UnitRequest) appendBody(buffer []byte) []byte {
	buffer = codec.AppendBool(appendEntries(buffer, m.Have, nil), m.IsPrecise)
	if !m.IsPrecise {
		return buffer
	}
	return AppendEvidenceList(appendHashes(appendHashes(buffer, m.HeadIDs), m.KnownIDs), m.Evidence)
}

func (m *UnitRequest) readBody(reader *codec.Reader, network *chain.Network, _ chain.Era) {
	m.Have = readEntries(reader, network.Validators.Len(), nil)
	if m.IsPrecise = reader.ReadBool(); !m.IsPrecise {
		return
	}
	m.HeadIDs, m.KnownIDs = readHashes(reader, len(m.Have)), readHashes(reader, MaxKnownIDs)
	m.Evidence = ReadEvidenceList(reader, network)
	correctCount := 0
	for _, entry := range m.Have {
		if entry.IsCorrect() {
			correctCount++
		}
	}
	if len(m.HeadIDs) != correctCount {
		reader.Failf("request has %d head ids for %d chains", len(m.HeadIDs), correctCount)
	}
}

// UnitResponse answers a UnitRequest.
type UnitResponse struct {
	Batch Batch
	// IsComplete is set if the sender has nothing more that the requester lacks.
	IsComplete bool
}

// GetKind returns KindUnitResponse.
func (*UnitResponse) GetKind() Kind { return KindUnitResponse }

func (m *UnitResponse) appendBody(buffer []byte) []byte {
	return codec.AppendBool(m.Batch.Append(buffer), m.IsComplete)
}

func (m *UnitResponse) readBody(reader *codec.Reader, network *chain.Network, era chain.Era) {
	m.Batch, m.IsComplete = readBatchWithoutColumns(reader, network, era), reader.ReadBool()
}

// TipRequest asks for an endorsement of the sender's own tips. It has the evidence that the receiver may lack.
type TipRequest struct {
	Set      TipSet
	Evidence []*chain.Evidence
}

// GetKind returns KindTipRequest.
func (*TipRequest) GetKind() Kind { return KindTipRequest }

func (m *TipRequest) appendBody(buffer []byte) []byte {
	return AppendEvidenceList(m.Set.Append(buffer), m.Evidence)
}

func (m *TipRequest) readBody(reader *codec.Reader, network *chain.Network, _ chain.Era) {
	m.Set, m.Evidence = ReadTipSet(reader, network.Validators), ReadEvidenceList(reader, network)
}

// WindowRequest asks the receiver to sign a window certificate for the sender's own unit.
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
