package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// stateProofTimeout limits the proof of one account, unless the caller sets a deadline.
	stateProofTimeout = 5 * time.Minute
	// A replay reads up to maxOpenReplayCount ranges of replayRangeLength blocks at once.
	replayRangeLength  = 64
	maxOpenReplayCount = 8
)

func createProofContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, stateProofTimeout)
}

// verifyAccount checks a response against the snapshot that the commit at its height names, and the blocks since.
func (c *Client) verifyAccount(ctx context.Context, address Address, response accountResponse) error {
	ctx, cancel := createProofContext(ctx)
	defer cancel()
	commit, err := c.proveReportedCommit(ctx, response)
	if err != nil {
		return err
	}
	reported := response.value.Account
	base, found := c.accounts.findAccount(address)
	if !found || base.Height < commit.SnapshotHeight || base.Height > reported.Height {
		state, err := c.proveBaseState(ctx, address, commit, response.source)
		if err != nil {
			return err
		}
		base = state.Account
	}
	// Concurrent queries would each download the same blocks.
	if err := c.replayed.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.replayed.turn.Release(1)
	expected, err := c.replayBlocks(ctx, address, base, reported.Height)
	if err != nil {
		return err
	}
	if c.accounts.addAccount(address, expected); expected != reported {
		return fmt.Errorf("%w, %+v", errStateDiffers, expected)
	}
	return nil
}

// replayBlocks returns account after the proved blocks up to lastHeight, which is at least account.Height.
func (c *Client) replayBlocks(ctx context.Context, address Address, account Account, lastHeight Height) (Account, error) {
	var mutex sync.Mutex
	ranges, ctx := errgroup.WithContext(ctx)
	ranges.SetLimit(maxOpenReplayCount)
	for first := account.Height + 1; first <= lastHeight && ctx.Err() == nil; first += replayRangeLength {
		ranges.Go(func() error {
			return c.visitEffects(ctx, first, min(first+replayRangeLength-1, lastHeight), func(effects []transferEffect) {
				mutex.Lock()
				defer mutex.Unlock()
				for index := range effects {
					account.applyEffect(&address, &effects[index])
				}
			})
		})
	}
	// Wait cancels ctx, so this precedes it.
	err := context.Cause(ctx)
	err = cmp.Or(ranges.Wait(), err)
	account.Height = lastHeight
	return account, err
}

// visitEffects calls visit once for each block from first to last.
func (c *Client) visitEffects(ctx context.Context, first, last Height, visit func([]transferEffect)) error {
	for ; first <= last; first++ {
		effects, found := c.replayed.findEffects(first)
		if !found {
			break
		}
		visit(effects)
	}
	if first > last {
		return nil
	}
	for block, err := range c.StreamBlocks(ctx, BlockRange{From: first, To: last, WithTransfers: true}) {
		if err != nil {
			return err
		}
		effects := make([]transferEffect, len(block.Entries))
		for index, entry := range block.Entries {
			effects[index] = buildEffect(entry)
		}
		c.replayed.addEffects(block.Commit.Height, effects)
		visit(effects)
	}
	return nil
}

// transferEffect is the part of a final transfer that changes accounts.
type transferEffect struct {
	sender, recipient Address
	amount            uint64
	isApplied         bool
}

func buildEffect(entry Entry) transferEffect {
	return transferEffect{entry.Transfer.Sender, entry.Transfer.Recipient, entry.Transfer.Amount, entry.Outcome == Applied}
}

// applyEffect gives the same result in any order, because Balance wraps around.
func (a *Account) applyEffect(address *Address, effect *transferEffect) {
	if effect.sender == *address {
		a.Nonce++
		if effect.isApplied {
			a.Balance -= effect.amount
		}
	}
	if effect.isApplied && effect.recipient == *address {
		a.Exists, a.Balance = true, a.Balance+effect.amount
	}
}
