package node

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// openWithoutServices returns the components of a node whose loop does not run.
func (n *testNode) openWithoutServices(t *testing.T) *node {
	opened, err := home.Open(n.directory)
	testutil.RequireNoError(t, err)
	opened.Config = n.settings
	components := &node{home: opened, closers: []func() error{opened.Close}, logger: slog.New(slog.DiscardHandler)}
	components.profiler = newStageProfiler(components.getTime)
	components.validatorIndex, components.isValidator = opened.Network.Validators.FindIndex(n.key.GetPublicKey())
	t.Cleanup(func() {
		for _, closeComponent := range slices.Backward(components.closers) {
			testutil.RequireNoError(t, closeComponent())
		}
	})
	testutil.RequireNoError(t, components.openMesh())
	testutil.RequireNoError(t, components.openReplica(t.Context()))
	return components
}

func TestDiskCapReservesSpaceForASecondLedger(t *testing.T) {
	t.Parallel()
	only := createNodes(t, 1)[0].openWithoutServices(t)
	ledgerBytes := only.ledger.GetDiskUsage()
	if reservedBytes := only.getReservedBytes() - only.payments.GetDiskUsage() - only.replica.GetLogBytes(); reservedBytes < ledgerBytes || ledgerBytes == 0 {
		t.Errorf("%d bytes are reserved beside the indexes and the log, expected the ledger's %d", reservedBytes, ledgerBytes)
	}
}
