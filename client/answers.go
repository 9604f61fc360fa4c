package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// maxRetryAfter limits the retry hint of a node.
const maxRetryAfter = 2 * time.Second

type claimKey struct {
	height    Height
	threshold Percent
}

// claimGroup holds the final answers that wait for the certificate of one height. One query serves them all.
type claimGroup struct {
	key         claimKey
	attempts    []*attempt
	openCount   int
	cancelQuery context.CancelFunc
}

func (s *submitter) handleAnswer(answered *attempt, answer *api.Result, leader *node) {
	answered.detachFromStream()
	current := answered.submission
	answer.ID = current.id
	switch {
	case answer.Status == StatusFinal:
		s.handleClaim(answered, answer, leader)
	case answer.Reason == ReasonStaleNonce && answer.Status == StatusRefused:
		if !slices.Contains(current.staleNodes, answered.target) {
			current.staleNodes = append(current.staleNodes, answered.target)
		}
		s.handleFailure(answered, *answer, nil)
	case answer.Reason == ReasonInvalidSignature || answer.Reason == ReasonInvalidTransfer:
		if !s.client.verifier.VerifyAll([]chain.SignatureCheck{current.transfer.GetSignatureCheck(current.id)}) {
			s.finishSubmission(current, api.Result{Status: StatusRefused, Reason: ReasonInvalidSignature}, answered.target)
			return
		}
		s.client.nodes.recordInvalidAnswer(answered.target)
		s.handleFailure(answered, *answer, fmt.Errorf("the transfer is valid for chain id %s, but was refused with %s; the node may run another chain", s.client.network.ChainID, answer.Reason))
	default:
		if answer.Reason == ReasonNoQuorum || answer.Reason == ReasonCatchingUp || answer.Reason == ReasonHalted {
			answered.target.pauseRequests(maxRetryAfter)
		}
		s.handleFailure(answered, *answer, nil)
	}
}

// handleFailure ends an attempt that brought no final result and decides what follows.
func (s *submitter) handleFailure(failed *attempt, answer api.Result, cause error) {
	current, target := failed.submission, failed.target
	s.closeAttempt(failed)
	current.lastAnswer, current.lastNode = answer, target
	if cause != nil {
		current.lastErr = fmt.Errorf("node %s: %w", target.url, cause)
	}
	current.mayBeAccepted = current.mayBeAccepted || answer.Status != StatusRefused
	current.refusalCount++
	if answer.Reason == ReasonStaleNonce || answer.Reason == ReasonNonceConflict || current.transfer.Nonce < current.route.nextNonce {
		s.isolateSubmission(current)
	}
	switch isLimitReached := current.maxRefusals > 0 && current.refusalCount >= current.maxRefusals && len(current.attempts) == 0; {
	case len(current.staleNodes) > 0:
		s.confirmStaleNonce(current, target)
	case isLimitReached && (!current.mayBeAccepted || answer.Reason == ReasonInvalidProof):
		s.finishSubmission(current, answer, target)
	case target == current.route.entry:
		s.scheduleRetry(current, answer.RetryAfter)
	}
}

// confirmStaleNonce accepts stale_nonce once confirmationCount nodes have
// reported it or no other node can be asked, because a caller may pay again after it.
func (s *submitter) confirmStaleNonce(current *submission, answeredNode *node) {
	if !slices.Contains(current.probedNodes, answeredNode) {
		current.probedNodes = append(current.probedNodes, answeredNode)
	}
	for len(current.staleNodes)+len(current.attempts) < confirmationCount && s.probeNextNode(current) {
	}
	if len(current.staleNodes) >= confirmationCount || len(current.attempts) == 0 {
		s.finishStale(current)
	}
}

// probeNextNode asks one more node to confirm stale_nonce. It returns false if none is left.
func (s *submitter) probeNextNode(current *submission) bool {
	target := s.client.nodes.selectNode(current.route.start, current.probedNodes...)
	if target == nil {
		return false
	}
	current.probedNodes, current.sentAt = append(current.probedNodes, target), time.Now()
	if s.sendCopy(current, target) {
		s.stats.ResentCount++
	}
	return true
}

// hedgeConfirmation replaces a node that is late to confirm stale_nonce. If there is no
// replacement, the nodes that have answered decide once they are the majority.
func (s *submitter) hedgeConfirmation(current *submission) {
	current.sentAt = time.Now()
	if !s.probeNextNode(current) && len(current.staleNodes) > len(current.attempts) {
		s.finishStale(current)
	}
}

func (s *submitter) finishStale(current *submission) {
	s.finishSubmission(current, api.Result{Status: StatusRefused, Reason: ReasonStaleNonce}, current.staleNodes[0])
}

func (s *submitter) handleClaim(claiming *attempt, claim *api.Result, leader *node) {
	claiming.claim = claim
	key := claimKey{claim.Height, claiming.submission.threshold}
	if s.client.skipProofs {
		s.acceptClaim(claiming)
		return
	}
	if proved := s.client.commits.findCommit(key.height, key.threshold); proved != nil {
		s.verifyClaim(claiming, proved)
		return
	}
	group := s.claimGroups[key]
	if group == nil {
		ctx, cancel := context.WithCancel(s.client.lifetime)
		group = &claimGroup{key: key, cancelQuery: cancel}
		s.claimGroups[key] = group
		go s.resolveClaimGroup(ctx, group, claiming.target, leader)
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
	if group.openCount--; group.openCount == 0 {
		group.cancelQuery()
		delete(s.claimGroups, group.key)
	}
}

// resolveClaimGroup obtains the group's certificate and verifies or fails each claim.
func (s *submitter) resolveClaimGroup(ctx context.Context, group *claimGroup, claimant, leader *node) {
	proved, err := s.client.proveCommit(ctx, group.key.height, group.key.threshold, claimant, leader)
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	for _, claiming := range group.attempts {
		switch {
		case claiming.isClosed:
		case err == nil:
			s.verifyClaim(claiming, proved)
		case errors.Is(err, ErrInvalid):
			s.handleFailure(claiming, api.Result{Status: StatusUnknown, Reason: ReasonInvalidProof}, err)
		default:
			s.handleFailure(claiming, api.Result{Status: StatusUnknown, Reason: ReasonUnreachable}, err)
		}
	}
}

func (s *submitter) verifyClaim(claiming *attempt, proved *provedCommit) {
	if err := proved.verifyResult(claiming.claim); err != nil {
		s.client.nodes.recordInvalidAnswer(claiming.target)
		s.handleFailure(claiming, api.Result{Status: StatusUnknown, Reason: ReasonInvalidProof}, err)
		return
	}
	s.acceptClaim(claiming)
}

func (s *submitter) acceptClaim(claiming *attempt) {
	for _, refusing := range claiming.submission.staleNodes {
		refusing.recordFault(lateAvoidance)
	}
	s.recordProgress(claiming)
	s.finishSubmission(claiming.submission, *claiming.claim, claiming.target)
}
