package devnet

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// brieflyStalledBackend has no quorum during the first call of WaitForNewBlocks.
type brieflyStalledBackend struct {
	*rpctest.Chain
	hasStalled atomic.Bool
}

func (b *brieflyStalledBackend) WaitForNewBlocks(context.Context) error {
	if !b.hasStalled.Swap(true) {
		return &api.UnavailableError{Reason: api.ReasonNoQuorum}
	}
	return nil
}

func TestSampleTransferOutlastsABriefStall(t *testing.T) {
	backend, directory := &brieflyStalledBackend{Chain: rpctest.NewChain(t, "test")}, t.TempDir()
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
	if height := backend.GetFinalHeight(1); height != 1 || !backend.hasStalled.Load() {
		t.Errorf("the height is %d and hasStalled is %t, expected 1 and true", height, backend.hasStalled.Load())
	}
}
