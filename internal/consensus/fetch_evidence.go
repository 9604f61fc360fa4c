package consensus

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/requester"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// claimLifetime is the time for which evidence is requested after a peer has claimed to hold it.
// A peer that needs this node to hold it repeats its claim sooner.
const claimLifetime = 4 * maxRequestBackoff

// findEvidence returns the verified evidence against validator, recorded or not, or nil.
func (c *Core) findEvidence(validator chain.ValidatorIndex) *chain.Evidence {
	if equivocator := c.forks.GetEquivocator(validator); equivocator != nil {
		return equivocator.Evidence
	}
	if unrecorded := c.unrecorded[validator]; unrecorded != nil {
		return unrecorded.evidence
	}
	return nil
}

// noteEvidenceClaim requests the evidence against accused, which holder claims to hold, unless this node holds it.
func (c *Core) noteEvidenceClaim(holder, accused chain.ValidatorIndex) {
	if c.findEvidence(accused) != nil {
		return
	}
	if c.peers[accused].accusedUntil == 0 {
		c.accusedList = append(c.accusedList, accused)
	}
	c.peers[accused].accusedUntil = c.now + claimLifetime
	c.peers[holder].claimsEvidenceUntil = c.now + claimLifetime
}

// requestBanEvidence requests the evidence of the blocks that this node has skipped.
func (c *Core) requestBanEvidence() {
	for index, standing := range c.config.Start.Standings {
		if standing.Banned {
			c.noteEvidenceClaim(c.config.Self, chain.ValidatorIndex(index))
		}
	}
}

func (c *Core) advanceEvidenceFetch() {
	remaining := c.accusedList[:0]
	for _, accused := range c.accusedList {
		if c.now < c.peers[accused].accusedUntil && c.findEvidence(accused) == nil {
			remaining = append(remaining, accused)
		} else {
			c.peers[accused].accusedUntil = 0
		}
	}
	c.accusedList = remaining
	evidence := c.config.Peers.evidence
	if len(remaining) == 0 {
		evidence.RemoveRequest(singleKey{})
		return
	}
	evidence.AddRequest(singleKey{}, c.now)
	due, deadline := evidence.TakeDueRequests(c.now, func(_ singleKey, peer transport.PeerID) requester.Rank {
		return c.rankPeer(chain.ValidatorIndex(peer), c.now < c.peers[peer].claimsEvidenceUntil)
	})
	c.output.Deadline = min(c.output.Deadline, deadline)
	for _, request := range due {
		message := &wire.EvidenceRequest{IsHeld: make([]bool, c.validators.Len())}
		for index := range message.IsHeld {
			message.IsHeld[index] = c.findEvidence(chain.ValidatorIndex(index)) != nil
		}
		c.sendMessage(chain.ValidatorIndex(request.Peer), c.encodeMessage(message))
	}
}

func (c *Core) receiveEvidenceResponse(peer chain.ValidatorIndex, response *wire.EvidenceResponse) {
	outcome := requester.OutcomeEmpty
	for _, evidence := range response.Records {
		if c.findEvidence(evidence.GetValidator()) == nil {
			outcome = requester.OutcomePartial
			c.addUnrecordedEvidence(evidence)
		}
	}
	c.config.Peers.evidence.RecordResponse(c.now, singleKey{}, transport.PeerID(peer), outcome)
}

// buildEvidenceResponse starts at the index of peer, so that peers get different parts and can complete each other.
func (c *Core) buildEvidenceResponse(peer chain.ValidatorIndex, maxBytes int) []byte {
	request := c.peers[peer].evidenceRequest
	if request == nil {
		return nil
	}
	c.peers[peer].evidenceRequest = nil
	var records []*chain.Evidence
	for offset := range request.IsHeld {
		validator := chain.ValidatorIndex((int(peer) + offset) % len(request.IsHeld))
		if evidence := c.findEvidence(validator); evidence != nil && !request.IsHeld[validator] {
			records = append(records, evidence)
		}
	}
	records = records[:min(len(records), maxBytes/chain.MinEvidenceSize)]
	return c.encodeMessage(&wire.EvidenceResponse{Records: records})
}
