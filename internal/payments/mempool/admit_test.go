package mempool

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

func TestRefusalsNeedNoSignatureCheck(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	c.executeBlock(pooltest.BuildPayload(t, c.ledger, pooltest.NewTransfer(2, 0, 1, 0)))
	c.spendBalance(4, 0)
	queued := pooltest.NewTransfer(1, 0, 5, 0)
	c.submitQueued(0, queued)
	c.verifier.CheckCount.Store(0)

	fresh := pooltest.NewTransfer(1, 0, 1, 1)
	for reason, refused := range map[api.Reason]transfer.Transfer{
		api.ReasonInvalidTransfer:   pooltest.NewTransfer(1, 0, 0, 1),
		api.ReasonUnknownSender:     pooltest.NewTransfer(10, 0, 1, 0),
		api.ReasonNotYetValid:       setExpiry(fresh, pooltest.Expiry+1),
		api.ReasonFeeTooLow:         changeTransfer(fresh, func(changed *transfer.Transfer) { changed.MaxFee = 0 }),
		api.ReasonInsufficientFunds: pooltest.NewTransfer(4, 0, 1, 0),
	} {
		checkRefused(t, c.submitTransfers(0, 1, refused)[0], reason)
	}
	decisions := c.pools[0].Admit(Submission{
		Transfers: []transfer.Transfer{queued, pooltest.NewTransfer(2, 0, 1, 0), pooltest.NewTransfer(3, 0, 1, 0)}, RefusalReason: api.ReasonNoQuorum,
	})
	if decisions[0].Verdict != VerdictQueued || decisions[1].Verdict != VerdictOrdered {
		t.Errorf("a closed pool gave the verdicts %d and %d, expected queued and ordered", decisions[0].Verdict, decisions[1].Verdict)
	}
	checkRefused(t, decisions[2], api.ReasonNoQuorum)
	if count := c.verifier.CheckCount.Load(); count != 0 {
		t.Errorf("%d signatures were checked, expected 0", count)
	}
}

func TestInvalidTransfersOfASubmissionAffectNoOther(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	first, equal, overdraft := pooltest.NewTransfer(1, 0, 1, 0), pooltest.NewTransfer(1, 0, 1, 1), pooltest.NewTransfer(1, 0, pooltest.InitialBalance+1, 0)
	invalidRecipient := changeTransfer(first, func(changed *transfer.Transfer) { changed.Recipient = chain.PublicKey{2} })
	var queuedIndexes []int
	decisions := c.pools[0].Admit(Submission{
		Transfers: []transfer.Transfer{pooltest.Forge(first), overdraft, invalidRecipient, first, first, equal},
		OnQueued:  func(index int, _ chain.Hash) { queuedIndexes = append(queuedIndexes, index) },
	})
	checkRefused(t, decisions[0], api.ReasonInvalidSignature)
	checkRefused(t, decisions[2], api.ReasonInvalidRecipient)
	if !slices.Equal(queuedIndexes, []int{1, 3, 4, 5}) {
		t.Errorf("queued indexes are %v, expected [1 3 4 5]", queuedIndexes)
	}
	c.runRounds(pipelineDepth + 1)
	if len(c.ordered) != 3 || c.ordered[0].Transfer != first || c.ordered[1].Transfer != equal || c.ordered[2].Outcome != transfer.InsufficientFunds {
		t.Errorf("the order is %v, expected the two equal payments and the overdraft with insufficient_funds", c.ordered)
	}
}

func TestHexRecipientNeedsAnAccount(t *testing.T) {
	c, existing := newCluster(t, pooltest.NewNetwork(t, 4), 10), pooltest.NewTransfer(1, 2, 5000, 0)
	creating := changeTransfer(existing, func(changed *transfer.Transfer) { changed.Recipient = keys.Generate().GetPublicKey() })
	decisions := c.pools[0].Admit(Submission{Transfers: []transfer.Transfer{existing, creating, creating}, HasHexRecipient: []bool{true, true, false}})
	if checkRefused(t, decisions[1], api.ReasonUnknownRecipient); countQueued(decisions) != 2 {
		t.Errorf("decisions are %+v, expected one refusal", decisions)
	}
}

func TestChainWithoutABlockTimeTakesNoTransfer(t *testing.T) {
	for rules, expected := range map[chain.RulesVersion]api.Reason{chain.RulesVersion1: api.ReasonUpgrading, chain.RulesVersion2: api.ReasonNotYetValid} {
		network, verifier := pooltest.NewNetwork(t, 4), new(pooltest.Verifier)
		network.Parameters.Rules = rules
		pool := New(Config{Network: network, Ledger: pooltest.OpenLedger(t, network, verifier, 10), Verifier: verifier, Budget: newUnlimitedBudget()})
		if checkRefused(t, pool.Admit(Submission{Transfers: pooltest.NewSequence(1, 0, 1)})[0], expected); !expected.IsRetryable() {
			t.Errorf("%s is not retryable", expected)
		}
	}
}

func TestRefusalsOfAFullPoolDelayNoAcceptedTransfer(t *testing.T) {
	c := newCluster(t, pooltest.NewNetwork(t, 4), 10)
	const requestCount = 4
	queuedCount := 0
	for request := range requestCount {
		transfers := pooltest.NewSequence(1, uint64(request*api.MaxSubmitCount), api.MaxSubmitCount)
		transfers[300] = pooltest.Forge(transfers[300])
		for index, decision := range c.submitTransfers(0, uint64(request), transfers...) {
			if decision.ID != pooltest.GetID(transfers[index]) {
				t.Fatalf("decision %d has the id of another transfer", index)
			}
			queuedCount += countQueued([]Decision{decision})
		}
	}
	c.runRounds(12)
	c.checkEmpty()
	if len(c.ordered) != queuedCount || queuedCount < api.MaxSubmitCount || queuedCount > 3*api.MaxSubmitCount {
		t.Errorf("%d of %d queued transfers were ordered, expected all, and many refusals", len(c.ordered), queuedCount)
	}
}

func TestFloodLeavesCapacityForOthers(t *testing.T) {
	for name, flood := range map[string]func(c *cluster) []Decision{
		"one connection": func(c *cluster) []Decision { return c.submitTransfers(0, 1, pooltest.NewFirstTransfers(10, 2000)...) },
		"one sender": func(c *cluster) (decisions []Decision) {
			for paymentID := range uint64(2000) {
				decisions = append(decisions, c.submitTransfers(0, 10+paymentID, pooltest.NewTransfer(10, 0, 1, paymentID))...)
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
	if decisions[0].Verdict != VerdictOrdered || decisions[0].Height != 2 || decisions[1].Verdict != VerdictQueued {
		t.Fatalf("decisions are %+v, expected ordered at height 2 and queued", decisions)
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

func TestReconnectingFloodLeavesBudgetForAnotherAddress(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	now := time.Unix(0, 0)
	budget := NewBudget(func() time.Time { return now })
	refusedCount := 0
	for step := range uint64(10_000) {
		if !budget.Run(api.BuildConnectionID(1, 2*step), 10, func() { now = now.Add(10 * time.Millisecond) }) {
			now, refusedCount = now.Add(time.Millisecond), refusedCount+1
		}
		if !budget.Run(api.BuildConnectionID(2, 1), 1, func() {}) {
			t.Fatalf("the other address was refused at step %d", step)
		}
	}
	if refusedCount == 0 {
		t.Error("the flood never reached its limit")
	}
}
