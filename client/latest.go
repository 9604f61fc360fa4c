package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	defaultMaxBlockAge = time.Minute
	// heightSampleSize is the number of nodes that report the final height. It also ends the search for a valid report.
	heightSampleSize = 8
	// heightProofTimeout is the time after which a reported height without a proof yields to a lower one.
	heightProofTimeout = 5 * defaultStragglerTimeout
)

// ErrStale accompanies a proved result that may omit transfers which were final before the call.
var ErrStale = errors.New("no responding node follows the chain")

// latestQuery reads the end of the finalized order. A URL can lead to several nodes,
// so the wait for the read index and the read itself are one call.
type latestQuery struct {
	address Address
	// withProof proves the account, and isTrusted not even the height.
	withProof, isTrusted bool
	nodeCount            int
}

// latestReport is one node's response to a latestQuery.
type latestReport struct {
	*bulrushv1.GetAccountResponse
	source *node
	// hasWaited is set if the node claims to have every transfer that was final before the call.
	hasWaited bool
	// state has the proved time of the reported height, and the account if the query has withProof.
	state provedState
	err   error
}

// GetFinalHeight returns a height that is final at threshold and covers every transfer that was final before the call,
// if one of up to 8 nodes is honest and current. Together with ErrStale, it returns the highest height that has a proof.
func (c *Client) GetFinalHeight(ctx context.Context, threshold Percent) (Height, error) {
	threshold, err := resolveThreshold(threshold)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	latest, err := c.findLatestReport(ctx, latestQuery{nodeCount: heightSampleSize, isTrusted: c.skipProofs})
	height := Height(latest.GetHeight())
	if height != 0 && !c.skipProofs && threshold > DefaultThreshold {
		if _, err := c.proveCommit(ctx, height, threshold, latest.source); err != nil {
			return 0, fmt.Errorf("wait until the latest block is final at %d%%: %w", threshold, err)
		}
	}
	return height, err
}

// getMinReadHeight returns the highest height at which the client has seen a final transfer. The read index omits
// a result below DefaultThreshold, and lying nodes can omit any.
func (c *Client) getMinReadHeight() Height {
	c.submitter.mutex.Lock()
	defer c.submitter.mutex.Unlock()
	return max(c.submitter.knownHeight, Height(c.commits.transferHeight.Load()))
}

// findLatestReport returns the highest report that has a proof, once that reaches getMinReadHeight. After an error other than ErrStale, the report is zero.
func (c *Client) findLatestReport(ctx context.Context, query latestQuery) (latestReport, error) {
	minHeight := c.getMinReadHeight()
	for deadline := time.Now().Add(heightProofTimeout); ; {
		latest, err := c.queryLatestReport(ctx, query)
		if err != nil || Height(latest.GetHeight()) >= minHeight {
			return latest, err
		} else if time.Now().After(deadline) || waitForDuration(ctx, pageRetryDelay) != nil {
			return latest, fmt.Errorf("%w beyond height %d: this client has seen a final transfer at height %d", ErrStale, latest.GetHeight(), minHeight)
		}
	}
}

// queryLatestReport is one attempt of findLatestReport.
func (c *Client) queryLatestReport(ctx context.Context, query latestQuery) (latestReport, error) {
	startTime := time.Now()
	var excluded []*node
	var proofErr error
	for len(excluded) < min(len(c.nodes.nodes), heightSampleSize) {
		reports, waitErr, err := c.collectReports(ctx, query, excluded)
		if err != nil {
			return latestReport{}, errors.Join(proofErr, err)
		}
		var latest latestReport
		if latest, proofErr = c.proveHighestReport(ctx, query, reports); latest.source == nil {
			for _, report := range reports {
				excluded = append(excluded, report.source)
			}
			continue
		}
		if !slices.ContainsFunc(reports, func(other latestReport) bool { return other.hasWaited && other.GetHeight() <= latest.GetHeight() }) {
			return latest, fmt.Errorf("%w beyond height %d: %w", ErrStale, latest.GetHeight(), cmp.Or(waitErr, proofErr))
		}
		// The last block of a halted chain never becomes outdated.
		isOld := !query.isTrusted && startTime.Sub(latest.state.Time.ToTime()) > c.maxBlockAge
		if isOld && (c.confirmLatestEpoch(ctx) != nil || !c.getLatestNetwork().IsHaltedAt(Height(latest.GetHeight()))) {
			return latest, fmt.Errorf("%w: block %d has the time %s, over %s before this machine's clock",
				ErrStale, latest.GetHeight(), latest.state.Time.ToTime().Format(time.RFC3339), c.maxBlockAge)
		}
		return latest, nil
	}
	return latestReport{}, proofErr
}

// collectReports returns the reports of nodes that have waited for the read index, or their failure as waitErr.
// If those are too few, as in a stall, it adds the other nodes' reports without that wait, so that one lying node cannot decide.
func (c *Client) collectReports(ctx context.Context, query latestQuery, excluded []*node) (reports []latestReport, waitErr, _ error) {
	policy := queryPolicy{count: min(query.nodeCount, len(c.nodes.nodes)-len(excluded)), excluded: slices.Clone(excluded)}
	addReports := func(ctx context.Context, waits bool) error {
		responses, err := collectResponses(ctx, c.Inspector, policy, nil, func(ctx context.Context, target *node) (latestReport, error) {
			response, err := callMethod(ctx, target, service.GetAccount, &bulrushv1.GetAccountRequest{
				Address: query.address.String(), WaitForNewBlocks: waits, WithProof: query.withProof,
			})
			return latestReport{GetAccountResponse: response, source: target, hasWaited: waits}, err
		})
		for _, response := range responses {
			reports, policy.excluded = append(reports, response), append(policy.excluded, response.source)
		}
		return err
	}
	// A third of the time remains for the reports without a wait.
	timeout := DefaultTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(time.Until(deadline), timeout)
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout*2/3)
	defer cancel()
	if waitErr = addReports(waitContext, true); waitErr != nil && len(reports) > 0 {
		return nil, nil, waitErr
	}
	if len(reports) < min(policy.count, confirmationCount) {
		if timeout = heightProofTimeout; len(reports) > 0 {
			timeout = defaultStragglerTimeout
		}
		immediateContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		_ = addReports(immediateContext, false) // waitErr is the more informative error.
	}
	if len(reports) == 0 {
		return nil, nil, waitErr
	}
	return reports, waitErr, c.checkInterruption(ctx)
}

// proveHighestReport returns the highest report that has a proof, if any, and the errors of the higher ones. A false height
// never gets a proof, so it yields to a proved report after heightProofTimeout, or to three after stragglerTimeout.
func (c *Client) proveHighestReport(ctx context.Context, query latestQuery, reports []latestReport) (highest latestReport, proofErr error) {
	proofContext, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	checked := make(chan latestReport, len(reports))
	for _, report := range reports {
		go func() {
			report.state, report.err = c.proveReport(proofContext, query, report)
			checked <- report
		}()
	}
	open, provedCount := slices.Clone(reports), 0
	for slices.ContainsFunc(open, func(other latestReport) bool { return provedCount == 0 || other.GetHeight() > highest.GetHeight() }) {
		report := <-checked
		open = slices.DeleteFunc(open, func(other latestReport) bool { return other.source == report.source })
		if report.err != nil {
			if errors.Is(report.err, errNoCertificate) {
				report.source.pauseRequests(lateAvoidance)
			}
			proofErr = errors.Join(proofErr, c.nodes.recordQueryError(report.source, report.err))
			if err := c.checkInterruption(ctx); err != nil {
				return latestReport{}, errors.Join(err, proofErr)
			}
			continue
		}
		if provedCount++; provedCount == 1 || report.GetHeight() > highest.GetHeight() {
			highest = report
		}
		if timeout, found := map[int]time.Duration{1: heightProofTimeout, confirmationCount: defaultStragglerTimeout}[provedCount]; found {
			defer time.AfterFunc(timeout, cancel).Stop()
		}
	}
	return highest, proofErr
}

func (c *Client) proveReport(ctx context.Context, query latestQuery, report latestReport) (state provedState, err error) {
	switch height := Height(report.GetHeight()); {
	case query.withProof:
		if state, err = c.proveState(ctx, report.source, query.address, height, report.GetProof()); err == nil && state.Height != height {
			err = fmt.Errorf("%w: the proof is of the state at height %d, expected %d", ErrInvalid, state.Height, height)
		}
	case !query.isTrusted && height != 0:
		var proved *provedCommit
		if proved, err = c.proveCommit(ctx, height, DefaultThreshold, report.source); err == nil {
			state.Time = proved.commit.Time
		}
	}
	return state, err
}
