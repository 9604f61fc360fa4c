package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// A part is a payload that a disseminator broadcasts ahead of a round. A proposal names parts by hash and
// carries only a remainder. A receiver joins them, and treats the result like any other payload.
//
// Invariants:
//  1. Parts never affect validity. A join counts only if it yields the bytes that the block commits to,
//     and a failed one leaves the payload to be fetched.
//  2. The store has one part per sender and round, and maxStoredPartBytes in all.
//  3. Signatures are checked early only for the parts that the next two proposals may cite.

const (
	// maxStoredPartBytes covers the largest honest parts of the rounds that are in use. Each counts as at least minStoredPartBytes.
	maxStoredPartBytes, minStoredPartBytes = 12 << 20, 32 << 10
	// retainedPartRounds is the age up to which a part is served.
	retainedPartRounds = lateCitationRounds + 2
)

type part struct {
	sender chain.ValidatorIndex
	round  chain.Round
	// key is computeRequestKey of hash.
	hash, key chain.Hash
	encoded   []byte
	// isOversized is set if the part far exceeded the limit on an own one when it arrived.
	isOversized bool
	// isChecked is set once the early check has begun, and hasJob until it has ended. It sets payload if the part is valid.
	isChecked, hasJob bool
	payload           application.Payload
	// citedRound is that of the last proposal that has cited it, or 0. holders have sent a receipt.
	citedRound chain.Round
	holders    []chain.ValidatorIndex
}

func newPart(sender chain.ValidatorIndex, round chain.Round, encoded []byte) *part {
	hash := chain.HashPayload(encoded)
	return &part{sender: sender, round: round, hash: hash, key: computeRequestKey(hash), encoded: encoded}
}

// computeRequestKey returns what a request for a part has in place of a block id. A proposer
// can name any hash, but cannot make this the id of a block, which is a SHA-256 digest.
func computeRequestKey(hash chain.Hash) chain.Hash { return chain.HashPayload(hash[:]) }

type partStore []*part

// addPart ignores a sender's second part for a round. Beyond maxStoredPartBytes it drops the parts before
// round, and then those of the latest rounds, because any validator leads some of those.
func (s *partStore) addPart(added *part, round chain.Round) {
	if s.findSentPart(added.sender, added.round) != nil {
		return
	}
	*s = append(*s, added)
	// The difference wraps around for an earlier round.
	slices.SortStableFunc(*s, func(a, b *part) int { return cmp.Compare(a.round-round, b.round-round) })
	byteCount := 0
	*s = slices.DeleteFunc(*s, func(stored *part) bool {
		byteCount += max(len(stored.encoded), minStoredPartBytes)
		return byteCount > maxStoredPartBytes
	})
}

func (s *partStore) sortByRound() []*part {
	return slices.SortedStableFunc(slices.Values(*s), func(a, b *part) int { return cmp.Compare(a.round, b.round) })
}

func (s *partStore) findMatch(matches func(*part) bool) *part {
	if index := slices.IndexFunc(*s, matches); index >= 0 {
		return (*s)[index]
	}
	return nil
}

func (s *partStore) findPart(key chain.Hash) *part {
	return s.findMatch(func(stored *part) bool { return stored.key == key })
}

func (s *partStore) findSentPart(sender chain.ValidatorIndex, round chain.Round) *part {
	return s.findMatch(func(stored *part) bool { return stored.sender == sender && stored.round == round })
}

// pruneParts drops the parts that a node in round no longer serves.
func (s *partStore) pruneParts(round chain.Round) {
	*s = slices.DeleteFunc(*s, func(stored *part) bool { return stored.round+retainedPartRounds < round })
}

// releaseParts lets the application reuse the decoded form of the parts before round. No join may read them.
func (s *partStore) releaseParts(round chain.Round) {
	for _, stored := range *s {
		if stored.round < round && !stored.hasJob {
			releasePayload(stored.payload)
			stored.isChecked, stored.payload = true, nil
		}
	}
}

func releasePayload(payload application.Payload) {
	if payload, isReleasable := payload.(releasablePayload); isReleasable {
		payload.Release()
	}
}

func (r *Replica) handlePart(sender chain.ValidatorIndex, message *wire.Part) {
	if len(message.Payload) == 0 || r.payloads.parts.findSentPart(sender, message.Round) != nil || !r.expectsPart(message.Round, sender) {
		return
	}
	// The payload aliases shards that its sender can pad.
	added := newPart(sender, message.Round, slices.Clone(message.Payload))
	added.isOversized = len(added.encoded) > foreignPartFactor*r.getPartLimit()
	r.payloads.parts.addPart(added, r.getOldestCitableRound())
}

// findUncheckedPart returns a part that one of the next two proposals may cite and whose check can start, or nil.
func (r *Replica) findUncheckedPart() *part {
	if len(r.payloads.parts) == 0 || len(r.stages.parts.jobs) == maxPartJobs || r.core.GetPayloadLimit() == 0 {
		return nil
	}
	// An inline check for the later round would delay the own proposal.
	round, includesNextRound := r.core.GetRound(), r.stages.areConcurrent || !r.core.IsCollecting()
	return r.payloads.parts.findMatch(func(stored *part) bool {
		return !stored.isChecked && stored.citedRound == 0 && (r.isCitable(stored, round) || (includesNextRound && r.isCitable(stored, round+1)))
	})
}

// startPartCheck starts to decode and verify the part of findUncheckedPart, and reports whether that has completed.
func (r *Replica) startPartCheck() bool {
	checked := r.findUncheckedPart()
	if checked == nil {
		return false
	}
	checked.isChecked, checked.hasJob = true, true
	var payload application.Payload
	var err error
	return r.queueJob(&r.stages.parts, StageValidatePayload, nil, func() { payload, err = r.config.Application.ValidatePart(checked.encoded) }, func() {
		checked.hasJob = false
		r.completePartCheck(checked, payload, err)
	})
}

// queuePartChecks keeps the other processors busy while the replica's goroutine builds or waits for the disk.
func (r *Replica) queuePartChecks() {
	for r.stages.areConcurrent && r.findUncheckedPart() != nil {
		r.startPartCheck()
	}
}

// hasLatePartCheck reports whether the proposal of round waits for the check of an earlier round's part, which would
// otherwise expire while the checks are the bottleneck. It leaves a part of its own round to the next proposal.
func (r *Replica) hasLatePartCheck(round chain.Round) bool {
	return r.payloads.parts.findMatch(func(stored *part) bool { return stored.hasJob && stored.round < round && r.isCitable(stored, round) }) != nil
}

// completePartCheck leaves an invalid part without a payload. The check of a block that cites it decides what follows.
func (r *Replica) completePartCheck(checked *part, payload application.Payload, err error) {
	if err == nil {
		checked.payload = payload
	} else if !isPayloadFault(err) {
		r.recordFailure(fmt.Errorf("check a part of round %d: %w", checked.round, err))
	}
}

func isPayloadFault(err error) bool {
	return errors.Is(err, chain.ErrInvalid) || errors.Is(err, codec.ErrMalformed)
}
