package mempool

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

func TestRefusalsNeedNoSignatureCheck(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	c.executeBlock(pooltest.BuildPayload(t, c.ledger, pooltest.NewTransfer(2, 0, 1, 0)))
	queued := pooltest.NewTransfer(1, 0, 5, 0)
	c.submitQueued(0, queued)
	c.verifier.CheckCount.Store(0)

	for reason, refused := range map[api.Reason]transfer.Transfer{
		api.ReasonInvalidTransfer: pooltest.NewTransfer(1, 0, transfer.MaxAmount+1, 1),
		api.ReasonUnknownSender:   pooltest.NewTransfer(10, 0, 1, 0),
		api.ReasonNonceTooHigh:    pooltest.NewTransfer(1, 0, 1, NonceWindow),
		api.ReasonNonceConflict:   pooltest.NewTransfer(1, 0, 6, 0),
	} {
		checkRefused(t, c.submitTransfers(0, 1, refused)[0], reason)
	}
	decisions := c.pools[0].Admit(Submission{
		Transfers: []transfer.Transfer{queued, pooltest.NewTransfer(2, 0, 1, 0), pooltest.NewTransfer(3, 0, 1, 0)}, RefusalReason: api.ReasonNoQuorum,
	})
	if decisions[0].Verdict != VerdictQueued || decisions[1].Verdict != VerdictConsumed {
		t.Errorf("a closed pool gave the verdicts %d and %d, expected queued and consumed", decisions[0].Verdict, decisions[1].Verdict)
	}
	checkRefused(t, decisions[2], api.ReasonNoQuorum)
	if count := c.verifier.CheckCount.Load(); count != 0 {
		t.Errorf("%d signatures were checked, expected 0", count)
	}
}

func TestOneSubmissionWithForgeriesDuplicatesAndConflicts(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	first, overdraft := pooltest.NewTransfer(1, 0, 1, 0), pooltest.NewTransfer(2, 0, pooltest.InitialBalance+1, 0)
	var queuedIndexes []int
	decisions := c.pools[0].Admit(Submission{
		Transfers: []transfer.Transfer{pooltest.Forge(pooltest.NewTransfer(1, 0, 9, 0)), first, first, pooltest.NewTransfer(1, 0, 2, 0), overdraft},
		OnQueued:  func(index int, _ chain.Hash) { queuedIndexes = append(queuedIndexes, index) },
	})
	checkRefused(t, decisions[0], api.ReasonInvalidSignature)
	checkRefused(t, decisions[3], api.ReasonNonceConflict)
	if !slices.Equal(queuedIndexes, []int{1, 2, 4}) {
		t.Errorf("queued indexes are %v, expected [1 2 4]", queuedIndexes)
	}
	c.runRounds(pipelineDepth + 1)
	if len(c.ordered) != 2 || c.ordered[0].Transfer != first || c.ordered[1].Outcome != transfer.InsufficientFunds {
		t.Errorf("the order is %v, expected the first transfer and the overdraft with insufficient_funds", c.ordered)
	}
}

func TestFloodLeavesCapacityForOthers(t *testing.T) {
	for name, flood := range map[string]func(c *cluster) []Decision{
		"one connection": func(c *cluster) []Decision { return c.submitTransfers(0, 1, pooltest.NewFirstTransfers(10, 2000)...) },
		"one sender": func(c *cluster) (decisions []Decision) {
			for nonce := range uint64(2000) {
				decisions = append(decisions, c.submitTransfers(0, 10+nonce, pooltest.NewTransfer(10, 0, 1, nonce))...)
			}
			return decisions
		},
		"nonce gaps": func(c *cluster) (decisions []Decision) {
			for sender := 10; sender < 2010; sender++ {
				decisions = append(decisions, c.submitTransfers(0, uint64(sender), pooltest.NewTransfer(sender, 0, 1, 5))...)
			}
			return decisions
		},
	} {
		t.Run(name, func(t *testing.T) {
			network := pooltest.NewNetwork(t, 4)
			network.Parameters.MaxPayloadBytes = 100 * typicalEntryBytes
			c := newCluster(t, network, 2010)
			decisions := flood(c)
			checkRefused(t, decisions[len(decisions)-1], api.ReasonOverloaded)
			if checkCount, queuedCount := c.verifier.CheckCount.Load(), countQueued(decisions); checkCount != int64(queuedCount) {
				t.Errorf("%d signatures were checked for %d queued transfers", checkCount, queuedCount)
			}
			if count := countQueued(c.submitTransfers(0, 2, pooltest.NewSequence(1, 0, 50)...)); count != 50 {
				t.Errorf("another client had %d transfers queued, expected 50", count)
			}
		})
	}
}

// hookVerifier runs a function before each batch.
type hookVerifier struct {
	chain.Verifier
	beforeBatch func()
}

func (h hookVerifier) VerifyAll(checks []chain.SignatureCheck) bool {
	h.beforeBatch()
	return h.Verifier.VerifyAll(checks)
}

func TestBlockExecutedDuringSignatureCheck(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	transfers := pooltest.NewSequence(1, 0, 2)
	c.pools[0].config.Verifier = hookVerifier{c.verifier, func() { c.executeBlock(pooltest.BuildPayload(t, c.ledger, transfers[0])) }}
	decisions := c.submitTransfers(0, 1, transfers...)
	if decisions[0].Verdict != VerdictConsumed || decisions[0].Account.Height != 1 || decisions[1].Verdict != VerdictQueued {
		t.Fatalf("decisions are %+v, expected consumed at height 1 and queued", decisions)
	}
	c.runRounds(pipelineDepth + 1)
	c.checkEmpty()
}

func TestOnPendingFiresWhenThePoolBecomesNonEmpty(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	callCount := 0
	c.pools[0].config.OnPending = func() { callCount++ }
	for expected := 1; expected <= 2; expected++ {
		c.submitQueued(0, pooltest.NewTransfer(expected, 0, 1, 0))
		c.submitQueued(0, pooltest.NewTransfer(expected, 0, 1, 1))
		if callCount != expected || !c.pools[0].HasPending() {
			t.Fatalf("OnPending ran %d times, expected %d", callCount, expected)
		}
		c.runRounds(pipelineDepth + 1)
		c.checkEmpty()
	}
}

func TestBudgetLimitsAFloodAndServesOthers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	now := time.Unix(0, 0)
	budget := NewBudget(func() time.Time { return now })
	const stepCount = 10_000
	grantedCount := 0
	for step := range stepCount {
		if budget.Run(1, 1, func() { now = now.Add(time.Millisecond) }) {
			grantedCount++
		} else {
			now = now.Add(time.Millisecond)
		}
		if step%100 == 0 && !budget.Run(2, 1, func() { now = now.Add(50 * time.Microsecond) }) {
			t.Fatalf("the light connection was refused at step %d", step)
		}
	}
	if share := float64(grantedCount) / stepCount; share < processorShare-0.03 || share > processorShare+0.03 {
		t.Errorf("the flood got %.3f of the time, expected about %.3f", share, processorShare)
	}

	now = now.Add(time.Minute)
	budget.Run(2, 1, func() { now = now.Add(time.Hour) })
	if !budget.Run(2, 1, func() {}) {
		t.Error("a pause of the process was charged to the connection")
	}
}

func TestExhaustedBudgetRefusesBeforeSignatureChecks(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	c.pools[0].config.Budget.chargeConnection(1, time.Hour)
	checkRefused(t, c.submitTransfers(0, 1, pooltest.NewTransfer(1, 0, 1, 0))[0], api.ReasonOverloaded)
	if count := c.verifier.CheckCount.Load(); count != 0 {
		t.Errorf("%d signatures were checked, expected 0", count)
	}
}
