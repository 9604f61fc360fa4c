package proof_test

import (
	"errors"
	"math"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof/accountprooftest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The keys of the genesis have retired and leaked. They sign commits at the heights 1 and 2, which are in their epoch.
func TestRetiredKeysProveNoResultOfALaterTransfer(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	chainID := ledger.Network.ChainID
	for paymentID := range uint64(2) {
		ledger.Order(ledger.SignTransfer(0, paymentID, 1))
	}
	for index := range rpctest.ValidatorCount {
		ledger.ReplaceKey(t, index, "second")
	}
	latest := ledger.GetHistory().GetLatest().Network
	anchored := membership.NewVerifierHistory(ledger.Network, membership.Anchor{Epoch: latest.Epoch, Hash: latest.EpochHash}, sigverify.New())
	testutil.RequireNoError(t, anchored.AddEncodedTransitions(1, ledger.GetHistory().EncodeTransitions(1, math.MaxInt)))

	later := ledger.SignTransfer(0, 7, 5)
	later.ExpiresAt += 86400
	later.Sign(chainID, rpctest.DeriveKey("account", 0))
	id, retiredTime, expiryTime := later.ComputeID(chainID), latest.FindByHeight(4).StartTime, 1000*chain.Timestamp(later.ExpiresAt)
	seal := transfer.BuildSeal(chainID, transfer.Segment{KeyRange: transfer.KeyRange{End: transfer.Key{ExpiresAt: later.ExpiresAt + 1}}})
	absence, _ := seal.ProveAbsence(later.GetKey(id))
	verifyForgeries := func(history *membership.History, firstTime, signedTime chain.Timestamp) []error {
		first := chain.Commit{
			Height: 1, IsExtended: true, Time: firstTime, NextEpochHash: ledger.Network.GetEpochHash(), SealRoot: seal.GetRoot(),
			OutcomeCount: 1, OutcomeRoot: transfer.BuildTree([]chain.Hash{transfer.HashLeaf(id, transfer.Applied)}).GetRoot(),
		}
		signed := chain.Commit{Height: 2, IsExtended: true, Time: signedTime, NextEpochHash: first.NextEpochHash, Previous: first.ComputeHash()}
		forged := api.CommitChain{Commits: []chain.Commit{first}, Certificate: ledger.Certify(signed, rpctest.ValidatorCount)}
		final := proof.Proof{Entry: api.Entry{ID: id, Outcome: transfer.Applied, Transfer: &later}, Position: api.Position{Height: 1}, Chain: forged}
		_, finalErr := final.Verify(history, 1)
		final.Transfer = nil
		_, idOnlyErr := final.Verify(history, 1)
		_, expiredErr := (&proof.Expiry{Transfer: later, Absence: absence, Chain: forged}).Verify(history, 1)
		return []error{finalErr, idOnlyErr, expiredErr}
	}

	// Without the transitions, a verifier cannot know that the keys have retired.
	testutil.RequireNoError(t, errors.Join(verifyForgeries(newHistory(ledger.Network), expiryTime, expiryTime)...))
	for name, times := range map[string][2]chain.Timestamp{
		"current times": {expiryTime, expiryTime}, "old times": {retiredTime, retiredTime}, "descending times": {expiryTime, retiredTime},
	} {
		for index, err := range verifyForgeries(anchored, times[0], times[1]) {
			if !errors.Is(err, chain.ErrInvalid) {
				t.Errorf("%s: the error of forgery %d is %v, expected ErrInvalid", name, index, err)
			}
		}
	}
}

// The transitions limit the height and the time of a retired set's commit, which must in turn limit those of its snapshot.
func TestRetiredKeysProveNoLaterState(t *testing.T) {
	const commitHeight, commitTime = 2, 1000
	account := accountprooftest.Account{Address: chain.PublicKey{1}, Balance: 1 << 40}
	for _, forged := range []struct {
		height  chain.Height
		time    chain.Timestamp
		isValid bool
	}{{commitHeight, commitTime, true}, {commitHeight + 1, commitTime, false}, {commitHeight, commitTime + 1, false}} {
		state := accountprooftest.NewState(forged.height, forged.time, []accountprooftest.Account{account})
		encoded, err := state.ProveSnapshot(account.Address)
		testutil.RequireNoError(t, err)
		commit := &chain.Commit{Height: commitHeight, IsExtended: true, Time: commitTime, SnapshotRoot: state.ComputeHash()}
		if _, err := accountproof.Verify(commit, account.Address, encoded); (err == nil) != forged.isValid {
			t.Errorf("the state %+v gives the error %v", forged, err)
		}
	}
}
