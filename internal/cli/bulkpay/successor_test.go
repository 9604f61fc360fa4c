package bulkpay

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// startChain returns base for a new chain, and a function that returns the amount that the chain has paid to the first row's recipient.
func startChain(t *testing.T, name string, base Config) (_ Config, getPaidTotal func() uint64) {
	ledger := rpctest.NewChain(t, name)
	ledger.AdvanceTime(0)
	network, err := client.ParseGenesis(ledger.Genesis)
	testutil.RequireNoError(t, err)
	connected, err := client.New(client.Config{Nodes: []string{ledger.StartServer(t, rpc.Config{}).URL}, Network: network})
	testutil.RequireNoError(t, err)
	t.Cleanup(connected.Close)
	base.Client, base.TrustingClient, base.Network = connected, connected, network
	return base, func() uint64 {
		account, err := ledger.GetAccount(t.Context(), base.Rows[0].Recipient)
		testutil.RequireNoError(t, err)
		return account.Balance - rpctest.InitialBalance
	}
}

// interruptPayroll leaves a journal of the chain first. paidIDs has the transfers of the rows 0 and 1.
func interruptPayroll(t *testing.T) (base, first Config, paidIDs []client.Hash) {
	directory := t.TempDir()
	base = Config{
		Key: client.DeriveKey([32]byte(rpctest.DeriveKey("account", 0).ToEd25519().Seed())), JournalPath: filepath.Join(directory, "journal"),
		CSVPath: directory, StateDirectory: directory, Threshold: 20, Timeout: time.Minute, ReportProgress: func(int) {},
	}
	// Row 0 is final in the journal, 1 is final in the export, 2 is signed and never ordered, and 3 is unsigned.
	for index := range 4 {
		base.Rows = append(base.Rows, Row{Line: index + 2, Recipient: rpctest.DeriveKey("account", 1).GetPublicKey(), Amount: 1000 << index})
	}
	first, _ = startChain(t, "first", base)
	job, err := OpenJob(first)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, job.sendBatches(t.Context(), []int{0}, job.signAndSubmitBatch))
	testutil.RequireNoError(t, job.sendBatches(t.Context(), []int{1, 2}, func(_ context.Context, indexes []int) error {
		return job.storeTransfers(indexes, []client.Transfer{{PaymentID: 1, ExpiresAt: 1}, {PaymentID: 2, ExpiresAt: 1}})
	}))
	paidIDs = []client.Hash{job.GetResult(0).ID, job.GetResult(1).ID}
	testutil.RequireNoError(t, job.Close())
	return base, first, paidIDs
}

func TestJournalMovesToTheSuccessorAndPaysEachRowOnce(t *testing.T) {
	base, first, paidIDs := interruptPayroll(t)
	interrupted, err := os.ReadFile(base.JournalPath)
	testutil.RequireNoError(t, err)

	second, getPaidTotal := startChain(t, "second", base)
	expectRefusal := func(config Config, text string) {
		t.Helper()
		_, err := OpenJob(config)
		testutil.CheckErrorContains(t, err, text)
	}
	expectRefusal(second, "--seal")
	results := map[uint64]client.Result{2: {Status: client.StatusExpired}}
	second.Predecessor = &Predecessor{ResolveTransfer: func(signed client.Transfer) client.Result { return results[signed.PaymentID] }}
	expectRefusal(second, "it has transfers for chain")
	second.Predecessor.ChainID = first.Network.ChainID
	expectRefusal(second, "lacks the results of 1 rows, first of line 3")
	if contents, _ := os.ReadFile(base.JournalPath); !slices.Equal(contents, interrupted) {
		t.Fatal("a refused run has changed the journal")
	}

	results[1] = client.Result{Status: client.StatusFinal, Outcome: client.Applied, Height: 7}
	withoutSeal := second
	// A higher threshold must not send the rows of the exported chain again.
	withoutSeal.Predecessor, withoutSeal.Threshold = nil, client.DefaultThreshold
	for _, config := range []Config{second, second, withoutSeal} {
		job, err := OpenJob(config)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, job.PayRows(t.Context()))
		for index := range base.Rows {
			if result := job.GetResult(index); result.Outcome != client.Applied || (index < len(paidIDs) && result.ID != paidIDs[index]) {
				t.Errorf("row %d has the result %+v, expected an applied one with the id of its chain", index, result)
			}
		}
		testutil.RequireNoError(t, job.Close())
		if total, expected := getPaidTotal(), base.Rows[2].Amount+base.Rows[3].Amount; total != expected {
			t.Fatalf("the successor has paid %d, expected %d", total, expected)
		}
	}
	expectRefusal(first, "it has transfers for chain")
	testutil.RequireNoError(t, os.WriteFile(base.JournalPath, interrupted, 0o600))
	expectRefusal(second, "outdated copy")
}

// startSuccessor returns a successor of first, whose seal has applied the transfers with appliedPaymentIDs and no others.
func startSuccessor(t *testing.T, name string, first Config, appliedPaymentIDs ...uint64) (_ Config, getPaidTotal func() uint64) {
	successor, getPaidTotal := startChain(t, name, first)
	successor.Predecessor = &Predecessor{ChainID: first.Network.ChainID, ResolveTransfer: func(signed client.Transfer) client.Result {
		if slices.Contains(appliedPaymentIDs, signed.PaymentID) {
			return client.Result{Status: client.StatusFinal, Outcome: client.Applied}
		}
		return client.Result{Status: client.StatusExpired}
	}}
	return successor, getPaidTotal
}

func finishPayroll(t *testing.T, config Config) {
	t.Helper()
	job, err := OpenJob(config)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, errors.Join(job.PayRows(t.Context()), job.MarkFinished(), job.Close()))
}

func TestFinishedPayrollNeedsRepeatOnEveryChain(t *testing.T) {
	_, first, _ := interruptPayroll(t)
	second, _ := startSuccessor(t, "second", first)
	finishPayroll(t, second)
	third, getPaidTotal := startChain(t, "third", second)
	third.Predecessor, third.JournalPath = nil, second.JournalPath+"-other"
	_, err := OpenJob(third)
	testutil.CheckErrorContains(t, err, "pass --repeat")
	third.IsRepeated = true
	finishPayroll(t, third)
	if total := getPaidTotal(); total != 15000 {
		t.Errorf("the repeated payroll has paid %d, expected 15000", total)
	}
}

func TestSealRefusesAnEmptyJournal(t *testing.T) {
	_, first, _ := interruptPayroll(t)
	second, _ := startSuccessor(t, "second", first)
	second.StateDirectory, second.JournalPath = t.TempDir(), second.JournalPath+"-other"
	_, err := OpenJob(second)
	testutil.CheckErrorContains(t, err, "has no transfers; pass the --out of the interrupted run")
}

func TestJournalLeavesASuccessorWithoutItsTransfers(t *testing.T) {
	base, first, _ := interruptPayroll(t)
	// The exports differ: one has only the transfer of row 1, and the others only that of row 2.
	abandoned, _ := startSuccessor(t, "abandoned", first, 1)
	otherAbandoned, _ := startSuccessor(t, "other", first, 2)
	launched, getPaidTotal := startSuccessor(t, "launched", first, 2)
	for _, config := range []Config{abandoned, first, otherAbandoned, abandoned} {
		job, err := OpenJob(config)
		testutil.RequireNoError(t, err)
		if pending := job.selectRows(job.isPending); config.Predecessor == nil && !slices.Equal(pending, []int{1, 2}) {
			t.Errorf("the rows %v are pending on the exported chain, expected 1 and 2", pending)
		}
		testutil.RequireNoError(t, errors.Join(job.journal.commitRecords(), job.Close()))
	}
	for range 2 {
		finishPayroll(t, launched)
		if total, expected := getPaidTotal(), base.Rows[1].Amount+base.Rows[3].Amount; total != expected {
			t.Fatalf("the successor has paid %d, expected %d", total, expected)
		}
	}
	job, err := OpenJob(launched)
	testutil.RequireNoError(t, err)
	for index, config := range []Config{first, launched, first, launched} {
		if result := job.GetResult(index); result.ID != result.Transfer.ComputeID(config.Network.ChainID) {
			t.Errorf("row %d has the id %s, expected one of chain %s", index, result.ID, config.Network.ChainID)
		}
	}
	testutil.RequireNoError(t, job.Close())
	_, err = OpenJob(abandoned)
	testutil.CheckErrorContains(t, err, "it has transfers for chain")
}
