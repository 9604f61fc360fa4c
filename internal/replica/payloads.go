package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

const (
	// maxOffers limits the payloads that came with proposals and were not needed yet.
	maxOffers = 16
	// maxOffersPerLeader keeps one leader from evicting the payloads of others.
	maxOffersPerLeader = 3
	// These limit the payloads of executed blocks that are served from memory.
	maxRecentPayloads     = 8
	maxRecentPayloadBytes = 2 << 20
)

// payloadEntry is the state of the payload of one unexecuted block.
type payloadEntry struct {
	height chain.Height
	// header is nil until the core requests the block.
	header *chain.Block
	// encoded is set once the bytes are held, and payload once they are valid and logged.
	encoded []byte
	payload application.Payload
	// citation is set while encoded is to be joined from parts.
	citation *partCitation
	// isLogged is set if encoded was validated before a restart.
	isLogged, isInvalid bool
	// provenCommit is nil unless a proof in the replayed log shows that the signatures are valid.
	provenCommit *chain.Commit
	// jobCount is the number of queued jobs that read the payload.
	jobCount        int
	hasSignatureJob bool
	// requestAt is the earliest time of the first request.
	requestAt time.Duration
}

// releasablePayload is a payload whose memory the application can reuse. Only GetBytes works after Release.
type releasablePayload interface{ Release() }

type payloadOffer struct {
	leader  chain.ValidatorIndex
	round   chain.Round
	blockID chain.Hash
	// encoded follows the parts with partHashes.
	partHashes []chain.Hash
	encoded    []byte
}

type recentPayload struct {
	height  chain.Height
	blockID chain.Hash
	encoded []byte
}

type payloadState struct {
	// unstored holds the logged payloads of the executed blocks that the store lacks, until the era ends.
	unstored       map[chain.Hash][]byte
	entries        map[chain.Hash]*payloadEntry
	offers         []payloadOffer
	earlyProposals earlyProposals
	parts          partStore
	// recent descends by height.
	recent []recentPayload
	// missing lists the blocks whose payload the last tasks of the core have needed.
	missing []chain.Hash
	// missingParts lists the parts that those payloads lack.
	missingParts []chain.Hash
	// built is the payload of this node's proposal in builtRound, until it is logged.
	built      application.Payload
	builtRound chain.Round
	drain      drainState
}

// releasePayloads drops the payloads up to height, apart from the bytes of the latest.
func (r *Replica) releasePayloads(height chain.Height) {
	for id, entry := range r.payloads.entries {
		if entry.height > height {
			continue
		}
		if payload, isReleasable := entry.payload.(releasablePayload); isReleasable && entry.jobCount == 0 {
			payload.Release()
		}
		if len(entry.encoded) != 0 {
			r.payloads.recent = append(r.payloads.recent, recentPayload{entry.height, id, entry.encoded})
		}
		delete(r.payloads.entries, id)
	}
	slices.SortFunc(r.payloads.recent, func(a, b recentPayload) int {
		return cmp.Or(cmp.Compare(b.height, a.height), bytes.Compare(a.blockID[:], b.blockID[:]))
	})
	count, byteCount := 0, 0
	r.payloads.recent = slices.DeleteFunc(r.payloads.recent, func(recent recentPayload) bool {
		count, byteCount = count+1, byteCount+len(recent.encoded)
		return count > maxRecentPayloads || byteCount > maxRecentPayloadBytes
	})
}

// needsCheck reports whether the bytes are held but not validated yet.
func (e *payloadEntry) needsCheck() bool {
	return e.payload == nil && (e.encoded != nil || e.citation.isComplete())
}

// loadPayload validates and logs the payload of block on the replica's goroutine, if its bytes are
// held. It returns true if the payload is ready.
func (r *Replica) loadPayload(block *dag.Block) bool {
	entry := r.acquirePayload(block)
	if entry.needsCheck() {
		r.completeCheck(r.prepareCheck(entry)())
	}
	return entry.payload != nil
}

// acquirePayload returns the entry of block, and fetches its bytes unless they are held or invalid.
func (r *Replica) acquirePayload(block *dag.Block) *payloadEntry {
	entry := r.payloads.entries[block.ID]
	if entry == nil {
		entry = &payloadEntry{height: block.Height}
		r.payloads.entries[block.ID] = entry
		// The payload of the current round may still be in transit, but a leader gets it with the unit.
		// On sparse links each hop fetches it, so a wait per hop would lengthen the round, and so the next wait.
		if block.Header.Round >= r.core.GetRound() && !r.core.IsLeading() && !r.links.areSparse {
			entry.requestAt = r.now + r.estimator.GetEstimate()/2
		}
	}
	if entry.payload != nil || entry.isInvalid {
		return entry
	}
	entry.header = block.Header
	if built := r.payloads.built; built != nil && block.Header.Proposer == r.self && block.Header.MatchesPayload(built.GetBytes()) {
		r.payloads.built = nil
		r.storePayload(entry, built)
		return entry
	}
	if entry.encoded == nil && !r.takeOffer(entry) && !r.resolveParts(entry) {
		prefetched, isQueued := r.catchUp.FindPayload(block.Header)
		if !isQueued {
			r.requestPayload(block, entry)
		}
		if prefetched == nil {
			return entry
		}
		entry.encoded, r.subscription.streamNeededAt = prefetched, r.now
	}
	return entry
}

// takeOffer fills entry from the payloads that came with proposals. An empty payload needs no offer.
func (r *Replica) takeOffer(entry *payloadEntry) bool {
	if entry.header.MatchesPayload(nil) {
		entry.encoded = []byte{}
	}
	r.payloads.offers = slices.DeleteFunc(r.payloads.offers, func(offer payloadOffer) bool {
		if offer.blockID != entry.header.ID {
			return false
		}
		if len(offer.partHashes) != 0 {
			r.takeCitation(entry, offer)
		} else if entry.encoded == nil && entry.header.MatchesPayload(offer.encoded) {
			entry.encoded = offer.encoded
		}
		return true
	})
	if entry.encoded == nil {
		entry.encoded = r.payloads.earlyProposals.findPayload(entry.header)
	}
	return entry.encoded != nil
}

// isOfferAwaited reports whether the node may soon confirm the proposal of offer. Any validator can offer
// payloads for its turns in other rounds, so those are evicted first.
func (r *Replica) isOfferAwaited(offer payloadOffer) bool {
	round := r.core.GetRound()
	return offer.round >= round && offer.round <= round+maxRoundLead && r.core.ExpectsBroadcast(offer.round, offer.leader)
}

// detachPayload copies payload unless it is most of the message that it aliases, which a sender can pad to any size.
func detachPayload(payload []byte, messageSize int) []byte {
	if 4*len(payload) >= 3*messageSize {
		return payload
	}
	return slices.Clone(payload)
}

func (r *Replica) offerPayload(added payloadOffer, messageSize int) {
	if len(added.encoded)+len(added.partHashes) == 0 {
		return
	}
	oldest, ownCount := 0, 0
	for index, offer := range slices.Backward(r.payloads.offers) {
		if offer.leader == added.leader {
			ownCount++
			if ownCount == maxOffersPerLeader {
				oldest = index
			}
		}
	}
	if ownCount < maxOffersPerLeader && len(r.payloads.offers) == maxOffers {
		oldest = max(0, slices.IndexFunc(r.payloads.offers, func(offer payloadOffer) bool { return !r.isOfferAwaited(offer) }))
	}
	if ownCount == maxOffersPerLeader || len(r.payloads.offers) == maxOffers {
		r.payloads.offers = slices.Delete(r.payloads.offers, oldest, oldest+1)
	}
	added.encoded = detachPayload(added.encoded, messageSize)
	r.payloads.offers = append(r.payloads.offers, added)
}

// payloadCheck is the result of the function of prepareCheck.
type payloadCheck struct {
	entry   *payloadEntry
	isJoin  bool
	payload application.Payload
	err     error
}

// prepareCheck returns a function that reads nothing of the replica, so a job may call it.
func (r *Replica) prepareCheck(entry *payloadEntry) func() payloadCheck {
	if entry.encoded == nil {
		parts, header := entry.citation.copyParts(), entry.header
		return func() payloadCheck {
			payload, err := joinParts(r.config.Application, parts, header)
			return payloadCheck{entry, true, payload, err}
		}
	}
	check, encoded, rules := r.config.Application.ValidatePayload, entry.encoded, entry.header.Rules
	if entry.isLogged {
		check = r.config.Application.DecodePayload
	} else if rules >= chain.RulesVersion1 {
		check = r.config.Application.PrecheckPayload
	}
	return func() payloadCheck {
		payload, err := check(encoded)
		if err == nil && payload.GetMinRulesVersion() > rules {
			err = fmt.Errorf("%w payload: its encoding needs rules version %d, but the block has %d", chain.ErrInvalid, payload.GetMinRulesVersion(), rules)
		}
		return payloadCheck{entry, false, payload, err}
	}
}

func (r *Replica) completeCheck(check payloadCheck) {
	entry, err := check.entry, check.err
	switch {
	case entry.citation != nil && r.completeJoin(entry, err):
	case err == nil && entry.isLogged:
		entry.payload = check.payload
		if entry.provenCommit != nil {
			entry.payload.AdoptCommit(entry.provenCommit)
		}
	case err == nil:
		r.storePayload(entry, check.payload)
	case !entry.isLogged && isPayloadFault(err):
		entry.encoded, entry.isInvalid = nil, true
		r.penalizePeer(transport.PeerID(entry.header.Proposer), fmt.Errorf("payload of block %d: %w", entry.height, err))
	default:
		r.recordFailure(fmt.Errorf("check the payload of block %d: %w", entry.height, err))
	}
}

func (r *Replica) storePayload(entry *payloadEntry, payload application.Payload) {
	entry.payload, entry.encoded = payload, payload.GetBytes()
	if len(entry.encoded) != 0 {
		r.log.Append(encodePayloadPrefix(entry), entry.encoded)
	}
}
