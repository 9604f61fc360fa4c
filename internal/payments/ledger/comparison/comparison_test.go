//go:build linux

package comparison

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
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
	blockSize = 1500
	// firstBlockCount is the number of blocks that are also reported separately.
	firstBlockCount = 20
)

type store interface {
	// prepareBlock does the unmeasured work for a block and returns the measured work.
	prepareBlock(transfers []transfer.Transfer) (executeBlock func())
	getAccount(address chain.PublicKey) account
	flushChanges()
	closeStore()
}

// ledgerStore also decodes payloads and computes ids, outcome trees and snapshot roots; pebbleStore does not.
type ledgerStore struct {
	tb     testing.TB
	ledger *ledger.Ledger
}

func openLedger(tb testing.TB, directory string, accountCount int, _ bool) store {
	opened, err := ledger.Open(pooltest.NewLedgerConfig(directory, pooltest.NewNetwork(tb, 1), nil, accountCount))
	testutil.RequireNoError(tb, err)
	return ledgerStore{tb, opened}
}

func (s ledgerStore) prepareBlock(transfers []transfer.Transfer) func() {
	encoded := pooltest.BuildPayload(s.tb, s.ledger, transfers...).GetBytes()
	return func() {
		payload, err := s.ledger.DecodePayload(encoded)
		testutil.RequireNoError(s.tb, err)
		_, _, err = s.ledger.Execute(pooltest.NewBlock(s.ledger.GetLastCommit(), nil), payload)
		testutil.RequireNoError(s.tb, err)
	}
}

func (s ledgerStore) getAccount(address chain.PublicKey) account {
	state, err := s.ledger.GetAccount(address)
	testutil.RequireNoError(s.tb, err)
	return account{state.Balance, state.Nonce}
}

func (s ledgerStore) flushChanges() { testutil.RequireNoError(s.tb, s.ledger.Flush()) }

func (s ledgerStore) closeStore() { testutil.RequireNoError(s.tb, s.ledger.Close()) }

// evictFiles removes the files of directory from this process's mappings and from the page cache.
func evictFiles(tb testing.TB, directory string) {
	mappings, err := os.ReadFile("/proc/self/maps")
	testutil.RequireNoError(tb, err)
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil && strings.Contains(line, directory) {
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED); errno != 0 {
				tb.Fatal(errno)
			}
		}
	}
	entries, err := os.ReadDir(directory)
	testutil.RequireNoError(tb, err)
	for _, entry := range entries {
		file, err := os.Open(filepath.Join(directory, entry.Name()))
		testutil.RequireNoError(tb, err)
		testutil.RequireNoError(tb, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
}

func getReadBytes(tb testing.TB) int64 {
	var usage unix.Rusage
	testutil.RequireNoError(tb, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return usage.Inblock * 512
}

// BenchmarkStore executes one block per operation, and flushes at the end.
func BenchmarkStore(b *testing.B) {
	for _, accountCount := range []int{1_000_000, 10_000_000} {
		for _, cache := range []string{"warm", "cold"} {
			name := fmt.Sprintf("accounts=%dM/cache=%s", accountCount/1_000_000, cache)
			b.Run(name+"/store=ledger", func(b *testing.B) { measureStore(b, openLedger, accountCount, cache == "cold") })
			b.Run(name+"/store=pebble", func(b *testing.B) { measureStore(b, openPebble, accountCount, cache == "cold") })
		}
	}
}

func measureStore(b *testing.B, openStore func(testing.TB, string, int, bool) store, accountCount int, isCold bool) {
	if b.N < firstBlockCount {
		return // This is the calibration run, or -benchtime is too low.
	}
	directory, start := b.TempDir(), time.Now()
	openStore(b, directory, accountCount, true).closeStore()
	createTime, start := time.Since(start), time.Now()
	measured := openStore(b, directory, accountCount, false)
	defer measured.closeStore()
	openTime := time.Since(start)

	traffic, blocks := pooltest.NewTraffic(accountCount), make([]func(), b.N)
	var last transfer.Transfer
	for index := range blocks {
		transfers := traffic.GenerateTransfers(blockSize)
		blocks[index], last = measured.prepareBlock(transfers), transfers[blockSize-1]
	}
	if runtime.GC(); isCold {
		evictFiles(b, directory)
	}
	startTime, startBytes := testutil.GetProcessTime(b), getReadBytes(b)
	b.ResetTimer()
	for index, executeBlock := range blocks {
		if executeBlock(); index == firstBlockCount-1 {
			b.ReportMetric(float64(b.Elapsed())/(firstBlockCount*blockSize), "first-ns/transfer")
		}
	}
	measured.flushChanges()
	b.StopTimer()
	readBytes, transferCount := getReadBytes(b)-startBytes, float64(b.N*blockSize)
	b.ReportMetric(float64(testutil.GetProcessTime(b)-startTime)/transferCount, "cpu-ns/transfer")
	b.ReportMetric(float64(b.Elapsed())/transferCount, "ns/transfer")
	b.ReportMetric(float64(readBytes>>20), "read-MiB")
	b.ReportMetric(createTime.Seconds(), "create-s")
	b.ReportMetric(openTime.Seconds(), "open-s")
	if isCold && readBytes < int64(accountCount) {
		b.Fatalf("%d bytes were read from the disk, so the cache was not cold", readBytes)
	}
	if nonce := measured.getAccount(last.Sender).nonce; nonce != last.Nonce+1 {
		b.Fatalf("the last sender has nonce %d, expected %d", nonce, last.Nonce+1)
	}
}
