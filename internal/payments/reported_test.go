package payments

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// reportSummit reports a summit proof of 50% for commit.
func (n *testNode) reportSummit(commit chain.Commit) {
	_, signers := testkit.NewNetwork(n.network.Validators.Weights, n.network.Parameters)
	n.OnSummitProof(testkit.SignSummitProof(n.network, testkit.NewSummitProof(n.network, commit, nil, 0, 1, 2, 3), signers))
}

func TestReportedBlocksAreServedInEveryState(t *testing.T) {
	node, ctx := newTestNode(t, true), t.Context()
	node.appendPayments(1)
	node.certifyLastBlock()
	sent := pooltest.NewTransfer(1, 2, 5, 1)
	node.reportSummit(node.appendTransfers(sent))
	node.reportFinal(66)
	// A restart empties the cache.
	node.recentBlocks.mutex.Lock()
	clear(node.recentBlocks.byHeight)
	node.recentBlocks.mutex.Unlock()
	for _, state := range []replica.State{replica.StateCatchingUp, replica.StateNoQuorum, replica.StateHalted} {
		node.OnState(state)
		result, lookupErr := node.LookupTransfer(ctx, pooltest.GetID(sent), 66, true)
		block, blockErr := node.ReadBlock(ctx, 2, 66, true)
		commitChain, chainErr := node.WaitForCommitChain(newCanceledContext(), 2, 33, true)
		page, historyErr := node.ListAccountTransfers(ctx, api.HistoryRequest{Address: sent.Sender, Limit: 9})
		node.checkError(errors.Join(lookupErr, blockErr, chainErr, historyErr))
		if node.GetFinalHeight(66) != 2 || result.Threshold != 66 || block.Threshold != 66 || commitChain.Summit == nil || len(page.Entries) != 2 {
			t.Errorf("%s: result is %+v, block %+v, chain %+v and history %+v", state, result, block, commitChain, page)
		}
	}
}

func TestCertificateOfCatchUpIsNotServedBeforeItIsReported(t *testing.T) {
	node := newTestNode(t, false)
	node.OnState(replica.StateCatchingUp)
	node.appendPayments(2)
	node.certifyLastBlock()
	_, err := node.WaitForCommitChain(t.Context(), 1, 33, false)
	checkUnavailable(t, err, api.ReasonCatchingUp)
	if height := node.GetFinalHeight(33); height != 0 {
		t.Errorf("final height is %d, expected 0, which the node would report in state voting", height)
	}
}

func TestSummitProofIsKeptUntilAProofOfItsThresholdCoversIt(t *testing.T) {
	node := newTestNode(t, false)
	node.reportSummit(node.appendTransfers())
	node.appendPayments(2 * maxSummitDepth)
	node.reportFinal(33)
	node.OnCertificate(testkit.NewCertificate(node.network, 0, node.store.GetLastCommit(), 3))
	_, err := node.WaitForCommitChain(newCanceledContext(), 1, 50, true)
	node.checkError(err)
	node.OnCertificate(testkit.NewCertificate(node.network, 0, node.store.GetLastCommit(), 4))
	if count := len(node.report.Load().summits); count != 0 {
		t.Errorf("the service holds %d summit proofs, expected none", count)
	}
}

func TestBlockThatIsExecutedButNotStoredGivesNoNegativeResult(t *testing.T) {
	node := newTestNode(t, false)
	node.appendPayments(1)
	node.reportFinal(33)
	sent := pooltest.NewTransfer(1, 2, 5, 1)
	payload := pooltest.BuildPayload(t, node.config.Ledger, sent)
	block := pooltest.NewBlock(node.store.GetLastCommit(), payload.GetBytes())
	commit, outcomes, err := node.GetApplication().Execute(block, payload)
	node.checkError(err)
	node.GetApplication().PublishExecution(&commit, payload, outcomes)

	node.submitRequest(t.Context(), api.SubmitRequest{Transfers: []transfer.Transfer{sent}, Threshold: 33, Timeout: time.Millisecond}).
		expectResult(api.StatusUnknown, api.ReasonTimeout)
	_, err = node.LookupTransfer(newCanceledContext(), pooltest.GetID(sent), 33, false)
	checkErrorIs(t, err, context.Canceled)

	node.checkError(node.store.Append(&blockstore.Record{Commit: commit, Block: block, Payload: payload.GetBytes(), Outcomes: outcomes}))
	if result, err := node.LookupTransfer(t.Context(), pooltest.GetID(sent), 33, false); err != nil || result.Reason != api.ReasonPending {
		t.Errorf("the look-up is %+v with error %v, expected pending", result, err)
	}
	node.reportFinal(33)
	node.submitTransfers(33, sent).expectResult(api.StatusFinal, "")
}

func TestBalanceBelowTheThresholdOfAVotingNodeNamesThatThreshold(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, false)
	sent := node.appendPayments(1)[0]
	node.reportFinal(32)
	_, err := node.GetAccount(t.Context(), sent.Sender)
	if checkUnavailable(t, err, api.ReasonTimeout); err == nil || !strings.Contains(err.Error(), "threshold of 33%") {
		t.Errorf("the error is %v, expected it to name the threshold", err)
	}
}

func TestFinalHeightIsWithheldWhileTheDiskMayBeOld(t *testing.T) {
	node := newTestNode(t, true)
	expectStatus := func(expected api.HeightStatus) {
		t.Helper()
		if status, err := node.WaitForHeightStatus(t.Context(), 33); status != expected || err != nil {
			t.Errorf("the status is %d with error %v, expected %d", status, err, expected)
		}
	}
	expectStatus(api.HeightCurrent)
	node.OnState(replica.StateCatchingUp)
	node.OnContinuity(replica.ContinuityPending)
	_, err := node.WaitForHeightStatus(newCanceledContext(), 33)
	checkErrorIs(t, err, context.Canceled)
	node.OnContinuity(replica.ContinuityAssumed)
	expectStatus(api.HeightStale)
	node.OnContinuity(replica.ContinuityLost)
	_, err = node.WaitForHeightStatus(t.Context(), 33)
	checkUnavailable(t, err, api.ReasonCatchingUp)
	node.OnContinuity(replica.ContinuityLostOffline)
	expectStatus(api.HeightUnknown)
}

func TestHigherThresholdIsWithheldUntilItIsRegainedAfterALossOfData(t *testing.T) {
	node := newTestNode(t, false)
	node.OnContinuity(replica.ContinuityLost)
	sent := node.appendPayments(1)[0]
	node.reportFinal(41)
	node.OnContinuity(replica.ContinuityVerified)
	_, err := node.WaitForHeightStatus(t.Context(), 50)
	checkUnavailable(t, err, api.ReasonCatchingUp)
	_, err = node.LookupTransfer(t.Context(), pooltest.GetID(sent), 50, false)
	checkUnavailable(t, err, api.ReasonCatchingUp)
	node.reportFinal(50)
	_, err = node.WaitForHeightStatus(t.Context(), 50)
	node.checkError(err)
}

func TestStoredBlockWhoseProofIsBeyondAGapIsNotCalledPruned(t *testing.T) {
	node := newTestNode(t, true)
	node.appendPayments(5)
	node.certifyLastBlock()
	node.reportFinal(33)
	node.damageBlock(3)
	if _, err := node.ReadBlock(t.Context(), 3, 33, true); err == nil {
		t.Fatal("the damaged block is readable")
	}
	node.recentBlocks.mutex.Lock()
	clear(node.recentBlocks.byHeight)
	node.recentBlocks.mutex.Unlock()
	_, err := node.WaitForCommitChain(newCanceledContext(), 1, 33, false)
	// A block stream needs the end of the gap to yield the earlier blocks and then end.
	encoded := convert.EncodeError(err)
	pruned, hasDetail := errors.AsType[*api.PrunedError](convert.DecodeError(encoded))
	if connect.CodeOf(encoded) != connect.CodeUnavailable || !hasDetail || pruned.EarliestHeight != 4 {
		t.Errorf("the error is %v with the detail %v, expected unavailable with the earliest height 4", encoded, pruned)
	}
}

func TestSummitProofBeforeAGapIsKept(t *testing.T) {
	node := newTestNode(t, false)
	node.reportSummit(node.appendTransfers())
	node.checkError(node.store.ContinueFrom(chain.Commit{Height: 100}))
	node.reportFinal(66)
	node.OnCertificate(testkit.NewCertificate(node.network, 0, node.store.GetLastCommit(), 4))
	_, err := node.WaitForCommitChain(newCanceledContext(), 1, 50, true)
	node.checkError(err)
}
