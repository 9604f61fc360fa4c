package adversary

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const catchUpPaddingBytes = 1 << 20

// newPaddedCatchUp fills the content field of each catch-up response and push that does not use it.
func newPaddedCatchUp(attacker *Attacker) attack {
	attacker.padsBulk = true
	return passive{}
}

// padBulk returns the message to send instead. It may run on the catch-up server's goroutine.
func (a *Attacker) padBulk(message []byte) []byte {
	// The last byte of a response without content is the length of that field.
	lastIndex := len(message) - 1
	if !a.padsBulk || message[0] < transport.FirstCatchUpResponseKind || message[0] >= transport.FirstOptionalKind || message[lastIndex] != 0 {
		return message
	}
	a.config.Stats.countAction("padded_catchup")
	return codec.AppendPrefixed(slices.Clone(message[:lastIndex]), make([]byte, catchUpPaddingBytes))
}
