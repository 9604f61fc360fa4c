package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// A claim is a node's position and path of a transfer. It ends the submission if the path leads to the proved commit of its
// height. A false final claim fails its attempt. A provisional one is of a block that may still lose, so it has no other effect.
const (
	// A proof has about 100 bytes per validator. Up to either of these limits, each stream carries the
	// proofs of its results. Beyond both, the client requests each block's proof once, ahead of the results.
	maxInlineProofStreams   = 4
	maxInlineProofTransfers = 16
	// earlyProofTimeout ends the request for a block that has not become final.
	earlyProofTimeout = 2 * time.Second
	// maxProvisionalCount limits the provisional claims of one attempt.
	maxProvisionalCount = 3
)

type claimKey struct {
	height    Height
	threshold Percent
}

// claimGroup holds the attempts whose claims wait for the proof of one height.
type claimGroup struct {
	// openCount of attempts are still in the group. The last to leave cancels ctx, and so the group's calls.
	attempts  []*attempt
	openCount int
	key       claimKey
	ctx       context.Context
	cancel    context.CancelFunc
	// claimant sent the final claim whose query is running, and named leader. Either may be nil.
	claimant, leader *node
	// Each of sources has named the collector with its index.
	sources, collectors []*node
}

func (s *submitter) usesInlineProofs() bool {
	isLight := len(s.streams) <= maxInlineProofStreams || s.stats.InFlightCount <= maxInlineProofTransfers
	return isLight && !s.client.skipProofs
}

// cacheInlineProofs verifies the proofs in message. A node can cause no signature checks without responding to a transfer.
func (s *submitter) cacheInlineProofs(stream *submitStream, message *bulrushv1.SubmitStreamResponse) (err error) {
	chains := message.GetCommitChains()
	if len(chains) == 0 {
		return nil
	} else if len(chains) > convert.MaxProofsPerMessage {
		return markMalformed(fmt.Errorf("%d commit chains, expected at most %d", len(chains), convert.MaxProofsPerMessage))
	}
	var awaited Percent
	s.mutex.Lock()
	for _, result := range message.GetResults() {
		if open := stream.written[result.GetTag()]; open != nil {
			awaited = max(awaited, open.submission.threshold)
		}
	}
	s.mutex.Unlock()
	for index := 0; index < len(chains) && awaited != 0 && err == nil; index++ {
		_, err = s.client.cacheCommitChain(s.client.lifetime, stream.target, chains[index], 1, awaited)
	}
	return err
}

// addClaim replaces the attempt's claim. It returns the group in which that waits, or nil if its commit is proved already.
func (s *submitter) addClaim(claiming *attempt, claim *api.Result) *claimGroup {
	claim.ID, claiming.claim = claiming.submission.id, claim
	key := claimKey{claim.Height, claiming.submission.threshold}
	if claiming.group != nil && claiming.group.key == key {
		return claiming.group
	}
	s.leaveClaimGroup(claiming)
	if proved := s.client.commits.findCommit(key.height, key.threshold); proved != nil {
		s.verifyClaim(claiming, proved)
		return nil
	}
	group := s.claimGroups[key]
	if group == nil {
		group = &claimGroup{key: key}
		group.ctx, group.cancel = context.WithCancel(s.client.lifetime)
		s.claimGroups[key] = group
	}
	claiming.group, group.attempts = group, append(group.attempts, claiming)
	group.openCount++
	return group
}

func (s *submitter) leaveClaimGroup(leaving *attempt) {
	if group := leaving.group; group != nil {
		if group.openCount--; group.openCount == 0 {
			group.cancel()
			delete(s.claimGroups, group.key)
		}
	}
	leaving.group = nil
}

// handleFinalClaim sooner or later calls acceptClaim or handleFailure, unless the attempt is closed. leader may be nil.
func (s *submitter) handleFinalClaim(claiming *attempt, claim *api.Result, leader *node) {
	if s.client.skipProofs {
		claiming.claim = claim
		s.acceptClaim(claiming)
		return
	}
	group := s.addClaim(claiming, claim)
	if group == nil {
		s.prefetchNextProof(claimKey{claim.Height, claiming.submission.threshold}, claiming.target, leader)
	}
	if group == nil || group.claimant != nil {
		return
	}
	group.claimant, group.leader = claiming.target, leader
	go func() {
		proved, err := s.client.proveCommit(group.ctx, group.key.height, group.key.threshold, claiming.target, leader)
		s.mutex.Lock()
		defer s.unlockAndDeliverResults()
		s.resolveClaims(group, proved, err)
	}()
}

func (s *submitter) handleProvisionalClaim(claiming *attempt, result *api.ProvisionalResult) {
	if claiming == nil || claiming.provisionalAllowance == 0 {
		return
	}
	claiming.provisionalAllowance--
	claim := &api.Result{Status: api.StatusFinal, Outcome: result.Outcome, Height: result.Height, Index: result.Index, Inclusion: api.Inclusion{Path: result.Path}}
	if group := s.addClaim(claiming, claim); group != nil {
		s.callCollector(group, claiming.target, result.Collector)
	}
}

// resolveClaims verifies the claims of group. If err is set, it fails the final ones.
func (s *submitter) resolveClaims(group *claimGroup, proved *provedCommit, err error) {
	if err == nil && group.claimant != nil {
		s.prefetchNextProof(group.key, group.claimant, group.leader)
	}
	group.claimant = nil
	for _, claiming := range group.attempts {
		switch {
		case claiming.group != group:
		case err == nil:
			s.leaveClaimGroup(claiming)
			s.verifyClaim(claiming, proved)
		case claiming.isProvisional():
		case errors.Is(err, ErrInvalid):
			s.handleFailure(claiming, failure{status: StatusUnknown, reason: ReasonInvalidProof, err: err})
		default:
			s.handleFailure(claiming, failure{status: StatusUnknown, reason: ReasonUnreachable, err: err})
		}
	}
}

// isProvisional reports whether the attempt's claim is provisional. A final one detaches the attempt from its stream.
func (a *attempt) isProvisional() bool { return a.stream != nil }

func (s *submitter) verifyClaim(claiming *attempt, proved *provedCommit) {
	switch err := proved.verifyResult(s.client.getLatestNetwork(), claiming.claim); {
	case err == nil:
		if claiming.isProvisional() {
			s.stats.EarlyResultCount++
			s.earlyHeight, s.earlyResultAt = max(s.earlyHeight, proved.commit.Height), time.Now()
		}
		s.acceptClaim(claiming)
	case !claiming.isProvisional():
		s.client.nodes.recordInvalidResponse(claiming.target)
		s.handleFailure(claiming, failure{status: StatusUnknown, reason: ReasonInvalidProof, err: err})
	}
}

// requestEarlyProof runs fetch, which proves a block that may not be final yet. Nothing waits for it: a final claim has its own query.
func (s *submitter) requestEarlyProof(ctx context.Context, key claimKey, fetch func(context.Context) (*provedCommit, error)) {
	ctx, cancel := context.WithTimeout(ctx, earlyProofTimeout)
	defer cancel()
	proved, err := fetch(ctx)
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	if group := s.claimGroups[key]; err == nil && group != nil {
		s.resolveClaims(group, proved, nil)
	}
}

// prefetchNextProof requests the proof of the block after proved, once. leader, which may be nil,
// collects that proof before any entry node has the block's results.
func (s *submitter) prefetchNextProof(proved claimKey, claimant, leader *node) {
	key := claimKey{proved.height + 1, proved.threshold}
	if s.usesInlineProofs() || key.height <= s.prefetchedHeights[key.threshold] {
		return
	}
	s.prefetchedHeights[key.threshold] = key.height
	if group := s.claimGroups[key]; group != nil && slices.Contains(group.collectors, leader) {
		leader = nil
	}
	go s.requestEarlyProof(s.client.lifetime, key, func(ctx context.Context) (*provedCommit, error) {
		return s.client.proveCommit(ctx, key.height, key.threshold, claimant, leader)
	})
}

// handleRedundantResult takes a result whose attempt has ended, usually with a provisional claim. It keeps
// prefetchNextProof running, so that a collector that withholds the next proof delays nothing.
func (s *submitter) handleRedundantResult(result *api.Result, source, leader *node) {
	for key := range s.claimGroups {
		if key.height == result.Height+1 && s.client.commits.findCommit(result.Height, key.threshold) != nil {
			s.prefetchNextProof(claimKey{result.Height, key.threshold}, source, leader)
		}
	}
}
