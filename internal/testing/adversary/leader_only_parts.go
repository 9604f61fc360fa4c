package adversary

import (
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// leaderOnlyParts gives each own part only to the first leader of its round, and serves it to nobody.
// If that leader cites it, no validator can confirm the proposal before it has fetched the part from there.
type leaderOnlyParts struct {
	passive
	*Attacker
}

func newLeaderOnlyParts(attacker *Attacker) attack { return leaderOnlyParts{Attacker: attacker} }

func (l leaderOnlyParts) interceptSend(peer transport.PeerID, message []byte) bool {
	if message[0] != wire.KindPart {
		return message[0] == wire.KindPayloadResponse || l.isOwnPart(message)
	}
	_, decoded, _ := wire.Decode(l.config.Network, message)
	part, isPart := decoded.(*wire.Part)
	if !isPart {
		return false
	}
	leader, _ := l.getCore().FindFirstLeader(part.Round)
	// As a leader it sends its part to all, since a proposal without it would only cost its own turn.
	return leader != l.config.Index && transport.PeerID(leader) != peer
}
