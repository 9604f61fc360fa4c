package proof_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// docs/api.md publishes these files and their thresholds.
func TestPublishedVectorsVerify(t *testing.T) {
	network, err := genesis.Load(filepath.Join("testdata", "genesis.json"))
	testutil.RequireNoError(t, err)
	for name, expected := range map[string]chain.Percent{"certificate.json": 48, "summit.json": 32, "summit-bans.json": 47} {
		contents, err := os.ReadFile(filepath.Join("testdata", name))
		testutil.RequireNoError(t, err)
		decoded, err := proof.DecodeFile(contents, newHistory(network))
		testutil.RequireNoError(t, err)
		if threshold, err := decoded.Verify(newHistory(network), 1); threshold != expected {
			t.Errorf("%s: threshold is %d with error %v, expected %d", name, threshold, err, expected)
		}
	}
}
