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

// A proposal without parts has no field for them. Otherwise chain.MaxPayloadLimit plus their
// count takes the position of the payload's length, and the hashes and that length follow.
func appendPartHashes(buffer []byte, hashes []chain.Hash) []byte {
	if len(hashes) != 0 {
		buffer = codec.AppendCount(buffer, chain.MaxPayloadLimit+len(hashes))
	}
	for _, hash := range hashes {
		buffer = append(buffer, hash[:]...)
	}
	return buffer
}

func readCitedPayload(reader *codec.Reader, maxBytes int) (hashes []chain.Hash, payload []byte) {
	unread := *reader
	prefix := int(reader.ReadUvarint(chain.MaxPayloadLimit + MaxPartCount))
	if prefix <= chain.MaxPayloadLimit {
		*reader = unread
	}
	for range prefix - chain.MaxPayloadLimit {
		hashes = append(hashes, chain.ReadHash(reader))
	}
	return hashes, reader.ReadPrefixed(maxBytes)
}
