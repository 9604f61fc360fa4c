package blockstore_test

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestLateCertificateOfAHigherThresholdIsStored(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 1100, 0)
	node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(1)}
	testutil.RequireNoError(t, node.Open())
	testutil.RequireNoError(t, node.AppendUntil(1100))
	testutil.RequireNoError(t, node.Store.SetCertificate(testkit.NewCertificate(blocks.Network, 103, blocks.Records[1040].Commit, 4)))
	if found, err := node.Store.FindCertificate(1, 66); err != nil || found.Commit.Height != 1040 {
		t.Errorf("the certificate is %+v with error %v, expected that of height 1040", found, err)
	}
}

func TestBlocksBeforeARestoreKeepTheCertificateOfEachThreshold(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 95, 0)
	node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(1)}
	testutil.RequireNoError(t, node.Open())
	testutil.RequireNoError(t, node.AppendUntil(95))
	testutil.RequireNoError(t, node.Store.SetCertificate(testkit.NewCertificate(blocks.Network, 0, blocks.Records[5].Commit, 4)))
	testutil.RequireNoError(t, node.Store.StoreLatestCertificate())
	node.FS.Crash()
	testutil.RequireNoError(t, node.Open())
	if found, err := node.Store.FindCertificate(1, 66); err != nil || found.Commit.Height != 5 {
		t.Errorf("the certificate is %+v with error %v, expected that of height 5", found, err)
	}
}

func TestLastCertificateOfAThresholdIsStoredBeforeItIsDistant(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 1100, 0)
	node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(1)}
	testutil.RequireNoError(t, node.Open())
	testutil.RequireNoError(t, node.AppendUntil(95))
	testutil.RequireNoError(t, node.Store.SetCertificate(testkit.NewCertificate(blocks.Network, 0, blocks.Records[5].Commit, 4)))
	testutil.RequireNoError(t, node.AppendUntil(1100))
	node.FS.Crash()
	testutil.RequireNoError(t, node.Open())
	certificates, err := node.Store.ListStoredCertificates(chain.HeightRange{First: 1, Last: 50})
	testutil.RequireNoError(t, err)
	var heights chain.FinalHeights
	for _, certificate := range certificates {
		heights.RaiseHeight(certificate.Commit.Height, certificate.GetThreshold(blocks.Network.Validators))
	}
	if heights[66] != 5 || heights[33] <= 5 || heights[33] > 50 {
		t.Errorf("the stored heights are %d at 66%% and %d at 33%%, expected 5, and 6 to 50", heights[66], heights[33])
	}
}
