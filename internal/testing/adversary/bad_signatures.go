package adversary

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// badSignatures puts invalid signatures into the batches that nodes verify: in units, and in forwarded entries.
type badSignatures struct {
	passive
	*Attacker
	nextAt time.Duration
}

func newBadSignatures(attacker *Attacker) attack { return &badSignatures{Attacker: attacker} }

func (b *badSignatures) interceptSend(peer transport.PeerID, message []byte) bool {
	if message[0] != wire.KindForward {
		return false
	}
	// The forged copy follows the real batch's layout, whose last bytes are a signature.
	forged := slices.Clone(message)
	forged[len(forged)-1] ^= 0x80
	b.sendAttackMessage(peer, forged)
	return true
}

func (b *badSignatures) advanceAttack() {
	own := b.getDAG().GetLatest(b.config.Index)
	if own == nil || !b.isDue(&b.nextAt, 4*floodInterval) {
		return
	}
	unit := b.getCandidate(own)
	unit.Header.Sequence++
	b.sendAttackMessage(b.pickTarget(), encodeUnits(unit))
}
