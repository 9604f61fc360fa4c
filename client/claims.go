package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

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
	// maxEarlyQueryCount limits the queries that provisional claims cause for one height. Each entry node may cause one, with another collector.
	maxEarlyQueryCount = 3
	// maxProvisionalLead is the distance above the last final result up to which a provisional claim causes a query.
	maxProvisionalLead = 16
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
	// hasFinalQuery is set while the query of a final claim runs. Each of sources has caused an early one, with the collector at its index.
	hasFinalQuery       bool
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
	} else if group := s.addClaim(claiming, claim); group != nil && !group.hasFinalQuery {
		group.hasFinalQuery = true
		go s.resolveClaims(group, claiming.target, leader, true)
	}
}

func (s *submitter) handleProvisionalClaim(claiming *attempt, result *api.ProvisionalResult) {
	if claiming == nil || claiming.provisionalCount == maxProvisionalCount || s.client.skipProofs {
		return
	}
	claiming.provisionalCount++
	group := s.addClaim(claiming, &api.Result{Status: StatusFinal, Outcome: result.Outcome, Height: result.Height, Index: result.Index, Inclusion: api.Inclusion{Path: result.Path}})
	if group == nil || len(group.sources) == maxEarlyQueryCount || slices.Contains(group.sources, claiming.target) || result.Height > s.knownHeight+maxProvisionalLead {
		return
	}
	if collector := s.findValidator(uint32(result.Collector)); !slices.Contains(group.collectors, collector) {
		group.sources, group.collectors = append(group.sources, claiming.target), append(group.collectors, collector)
		go s.resolveClaims(group, claiming.target, collector, false)
	}
}

// resolveClaims runs a query for the group's proof, and verifies its claims. If the query of a final claim fails, so do all final claims.
func (s *submitter) resolveClaims(group *claimGroup, claimant, leader *node, isFinal bool) {
	proved, err := s.client.proveCommit(group.ctx, group.key.height, group.key.threshold, claimant, leader)
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	group.hasFinalQuery = group.hasFinalQuery && !isFinal
	for _, claiming := range group.attempts {
		switch {
		case claiming.group != group:
		case err == nil:
			s.leaveClaimGroup(claiming)
			s.verifyClaim(claiming, proved)
		case isFinal && !claiming.isProvisional():
			s.handleProofError(claiming, err)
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
	case err == nil:
		if claiming.isProvisional() {
			s.stats.EarlyResultCount++
			s.earlyHeight, s.earlyResultAt = max(s.earlyHeight, proved.commit.Height), time.Now()
		}
		s.acceptClaim(claiming)
	case !claiming.isProvisional():
		s.client.nodes.recordInvalidResponse(claiming.target)
		s.handleProofError(claiming, err)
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
	}
	s.handleFailure(claiming, failed)
}

const (
	// validatorSearchInterval is the least time between two searches. A client may lack the URLs of some validators for good.
	validatorSearchInterval = time.Minute
	maxValidatorSearchCalls = 8
)

// findValidator returns the node that says it has index, or nil.
func (s *submitter) findValidator(index uint32) *node {
	if s.validatorNodes[index] == nil && time.Since(s.validatorSearchAt) >= validatorSearchInterval {
		s.validatorSearchAt = time.Now()
		go s.searchValidators()
	}
	return s.validatorNodes[index]
}

// searchValidators asks each node without a validator index for one. Submission streams reveal only those of entry nodes.
func (s *submitter) searchValidators() {
	var calls errgroup.Group
	calls.SetLimit(maxValidatorSearchCalls)
	for _, target := range s.client.nodes.nodes {
		if target.hasValidatorIndex.Load() {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(s.client.lifetime, defaultStragglerTimeout)
			defer cancel()
			if status, _ := callMethod(ctx, target, service.GetStatus, &bulrushv1.GetStatusRequest{}); status.GetIsValidator() {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.recordValidatorIndex(target, status.GetValidatorIndex())
			}
			return nil
		})
	}
}

// recordValidatorIndex records which validator source says it is.
// A node states one index, and takes it from another node only while that one is avoided.
func (s *submitter) recordValidatorIndex(source *node, index uint32) {
	if holder := s.validatorNodes[index]; !source.hasValidatorIndex.Load() && (holder == nil || holder.isAvoided(time.Now())) {
		if holder != nil {
			holder.hasValidatorIndex.Store(false)
		}
		s.validatorNodes[index] = source
		source.hasValidatorIndex.Store(true)
	}
}
