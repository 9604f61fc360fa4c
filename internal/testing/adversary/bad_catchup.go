package adversary

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// newBadCatchUp drops a third of its catch-up responses and corrupts one byte of the others.
func newBadCatchUp(attacker *Attacker) attack {
	attacker.corruptsBulk = true
	return passive{}
}

// corruptBulk returns the message to send instead, or nil. It may run on the catch-up server's goroutine.
func (a *Attacker) corruptBulk(message []byte) []byte {
	if !a.corruptsBulk || message[0] < transport.FirstCatchUpResponseKind || len(message) < 2 {
		return message
	}
	count := a.config.Stats.countAction("bad_catchup")
	if count%3 == 0 {
		return nil
	}
	corrupted := slices.Clone(message)
	corrupted[1+int(count*7919)%(len(message)-1)] ^= 1
	return corrupted
}
