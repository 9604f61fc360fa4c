package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// A proof has about 100 bytes per validator. Up to either of these limits, each stream carries the
// proofs of its results. Beyond both, that would cost a proof per transfer, so the client requests
// each block's proof once, ahead of the results.
const (
	maxInlineProofStreams   = 4
	maxInlineProofTransfers = 16
)

// defaultPrefetchTimeout ends the request for a block that has not become final.
const defaultPrefetchTimeout = 2 * time.Second

func (s *submitter) usesInlineProofs() bool {
	isLight := len(s.streams) <= maxInlineProofStreams || s.stats.InFlightCount <= maxInlineProofTransfers
	return isLight && !s.client.skipProofs
}

// findAwaitedThreshold returns the highest threshold of the open attempts of stream that message responds to, or 0.
func (s *submitter) findAwaitedThreshold(stream *submitStream, message *bulrushv1.SubmitStreamResponse) (threshold Percent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, result := range message.GetResults() {
		if open := stream.written[result.GetTag()]; open != nil {
			threshold = max(threshold, open.submission.threshold)
		}
	}
	return threshold
}

// cacheInlineProofs verifies and caches the proofs in a message of a submission stream. A node can
// cause no signature checks without responding to a transfer.
func (s *submitter) cacheInlineProofs(stream *submitStream, message *bulrushv1.SubmitStreamResponse) error {
	count := len(message.GetCommitChains())
	if count > convert.MaxProofsPerMessage {
		return markMalformed(fmt.Errorf("%d commit chains, expected at most %d", count, convert.MaxProofsPerMessage))
	}
	if count == 0 {
		return nil
	}
	threshold := s.findAwaitedThreshold(stream, message)
	if threshold == 0 {
		return nil
	}
	for _, encoded := range message.GetCommitChains() {
		if err := s.client.followEpochs(s.client.lifetime, stream.target, encoded, 1); err != nil {
			return err
		}
		commitChain, err := convert.DecodeCommitChain(encoded, s.client.getLatestNetwork())
		if err != nil {
			return markMalformed(err)
		}
		if s.client.commits.findCommit(proof.GetFirstCommit(commitChain).Height, threshold) != nil {
			continue
		}
		if _, err := s.client.cacheCommitChain(commitChain, 1); err != nil {
			return err
		}
	}
	return nil
}

// prefetchNextProof requests the proof of the block after proved, once. leader, which may be nil,
// collects that proof before any entry node has the block's results.
func (s *submitter) prefetchNextProof(proved claimKey, claimant, leader *node) {
	key := claimKey{proved.height + 1, proved.threshold}
	if s.usesInlineProofs() || key.height <= s.prefetchedHeights[key.threshold] {
		return
	}
	s.prefetchedHeights[key.threshold] = key.height
	if group := s.provisionalGroups[key]; group != nil && slices.Contains(group.collectors, leader) {
		leader = nil
	}
	go func() {
		ctx, cancel := context.WithTimeout(s.client.lifetime, s.prefetchTimeout)
		defer cancel()
		commit, err := s.client.proveCommit(ctx, key.height, key.threshold, claimant, leader)
		s.mutex.Lock()
		defer s.unlockAndDeliverResults()
		// A claim that has arrived meanwhile has a query of its own, which handles errors.
		if err == nil {
			s.handleProvedCommit(key, commit)
		}
	}()
}

// handleRedundantResult takes a result whose attempt has ended, usually with a provisional result. It keeps
// prefetchNextProof running, so that a collector that withholds the next proof delays nothing.
func (s *submitter) handleRedundantResult(result *api.Result, source, leader *node) {
	for key := range s.provisionalGroups {
		if key.height == result.Height+1 && s.client.commits.findCommit(result.Height, key.threshold) != nil {
			s.prefetchNextProof(claimKey{result.Height, key.threshold}, source, leader)
		}
	}
}
