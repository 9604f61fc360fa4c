// Package wire defines the consensus messages and their encodings. Every
// message but a shard is a kind byte, the sender's era number and a body.
// Decoding checks shapes and limits, never signatures.
package wire

import (
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// Kind is the first byte of a message.
type Kind = byte

// The values are part of the peer protocol.
const (
	KindUnits Kind = iota + 1
	KindProposal
	KindShard
	KindUnitRequest
	KindUnitResponse
	KindTipRequest
	KindWindowRequest
	KindEndorsement
	KindPayloadRequest
	KindPayloadResponse
	KindForward
	KindCheckpointRequest
	KindCheckpoint
	KindStartupQuery
	KindStartupResponse
	KindEvidenceRequest
	KindEvidenceResponse
	KindRefusal
	KindTipConflict
	KindLeaseRequest
	KindPart
)

// IsBoundToEra reports whether messages of kind are for the consensus core of the era in their envelope.
func IsBoundToEra(kind Kind) bool {
	return kind <= KindEndorsement || kind == KindEvidenceRequest || kind == KindEvidenceResponse || kind == KindTipConflict || kind == KindPart
}

// Message is the body of one message.
type Message interface {
	GetKind() Kind
	appendBody(buffer []byte) []byte
	readBody(reader *codec.Reader, network *chain.Network, era chain.Era)
}

// Encode returns the bytes of message as a sender in era writes them.
func Encode(era chain.Era, message Message) []byte {
	buffer := append(make([]byte, 0, 1024), message.GetKind())
	return message.appendBody(binary.BigEndian.AppendUint64(buffer, uint64(era)))
}

// ReadEnvelope reads the kind and the era of a message.
func ReadEnvelope(reader *codec.Reader) (Kind, chain.Era) {
	return reader.ReadUint8(), chain.Era(reader.ReadUint64())
}

// Decode parses a message of any kind but KindShard. The result may alias encoded.
func Decode(network *chain.Network, encoded []byte) (chain.Era, Message, error) {
	reader := codec.NewReader(encoded)
	kind, era := ReadEnvelope(reader)
	message := newMessage(kind)
	if message == nil {
		reader.Failf("unknown message kind %d", kind)
	} else {
		message.readBody(reader, network, era)
	}
	if err := reader.Finish(); err != nil {
		return 0, nil, err
	}
	return era, message, nil
}

func newMessage(kind Kind) Message {
	switch kind {
	case KindUnits:
		return new(Units)
	case KindProposal:
		return new(Proposal)
	case KindPart:
		return new(Part)
	case KindUnitRequest:
		return new(UnitRequest)
	case KindUnitResponse:
		return new(UnitResponse)
	case KindEvidenceRequest:
		return new(EvidenceRequest)
	case KindEvidenceResponse:
		return new(EvidenceResponse)
	case KindRefusal:
		return new(Refusal)
	case KindTipConflict:
		return new(TipConflict)
	case KindTipRequest:
		return new(TipRequest)
	case KindWindowRequest:
		return new(WindowRequest)
	case KindEndorsement:
		return new(Endorsement)
	case KindPayloadRequest:
		return new(PayloadRequest)
	case KindPayloadResponse:
		return new(PayloadResponse)
	case KindForward:
		return new(Forward)
	case KindCheckpointRequest:
		return new(CheckpointRequest)
	case KindCheckpoint:
		return new(Checkpoint)
	case KindStartupQuery:
		return new(StartupQuery)
	case KindStartupResponse:
		return new(StartupResponse)
	case KindLeaseRequest:
		return new(LeaseRequest)
	}
	return nil
}
