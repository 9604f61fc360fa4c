package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func FuzzInventoryMessage(f *testing.F) {
	f.Add(true, make([]byte, 8))
	f.Add(false, (&inventory{era: 3, isStalled: true, unitCounts: []uint32{1, 2, 300, 0}}).encodeMessage()[1:])
	f.Fuzz(func(t *testing.T, isRequest bool, body []byte) {
		fixture, kind := newStartupFixture(t, true), byte(kindInventoryResponse)
		if fixture.startup.nonce = 0; isRequest {
			kind = kindInventoryRequest
		}
		testutil.RequireNoError(t, fixture.HandleMessage(0, 1, append([]byte{kind}, body...)))
		fixture.advanceTime(noQuorumDelay)
		if stated := fixture.inventories.responses[1]; stated != nil {
			fixture.lacksAnyUnit(stated)
		}
	})
}
