package mesh

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// ProtocolVersion is the highest version of the peer protocol that this build speaks.
	// A connection uses the highest version that both ends speak.
	ProtocolVersion = 7
	// minProtocolVersion is the lowest one.
	minProtocolVersion = 4
	// lastSingleVersion is the last version whose refusals name no range.
	lastSingleVersion = 3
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

// decodeRefusal returns an error that wraps the refusal at the start of encoded.
func decodeRefusal(encoded []byte) error {
	reason := refusal(encoded[0])
	if reason != refusalVersion {
		return reason
	}
	versions := versionRange{lastSingleVersion, lastSingleVersion}
	if len(encoded) >= 3 {
		versions = versionRange{encoded[1], encoded[2]}
	}
	return fmt.Errorf("%w: the peer speaks %s", reason, versions)
}
