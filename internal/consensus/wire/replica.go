package wire

import (
	"encoding/binary"
	"math"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// PayloadRequest requests the payload of one block.
type PayloadRequest struct {
	Height  chain.Height
	BlockID chain.Hash
}

// GetKind returns KindPayloadRequest.
func (*PayloadRequest) GetKind() Kind { return KindPayloadRequest }

func (m *PayloadRequest) appendBody(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(m.Height)), m.BlockID[:]...)
}

func (m *PayloadRequest) readBody(reader *codec.Reader, _ *chain.Network, _ chain.Era) {
	m.Height, m.BlockID = chain.Height(reader.ReadUint64()), chain.ReadHash(reader)
}

// PayloadResponse is the response to a PayloadRequest. An empty Payload means that the sender does not serve it now.
type PayloadResponse struct {
	BlockID chain.Hash
	Payload []byte
}

// GetKind returns KindPayloadResponse.
func (*PayloadResponse) GetKind() Kind { return KindPayloadResponse }

func (m *PayloadResponse) appendBody(buffer []byte) []byte {
	return codec.AppendPrefixed(append(buffer, m.BlockID[:]...), m.Payload)
}

func (m *PayloadResponse) readBody(reader *codec.Reader, network *chain.Network, _ chain.Era) {
	m.BlockID, m.Payload = chain.ReadHash(reader), reader.ReadPrefixed(int(network.Parameters.MaxPayloadBytes))
}

// Forward carries the output of application.Pool.CollectForward.
type Forward struct{ Entries []byte }

// GetKind returns KindForward.
func (*Forward) GetKind() Kind { return KindForward }

func (m *Forward) appendBody(buffer []byte) []byte { return append(buffer, m.Entries...) }

func (m *Forward) readBody(reader *codec.Reader, _ *chain.Network, _ chain.Era) {
	m.Entries = reader.ReadBytes(reader.Len())
}

// CheckpointRequest requests the latest checkpoint of a peer in a later era.
type CheckpointRequest struct{}

// GetKind returns KindCheckpointRequest.
func (*CheckpointRequest) GetKind() Kind { return KindCheckpointRequest }

func (*CheckpointRequest) appendBody(buffer []byte) []byte { return buffer }

func (*CheckpointRequest) readBody(*codec.Reader, *chain.Network, chain.Era) {}

// Checkpoint carries the sender's latest checkpoint.
type Checkpoint struct{ Checkpoint *chain.Checkpoint }

// GetKind returns KindCheckpoint.
func (*Checkpoint) GetKind() Kind { return KindCheckpoint }

func (m *Checkpoint) appendBody(buffer []byte) []byte { return m.Checkpoint.Append(buffer) }

func (m *Checkpoint) readBody(reader *codec.Reader, network *chain.Network, _ chain.Era) {
	m.Checkpoint = chain.ReadCheckpoint(reader, network)
}

// StartupQuery requests the sender's own highest header that a peer holds.
type StartupQuery struct {
	Nonce uint64
	// IsAbstaining states that the sender signs nothing, because another home has its lease.
	IsAbstaining bool
}

// GetKind returns KindStartupQuery.
func (*StartupQuery) GetKind() Kind { return KindStartupQuery }

func (m *StartupQuery) appendBody(buffer []byte) []byte {
	return codec.AppendBool(binary.BigEndian.AppendUint64(buffer, m.Nonce), m.IsAbstaining)
}

func (m *StartupQuery) readBody(reader *codec.Reader, _ *chain.Network, _ chain.Era) {
	m.Nonce, m.IsAbstaining = reader.ReadUint64(), reader.ReadBool()
}

// StartupResponse is the response to a StartupQuery. Header is nil if the sender holds none.
type StartupResponse struct {
	Nonce uint64
	// FinalHeight is the sender's unproven claim of its highest block that is final at chain.NetworkThreshold.
	FinalHeight chain.Height
	// VoteHeight is its unproven claim of the highest block that it has voted for.
	VoteHeight chain.Height
	// HasLostData states that both heights may be lower than those of the sender's earlier processes.
	HasLostData bool
	// HoldsLease and IsStalled are those of signing.Report.
	HoldsLease, IsStalled bool
	Header                *chain.Header
}

// MarkAsStandby states that the sender's home does not own its key's lease, so the key may have voted for any block.
// A receiver that lacks IsFromStandby ignores both heights too.
func (m *StartupResponse) MarkAsStandby() { m.HasLostData, m.VoteHeight = true, math.MaxUint64 }

// IsFromStandby reports whether the sender has called MarkAsStandby.
func (m *StartupResponse) IsFromStandby() bool {
	return m.HasLostData && m.VoteHeight == math.MaxUint64
}

// GetKind returns KindStartupResponse.
func (*StartupResponse) GetKind() Kind { return KindStartupResponse }

func (m *StartupResponse) appendBody(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, m.Nonce), uint64(m.FinalHeight))
	buffer = codec.AppendBool(binary.BigEndian.AppendUint64(buffer, uint64(m.VoteHeight)), m.HasLostData)
	buffer = codec.AppendBool(codec.AppendBool(codec.AppendBool(buffer, m.HoldsLease), m.IsStalled), m.Header != nil)
	if m.Header != nil {
		buffer = m.Header.Append(buffer)
	}
	return buffer
}

func (m *StartupResponse) readBody(reader *codec.Reader, network *chain.Network, _ chain.Era) {
	m.Nonce = reader.ReadUint64()
	m.FinalHeight, m.VoteHeight = chain.Height(reader.ReadUint64()), chain.Height(reader.ReadUint64())
	m.HasLostData, m.HoldsLease, m.IsStalled = reader.ReadBool(), reader.ReadBool(), reader.ReadBool()
	if reader.ReadBool() {
		m.Header = chain.ReadHeader(reader, network)
	}
}

// LeaseRequest carries a request for a signing lease to the validators that may propose it.
type LeaseRequest struct {
	Request *chain.LeaseRequest
	// MustForward asks the receiver to pass the request on to its leader, which the requester may not reach.
	MustForward bool
}

// GetKind returns KindLeaseRequest.
func (*LeaseRequest) GetKind() Kind { return KindLeaseRequest }

func (m *LeaseRequest) appendBody(buffer []byte) []byte {
	return codec.AppendBool(m.Request.Append(buffer), m.MustForward)
}

func (m *LeaseRequest) readBody(reader *codec.Reader, network *chain.Network, _ chain.Era) {
	m.Request, m.MustForward = chain.ReadLeaseRequest(reader, network), reader.ReadBool()
}
