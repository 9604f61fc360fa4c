package adversary

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// packetFloodInterval gives the lowest message rate at which the transport reads from any peer.
const packetFloodInterval = 10 * time.Millisecond

// packetFlood sends every validator messages of one byte that it must ignore, each in its own packet.
type packetFlood struct {
	passive
	*Attacker
	nextTime time.Duration
}

func newPacketFlood(attacker *Attacker) attack { return &packetFlood{Attacker: attacker} }

func (f *packetFlood) advanceAttack() {
	if f.isDue(&f.nextTime, packetFloodInterval) {
		f.sendToTargets([]byte{transport.FirstOptionalKind | 0x7f})
	}
}
