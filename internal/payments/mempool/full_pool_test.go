package mempool

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// Only a search of the accounts shows that a sender is unknown.
func TestFullPoolRefusesBeforeItReadsAnAccount(t *testing.T) {
	const accountCount = 2000
	network := pooltest.NewNetwork(t, 4)
	network.Parameters.MaxPayloadBytes = 100 * typicalEntryBytes
	c, unknown := newCluster(t, network, accountCount), pooltest.NewTransfer(accountCount, 0, 1, 0)
	checkRefused(t, c.submitTransfers(0, 1, unknown)[0], api.ReasonUnknownSender)
	transfers := pooltest.NewFirstTransfers(0, accountCount)
	checkRefused(t, c.submitTransfers(0, 1, transfers...)[accountCount-1], api.ReasonOverloaded)
	checkRefused(t, c.submitTransfers(0, 1, unknown)[0], api.ReasonOverloaded)
	c.submitQueued(0, transfers[0])
}
