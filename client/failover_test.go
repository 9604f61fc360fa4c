package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

func TestRefusalWithAClientsReasonCannotHideAnAcceptance(t *testing.T) {
	t.Parallel()
	for _, reason := range []Reason{ReasonInvalidProof, ReasonInvalidSignature, ReasonCanceled} {
		ledger := rpctest.NewChain(t, "test")
		backend := &faultyBackend{Chain: ledger}
		backend.submit = func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
			behaviors := []submitFunction{respondToAll(api.Result{Status: api.StatusUnknown, Reason: api.ReasonHalted}), refuseAll(reason), ledger.Submit}
			behaviors[min(backend.receivedCount.Load()-1, 2)](ctx, request, deliver)
		}
		client, _ := startClient(t, ledger, Config{RetryDelay: time.Millisecond}, backend)
		expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{MaxRefusals: 2}), StatusFinal, "")
	}
}

func TestSubmissionTriesEveryNodeBeforeItRepeatsOne(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	refusing := &faultyBackend{Chain: ledger, submit: refuseAll(ReasonNoQuorum)}
	client, _ := startClient(t, ledger, Config{RetryDelay: time.Millisecond}, nil, refusing, refusing, refusing, refusing)
	postponeHedges(client)
	findNode(client, 0).pauseRequests(maxAvoidance)
	expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{MaxRefusals: 5}), StatusFinal, "")
}

// prunedBackend has deleted its first blocks.
type prunedBackend struct{ *rpctest.Chain }

func (prunedBackend) GetStatus() api.NodeStatus {
	return api.NodeStatus{State: "voting", EarliestHeight: 100}
}

func (prunedBackend) LookupTransfer(context.Context, Hash, Percent, bool) (api.Result, error) {
	return api.Result{}, api.ErrNotFound
}

func TestSearchReachesTheArchive(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	pruned, signed := prunedBackend{ledger}, signTransfer(ledger, 0, 0, 1)
	id := signed.ComputeID(ledger.Network.ChainID)
	for _, isArchiveDown := range []bool{false, true} {
		client, servers := startClient(t, ledger, Config{}, nil, pruned, pruned, pruned)
		client.stragglerTimeout = time.Hour
		findNode(client, 0).pauseRequests(maxAvoidance)
		if isArchiveDown {
			servers[0].StopAndReservePort(t)
		}
		_, lookupErr := client.LookupTransfer(t.Context(), id, 0)
		_, _, proofErr := client.GetProof(t.Context(), id, 0)
		if err := errors.Join(lookupErr, proofErr); errors.Is(err, ErrNotFound) || (err != nil) != isArchiveDown {
			t.Errorf("with isArchiveDown %t the error is %v", isArchiveDown, err)
		}
		if _, err := client.LookupTransfer(t.Context(), Hash{1}, 0); errors.Is(err, ErrNotFound) == isArchiveDown {
			t.Errorf("with isArchiveDown %t the error for an absent id is %v", isArchiveDown, err)
		}
	}
}

func TestFallingNonceReportRepeatsNoID(t *testing.T) {
	t.Parallel()
	allocator, isAssigned := newNonceAllocator(), map[uint64]bool{}
	for _, reportedNonce := range []uint64{1, 2, 1, 5, 0, 1} {
		allocator.setReportedNonce(reportedNonce)
		payment := Transfer{Amount: 5}
		if allocator.assignNonce(&payment); isAssigned[payment.Nonce] {
			t.Fatalf("after the report of nonce %d, a second equal payment has nonce %d", reportedNonce, payment.Nonce)
		}
		isAssigned[payment.Nonce] = true
		allocator.recordResult(&Result{Status: StatusUnknown, Reason: ReasonTimeout, Transfer: payment})
	}
}

func TestExternalSignerIgnoresALaggingMajority(t *testing.T) {
	t.Parallel()
	client, _ := startClient(t, buildChain(t, 2), Config{}, nil, buildChain(t, 1), buildChain(t, 1))
	client.stragglerTimeout = time.Hour
	key := &Key{rpctest.DeriveKey("account", 0)}
	if signed, err := client.NewWallet(&remoteSigner{Signer: key, signingKey: key}).Sign(t.Context(), key.GetPublicKey(), 1); !errors.Is(err, errNodeBehind) {
		t.Errorf("the payment has nonce %d and error %v, expected errNodeBehind", signed.Nonce, err)
	}
}
