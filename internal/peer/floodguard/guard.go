// Package floodguard finds the validators whose unsolicited packets exhaust a node's processor.
//
// A packet costs CPU time before the node can judge its content, so only a disconnection ends that cost.
// Honest validators need high rates too, but only a few at a time. So the guard limits their sum:
//  1. Each peer has an equal share of totalRate, and more for each request that it is sent and each turn of this node.
//  2. Beyond that and a debt of maxDebt it draws on a reserve of all peers, which gains the shards of each decoded broadcast.
//  3. A peer that draws on the empty reserve is a flooder.
//  4. It has no access to the reserve for suspensionDuration, and is a flooder whenever it exceeds its share in that time.
//
// journal/decisions/packet-floods.md has the measurements.
package floodguard

import (
	"errors"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// Rates are in packets per second, and the other counts in packets.
const (
	// MinValidatorCount is the size from which the guard applies. In a smaller network, each pair exchanges packets in most rounds.
	MinValidatorCount = 64
	// ReserveRate is the rate at which the reserve refills.
	ReserveRate = 150

	totalRate, minShareRate = 1200, 4
	shareBurst, maxDebt     = 16, 8
	reserveBurst            = 300
	suspensionDuration      = time.Minute
	// turnPacketCount covers a peer's forward, its unit and its top-ups.
	turnPacketCount = 4
	// packetInterval is the time within which the messages of one peer count as one packet, as a backlog must.
	packetInterval = 2 * time.Millisecond
)

// MinBackoff is the least time for which a transport refuses a peer after ErrFlood. A new connection costs many packets too.
const MinBackoff = 10 * time.Second

// ErrFlood is the cause with which a flooder is disconnected.
var ErrFlood = errors.New("its unsolicited messages exceed its share of the packet rate while the node is flooded")

type peerState struct {
	share tokenbucket.Bucket
	// nextPacketAt is the time from which a message counts as a new packet.
	nextPacketAt, suspendedUntil time.Duration
}

// Guard counts the packets of validators. It is safe for concurrent use.
type Guard struct {
	mutex   sync.Mutex
	peers   []peerState
	reserve tokenbucket.Bucket
}

// GetShareRate returns the rate that each of validatorCount validators may always use.
func GetShareRate(validatorCount int) int { return max(totalRate/validatorCount, minShareRate) }

// SetValidatorCount resets the guard if validatorCount has changed. The guard ignores the peers from that id on.
func (g *Guard) SetValidatorCount(validatorCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if validatorCount < MinValidatorCount {
		g.peers = nil
	} else if validatorCount != len(g.peers) {
		g.peers, g.reserve = make([]peerState, validatorCount), tokenbucket.New(ReserveRate, reserveBurst)
		for index := range g.peers {
			g.peers[index].share = tokenbucket.New(int64(GetShareRate(validatorCount)), shareBurst)
		}
	}
}

// RecordRequest allows the response to a request that this node sends to peer.
func (g *Guard) RecordRequest(now time.Duration, peer transport.PeerID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if int(peer) < len(g.peers) {
		g.peers[peer].share.ReturnTokens(now, 1)
	}
}

// RecordTurn allows the packets that every peer has sent for a proposal of this node. A heavy validator leads often.
func (g *Guard) RecordTurn(now time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := range g.peers {
		g.peers[index].share.ReturnTokens(now, turnPacketCount)
	}
}

// RecordBroadcast allows the shardCount packets in which a decoded broadcast has reached this node.
func (g *Guard) RecordBroadcast(now time.Duration, shardCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.peers != nil {
		g.reserve.ReturnTokens(now, int64(shardCount))
	}
}

// RecordMessage counts a message of peer, and returns ErrFlood if peer must be disconnected.
func (g *Guard) RecordMessage(now time.Duration, peer transport.PeerID) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if int(peer) >= len(g.peers) || now < g.peers[peer].nextPacketAt {
		return nil
	}
	state := &g.peers[peer]
	state.nextPacketAt = now + packetInterval
	tokenCount := state.share.CountTokens(now)
	if tokenCount > -maxDebt {
		state.share.TakeTokens(now, 1)
	}
	switch {
	case tokenCount > 0:
		return nil
	case now < state.suspendedUntil:
		// The suspension is not renewed: that of a heavy honest leader, which always exceeds its share, would never end.
		return ErrFlood
	case tokenCount > -maxDebt || g.reserve.TryTakeTokens(now, 1):
		return nil
	}
	state.suspendedUntil = now + suspensionDuration
	return ErrFlood
}
