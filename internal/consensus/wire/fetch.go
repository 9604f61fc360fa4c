package wire

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

const (
	// MaxKnownIDs limits UnitRequest.KnownIDs.
	MaxKnownIDs = 1 << 16
	// MaxAttachedPayloads limits UnitResponse.Payloads.
	MaxAttachedPayloads = 2
	// MaxRetryAfter limits Refusal.RetryAfter.
	MaxRetryAfter = 30 * time.Second
)

// ShortID stands for a unit id in one request. A collision costs one more request.
type ShortID uint32

// ComputeShortID returns the short form of id. Each request has a random salt,
// so an equivocator cannot prepare two units that always collide.
func ComputeShortID(salt uint64, id *chain.Hash) ShortID {
	state := salt
	for offset := 0; offset < len(id); offset += 8 {
		high, low := bits.Mul64(state^binary.BigEndian.Uint64(id[offset:]), salt|1<<63|1)
		state = high ^ low
	}
	return ShortID(state ^ state>>32)
}

// UnitRequest requests the oldest units that the sender lacks.
type UnitRequest struct {
	// Have is the length of each first chain, or dag.Faulty where the sender has recorded evidence.
	Have []dag.Entry
	// OwnUnitCount, unless it is 0, limits the response to the downset of that many units of the receiver.
	OwnUnitCount uint32
	// SlotLimit, unless it is 0, limits the response to earlier slots, and requests the payloads of its last blocks.
	SlotLimit chain.Slot
	// NeedsHeads requests the last unit of each chain that is shorter than the sender's, to expose a fork.
	NeedsHeads bool
	// AcceptsOffer is set if the sender would collect the endorsements for the receiver's tips.
	AcceptsOffer bool
	Salt         uint64
	// HeadIDs has the last unit for each correct entry of Have, in order.
	HeadIDs []ShortID
	// KnownIDs lists units of equivocators that the sender holds, with their ancestors.
	KnownIDs []ShortID
}

// GetKind returns KindUnitRequest.
func (*UnitRequest) GetKind() Kind { return KindUnitRequest }

func (m *UnitRequest) appendBody(buffer []byte) []byte {
	buffer = binary.AppendUvarint(appendEntries(buffer, m.Have, nil), uint64(m.OwnUnitCount))
	buffer = binary.AppendUvarint(buffer, uint64(m.SlotLimit))
	buffer = codec.AppendBool(codec.AppendBool(buffer, m.NeedsHeads), m.AcceptsOffer)
	buffer = binary.BigEndian.AppendUint64(buffer, m.Salt)
	return appendShortIDs(appendShortIDs(buffer, m.HeadIDs), m.KnownIDs)
}

func (m *UnitRequest) readBody(reader *codec.Reader, network *chain.Network, _ chain.Era) {
	m.Have = readEntries(reader, network.Validators.Len(), nil)
	m.OwnUnitCount = uint32(reader.ReadUvarint(chain.MaxSequence + 1))
	m.SlotLimit = chain.Slot(reader.ReadUvarint(math.MaxUint64))
	m.NeedsHeads, m.AcceptsOffer, m.Salt = reader.ReadBool(), reader.ReadBool(), reader.ReadUint64()
	m.HeadIDs, m.KnownIDs = readShortIDs(reader, len(m.Have)), readShortIDs(reader, MaxKnownIDs)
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

func appendShortIDs(buffer []byte, ids []ShortID) []byte {
	buffer = codec.AppendCount(buffer, len(ids))
	for _, id := range ids {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(id))
	}
	return buffer
}

func readShortIDs(reader *codec.Reader, limit int) []ShortID {
	ids := make([]ShortID, reader.ReadCount(limit, 4))
	for index := range ids {
		ids[index] = ShortID(reader.ReadUint32())
	}
	return ids
}

// UnitResponse is the response to a UnitRequest.
type UnitResponse struct {
	Batch Batch
	// IsOwnUnits is set if the request had an OwnUnitCount.
	IsOwnUnits bool
	// IsComplete is set if the sender has nothing more of what was requested.
	IsComplete bool
	// Payloads belong to blocks of Batch, if the request had a SlotLimit.
	Payloads []PayloadResponse
	// Offer, unless it is nil, stands for the proof that some units of Batch lack.
	Offer *TipOffer
}

// GetKind returns KindUnitResponse.
func (*UnitResponse) GetKind() Kind { return KindUnitResponse }

func (m *UnitResponse) appendBody(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBool(m.Batch.Append(buffer), m.IsOwnUnits), m.IsComplete)
	buffer = codec.AppendCount(buffer, len(m.Payloads))
	for index := range m.Payloads {
		buffer = m.Payloads[index].appendBody(buffer)
	}
	buffer = codec.AppendBool(buffer, m.Offer != nil)
	if m.Offer != nil {
		buffer = appendBranches(m.Offer.Append(buffer), m.Offer.Branches)
	}
	return buffer
}

func (m *UnitResponse) readBody(reader *codec.Reader, network *chain.Network, era chain.Era) {
	size := reader.Len()
	m.Batch = readBatchWithoutColumns(reader, network, era)
	m.IsOwnUnits, m.IsComplete = reader.ReadBool(), reader.ReadBool()
	for index := range reader.ReadCount(MaxAttachedPayloads, len(chain.Hash{})) {
		m.Payloads = append(m.Payloads, PayloadResponse{})
		m.Payloads[index].readBody(reader, network, era)
	}
	if !reader.ReadBool() {
		return
	}
	if size > MaxOfferBytes {
		reader.Failf("response with an offer has %d bytes, the limit is %d", size, MaxOfferBytes)
	}
	m.Offer = &TipOffer{SignedTips: readSignedTips(reader, network.Validators)}
	m.Offer.Branches = readBranches(reader, network, &m.Offer.Set)
}

// EvidenceRequest requests the evidence that the sender lacks.
type EvidenceRequest struct {
	// IsHeld is indexed by validator, and travels as a bitmap.
	IsHeld []bool
}

// GetKind returns KindEvidenceRequest.
func (*EvidenceRequest) GetKind() Kind { return KindEvidenceRequest }

func (m *EvidenceRequest) appendBody(buffer []byte) []byte {
	bitmap := make([]byte, (len(m.IsHeld)+7)/8)
	for index, isHeld := range m.IsHeld {
		if isHeld {
			bitmap[index/8] |= 1 << (index % 8)
		}
	}
	return append(buffer, bitmap...)
}

func (m *EvidenceRequest) readBody(reader *codec.Reader, network *chain.Network, _ chain.Era) {
	m.IsHeld = make([]bool, network.Validators.Len())
	bitmap := make([]byte, (len(m.IsHeld)+7)/8)
	reader.ReadInto(bitmap)
	for index := range m.IsHeld {
		m.IsHeld[index] = bitmap[index/8]&(1<<(index%8)) != 0
	}
}

// EvidenceResponse is the response to an EvidenceRequest.
type EvidenceResponse struct{ Records []*chain.Evidence }

// GetKind returns KindEvidenceResponse.
func (*EvidenceResponse) GetKind() Kind { return KindEvidenceResponse }

func (m *EvidenceResponse) appendBody(buffer []byte) []byte {
	return AppendEvidenceList(buffer, m.Records)
}

func (m *EvidenceResponse) readBody(reader *codec.Reader, network *chain.Network, _ chain.Era) {
	m.Records = ReadEvidenceList(reader, network)
}

// Refusal replaces the response to a request that exceeds its sender's budget.
type Refusal struct {
	RequestKind Kind
	// RetryAfter is rounded up to milliseconds, and limited to MaxRetryAfter.
	RetryAfter time.Duration
}

// GetKind returns KindRefusal.
func (*Refusal) GetKind() Kind { return KindRefusal }

func (m *Refusal) appendBody(buffer []byte) []byte {
	milliseconds := (min(m.RetryAfter, MaxRetryAfter) + time.Millisecond - 1).Milliseconds()
	return binary.AppendUvarint(append(buffer, m.RequestKind), uint64(milliseconds))
}

func (m *Refusal) readBody(reader *codec.Reader, _ *chain.Network, _ chain.Era) {
	m.RequestKind = reader.ReadUint8()
	m.RetryAfter = time.Duration(reader.ReadUvarint(uint64(MaxRetryAfter.Milliseconds()))) * time.Millisecond
}
