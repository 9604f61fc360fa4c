package cli

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc"
)

// laggingSenderBackend changes to faultAfterWait in WaitForNewBlocks.
type laggingSenderBackend struct {
	*modelBackend
	faultAfterWait nodeFault
	hasWaited      atomic.Bool
}

func (b *laggingSenderBackend) WaitForNewBlocks(context.Context) error {
	b.setFault(b.faultAfterWait, 0)
	b.hasWaited.Store(true)
	return nil
}

func TestGivenNonceReportsAnUnknownSenderOnlyAfterNewBlocks(t *testing.T) {
	for name, test := range map[string]struct {
		faultBeforeWait, faultAfterWait nodeFault
		expectedStatus                  client.Status
		expectedReason                  client.Reason
	}{
		"lagging node":    {faultRefusal, faultNone, client.StatusFinal, ""},
		"unfunded sender": {faultRefusal, faultRefusal, client.StatusRefused, client.ReasonUnknownSender},
		"current node":    {faultNone, faultNone, client.StatusFinal, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			backend := &laggingSenderBackend{modelBackend: &modelBackend{Chain: f.ledger, fault: test.faultBeforeWait}, faultAfterWait: test.faultAfterWait}
			pay := f.buildCommandPayer(f.ledger.StartServer(t, rpc.Config{Backend: backend}).URL, ".own")
			expectStatus(t, pay(new(client.Transfer)), test.expectedStatus, test.expectedReason)
			if actual, expected := backend.hasWaited.Load(), test.faultBeforeWait == faultRefusal; actual != expected {
				t.Errorf("hasWaited is %t, expected %t", actual, expected)
			}
		})
	}
}
