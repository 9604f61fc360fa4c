package genesis

import (
	"cmp"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// UnownedAddresses counts the addresses that no key can have, other than the treasury.
type UnownedAddresses struct {
	Count int
	// Example describes one of them.
	Example error

	mutex sync.Mutex
}

// ScanAccounts yields accounts unchanged. The fields are valid once the sequence has ended. It uses
// all cores, because decompressing a key takes several times as long as parsing its row.
func (u *UnownedAddresses) ScanAccounts(accounts AccountSequence) AccountSequence {
	const batchSize = 4096
	return func(yield func(Account, error) bool) {
		var workers errgroup.Group
		workers.SetLimit(runtime.GOMAXPROCS(0))
		var addresses []chain.PublicKey
		for account, err := range accounts {
			if !yield(account, err) || err != nil {
				break
			}
			addresses = append(addresses, account.Address)
			if batch := addresses; len(batch) == batchSize {
				workers.Go(func() error {
					u.countAddresses(batch)
					return nil
				})
				addresses = make([]chain.PublicKey, 0, batchSize)
			}
		}
		u.countAddresses(addresses)
		_ = workers.Wait() // No worker returns an error.
	}
}

func (u *UnownedAddresses) countAddresses(addresses []chain.PublicKey) {
	for _, address := range addresses {
		if err := sigverify.ValidatePublicKey(address); err != nil && address != transfer.TreasuryAddress {
			u.mutex.Lock()
			u.Count, u.Example = u.Count+1, cmp.Or(u.Example, err)
			u.mutex.Unlock()
		}
	}
}
