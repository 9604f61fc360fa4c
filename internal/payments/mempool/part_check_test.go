package mempool

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

func TestPartIsUsableOnlyIfEnoughEntriesPayFees(t *testing.T) {
	const count, accountCount, poorSender = 320, 10, 4
	c := newCluster(t, pooltest.NewNetwork(t, 4), accountCount)
	executed, pending, fresh := pooltest.NewSequence(1, 0, count), pooltest.NewSequence(2, 0, count), pooltest.NewSequence(3, 0, count)
	c.executeBlock(pooltest.BuildPayload(t, c.ledger, executed...))
	c.spendBalance(poorSender, 5*pooltest.Fee)
	unexecuted := []application.Payload{pooltest.BuildPayload(t, c.ledger, pending...)}
	changeAll := func(change func(*transfer.Transfer)) []transfer.Transfer {
		changed := slices.Clone(fresh)
		for index := range changed {
			change(&changed[index])
			changed[index] = pooltest.SignTransfer(changed[index])
		}
		return changed
	}
	for _, test := range []struct {
		name      string
		transfers []transfer.Transfer
		isUsable  bool
	}{
		{"new transfers", fresh, true},
		{"one new transfer", fresh[:1], true},
		{"half are pending", slices.Concat(pending, fresh), true},
		{"a sender's whole balance", []transfer.Transfer{pooltest.NewTransfer(5, 0, pooltest.InitialBalance-pooltest.Fee, 0)}, true},
		{"an eighth is new", slices.Concat(pending[:count*7/8], fresh[:count/8]), false},
		{"pending transfers", pending, false},
		{"executed transfers", executed, false},
		{"repetitions", slices.Repeat(fresh[:count/10], 10), false},
		{"expired transfers", changeAll(func(changed *transfer.Transfer) { changed.ExpiresAt = 1 }), false},
		{"a low max_fee", changeAll(func(changed *transfer.Transfer) { changed.MaxFee = pooltest.Fee - 1 }), false},
		{"no account", pooltest.NewSequence(accountCount+1, 0, count), false},
		{"funds for a few fees", pooltest.NewSequence(poorSender, 1000, count), false},
	} {
		if isUsable := c.pools[0].IsPartUsable(pooltest.BuildPayload(t, c.ledger, test.transfers...), unexecuted); isUsable != test.isUsable {
			t.Errorf("%s: IsPartUsable returns %t, expected %t", test.name, isUsable, test.isUsable)
		}
	}
}

func BenchmarkIsPartUsable(b *testing.B) {
	const accountCount, blockSize = 10000, 2400
	c := newCluster(b, pooltest.NewNetwork(b, 4), accountCount)
	part := pooltest.BuildPayload(b, c.ledger, pooltest.NewFirstTransfers(0, blockSize/4)...)
	unexecuted := []application.Payload{pooltest.BuildPayload(b, c.ledger, pooltest.NewFirstTransfers(blockSize, 3*blockSize)...)}
	for b.Loop() {
		if !c.pools[0].IsPartUsable(part, unexecuted) {
			b.Fatal("the part is not usable")
		}
	}
}
