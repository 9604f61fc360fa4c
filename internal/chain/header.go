package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// Phase orders the units of one round.
type Phase uint8

// The phases, in order.
const (
	PhaseProposal Phase = iota
	PhaseConfirmation
	PhaseWitness
)

// String returns the name of the phase.
func (p Phase) String() string { return [...]string{"proposal", "confirmation", "witness"}[p] }

// Slot is a (round, phase) pair that compares as an integer.
type Slot uint64

// NewSlot returns the slot of phase in round.
func NewSlot(round Round, phase Phase) Slot { return Slot(round)<<2 | Slot(phase) }

// GetRound returns the round of the slot.
func (s Slot) GetRound() Round { return Round(s >> 2) }

// MaxSequence limits the length of a validator's chain in one era.
const MaxSequence = 1 << 24

// HeaderBodySize is the size of an encoded HeaderBody.
const HeaderBodySize = 8 + 32 + 4 + 1 + 1 + 4*32

// HeaderBody holds the header fields that do not identify the creator. Most
// units of a round have equal bodies, so they share one in memory and on the wire.
type HeaderBody struct {
	Era   Era
	EraID Hash
	Round Round
	Phase Phase
	// HasBlock is set in a proposal that introduces the block Vote.
	HasBlock     bool
	PanoramaHash Hash
	Vote         Hash
	Finalized    Hash
	// CommitHash is the hash of the Commit of the block Finalized.
	CommitHash Hash

	// Hash covers the chain id and the fields above. Seal sets it.
	Hash Hash
}

// GetSlot returns the body's round and phase.
func (b *HeaderBody) GetSlot() Slot { return NewSlot(b.Round, b.Phase) }

// Seal sets b.Hash and returns b.
func (b *HeaderBody) Seal(chainID Hash) *HeaderBody {
	b.Hash = HashParts(DomainHeaderBody, chainID[:], b.Append(make([]byte, 0, HeaderBodySize)))
	return b
}

// Append appends the canonical encoding.
func (b *HeaderBody) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(b.Era))
	buffer = append(buffer, b.EraID[:]...)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(b.Round))
	buffer = codec.AppendBool(append(buffer, byte(b.Phase)), b.HasBlock)
	buffer = append(buffer, b.PanoramaHash[:]...)
	buffer = append(buffer, b.Vote[:]...)
	buffer = append(buffer, b.Finalized[:]...)
	return append(buffer, b.CommitHash[:]...)
}

// ReadHeaderBody reads and seals one body.
func ReadHeaderBody(reader *codec.Reader, network *Network) *HeaderBody {
	body := &HeaderBody{
		Era: Era(reader.ReadUint64()), EraID: ReadHash(reader), Round: Round(reader.ReadUint32()),
		Phase: Phase(reader.ReadUint8()), HasBlock: reader.ReadBool(),
		PanoramaHash: ReadHash(reader), Vote: ReadHash(reader), Finalized: ReadHash(reader), CommitHash: ReadHash(reader),
	}
	if body.Phase > PhaseWitness || (body.HasBlock && body.Phase != PhaseProposal) {
		reader.Failf("header has phase %d and has_block %t", body.Phase, body.HasBlock)
		body.Phase = PhaseProposal
	}
	return body.Seal(network.ChainID)
}

// MinHeaderFieldsSize is the smallest output of Header.AppendFields.
const MinHeaderFieldsSize = 2 + 1 + 32 + 64

// Header is the signed header of a unit.
type Header struct {
	Body     *HeaderBody
	Creator  ValidatorIndex
	Sequence uint32
	// ID covers every field but Signature. Sign and the decoders set it. It is read as often as the fields above, so it shares their cache line.
	ID Hash

	// Previous is the id of the creator's unit at Sequence-1, or zero at sequence 0.
	Previous  Hash
	Signature Signature
}

// UnitIDPreimageSize is the size of the output of AppendUnitIDPreimage.
const UnitIDPreimageSize = 1 + 32 + 2 + 4 + 32

// AppendUnitIDPreimage appends the bytes whose SHA-256 digest is the id of the unit with the given fields.
func AppendUnitIDPreimage(buffer []byte, bodyHash *Hash, creator ValidatorIndex, sequence uint32,
	previous *Hash) []byte {
	buffer = append(append(buffer, DomainUnitID), bodyHash[:]...)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(creator))
	return append(binary.BigEndian.AppendUint32(buffer, sequence), previous[:]...)
}

// ComputeUnitID returns the id of the unit with the given fields.
func ComputeUnitID(bodyHash Hash, creator ValidatorIndex, sequence uint32, previous Hash) Hash {
	buffer := make([]byte, 0, UnitIDPreimageSize)
	return sha256.Sum256(AppendUnitIDPreimage(buffer, &bodyHash, creator, sequence, &previous))
}

// Sign sets h.ID and h.Signature. h.Body must be sealed.
func (h *Header) Sign(signer Signer) {
	h.ID = ComputeUnitID(h.Body.Hash, h.Creator, h.Sequence, h.Previous)
	h.Signature = signer.Sign(BuildSigningMessage(DomainUnitSignature, h.ID))
}

// GetSignatureCheck returns the check of the creator's signature.
func (h *Header) GetSignatureCheck(validators *ValidatorSet) SignatureCheck {
	return h.getCheckOfKey(validators.GetKey(h.Creator))
}

func (h *Header) getCheckOfKey(key *PublicKey) SignatureCheck {
	return SignatureCheck{Key: key, Message: BuildSigningMessage(DomainUnitSignature, h.ID), Signature: &h.Signature}
}

// AppendFields appends the header without its body.
func (h *Header) AppendFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(h.Creator))
	buffer = binary.AppendUvarint(buffer, uint64(h.Sequence))
	buffer = append(buffer, h.Previous[:]...)
	return append(buffer, h.Signature[:]...)
}

// ReadFields reads the output of AppendFields into h and computes h.ID.
func (h *Header) ReadFields(reader *codec.Reader, network *Network, body *HeaderBody) {
	h.Body = body
	h.Creator = network.Validators.ReadIndex(reader)
	h.Sequence = uint32(reader.ReadUvarint(MaxSequence))
	reader.ReadInto(h.Previous[:])
	reader.ReadInto(h.Signature[:])
	h.ID = ComputeUnitID(body.Hash, h.Creator, h.Sequence, h.Previous)
}

// Append appends the canonical encoding.
func (h *Header) Append(buffer []byte) []byte { return h.AppendFields(h.Body.Append(buffer)) }

// ReadHeader reads one header. It does not check the signature.
func ReadHeader(reader *codec.Reader, network *Network) *Header {
	header := new(Header)
	header.ReadFields(reader, network, ReadHeaderBody(reader, network))
	return header
}

// AppendHeaders appends a list of headers and writes each distinct body once.
func AppendHeaders(buffer []byte, headers []*Header) []byte {
	// The estimate has two more bytes per header, for its body index and a longer sequence, and four bodies.
	buffer = codec.AppendCount(slices.Grow(buffer, len(headers)*(MinHeaderFieldsSize+2)+min(len(headers), 4)*HeaderBodySize), len(headers))
	bodyIndexes := map[Hash]int{}
	index := 0
	for position, header := range headers {
		found := position > 0 && header.Body == headers[position-1].Body
		if !found {
			index, found = bodyIndexes[header.Body.Hash]
		}
		if !found {
			index = len(bodyIndexes)
			bodyIndexes[header.Body.Hash] = index
		}
		buffer = codec.AppendCount(buffer, index)
		if !found {
			buffer = header.Body.Append(buffer)
		}
		buffer = header.AppendFields(buffer)
	}
	return buffer
}

// ReadHeaders reads the output of AppendHeaders, at most one header per validator.
func ReadHeaders(reader *codec.Reader, network *Network) []*Header {
	headers := make([]*Header, reader.ReadCount(network.Validators.Len(), MinHeaderFieldsSize))
	var bodies []*HeaderBody
	for position := range headers {
		index := int(reader.ReadUvarint(uint64(len(bodies))))
		if index == len(bodies) {
			bodies = append(bodies, ReadHeaderBody(reader, network))
		}
		headers[position] = new(Header)
		headers[position].ReadFields(reader, network, bodies[index])
	}
	return headers
}
