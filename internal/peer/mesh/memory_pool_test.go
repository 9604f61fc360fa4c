package mesh

import (
	"context"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestFortyStalledPeersCannotKeepOutAUsualProposal(t *testing.T) {
	const hostileCount, usualProposalBytes, fullProposalBytes = 40, 200 << 10, 660 << 10
	testutil.RunInBubble(t, func(t *testing.T) {
		pool := newMemoryPool(liveMemoryCapacity)
		tryReserve := func(size int) bool {
			link := new(connection)
			link.ctx, link.cancel = context.WithCancelCause(t.Context())
			return pool.tryReserve(link, size) == nil
		}
		for index := range hostileCount {
			if !tryReserve(liveMemoryCapacity / hostileCount) {
				t.Fatalf("reservation %d failed, expected %d to fill the pool", index, hostileCount)
			}
		}
		if tryReserve(fullProposalBytes) || !tryReserve(usualProposalBytes) {
			t.Errorf("expected a message of %d bytes to wait, and one of %d to evict a stalled one",
				fullProposalBytes, usualProposalBytes)
		}
	})
}

// Stalled messages fill the pool beside an honest one, which is over twice as large as the next hostile message.
func TestSmallMessageDoesNotEvictAPromptLargeOneBesideStalledOnes(t *testing.T) {
	const fillerCount, fillerBytes, smallBytes = 34, 455 << 10, 228 << 10
	testutil.RunInBubble(t, func(t *testing.T) {
		for _, ownOverdueTime := range []time.Duration{0, time.Minute} {
			pool := newMemoryPool(liveMemoryCapacity)
			newLink := func(overdueTime time.Duration) *connection {
				link := &connection{peer: new(peer)}
				link.ctx, link.cancel = context.WithCancelCause(t.Context())
				pool.overdueTimes[link.peer] = decayingTime{overdueTime, time.Now()}
				return link
			}
			for range fillerCount {
				pool.tryReserve(newLink(time.Minute), fillerBytes)
			}
			honest := newLink(0)
			pool.tryReserve(honest, liveMemoryCapacity-fillerCount*fillerBytes)
			if pool.getUsedBytes() != liveMemoryCapacity {
				t.Fatalf("usedBytes is %d, expected a full pool", pool.getUsedBytes())
			}
			if victim, _ := pool.selectVictim(newLink(ownOverdueTime), smallBytes, pool.incomplete[honest].start); victim == honest {
				t.Errorf("ownOverdueTime %s: the victim is the honest message", ownOverdueTime)
			}
		}
	})
}

// At age 0 the size selects the victim, and at the other age its overdue time.
func TestEvictedLargeMessageClosesItsConnectionOnlyIfItBecomesStale(t *testing.T) {
	for _, test := range []struct {
		age         time.Duration
		isCompleted bool
	}{{0, true}, {0, false}, {time.Second, true}, {time.Second, false}} {
		age, isCompleted := test.age, test.isCompleted
		testutil.RunInBubble(t, func(t *testing.T) {
			pool := newMemoryPool(liveMemoryCapacity)
			victim := &connection{peer: new(peer)}
			victim.ctx, victim.cancel = context.WithCancelCause(t.Context())
			pool.tryReserve(victim, liveMemoryCapacity)
			time.Sleep(age)
			if pool.tryReserve(&connection{peer: new(peer)}, 2*maxUnpooledSize) != nil || pool.incomplete[victim] != nil {
				t.Fatal("the small message has not evicted the large one")
			}
			if time.Sleep(staleMessageAge - age - 1); isCompleted {
				pool.takeReservation(victim)
			}
			time.Sleep(staleMessageAge)
			if isOpen := victim.ctx.Err() == nil; isOpen != isCompleted {
				t.Errorf("isOpen is %t for a message of age %s whose isCompleted is %t", isOpen, age, isCompleted)
			}
		})
	}
}
