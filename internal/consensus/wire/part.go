package wire

import (
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// MaxPartCount limits the parts that one proposal names.
const MaxPartCount = 32

// Part carries entries that a disseminator broadcasts before the proposal of Round, which names them by the hash of Payload.
type Part struct {
	Round   chain.Round
	Payload []byte
}

// GetKind returns KindPart.
func (*Part) GetKind() Kind { return KindPart }

func (m *Part) appendBody(buffer []byte) []byte {
	return codec.AppendPrefixed(binary.BigEndian.AppendUint32(buffer, uint32(m.Round)), m.Payload)
}

func (m *Part) readBody(reader *codec.Reader, network *chain.Network, _ chain.Era) {
	m.Round = chain.Round(reader.ReadUint32())
	m.Payload = reader.ReadPrefixed(int(network.Parameters.MaxPayloadBytes))
}

func appendPartHashes(buffer []byte, hashes []chain.Hash) []byte {
	buffer = codec.AppendCount(buffer, len(hashes))
	for _, hash := range hashes {
		buffer = append(buffer, hash[:]...)
	}
	return buffer
}

func readPartHashes(reader *codec.Reader) (hashes []chain.Hash) {
	for range reader.ReadCount(MaxPartCount, len(chain.Hash{})) {
		hashes = append(hashes, chain.ReadHash(reader))
	}
	return hashes
}
