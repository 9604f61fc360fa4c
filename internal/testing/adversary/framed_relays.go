package adversary

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

const (
	relayFramingInterval = 2 * time.Second
	// firstDistantRound is above every round that an era reaches.
	firstDistantRound = 1 << 20
)

// framedRelays names honest validators as the relays of a broadcast for a distant round, and sends
// only its first shard, directly. Every receiver then waits for those relays in vain.
type framedRelays struct {
	passive
	*Attacker
	nextTime  time.Duration
	lastRound chain.Round
}

func newFramedRelays(attacker *Attacker) attack {
	return &framedRelays{Attacker: attacker, lastRound: firstDistantRound}
}

func (f *framedRelays) advanceAttack() {
	if !f.isDue(&f.nextTime, relayFramingInterval) {
		return
	}
	for range f.config.Network.Validators.Len() {
		f.lastRound++
		if leader, _ := f.getCore().FindFirstLeader(f.lastRound); leader == f.config.Index {
			f.sendFirstShard()
			return
		}
	}
}

func (f *framedRelays) sendFirstShard() {
	relays, targets := []chain.ValidatorIndex{f.config.Index}, f.listTargets()
	for _, index := range f.random.Perm(len(targets))[:min(len(targets), broadcast.MaxShards-1)] {
		relays = append(relays, chain.ValidatorIndex(targets[index]))
	}
	key := broadcast.Key{Era: f.getDAG().Start.Era, Round: f.lastRound, Leader: f.config.Index}
	shards, err := broadcast.Encode(
		f.config.Network, f.config.Signer, key, []byte{0, 0}, 2, len(relays), relays, wire.KindShard)
	if err != nil {
		panic(err)
	}
	f.sendToTargets(shards[0])
}
