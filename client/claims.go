package client

import (
	"context"
	"errors"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

type claimKey struct {
	height    Height
	threshold Percent
}

// claimGroup holds the claims that wait for the proof of one height. One query serves them all.
type claimGroup struct {
	key         claimKey
	attempts    []*attempt
	openCount   int
	cancelQuery context.CancelFunc
	// claimant sent the first claim, and named leader, which may be nil.
	claimant, leader *node
}

// handleClaim verifies claim, the final result of the attempt's transfer. Sooner or
// later it calls acceptClaim or handleFailure, unless the attempt is closed.
func (s *submitter) handleClaim(claiming *attempt, claim *api.Result, leader *node) {
	claiming.claim = claim
	key := claimKey{claim.Height, claiming.submission.threshold}
	if s.client.skipProofs {
		s.acceptClaim(claiming)
		return
	}
	if proved := s.client.commits.findCommit(key.height, key.threshold); proved != nil {
		s.prefetchNextProof(key, claiming.target, leader)
		s.verifyClaim(claiming, proved)
		return
	}
	group := s.claimGroups[key]
	if group == nil {
		ctx, cancel := context.WithCancel(s.client.lifetime)
		group = &claimGroup{key: key, cancelQuery: cancel, claimant: claiming.target, leader: leader}
		s.claimGroups[key] = group
		go s.resolveClaimGroup(ctx, group)
	}
	claiming.group, group.attempts = group, append(group.attempts, claiming)
	group.openCount++
}

func (s *submitter) leaveClaimGroup(leaving *attempt) {
	group := leaving.group
	if group == nil {
		return
	}
	leaving.group = nil
	group.openCount--
	if group.openCount == 0 {
		group.cancelQuery()
		delete(s.claimGroups, group.key)
	}
}

// resolveClaimGroup obtains the group's proof and verifies or fails each claim.
func (s *submitter) resolveClaimGroup(ctx context.Context, group *claimGroup) {
	proved, err := s.client.proveCommit(ctx, group.key.height, group.key.threshold, group.claimant, group.leader)
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	s.completeClaimGroup(group, proved, err)
	if err == nil {
		s.completeProvisionalGroup(group.key, proved)
	}
}

// handleProvedCommit verifies the claims and the provisional results that wait for key.
func (s *submitter) handleProvedCommit(key claimKey, proved *provedCommit) {
	if group := s.claimGroups[key]; group != nil {
		s.completeClaimGroup(group, proved, nil)
	}
	s.completeProvisionalGroup(key, proved)
}

func (s *submitter) completeClaimGroup(group *claimGroup, proved *provedCommit, err error) {
	if err == nil {
		s.prefetchNextProof(group.key, group.claimant, group.leader)
	}
	for _, claiming := range group.attempts {
		switch {
		case claiming.isClosed:
		case err == nil:
			s.verifyClaim(claiming, proved)
		case errors.Is(err, ErrInvalid):
			s.handleFailure(claiming, failure{status: StatusUnknown, reason: ReasonInvalidProof, err: err})
		default:
			s.handleFailure(claiming, failure{status: StatusUnknown, reason: ReasonUnreachable, err: err})
		}
	}
}

func (s *submitter) verifyClaim(claiming *attempt, proved *provedCommit) {
	if err := proved.verifyResult(s.client.getLatestNetwork(), claiming.claim); err != nil {
		s.client.nodes.recordInvalidResponse(claiming.target)
		s.handleFailure(claiming, failure{status: StatusUnknown, reason: ReasonInvalidProof, err: err})
		return
	}
	s.acceptClaim(claiming)
}
