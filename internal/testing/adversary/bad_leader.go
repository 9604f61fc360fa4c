package adversary

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// leaderTactic is what a bad leader does in one turn.
type leaderTactic int

const (
	tacticSilent leaderTactic = iota
	// tacticLate delivers to everyone around the timeout.
	tacticLate
	// tacticPartial delivers to about half of the nodes or relays, just before the timeout.
	tacticPartial
	// tacticStale delivers several rounds later.
	tacticStale
	tacticEmpty
	tacticStuffed
	tacticForged
	tacticWithheldPayload
	tacticCount
)

// badLeader never equivocates, but draws a tactic for each of its proposals.
type badLeader struct {
	passive
	*Attacker
	tactic leaderTactic
	delay  time.Duration
	// hasRevealed is set once the bare proposal of tacticWithheldPayload was sent.
	hasRevealed bool
}

func newBadLeader(attacker *Attacker) attack {
	leader := &badLeader{Attacker: attacker}
	attacker.choosePayload = leader.beginTurn
	return leader
}

func (l *badLeader) beginTurn(honest application.Payload) application.Payload {
	l.config.Stats.countAction("bad_leader")
	l.tactic, l.hasRevealed = leaderTactic(l.random.IntN(int(tacticCount))), false
	// The timeout is two estimates, and one has passed when a leader proposes.
	l.delay = time.Duration(float64(l.getCore().GetStatus().RoundEstimate) * (0.5 + l.random.Float64()))
	switch l.tactic {
	case tacticEmpty:
		return nil
	case tacticStuffed, tacticWithheldPayload:
		return l.stuffPayload()
	case tacticForged:
		return l.config.ForgePayload(honest)
	}
	return honest
}

func (l *badLeader) interceptSend(peer transport.PeerID, message []byte) bool {
	if message[0] == wire.KindPayloadResponse {
		return true
	}
	if !l.isOwnProposal(message) {
		return false
	}
	switch l.tactic {
	case tacticSilent:
	case tacticLate:
		l.delayed = append(l.delayed, delayedMessage{l.now + l.delay, peer, message})
	case tacticPartial:
		if l.random.IntN(5) < 3 {
			l.delayed = append(l.delayed, delayedMessage{l.now + l.delay/2, peer, message})
		}
	case tacticStale:
		l.delayed = append(l.delayed, delayedMessage{l.now + 5*l.delay, peer, message})
	case tacticWithheldPayload:
		if own := l.getDAG().GetLatest(l.config.Index); !l.hasRevealed && own != nil && own.Body.HasBlock {
			l.hasRevealed = true
			l.sendToTargets(l.encodeMessage(&wire.Proposal{Batch: toBatch(l.getCandidate(own))}))
		}
	default:
		return false
	}
	return true
}
