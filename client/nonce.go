package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// nonceTimeout limits GetNonce, and nonceRetryPeriod the time in which it takes further samples.
	nonceTimeout     = DefaultTimeout
	nonceRetryPeriod = 5 * time.Second
	// nonceHedgeDelay is the wait for the first response, which takes two rounds, before the whole sample is called.
	nonceHedgeDelay = 2 * time.Second
	nonceRetryDelay = 100 * time.Millisecond
	// With 40 hostile nodes among 300, the first initialSampleSize nodes of a sample are
	// all hostile, or half of its nonceSampleSize nodes are, once in about 10 million samples.
	nonceSampleSize   = 31
	initialSampleSize = 8
)

var (
	errNoncesDiffer = errors.New("the nodes report different nonces")
	errNodeBehind   = errors.New("the node is behind")
)

// GetNonce returns the nonce of an account's next transfer, which has no proof. It queries
// a random sample of the nodes: 8 that all agree, or else 31, of which it takes the median.
// A node responds only after it has finalized two further blocks, so that the nonce follows
// the transfers that were final before the call. It fails unless at least half of the sample responds.
// If the nodes stay tied, a Client returns the nonce that Client.GetAccount proves.
func (i *Inspector) GetNonce(ctx context.Context, address Address) (uint64, error) {
	return i.readNonce(ctx, address, 0)
}

// readNonce is GetNonce without the responses for a height below minHeight.
func (i *Inspector) readNonce(ctx context.Context, address Address, minHeight Height) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, nonceTimeout)
	defer cancel()
	defer context.AfterFunc(i.lifetime, cancel)()
	for start, delay := time.Now(), nonceRetryDelay; ; delay *= 2 {
		nonce, err := i.sampleNonce(ctx, address, minHeight)
		if err == nil {
			return nonce, nil
		}
		isTransient := errors.Is(err, errNoncesDiffer) || errors.Is(err, errNodeBehind) || connect.CodeOf(err) == connect.CodeResourceExhausted
		if !isTransient || time.Since(start) > nonceRetryPeriod || waitForDuration(ctx, delay) != nil {
			if errors.Is(err, errNoncesDiffer) && i.proofReader != nil {
				account, proofErr := i.proofReader.GetAccount(ctx, address)
				if proofErr == nil && account.Height >= minHeight {
					return account.Nonce, nil
				}
				err = errors.Join(err, proofErr)
			}
			return 0, fmt.Errorf("read the nonce of %s: %w", address, err)
		}
	}
}

// sampleNonce ignores how the nodes are ranked and replaces none that fails,
// because hostile nodes can be the quickest, or the only ones that are not overloaded.
func (i *Inspector) sampleNonce(ctx context.Context, address Address, minHeight Height) (uint64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sample := rand.Perm(len(i.nodes.nodes))[:min(nonceSampleSize, len(i.nodes.nodes))]
	responses := make(chan queryResponse[Account], len(sample))
	calledCount := 0
	startCalls := func(totalCount int) {
		for ; calledCount < min(totalCount, len(sample)); calledCount++ {
			target := i.nodes.nodes[sample[calledCount]]
			go func() {
				account, err := target.getAccount(ctx, &bulrushv1.GetAccountRequest{Address: address.String(), WaitForNewBlocks: true})
				if err == nil && !account.isCurrent {
					err = fmt.Errorf("wait_for_new_blocks was ignored: %w", errNodeOutdated)
				} else if err == nil && account.Height < minHeight {
					err = fmt.Errorf("%w: its height is %d, expected at least %d", errNodeBehind, account.Height, minHeight)
				}
				responses <- queryResponse[Account]{target, account.Account, err}
			}()
		}
	}
	startCalls(initialSampleSize)
	hedgeTimer := time.NewTimer(cmp.Or(i.hedgeDelayOverride, nonceHedgeDelay))
	defer hedgeTimer.Stop()
	var nonces []uint64
	var queryErr error
	requiredCount := (len(sample) + 1) / 2
	for responseCount := 0; responseCount < len(sample); {
		select {
		case <-hedgeTimer.C:
			if median, found := findMedian(nonces, requiredCount); found {
				return median, nil
			}
			startCalls(len(sample))
		case response := <-responses: // Every call ends with ctx.
			responseCount++
			if response.err != nil {
				err := i.nodes.recordQueryError(response.source, response.err)
				if queryErr == nil || GetFailureReason(err) != ReasonUnreachable {
					queryErr = err
				}
				startCalls(len(sample))
				continue
			}
			nonces = append(nonces, response.value.Nonce)
			slices.Sort(nonces)
			if len(nonces) < requiredCount {
				hedgeTimer.Reset(cmp.Or(i.hedgeDelayOverride, queryHedgeDelay))
			} else {
				// A lying node can respond at once, while an honest one takes two rounds.
				hedgeTimer.Reset(i.stragglerTimeout)
			}
			if nonces[0] != nonces[len(nonces)-1] {
				startCalls(len(sample))
			} else if len(nonces) == calledCount {
				return nonces[0], nil
			}
			if median, found := findMedian(nonces, len(sample)/2+1); found {
				return median, nil
			}
		}
	}
	if len(nonces) < requiredCount {
		return 0, fmt.Errorf("%d of %d nodes responded, expected at least %d: %w",
			len(nonces), len(sample), requiredCount, queryErr)
	}
	median, found := findMedian(nonces, requiredCount)
	if !found {
		return 0, errors.Join(fmt.Errorf("%w, from %d to %d", errNoncesDiffer, nonces[0], nonces[len(nonces)-1]), queryErr)
	}
	return median, nil
}

// findMedian returns the lowest element of sorted that requiredCount elements
// do not exceed, if it is also the highest that requiredCount elements reach. A tie has no median.
func findMedian(sorted []uint64, requiredCount int) (median uint64, found bool) {
	if len(sorted) < requiredCount {
		return 0, false
	}
	median = sorted[requiredCount-1]
	return median, sorted[len(sorted)-requiredCount] == median
}
