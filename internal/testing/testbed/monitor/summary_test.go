package monitor

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record/recordtest"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestAuditReadsFewOrdersAtOnceAndOnlyAfterAllStates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 300
		var stateCount, orderCount, activeCount atomic.Int64
		readState := func(context.Context, *watchedNode, *record.NodeSummary) error {
			time.Sleep(time.Second)
			stateCount.Add(1)
			return nil
		}
		readOrder := func(ctx context.Context, _ *watchedNode, _ *record.NodeSummary) error {
			defer activeCount.Add(-1)
			if count := activeCount.Add(1); count > maxOrderReaders || stateCount.Load() != nodeCount {
				t.Errorf("%d orders are being read after %d states", count, stateCount.Load())
			}
			time.Sleep(summaryTimeout / 2)
			orderCount.Add(1)
			return ctx.Err()
		}
		m := &Monitor{stopPollers: func() {}}
		nodes := slices.Repeat([]*watchedNode{{Node: new(scenario.Node)}}, nodeCount)
		for _, summary := range m.auditNodes(t.Context(), nodes, readState, readOrder) {
			if summary.Error != "" || orderCount.Load() != nodeCount {
				t.Fatalf("a summary has error %q after %d orders", summary.Error, orderCount.Load())
			}
		}
	})
}

// catchingUpBackend fails its first call of GetAccount.
type catchingUpBackend struct {
	*rpctest.Chain
	hasFailed atomic.Bool
}

func (b *catchingUpBackend) GetAccount(ctx context.Context, address client.Address) (api.Account, error) {
	if !b.hasFailed.Swap(true) {
		return api.Account{}, &api.UnavailableError{Reason: api.ReasonCatchingUp}
	}
	return b.Chain.GetAccount(ctx, address)
}

func TestAuditReadsEveryAccountOfANodeThatIsBrieflyBehind(t *testing.T) {
	backend, run := &catchingUpBackend{Chain: rpctest.NewChain(t, "test")}, recordtest.NewRun(t, scenarioText)
	url := backend.StartServer(t, rpc.Config{Backend: backend}).URL
	nodeClient, err := client.New(client.Config{Nodes: []string{url}, Network: run.BuildClientNetwork(), SkipProofs: true})
	testutil.RequireNoError(t, err)
	defer nodeClient.Close()
	m, summary := &Monitor{run: run, recorder: record.NewRecorder(run, 0), stopPollers: func() {}}, new(record.NodeSummary)
	testutil.RequireNoError(t, m.readAccounts(t.Context(), &watchedNode{Node: &run.Plan.Nodes[0], client: nodeClient}, summary))
	isUnread := func(account record.Account) bool {
		return account.Index != workload.TreasuryAccount && account.Balance != rpctest.InitialBalance
	}
	if !backend.hasFailed.Load() || slices.ContainsFunc(summary.Accounts, isUnread) {
		t.Errorf("the accounts are %+v, expected all balances after one failed call", summary.Accounts)
	}
	m.recorder.Update(func(host *record.Host) {
		if count := host.ClientCounters["audit_retries"]; count != 1 {
			t.Errorf("audit_retries is %d, expected 1", count)
		}
	})
}

func TestRetriesOfTheAuditEndAndDoNotExtendTheDrain(t *testing.T) {
	run := recordtest.NewRun(t, scenarioText)
	synctest.Test(t, func(t *testing.T) {
		run.Start = time.Now()
		drainEnd, stopOffset := run.Plan.Duration+run.Plan.Drain, scenario.Never
		m := &Monitor{run: run, recorder: record.NewRecorder(run, 0), stopPollers: func() { stopOffset = min(stopOffset, run.GetOffset()) }}
		ctx, cancel := context.WithTimeout(t.Context(), drainEnd+summaryTimeout)
		defer cancel()
		_, err := retryWhileUnavailable(ctx, m, func() (int, error) { return 0, &api.UnavailableError{Reason: api.ReasonCatchingUp} })
		if err == nil || stopOffset < drainEnd || stopOffset > drainEnd+fastPollInterval {
			t.Errorf("the error is %v and the pollers stopped at %s, expected an error and %s", err, stopOffset, drainEnd)
		}
	})
}
