package replica

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// startupQueryInterval is the time between repeats of the query to peers that have not answered.
const startupQueryInterval = time.Second

// At every start a validator asks its peers for its own highest header:
//  1. An answer counts once a checkpoint proves the era that it claims.
//  2. With a quorum of answers, itself included, the start-up is complete.
//  3. If the signing state is lost, or an answer has a header that the log lacks,
//     the validator durably refuses to sign in the highest proven era and the next. A
//     quorum has not left that era, so it cannot have signed in a later one.
//  4. The node answers no client until it has reached the final height that the answers claim.
type startupState struct {
	isStarted bool
	startedAt time.Duration
	nonce     uint64
	queryAt   time.Duration
	// answers holds each peer's answer, or nil.
	answers []*startupAnswer
	// unknownHeader is the own header of the highest era that the log lacks, or nil.
	unknownHeader *chain.Header
	// startupHeight is the result of findClaimedHeight when the start-up was complete.
	startupHeight chain.Height
}

type startupAnswer struct {
	era         chain.Era
	finalHeight chain.Height
}

func (r *Replica) beginStartup() {
	r.isStarted, r.startedAt, r.nonce, r.queryAt = !r.isValidator, r.now, r.random.Uint64(), r.now
	r.answers = make([]*startupAnswer, r.validators.Len())
	if r.isValidator {
		r.answers[r.self] = &startupAnswer{}
	}
}

func (r *Replica) queryPeer(peer chain.ValidatorIndex) {
	if !r.isStarted && r.answers[peer] == nil {
		r.sendMessage(peer, r.getStoreEra(), &wire.StartupQuery{Nonce: r.nonce})
	}
}

// getHighestHeader returns the highest header of validator that this node has accepted, or nil.
func (r *Replica) getHighestHeader(validator chain.ValidatorIndex) *chain.Header {
	if r.core != nil {
		if latest := r.core.GetDAG().GetLatest(validator); latest != nil {
			return &latest.Header
		}
	}
	return r.highestHeaders[validator]
}

// answerStartupQuery answers at once, also during this node's own start-up, unless its records are lost.
func (r *Replica) answerStartupQuery(peer chain.ValidatorIndex, query *wire.StartupQuery) {
	if r.log != nil {
		r.serveRequest(peer, func() wire.Message {
			return &wire.StartupAnswer{Nonce: query.Nonce, FinalHeight: r.getDurableHeight(chain.NetworkThreshold), Header: r.getHighestHeader(peer)}
		})
	}
}

func (r *Replica) handleStartupAnswer(peer chain.ValidatorIndex, era chain.Era, answer *wire.StartupAnswer) {
	if r.isStarted || answer.Nonce != r.nonce || r.answers[peer] != nil {
		return
	}
	if header := answer.Header; header != nil && r.isUnknownOwnHeader(header) {
		if header.Creator != r.self || !r.config.Verifier.VerifyAll([]chain.SignatureCheck{header.GetSignatureCheck(r.validators)}) {
			r.penalizePeer(transport.PeerID(peer), fmt.Errorf("%w: start-up answer has a header that this validator did not sign", chain.ErrInvalid))
			return
		}
		r.unknownHeader = header
	}
	r.answers[peer] = &startupAnswer{era, answer.FinalHeight}
	r.notePeerEra(peer, era)
}

// isUnknownOwnHeader reports whether header, if it is authentic, shows a rollback that is not handled yet.
func (r *Replica) isUnknownOwnHeader(header *chain.Header) bool {
	era := header.Body.Era
	if era < r.firstEra || (r.unknownHeader != nil && era <= r.unknownHeader.Body.Era) {
		return false
	}
	if r.core != nil && era == r.era {
		return r.core.GetDAG().FindUnit(r.self, header.Sequence, header.ID) == nil
	}
	mark := r.getHighestHeader(r.self)
	return mark == nil || era > mark.Body.Era || (era == mark.Body.Era && header.Sequence > mark.Sequence)
}

func (r *Replica) sumAnsweredWeight() (weight chain.Weight) {
	provenEra := r.getProvenEra()
	for index, answer := range r.answers {
		if answer != nil && answer.era <= provenEra {
			weight += r.validators.Weights[index]
		}
	}
	return weight
}

// findClaimedHeight returns the highest final height that more than a third of the weight claims, and so an honest validator.
func (r *Replica) findClaimedHeight() (height chain.Height) {
	for _, candidate := range r.answers {
		if candidate == nil || candidate.finalHeight <= height {
			continue
		}
		var weight chain.Weight
		for index, answer := range r.answers {
			if answer != nil && answer.finalHeight >= candidate.finalHeight {
				weight += r.validators.Weights[index]
			}
		}
		if r.validators.ExceedsOneThird(weight) {
			height = candidate.finalHeight
		}
	}
	return height
}

func (r *Replica) advanceStartup() {
	if r.isStarted {
		return
	}
	if r.validators.IsQuorum(r.sumAnsweredWeight()) {
		r.finishStartup()
		return
	}
	if r.hasReached(r.queryAt) {
		for index, answer := range r.answers {
			if peer := chain.ValidatorIndex(index); answer != nil {
				r.notePeerEra(peer, answer.era)
			} else if r.isConnected(peer) {
				r.queryPeer(peer)
			}
		}
		r.queryAt = r.now + startupQueryInterval
		r.hasReached(r.queryAt)
	}
}

func (r *Replica) finishStartup() {
	r.startupHeight = r.findClaimedHeight()
	r.isStarted, r.answers = true, nil
	if r.log != nil && r.unknownHeader == nil {
		return
	}
	era := r.getProvenEra()
	if r.unknownHeader != nil {
		era = max(era, r.unknownHeader.Body.Era)
	}
	r.firstEra = max(r.firstEra, era+2)
	r.config.Logger.Warn("signing state is missing or older than a unit that peers hold", "first_era", r.firstEra)
	if r.log == nil {
		r.checkpoint = r.config.Store.GetLatestCheckpoint()
		r.rewriteLog()
		r.createCore(nil)
		return
	}
	r.log.Append(binary.BigEndian.AppendUint64([]byte{recordFirstEra}, uint64(r.firstEra)))
	r.syncLog()
	r.core.StopSigning()
}
