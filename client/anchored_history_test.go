package client

import (
	"context"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

func TestHistoryFromBeforeTheAnchorLinksNoDistantEntry(t *testing.T) {
	runCases(t, map[string]func(context.Context, *Client) error{
		"history": func(ctx context.Context, client *Client) error {
			_, err := collectHistory(ctx, client, HistoryRange{Address: getTestAddress(0)})
			return err
		},
		"statement": func(ctx context.Context, client *Client) error {
			_, err := client.ProveStatement(ctx, getTestAddress(0), time.Time{}, time.Time{})
			return err
		},
	}, func(t *testing.T, read func(context.Context, *Client) error) {
		const blockCount = 100
		ledger := buildChain(t, 1)
		for range blockCount {
			ledger.AdvanceTime(0)
		}
		replaceAllKeys(t, ledger, "second")
		latest, err := startAnchoredClient(t, Anchor{}, ledger).FetchLatestEpoch(t.Context())
		expectNoError(t, err)
		time.Sleep(afterTrustPeriod)
		ledger.AdvanceTime(0)
		network, archive := parseNetwork(t, ledger), &heightRangeBackend{Chain: ledger}
		network.Anchor = Anchor{Epoch: latest.Anchor.Epoch, Hash: latest.Anchor.Hash, ConfirmedAt: time.Now(), SummaryHash: latest.SummaryHash}
		client, err := New(Config{Network: network, Nodes: []string{startServer(t, ledger, rpc.Config{Backend: archive}).URL}})
		expectNoError(t, err)
		t.Cleanup(client.Close)
		client.transport.dial = dialTestServer
		client.ancestry.linkDistance = rpctest.ValidatorCount
		if expectNoError(t, read(t.Context(), client)); archive.headerCount.Load() >= blockCount {
			t.Errorf("the read took %d headers, expected under %d", archive.headerCount.Load(), blockCount)
		}
	})
}
