package accountproof_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const maxDocumentedProofSize = 8000

// sparseSource has the shape of a state of accountCount accounts, with zeros as its content. Only the zero address exists.
type sparseSource struct{ accountCount uint32 }

func (sparseSource) FindAccount(address chain.PublicKey) (index uint32, exists bool, _ error) {
	return 0, address == chain.PublicKey{}, nil
}

func (sparseSource) ReadChunk(_, start, end int) ([]byte, error) { return make([]byte, end-start), nil }

func (s sparseSource) GetAddressSet() (*accountproof.AddressSet, error) {
	return accountproof.NewAddressSet(nil, s.accountCount), nil
}

func (s sparseSource) ListAddresses(accountproof.Bucket) ([]chain.PublicKey, error) {
	return make([]chain.PublicKey, int(s.accountCount)/accountproof.CountBuckets(s.accountCount)), nil
}

func buildSparseState(accountCount uint32) *accountproof.State {
	const chunkSize, addressSize = 512 << 10, len(chain.PublicKey{})
	return &accountproof.State{
		Summary: accountproof.Summary{AccountCount: accountCount, ChunkSize: chunkSize}, Source: sparseSource{accountCount},
		ChunkHashes: make([]chain.Hash, int(accountCount)*(addressSize+accountproof.RecordSize)/chunkSize+2),
	}
}

// buildFullLevels returns changes with entries in every level, none of which is of account 0. So its proof has a page of each.
func buildFullLevels(accountCount uint32, blockSize int) *accountproof.Changes {
	const interval = 1024
	random, changes := rand.New(rand.NewPCG(1, 1)), accountproof.NewChanges(&accountproof.Summary{})
	for height := range chain.Height(2*interval - 1) {
		first := 1 + random.Uint32N(accountCount-uint32(blockSize))
		block := &accountproof.BlockChanges{ChangeCount: blockSize, GetChange: func(position int) (index uint32, balance, counter uint64) { return first + uint32(position), 1, 1 }}
		changes = changes.AddBlock(&chain.Commit{Height: height + 1}, interval, block)
	}
	return changes
}

func TestProofOfAnAccountHasUnder8KBInALargeState(t *testing.T) {
	changes := buildFullLevels(15e6, 300)
	for _, accountCount := range []uint32{15e6, 100e6} {
		encoded, err := buildSparseState(accountCount).ProveCurrent(changes, chain.PublicKey{})
		testutil.RequireNoError(t, err)
		if t.Logf("%d accounts: %d bytes", accountCount, len(encoded)); len(encoded) >= maxDocumentedProofSize {
			t.Errorf("the proof among %d accounts has %d bytes, expected under %d", accountCount, len(encoded), maxDocumentedProofSize)
		}
	}
}

func TestKnownIssueProofOfAbsenceGrowsWithTheState(t *testing.T) {
	proveAbsence := func(accountCount uint32) error {
		encoded, err := buildSparseState(accountCount).ProveSnapshot(chain.PublicKey{1})
		testutil.RequireNoError(t, err)
		if t.Logf("%d accounts: %d bytes", accountCount, len(encoded)); len(encoded) >= maxDocumentedProofSize {
			return fmt.Errorf("the proof among %d accounts has %d bytes, expected under %d", accountCount, len(encoded), maxDocumentedProofSize)
		}
		return nil
	}
	testutil.RequireNoError(t, proveAbsence(10e6))
	testutil.ExpectFailure(t, "a proof of absence lists one of at most 65,536 buckets", func() error { return errors.Join(proveAbsence(15e6), proveAbsence(100e6)) })
}
