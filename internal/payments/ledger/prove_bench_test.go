package ledger

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const provedAccountCount = 10_000_000

// openLoadedLedger executes blocks of 4,000 transfers with a Zipf distribution, up to a height at which
// every level of the recent changes has entries, so that proofs have their largest size.
func openLoadedLedger(b *testing.B) *Ledger {
	const blockSize, lastHeight, scatterPrime = 4000, 2*1024 + 511, 2654435761
	config, random := newTestConfig(), rand.New(rand.NewPCG(1, 1))
	config.FS, config.Directory, config.GenesisCount = storage.OSFS{}, b.TempDir(), provedAccountCount
	config.Network.Parameters = chain.GetDefaultParameters()
	config.GenesisAccounts = func(yield func(Account, error) bool) {
		for number := 0; number < provedAccountCount && yield(Account{Address: getNumberedAddress(number), Balance: 1 << 28}, nil); number++ {
		}
	}
	l := openTestLedger(b, config, getDefaultLimits())
	drawAccount := func() AccountIndex {
		return AccountIndex(int(math.Pow(provedAccountCount, random.Float64())) * scatterPrime % provedAccountCount)
	}
	for height := range lastHeight {
		builder, blockTime := l.NewPayloadBuilder(chain.MaxPayloadLimit, blockSize), startTime.Add(time.Duration(height)*60*time.Millisecond)
		for range blockSize {
			added := transfer.Transfer{Amount: 1, PaymentID: random.Uint64(), ExpiresAt: blockTime.ToSeconds() + 1, MaxFee: 1}
			builder.AddWithAccounts(&added, chain.Hash{}, TransferAccounts{SenderIndex: drawAccount(), RecipientIndex: drawAccount()})
		}
		payload, err := l.DecodePayload(builder.Build().GetBytes())
		testutil.RequireNoError(b, err)
		payload.AdoptCommit(&chain.Commit{OutcomeCount: 1})
		_, _, err = l.Execute(newTimedBlock(l, payload.(*Payload), blockTime, false), payload)
		testutil.RequireNoError(b, err)
	}
	testutil.RequireNoError(b, l.Flush())
	return l
}

// BenchmarkProveAccount builds and verifies one proof per operation.
func BenchmarkProveAccount(b *testing.B) {
	l := openLoadedLedger(b)
	commit := l.GetLastCommit()
	proveSnapshot := func(address chain.PublicKey) (AccountProof, error) {
		return l.ProveAccountAt(commit.SnapshotHeight, address)
	}
	for _, variant := range []struct {
		name        string
		prove       func(chain.PublicKey) (AccountProof, error)
		firstNumber int
	}{{"current", l.ProveAccount, 0}, {"snapshot", proveSnapshot, 0}, {"absent", l.ProveAccount, provedAccountCount}} {
		b.Run(variant.name, func(b *testing.B) {
			random, maxSize := rand.New(rand.NewPCG(2, 2)), 0
			for b.Loop() {
				address := getNumberedAddress(variant.firstNumber + random.IntN(provedAccountCount))
				proved, err := variant.prove(address)
				testutil.RequireNoError(b, err)
				if account, err := accountproof.Verify(&commit, address, proved.Encoded); err != nil || account.Exists != (variant.firstNumber == 0) {
					b.Fatalf("the account is %+v with error %v", account, err)
				}
				maxSize = max(maxSize, len(proved.Encoded))
			}
			b.ReportMetric(float64(maxSize), "max-B/proof")
		})
	}
}
