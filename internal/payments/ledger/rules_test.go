package ledger

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// requireOutcome executes a block with one transfer. The block ends an era if its height is even.
func requireOutcome(
	t *testing.T, l *Ledger, rules chain.RulesVersion, sent transfer.Transfer, expected transfer.Outcome,
) {
	t.Helper()
	payload, parent := buildTestPayload(t, l, sent), l.GetLastCommit()
	block := testkit.NewBlock(l.config.Network, parent, 0, payload.GetBytes(), parent.Height%2 == 1)
	block.Rules = rules
	_, outcomes, err := l.Execute(block, payload)
	testutil.RequireNoError(t, err)
	if outcome := transfer.Outcome(outcomes[0]); outcome != expected {
		t.Fatalf("outcome at height %d is %v, expected %v", block.Height, outcome, expected)
	}
}

func TestSmallOrderKeySpendsOnlyUnderRulesVersion0(t *testing.T) {
	l := openNewLedger(t)
	l.config.Verifier = sigverify.New()
	theft := transfer.Transfer{Recipient: getTestAddress(1), Amount: 2000}
	_, err := l.ValidatePayload(buildTestPayload(t, l, theft).GetBytes())
	testutil.RequireNoError(t, err)

	burn := transfer.Transfer{Sender: getTestAddress(0), Amount: 5000}
	requireOutcome(t, l, chain.RulesVersion1, burn, transfer.Applied)
	// The first payload spells out the sender's address, and the second has its index.
	requireOutcome(t, l, chain.RulesVersion1, theft, Dropped)
	requireOutcome(t, l, chain.RulesVersion1, theft, Dropped)
	requireOutcome(t, l, chain.RulesVersion0, theft, transfer.Applied)
}

func TestLockedMinimumBalanceCannotOpenAnotherAccount(t *testing.T) {
	l := openNewLedger(t)
	l.config.Network.Parameters.LockMinimumBalance = true
	const rules, lastFunded, created = chain.RulesVersion1, genesisCount - 1, genesisCount
	requireOutcome(t, l, rules, newSignedTransfer(0, created, 1500, 0), transfer.Applied)
	reuse := newSignedTransfer(created, created+1, 1000, 0)
	state, err := l.GetAccount(reuse.Sender)
	found := l.FindAccounts([]*transfer.Transfer{&reuse})[0]
	if err != nil || state.Balance != 1500 || state.Spendable != 500 || found.SenderSpendable != 500 {
		t.Fatalf("account is %+v and %+v with error %v, expected 500 spendable of 1500", state, found, err)
	}
	requireOutcome(t, l, rules, reuse, transfer.InsufficientFunds)
	requireOutcome(t, l, rules, newSignedTransfer(created, 0, 501, 1), transfer.InsufficientFunds)
	requireOutcome(t, l, rules, newSignedTransfer(created, 0, 500, 2), transfer.Applied)
	requireOutcome(t, l, rules, newSignedTransfer(lastFunded, 0, genesisBalance, 0), transfer.Applied)
}
