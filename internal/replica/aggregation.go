package replica

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/aggregation"
)

const (
	// aggregationGroupSize is the number of validators that share an aggregator.
	aggregationGroupSize = 36
	// minAggregationGroups is the number of groups below which the extra messages cost more than the collector saves.
	minAggregationGroups = 12
	// aggregationLayers is the number of aggregators of each validator. Each layer groups the validators differently.
	aggregationLayers = 2
	// maxAggregatorDraws limits the search for an aggregator that is on time.
	maxAggregatorDraws = 8
	// directAfterTimeout is the time for which a timeout makes the validator send directly.
	directAfterTimeout = 400 * time.Millisecond
)

// aggregationState belongs to the sending of units through aggregators (journal/decisions/aggregation.md).
type aggregationState struct {
	sealer     *aggregation.Sealer
	aggregator *aggregation.Aggregator
	// lastAggregated is the last message that took aggregators, until a timeout repeats it.
	lastAggregated consensus.Send
	directUntil    time.Duration
}

func newAggregationState(config *Config, self chain.ValidatorIndex) aggregationState {
	validators := config.Network.Validators
	return aggregationState{
		sealer:     aggregation.NewSealer(validators, self, config.Connections.GetConnectionKey),
		aggregator: aggregation.NewAggregator(validators, aggregationGroupSize),
	}
}

// sendCoreMessages sends the messages of output. hasForwarded says that the collector gets a packet anyway.
func (r *Replica) sendCoreMessages(output *consensus.Output, hasForwarded bool) {
	if output.LeaderTimeoutCount > 0 {
		r.aggregation.directUntil = r.now + directAfterTimeout
		if r.aggregation.lastAggregated.Message != nil {
			r.sendEncoded(r.aggregation.lastAggregated.Peer, r.aggregation.lastAggregated.Message)
			r.aggregation.lastAggregated.Message = nil
		}
	}
	if output.MustSync {
		r.aggregation.lastAggregated.Message = nil
	}
	for _, send := range output.Sends {
		// On a narrow uplink, each copy would delay all later messages, and so cause further timeouts.
		if send.IsRepeat && r.config.Transport.GetUnsentBytes(transport.PeerID(send.Peer)) >= len(send.Message) {
			continue
		}
		r.announceDistances(send.Peer)
		if isNewUnit := output.MustSync && send.Message[0] == wire.KindUnits; !isNewUnit {
			r.sendEncoded(send.Peer, send.Message)
		} else if r.recordOwnUnit(); hasForwarded || !r.sendThroughAggregators(send) {
			r.sendRoundMessage(send.Message, send.Peer)
		}
	}
}

// sendThroughAggregators returns false if send must go directly.
func (r *Replica) sendThroughAggregators(send consensus.Send) bool {
	groupCount := r.validators.Len() / aggregationGroupSize
	if groupCount < minAggregationGroups || r.now < r.aggregation.directUntil ||
		r.distances.topology[r.self] != nil || !r.hasQuorumMargin() {
		return false
	}
	sealed := r.aggregation.sealer.SealMessage(send.Peer, send.Message)
	if sealed == nil {
		return false
	}
	for layer := range aggregationLayers {
		group := (int(r.self) + layer*(int(r.self)/groupCount)) % groupCount
		aggregator, found := r.drawAggregator(send.Peer, layer*groupCount+group)
		if !found {
			return false
		}
		if aggregator == r.self {
			r.handleAggregationMessage(r.self, sealed)
		} else {
			r.sendRoundMessage(sealed, aggregator)
		}
	}
	r.aggregation.lastAggregated = send
	return true
}

// drawAggregator gives the validators that follow one proposal the same result. No leader chooses it.
func (r *Replica) drawAggregator(collector chain.ValidatorIndex, group int) (chain.ValidatorIndex, bool) {
	seed := binary.BigEndian.Uint64(r.config.Network.ChainID[:]) + uint64(r.era)
	random := rand.New(rand.NewPCG(seed, uint64(r.core.GetRound())<<32|uint64(group)))
	for range maxAggregatorDraws {
		candidate := chain.ValidatorIndex(random.IntN(r.validators.Len()))
		if candidate != collector && r.core.IsRelayCandidate(candidate) && (candidate == r.self || r.isSubscribed(candidate)) {
			return candidate, true
		}
	}
	return 0, false
}

// hasQuorumMargin reports whether a quorum remains without a sixth of the active weight.
func (r *Replica) hasQuorumMargin() bool {
	return r.validators.IsQuorum(r.core.GetStatus().ActiveWeight * 5 / 6)
}

func (r *Replica) handleAggregationMessage(peer chain.ValidatorIndex, encoded []byte) {
	if r.validators.Len() < minAggregationGroups*aggregationGroupSize {
		return
	}
	var err error
	if encoded[0] == aggregation.KindSealed {
		err = r.aggregation.aggregator.AddMessage(r.now, peer, encoded)
	} else {
		err = r.aggregation.sealer.OpenAggregate(encoded, func(origin chain.ValidatorIndex, message []byte) {
			if message[0] == wire.KindUnits {
				r.counters.AggregatedMessages++
				r.handleValidatorMessage(origin, message)
			}
		})
	}
	if err != nil {
		r.penalizePeer(transport.PeerID(peer), err)
	}
}
