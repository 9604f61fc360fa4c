package node

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/peer/mesh"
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

func TestEvidenceAgainstTheOwnKeyDisablesValidatorConnections(t *testing.T) {
	t.Parallel()
	nodes := createNodes(t, 2)
	banned, other := nodes[0].openWithoutServices(t), nodes[1].openWithoutServices(t)
	banned.events.OnEvidence(&chain.Evidence{First: &chain.Header{Creator: banned.validatorIndex}})
	banned.mesh.Start()
	other.mesh.Start()
	testutil.WaitUntil(t, testTimeout, "the peer's dial is refused", func() bool {
		return slices.ContainsFunc(other.mesh.ListPeers(), func(stats mesh.PeerStats) bool {
			return stats.DialError != nil && strings.Contains(stats.DialError.Error(), "evidence against its own key")
		})
	})
}
