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

// buildRefusal returns the result of a transfer that the client does not send.
func (c *Client) buildRefusal(signed Transfer, reason Reason, err error) Result {
	result := buildResult(StatusRefused, reason, nil)
	result.ID, result.Transfer, result.Err = signed.ComputeID(c.network.ChainID), signed, err
	return result
}

// SubmitAsync submits signed without blocking and calls deliver exactly once,
// from any goroutine and possibly before it returns. deliver must not block.
func (c *Client) SubmitAsync(signed Transfer, options SubmitOptions, deliver func(Result)) {
	if prepared := c.prepareSubmission(signed, options, deliver); prepared != nil {
		c.submitter.startSubmissions(prepared)
	}
}

// Submit submits signed and waits for its result.
func (c *Client) Submit(ctx context.Context, signed Transfer, options SubmitOptions) Result {
	return c.SubmitMany(ctx, []Transfer{signed}, options)[0]
}

// SubmitMany submits transfers concurrently and returns their results in the same order.
func (c *Client) SubmitMany(ctx context.Context, transfers []Transfer, options SubmitOptions) []Result {
	results, started := make([]Result, len(transfers)), make([]*submission, 0, len(transfers))
	var open sync.WaitGroup
	open.Add(len(transfers))
	for index, signed := range transfers {
		if ctx.Err() != nil {
			results[index] = c.buildRefusal(signed, ReasonCanceled, nil)
			open.Done()
			continue
		}
		prepared := c.prepareSubmission(signed, options, func(result Result) {
			results[index] = result
			open.Done()
		})
		if prepared != nil {
			started = append(started, prepared)
		}
	}
	// A route that drained between two of its transfers would move the rest to another node.
	for batch := range slices.Chunk(started, initialWindow) {
		c.submitter.startSubmissions(batch...)
	}
	defer context.AfterFunc(ctx, func() { c.submitter.abandonSubmissions(ReasonCanceled, started...) })()
	open.Wait()
	return results
}

// prepareSubmission delivers a refusal and returns nil if the arguments are invalid.
func (c *Client) prepareSubmission(signed Transfer, options SubmitOptions, deliver func(Result)) *submission {
	id := signed.ComputeID(c.network.ChainID)
	threshold, err := resolveThreshold(options.Threshold)
	err = errors.Join(err, signed.validateFields())
	if options.Timeout < 0 || options.MaxRefusals < 0 {
		err = errors.Join(err, fmt.Errorf("timeout is %s and refusal limit is %d, expected no negative value", options.Timeout, options.MaxRefusals))
	}
	if err != nil {
		deliver(c.buildRefusal(signed, ReasonInvalidTransfer, err))
		return nil
	}
	return &submission{
		transfer: signed, id: id, threshold: threshold, maxRefusals: options.MaxRefusals, deliver: deliver,
		deadline: c.computeDeadline(&signed, options.Timeout),
	}
}

// computeDeadline allows at least one window by default, because the local clock may be wrong.
func (c *Client) computeDeadline(signed *Transfer, timeout time.Duration) time.Time {
	now := time.Now()
	if timeout > 0 {
		return now.Add(timeout)
	}
	return now.Add(max(signed.GetExpiryTime().Sub(now), c.getExpiryWindow())).Add(DefaultTimeout)
}
