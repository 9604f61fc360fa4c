package expiry

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// newDistantKeys returns a prover without seals, and keys of which no two share a rebuild.
func newDistantKeys(t *testing.T) (c *testChain, prover *Prover, keys []transfer.Key) {
	c = newTestChain(t, 2)
	for group := range slices.Chunk(c.appendLoad(40, 5)[5:35], 6) {
		keys = append(keys, group[0])
	}
	return c, c.forgetSeals(c.store), keys
}

func newClientContext(t *testing.T, scheduler *quota.Scheduler, address string) context.Context {
	return quota.WithTask(t.Context(), scheduler.NewTask(t.Context(), quota.ParseClient(address), quota.ClassQuery))
}

func listStoredIndexes(prover *Prover, keys []transfer.Key) (indexes []int) {
	for index, key := range keys {
		if !errors.Is(proveStoredKey(prover, key), ErrNeedsRebuild) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestAnonymousRebuildNeedsTheBudgetAndIsPreemptedByAnAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, prover, keys := newDistantKeys(t)
		scheduler := quota.NewScheduler(50, 1)
		var requests sync.WaitGroup
		prover.rebuildSlot <- struct{}{}
		for _, key := range keys[1:] {
			requests.Go(func() {
				ctx := newClientContext(t, scheduler, "192.0.2.1:1")
				defer quota.GetTask(ctx).EndStep()
				if proofs, err := prover.ProveKeys(ctx, []transfer.Key{key}); err != nil || proofs[0].Absence == nil {
					t.Errorf("the anonymous proofs are %v with error %v, expected an absence", proofs, err)
				}
			})
		}
		synctest.Wait()
		// Two steps occupy all slots of the queries.
		steps := []*quota.Task{scheduler.NewTask(t.Context(), quota.Client{}, quota.ClassQuery), scheduler.NewTask(t.Context(), quota.Client{}, quota.ClassQuery)}
		for _, step := range steps {
			testutil.RequireNoError(t, step.BeginStep())
		}
		if readBytes := c.blockFS.MeasureReads(func() { <-prover.rebuildSlot; synctest.Wait() }); readBytes != 0 || len(prover.rebuildSlot) != 1 {
			t.Errorf("%d rebuilds run and have read %d bytes without a budget, expected 1 and 0", len(prover.rebuildSlot), readBytes)
		}
		_, err := prover.ProveSignedKeys(t.Context(), keys[:1])
		if indexes := listStoredIndexes(prover, keys); err != nil || !slices.Equal(indexes, []int{0}) {
			t.Errorf("the stored seals are %v with error %v, expected only that of the account", indexes, err)
		}
		for _, step := range steps {
			step.EndStep()
		}
		requests.Wait()
	})
}

func TestRebuildsServeClientsRoundRobin(t *testing.T) {
	for _, requester := range []requesterKind{requesterAnonymous, requesterAccount} {
		synctest.Test(t, func(t *testing.T) {
			_, prover, keys := newDistantKeys(t)
			var busyCtx, otherCtx context.Context
			// Two addresses can share a bucket, depending on the scheduler's seed.
			for busyCtx == nil || quota.GetTask(busyCtx).GetClientIndex() == quota.GetTask(otherCtx).GetClientIndex() {
				scheduler := quota.NewScheduler(50, 1)
				busyCtx, otherCtx = newClientContext(t, scheduler, "192.0.2.1:1"), newClientContext(t, scheduler, "192.0.2.2:1")
			}
			var requests sync.WaitGroup
			prover.rebuildSlot <- struct{}{}
			for index, ctx := range []context.Context{busyCtx, busyCtx, busyCtx, busyCtx, otherCtx} {
				requests.Go(func() { prover.waitForRebuild(ctx, requester, keys[index]) })
				synctest.Wait()
			}
			requests.Go(func() {
				prover.rebuildSlot <- struct{}{}
				if indexes := listStoredIndexes(prover, keys); !slices.Equal(indexes, []int{0, 4}) {
					t.Errorf("one round of requester kind %d has stored the seals %v, expected 0 and 4", requester, indexes)
				}
				<-prover.rebuildSlot
			})
			synctest.Wait()
			<-prover.rebuildSlot
			requests.Wait()
		})
	}
}
