package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/requester"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// A part is a payload that a leader broadcasts before its turn. Its proposal names the part by hash and
// carries only the remainder. A receiver joins the two, and treats the result like any other payload.
//
// Invariants:
//  1. Parts never affect validity. A join counts only if it yields the bytes that the block commits to,
//     and a failed one leaves the payload to be fetched.
//  2. The store has one part per sender and round, and maxStoredPartBytes in all.
//  3. Signatures are checked early only for the part of the leader that the node waits for.

const (
	// maxStoredPartBytes covers the parts of the near rounds at the default max_payload_bytes. Each counts as at least minStoredPartBytes.
	maxStoredPartBytes, minStoredPartBytes = 12 << 20, 32 << 10
	// retainedPartRounds is the age up to which a part is served.
	retainedPartRounds = 3
	// A missing part is requested partRequestPercent of the round estimate after its proposal.
	// The whole payload is requested too after wholeRequestPercent.
	partRequestPercent, wholeRequestPercent = 12, 100
)

type part struct {
	sender chain.ValidatorIndex
	round  chain.Round
	// key is computeRequestKey of hash.
	hash, key chain.Hash
	encoded   []byte
	// isChecked is set once the early check has begun. It sets payload if the part is valid.
	isChecked bool
	payload   application.Payload
}

func newPart(sender chain.ValidatorIndex, round chain.Round, encoded []byte) *part {
	hash := chain.HashPayload(encoded)
	return &part{sender: sender, round: round, hash: hash, key: computeRequestKey(hash), encoded: encoded}
}

// computeRequestKey returns what a request for a part has in place of a block id. A proposer
// can name any hash, but cannot make this the id of a block, which is a SHA-256 digest.
func computeRequestKey(hash chain.Hash) chain.Hash { return chain.HashPayload(hash[:]) }

// partStore ascends by round.
type partStore []*part

// addPart ignores a sender's second part for a round. Beyond maxStoredPartBytes, the latest rounds are
// dropped, because any validator leads some of those.
func (s *partStore) addPart(added *part) {
	if s.findSentPart(added.sender, added.round) != nil {
		return
	}
	*s = append(*s, added)
	slices.SortStableFunc(*s, func(a, b *part) int { return cmp.Compare(a.round, b.round) })
	byteCount := 0
	*s = slices.DeleteFunc(*s, func(stored *part) bool {
		byteCount += max(len(stored.encoded), minStoredPartBytes)
		return byteCount > maxStoredPartBytes
	})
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

// releaseParts lets the application reuse the decoded form of the parts before round. No job may read them.
func (s *partStore) releaseParts(round chain.Round) {
	for _, stored := range *s {
		if stored.round < round {
			releasePayload(stored.payload)
			stored.payload = nil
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
	r.payloads.parts.addPart(newPart(sender, message.Round, slices.Clone(message.Payload)))
}

// startPartCheck starts to decode and verify the part of the awaited leader, and reports whether that has completed.
func (r *Replica) startPartCheck() bool {
	leader, _ := r.core.FindLeader()
	checked := r.payloads.parts.findSentPart(leader, r.core.GetRound())
	if disseminatorCount > 1 {
		checked = r.payloads.parts.findMatch(func(stored *part) bool { return !stored.isChecked && r.isCitable(stored, r.core.GetRound()) })
	}
	if checked == nil || checked.isChecked || len(checked.encoded) > r.core.GetPayloadLimit() {
		return false
	}
	checked.isChecked = true
	var payload application.Payload
	var err error
	return r.queueJob(&r.stages.verify, StageValidatePayload, nil, func() { payload, err = r.config.Application.ValidatePayload(checked.encoded) }, func() {
		// The check of a block that names an invalid part decides what follows.
		if err == nil {
			checked.payload = payload
		} else if !isPayloadFault(err) {
			r.recordFailure(fmt.Errorf("check a part of round %d: %w", checked.round, err))
		}
	})
}

func isPayloadFault(err error) bool {
	return errors.Is(err, chain.ErrInvalid) || errors.Is(err, codec.ErrMalformed)
}

// partCitation is a proposer's statement of the parts of its payload.
type partCitation struct {
	hashes []chain.Hash
	// parts has nil for each that is missing.
	parts      []*part
	remainder  []byte
	receivedAt time.Duration
}

func (c *partCitation) isComplete() bool { return c != nil && !slices.Contains(c.parts, nil) }

// takeCitation accepts one citation at a time, and only from the block's proposer.
func (r *Replica) takeCitation(entry *payloadEntry, offer payloadOffer) {
	if entry.citation == nil && offer.leader == entry.header.Proposer && entry.header.Rules >= chain.RulesVersion2 {
		entry.citation = &partCitation{offer.partHashes, make([]*part, len(offer.partHashes)), offer.encoded, r.now}
		for _, hash := range offer.partHashes {
			r.streaming.citedParts[hash] = offer.round
		}
		entry.requestAt = r.now + r.estimator.GetEstimate()*wholeRequestPercent/100
		r.peers.Payloads.RemoveRequest(entry.header.ID)
	}
}

// resolveParts requests the cited parts of entry that are missing, and reports whether it has all.
func (r *Replica) resolveParts(entry *payloadEntry) bool {
	citation := entry.citation
	if citation == nil {
		return false
	}
	for index, hash := range citation.hashes {
		key := computeRequestKey(hash)
		citation.parts[index] = cmp.Or(citation.parts[index], r.payloads.parts.findPart(key))
		if citation.parts[index] == nil {
			r.payloads.missingParts = append(r.payloads.missingParts, key)
			r.peers.Payloads.AddRequest(key, citation.receivedAt+r.estimator.GetEstimate()*partRequestPercent/100)
		}
	}
	return citation.isComplete()
}

// handlePartResponse takes the response to a request that had the key of a part instead of a block id.
func (r *Replica) handlePartResponse(peer chain.ValidatorIndex, response *wire.PayloadResponse) {
	key, outcome := response.BlockID, requester.OutcomeEmpty
	if !r.peers.Payloads.IsAwaited(key, transport.PeerID(peer)) || !slices.Contains(r.payloads.missingParts, key) {
		return
	}
	switch fetched := newPart(peer, 0, response.Payload); {
	case len(response.Payload) == 0:
	case fetched.key != key:
		r.penalizePeer(transport.PeerID(peer), fmt.Errorf("%w: part does not match the request key %s", chain.ErrInvalid, key))
	default:
		outcome = requester.OutcomeComplete
		r.counters.PartsFetched++
		for _, entry := range r.payloads.entries {
			for index := 0; entry.citation != nil && index < len(entry.citation.hashes); index++ {
				if entry.citation.hashes[index] == fetched.hash {
					entry.citation.parts[index] = cmp.Or(entry.citation.parts[index], fetched)
				}
			}
		}
	}
	r.peers.Payloads.RecordResponse(r.now, key, transport.PeerID(peer), outcome)
}

// copyParts returns the parts of a complete citation, and then its remainder.
func (c *partCitation) copyParts() (parts []part) {
	for _, cited := range c.parts {
		parts = append(parts, *cited)
	}
	return append(parts, part{encoded: c.remainder})
}

// joinParts returns the payload of block. It changes nothing, so a job may call it.
func joinParts(executor application.Executor, parts []part, block *chain.Block) (application.Payload, error) {
	byteCount := 0
	for _, cited := range parts {
		byteCount += len(cited.encoded) - application.MaxJoinOverhead
	}
	if byteCount > int(block.PayloadSize) {
		return nil, fmt.Errorf("%w: the parts exceed the payload's %d bytes", chain.ErrInvalid, block.PayloadSize)
	}
	payloads := make([]application.Payload, len(parts))
	for index, cited := range parts {
		var err error
		if payloads[index] = cited.payload; cited.payload == nil {
			if payloads[index], err = executor.PrecheckPayload(cited.encoded); err != nil {
				return nil, err
			}
		}
	}
	joined, err := executor.JoinPayloads(payloads...)
	for index, cited := range parts {
		if cited.payload == nil {
			releasePayload(payloads[index])
		}
	}
	if err == nil && !block.MatchesPayload(joined.GetBytes()) {
		return nil, fmt.Errorf("%w: the parts do not yield the payload", chain.ErrInvalid)
	}
	return joined, err
}

// completeJoin ends the citation of entry after a check with the result err. It returns true if the
// citation was wrong, which says nothing of the payload.
func (r *Replica) completeJoin(entry *payloadEntry, err error) (isWrong bool) {
	wasJoined, partCount := entry.encoded == nil, len(entry.citation.parts)
	entry.citation = nil
	switch {
	case !wasJoined:
	case err == nil:
		r.counters.PartsJoined += uint64(partCount)
	case isPayloadFault(err):
		r.penalizePeer(transport.PeerID(entry.header.Proposer), fmt.Errorf("parts of block %d: %w", entry.height, err))
		return true
	}
	return false
}
