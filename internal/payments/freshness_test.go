package payments

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestFreshReadNeedsOnlyItsConfirmation(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		node := newTestNode(t, false)
		node.config.OnPendingRead = func() {}
		startWait := func() <-chan error {
			errs := make(chan error, 1)
			go func() { errs <- node.WaitForNewBlocks(t.Context()) }()
			return errs
		}
		errs := startWait()
		synctest.Wait()
		node.OnState(replica.StateNoQuorum)
		if synctest.Wait(); len(errs) != 0 {
			t.Fatal("the wait ended with a brief loss of the quorum")
		}
		node.OnState(replica.StateVoting)
		node.ConfirmReads(node.GetPendingRead())
		node.checkError(<-errs)
		for _, state := range []replica.State{replica.StateVoting, replica.StateNoQuorum} {
			node.OnState(state)
			if err, _ := errors.AsType[*api.UnavailableError](<-startWait()); err == nil || err.Reason != api.ReasonNoQuorum {
				t.Errorf("without a confirmation in state %v the error is %v, expected no_quorum", state, err)
			}
		}
	})
}

func TestNodeWithoutAQuorumGivesNoNegativeLookup(t *testing.T) {
	node := newTestNode(t, true)
	node.OnState(replica.StateNoQuorum)
	if _, err := node.LookupTransfer(t.Context(), chain.Hash{1}, chain.NetworkThreshold, false); err == nil || errors.Is(err, api.ErrNotFound) {
		t.Errorf("the error is %v, expected no_quorum", err)
	}
}

func TestFreshReadWaitsForTheBacklogOfAPartition(t *testing.T) {
	testutil.RequireNoError(t, checkReadAfterPartition(t, 10*time.Millisecond))
}

func TestSlowBacklogDoesNotEndTheWaitForNewBlocks(t *testing.T) {
	testutil.RequireNoError(t, checkReadAfterPartition(t, 300*time.Millisecond))
}

func TestConfirmationDoesNotCoverALaterRead(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		node, errs := newTestNode(t, false), make(chan error, 2)
		node.config.OnPendingRead = func() {}
		for range 2 {
			go func() { errs <- node.WaitForNewBlocks(t.Context()) }()
			synctest.Wait()
		}
		node.ConfirmReads(node.GetPendingRead() - 1)
		node.checkError(<-errs)
		if err, _ := errors.AsType[*api.UnavailableError](<-errs); err == nil || err.Reason != api.ReasonNoQuorum {
			t.Errorf("the unconfirmed read has error %v, expected no_quorum", err)
		}
		if sequence := node.GetPendingRead(); sequence != 0 {
			t.Errorf("read %d is pending after its timeout", sequence)
		}
	})
}

// checkReadAfterPartition delivers the backlog of a partition of 1 s with one block per blockInterval.
func checkReadAfterPartition(t *testing.T, blockInterval time.Duration) (heightErr error) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const backlogCount = 10
		node := newTestNode(t, false)
		node.config.OnPendingRead = func() {}
		node.finalizeEmptyBlocks(1)
		time.Sleep(time.Second)
		heights := make(chan chain.Height, 1)
		go func() {
			if err := node.WaitForNewBlocks(t.Context()); err != nil {
				t.Error(err)
			}
			heights <- node.GetFinalHeight(chain.NetworkThreshold)
		}()
		for range backlogCount {
			time.Sleep(blockInterval)
			node.finalizeEmptyBlocks(1)
		}
		node.ConfirmReads(node.GetPendingRead())
		if height := <-heights; height != 1+backlogCount {
			heightErr = fmt.Errorf("the wait ended at height %d, expected %d", height, 1+backlogCount)
		}
	})
	return heightErr
}
