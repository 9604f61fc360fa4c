package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// SubmitOptions apply to one submission. A zero field selects its default.
type SubmitOptions struct {
	Threshold Percent
	// Timeout is the time until the result is StatusUnknown or the last refusal. The default is DefaultTimeout.
	Timeout time.Duration
	// MaxRefusals ends a submission that no node has accepted after this many retryable
	// refusals or failed connections. By default the client retries until Timeout.
	MaxRefusals int
}

// Result is the end of a submission or the answer to a look-up.
//
// StatusFinal is proved. StatusRefused is the statement of the nodes: with ReasonStaleNonce,
// that the nonce is used, and otherwise that they did not accept the transfer. After any
// status, resending the same transfer is safe; signing the payment again with another nonce may pay twice.
type Result struct {
	ID     Hash
	Status Status
	// Reason is set unless Status is StatusFinal.
	Reason Reason
	// Err details the last connection failure, invalid answer or invalid argument, if any.
	Err error

	// Outcome, Height, Index and Threshold are set if Status is StatusFinal.
	Outcome   Outcome
	Height    Height
	Index     uint32
	Threshold Percent

	// Node is the URL of the node that gave the deciding answer, or empty.
	Node string
	// NodeIndex is that node's index in Config.Nodes, or -1.
	NodeIndex int
	// SendCount is the number of copies sent.
	SendCount int
}

func buildResult(answer *api.Result, source *node) Result {
	result := Result{ID: answer.ID, Status: answer.Status, Reason: answer.Reason, NodeIndex: -1}
	if answer.Status == StatusFinal {
		result.Reason, result.Outcome, result.Height, result.Index, result.Threshold = "", answer.Outcome, answer.Height, answer.Index, answer.Threshold
	}
	if source != nil {
		result.Node, result.NodeIndex = source.url, source.index
	}
	return result
}

// SubmitAsync submits signed without blocking and calls deliver exactly once,
// from any goroutine and possibly before it returns. deliver must not block.
func (c *Client) SubmitAsync(signed Transfer, options SubmitOptions, deliver func(Result)) {
	c.startSubmission(signed, options, deliver)
}

// Submit submits signed and waits for its result.
func (c *Client) Submit(ctx context.Context, signed Transfer, options SubmitOptions) Result {
	return c.SubmitMany(ctx, []Transfer{signed}, options)[0]
}

// SubmitMany submits transfers concurrently and returns their results in the same order.
func (c *Client) SubmitMany(ctx context.Context, transfers []Transfer, options SubmitOptions) []Result {
	results, started := make([]Result, len(transfers)), make([]*submission, len(transfers))
	var open sync.WaitGroup
	open.Add(len(transfers))
	for index, signed := range transfers {
		if ctx.Err() != nil {
			results[index] = buildResult(&api.Result{ID: signed.ComputeID(c.network.ChainID), Status: StatusRefused, Reason: ReasonCanceled}, nil)
			open.Done()
			continue
		}
		started[index] = c.startSubmission(signed, options, func(result Result) {
			results[index] = result
			open.Done()
		})
	}
	defer context.AfterFunc(ctx, func() { c.submitter.abandonSubmissions(ReasonCanceled, started...) })()
	open.Wait()
	return results
}

// startSubmission returns nil if the arguments are invalid.
func (c *Client) startSubmission(signed Transfer, options SubmitOptions, deliver func(Result)) *submission {
	id := signed.ComputeID(c.network.ChainID)
	threshold, err := resolveThreshold(options.Threshold)
	if !signed.IsInRange() {
		err = errors.Join(err, fmt.Errorf("amount is %d and nonce is %d, expected at most %d for each", signed.Amount, signed.Nonce, uint64(MaxAmount)))
	}
	if options.Timeout < 0 || options.MaxRefusals < 0 {
		err = errors.Join(err, fmt.Errorf("timeout is %s and refusal limit is %d, expected no negative value", options.Timeout, options.MaxRefusals))
	}
	if err != nil {
		deliver(Result{ID: id, Status: StatusRefused, Reason: ReasonInvalidTransfer, Err: err, NodeIndex: -1})
		return nil
	}
	started := &submission{
		transfer: signed, id: id, threshold: threshold, maxRefusals: options.MaxRefusals, deliver: deliver,
		deadline: time.Now().Add(cmp.Or(options.Timeout, DefaultTimeout)),
	}
	c.submitter.startSubmission(started)
	return started
}
