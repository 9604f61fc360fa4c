package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// forgedResultBackend takes the result of each submission from the branch of the retired keys.
type forgedResultBackend struct{ *branchBackend }

func (b forgedResultBackend) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	b.retired.WatchTransfers(ctx, request, deliver)
}

func (b forgedResultBackend) ReadExpiryProofs(ctx context.Context, keys []transfer.Key, threshold Percent) ([]api.ExpiryProof, error) {
	return b.retired.ReadExpiryProofs(ctx, keys, threshold)
}

// resultBoundary is a height above every forged one, and below that of the true result.
const resultBoundary = 5

// newForgedResultBackend returns a chain that has applied payment, or has let it expire, just after resultBoundary.
func newForgedResultBackend(t *testing.T, isApplied bool, forgeBlocks func(*rpctest.Chain, transfer.Transfer)) (_ forgedResultBackend, payment Transfer) {
	backend := &branchBackend{Chain: rpctest.NewChain(t, "test"), retired: rpctest.NewChain(t, "test")}
	signed := backend.SignTransfer(0, 0, 5)
	forgeBlocks(backend.retired, signed)
	for range resultBoundary {
		backend.AdvanceTime(0)
	}
	if isApplied {
		backend.Order(signed)
	}
	time.Sleep(2 * testWindow)
	backend.AdvanceTime(0)
	replaceAllKeys(t, backend.Chain, "second")
	time.Sleep(afterTrustPeriod)
	backend.AdvanceTime(0)
	return forgedResultBackend{backend}, Transfer(signed)
}

// startBoundaryClient returns a client whose link boundary is at height, or at the trusted height if that is 0.
func startBoundaryClient(t *testing.T, ledger *rpctest.Chain, height Height, backends ...api.Backend) *Client {
	client, _ := startClient(t, ledger, Config{}, backends...)
	_, err := client.FetchLatestEpoch(t.Context())
	if expectNoError(t, err); height == 0 {
		height = client.findTrustedHeight()
	}
	client.ancestry.linkDistance = client.findTrustedHeight() - height
	return client
}

func TestRetiredKeysForgeNoResultAtADistantHeight(t *testing.T) {
	type forgery struct {
		forgeBlocks func(*rpctest.Chain, transfer.Transfer)
		isApplied   bool
		boundary    Height
	}
	forgeExpiry := func(retired *rpctest.Chain, _ transfer.Transfer) { retired.AdvanceTime(testWindow) }
	forgeRejection := func(retired *rpctest.Chain, signed transfer.Transfer) {
		retired.Order(retired.SignTransfer(0, 1, rpctest.InitialBalance-2*retired.Network.Parameters.TransferFee), signed)
	}
	runCases(t, map[string]forgery{
		"expiry":                      {forgeExpiry, true, resultBoundary},
		"expiry of an old payment":    {forgeExpiry, true, 0},
		"rejection":                   {forgeRejection, true, resultBoundary},
		"rejection of an old payment": {forgeRejection, true, 0},
		"application":                 {func(retired *rpctest.Chain, signed transfer.Transfer) { retired.Order(signed) }, false, resultBoundary},
	}, func(t *testing.T, current forgery) {
		backend, payment := newForgedResultBackend(t, current.isApplied, current.forgeBlocks)
		id := payment.ComputeID(backend.Network.ChainID)
		startHostileClient := func() *Client { return startBoundaryClient(t, backend.Chain, current.boundary, backend) }
		expectResult(t, startHostileClient().Submit(t.Context(), payment, SubmitOptions{MaxRefusals: 2}), StatusUnknown, ReasonInvalidProof)
		if _, err := backend.retired.LookupTransfer(t.Context(), id, 1, false); err != nil {
			_, _, err = startHostileClient().GetExpiryProof(t.Context(), payment, 0)
			expectInvalid(t, "the expiry proof", err)
		} else {
			_, _, err = startHostileClient().GetProof(t.Context(), id, 0)
			expectInvalid(t, "the receipt", err)
			_, err = startHostileClient().LookupTransfer(t.Context(), id, 0)
			expectInvalid(t, "the look-up", err)
		}
		client := startBoundaryClient(t, backend.Chain, current.boundary, backend, nil)
		preferFirstNode(client)
		result := client.Submit(t.Context(), payment, SubmitOptions{})
		if !result.IsTerminal() || (result.Status == StatusFinal && result.Outcome == Applied) != current.isApplied || backend.forgedCount.Load() == 0 {
			t.Errorf("the result is %+v after %d forged responses, expected that of the honest node", result, backend.forgedCount.Load())
		}
	})
}

func TestOldAppliedTransferNeedsNoHeaderBelowTheLinkBoundary(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		backend, payment := newForgedResultBackend(t, true, func(*rpctest.Chain, transfer.Transfer) {})
		archive := &heightRangeBackend{Chain: backend.Chain}
		result := startBoundaryClient(t, backend.Chain, 0, archive).Submit(t.Context(), payment, SubmitOptions{})
		if expectResult(t, result, StatusFinal, ""); archive.headerCount.Load() != 0 {
			t.Errorf("the client has read %d headers, expected 0", archive.headerCount.Load())
		}
	})
}

// buildSteppedChain returns a chain whose genesis keys have retired after blockCount blocks, one per second.
// It calls visitBlock after each of those.
func buildSteppedChain(t *testing.T, blockCount int, visitBlock func(ledger *rpctest.Chain)) *rpctest.Chain {
	ledger := rpctest.NewChain(t, "test")
	for range blockCount {
		time.Sleep(time.Second)
		ledger.AdvanceTime(0)
		visitBlock(ledger)
	}
	time.Sleep(testWindow)
	replaceAllKeys(t, ledger, "second")
	time.Sleep(afterTrustPeriod)
	ledger.AdvanceTime(0)
	return ledger
}

func TestRetiredKeysMoveNoTimeToADistantHeight(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const blockCount, expectedHeight = 40, 38
		// Every forged block has the time of the last true one.
		retired := rpctest.NewChain(t, "test")
		retired.AdvanceTime(blockCount * time.Second)
		for range blockCount - 10 {
			retired.AdvanceTime(0)
		}
		instant := time.Now().Add(expectedHeight * time.Second)
		backend := &branchBackend{Chain: buildSteppedChain(t, blockCount, func(*rpctest.Chain) {}), retired: retired}
		client := startBoundaryClient(t, backend.Chain, blockCount-5, backend)
		if height, err := client.FindLastHeight(t.Context(), instant); err != nil || height != expectedHeight {
			t.Errorf("the height is %d with error %v, expected %d", height, err, expectedHeight)
		}
		if forged, err := client.proveCommit(t.Context(), blockCount/2, DefaultThreshold, nil); err != nil || !forged.commit.Time.ToTime().After(instant) {
			t.Errorf("the distant commit is %+v with error %v, expected a forged time", forged, err)
		}
	})
}

func TestSearchForARecentTimeNeedsNoBlockAtTheTrustedHeight(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildSteppedChain(t, 10, func(*rpctest.Chain) {})
		firstHeight := ledger.GetFinalHeight(1) + 1
		for range 3 * firstHeight {
			time.Sleep(time.Second)
			ledger.AdvanceTime(0)
		}
		instant, expectedHeight := time.Now(), ledger.GetFinalHeight(1)
		time.Sleep(time.Second)
		ledger.AdvanceTime(0)
		client := startBoundaryClient(t, ledger, 0, &heightRangeBackend{Chain: ledger, nextHeight: firstHeight})
		if height, err := client.FindLastHeight(t.Context(), instant); err != nil || height != expectedHeight {
			t.Errorf("the height is %d with error %v, expected %d", height, err, expectedHeight)
		}
		if _, err := client.proveCommit(t.Context(), client.findTrustedHeight(), DefaultThreshold, nil); err == nil || client.findTrustedHeight() <= 1 {
			t.Errorf("the error at trusted height %d is %v, expected a pruned block after a retirement", client.findTrustedHeight(), err)
		}
	})
}

// longChainBackend proves each height of the branch with the certificate of its last block, unless servesShortChains is set.
type longChainBackend struct {
	*branchBackend
	servesShortChains bool
}

func (b *longChainBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, _ bool) (*api.CommitChain, error) {
	lastHeight := b.retired.GetFinalHeight(1)
	if b.servesShortChains || height == 0 || height > lastHeight {
		return b.branchBackend.WaitForCommitChain(ctx, height, threshold, false)
	}
	b.forgedCount.Add(1)
	commitChain, err := b.retired.WaitForCommitChain(ctx, lastHeight, threshold, false)
	for ; height < lastHeight && err == nil; height++ {
		var block *api.Block
		if block, err = b.retired.ReadBlockHeader(ctx, height, 1); err == nil {
			commitChain.Commits = append(commitChain.Commits, block.Commit)
		}
	}
	return commitChain, err
}

// The forged commits begin within the range of the honest archive, and end after it.
func TestArchiveOfAHeightRangeDisprovesALongerForgery(t *testing.T) {
	const forgedHeight, blockCount = 12, 40
	reads := map[string]func(context.Context, *Client, *longChainBackend, Hash) error{
		"receipt": func(ctx context.Context, client *Client, _ *longChainBackend, id Hash) error {
			_, err := client.fetchProof(ctx, findNode(client, 0), id, DefaultThreshold, false)
			return err
		},
		"chain from a true commit": func(ctx context.Context, client *Client, _ *longChainBackend, _ Hash) error {
			_, err := client.fetchCommit(ctx, findNode(client, 0), 1, DefaultThreshold)
			return err
		},
		"chain of a file": func(ctx context.Context, client *Client, _ *longChainBackend, _ Hash) error {
			_, err := client.fetchCommitChain(ctx, findNode(client, 0), 1, DefaultThreshold, false)
			return err
		},
		"page": func(ctx context.Context, client *Client, backend *longChainBackend, _ Hash) error {
			backend.servesShortChains = true
			_, err := client.readPage(ctx, findNode(client, 0), blockQuery{BlockRange: BlockRange{From: 1, To: blockCount - 10, Threshold: DefaultThreshold}})
			return err
		},
	}
	runCases(t, reads, func(t *testing.T, read func(context.Context, *Client, *longChainBackend, Hash) error) {
		branch := &branchBackend{}
		var id Hash
		branch.Chain = buildSteppedChain(t, 5*blockCount, func(ledger *rpctest.Chain) {
			if ledger.GetFinalHeight(1) == forgedHeight-1 {
				signed := ledger.SignTransfer(0, 0, 5)
				branch.retired, id = ledger.Clone(), signed.ComputeID(ledger.Network.ChainID)
				branch.retired.ForgeBlock(signed)
				for range blockCount - forgedHeight {
					branch.retired.AdvanceTime(0)
				}
			}
		})
		backend := &longChainBackend{branchBackend: branch}
		for _, firstHeight := range []Height{1, forgedHeight - 2} {
			archive := &heightRangeBackend{Chain: branch.Chain, firstHeight: firstHeight, lastHeight: forgedHeight + 1, nextHeight: 4 * blockCount}
			err := read(t.Context(), startBoundaryClient(t, branch.Chain, 0, backend, archive), backend, id)
			if (!errors.Is(err, ErrInvalid) && !errors.Is(err, errNoCertificate)) || branch.forgedCount.Load() == 0 {
				t.Errorf("with an archive from height %d, the error is %v after %d forged responses, expected a failed link", firstHeight, err, branch.forgedCount.Load())
			}
		}
		expectNoError(t, read(t.Context(), startBoundaryClient(t, branch.Chain, 0, backend), backend, id)) // Without the archive, the forgery is valid.
	})
}
