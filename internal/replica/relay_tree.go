package replica

import (
	"math"

	"github.com/bulrush-network/bulrush/internal/broadcast"
	"github.com/bulrush-network/bulrush/internal/chain"
)

// chooseTreeShape returns a relay tree as a code with one shard, the whole proposal under the leader's signature.
// Each of about sqrt(peerCount) groups is a subtree, whose leaves fetch the proposal if their only relay withholds it.
func chooseTreeShape(peerCount, relayCount int) codeShape {
	return codeShape{1, 1, min(int(math.Round(math.Sqrt(float64(peerCount)))), relayCount)}
}

// isInnerNode reports whether shard belongs to a relay tree in which peer gets it from the leader.
func isInnerNode(shard *broadcast.Shard, peer chain.ValidatorIndex) bool {
	if shard.TotalShards != 1 {
		return false
	}
	_, isRelay := shard.FindGroup(peer)
	return isRelay
}
