package client

import (
	"errors"
	"testing"
	"time"
)

func TestNodesThatPrunedAfterTheirStatusDoNotConfirmNotFound(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	pruned, signed := prunedBackend{ledger}, signTransfer(ledger, 0, 0, 1)
	for _, isArchiveStopped := range []bool{false, true} {
		client, servers := startClient(t, ledger, Config{}, nil, pruned, pruned, pruned)
		client.stragglerTimeout = time.Hour
		for _, member := range client.nodes.nodes {
			member.retention.Store(&retentionRecord{holdsAllBlocks: true, receivedAt: time.Now().Add(time.Hour)})
		}
		findNode(client, 0).pauseRequests(time.Hour) // The archive is called last.
		if isArchiveStopped {
			servers[0].StopAndReservePort(t)
		}
		result, err := client.LookupTransfer(t.Context(), signed.ComputeID(ledger.Network.ChainID), 0)
		if errors.Is(err, ErrNotFound) || (result.Status == StatusFinal) == isArchiveStopped {
			t.Errorf("with isArchiveStopped %t the result is %+v with error %v", isArchiveStopped, result, err)
		}
	}
}
