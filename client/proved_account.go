package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// maxRejectedReportCount is the number of nodes with a false state or an unproved height that ends a query.
const maxRejectedReportCount = 8

// GetAccount returns the latest state that one of three nodes reports and that has a proof, so one honest, current node suffices.
// With Config.SkipProofs it is Inspector.GetAccount. The first call downloads up to 1.5 snapshot
// intervals of blocks, later calls only the new ones, and each new address 1 MiB of a ledger snapshot.
// An address that the snapshot lacks takes 32 bytes per account of the ledger, and any address 40 before the first snapshot.
// If ctx has no deadline, the proof has a timeout of 5 minutes.
func (c *Client) GetAccount(ctx context.Context, address Address) (Account, error) {
	if c.skipProofs {
		return c.Inspector.GetAccount(ctx, address)
	}
	return proveLatestReport(ctx, c, address, func(ctx context.Context, latest accountResponse, _ *chain.Commit) (Account, error) {
		return latest.value.Account, c.verifyAccount(ctx, address, latest)
	})
}

// proveLatestReport calls prove with the highest report of address and its commit. It starts again without that report's node
// if the height has no proof or prove returns errStateDiffers. After any other error, a lower report could be a lying node's old state.
func proveLatestReport[T any](
	ctx context.Context, c *Client, address Address, prove func(context.Context, accountResponse, *chain.Commit) (T, error),
) (T, error) {
	ctx, cancel := createProofContext(ctx)
	defer cancel()
	var excluded []*node
	var proofErr error
	// hasUnprovedReport is set once a current report is excluded without being disproved.
	var hasUnprovedReport bool
	return retryWithLaterSnapshot(func() (zero T, _ error) {
		for {
			responses, err := c.collectLatestReports(ctx, address, excluded)
			if err != nil {
				return zero, errors.Join(proofErr, err)
			}
			latest, timeout := slices.MaxFunc(responses, compareHeights), DefaultTimeout
			if len(responses) > 1 {
				timeout = c.getHeightProofTimeout()
			}
			if hasUnprovedReport && !slices.ContainsFunc(responses, isCurrentReport) {
				return zero, fmt.Errorf("the remaining nodes are stale: %w", proofErr)
			}
			heightContext, cancel := context.WithTimeout(ctx, timeout)
			commit, err := c.proveReportedCommit(heightContext, latest)
			cancel()
			isRejected := err != nil
			hasUnprovedReport = hasUnprovedReport || (isRejected && isCurrentReport(latest))
			if !isRejected {
				var result T
				if result, err = prove(ctx, latest, commit); err == nil {
					return result, nil
				}
				if isRejected = errors.Is(err, errStateDiffers); isRejected {
					c.nodes.recordInvalidResponse(latest.source)
				}
			}
			proofErr = fmt.Errorf("verify the response %+v of node %s: %w", latest.value.Account, latest.source.url, err)
			if !isRejected || ctx.Err() != nil || len(excluded)+1 == min(len(c.nodes.nodes), maxRejectedReportCount) {
				return zero, proofErr
			}
			latest.source.pauseRequests(lateAvoidance)
			excluded = append(excluded, latest.source)
		}
	})
}

// collectLatestReports returns the reports of three nodes. If one is stale, it adds those of up to three current ones.
func (c *Client) collectLatestReports(ctx context.Context, address Address, excluded []*node) ([]accountResponse, error) {
	policy := collectPolicy[accountReport]{expectedCount: confirmationCount, excluded: slices.Clone(excluded)}
	collectReports := func(ctx context.Context, acceptsStale bool) ([]accountResponse, error) {
		return collectResponses(ctx, c.Inspector, policy, func(ctx context.Context, target *node) (accountReport, error) {
			report, err := target.getAccount(ctx, &bulrushv1.GetAccountRequest{Address: address.String()})
			if !report.isCurrent && !acceptsStale {
				err = cmp.Or(err, errNodeBehind)
			}
			return report, err
		})
	}
	responses, err := collectReports(ctx, true)
	if err != nil || !slices.ContainsFunc(responses, isStaleReport) {
		return responses, err
	}
	for _, response := range responses {
		policy.excluded = append(policy.excluded, response.source)
	}
	timeout := c.getHeightProofTimeout()
	if slices.ContainsFunc(responses, isCurrentReport) {
		timeout = 2 * c.stragglerTimeout
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	current, _ := collectReports(waitContext, false) // In a stall no node is current.
	return append(responses, current...), c.checkInterruption(ctx)
}

func isCurrentReport(response accountResponse) bool { return !isStaleReport(response) }

// proveReportedCommit returns the commit at the height of response.
func (c *Client) proveReportedCommit(ctx context.Context, response accountResponse) (*chain.Commit, error) {
	if response.value.Height == 0 {
		return new(c.network.GetGenesisCommit()), nil
	}
	proved, err := c.proveCommitWithRetries(ctx, response.value.Height, DefaultThreshold, response.source)
	if err != nil {
		return nil, err
	}
	return &proved.commit, nil
}
