package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

const (
	// maxRetryAfter limits the retry hint of a node.
	maxRetryAfter = 2 * time.Second
	// maxPrunedCount is the number of nonce_pruned responses that end the search for a node with the block.
	maxPrunedCount = 8
)

// failure is the end of an attempt that brought no proof.
type failure struct {
	status     Status
	reason     Reason
	retryAfter time.Duration
	err        error
}

func (s *submitter) handleResponse(responded *attempt, response *api.Result, leader *node) {
	responded.detachFromStream()
	current, target := responded.submission, responded.target
	if response.Status == api.StatusFinal {
		response.ID = current.id
		s.handleClaim(responded, response, leader)
		return
	}
	failed := failure{status: Status(response.Status), reason: Reason(response.Reason), retryAfter: response.RetryAfter}
	switch failed.reason {
	case ReasonStaleNonce:
		if s.findDefect(current) == ReasonInvalidSignature {
			// The transfer may be paid on another chain, so the caller must not sign it again.
			s.finishSubmission(current, buildResult(StatusRefused, ReasonInvalidSignature, target))
			return
		}
		if conflict := response.Conflict; conflict != nil {
			// The id binds the proof to this sender and nonce, whatever the node states.
			conflict.Transfer.Sender, conflict.Transfer.Nonce = current.transfer.Sender, current.transfer.Nonce
			conflict.Result.ID = conflict.Transfer.ComputeID(s.client.network.ChainID)
			responded.isConflictMarker = isMarker((*Transfer)(&conflict.Transfer))
			s.handleClaim(responded, &conflict.Result, leader)
			return
		}
		s.client.nodes.recordInvalidResponse(target)
		failed.status, failed.reason = StatusUnknown, ReasonInvalidProof
		failed.err = fmt.Errorf("%w response: stale_nonce without the conflicting transfer", ErrInvalid)
	case ReasonInvalidSignature, ReasonInvalidTransfer, ReasonInvalidRecipient:
		if reason := s.findDefect(current); reason != "" {
			status := StatusRefused
			// An invalid recipient may have an account from the genesis, so another node may have taken the transfer.
			if reason == ReasonInvalidRecipient && (current.mayBeAccepted || len(current.attempts) > max(s.fanOut, 1)) {
				status = StatusUnknown
			}
			s.finishSubmission(current, buildResult(status, reason, target))
			return
		}
		s.client.nodes.recordInvalidResponse(target)
		failed.err = fmt.Errorf("%w response: the transfer is valid for chain id %s, but was refused with %s; the node may run another chain",
			ErrInvalid, s.client.network.ChainID, failed.reason)
		failed.reason = ReasonInvalidProof
	case ReasonInvalidProof, ReasonCanceled, ReasonUnreachable:
		s.client.nodes.recordInvalidResponse(target)
		failed.reason, failed.err = ReasonInvalidProof, fmt.Errorf("%w response: only a client reports the reason %s", ErrInvalid, failed.reason)
	case ReasonNoQuorum, ReasonCatchingUp, ReasonHalted:
		target.pauseRequests(maxRetryAfter)
	case ReasonOverloaded:
		s.recordOverload(target)
	}
	s.handleFailure(responded, failed)
}

// findDefect returns the reason for which honest nodes always refuse the transfer, or "".
func (s *submitter) findDefect(checked *submission) Reason {
	signed := &checked.transfer
	switch {
	case ValidateAddress(signed.Sender) != nil, !s.client.hasValidSignature(signed, checked.id):
		return ReasonInvalidSignature
	case ValidateAddress(signed.Recipient) != nil:
		return ReasonInvalidRecipient
	default:
		return ""
	}
}

// handleFailure ends an attempt that brought no proof and decides what follows.
func (s *submitter) handleFailure(ended *attempt, failed failure) {
	current, target := ended.submission, ended.target
	s.closeAttempt(ended)
	if target.isAvoided(time.Now()) {
		target.recordFailure()
	}
	current.lastReason, current.lastNode = failed.reason, target
	if failed.err != nil {
		current.lastErr = fmt.Errorf("node %s: %w", target.url, failed.err)
	}
	current.mayBeAccepted = current.mayBeAccepted || failed.status != StatusRefused
	current.refusalCount++
	if len(current.failedNodes) < maxPrunedCount && !slices.Contains(current.failedNodes, target) {
		current.failedNodes = append(current.failedNodes, target)
	}
	if failed.reason == ReasonNoncePruned {
		current.prunedCount++
		s.requestRetentions()
	}
	if shared := current.route; current.transfer.Nonce < shared.nextNonce {
		s.isolateSubmission(current)
	} else if (current.prunedCount > 0 || failed.reason == ReasonNonceConflict) && shared.isolatedCount < maxIsolatedCount {
		shared.isolatedCount++
		s.isolateSubmission(current)
	}
	isLimitReached := current.maxRefusals > 0 && current.refusalCount >= current.maxRefusals && len(current.attempts) == 0
	switch {
	case current.prunedCount > 0 && isLimitReached, min(current.prunedCount, len(current.failedNodes)) >= min(maxPrunedCount, len(s.client.nodes.nodes)):
		s.finishSubmission(current, buildResult(StatusUnknown, ReasonNoncePruned, nil))
	case isLimitReached && (!current.mayBeAccepted || (failed.status == StatusUnknown && failed.reason == ReasonInvalidProof)):
		s.finishSubmission(current, buildResult(failed.status, failed.reason, target))
	case failed.lacksCapacity() && len(current.attempts) > 0:
		// Another node holds the transfer. If that one stays silent, a hedge follows.
	case target == current.entry, len(current.attempts) == 0 && !current.isWaiting:
		s.scheduleRetry(current, failed)
	}
}

// acceptClaim ends a submission with the verified claim of one of its attempts.
func (s *submitter) acceptClaim(claiming *attempt) {
	current := claiming.submission
	if claiming.claim.ID != current.id {
		result := buildResult(StatusRefused, ReasonStaleNonce, claiming.target)
		result.ConflictID, result.isConflictMarker = claiming.claim.ID, claiming.isConflictMarker
		s.finishSubmission(current, result)
		return
	}
	s.recordProgress(claiming)
	s.finishSubmission(current, exportResult(claiming.claim, claiming.target))
}
