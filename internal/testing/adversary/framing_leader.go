package adversary

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

const (
	// framingDeadlinePercent is the part of the timeout after which a framing leader sends its
	// shards. With the relays' delay, that is still too early for a complaint.
	framingDeadlinePercent = 45
	// staggerPercent is the part of the timeout by which a staggered leader delays the remaining validators.
	staggerPercent = 50
	// These select the shape of its broadcast.
	framingUplinkBytesPerSecond = 125_000_000
	framingFailureRate          = 0.02
)

// framingLeader serves the next leader and just under a quorum, and its accomplices withhold their
// confirmations. Too few validators miss the proposal for a verdict against it, but the next leader
// needs them, and so is late for all others.
type framingLeader struct {
	*timedLeader
	// isStaggered serves the remaining validators just before the next leader would share its units.
	// That leader then lacks no unit, and so does not complain of this one.
	isStaggered bool
}

func newFramingLeader(attacker *Attacker) attack { return buildFramingLeader(attacker, false) }

func newStaggeredLeader(attacker *Attacker) attack { return buildFramingLeader(attacker, true) }

func buildFramingLeader(attacker *Attacker, isStaggered bool) attack {
	leader := framingLeader{&timedLeader{Attacker: attacker}, isStaggered}
	leader.replaceSchedule = leader.scheduleShards
	return leader
}

func (l framingLeader) interceptSend(peer transport.PeerID, message []byte) bool {
	own := l.getDAG().GetLatest(l.config.Index)
	confirmsAccomplice := own != nil && own.Proposal != nil && l.config.Accomplices[own.Proposal.Creator] != nil
	return (confirmsAccomplice && message[0] == wire.KindUnits) || l.timedLeader.interceptSend(peer, message)
}

// drawServedTargets returns honest validators that are just under a quorum with this one.
func (l framingLeader) drawServedTargets(round chain.Round) (served []chain.ValidatorIndex) {
	validators, targets := l.config.Network.Validators, l.listTargets()
	l.random.Shuffle(len(targets), func(a, b int) { targets[a], targets[b] = targets[b], targets[a] })
	nextLeader, _ := l.getCore().FindFirstLeader(round + 1)
	if index := slices.Index(targets, transport.PeerID(nextLeader)); index >= 0 {
		targets[0], targets[index] = targets[index], targets[0]
	}
	weight := validators.Weights[l.config.Index]
	for _, peer := range targets {
		// An accomplice must not be framed.
		if !validators.IsQuorum(weight+validators.Weights[peer]) || l.config.Accomplices[nextLeader] != nil {
			served, weight = append(served, chain.ValidatorIndex(peer)), weight+validators.Weights[peer]
		}
	}
	return served
}

func (l framingLeader) scheduleShards(round chain.Round, proposal []byte) {
	self, validatorCount := l.config.Index, l.config.Network.Validators.Len()
	timeout := l.getCore().GetStatus().Timeout
	sendAt := max(l.now, l.enteredAt+timeout*framingDeadlinePercent/100)
	receivers := l.drawServedTargets(round)
	candidateCount := min(len(receivers), broadcast.MaxRelays-broadcast.MaxShards)
	for index := range validatorCount {
		if validator := chain.ValidatorIndex(index); validator != self && l.config.Accomplices[validator] != nil {
			receivers = append(receivers, validator)
		}
	}
	for _, peer := range l.listTargets() {
		if l.isStaggered && !slices.Contains(receivers, chain.ValidatorIndex(peer)) {
			l.delayed = append(l.delayed, delayedMessage{sendAt + timeout*staggerPercent/100, peer, proposal})
		}
	}
	shape, isCoded := broadcast.ChooseShape(
		len(proposal), len(receivers), candidateCount, framingUplinkBytesPerSecond, broadcast.Redundancy{MaxFailureRate: framingFailureRate}, broadcast.Path{})
	if !isCoded {
		l.scheduleMessages(sendAt, receivers, proposal)
		return
	}
	// The other validators form a last group, whose only relay is this leader.
	groups := slices.Repeat([]byte{byte(shape.GroupCount)}, validatorCount)
	for index, receiver := range receivers {
		groups[receiver] = byte(index % shape.GroupCount)
	}
	relays := receivers[candidateCount-shape.CountRelays() : candidateCount]
	shards, err := broadcast.Encode(
		l.config.Network, l.config.Signer, broadcast.Key{Era: l.getDAG().Start.Era, Round: round, Leader: self},
		proposal, shape.DataShards, shape.TotalShards,
		slices.Concat(relays, slices.Repeat([]chain.ValidatorIndex{self}, shape.TotalShards)),
		wire.KindShard, slices.Repeat(groups, shape.TotalShards)...)
	if err != nil {
		panic(err)
	}
	l.scheduleMessages(sendAt, relays, shards...)
}

// scheduleMessages assigns messages to receivers in rotation.
func (l framingLeader) scheduleMessages(sendAt time.Duration, receivers []chain.ValidatorIndex, messages ...[]byte) {
	for index, receiver := range receivers {
		l.delayed = append(l.delayed, delayedMessage{sendAt, transport.PeerID(receiver), messages[index%len(messages)]})
	}
}
