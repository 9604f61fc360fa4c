package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestKnownIssueIdleLeaderCitesAPartThatRepeatsOneEntry(t *testing.T) {
	const copyCount, entrySize = 100, 200
	f := newRelayFixture(t)
	round, sender := f.core.GetRound()+1, chain.ValidatorIndex(1)
	for !f.expectsPart(round, sender) {
		if sender++; int(sender) == f.validators.Len() {
			t.Fatalf("round %d has no other disseminator", round)
		}
	}
	encoded := testkit.NewPayload(slices.Repeat([]string{testkit.PadEntry("repeated", entrySize)}, copyCount)...).GetBytes()
	f.handlePart(sender, &wire.Part{Round: round, Payload: encoded})
	hash := chain.HashPayload(encoded)
	for holder := chain.ValidatorIndex(1); int(holder) < f.validators.Len(); holder++ {
		f.handlePartReceipt(holder, hash[:])
	}
	if f.streaming.isActive {
		t.Fatal("the replica streams without load")
	}
	testutil.ExpectFailure(t, "the entries of a part enter an honest block without the checks of the pool", func() error {
		built := f.buildWithParts(&consensus.BuildRequest{Round: round, Parent: f.core.GetHead()}, f.core.GetPayloadLimit())
		if size := len(built.GetBytes()); size >= copyCount*entrySize {
			return fmt.Errorf("the payload has %d bytes for one distinct entry of %d", size, entrySize)
		}
		return nil
	})
}
