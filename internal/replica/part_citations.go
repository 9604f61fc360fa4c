package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/requester"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// A missing part is requested partRequestPercent of the round estimate after its proposal.
// The whole payload is requested too after wholeRequestPercent.
const partRequestPercent, wholeRequestPercent = 12, 100

// partCitation is a proposer's statement of the parts of its payload.
type partCitation struct {
	hashes []chain.Hash
	// parts has nil for each that is missing.
	parts      []*part
	remainder  []byte
	receivedAt time.Duration
}

func (c *partCitation) isComplete() bool { return c != nil && !slices.Contains(c.parts, nil) }

// hasPartJob reports whether a join of the complete citation would repeat the work of a queued job.
func (c *partCitation) hasPartJob() bool {
	return slices.ContainsFunc(c.parts, func(cited *part) bool { return cited.hasJob })
}

// takeCitation accepts one citation at a time, and only from the block's proposer.
func (r *Replica) takeCitation(entry *payloadEntry, offer payloadOffer) {
	if entry.citation == nil && offer.leader == entry.header.Proposer && entry.header.Rules >= chain.RulesVersion2 {
		entry.citation = &partCitation{offer.partHashes, make([]*part, len(offer.partHashes)), offer.encoded, r.now}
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
		if stored := r.payloads.parts.findPart(key); stored != nil {
			stored.citedRound = entry.header.Round
		} else if citation.parts[index] == nil {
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
