package accountproof_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof/accountprooftest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// findAccounts returns count accounts whose addresses have a key of at most maxKey.
func findAccounts(count, maxKey int) (accounts []accountprooftest.Account) {
	const addressSize, batchSize = len(chain.PublicKey{}), 4096
	candidates := make([]byte, batchSize*addressSize)
	for first := 0; len(accounts) < count; first += batchSize {
		for index := range batchSize {
			binary.BigEndian.PutUint64(candidates[index*addressSize:], uint64(first+index))
		}
		for index, key := range accountproof.ComputeKeys(candidates) {
			if int(key) <= maxKey {
				accounts = append(accounts, accountprooftest.Account{Address: chain.PublicKey(candidates[index*addressSize:])})
			}
		}
	}
	return accounts[:count]
}

func TestKnownIssueFullBucketPreventsAProofOfAbsence(t *testing.T) {
	const accountCount, keyCount = 1<<15 - 1, 1 << 16
	proveAbsence := func(maxKey int) error {
		accounts := findAccounts(1+accountCount, maxKey)
		_, err := accountprooftest.NewState(snapshotInterval, 1, accounts[1:]).ProveSnapshot(accounts[0].Address)
		return err
	}
	testutil.RequireNoError(t, proveAbsence(keyCount-1))
	testutil.ExpectFailure(t, "chosen addresses fill a bucket, so its unused addresses have no proof of absence", func() error {
		err := proveAbsence(keyCount/accountproof.CountBuckets(accountCount) - 1)
		if err != nil && !strings.Contains(err.Error(), "bytes, expected at most") {
			t.Fatalf("the error is %v, expected none or one about the proof's size", err)
		}
		return err
	})
}
