package adversary

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// bareQuorumLeader proposes empty blocks that cite only the first quorum of confirmations.
type bareQuorumLeader struct {
	passive
	*Attacker
	round  chain.Round
	weight chain.Weight
}

func newBareQuorumLeader(attacker *Attacker) attack {
	attacker.choosePayload = func(application.Payload) application.Payload {
		attacker.config.Stats.countAction("bare_quorum_leader")
		return nil
	}
	return &bareQuorumLeader{Attacker: attacker}
}

func (l *bareQuorumLeader) interceptReceive(peer transport.PeerID, message []byte) bool {
	if message[0] != wire.KindUnits {
		return false
	}
	_, decoded, err := wire.Decode(l.config.Network, message)
	if err != nil {
		return false
	}
	batch, validators := decoded.(*wire.Units).Batch, l.config.Network.Validators
	if len(batch) == 0 || batch[len(batch)-1].Unit == nil ||
		batch[len(batch)-1].Unit.Header.Body.Round+1 != l.getCore().GetRound() {
		return false
	}
	if round := l.getCore().GetRound(); round != l.round {
		l.round, l.weight = round, validators.Weights[l.config.Index]
	}
	hadQuorum := validators.IsQuorum(l.weight)
	l.weight += validators.Weights[peer]
	return hadQuorum
}
