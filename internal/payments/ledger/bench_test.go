package ledger

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// BenchmarkValidatePayload includes real signature checks, all from different
// senders. Run it with -cpu 1,2,4 to see the use of further cores.
func BenchmarkValidatePayload(b *testing.B) {
	const blockSize = 4000
	config := newTestConfig()
	accounts, transfers := make([]Account, blockSize), make([]transfer.Transfer, blockSize)
	for index := range transfers {
		key := keys.Generate()
		accounts[index] = Account{Address: key.GetPublicKey(), Balance: genesisBalance}
		transfers[index] = transfer.Transfer{Sender: key.GetPublicKey(), Recipient: accounts[0].Address, Amount: 1, ExpiresAt: usualExpiry}
		transfers[index].Sign(config.Network.ChainID, key)
	}
	config.Verifier, config.GenesisAccounts, config.GenesisCount = sigverify.New(), genesis.StreamAccounts(accounts), blockSize
	l := openTestLedger(b, config, getDefaultLimits())
	encoded := buildTestPayload(b, l, transfers...).GetBytes()
	b.ReportAllocs()
	for b.Loop() {
		_, err := l.ValidatePayload(encoded)
		testutil.RequireNoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*blockSize), "ns/transfer")
}
