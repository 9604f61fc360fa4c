package pooltest

import (
	"math"
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Traffic generates valid transfers whose senders and recipients approximate a Zipf
// distribution with exponent 1, scattered over the account table.
type Traffic struct {
	random       *rand.Rand
	accountCount int
}

// NewTraffic returns the same traffic for every call with accountCount.
func NewTraffic(accountCount int) *Traffic {
	return &Traffic{random: rand.New(rand.NewPCG(1, 1)), accountCount: accountCount}
}

func (t *Traffic) drawAccount() int {
	const scatterPrime = 2654435761
	rank := int(math.Pow(float64(t.accountCount+1), t.random.Float64())) - 1
	return rank * scatterPrime % t.accountCount
}

// GenerateTransfers returns the next count transfers.
func (t *Traffic) GenerateTransfers(count int) []transfer.Transfer {
	transfers := make([]transfer.Transfer, count)
	for index := range transfers {
		transfers[index] = NewTransfer(t.drawAccount(), t.drawAccount(), 1+t.random.Uint64N(20), t.random.Uint64())
	}
	return transfers
}

// GeneratePayloads returns the next blockCount payloads of blockSize transfers. They
// are outside the Go heap, so that they do not reduce the frequency of garbage collection.
func (t *Traffic) GeneratePayloads(tb testing.TB, executor *ledger.Ledger, blockCount, blockSize int) [][]byte {
	memory, err := unix.Mmap(-1, 0, blockCount*(blockSize+1)*ledger.MaxEntrySize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = unix.Munmap(memory) })
	payloads, remaining := make([][]byte, blockCount), memory
	for index := range payloads {
		size := copy(remaining, BuildPayload(tb, executor, t.GenerateTransfers(blockSize)...).GetBytes())
		payloads[index], remaining = remaining[:size:size], remaining[size:]
	}
	return payloads
}
