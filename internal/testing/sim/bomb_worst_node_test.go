package sim

import (
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestKnownIssueLayeredBombCostOfTheWorstNodeVaries(t *testing.T) {
	requireBombTests(t)
	t.Parallel()
	testutil.ExpectFailure(t, "the worst node's cost of a layered bomb varies by over 10%", func() error {
		for seed := uint64(1); seed <= 4; seed++ {
			small := runLayeredBomb(t, seed, 10_000, func(*run) {}).maxFetchedBytes
			large := runLayeredBomb(t, seed, 100_000, func(*run) {}).maxFetchedBytes
			if 10*max(small, large) > 11*min(small, large) {
				return fmt.Errorf("seed %d: %d bytes at 10,000 forks and %d at 100,000", seed, small, large)
			}
		}
		return nil
	})
}
