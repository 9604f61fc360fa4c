package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// SubmitOptions apply to one submission. A zero field selects its default.
type SubmitOptions struct {
	// Threshold is the lowest threshold that the proof must reach.
	Threshold Percent
	// Timeout is the time until the result is StatusUnknown or the last refusal. By default, the client
	// waits until DefaultTimeout after the end of the transfer's window.
	Timeout time.Duration
	// MaxRefusals ends a submission that no node has accepted after this many retryable
	// refusals or failed connections. By default the client retries until Timeout.
	MaxRefusals int
}

// SubmitAsync submits signed without blocking and calls deliver exactly once,
// from any goroutine and possibly before it returns. deliver must not block.
func (c *Client) SubmitAsync(signed Transfer, options SubmitOptions, deliver func(Result)) {
	c.submitter.startSubmissions(context.Background(), c.prepareSubmission(signed, options, deliver))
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
		started[index] = c.prepareSubmission(signed, options, func(result Result) {
			results[index] = result
			open.Done()
		})
	}
	// A route that drained between two of its transfers would move the rest to another node.
	for batch := range slices.Chunk(started, initialWindow) {
		c.submitter.startSubmissions(ctx, batch...)
	}
	defer context.AfterFunc(ctx, func() { c.submitter.abandonSubmissions(ReasonCanceled, started...) })()
	open.Wait()
	return results
}

// prepareSubmission sets result.Err if the arguments are invalid.
func (c *Client) prepareSubmission(signed Transfer, options SubmitOptions, deliver func(Result)) *submission {
	threshold, err := resolveThreshold(options.Threshold)
	if options.Timeout < 0 || options.MaxRefusals < 0 {
		err = errors.Join(err, fmt.Errorf("timeout is %s and refusal limit is %d, expected no negative value", options.Timeout, options.MaxRefusals))
	}
	// The default allows at least one window, because the local clock may be wrong.
	deadline := time.Now().Add(options.Timeout)
	if options.Timeout == 0 {
		deadline = deadline.Add(max(time.Until(signed.GetExpiryTime()), c.chainClock.window)).Add(DefaultTimeout)
	}
	return &submission{
		transfer: signed, id: signed.ComputeID(c.network.ChainID), threshold: threshold, maxRefusals: options.MaxRefusals,
		deliver: deliver, deadline: deadline, timeout: time.Until(deadline), result: Result{Err: errors.Join(err, signed.validateFields()), NodeIndex: -1},
	}
}
