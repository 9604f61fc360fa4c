package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// kindCertificateRequest is followed by the sender's certified height at each threshold.
	// kindCertificateResponse is followed by a certificate. A validator that has no heavier one does not respond.
	kindCertificateRequest  = transport.FirstOptionalKind + 24
	kindCertificateResponse = transport.FirstOptionalKind + 25
	// These are the times between two requests of an observer, and of a validator whose link is too narrow to vote.
	observerCertificateInterval, followerCertificateInterval = 500 * time.Millisecond, 5 * time.Second
	// minFollowerCertificateLag is the lag of the highest threshold, in blocks, from which that validator sends requests.
	minFollowerCertificateLag = 256
	// missedCertificateTimeout allows a returned validator one request for each threshold above the network's.
	missedCertificateTimeout = 20 * time.Second
)

// Catch-up delivers the first certificate of each block, which often has a bare quorum. Validators
// add the late signers afterwards, so a node without a DAG requests those heavier certificates.
type heavierCertificateState struct {
	requestAt time.Duration
	// peer got the last request. Each connected validator has its turn.
	peer chain.ValidatorIndex
	// awaitedPeers holds the peers that may send one response.
	awaitedPeers map[transport.PeerID]bool
	// received is verified and waits for its block to become final. It may be nil.
	received *chain.Certificate
	// unusableHeights are proved by received certificates whose blocks were not stored.
	unusableHeights chain.FinalHeights
	// returnHeight is the final height after catch-up number handledCatchUpCount.
	handledCatchUpCount uint64
	returnHeight        chain.Height
	deadline            time.Duration
}

// computeCertifiedHeights returns the heights that the logged certificates prove.
func (r *Replica) computeCertifiedHeights() (heights chain.FinalHeights) {
	for _, proof := range r.proofs.logged {
		if proof.kind == recordCertificate {
			heights.RaiseHeight(proof.height, proof.threshold)
		}
	}
	return heights
}

// fetchHeavierCertificates sends a request after each interval, while the highest threshold lags by minLag blocks.
func (r *Replica) fetchHeavierCertificates(interval time.Duration, minLag chain.Height) {
	r.adoptHeavierCertificate()
	if heights := r.computeCertifiedHeights(); heights[chain.MaxThreshold]+minLag <= heights[1] {
		r.requestHeavierCertificate(&heights, interval)
	}
}

// fetchMissedCertificates requests, after a validator's catch-up, the certificates of the eras whose units it has skipped.
// Later blocks may never reach their thresholds.
func (r *Replica) fetchMissedCertificates() {
	if r.log == nil || r.isBehind() {
		return
	}
	if r.heavierCertificates.handledCatchUpCount != r.counters.CatchUps {
		r.heavierCertificates.handledCatchUpCount = r.counters.CatchUps
		r.heavierCertificates.returnHeight, r.heavierCertificates.deadline = r.getDurableHeight(1), r.now+missedCertificateTimeout
	}
	if r.now < r.heavierCertificates.deadline && r.getDurableHeight(chain.MaxThreshold) < r.heavierCertificates.returnHeight {
		r.fetchCertificatesUpTo(r.heavierCertificates.returnHeight, observerCertificateInterval)
	}
}

// fetchCertificatesUpTo sends a request after each interval, for the thresholds whose heights are below maxHeight.
func (r *Replica) fetchCertificatesUpTo(maxHeight chain.Height, interval time.Duration) {
	r.adoptHeavierCertificate()
	// Without this limit, the certificates of new blocks could take every response.
	heights := r.computeCertifiedHeights()
	for threshold, height := range heights {
		heights[threshold] = min(height, maxHeight)
	}
	r.heavierCertificates.requestAt = min(r.heavierCertificates.requestAt, r.now+interval)
	r.requestHeavierCertificate(&heights, interval)
}

// requestHeavierCertificate asks the next peer for a certificate that raises heights, at most once per interval.
func (r *Replica) requestHeavierCertificate(heights *chain.FinalHeights, interval time.Duration) {
	if r.heavierCertificates.received != nil || !r.hasReached(r.heavierCertificates.requestAt) {
		return
	}
	r.heavierCertificates.requestAt = r.now + interval
	r.deadline = min(r.deadline, r.heavierCertificates.requestAt)
	request := []byte{kindCertificateRequest}
	for threshold, height := range heights {
		// Otherwise every peer would respond with that certificate again.
		if unusableHeight := r.heavierCertificates.unusableHeights[threshold]; unusableHeight > height && !r.isHeightStored(unusableHeight) {
			height = unusableHeight
		}
		request = binary.AppendUvarint(request, uint64(height))
	}
	for range r.validators.Len() {
		r.heavierCertificates.peer = (r.heavierCertificates.peer + 1) % chain.ValidatorIndex(r.validators.Len())
		if r.isReachable(r.heavierCertificates.peer) && (!r.isValidator || r.heavierCertificates.peer != r.self) {
			if r.heavierCertificates.awaitedPeers == nil {
				r.heavierCertificates.awaitedPeers = map[transport.PeerID]bool{}
			}
			r.heavierCertificates.awaitedPeers[transport.PeerID(r.heavierCertificates.peer)] = true
			r.sendEncoded(r.heavierCertificates.peer, request)
			return
		}
	}
}

func (r *Replica) isHeightStored(height chain.Height) bool {
	storedHeight, found := r.config.Store.FindStoredHeight(height)
	return found && storedHeight == height
}

func (r *Replica) adoptHeavierCertificate() {
	certificate := r.heavierCertificates.received
	if r.err != nil || certificate == nil || certificate.Commit.Height > r.getDurableHeight(1) {
		return
	}
	r.heavierCertificates.received = nil
	// The peer chooses the height, and an old one can take many reads.
	if certificate.Commit.Height <= r.computeCertifiedHeights()[r.getThreshold(certificate)] {
		return
	}
	if !r.isHeightStored(certificate.Commit.Height) {
		r.heavierCertificates.unusableHeights.RaiseHeight(certificate.Commit.Height, r.getThreshold(certificate))
	}
	if commit, err := r.config.Store.ReadCommit(certificate.Commit.Height); err == nil && commit == certificate.Commit {
		r.raiseCertified(certificate)
		r.syncLog()
		r.recordFailure(r.config.Store.SetCertificate(certificate))
	}
}

// decodeCertificateMessage returns the heights of a request, or the certificate of a response.
func decodeCertificateMessage(network *chain.Network, encoded []byte) (heights chain.FinalHeights, certificate *chain.Certificate, err error) {
	reader := codec.NewReader(encoded)
	if reader.ReadUint8() == kindCertificateResponse {
		certificate = chain.ReadCertificate(reader, network)
	} else {
		for threshold := range heights {
			heights[threshold] = chain.Height(reader.ReadUvarint(math.MaxUint64))
		}
	}
	return heights, certificate, reader.Finish()
}

func (r *Replica) handleCertificateMessage(peer transport.PeerID, encoded []byte) {
	if encoded[0] == kindCertificateResponse {
		if !r.heavierCertificates.awaitedPeers[peer] {
			return
		}
		delete(r.heavierCertificates.awaitedPeers, peer)
	}
	heights, certificate, err := decodeCertificateMessage(r.config.Network, encoded)
	switch {
	case err != nil:
	case certificate == nil:
		if r.isValidator || peer >= transport.FirstObserverID {
			// After a refusal, the next request goes to another peer.
			r.scheduler.EnqueueResponse(r.now, peer, scheduler.ClassControl, func(int) ([]byte, int) {
				return r.buildCertificateResponse(&heights), len(encoded)
			})
		}
	case r.heavierCertificates.received == nil:
		if err = r.config.Network.VerifyCertificate(certificate, r.config.Verifier); errors.Is(err, chain.ErrLaterEpoch) {
			return
		} else if err == nil {
			r.heavierCertificates.received = certificate
		}
	}
	if err != nil {
		r.penalizePeer(peer, fmt.Errorf("certificate message: %w", err))
	}
}

// buildCertificateResponse selects the certificate that raises a lagging threshold of heights the most. It may return nil.
func (r *Replica) buildCertificateResponse(heights *chain.FinalHeights) []byte {
	var selected *loggedProof
	var highestGain chain.Height
	for _, proof := range r.proofs.logged {
		held := heights[min(proof.threshold, chain.MaxThreshold)]
		if proof.kind == recordCertificate && held < heights[1] && proof.height > held && proof.height-held > highestGain {
			selected, highestGain = proof, proof.height-held
		}
	}
	if selected == nil {
		return nil
	}
	return append([]byte{kindCertificateResponse}, selected.getRecord()[1:]...)
}
