package blockstore_test

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// A node that is catching up sets certificates, but keeps its old checkpoint.
func TestStoredCertificatesAboveAnOldCheckpointAreFoundAfterARestart(t *testing.T) {
	node := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 300, 1)}, 10)
	for node.GetHeight() < 300 {
		testutil.RequireNoError(t, errors.Join(node.AppendUncertified(), node.Store.SetCertificate(node.Chain.BuildCertificate(node.GetHeight()))))
	}
	testutil.RequireNoError(t, node.Open())
	if certificate, err := node.Store.FindCertificate(15, 1); err != nil || certificate.Commit.Height > 50 {
		t.Errorf("the certificate for height 15 is %v with error %v, expected the nearest stored one", certificate, err)
	}
}
