package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// A provisional result is a transfer's position and path in a block that may still lose. It ends its attempt only
// if the path leads to the proved commit of its height. Otherwise it has no effect on the attempt or on its node.
const (
	// maxProvisionalCount limits the provisional results of one attempt.
	maxProvisionalCount = 3
	// maxCollectorCalls limits the collectors that are called for one height. Each entry node may name one.
	maxCollectorCalls = 3
	// maxProvisionalLead is the distance above the last final result up to which a height causes calls.
	maxProvisionalLead = 16
	// maxReportLag is the time after a block's first proof within which a current node reports the block.
	maxReportLag = 2 * time.Second
)

// provisionalGroup holds the attempts whose provisional results wait for the proof of one height.
type provisionalGroup struct {
	key      claimKey
	attempts map[*attempt]api.Result
	// Each of sources has named the collector with its index.
	sources, collectors []*node
	// cancelCalls ends the calls to the collectors.
	cancelCalls []context.CancelFunc
}

// usesProvisionalResults is false while streams carry the proofs. Higher thresholds take more than the first proof.
func (s *submitter) usesProvisionalResults(threshold Percent) bool {
	return !s.client.skipProofs && !s.usesInlineProofs() && threshold <= DefaultThreshold
}

func (s *submitter) handleProvisionalResults(stream *submitStream, messages []*bulrushv1.ProvisionalResult, results []api.ProvisionalResult) {
	for index, message := range messages {
		open, result := stream.written[message.GetTag()], &results[index]
		if open == nil || open.provisionalAllowance == 0 {
			continue
		}
		open.provisionalAllowance--
		s.leaveProvisionalGroup(open)
		key := claimKey{result.Height, open.submission.threshold}
		claim := api.Result{
			ID: open.submission.id, Status: api.StatusFinal, Outcome: result.Outcome, Height: result.Height, Index: result.Index,
			Inclusion: api.Inclusion{Path: result.Path},
		}
		if proved := s.client.commits.findCommit(key.height, key.threshold); proved != nil {
			s.verifyProvisionalResult(open, claim, proved)
			continue
		}
		group := s.provisionalGroups[key]
		if group == nil {
			group = &provisionalGroup{key: key, attempts: map[*attempt]api.Result{}}
			s.provisionalGroups[key] = group
		}
		open.provisionalGroup, group.attempts[open] = group, claim
		s.callCollector(group, stream.target, result.Collector)
	}
}

func (s *submitter) leaveProvisionalGroup(leaving *attempt) {
	group := leaving.provisionalGroup
	if group == nil {
		return
	}
	leaving.provisionalGroup = nil
	if delete(group.attempts, leaving); len(group.attempts) == 0 {
		delete(s.provisionalGroups, group.key)
		for _, cancel := range group.cancelCalls {
			cancel()
		}
	}
}

// callCollector leaves a request for the group's proof at the validator that source expects to have it first.
// Nothing waits for that call: the queries that final results cause do not depend on it.
func (s *submitter) callCollector(group *provisionalGroup, source *node, index ValidatorIndex) {
	if int(index) >= len(s.validatorNodes) || slices.Contains(group.sources, source) || len(group.sources) == maxCollectorCalls ||
		group.key.height > s.knownHeight+maxProvisionalLead {
		return
	}
	collector := s.validatorNodes[index]
	if collector == nil {
		s.startValidatorSearch()
	}
	if collector == nil || slices.Contains(group.collectors, collector) || collector.isAvoided(time.Now()) {
		return
	}
	ctx, cancel := context.WithTimeout(s.client.lifetime, s.prefetchTimeout)
	group.sources, group.collectors, group.cancelCalls = append(group.sources, source), append(group.collectors, collector), append(group.cancelCalls, cancel)
	go func() {
		proved, err := s.client.fetchCommit(ctx, collector, group.key.height, group.key.threshold)
		if errors.Is(err, ErrInvalid) {
			s.client.nodes.recordInvalidResponse(collector)
		} else if err == nil {
			s.mutex.Lock()
			defer s.unlockAndDeliverResults()
			s.handleProvedCommit(group.key, proved)
		}
	}()
}

// completeProvisionalGroup verifies the provisional results that wait for key.
func (s *submitter) completeProvisionalGroup(key claimKey, proved *provedCommit) {
	group := s.provisionalGroups[key]
	if group == nil {
		return
	}
	// In the order of the submissions, as final results arrive. An accepted result removes the other attempts of its transfer.
	for _, open := range slices.SortedFunc(maps.Keys(group.attempts), func(a, b *attempt) int {
		return cmp.Compare(a.submission.sequence, b.submission.sequence)
	}) {
		if claim, isWaiting := group.attempts[open]; isWaiting {
			s.leaveProvisionalGroup(open)
			s.verifyProvisionalResult(open, claim, proved)
		}
	}
}

func (s *submitter) verifyProvisionalResult(open *attempt, claim api.Result, proved *provedCommit) {
	if proved.verifyResult(s.client.getLatestNetwork(), &claim) == nil {
		open.claim = &claim
		s.stats.EarlyResultCount++
		s.earlyHeight, s.earlyResultAt = max(s.earlyHeight, claim.Height), time.Now()
		s.acceptClaim(open)
	}
}

// searchTransfer runs a query by id for a transfer that may have ended with a provisional result, whose block no node need have
// reported yet. After such a result, a negative response counts only if the node repeats it with that block.
func searchTransfer[T any](ctx context.Context, client *Client, call func(context.Context, *node) (T, error)) (T, error) {
	client.submitter.mutex.Lock()
	height, reportDeadline := client.submitter.earlyHeight, client.submitter.earlyResultAt.Add(maxReportLag)
	client.submitter.mutex.Unlock()
	return runQuery(ctx, client.Inspector, queryPolicy{preferred: &client.readNode, isSearch: true}, func(ctx context.Context, target *node) (T, error) {
		remaining := time.Until(reportDeadline)
		value, err := call(ctx, target)
		if remaining <= 0 || (!errors.Is(err, ErrNotFound) && connect.CodeOf(err) != connect.CodeNotFound) {
			return value, err
		}
		// The repeated call reports any failure of the node.
		_, _ = callMethod(ctx, target.getService().ReadBlocks, &bulrushv1.ReadBlocksRequest{
			Range:  &bulrushv1.BlockRange{FromHeight: uint64(height), ToHeight: uint64(height), HeadersOnly: true},
			WaitMs: convert.ToMilliseconds(remaining), OmitFinalHeight: true,
		})
		return call(ctx, target)
	})
}
