package mesh

import (
	"context"
	"testing"
)

func TestFortyStalledPeersCannotKeepOutAUsualProposal(t *testing.T) {
	const hostileCount, usualProposalBytes, fullProposalBytes = 40, 200 << 10, 660 << 10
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
}
