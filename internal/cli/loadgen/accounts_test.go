package loadgen

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const lookupDelay = 50 * time.Millisecond

// slowLookupBackend reports each account as absent after lookupDelay.
type slowLookupBackend struct{ *rpctest.Chain }

func (b slowLookupBackend) GetAccount(ctx context.Context, address client.Address) (api.Account, error) {
	time.Sleep(lookupDelay)
	account, err := b.Chain.GetAccount(ctx, address)
	return api.Account{Height: account.Height, Time: account.Time}, err
}

func startClient(t *testing.T, ledger *rpctest.Chain, backend api.Backend, skipProofs bool) (*client.Client, *client.Network) {
	network, err := client.ParseGenesis(ledger.Genesis)
	testutil.RequireNoError(t, err)
	started, err := client.New(client.Config{Nodes: []string{ledger.StartServer(t, rpc.Config{Backend: backend}).URL}, Network: network, SkipProofs: skipProofs})
	testutil.RequireNoError(t, err)
	t.Cleanup(started.Close)
	return started, network
}

func TestTimeoutAppliesToEachAccountLookup(t *testing.T) {
	// The delays alone exceed the timeout, on a machine of any speed.
	const timeout, accountCount = 100 * lookupDelay, 101 * maxConcurrentQueries
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	ledger.AdvanceTime(0)
	trusting, network := startClient(t, ledger, slowLookupBackend{ledger}, true)
	config := Config{
		Client: trusting, Network: network, Key: client.DeriveKey([32]byte{1}), Rate: 1, Duration: time.Second,
		AccountCount: accountCount, Options: client.SubmitOptions{Timeout: timeout},
	}
	_, err := New(config, rand.New(rand.NewPCG(1, 2))).readAccounts(t.Context(), trusting)
	testutil.RequireNoError(t, err)
}

// overloadedBackend refuses a request unless funder sends or receives its first transfer.
type overloadedBackend struct {
	*rpctest.Chain
	funder client.Address
	// refusedRefundCount is the number of requests with refunds that are still to be refused.
	refusedRefundCount atomic.Int64
}

func (b *overloadedBackend) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	if first := request.Transfers[0]; first.Sender == b.funder || (first.Recipient == b.funder && b.refusedRefundCount.Add(-1) < 0) {
		b.Chain.Submit(ctx, request, deliver)
		return
	}
	results := make([]api.Result, len(request.Transfers))
	for index, signed := range request.Transfers {
		results[index] = api.Result{RequestIndex: index, ID: signed.ComputeID(b.Network.ChainID), Status: api.StatusRefused, Reason: api.ReasonOverloaded}
	}
	deliver(results)
}

func TestRefundIncludesTheFundsOfRefusedTransfers(t *testing.T) {
	for _, refusedRefundCount := range []int64{0, 1} {
		t.Run(fmt.Sprint("refusedRefundCount=", refusedRefundCount), func(t *testing.T) {
			const accountCount = 4
			ledger, key := rpctest.NewChain(t, "test"), rpctest.DeriveKey("account", 0)
			ledger.AdvanceTime(0)
			backend := &overloadedBackend{Chain: ledger, funder: key.GetPublicKey()}
			backend.refusedRefundCount.Store(refusedRefundCount)
			verifying, network := startClient(t, ledger, backend, false)
			trusting, _ := startClient(t, ledger, ledger, true)
			generator := New(Config{
				Client: verifying, Network: network, Key: client.DeriveKey([32]byte(key.ToEd25519().Seed())), Rate: 2000, Duration: 10 * time.Millisecond,
				AccountCount: accountCount, Options: client.SubmitOptions{Timeout: time.Minute, MaxRefusals: 1},
			}, rand.New(rand.NewPCG(1, 2)))
			testutil.RequireNoError(t, generator.FundAccounts(t.Context(), trusting))
			_, err := generator.SendTraffic(t.Context())
			testutil.CheckErrorContains(t, err, "map[refused_overloaded:20]")
			testutil.RequireNoError(t, generator.RefundKey(t.Context()))
			if backend.refusedRefundCount.Load() >= 0 {
				t.Error("no refund followed the refused ones")
			}
			// Each account costs its minimum balance, and the fees of its funding and its refund. The test chain adds InitialBalance to it.
			expected := (1+accountCount)*rpctest.InitialBalance - accountCount*(network.Parameters.MinimumBalance+2*network.Parameters.TransferFee)
			if account, _ := ledger.GetAccount(t.Context(), key.GetPublicKey()); account.Balance != expected {
				t.Errorf("the key's balance is %d, expected %d", account.Balance, expected)
			}
			for _, source := range generator.accounts {
				if account, _ := ledger.GetAccount(t.Context(), source.address); account.Balance != network.Parameters.MinimumBalance {
					t.Errorf("an account keeps %d, expected %d", account.Balance, network.Parameters.MinimumBalance)
				}
			}
		})
	}
}

func TestRefundFollowsAFeeChange(t *testing.T) {
	for _, fee := range []uint64{0, 3} {
		t.Run(fmt.Sprint("fee=", fee), func(t *testing.T) {
			ledger := rpctest.NewChain(t, "test")
			ledger.AdvanceTime(0)
			verifying, network := startClient(t, ledger, ledger, false)
			trusting, _ := startClient(t, ledger, ledger, true)
			generator := New(Config{
				Client: verifying, Network: network, Key: client.DeriveKey([32]byte(rpctest.DeriveKey("account", 0).ToEd25519().Seed())), Rate: 100, Duration: time.Second,
				AccountCount: 2, Options: client.SubmitOptions{Timeout: time.Minute},
			}, rand.New(rand.NewPCG(1, 2)))
			testutil.RequireNoError(t, generator.FundAccounts(t.Context(), trusting))
			ledger.ApplyActions(t, membership.Action{Kind: membership.SetParameter, Name: "transfer_fee", Value: fee})
			testutil.RequireNoError(t, generator.RefundKey(t.Context()))
			var expectedTotal uint64
			for _, source := range generator.accounts {
				expectedTotal += network.Parameters.MinimumBalance + fee + network.Parameters.TransferFee // The last term is the fee of its funding.
				// The test chain adds InitialBalance to each new account.
				expected := rpctest.InitialBalance + network.Parameters.MinimumBalance
				if account, _ := ledger.GetAccount(t.Context(), source.address); account.Balance != expected {
					t.Errorf("an account keeps %d, expected %d", account.Balance, expected)
				}
			}
			if funder, _ := ledger.GetAccount(t.Context(), generator.Key.GetPublicKey()); rpctest.InitialBalance-funder.Balance != expectedTotal {
				t.Errorf("the run has cost %d, expected %d", rpctest.InitialBalance-funder.Balance, expectedTotal)
			}
		})
	}
}
