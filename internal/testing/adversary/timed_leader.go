package adversary

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

const (
	// timeoutPercent is the part of each leader timeout that a slow leader uses.
	timeoutPercent = 80
	// splitPercent is the part of the validators that a splitting leader serves.
	splitPercent = 35
	// unusedSequence is above every sequence that an era reaches, so a header with it conflicts with no unit.
	unusedSequence = 1 << 20
)

// timedLeader never equivocates, but chooses when and to whom it sends its proposals.
//
//   - With isSlow, it sends one shard late in twice the round estimate, and its proposal as late again.
//   - With excludesNextLeader, it sends its proposal to everyone but the next round's first leader.
//     Its accomplices direct that leader's unit requests to themselves, and do not respond.
//   - With deadlinePercent, it sends its proposal at that part of the timeout.
//   - With isSplitting, it sends it to too many validators for a backup leader, and too few for a quorum.
type timedLeader struct {
	*Attacker
	isSlow, excludesNextLeader, isSplitting bool
	deadlinePercent                         time.Duration
	// replaceSchedule, if set, is called instead of scheduleProposal.
	replaceSchedule func(round chain.Round, proposal []byte)

	round     chain.Round
	enteredAt time.Duration
	// lastProposal is the last own proposal that was scheduled.
	lastProposal *dag.Unit
	assembler    *broadcast.Assembler
}

func newSlowLeader(attacker *Attacker) attack { return &timedLeader{Attacker: attacker, isSlow: true} }

func newExcludingLeader(attacker *Attacker) attack {
	return &timedLeader{Attacker: attacker, excludesNextLeader: true}
}

func newSlowExcludingLeader(attacker *Attacker) attack {
	return &timedLeader{Attacker: attacker, isSlow: true, excludesNextLeader: true}
}

// newDeadlineLeader takes all the time that it can without a timeout.
func newDeadlineLeader(attacker *Attacker) attack {
	return &timedLeader{Attacker: attacker, deadlinePercent: 90, excludesNextLeader: true}
}

// newStealthyLeader takes all the time that it can without complaints of lateness.
func newStealthyLeader(attacker *Attacker) attack {
	return &timedLeader{Attacker: attacker, deadlinePercent: 60, excludesNextLeader: true}
}

func newSplittingLeader(attacker *Attacker) attack {
	return &timedLeader{Attacker: attacker, deadlinePercent: 90, excludesNextLeader: true, isSplitting: true}
}

func (l *timedLeader) advanceAttack() {
	if round := l.getCore().GetRound(); round != l.round {
		l.round, l.enteredAt, l.assembler = round, l.now, nil
	}
}

func (l *timedLeader) interceptSend(_ transport.PeerID, message []byte) bool {
	if message[0] == wire.KindUnitResponse || message[0] == wire.KindPayloadResponse {
		return true
	}
	own := l.getDAG().GetLatest(l.config.Index)
	if own == nil || own.Body.Phase != chain.PhaseProposal {
		return false
	}
	if !l.isOwnProposal(message) {
		return message[0] == wire.KindUnits
	}
	if own != l.lastProposal {
		if proposal := l.decodeProposal(message); proposal != nil {
			l.lastProposal = own
			l.scheduleProposal(own.Body.Round, proposal)
		}
	}
	return true
}

// decodeProposal returns the encoded proposal, or nil if it needs further shards.
func (l *timedLeader) decodeProposal(message []byte) []byte {
	if message[0] == wire.KindProposal {
		return message
	}
	if l.assembler == nil {
		l.assembler = broadcast.NewAssembler(l.config.Network, l.config.Verifier)
	}
	// The replica's own shards are valid.
	shard, _ := broadcast.DecodeShard(l.config.Network, message)
	result, _ := l.assembler.Add(shard, l.config.Index)
	return result.Data
}

func (l *timedLeader) scheduleProposal(round chain.Round, proposal []byte) {
	if l.replaceSchedule != nil {
		l.replaceSchedule(round, proposal)
		return
	}
	timing := consensus.GetDefaultTiming()
	estimate := l.getCore().GetStatus().RoundEstimate
	delay := min(max(2*estimate, timing.MinTimeout), timing.MaxTimeout) * timeoutPercent / 100
	key, self := broadcast.Key{Era: l.getDAG().Start.Era, Round: round, Leader: l.config.Index}, l.config.Index
	// The shape is constant and valid. One of its two data shards never decodes.
	shards, _ := broadcast.Encode(
		l.config.Network,
		l.config.Signer,
		key,
		[]byte{0, 0},
		2,
		2,
		[]chain.ValidatorIndex{self, self},
		wire.KindShard,
	)
	deadline := l.enteredAt + l.getCore().GetStatus().Timeout*l.deadlinePercent/100
	excluded, hasExcluded := l.findExcludedLeader(round)
	for index := range l.config.Network.Validators.Len() {
		peer, sendAt := transport.PeerID(index), max(l.now, deadline)
		if peer == transport.PeerID(self) || (l.isSplitting && l.random.IntN(100) >= splitPercent) {
			continue
		}
		if l.isSlow {
			sendAt = max(l.now, l.enteredAt+delay)
			l.delayed = append(l.delayed, delayedMessage{sendAt, peer, shards[0]})
			sendAt += delay
		}
		if !hasExcluded || peer != excluded {
			l.delayed = append(l.delayed, delayedMessage{sendAt, peer, proposal})
		}
	}
}

// findExcludedLeader returns the first leader of the round after round, if it is honest.
func (l *timedLeader) findExcludedLeader(round chain.Round) (peer transport.PeerID, found bool) {
	leader, found := l.getCore().FindFirstLeader(round + 1)
	peer = transport.PeerID(leader)
	return peer, found && l.excludesNextLeader && slices.Contains(l.listTargets(), peer)
}

func (l *timedLeader) interceptReceive(peer transport.PeerID, message []byte) bool {
	if message[0] != wire.KindProposal || l.config.Accomplices[chain.ValidatorIndex(peer)] == nil {
		return false
	}
	if standing := l.getDAG().Start.Standings[l.config.Index]; standing.Banned || standing.Suspension > 0 {
		return false
	}
	if era, decoded, err := wire.Decode(l.config.Network, message); err == nil && era == l.getDAG().Start.Era {
		if excluded, found := l.findExcludedLeader(decoded.(*wire.Proposal).GetLeaderRound()); found {
			l.sendAttackMessage(excluded, l.encodeMessage(&wire.Proposal{Batch: toBatch(l.buildAmbiguousProposal())}))
		}
	}
	return false
}

// buildAmbiguousProposal returns the same header throughout an era. Its citations do not match its
// panorama hash, so its receiver keeps it pending and ranks the sender first for unit requests.
func (a *Attacker) buildAmbiguousProposal() *dag.Candidate {
	start := a.getDAG().Start
	leaders, round := schedule.New(a.config.Network, start), chain.Round(1)
	for !leaders.IsLeader(round, a.config.Index) {
		round++
	}
	unit := &dag.Candidate{
		Header: chain.Header{
			Body:    &chain.HeaderBody{Era: start.Era, EraID: start.ID, Round: round},
			Creator: a.config.Index, Sequence: unusedSequence,
		},
		Citations: &dag.Citations{Entries: make([]dag.Entry, a.config.Network.Validators.Len())},
	}
	a.signUnit(unit)
	return unit
}
