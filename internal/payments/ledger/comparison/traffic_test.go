//go:build linux

package comparison

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"

	"github.com/bulrush-network/bulrush/internal/chain"
)

func getAddress(number int) chain.PublicKey {
	return sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(number)))
}

// payment is a transfer between numbered genesis accounts. Generating one reads no store, so it
// warms no cache.
type payment struct {
	sender, recipient int
	amount, nonce     uint64
}

// traffic approximates a Zipf distribution with exponent 1, scattered over the accounts.
type traffic struct {
	random *rand.Rand
	nonces []uint32
}

func newTraffic(accountCount int) *traffic {
	return &traffic{random: rand.New(rand.NewPCG(1, 1)), nonces: make([]uint32, accountCount)}
}

func (t *traffic) drawAccount() int {
	const scatterPrime = 2654435761
	return (int(math.Pow(float64(len(t.nonces)+1), t.random.Float64())) - 1) * scatterPrime % len(t.nonces)
}

func (t *traffic) generatePayments(count int) []payment {
	payments := make([]payment, count)
	for index := range payments {
		sender := t.drawAccount()
		payments[index] = payment{sender, t.drawAccount(), 1 + t.random.Uint64N(200), uint64(t.nonces[sender])}
		t.nonces[sender]++
	}
	return payments
}
