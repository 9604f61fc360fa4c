package payments

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

func TestFreshReadNeedsNewFinalBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newTestNode(t, false)
		startWait := func() <-chan error {
			errs := make(chan error, 1)
			go func() { errs <- node.WaitForNewBlocks(t.Context()) }()
			return errs
		}
		errs := startWait()
		for blockCount := range newBlockCount {
			if synctest.Wait(); len(errs) != 0 {
				t.Fatalf("the wait ended after %d blocks, expected %d", blockCount, newBlockCount)
			}
			node.OnState(replica.StateNoQuorum)
			synctest.Wait()
			node.OnState(replica.StateVoting)
			node.appendTransfers()
			node.reportFinal(chain.NetworkThreshold)
		}
		node.checkError(<-errs)
		for _, state := range []replica.State{replica.StateVoting, replica.StateNoQuorum} {
			node.OnState(state)
			if err, _ := errors.AsType[*api.UnavailableError](<-startWait()); err == nil || err.Reason != api.ReasonNoQuorum {
				t.Errorf("without new blocks in state %v the error is %v, expected no_quorum", state, err)
			}
		}
	})
}

func TestResultHasTheSignaturePrefixOfTheBlock(t *testing.T) {
	block := newOrderedBlock(new(chain.Block), chain.Commit{})
	block.addEntry(chain.Hash{}, &transfer.Transfer{Signature: chain.Signature{7: 9}}, byte(transfer.Applied))
	if prefix := block.buildResult(0, false).SignaturePrefix; prefix != 9 {
		t.Errorf("the signature prefix is %d, expected 9", prefix)
	}
}

func TestNodeWithoutAQuorumGivesNoNegativeLookup(t *testing.T) {
	node := newTestNode(t, true)
	node.OnState(replica.StateNoQuorum)
	if _, err := node.LookupTransfer(t.Context(), chain.Hash{1}, chain.NetworkThreshold, false); err == nil || errors.Is(err, api.ErrNotFound) {
		t.Errorf("the error is %v, expected no_quorum", err)
	}
}
