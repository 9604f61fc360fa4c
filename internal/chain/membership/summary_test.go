package membership_test

import (
	"bytes"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/chain/membership/membershiptest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func FuzzAddSummarizedEpochs(f *testing.F) {
	genesis, _ := testkit.NewNetwork([]chain.Weight{1, 1, 1, 1}, chain.GetDefaultParameters())
	state := membershiptest.AddGovernance(genesis)
	change := membershiptest.BuildChange(state, membership.Action{Kind: membership.SetParameter, Name: "minimum_balance", Value: 7})
	next, err := state.Apply([]*membership.Change{change}, membershiptest.BuildContext(state, testkit.StartTime))
	testutil.RequireNoError(f, err)
	source := membership.NewHistory(state, testkit.Verifier{})
	valid := source.EncodeSummary(next.Network)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, summary []byte) {
		history := membership.NewVerifierHistory(state.Network, source.BuildAnchor(next.Network), testkit.Verifier{})
		err := history.AddSummarizedEpochs(summary, nil)
		if isAccepted := bytes.Equal(history.EncodeSummary(history.GetLatest().Network), valid); isAccepted != (err == nil) || (err != nil && bytes.Equal(summary, valid)) {
			t.Errorf("the error is %v, and the history has epoch %d", err, history.GetLatest().Network.Epoch)
		}
	})
}
