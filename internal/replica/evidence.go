package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/peer/requester"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/catchup"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

const (
	// kindBanRequest is followed by the index of a banned validator. kindBanResponse
	// repeats that index, and adds the evidence if the sender holds it.
	kindBanRequest  = transport.FirstOptionalKind + 1
	kindBanResponse = transport.FirstOptionalKind + 2
)

// A node that follows certified blocks gets no evidence from a core. It takes the evidence in
// the blocks that it executes, and requests that for the bans in the blocks that it has skipped.
type followerEvidenceState struct {
	// scannedHeight is the highest block whose evidence was taken.
	scannedHeight chain.Height
	// scannedEra is the last era whose bans were compared with the evidence.
	scannedEra chain.Era
	requests   *requester.Requester[chain.ValidatorIndex]
}

func (r *Replica) newBanRequester() *requester.Requester[chain.ValidatorIndex] {
	return requester.New[chain.ValidatorIndex](requester.Config{
		Weights: catchup.SelectPeerWeights(r.validators, r.config.HasUpstreams), IsUsable: r.config.Transport.IsConnected, Random: r.random,
		MaxInFlight: 16, MaxInFlightPerPeer: 2, MinTimeout: time.Second, MaxTimeout: 4 * time.Second,
	})
}

// findEvidence returns the record against validator, or nil.
func (r *Replica) findEvidence(validator chain.ValidatorIndex) *chain.Evidence {
	index := slices.IndexFunc(r.evidence, func(held *chain.Evidence) bool { return held.GetValidator() == validator })
	if index < 0 {
		return nil
	}
	return r.evidence[index]
}

// isNewAndAuthentic checks evidence from a block, a log or a retired core, which may have been verified in another epoch.
func (r *Replica) isNewAndAuthentic(evidence *chain.Evidence) bool {
	return r.findEvidence(evidence.GetValidator()) == nil && evidence.AppliesIn(r.config.Network) && evidence.Verify(r.config.Network, r.config.Verifier) == nil
}

// bindLoggedEvidence keeps the authentic records of the replayed log. Those against former keys go to retiredEvidence.
func (r *Replica) bindLoggedEvidence() {
	logged := r.evidence
	r.evidence = nil
	for _, evidence := range logged {
		if r.isNewAndAuthentic(evidence) {
			r.evidence = append(r.evidence, evidence.BindSigner(r.config.Network))
		} else {
			r.retireEvidence(evidence)
		}
	}
}

// retireEvidence keeps the first authentic record against a key that has left the set. It bans nobody, and no peer gets it.
// A record whose era has become that of another key is dropped, since no client could verify it.
func (r *Replica) retireEvidence(evidence *chain.Evidence) {
	network := r.config.Network
	key := *evidence.GetKey(network)
	isHeld := slices.ContainsFunc(r.retiredEvidence, func(held *chain.Evidence) bool { return *held.GetKey(network) == key })
	if !isHeld && !evidence.AppliesIn(network) && membership.GetState(network).IsRetired(key) && evidence.Verify(network, r.config.Verifier) == nil {
		r.retiredEvidence = append(r.retiredEvidence, evidence)
	}
}

// ListRetiredEvidence returns one record for each equivocator whose key the chain has retired. The caller must not modify the result.
func (r *Replica) ListRetiredEvidence() []*chain.Evidence { return r.retiredEvidence }

// removeFalseBan removes a logged record that accuses the log's own key, but that another key has signed. Release 0.5.0 logged those.
// The core of the log needs any other record for the replay of its units.
func (r *Replica) removeFalseBan() {
	network := r.config.Network.FindByEra(getEraAfter(r.checkpoint))
	r.evidence = slices.DeleteFunc(r.evidence, func(evidence *chain.Evidence) bool {
		return *evidence.GetKey(network) == r.loggedKey && evidence.Verify(network, r.config.Verifier) != nil
	})
}

// addEvidence takes evidence that is verified in the current epoch. It reports whether that is the first against its validator, and holds it only then.
func (r *Replica) addEvidence(evidence *chain.Evidence) bool {
	isNew := r.findEvidence(evidence.GetValidator()) == nil
	if isNew {
		r.evidence = append(r.evidence, evidence.BindSigner(r.config.Network))
		r.config.Logger.Warn("recorded an equivocation", "validator", evidence.GetValidator(), "era", evidence.GetEra())
	}
	return isNew
}

// logEvidence durably adds evidence, unless its key has left the set.
func (r *Replica) logEvidence(evidence *chain.Evidence) {
	if r.err == nil && r.isNewAndAuthentic(evidence) && r.addEvidence(evidence) {
		r.log.Append(evidence.Append([]byte{recordEvidence}))
		r.syncLog()
	}
}

// collectEvidence takes the evidence of the blocks up to height. The log must exist.
func (r *Replica) collectEvidence(height chain.Height) {
	store := r.config.Store
	if checkpoint := store.GetLatestCheckpoint(); r.bans.scannedEra < getEraAfter(checkpoint) {
		r.bans.scannedEra, r.bans.scannedHeight = getEraAfter(checkpoint), max(r.bans.scannedHeight, checkpoint.Block.Height)
		for index, standing := range r.getStandings() {
			if validator := chain.ValidatorIndex(index); standing.Banned && !r.validators.IsVacant(validator) && r.findEvidence(validator) == nil {
				r.bans.requests.AddRequest(validator, r.now)
			}
		}
	}
	for ; r.bans.scannedHeight < height; r.bans.scannedHeight++ {
		record, err := store.ReadRecord(r.bans.scannedHeight + 1)
		if errors.Is(err, blockstore.ErrPruned) {
			continue
		} else if err != nil {
			r.recordFailure(fmt.Errorf("read block %d: %w", r.bans.scannedHeight+1, err))
			return
		}
		for _, evidence := range record.Block.Evidence {
			r.logEvidence(evidence)
		}
	}
}

func encodeBanMessage(kind byte, validator chain.ValidatorIndex) []byte {
	return binary.BigEndian.AppendUint16([]byte{kind}, uint16(validator))
}

func decodeBanMessage(network *chain.Network, encoded []byte) (chain.ValidatorIndex, *chain.Evidence, error) {
	reader := codec.NewReader(encoded)
	kind, validator := reader.ReadUint8(), chain.ValidatorIndex(reader.ReadUint16())
	var evidence *chain.Evidence
	if kind == kindBanResponse && reader.Len() != 0 {
		evidence = chain.ReadEvidence(reader, network)
		if reader.Err() == nil && evidence.GetValidator() != validator {
			reader.Failf("evidence is against validator %d, expected %d", evidence.GetValidator(), validator)
		}
	}
	return validator, evidence, reader.Finish()
}

func (r *Replica) sendBanRequests() {
	if r.bans.requests.CountRequests() == 0 {
		return
	}
	r.bans.requests.RemoveRequests(func(validator chain.ValidatorIndex) bool { return r.findEvidence(validator) != nil })
	due, deadline := r.bans.requests.TakeDueRequests(r.now, nil)
	r.deadline = min(r.deadline, deadline)
	for _, request := range due {
		r.config.Transport.Send(request.Peer, transport.LaneLive, encodeBanMessage(kindBanRequest, request.Key))
	}
}

func (r *Replica) handleBanMessage(peer transport.PeerID, encoded []byte) {
	validator, evidence, err := decodeBanMessage(r.config.Network, encoded)
	switch {
	case err != nil:
	case encoded[0] == kindBanRequest:
		// A refused request is repeated to another peer after its timeout.
		r.scheduler.EnqueueResponse(r.now, peer, scheduler.ClassControl, func(int) ([]byte, int) {
			response := encodeBanMessage(kindBanResponse, validator)
			if held := r.findEvidence(validator); held != nil {
				response = held.Append(response)
			}
			return response, 0
		})
	case !r.bans.requests.IsAwaited(validator, peer):
	case evidence == nil:
		r.bans.requests.RecordResponse(r.now, validator, peer, requester.OutcomeEmpty)
	default:
		err = evidence.Verify(r.config.Network, r.config.Verifier)
		if err == nil {
			r.bans.requests.RecordResponse(r.now, validator, peer, requester.OutcomeComplete)
			r.logEvidence(evidence)
		}
	}
	if err != nil {
		r.penalizePeer(peer, fmt.Errorf("ban message: %w", err))
	}
}
