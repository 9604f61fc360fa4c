package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// maxSmallBlockOutcomeCount is the size up to which a payload costs less than the calls that confirm a prefix.
	maxSmallBlockOutcomeCount = 8
	// prefixSampleSize is the number of further nodes that must report a signature prefix, if that many are listed.
	prefixSampleSize = 2
	// maxOpenConfirmationCount is the number of concurrent payments above which a client shares one payload among them.
	maxOpenConfirmationCount = 64
	// comparisonBackoff is the time without optional comparisons after one has failed, so that a paused node delays few payments.
	comparisonBackoff = 10 * time.Second
)

var (
	errPrefixDiffers = errors.New("the signature prefix differs")
	errNoSample      = errors.New("too few nodes are available, or too many confirmations are open")
)

func (r *Result) hasMatchingPrefix() bool {
	return r.signaturePrefix == (*transfer.Transfer)(&r.Transfer).GetSignaturePrefix()
}

// canOmitPayload reports whether the signature prefix of a final result suffices. The prefix has no proof, so it never
// refuses a payment, and never counts alone: either followsOwnPayment excludes an earlier equal payment, or other nodes confirm it.
func (c *Client) canOmitPayload(ctx context.Context, result Result, followsOwnPayment bool) bool {
	source := c.nodes.findNodeByURL(result.Node)
	if source == nil || !result.hasMatchingPrefix() || c.payloads.findPayload(result.Height) != nil {
		return false
	}
	proved, err := c.proveCommit(ctx, result.Height, result.Threshold, source, nil)
	if err != nil || proved.commit.OutcomeCount <= maxSmallBlockOutcomeCount {
		return false
	}
	if followsOwnPayment {
		return !c.isPrefixContradicted(ctx, result, source)
	}
	return c.confirmSignaturePrefix(ctx, result, source, prefixSampleSize) == nil
}

// isPrefixContradicted reports whether a random other node reports another prefix. A node that fails contradicts
// nothing, because a payload per payment would overload the remaining ones.
func (c *Client) isPrefixContradicted(ctx context.Context, result Result, source *node) bool {
	if resumeTime := c.payloads.comparisonResumeTime.Load(); resumeTime != nil && time.Now().Before(*resumeTime) {
		return false
	}
	err := c.confirmSignaturePrefix(ctx, result, source, 1)
	if err != nil && !errors.Is(err, errPrefixDiffers) && !errors.Is(err, errNoSample) {
		c.payloads.comparisonResumeTime.Store(new(time.Now().Add(comparisonBackoff)))
	}
	return errors.Is(err, errPrefixDiffers)
}

// confirmSignaturePrefix returns nil if a random sample of up to maxSampleSize nodes other than source reports the prefix of result.
// It replaces no node that fails, because hostile nodes can be the quickest.
func (c *Client) confirmSignaturePrefix(ctx context.Context, result Result, source *node, maxSampleSize int) error {
	now, sampleSize := time.Now(), min(maxSampleSize, len(c.nodes.nodes)-1)
	others := slices.DeleteFunc(slices.Clone(c.nodes.nodes), func(member *node) bool { return member.url == source.url || member.isAvoided(now) })
	defer c.payloads.confirmationCount.Add(-1)
	if c.payloads.confirmationCount.Add(1) > maxOpenConfirmationCount || sampleSize == 0 || len(others) < sampleSize {
		return errNoSample
	}
	ctx, cancel := context.WithTimeout(ctx, c.stragglerTimeout/2)
	defer cancel()
	calls, ctx := errgroup.WithContext(ctx)
	for _, index := range rand.Perm(len(others))[:sampleSize] {
		calls.Go(func() error {
			response, err := others[index].getService().GetSignatures(ctx, connect.NewRequest(&bulrushv1.GetSignaturesRequest{
				Height: uint64(result.Height), WaitMs: convert.ToMilliseconds(blockWaitTime), Id: result.ID.String(),
			}))
			if err == nil && response.Msg.GetSignaturePrefix() == 0 {
				return errNodeBehind
			}
			if err == nil && response.Msg.GetSignaturePrefix() != result.signaturePrefix {
				return errPrefixDiffers
			}
			return err
		})
	}
	return calls.Wait()
}

// findNodeByURL returns nil if no node has url.
func (s *nodeSet) findNodeByURL(url string) *node {
	if index := slices.IndexFunc(s.nodes, func(member *node) bool { return member.url == url }); index >= 0 {
		return s.nodes[index]
	}
	return nil
}
