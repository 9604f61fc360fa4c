package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// A certified time is used for the window divided by maxAgeDivisor.
	maxAgeDivisor = 12
	// A certified time agrees with the local clock if they differ by less than the window divided by toleranceDivisor.
	toleranceDivisor = 4
)

// ErrNoBlockTime is wrapped by the error for a payment that was not signed because no node proved a recent block time.
var ErrNoBlockTime = errors.New("no recent block time")

// clockReading is a certified block time and the estimate of the present that follows from it.
type clockReading struct {
	certified Timestamp
	// estimated is the present at readAt.
	estimated, readAt time.Time
	// advancedAt is the first reading of certified.
	advancedAt time.Time
}

// estimatePresent uses only the monotonic clock.
func (r clockReading) estimatePresent() time.Time { return r.estimated.Add(time.Since(r.readAt)) }

// chainClock holds the latest certified block time. The local clock only corrects for a short stall,
// so a wrong one changes an expiry by at most the tolerance.
type chainClock struct {
	window  time.Duration
	queries singleflight.Group

	mutex   sync.Mutex
	reading clockReading
	// nextReading, unless it is nil, is closed at the next recordTime.
	nextReading chan struct{}
}

func (c *chainClock) agreesWithLocalClock(blockTime Timestamp) bool {
	return time.Since(blockTime.ToTime()).Abs() < c.window/toleranceDivisor
}

func (c *chainClock) getReading() (reading clockReading, isRecent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reading, time.Since(c.reading.readAt) < c.window/maxAgeDivisor
}

func (c *chainClock) watchReading() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nextReading == nil {
		c.nextReading = make(chan struct{})
	}
	return c.nextReading
}

// recordTime takes a certified time that is known to be recent.
func (c *chainClock) recordTime(certified Timestamp) clockReading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, certified := time.Now(), max(certified, c.reading.certified)
	if certified > c.reading.certified {
		c.reading.advancedAt = now
	}
	c.reading.certified, c.reading.estimated, c.reading.readAt = certified, certified.ToTime(), now
	if c.agreesWithLocalClock(certified) && now.After(c.reading.estimated) {
		c.reading.estimated = now.Round(0)
	}
	if c.nextReading != nil {
		close(c.nextReading)
		c.nextReading = nil
	}
	return c.reading
}

// GetBlockTime returns the time of a recent certified block. Most calls need no query. If that time is far from the local
// clock, as in a stall, it waits until the time advances, and returns the latest of three nodes. It fails after DefaultTimeout.
func (c *Client) GetBlockTime(ctx context.Context) (time.Time, error) {
	reading, err := c.readChainClock(ctx, SubmitOptions{MaxRefusals: 1})
	return exportTime(reading.certified), err
}

// readChainClock repeats a failed query until options.Timeout, unless options.MaxRefusals is set.
// It also ends at any proof with a recent time, because the first results after a stall precede the next query.
func (c *Client) readChainClock(ctx context.Context, options SubmitOptions) (_ clockReading, err error) {
	if reading, isRecent := c.chainClock.getReading(); isRecent {
		return reading, nil
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(max(options.Timeout, 0), c.chainClock.window+DefaultTimeout))
	defer cancel()
	for retryCount := 0; ctx.Err() == nil; retryCount++ {
		nextReading := c.chainClock.watchReading()
		if reading, isRecent := c.chainClock.getReading(); isRecent {
			return reading, nil
		}
		// The query outlives ctx, because other payments may wait for it.
		select {
		case response := <-c.startClockQuery():
			if err = response.Err; err == nil || options.MaxRefusals > 0 || c.lifetime.Err() != nil {
				return response.Val.(clockReading), err
			}
			select {
			case <-time.After(c.submitter.retryDelay << min(retryCount, maxBackoffShift)):
			case <-nextReading:
			case <-ctx.Done():
			}
		case <-nextReading:
		case <-ctx.Done():
		}
	}
	return clockReading{}, errors.Join(fmt.Errorf("%w: %w", ErrNoBlockTime, context.Cause(ctx)), err)
}

// startClockQuery joins the running query if there is one. The caller need not receive the result.
func (c *Client) startClockQuery() <-chan singleflight.Result {
	return c.chainClock.queries.DoChan("", func() (any, error) { return c.queryChainClock() })
}

func (c *Client) queryChainClock() (clockReading, error) {
	ctx, cancel := context.WithTimeout(c.lifetime, DefaultTimeout)
	defer cancel()
	isSufficient := func(times []Timestamp) bool { return slices.ContainsFunc(times, c.chainClock.agreesWithLocalClock) }
	times, err := collectResponses(ctx, c.Inspector, queryPolicy{count: confirmationCount}, isSufficient, c.waitForRecentTime)
	if len(times) == 0 {
		return clockReading{}, fmt.Errorf("%w: %w", ErrNoBlockTime, err)
	}
	return c.chainClock.recordTime(slices.Max(times)), nil
}

// waitForRecentTime polls target until its certified time agrees with the local clock or advances. After a stall,
// blocks repeat the old time at first, and a transfer that was signed with that would expire unordered.
func (c *Client) waitForRecentTime(ctx context.Context, target *node) (Timestamp, error) {
	first, err := c.fetchBlockTime(ctx, target)
	latest := first
	// Leaked keys could prove any result for a transfer whose window begins in their epoch.
	for err == nil && latest <= max(first, c.findOldestTrusted().StartTime.Add(c.chainClock.window)) && !c.chainClock.agreesWithLocalClock(latest) {
		// A node without a quorum fails this call with the reason.
		_, err = callMethod(ctx, target, service.GetAccount, &bulrushv1.GetAccountRequest{Address: Address{}.String(), WaitForNewBlocks: true})
		if err = cmp.Or(err, waitForDuration(ctx, pageRetryDelay)); err == nil {
			latest, err = c.fetchBlockTime(ctx, target)
		}
	}
	return latest, err
}

func (c *Client) fetchBlockTime(ctx context.Context, target *node) (Timestamp, error) {
	response, err := callMethod(ctx, target, service.GetTransferParameters, &bulrushv1.GetTransferParametersRequest{WithProof: !c.skipProofs})
	if err != nil {
		return 0, err
	}
	// The node can be in the next epoch before any block of it is certified.
	if network := c.getLatestNetwork(); response.GetFee() != network.Parameters.TransferFee {
		err = c.fetchTransitions(ctx, target, network.Epoch+1)
	}
	if c.skipProofs {
		return Timestamp(response.GetBlockTimeMs()), err
	}
	proved, err := c.cacheCommitChain(ctx, target, response.GetCommitChain(), DefaultThreshold, DefaultThreshold)
	if err != nil {
		return 0, fmt.Errorf("the node may run another chain id than %s: %w", c.network.ChainID, err)
	}
	return proved.commit.Time, nil
}
