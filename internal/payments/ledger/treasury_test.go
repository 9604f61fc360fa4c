package ledger

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/chain/membership/membershiptest"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestTreasuryPaysEachApprovedSpendOnce(t *testing.T) {
	const startTime = chain.Timestamp(1_800_000_000_000)
	l, recipient := openNewLedger(t), membershiptest.DeriveKey("recipient", 0)
	genesis := membershiptest.AddGovernance(l.config.Network)
	context := membershiptest.BuildContext(genesis, startTime)
	context.Height = 2
	epoch, err := genesis.Apply([]*membership.Change{membershiptest.BuildChange(genesis,
		membership.Action{Kind: membership.SpendTreasury, Recipient: recipient, Amount: 3000},
		membership.Action{Kind: membership.SpendTreasury, Recipient: recipient, Amount: 2500},
	)}, context)
	testutil.RequireNoError(t, err)
	spends := transfer.BuildSpends(epoch)
	if id := spends[0].ComputeID(genesis.Network.ChainID); !sigverify.New().VerifyAll([]chain.SignatureCheck{spends[0].GetSignatureCheck(id)}) {
		t.Error("the signature of the spend is invalid")
	}
	l.config.Network = epoch.Network
	raised, redirected, repeated := spends[0], spends[0], spends[0]
	raised.Amount, redirected.Recipient, repeated.ExpiresAt = 3001, getTestAddress(1), repeated.ExpiresAt-1
	deposit := signTransfer(transfer.Transfer{Sender: getTestAddress(0), Recipient: transfer.TreasuryAddress, Amount: 5000, MaxFee: 1, ExpiresAt: spends[0].ExpiresAt}, 0)
	for index, step := range []struct {
		sent     transfer.Transfer
		expected transfer.Outcome
	}{
		{deposit, transfer.Applied}, {spends[0], Dropped}, // The epoch begins with the next block.
		{raised, Dropped}, {redirected, Dropped}, {repeated, Dropped},
		{spends[0], transfer.Applied}, {spends[0], Dropped}, {spends[1], transfer.InsufficientFunds},
	} {
		if isKnown := l.FindAccounts([]*transfer.Transfer{&step.sent})[0].SenderIndex != NoAccount; isKnown != (index < 2 || index > 4) {
			t.Errorf("step %d: the pool finds the sender: %t", index, isKnown)
		}
		// The builder marks the signatures as valid, since anyone can compute those of the treasury.
		builder := l.NewPayloadBuilder(1024, 1)
		builder.Add(&step.sent, step.sent.ComputeID(genesis.Network.ChainID))
		payload := builder.Build()
		_, outcomes, err := l.Execute(newTimedBlock(l, payload, startTime, false), payload)
		if err != nil || transfer.Outcome(outcomes[0]) != step.expected {
			t.Fatalf("step %d gives %v with error %v, expected %v", index, outcomes, err, step.expected)
		}
	}
	treasury, _ := l.GetAccount(transfer.TreasuryAddress)
	if paid, _ := l.GetAccount(recipient); paid.Balance != 3000 || treasury.Balance != 2001 {
		t.Errorf("the balances are %d and %d, expected 3000 and 2001", paid.Balance, treasury.Balance)
	}
}
