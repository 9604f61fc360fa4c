package mesh

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// ProtocolVersion is the highest version of the peer protocol that this build speaks.
	// A connection uses the highest version that both ends speak.
	ProtocolVersion = 8
	// minProtocolVersion is the lowest one.
	minProtocolVersion = 8
)

// versionRange is an inclusive range of versions of the peer protocol.
type versionRange struct{ lowest, highest uint8 }

var supportedVersions = versionRange{minProtocolVersion, ProtocolVersion}

func (r versionRange) overlapsRange(other versionRange) bool {
	return max(r.lowest, other.lowest) <= min(r.highest, other.highest)
}

func (r versionRange) String() string {
	if r.lowest == r.highest {
		return fmt.Sprintf("version %d", r.highest)
	}
	return fmt.Sprintf("versions %d to %d", r.lowest, r.highest)
}

// listProtocols returns the names of the TLS application protocols, highest version first. TLS selects the
// acceptor's first name that the dialer offers, and authenticates the offer, so nobody can force a lower version.
func (r versionRange) listProtocols(chainID chain.Hash) (names []string) {
	for version := int(r.highest); version >= int(r.lowest); version-- {
		names = append(names, fmt.Sprintf("bulrush/%d/%s", version, chainID))
	}
	return names
}

func encodeRefusal(reason refusal, versions versionRange) []byte {
	if reason == refusalVersion {
		return []byte{byte(reason), versions.lowest, versions.highest}
	}
	return []byte{byte(reason)}
}

// versionError is a refusalVersion with the versions that the peer speaks.
type versionError struct{ peerVersions versionRange }

func (e versionError) Error() string {
	return fmt.Sprintf("%s: the peer speaks %s", refusalVersion, e.peerVersions)
}

func (versionError) Unwrap() error { return refusalVersion }

// decodeRefusal returns an error that wraps the refusal at the start of encoded.
func decodeRefusal(encoded []byte) error {
	if reason := refusal(encoded[0]); reason == refusalEpoch {
		return epochOffer{bytes.Clone(encoded[1:])}
	} else if reason != refusalVersion || len(encoded) < 3 {
		return reason
	}
	return versionError{versionRange{encoded[1], encoded[2]}}
}

// WeighIncompatiblePeers returns the weights of the unconnected validators that have refused the last dial because
// they speak only older or only newer versions. Refusals are not authenticated, so this is for diagnostics only.
func (m *Mesh) WeighIncompatiblePeers() (olderWeight, newerWeight chain.Weight) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, weight := range m.getNetwork().Validators.Weights {
		switch mismatch, found := errors.AsType[versionError](m.getPeers()[index].dialError); {
		case !found || m.getPeers()[index].connection.Load() != nil:
		case mismatch.peerVersions.highest < m.versions.lowest:
			olderWeight += weight
		default:
			newerWeight += weight
		}
	}
	return olderWeight, newerWeight
}
