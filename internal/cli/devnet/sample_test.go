package devnet

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// brieflyStalledBackend has no quorum during the first query for a certificate.
type brieflyStalledBackend struct {
	*rpctest.Chain
	hasStalled atomic.Bool
}

func (b *brieflyStalledBackend) WaitForCommitChain(ctx context.Context, height chain.Height, threshold chain.Percent, acceptsSummit bool) (*api.CommitChain, error) {
	if !b.hasStalled.Swap(true) {
		return nil, &api.UnavailableError{Reason: api.ReasonNoQuorum}
	}
	return b.Chain.WaitForCommitChain(ctx, height, threshold, acceptsSummit)
}

func TestSampleTransferOutlastsABriefStall(t *testing.T) {
	backend, directory := &brieflyStalledBackend{Chain: rpctest.NewChain(t, "test")}, t.TempDir()
	backend.AdvanceTime(0)
	for _, name := range []string{sampleKeyName, faucetKeyName} {
		path := getKeyPath(directory, name)
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testutil.RequireNoError(t, rpctest.DeriveKey(name, 0).Save(path))
	}
	manifest := &Manifest{
		GenesisFile: filepath.Join(directory, "genesis.json"),
		Validators:  []Node{{APIURL: backend.StartServer(t, rpc.Config{Backend: backend}).URL}},
	}
	testutil.RequireNoError(t, os.WriteFile(manifest.GenesisFile, backend.Genesis, 0o600))
	testutil.RequireNoError(t, sendSampleTransfer(t.Context(), Options{Directory: directory, Output: io.Discard}, manifest))
	if height := backend.GetFinalHeight(1); height != 2 || !backend.hasStalled.Load() {
		t.Errorf("the height is %d and hasStalled is %t, expected 2 and true", height, backend.hasStalled.Load())
	}
}
