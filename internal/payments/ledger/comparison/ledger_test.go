//go:build linux

package comparison

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	blockInterval = 50 * time.Millisecond
	expirySeconds = 30
)

// ledgerStore also decodes payloads and keeps the replay set, and computes ids and all roots; pebbleStore does not.
type ledgerStore struct {
	tb     testing.TB
	ledger *ledger.Ledger
	// blockTime is that of the last prepared block.
	blockTime chain.Timestamp
}

func openLedger(tb testing.TB, directory string, accountCount int, _ bool) store {
	config := ledger.Config{Directory: directory, Network: pooltest.NewNetwork(tb, 1), GenesisCount: uint64(accountCount)}
	config.GenesisAccounts = func(yield func(ledger.Account, error) bool) {
		for number := range accountCount {
			if !yield(ledger.Account{Address: getAddress(number), Balance: pooltest.InitialBalance}, nil) {
				return
			}
		}
	}
	opened, err := ledger.Open(config)
	testutil.RequireNoError(tb, err)
	return &ledgerStore{tb: tb, ledger: opened}
}

func (s *ledgerStore) prepareBlock(payments []payment) func() {
	s.blockTime = s.blockTime.Add(blockInterval)
	block := &chain.Block{Rules: chain.RulesVersion2, Time: s.blockTime}
	builder := s.ledger.NewPayloadBuilder(chain.MaxPayloadLimit, len(payments))
	for _, added := range payments {
		accounts := ledger.TransferAccounts{
			SenderIndex: ledger.AccountIndex(added.sender), RecipientIndex: ledger.AccountIndex(added.recipient),
		}
		unsigned := transfer.Transfer{Amount: added.amount, PaymentID: added.id, ExpiresAt: block.Time.ToSeconds() + expirySeconds, MaxFee: fee}
		if !builder.AddWithAccounts(&unsigned, chain.Hash{}, accounts) {
			s.tb.Fatalf("%d transfers do not fit in a block", len(payments))
		}
	}
	encoded := builder.Build().GetBytes()
	return func() {
		payload, err := s.ledger.DecodePayload(encoded)
		if err == nil {
			// An adopted commit with outcomes replaces the signature checks.
			payload.AdoptCommit(&chain.Commit{OutcomeCount: 1})
			parent := s.ledger.GetLastCommit()
			block.Height, block.Parent = parent.Height+1, parent.BlockID
			_, _, err = s.ledger.Execute(block.Seal(), payload)
		}
		testutil.RequireNoError(s.tb, err)
		payload.(*ledger.Payload).Release()
	}
}

func (s *ledgerStore) getAccount(address chain.PublicKey) account {
	state, err := s.ledger.GetAccount(address)
	testutil.RequireNoError(s.tb, err)
	return account{state.Balance, state.EntryCount}
}

func (s *ledgerStore) flushChanges() { testutil.RequireNoError(s.tb, s.ledger.Flush()) }

func (s *ledgerStore) closeStore() { testutil.RequireNoError(s.tb, s.ledger.Close()) }

func BenchmarkLedger(b *testing.B) { runStoreBenchmarks(b, openLedger) }

// BenchmarkRestore brings a ledger from the genesis to the snapshot four intervals later.
func BenchmarkRestore(b *testing.B) {
	for _, accountCount := range accountCounts {
		b.Run(fmt.Sprintf("accounts=%dM", accountCount/1_000_000), func(b *testing.B) {
			source, payments := openLedger(b, b.TempDir(), accountCount, true), newTraffic(accountCount)
			defer source.closeStore()
			for range chain.GetDefaultParameters().SnapshotInterval * 9 / 2 {
				source.prepareBlock(payments.generatePayments(*blockSize))()
			}
			source.flushChanges()
			for b.Loop() {
				destination := openLedger(b, b.TempDir(), accountCount, true)
				measureRestore(b, destination.(*ledgerStore).ledger, source.(*ledgerStore).ledger)
				destination.closeStore()
			}
		})
	}
}

func measureRestore(b *testing.B, destination, source *ledger.Ledger) {
	commit, start, startUsage := source.GetLastCommit(), time.Now(), getUsage(b, unix.RUSAGE_SELF)
	manifest, err := source.ReadSnapshotManifest(commit.SnapshotHeight)
	testutil.RequireNoError(b, err)
	restorer, err := destination.BeginRestore(commit.SnapshotHeight, commit.SnapshotRoot, manifest)
	testutil.RequireNoError(b, err)
	fetchedBytes := len(manifest)
	for _, index := range restorer.ListMissingChunks() {
		chunk, err := source.ReadSnapshotChunk(commit.SnapshotHeight, index, 0)
		testutil.RequireNoError(b, err)
		testutil.RequireNoError(b, restorer.WriteChunk(index, chunk))
		fetchedBytes += len(chunk)
	}
	testutil.RequireNoError(b, restorer.Finish())
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(time.Since(start).Seconds(), "wall-s")
	endUsage := getUsage(b, unix.RUSAGE_SELF)
	b.ReportMetric((endUsage.cpuTime - startUsage.cpuTime).Seconds(), "cpu-s")
	b.ReportMetric(float64(endUsage.writtenBytes-startUsage.writtenBytes)/1e6, "written-MB")
	b.ReportMetric(float64(fetchedBytes)/1e6, "fetched-MB")
}
