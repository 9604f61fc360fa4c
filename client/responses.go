package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// failure is the end of an attempt that brought no proof.
type failure struct {
	status     Status
	reason     Reason
	retryAfter time.Duration
	err        error
}

func (s *submitter) handleResponse(responded *attempt, response *api.Result) {
	responded.detachFromStream()
	if response.Status == StatusFinal {
		s.handleFinalClaim(responded, response)
		return
	}
	s.leaveClaimGroup(responded)
	switch failed := (failure{status: response.Status, reason: response.Reason, retryAfter: response.RetryAfter}); {
	case failed.status == StatusExpired:
		s.handleExpiryClaim(responded)
	case failed.reason == ReasonFeeTooLow && s.findDefect(responded.submission) == "":
		go s.recheckFee(responded, failed)
	default:
		s.handleRefusal(responded, failed)
	}
}

// recheckFee handles a refusal after the client has asked for a change that raises the fee.
func (s *submitter) recheckFee(responded *attempt, failed failure) {
	client := s.client
	_, _, _ = client.epochs.queries.Do(responded.target.url, func() (any, error) { // Without a transition, the refusal is false.
		ctx, cancel := context.WithTimeout(client.lifetime, defaultStragglerTimeout)
		defer cancel()
		return nil, client.fetchTransitions(ctx, responded.target, client.getLatestNetwork().Epoch+1)
	})
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	if !responded.isClosed {
		s.handleRefusal(responded, failed)
	}
}

func (s *submitter) handleRefusal(responded *attempt, failed failure) {
	current, target := responded.submission, responded.target
	switch failed.reason {
	case ReasonInvalidSignature, ReasonInvalidTransfer, ReasonInvalidRecipient, ReasonFeeTooLow:
		if reason := s.findDefect(current); reason != "" {
			status := StatusRefused
			// An invalid recipient may have an account from the genesis, and governance may have raised the fee,
			// so another node may have accepted the transfer.
			if reason != ReasonInvalidSignature && (current.mayBeAccepted || len(current.attempts) > max(s.fanOut, 1)) {
				status = StatusUnknown
			}
			s.finishSubmission(current, buildResult(status, reason, target))
			return
		} else if failed.reason == ReasonFeeTooLow && s.mayHaveLoweredFee(current) {
			failed.reason = ReasonCatchingUp
			break
		}
		fallthrough
	case ReasonInvalidProof, ReasonCanceled, ReasonUnreachable:
		s.client.nodes.recordInvalidResponse(target)
		failed.reason, failed.err = ReasonInvalidProof, fmt.Errorf("%w response: no node of chain %s refuses the transfer with %s; this one may run another chain",
			ErrInvalid, s.client.network.ChainID, failed.reason)
	case ReasonNoQuorum, ReasonCatchingUp, ReasonHalted:
		target.pauseRequests(maxRetryAfter)
	case ReasonUnknownSender, ReasonInsufficientFunds, ReasonUncoveredLimit, ReasonUnknownRecipient, ReasonNotYetValid, ReasonPruned, ReasonThresholdUnreachable:
		s.capacity.setOwnCause(current, causeRefusal)
	}
	s.handleFailure(responded, failed)
}

// mayHaveLoweredFee reports whether a node that is in an earlier epoch can require a higher fee than checked accepts.
func (s *submitter) mayHaveLoweredFee(checked *submission) bool {
	entries := s.client.epochs.history.ListEntries()
	return entries[0].Network.Epoch > 0 || slices.ContainsFunc(entries, func(entry *membership.Entry) bool {
		return entry.Network.Parameters.TransferFee > checked.transfer.MaxFee
	})
}

// findDefect returns the reason for which honest nodes always refuse the transfer, or "".
func (s *submitter) findDefect(checked *submission) Reason {
	signed := &checked.transfer
	switch {
	case ValidateAddress(signed.Sender) != nil, !s.client.hasValidSignature(signed, checked.id):
		return ReasonInvalidSignature
	case signed.MaxFee < s.client.getLatestNetwork().Parameters.TransferFee:
		return ReasonFeeTooLow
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
	lacksCapacity := failed.reason == ReasonOverloaded
	if lacksCapacity {
		s.recordOverload(ended, failed.retryAfter)
	}
	if target.isAvoided(time.Now()) {
		target.recordFailure()
	}
	current.result.Reason, current.result.Node, current.result.NodeIndex = failed.reason, target.url, target.index
	if failed.err != nil {
		current.result.Err = fmt.Errorf("node %s: %w", target.url, failed.err)
	}
	current.mayBeAccepted = current.mayBeAccepted || failed.status != StatusRefused
	current.refusalCount++
	if failed.reason == ReasonPruned && !slices.Contains(current.prunedNodes, target) {
		current.prunedNodes = append(current.prunedNodes, target)
	}
	isLimitReached := current.maxRefusals > 0 && current.refusalCount >= current.maxRefusals && len(current.attempts) == 0
	switch {
	case len(current.prunedNodes) > 0 && isLimitReached, len(current.prunedNodes) == len(s.client.nodes.nodes):
		s.finishSubmission(current, buildResult(StatusUnknown, ReasonPruned, nil))
	case isLimitReached && (!current.mayBeAccepted || (failed.status == StatusUnknown && failed.reason == ReasonInvalidProof)):
		s.finishSubmission(current, buildResult(failed.status, failed.reason, target))
	case lacksCapacity && target == current.entry && ended.getWindow().attemptCount > 0 && current.maxRefusals == 0:
		s.moveToBacklog(current) // The results of the transfers that the node holds will make space.
	case lacksCapacity && len(current.attempts) > 0:
		// Another node holds the transfer. If that one stays silent, a hedge follows.
	case target == current.entry, len(current.attempts) == 0 && current.entry != nil:
		s.scheduleRetry(current, failed.retryAfter)
	}
}

// acceptClaim ends a submission with the verified claim of one of its attempts.
func (s *submitter) acceptClaim(claiming *attempt) {
	s.recordLatency(claiming, time.Now())
	s.finishAttempt(claiming, exportResult(claiming.claim, claiming.target))
}

// finishAttempt ends a submission with the terminal result of one of its attempts.
func (s *submitter) finishAttempt(deciding *attempt, result Result) {
	if len(deciding.submission.prunedNodes) > 0 {
		s.archive = deciding.target
	}
	if result.Time.After(s.blockTime) {
		s.blockTime = result.Time
	}
	s.recordSuccess(deciding.submission, time.Now())
	deciding.getWindow().recordResult(deciding, time.Now())
	s.finishSubmission(deciding.submission, result)
}
