package adversary

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// lateConfirmations delivers each own unit exactly one round late. A leader that
// expects the validator waits for it until the timeout. With isErratic, it is on time in every third round,
// which keeps it among the expected validators and among the leaders.
type lateConfirmations struct {
	passive
	*Attacker
	isErratic  bool
	lastRound  chain.Round
	lastLeader chain.ValidatorIndex
}

func newLateConfirmations(attacker *Attacker) attack { return &lateConfirmations{Attacker: attacker} }

func newErraticConfirmations(attacker *Attacker) attack {
	return &lateConfirmations{Attacker: attacker, isErratic: true}
}

func (l *lateConfirmations) interceptSend(_ transport.PeerID, message []byte) bool {
	status := l.getCore().GetStatus()
	isOnTime := l.isErratic && status.Round%3 == 1 && status.Attempt == 0
	return (message[0] == wire.KindUnits && !isOnTime) || message[0] == wire.KindUnitResponse
}

func (l *lateConfirmations) advanceAttack() {
	round := l.getCore().GetRound()
	leader, found := l.getCore().FindLeader()
	if !found || leader == l.config.Index || (round == l.lastRound && leader == l.lastLeader) {
		return
	}
	l.lastRound, l.lastLeader = round, leader
	ownUnits := l.getDAG().GetChain(l.config.Index)
	var lateUnits []*dag.Candidate
	for _, unit := range ownUnits[max(0, len(ownUnits)-int(l.config.Network.Parameters.Window)-1):] {
		if unit.Body.Round+2 <= round {
			lateUnits = append(lateUnits, l.getCandidate(unit))
		}
	}
	if len(lateUnits) != 0 {
		l.sendAttackMessage(transport.PeerID(leader), encodeUnits(lateUnits...))
	}
}
