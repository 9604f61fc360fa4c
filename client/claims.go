package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// A claim is a node's position and path of a transfer. It ends the submission if the path leads to the proved commit of its
// height. A false final claim fails its attempt. A provisional one is of a block that may still lose, so it has no other effect.
const (
	// A proof has about 100 bytes per validator. Up to either of these limits, each stream carries the
	// proofs of its results. Beyond both, the client requests each block's proof once, at its first provisional claim.
	maxInlineProofStreams   = 4
	maxInlineProofTransfers = 16
	// maxProvisionalCount limits the provisional claims of one attempt.
	maxProvisionalCount = 3
	// maxProvisionalLead is the distance above the last final result up to which a provisional claim causes a query.
	maxProvisionalLead = 16
	// A node gets no subscription to its proofs for subscriptionInterval after the end of the last one.
	subscriptionInterval, maxSubscriptionTime = time.Second, 5 * time.Minute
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
	// hasFinalQuery is set while the query of a final claim runs. The first provisional claim causes an early one.
	hasFinalQuery, hasEarlyQuery bool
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

// handleFinalClaim sooner or later calls acceptClaim or handleFailure, unless the attempt is closed.
func (s *submitter) handleFinalClaim(claiming *attempt, claim *api.Result) {
	if s.client.skipProofs {
		claiming.claim = claim
		s.acceptClaim(claiming)
	} else if group := s.addClaim(claiming, claim); group != nil && !group.hasFinalQuery {
		group.hasFinalQuery = true
		go s.resolveClaims(group, claiming.target, true)
	}
}

func (s *submitter) handleProvisionalClaim(claiming *attempt, result *api.ProvisionalResult) {
	if claiming == nil || claiming.provisionalCount == maxProvisionalCount || s.client.skipProofs {
		return
	}
	if claiming.provisionalCount++; claiming.provisionalCount == 1 {
		claiming.getWindow().recordProvisionalResult(result.Height)
	}
	group := s.addClaim(claiming, &api.Result{Status: StatusFinal, Outcome: result.Outcome, Height: result.Height, Index: result.Index, Inclusion: api.Inclusion{Path: result.Path}})
	if group != nil && !group.hasEarlyQuery && result.Height <= s.knownHeight+maxProvisionalLead {
		group.hasEarlyQuery = true
		go s.resolveClaims(group, claiming.target, false)
		s.subscribeToProofs()
	}
}

// resolveClaims runs a query for the group's proof, and verifies its claims. If the query of a final claim fails, so do all final claims.
func (s *submitter) resolveClaims(group *claimGroup, claimant *node, isFinal bool) {
	proved, err := s.client.proveCommit(group.ctx, group.key.height, group.key.threshold, claimant)
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	group.hasFinalQuery = group.hasFinalQuery && !isFinal
	if err == nil {
		s.verifyClaims(group, proved)
		return
	}
	for _, claiming := range group.attempts {
		if isFinal && claiming.group == group && !claiming.isProvisional() {
			s.handleProofError(claiming, err)
		}
	}
}

func (s *submitter) verifyClaims(group *claimGroup, proved *provedCommit) {
	for _, claiming := range group.attempts {
		if claiming.group == group {
			s.leaveClaimGroup(claiming)
			s.verifyClaim(claiming, proved)
		}
	}
}

// hasClaim reports whether a claim of the submission waits for its proof.
func (s *submission) hasClaim() bool {
	return slices.ContainsFunc(s.attempts, func(open *attempt) bool { return open.group != nil })
}

// isProvisional reports whether the attempt's claim is provisional. A final one detaches the attempt from its stream.
func (a *attempt) isProvisional() bool { return a.stream != nil }

func (s *submitter) verifyClaim(claiming *attempt, proved *provedCommit) {
	network := s.client.getLatestNetwork()
	switch err := cmp.Or(proved.verifyResult(network, claiming.claim), proof.VerifyWindow(network, &proved.commit, (*transfer.Transfer)(&claiming.submission.transfer))); {
	case err == nil && s.client.isBelowTrustedHeight(&proved.commit):
		if !claiming.isProvisional() {
			go s.confirmClaim(claiming, &proved.commit, claiming.claim.Outcome)
		}
	case err == nil:
		if claiming.isProvisional() {
			s.stats.EarlyResultCount++
			s.earlyResultAt = time.Now()
		}
		s.acceptClaim(claiming)
	case !claiming.isProvisional():
		s.client.nodes.recordInvalidResponse(claiming.target)
		s.handleProofError(claiming, err)
	}
}

// confirmClaim ends a final claim that leads to commit, which leaked keys may have signed.
func (s *submitter) confirmClaim(claiming *attempt, commit *chain.Commit, outcome Outcome) {
	ctx, cancel := context.WithTimeout(s.client.lifetime, DefaultTimeout)
	defer cancel()
	err := s.client.confirmResult(ctx, commit, (*transfer.Transfer)(&claiming.submission.transfer), outcome)
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	switch {
	case claiming.isClosed:
	case err == nil:
		s.acceptClaim(claiming)
	default:
		s.handleProofError(claiming, s.client.nodes.recordQueryError(claiming.target, err))
	}
}

// handleProofError fails an attempt whose final or expired result has no valid proof.
func (s *submitter) handleProofError(claiming *attempt, err error) {
	failed := failure{status: StatusUnknown, reason: ReasonUnreachable, err: err}
	switch {
	case errors.Is(err, ErrInvalid):
		failed.reason = ReasonInvalidProof
	case errors.As(err, new(*PrunedError)):
		failed.reason = ReasonPruned
	case errors.Is(err, ErrThresholdUnreachable):
		failed.reason = ReasonThresholdUnreachable
	}
	s.handleFailure(claiming, failed)
}

// subscribeToProofs has every node send the proofs that it collects as a leader, before the entry nodes can have them.
func (s *submitter) subscribeToProofs() {
	for _, source := range s.client.nodes.nodes {
		if !source.isSubscribed.Swap(true) {
			go func() {
				if err := s.receiveProofs(source); errors.Is(err, ErrInvalid) && !errors.Is(err, errNoCertificate) {
					s.client.nodes.recordInvalidResponse(source)
				}
				_ = waitForDuration(s.client.lifetime, subscriptionInterval) // After the end of the client, no call follows.
				source.isSubscribed.Store(false)
			}()
		}
	}
}

// receiveProofs ends at the first proof that no claim awaits. So an idle client has no traffic, and a node causes one useless check per call.
func (s *submitter) receiveProofs(source *node) error {
	ctx, cancel := context.WithTimeout(s.client.lifetime, maxSubscriptionTime)
	defer cancel()
	call, err := source.getService().StreamCollectedProofs(ctx, connect.NewRequest(new(bulrushv1.StreamCollectedProofsRequest)))
	for isAwaited := true; err == nil && isAwaited && call.Receive(); {
		var proved *provedCommit
		if proved, err = s.client.cacheCommitChain(ctx, source, call.Msg().GetCommitChain(), 1, DefaultThreshold); err == nil {
			isAwaited = s.resolveHeight(proved)
		}
	}
	return err
}

// resolveHeight verifies the claims that wait for proved, and reports whether there were any.
func (s *submitter) resolveHeight(proved *provedCommit) (isAwaited bool) {
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	for threshold := range proved.threshold {
		if group := s.claimGroups[claimKey{proved.commit.Height, threshold + 1}]; group != nil {
			s.verifyClaims(group, proved)
			isAwaited = true
		}
	}
	return isAwaited
}
