package rpc

import (
	"errors"
	"maps"
	"net/netip"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestFaucetKeepsItsTotalInEveryHour(t *testing.T) {
	const grantsPerHour = 5
	f, err := newFaucet(FaucetConfig{Key: keys.Generate(), Amount: 1, GrantsPerHour: grantsPerHour})
	testutil.RequireNoError(t, err)
	start := time.Now()
	for index := range byte(grantsPerHour) {
		testutil.RequireNoError(t, f.beginGrant(start, chain.PublicKey{1, index}, netip.Prefix{}, 100, 1))
	}
	err = f.beginGrant(start.Add(faucetWindow-time.Second), chain.PublicKey{}, netip.Prefix{}, 100, 1)
	testutil.CheckErrorContains(t, err, "limit of 5 grants per hour")
	testutil.RequireNoError(t, f.beginGrant(start.Add(faucetWindow), chain.PublicKey{}, netip.Prefix{}, 100, 1))
}

func TestFaucetReservesOpenGrantsAndReleasesFailedOnes(t *testing.T) {
	f, err := newFaucet(FaucetConfig{Key: keys.Generate(), Amount: 9, GrantsPerHour: 10})
	testutil.RequireNoError(t, err)
	beginGrant := func(recipient byte) error {
		return f.beginGrant(time.Now(), chain.PublicKey{recipient}, netip.Prefix{}, 29, 10)
	}
	testutil.RequireNoError(t, errors.Join(beginGrant(1), beginGrant(2)))
	testutil.CheckErrorContains(t, beginGrant(3), "spendable balance 29")
	f.endGrant(chain.PublicKey{1}, true)
	f.endGrant(chain.PublicKey{2}, false)
	testutil.CheckErrorContains(t, beginGrant(1), "already received")
	testutil.RequireNoError(t, beginGrant(2))
}

// memoryGrantStore fails with err, if that is set.
type memoryGrantStore struct {
	grants map[chain.PublicKey]Grant
	err    error
}

func (s *memoryGrantStore) ReadGrants(time.Time, time.Duration) (map[chain.PublicKey]Grant, error) {
	return maps.Clone(s.grants), nil
}

func (s *memoryGrantStore) StoreGrant(grants map[chain.PublicKey]Grant, _ chain.PublicKey) error {
	if s.err == nil {
		s.grants = maps.Clone(grants)
	}
	return s.err
}

func TestFaucetCountsExactlyTheStoredGrants(t *testing.T) {
	store := &memoryGrantStore{grants: map[chain.PublicKey]Grant{}, err: errors.New("the disk is full")}
	config := FaucetConfig{Key: keys.Generate(), Amount: 1, GrantsPerHour: 10, Store: store}
	f, err := newFaucet(config)
	testutil.RequireNoError(t, err)
	beginGrant := func(recipient byte) error {
		return f.beginGrant(time.Now(), chain.PublicKey{recipient}, netip.Prefix{}, 100, 1)
	}
	testutil.CheckErrorContains(t, beginGrant(1), "the disk is full")
	store.err = nil
	testutil.RequireNoError(t, errors.Join(beginGrant(1), beginGrant(2)))
	f.endGrant(chain.PublicKey{2}, false)
	f, err = newFaucet(config)
	testutil.RequireNoError(t, err)
	testutil.CheckErrorContains(t, beginGrant(1), "already received")
	testutil.RequireNoError(t, beginGrant(2))
}
