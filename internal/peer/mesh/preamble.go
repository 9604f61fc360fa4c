package mesh

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
)

const (
	preambleMagic = "BLRS"
	tagSize       = 16
	preambleSize  = len(preambleMagic) + 2 + 32 + 2 + 2 + 8 + 4 + tagSize
	// observerIndex stands for any key outside the validator set, and as a target for any key.
	observerIndex = 0xffff
)

// preamble precedes the TLS handshake in cleartext. It only selects the budget
// that pays for the handshake; TLS alone authenticates the connection.
//
// A validator's tag is a MAC under the Diffie-Hellman secret of both
// validators' keys. So nobody off the network path can use up another
// validator's handshake budget, even from the same source address.
type preamble struct {
	versions       versionRange
	chainID        chain.Hash
	dialer, target uint16
	session        uint64
	epoch          chain.Epoch
	tag            [tagSize]byte
}

func (p *preamble) appendFields(buffer []byte) []byte {
	buffer = append(append(buffer, preambleMagic...), p.versions.lowest, p.versions.highest)
	buffer = append(buffer, p.chainID[:]...)
	buffer = binary.BigEndian.AppendUint16(buffer, p.dialer)
	buffer = binary.BigEndian.AppendUint16(buffer, p.target)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, p.session), uint32(p.epoch))
}

func (p *preamble) encodePreamble() []byte { return append(p.appendFields(nil), p.tag[:]...) }

func (p *preamble) computeTag(key []byte) [tagSize]byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(p.appendFields(make([]byte, 0, preambleSize)))
	return [tagSize]byte(mac.Sum(nil))
}

func decodePreamble(encoded []byte, ownVersions versionRange) (preamble, refusal) {
	reader := codec.NewReader(encoded)
	if string(reader.ReadBytes(len(preambleMagic))) != preambleMagic {
		return preamble{}, refusalMalformed
	}
	versions := versionRange{lowest: reader.ReadUint8(), highest: reader.ReadUint8()}
	if !versions.overlapsRange(ownVersions) {
		return preamble{}, refusalVersion
	}
	decoded := preamble{
		versions: versions, chainID: chain.ReadHash(reader),
		dialer: reader.ReadUint16(), target: reader.ReadUint16(), session: reader.ReadUint64(), epoch: chain.Epoch(reader.ReadUint32()),
	}
	reader.ReadInto(decoded.tag[:])
	if reader.Finish() != nil {
		return preamble{}, refusalMalformed
	}
	return decoded, 0
}

// derivePreambleKey hashes the Diffie-Hellman secret of two Ed25519 keys, with the cofactor cleared.
func derivePreambleKey(own *keys.PrivateKey, other chain.PublicKey) ([]byte, error) {
	point, err := new(edwards25519.Point).SetBytes(other[:])
	if err != nil {
		return nil, fmt.Errorf("validator key %s: %w", other, err)
	}
	expanded := sha512.Sum512(own.ToEd25519().Seed())
	scalar, err := edwards25519.NewScalar().SetBytesWithClamping(expanded[:32])
	if err != nil {
		return nil, err
	}
	secret := point.ScalarMult(scalar, point.MultByCofactor(point)).Bytes()
	key := sha256.Sum256(append([]byte("bulrush preamble key"), secret...))
	return key[:], nil
}

// refusal is the one cleartext byte that an acceptor sends instead of a TLS
// record. It is not authenticated, so it affects only diagnostics and backoff.
// The acceptor's lowest and highest version follow refusalVersion, and a message follows refusalEpoch.
type refusal uint8

// The values are part of the peer protocol. No TLS record starts with one.
const (
	refusalMalformed refusal = 0x80 + iota
	refusalVersion
	refusalChain
	refusalTarget
	refusalTag
	refusalBlocked
	refusalPenalized
	refusalRate
	refusalObserverLimit
	refusalSelf
	refusalEpoch
	refusalEnd
)

var refusalDescriptions = [refusalEnd - refusalMalformed]string{
	"not the Bulrush peer protocol",
	"different peer protocol version",
	"different chain id, so the genesis files differ",
	"the address belongs to another validator",
	"the preamble is not from the validator that it names",
	"blocked as an equivocator",
	"in backoff after sending invalid data",
	"too many handshakes",
	"no free observer slot",
	"the dialer has this node's key",
	"the dialer knows only an earlier validator set",
}

func isRefusal(firstByte byte) bool {
	return refusal(firstByte) >= refusalMalformed && refusal(firstByte) < refusalEnd
}

func (r refusal) Error() string { return "refused: " + refusalDescriptions[r-refusalMalformed] }
