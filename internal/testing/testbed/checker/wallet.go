package checker

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

// walletRecord holds the equal payments of the wallet client.
type walletRecord struct {
	payment workload.Submission
	exists  bool
	results []record.Submission
	ordered []placement
}

// replayWalletPayment executes the foreign entry and returns true if it is a payment of the wallet client.
func (c *checker) replayWalletPayment(entry *record.Entry, height chain.Height, position int) bool {
	if !c.wallet.exists {
		return false
	}
	expected := c.Book.BuildTransfer(c.wallet.payment, uint32(entry.Foreign.ExpiresAt))
	if expected.PaymentID, expected.Signature = entry.Foreign.PaymentID, entry.Foreign.Signature; expected != *entry.Foreign {
		return false
	}
	c.executeEntry(c.wallet.payment, expected.ExpiresAt, entry.Outcome, height, position)
	c.wallet.ordered = append(c.wallet.ordered, placement{uint32(height), uint32(position), uint32(expected.ExpiresAt), entry.Outcome})
	return true
}

// checkWalletPayments requires that the payments that were reported as applied add up to what arrived, apart
// from those without a result. compareAccounts shows that the nodes' balances agree with the order.
func (c *checker) checkWalletPayments() {
	var arrivedCount, appliedCount, unknownCount int
	isOrdered := map[placement]bool{}
	for _, placed := range c.wallet.ordered {
		if isOrdered[placed] = true; placed.outcome == transfer.Applied {
			arrivedCount++
		}
	}
	isReported := map[placement]bool{}
	for index, sent := range c.wallet.results {
		placed := placement{sent.Height, sent.Position, sent.ExpiresAt, sent.Outcome}
		switch {
		case sent.Result == record.ResultUnfinished:
			unknownCount++
		case sent.Result != record.ResultFinal:
		case !isOrdered[placed]:
			c.addViolation("P1", "final_transfer_lost", "wallet payment %d was reported %s at height %d, index %d, but the order does not have that",
				index, sent.Outcome, sent.Height, sent.Position)
		case isReported[placed]:
			c.addViolation("P11", "wrong_payment_total", "wallet payment %d has the result of an earlier one, at height %d", index, sent.Height)
		case sent.Outcome == transfer.Applied:
			isReported[placed] = true
			appliedCount++
		}
	}
	c.report.ClientCounters["wallet_payments_applied"] = appliedCount
	if arrivedCount > appliedCount+unknownCount {
		c.addViolation("P11", "wrong_payment_total", "%d wallet payments arrived, but %d were reported as applied and %d have no result",
			arrivedCount, appliedCount, unknownCount)
	}
}
