package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestObserverTakesOnlyRequestedAndValidCertificatesOfItsOwnBlocks(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 9, 1)
	node := &blockstoretest.Node{Chain: blocks, FS: memfs.New(1)}
	observer, host := startObserver(t, node)
	testutil.RequireNoError(t, node.AppendUntil(5))
	advanceObserver := func() {
		_, err := observer.Advance(observer.now + observerCertificateInterval)
		testutil.RequireNoError(t, err)
	}
	deliverCertificate := func(certificate *chain.Certificate) {
		response := certificate.Append([]byte{kindCertificateResponse})
		testutil.RequireNoError(t, observer.HandleMessage(observer.now, transport.PeerID(observer.heavierCertificates.peer), response))
		advanceObserver()
	}
	valid := testkit.NewCertificate(blocks.Network, 0, blocks.Records[3].Commit, 4)
	forged := valid.Clone()
	forged.Headers[3].Signature[20]++
	// The first response precedes the first request.
	deliverCertificate(valid)
	deliverCertificate(forged)
	deliverCertificate(testkit.NewCertificate(blocks.Network, 0, chain.Commit{Height: 4}, 4))
	deliverCertificate(testkit.NewCertificate(blocks.Network, 0, blocks.Records[7].Commit, 4))
	if host.finalHeights[66] != 0 || host.penaltyCount != 1 {
		t.Fatalf("height at 66%% is %d after %d penalties, expected 0 and 1", host.finalHeights[66], host.penaltyCount)
	}
	testutil.RequireNoError(t, node.AppendUntil(9))
	if advanceObserver(); host.finalHeights[66] != 7 {
		t.Errorf("height at 66%% is %d, expected 7", host.finalHeights[66])
	}
}

func FuzzDecodeCertificateMessage(f *testing.F) {
	blocks := blockstoretest.NewChain(f, 4, 1, 1)
	f.Add(blocks.BuildCertificate(1).Append([]byte{kindCertificateResponse}))
	f.Add(append([]byte{kindCertificateRequest}, make([]byte, chain.MaxThreshold+1)...))
	f.Fuzz(func(_ *testing.T, encoded []byte) {
		if _, certificate, err := decodeCertificateMessage(blocks.Network, encoded); err == nil && certificate != nil {
			_, _ = certificate.Verify(blocks.Network, testkit.Verifier{})
		}
	})
}
