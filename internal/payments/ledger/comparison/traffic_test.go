//go:build linux

package comparison

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// fee is that of the default parameters.
const fee = 1

func getAddress(number int) chain.PublicKey {
	return sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(number)))
}

// payment is a transfer between numbered genesis accounts. Generating one reads no store, so it
// warms no cache.
type payment struct {
	sender, recipient int
	amount, id        uint64
}

// traffic approximates a Zipf distribution with exponent 1, scattered over the accounts.
type traffic struct {
	random      *rand.Rand
	entryCounts []uint32
}

func newTraffic(accountCount int) *traffic {
	return &traffic{random: rand.New(rand.NewPCG(1, 1)), entryCounts: make([]uint32, accountCount)}
}

func (t *traffic) drawAccount() int {
	const scatterPrime = 2654435761
	return (int(math.Pow(float64(len(t.entryCounts)+1), t.random.Float64())) - 1) * scatterPrime % len(t.entryCounts)
}

func (t *traffic) generatePayments(count int) []payment {
	payments := make([]payment, count)
	for index := range payments {
		sender, recipient := t.drawAccount(), t.drawAccount()
		payments[index] = payment{sender, recipient, 1 + t.random.Uint64N(200), t.random.Uint64()}
		if t.entryCounts[sender]++; recipient != sender {
			t.entryCounts[recipient]++
		}
	}
	return payments
}
