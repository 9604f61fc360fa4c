package payments

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestTransferThatAnEarlierProcessTookIsNotRefused(t *testing.T) {
	node, taken := newTestNode(t, false), pooltest.NewTransfer(1, 0, 1, 0)
	node.submitTransfers(33, taken)
	for range 2 {
		node.restartNode()
		node.OnState(replica.StateNoQuorum)
		node.submitTransfers(33, taken).expectResult(api.StatusUnknown, api.ReasonNoQuorum)
		node.submitTransfers(33, pooltest.NewTransfer(2, 0, 1, 0)).expectResult(api.StatusRefused, api.ReasonNoQuorum)
	}
}

func TestTransferThatAPeerForwardedFirstIsNotRefusedAfterARestart(t *testing.T) {
	node, taken := newTestNode(t, false), pooltest.NewTransfer(1, 0, 1, 0)
	if node.pool.Admit(mempool.Submission{Transfers: []transfer.Transfer{taken}})[0].Verdict != mempool.VerdictQueued {
		t.Fatal("the forwarded transfer is not queued")
	}
	node.submitTransfers(33, taken)
	node.restartNode()
	node.OnState(replica.StateNoQuorum)
	node.submitTransfers(33, taken).expectResult(api.StatusUnknown, api.ReasonNoQuorum)
}

func TestNeitherResendsNorLaterProcessesDisplaceAnAcceptedID(t *testing.T) {
	node, taken := newTestNode(t, false), pooltest.NewTransfer(1, 0, 1, 0)
	node.submitTransfers(33, taken)
	node.restartNode()
	resent := slices.Repeat([]transfer.Transfer{pooltest.NewTransfer(2, 0, 1, 0)}, 4096)
	for range maxAcceptedBytes/acceptedPrefixSize/len(resent) + 1 {
		node.submitTransfers(33, resent...)
	}
	node.restartNode()
	node.OnState(replica.StateNoQuorum)
	node.submitTransfers(33, taken).expectResult(api.StatusUnknown, api.ReasonNoQuorum)
}

func TestNodeThatMayLackReportedBlocksRefusesNoValidTransfer(t *testing.T) {
	node, sent := newTestNode(t, false), pooltest.NewTransfer(1, 0, 1, 0)
	node.OnState(replica.StateCatchingUp)
	for continuity := range replica.ContinuityVerified {
		node.OnContinuity(continuity)
		node.submitTransfers(33, sent).expectResult(api.StatusUnknown, api.ReasonCatchingUp)
	}
	node.OnState(replica.StateNoQuorum)
	node.OnContinuity(replica.ContinuityLost)
	node.submitTransfers(33, sent).expectResult(api.StatusUnknown, api.ReasonNoQuorum)
	node.OnContinuity(replica.ContinuityAssumed)
	node.submitTransfers(33, sent).expectResult(api.StatusUnknown, api.ReasonNoQuorum)

	intactNode := newTestNode(t, false)
	intactNode.OnState(replica.StateNoQuorum)
	intactNode.OnContinuity(replica.ContinuityPending)
	intactNode.submitTransfers(33, sent).expectResult(api.StatusUnknown, api.ReasonNoQuorum)
	intactNode.OnContinuity(replica.ContinuityAssumed)
	intactNode.submitTransfers(33, sent).expectResult(api.StatusRefused, api.ReasonNoQuorum)
}

func TestAcceptedIDsKeepTheLatestEntries(t *testing.T) {
	const capacity = maxAcceptedBytes / acceptedPrefixSize
	node := newTestNode(t, false)
	var prefixes []byte
	for index := range uint64(capacity + 5) {
		prefixes = binary.BigEndian.AppendUint64(prefixes, index)
	}
	node.checkError(node.acceptedIDs.appendPrefixes(prefixes))
	node.restartNode()
	for index, isExpected := range map[uint64]bool{5: false, 6: true, capacity + 4: true, capacity + 5: false} {
		var id chain.Hash
		if binary.BigEndian.PutUint64(id[:], index); node.acceptedIDs.hasEarlierID(id) != isExpected {
			t.Errorf("hasEarlierID of entry %d is %t, expected %t", index, !isExpected, isExpected)
		}
	}
}

// restartAfterFault restarts the node without a quorum, on the files that applyFault leaves of the running node.
func (n *testNode) restartAfterFault(applyFault func(*memfs.FS), mountID string) {
	image := n.fileSystem.Clone()
	n.closeNode()
	applyFault(image)
	n.fileSystem, n.mountID = image, mountID
	n.openNode()
	n.OnContinuity(replica.ContinuityAssumed)
	n.OnState(replica.StateNoQuorum)
}

func TestAcceptedTransferIsNotRefusedAfterAPowerLoss(t *testing.T) {
	node, taken := newTestNode(t, false), pooltest.NewTransfer(1, 0, 1, 0)
	node.restartNode()
	node.submitTransfers(33, taken)
	node.restartAfterFault(func(image *memfs.FS) {
		image.Crash()
		// The unsynced content is lost.
		file, err := image.Create(indexDirectory + "/" + acceptedFileName)
		node.checkError(err)
		node.checkError(file.Close())
	}, "second")
	node.submitTransfers(33, taken).expectResult(api.StatusUnknown, api.ReasonNoQuorum)

	node.restartAfterFault((*memfs.FS).Restart, "second")
	node.submitTransfers(33, taken).expectResult(api.StatusUnknown, api.ReasonNoQuorum)
	node.restartNode()
	node.OnState(replica.StateNoQuorum)
	for range forwardLifetimeBlocks {
		node.submitTransfers(33, taken).expectResult(api.StatusUnknown, api.ReasonNoQuorum)
		node.appendTransfers()
		node.reportFinal(33)
	}
	node.submitTransfers(33, taken).expectResult(api.StatusRefused, api.ReasonNoQuorum)
	node.restartAfterFault((*memfs.FS).Restart, "second")
	node.submitTransfers(33, taken).expectResult(api.StatusRefused, api.ReasonNoQuorum)
}

func TestKilledNodeRefusesNewTransfersOnlyWithAMountID(t *testing.T) {
	for mountID, expected := range map[string]api.Status{"second": api.StatusRefused, "": api.StatusUnknown} {
		node := newTestNode(t, false)
		node.mountID = mountID
		node.restartNode() // A reboot after a clean stop loses nothing.
		node.restartAfterFault((*memfs.FS).Restart, mountID)
		node.submitTransfers(33, pooltest.NewTransfer(1, 0, 1, 0)).expectResult(expected, api.ReasonNoQuorum)
	}
}

func TestLostIDsExpireWithoutSubmissions(t *testing.T) {
	node, offered := newTestNode(t, false), pooltest.NewTransfer(1, 0, 1, 0)
	node.restartNode()
	node.restartAfterFault((*memfs.FS).Crash, "second")
	node.submitTransfers(33, offered).expectResult(api.StatusUnknown, api.ReasonNoQuorum)
	node.restartNode()
	for range forwardLifetimeBlocks {
		node.appendTransfers()
		node.reportFinal(33)
	}
	node.restartAfterFault((*memfs.FS).Restart, "second")
	node.submitTransfers(33, offered).expectResult(api.StatusRefused, api.ReasonNoQuorum)
}

func (n *testNode) finalizeEmptyBlocks(blockCount int) {
	for range blockCount {
		n.appendTransfers()
		n.reportFinal(33)
	}
}

func TestNodeThatLostItsHomeRefusesNoTransferAfterItsCatchUp(t *testing.T) {
	node, offered := newTestNode(t, false), pooltest.NewTransfer(1, 0, 1, 0)
	node.OnContinuity(replica.ContinuityLost)
	node.OnContinuity(replica.ContinuityVerified)
	node.OnState(replica.StateNoQuorum)
	node.submitTransfers(33, offered).expectResult(api.StatusUnknown, api.ReasonNoQuorum)
	node.restartNode()
	node.OnState(replica.StateNoQuorum)
	node.submitTransfers(33, offered).expectResult(api.StatusUnknown, api.ReasonNoQuorum)
	node.finalizeEmptyBlocks(forwardLifetimeBlocks)
	node.submitTransfers(33, offered).expectResult(api.StatusRefused, api.ReasonNoQuorum)
}

func TestTransferWhoseIDWasOverwrittenIsRefusedOnlyAfterItsLifetime(t *testing.T) {
	for name, test := range map[string]struct {
		restartCount, blockCount int
		expected                 api.Status
	}{
		"at once":            {0, 0, api.StatusUnknown},
		"by a later process": {1, 0, api.StatusUnknown},
		"after one period":   {0, forwardLifetimeBlocks, api.StatusUnknown},
		"after two periods":  {0, 2 * forwardLifetimeBlocks, api.StatusRefused},
	} {
		t.Run(name, func(t *testing.T) {
			node, taken := newTestNode(t, false), pooltest.NewTransfer(1, 0, 1, 1)
			node.submitTransfers(33, taken)
			halfOfTheFile := slices.Repeat([]byte{1}, maxAcceptedBytes/2)
			node.checkError(node.acceptedIDs.appendPrefixes(halfOfTheFile))
			for range test.restartCount {
				node.restartNode()
			}
			node.checkError(node.acceptedIDs.appendPrefixes(halfOfTheFile))
			node.finalizeEmptyBlocks(test.blockCount)
			node.restartNode()
			if node.acceptedIDs.hasEarlierID(pooltest.GetID(taken)) {
				t.Fatal("the id was not overwritten")
			}
			node.OnState(replica.StateNoQuorum)
			node.submitTransfers(33, taken).expectResult(test.expected, api.ReasonNoQuorum)
		})
	}
}

func TestKnownIssueTransferThatAPeerKeptIsRefusedAfterALoss(t *testing.T) {
	node, taken := newTestNode(t, false), pooltest.NewTransfer(1, 0, 1, 0)
	node.restartNode()
	node.submitTransfers(33, taken)
	node.restartAfterFault(func(image *memfs.FS) { node.checkError(image.Remove(indexDirectory + "/" + acceptedFileName)) }, "second")
	node.OnContinuity(replica.ContinuityVerified)
	node.finalizeEmptyBlocks(forwardLifetimeBlocks)
	testutil.ExpectFailure(t, "a node refuses a transfer that it forwarded before a loss", func() error {
		result := node.submitTransfers(33, taken).receiveResult()
		node.appendTransfers(taken)
		node.reportFinal(33)
		node.submitTransfers(33, taken).expectResult(api.StatusFinal, "")
		if result.Status == api.StatusRefused {
			return errors.New("the result was refused, and then final")
		}
		return nil
	})
}

func TestNodeWithACopiedOrMissingAcceptedFileRefusesNoTransfer(t *testing.T) {
	offered := pooltest.NewTransfer(1, 0, 1, 0)
	copied := newTestNode(t, false)
	copied.closeNode()
	copied.fileSystem = copied.fileSystem.CopyFiles()
	copied.openNode()
	copied.OnState(replica.StateNoQuorum)
	copied.submitTransfers(33, offered).expectResult(api.StatusUnknown, api.ReasonNoQuorum)

	killed := newTestNode(t, false)
	killed.mountID = "second"
	killed.restartNode()
	killed.restartAfterFault(func(image *memfs.FS) { killed.checkError(image.Remove(indexDirectory + "/" + acceptedFileName)) }, "second")
	killed.submitTransfers(33, offered).expectResult(api.StatusUnknown, api.ReasonNoQuorum)
}
