package payments

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func runRedirectingNode(t *testing.T, validatorCount int, test func(*testing.T, *testNode)) {
	testutil.RunInBubble(t, func(t *testing.T) {
		node := &testNode{tb: t, network: pooltest.NewNetwork(t, validatorCount), fileSystem: memfs.New(1)}
		node.openNode()
		defer node.closeNode()
		node.appendTransfers()
		test(t, node)
	})
}

// expectAdmission submits offered from the address with clientHash, and checks whether the pool has it afterwards.
func (n *testNode) expectAdmission(isExpected bool, clientHash uint64, offered transfer.Transfer) {
	n.tb.Helper()
	pending := n.submitRequest(n.tb.Context(), api.SubmitRequest{
		Transfers: []transfer.Transfer{offered}, Threshold: 33, Timeout: time.Minute, ConnectionID: api.BuildConnectionID(clientHash, offered.PaymentID),
	})
	if isQueued, _ := n.pool.Contains(pooltest.GetID(offered)); isQueued != isExpected {
		n.tb.Fatalf("the admission of payment %d is %t, expected %t", offered.PaymentID, isQueued, isExpected)
	} else if !isQueued {
		pending.expectResult(api.StatusRefused, api.ReasonOverloaded)
	}
}

func TestLaggingValidatorRefusesOnlyNewTransfers(t *testing.T) {
	runRedirectingNode(t, minRedirectValidators, func(_ *testing.T, node *testNode) {
		transfers := pooltest.NewSequence(1, 0, 4)
		node.appendTransfers(transfers[0])
		node.reportFinal(33)
		node.RecordLag(maxToleratedLag)
		node.expectAdmission(true, 1, transfers[1])

		node.RecordLag(time.Hour)
		node.RecordLag(0)
		node.expectAdmission(false, 1, transfers[2])
		node.submitTransfers(33, transfers[0]).expectResult(api.StatusFinal, "")
		queued := node.submitTransfers(33, transfers[1])
		node.appendOwnBlock()
		node.reportFinal(33)
		queued.expectResult(api.StatusFinal, "")

		time.Sleep(maxRedirectDuration)
		node.expectAdmission(true, 1, transfers[3])
	})
}

func TestLaggingValidatorServesAClientWithoutAnotherNode(t *testing.T) {
	for _, retryDelay := range []time.Duration{0, retryDelay, 2 * returnTimeout} {
		runRedirectingNode(t, minRedirectValidators, func(_ *testing.T, node *testNode) {
			transfers := pooltest.NewSequence(1, 0, 7)
			node.RecordLag(time.Second)
			node.expectAdmission(false, 1, transfers[0])
			node.expectAdmission(false, 1, transfers[1])
			time.Sleep(retryDelay)
			node.RecordLag(time.Second)
			for _, offered := range transfers[:3] {
				node.expectAdmission(true, 1, offered)
			}
			node.expectAdmission(false, 2, transfers[3])

			time.Sleep(firstExemptionDuration)
			node.expectAdmission(false, 1, transfers[4])
			node.expectAdmission(true, 1, transfers[4])
			time.Sleep(exemptionDuration - time.Second)
			node.RecordLag(time.Second)
			node.expectAdmission(true, 1, transfers[5])
			time.Sleep(time.Second)
			node.expectAdmission(false, 1, transfers[6])
		})
	}
}

func TestOccasionalResendAtALaggingValidatorExemptsAClientBriefly(t *testing.T) {
	runRedirectingNode(t, minRedirectValidators, func(_ *testing.T, node *testNode) {
		for transfers := range slices.Chunk(pooltest.NewSequence(1, 0, 6), 2) {
			node.RecordLag(time.Second)
			node.expectAdmission(false, 1, transfers[0])
			node.expectAdmission(true, 1, transfers[0])
			time.Sleep(firstExemptionDuration)
			node.expectAdmission(false, 1, transfers[1])
			time.Sleep(returnTimeout)
		}
	})
}

func TestValidatorOfASmallNetworkRefusesNothingForItsLag(t *testing.T) {
	runRedirectingNode(t, minRedirectValidators-1, func(_ *testing.T, node *testNode) {
		node.RecordLag(time.Hour)
		node.expectAdmission(true, 1, pooltest.NewTransfer(1, 0, 1, 0))
	})
}

func TestLaggingValidatorAdmitsAResendDespiteOtherClientsOfItsAddress(t *testing.T) {
	runRedirectingNode(t, minRedirectValidators, func(_ *testing.T, node *testNode) {
		for transfers := range slices.Chunk(pooltest.NewSequence(1, 0, 12), 4) {
			// Only transfers[1] is resent. The others belong to a client that fails over.
			node.RecordLag(time.Second)
			for _, offered := range transfers[:3] {
				node.expectAdmission(false, 1, offered)
			}
			time.Sleep(retryDelay)
			node.expectAdmission(true, 1, transfers[1])
			node.expectAdmission(false, 1, transfers[3])
			time.Sleep(returnTimeout)
		}
	})
}

func TestResendExemptsItsConnectionDespiteOtherClients(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		state, transfers := newRedirector(time.Minute), pooltest.NewSequence(1, 0, 9)
		state.redirectUntil.Store(int64(time.Hour))
		expectRedirect := func(isExpected bool, connectionID uint64, index int) {
			t.Helper()
			if isRedirected := state.isRedirected(connectionID, transfers[index:index+1]); isRedirected != isExpected {
				t.Fatalf("the redirect of transfer %d is %t, expected %t", index, isRedirected, isExpected)
			} else if isRedirected {
				state.recordRedirect(connectionID, &transfers[index])
			}
		}
		// A client that fails over holds the samples of the address and of sharedConnection.
		const sharedConnection, ownConnection = 1, 2
		expectRedirect(true, sharedConnection, 0)
		for index := 1; index <= 3; index += 2 {
			expectRedirect(true, ownConnection, index)
			expectRedirect(false, ownConnection, index)
			expectRedirect(false, ownConnection, index+1)
			time.Sleep(firstExemptionDuration)
		}
		expectRedirect(true, sharedConnection, 5)
		expectRedirect(false, sharedConnection, 5)
		expectRedirect(false, sharedConnection, 6)
		time.Sleep(exemptionDuration / 2)
		expectRedirect(false, ownConnection, 7)
		expectRedirect(true, sharedConnection, 8)
	})
}

func TestFloodEvictsNoRedirectedTransfer(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const expiryWindow, floodSize = time.Minute, 100_000
		state := newRedirector(expiryWindow)
		state.redirectUntil.Store(int64(time.Hour))
		countRedirects := func(firstNumber, count int) (redirectCount int) {
			offered := make([]transfer.Transfer, 1)
			for number := range count {
				binary.BigEndian.PutUint64(offered[0].Signature[:], uint64(firstNumber+number))
				state.connections[1] = redirectedClient{} // An exemption of the connection would hide an eviction.
				if state.isRedirected(1, offered) {
					state.recordRedirect(1, &offered[0])
					redirectCount++
				}
			}
			return redirectCount
		}
		// Transfers 0 and 1 are the samples of the address and never return, so it gets no exemption.
		countRedirects(0, 1)
		time.Sleep(expiryWindow - time.Second)
		countRedirects(1, 1)
		const resendCount = 100
		if count := countRedirects(2, resendCount); count != resendCount {
			t.Fatalf("%d new transfers were redirected, expected %d", count, resendCount)
		}
		for step := 1; step <= 4; step++ {
			time.Sleep(expiryWindow / 4)
			if count := countRedirects(step*floodSize, floodSize); count < floodSize*99/100 {
				t.Fatalf("step %d: only %d of %d new transfers were redirected", step, count, floodSize)
			}
			if count := countRedirects(2, resendCount); count != 0 {
				t.Fatalf("step %d: %d resends were redirected, expected 0", step, count)
			}
		}
		time.Sleep(2 * expiryWindow)
		if count := countRedirects(4*floodSize+1, resendCount); count != resendCount {
			t.Fatalf("after two expiry windows, the filter still has %d signatures", resendCount-count)
		}
	})
}
