package rpc

import (
	"net/netip"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestFaucetKeepsItsTotalInEveryHour(t *testing.T) {
	const grantsPerHour = 5
	f, err := newFaucet(FaucetConfig{Key: keys.Generate(), Amount: 1, GrantsPerHour: grantsPerHour}, new(chain.Network))
	testutil.RequireNoError(t, err)
	start := time.Now()
	for index := range byte(grantsPerHour) {
		testutil.RequireNoError(t, f.checkLimits(start, chain.PublicKey{1, index}, netip.Prefix{}))
		f.grants[chain.PublicKey{1, index}] = grant{time: start}
	}
	err = f.checkLimits(start.Add(faucetWindow-time.Second), chain.PublicKey{}, netip.Prefix{})
	testutil.CheckErrorContains(t, err, "limit of 5 grants per hour")
	testutil.RequireNoError(t, f.checkLimits(start.Add(faucetWindow), chain.PublicKey{}, netip.Prefix{}))
}
