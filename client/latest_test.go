package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// heightReader returns the last height that a read of account 0 reflects. That account has an entry in each block.
type heightReader func(context.Context, *Client) (Height, error)

var heightReaders = map[string]heightReader{
	"account": func(ctx context.Context, client *Client) (Height, error) {
		account, err := client.GetAccount(ctx, getTestAddress(0))
		return checkBalance(account), err
	},
	"account without a genesis": func(ctx context.Context, client *Client) (Height, error) {
		account, err := client.Inspector.GetAccount(ctx, getTestAddress(0))
		return checkBalance(account), err
	},
	"final height": func(ctx context.Context, client *Client) (Height, error) { return client.GetFinalHeight(ctx, 0) },
	"history": func(ctx context.Context, client *Client) (Height, error) {
		entries, err := collectHistory(ctx, client, HistoryRange{Address: getTestAddress(0)})
		return Height(len(entries)), err
	},
}

// checkBalance returns the height of a state of account 0, or 0 if its other fields do not match that height.
func checkBalance(account Account) Height {
	balance := rpctest.InitialBalance - 2*uint64(account.Height)
	if account != (Account{true, balance, balance, uint64(account.Height), account.Height, account.Time}) || account.Time.IsZero() {
		return 0
	}
	return account.Height
}

func expectHeight(t *testing.T, read heightReader, client *Client, expected Height, expectedErr error) {
	t.Helper()
	if height, err := read(t.Context(), client); height != expected || !errors.Is(err, expectedErr) {
		t.Errorf("the read ends at height %d with error %v, expected height %d with error %v", height, err, expected, expectedErr)
	}
}

// delayedBackend is an honest node that receives the blocks of current only at readyAt.
type delayedBackend struct {
	*rpctest.Chain
	current *rpctest.Chain
	readyAt time.Time
}

func (b delayedBackend) getView() *rpctest.Chain {
	if time.Now().Before(b.readyAt) {
		return b.Chain
	}
	return b.current
}

func (b delayedBackend) WaitForNewBlocks(ctx context.Context) error {
	return waitForDuration(ctx, time.Until(b.readyAt))
}

func (b delayedBackend) WaitUntilFinal(ctx context.Context, height Height, threshold Percent) error {
	if height <= b.GetFinalHeight(threshold) {
		return nil
	}
	return b.WaitForNewBlocks(ctx)
}

func (b delayedBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, _ bool) (*api.CommitChain, error) {
	if err := b.WaitUntilFinal(ctx, height, threshold); err != nil {
		return nil, err
	}
	return b.getView().WaitForCommitChain(ctx, height, threshold, false)
}

func (b delayedBackend) GetFinalHeightForCaller(_ context.Context, threshold Percent) Height {
	return b.GetFinalHeight(threshold)
}

func (b delayedBackend) GetFinalHeight(threshold Percent) Height {
	return b.getView().GetFinalHeight(threshold)
}

func (b delayedBackend) GetAccount(ctx context.Context, address Address) (api.Account, error) {
	return b.getView().GetAccount(ctx, address)
}

func (b delayedBackend) ProveAccount(ctx context.Context, address Address) (api.AccountProof, error) {
	return b.getView().ProveAccount(ctx, address)
}

func (b delayedBackend) ListAccountTransfers(ctx context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	return b.getView().ListAccountTransfers(ctx, request)
}

func (b delayedBackend) ReadBlock(ctx context.Context, height Height, threshold Percent, withTransfers bool) (*api.Block, error) {
	return b.getView().ReadBlock(ctx, height, threshold, withTransfers)
}

func (b delayedBackend) ReadBlockHeader(ctx context.Context, height Height, threshold Percent) (*api.Block, error) {
	return b.getView().ReadBlockHeader(ctx, height, threshold)
}

func TestLoadBalancerCannotHideAFinalTransfer(t *testing.T) {
	runCases(t, heightReaders, func(t *testing.T, read heightReader) {
		ledger := buildChain(t, 1)
		earlier := extendChain(ledger, 2)
		for firstIndex := range 3 {
			for _, laggingCount := range []int{1, 2} {
				lagging := delayedBackend{earlier, ledger, time.Now().Add(1500 * time.Millisecond)}
				client, _ := startClient(t, ledger, Config{}, []api.Backend{ledger, ledger, lagging, lagging}[laggingCount-1:][:3]...)
				balanceNodes(client, firstIndex)
				expectHeight(t, read, client, 3, nil)
			}
		}
	})
}

// listFalseAccounts returns changes to the response for account 0 of a chain of three blocks.
func listFalseAccounts(t *testing.T) map[string]func(*bulrushv1.GetAccountResponse) {
	useProof := func(encoded api.AccountProof, err error) func(*bulrushv1.GetAccountResponse) {
		expectNoError(t, err)
		return func(response *bulrushv1.GetAccountResponse) { response.Proof = encoded.Encoded }
	}
	ledger, foreign := buildChain(t, 2), rpctest.NewChain(t, "foreign")
	earlier := extendChain(ledger, 1)
	extendChain(foreign, 3)
	activation, _, err := ledger.ProveEnclosingStates(t.Context(), getTestAddress(0), 0)
	return map[string]func(*bulrushv1.GetAccountResponse){
		"no proof":          func(response *bulrushv1.GetAccountResponse) { response.Proof = nil },
		"a changed proof":   func(response *bulrushv1.GetAccountResponse) { response.Proof[len(response.GetProof())-1]++ },
		"a lower height":    func(response *bulrushv1.GetAccountResponse) { response.Height-- },
		"the height 0":      func(response *bulrushv1.GetAccountResponse) { response.Height = 0 },
		"another account":   useProof(ledger.ProveAccount(t.Context(), getTestAddress(1))),
		"an absence":        useProof(ledger.ProveAccount(t.Context(), Address{1})),
		"an earlier state":  useProof(earlier.ProveAccount(t.Context(), getTestAddress(0))),
		"the genesis state": useProof(activation, err),
		"another chain": func(response *bulrushv1.GetAccountResponse) {
			foreign.Order(foreign.SignTransfer(0, 9, 1))
			useProof(foreign.ProveAccount(t.Context(), getTestAddress(0)))(response)
		},
	}
}

func TestFalseAccountIsRejected(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 3)
		for name, change := range listFalseAccounts(t) {
			for _, counts := range [][2]int{{1, 0}, {3, 0}, {1, 1}, {3, 1}} {
				lyingCount, honestCount := counts[0], counts[1]
				client, _ := startClient(t, ledger, Config{}, make([]api.Backend, lyingCount+honestCount)...)
				for index := range lyingCount {
					falsifyNode(t, client, index, &responseChanges{changeAccount: change})
				}
				if honestCount > 0 {
					findNode(client, lyingCount).pauseRequests(time.Hour) // The honest node is called last.
				}
				account, err := client.GetAccount(t.Context(), getTestAddress(0))
				if isRight := err == nil && checkBalance(account) == 3; isRight != (honestCount > 0) || (!isRight && (account != Account{} || !errors.Is(err, ErrInvalid))) {
					t.Errorf("with %s from %d nodes and %d honest ones, the account is %+v with error %v", name, lyingCount, honestCount, account, err)
				}
			}
		}
	})
}

func TestAccountHasOnlyProvedFields(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, _ := startClient(t, buildChain(t, 3), Config{}, nil)
		falsifyNode(t, client, 0, &responseChanges{changeAccount: func(response *bulrushv1.GetAccountResponse) {
			response.Exists, response.Balance, response.SpendableBalance, response.EntryCount, response.BlockTimeMs = !response.GetExists(), 7, 7, 7, 7
		}})
		expectHeight(t, heightReaders["account"], client, 3, nil)
		account, err := client.GetAccount(t.Context(), Address{1})
		if expected := (Account{Height: 3, Time: time.Now().UTC()}); account != expected || err != nil {
			t.Errorf("an unused address has the account %+v with error %v, expected %+v", account, err, expected)
		}
	})
}

func TestSkipProofsTakesTheNodesAccount(t *testing.T) {
	readers := maps.Clone(heightReaders)
	delete(readers, "history") // A history is always proved.
	runCases(t, readers, func(t *testing.T, read heightReader) {
		client, _ := startClient(t, buildChain(t, 3), Config{SkipProofs: true}, nil)
		if expectHeight(t, read, client, 3, nil); client.GetStats().CertificateCount != 0 {
			t.Errorf("the client has the counters %+v, expected no certificate", client.GetStats())
		}
	})
}

// failingProofBackend fails its first failureCount requests for a commit chain.
type failingProofBackend struct {
	*rpctest.Chain
	failureCount int64
	callCount    atomic.Int64
}

func (b *failingProofBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	if b.callCount.Add(1) <= b.failureCount {
		return nil, &api.UnavailableError{Reason: api.ReasonTimeout}
	}
	return b.Chain.WaitForCommitChain(ctx, height, threshold, acceptsSummit)
}

// waitingBackend is at the start of a stall: it finalizes no further block, and does not report that yet.
type waitingBackend struct{ *rpctest.Chain }

func (waitingBackend) WaitForNewBlocks(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestHighestProvedReportDecides(t *testing.T) {
	// A plain earlier chain is a node that falsely claims to be current.
	for name, test := range map[string]struct {
		listBackends func(ledger, earlier *rpctest.Chain) []api.Backend
		height       Height
		err          error
	}{
		"lying node": {func(ledger, earlier *rpctest.Chain) []api.Backend { return []api.Backend{earlier, earlier, ledger} }, 3, nil},
		"stale nodes": {func(ledger, earlier *rpctest.Chain) []api.Backend {
			return append(slices.Repeat([]api.Backend{staleBackend{earlier}}, 9), ledger)
		}, 3, nil},
		"stall": {func(ledger, earlier *rpctest.Chain) []api.Backend {
			return []api.Backend{staleBackend{earlier}, staleBackend{ledger}}
		}, 3, ErrStale},
		"start of a stall": {func(ledger, _ *rpctest.Chain) []api.Backend { return []api.Backend{waitingBackend{ledger}} }, 3, ErrStale},
		"lying node in a stall": {func(ledger, earlier *rpctest.Chain) []api.Backend {
			return []api.Backend{staleBackend{ledger}, earlier}
		}, 3, nil},
		"lying node and waiting node": {func(ledger, earlier *rpctest.Chain) []api.Backend {
			return []api.Backend{waitingBackend{ledger}, earlier}
		}, 3, nil},
		"unresponsive node in a stall": {func(ledger, _ *rpctest.Chain) []api.Backend {
			return []api.Backend{staleBackend{ledger}, unresponsiveBackend{slowReadBackend{ledger, time.Hour}}}
		}, 3, ErrStale},
		"failed proof requests": {func(ledger, earlier *rpctest.Chain) []api.Backend {
			return []api.Backend{&failingProofBackend{Chain: ledger, failureCount: 2}, earlier}
		}, 3, nil},
		"current node without a proof": {func(ledger, earlier *rpctest.Chain) []api.Backend {
			return []api.Backend{&failingProofBackend{Chain: ledger, failureCount: 1 << 30}, staleBackend{earlier}}
		}, 1, ErrStale},
	} {
		t.Run(name, func(t *testing.T) {
			runCases(t, heightReaders, func(t *testing.T, read heightReader) {
				ledger := buildChain(t, 1)
				client, _ := startClient(t, ledger, Config{}, test.listBackends(ledger, extendChain(ledger, 2))...)
				expectHeight(t, read, client, test.height, test.err)
			})
		})
	}
}

type unresponsiveBackend struct{ slowReadBackend }

func (unresponsiveBackend) GetAccount(ctx context.Context, _ Address) (api.Account, error) {
	<-ctx.Done()
	return api.Account{}, ctx.Err()
}

func TestFalseHeightYieldsToAProvedOne(t *testing.T) {
	runCases(t, heightReaders, func(t *testing.T, read heightReader) {
		client, _ := startClient(t, buildChain(t, 3), Config{}, nil, nil)
		falsifyNode(t, client, 0, &responseChanges{changeAccount: func(response *bulrushv1.GetAccountResponse) { response.Height = 1 << 50 }})
		startTime := time.Now()
		if expectHeight(t, read, client, 3, nil); time.Since(startTime) > heightProofTimeout {
			t.Errorf("the read took %s, expected at most %s", time.Since(startTime), heightProofTimeout)
		}
	})
}

func TestBlockTimeShowsThatTheOnlyNodeIsStale(t *testing.T) {
	runCases(t, heightReaders, func(t *testing.T, read heightReader) {
		ledger := buildChain(t, 3)
		client, _ := startClient(t, ledger, Config{}, nil)
		tolerant, _ := startClient(t, ledger, Config{MaxBlockAge: time.Hour}, nil)
		time.Sleep(defaultMaxBlockAge)
		expectHeight(t, read, client, 3, nil)
		time.Sleep(time.Millisecond)
		expectHeight(t, read, client, 3, ErrStale)
		expectHeight(t, read, tolerant, 3, nil)
	})
}

func TestShortDeadlineDoesNotSelectALowerReport(t *testing.T) {
	runCases(t, heightReaders, func(t *testing.T, read heightReader) {
		ledger := buildChain(t, 1)
		earlier := extendChain(ledger, 2)
		unresponsive := unresponsiveBackend{slowReadBackend{ledger, time.Hour}}
		for index, backends := range [][]api.Backend{
			{unresponsive, earlier}, {unresponsive, earlier, earlier}, {unresponsive, staleBackend{earlier}},
			{&failingProofBackend{Chain: ledger, failureCount: 1 << 30}, earlier},
		} {
			client, _ := startClient(t, ledger, Config{}, backends...)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			height, err := read(ctx, client)
			if cancel(); height != 0 || !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("case %d ends at height %d with error %v, expected context.DeadlineExceeded", index, height, err)
			}
		}
	})
}

func TestFinalHeightWaitsForItsThreshold(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, _ := startClient(t, buildChain(t, 3), Config{}, nil)
		for threshold, expected := range map[Percent]Height{1: 3, rpctest.Threshold: 3, rpctest.Threshold + 1: 0} {
			if height, err := client.GetFinalHeight(t.Context(), threshold); height != expected || (err != nil) != (expected == 0) {
				t.Errorf("the height at %d%% is %d with error %v, expected %d", threshold, height, err, expected)
			}
		}
	})
}

func TestOneNodeCannotChooseTheGenesis(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, foreign := buildChain(t, 3), rpctest.NewChain(t, "foreign")
		extendChain(foreign, 5)
		for honestCount, expectedErr := range map[int]error{1: ErrInvalid, 2: nil} {
			client, _ := startClient(t, ledger, Config{}, []api.Backend{foreign, ledger, ledger}[:1+honestCount]...)
			account, err := client.Inspector.GetAccount(t.Context(), getTestAddress(0))
			if !errors.Is(err, expectedErr) || (err == nil && checkBalance(account) != 3) {
				t.Errorf("with %d honest nodes the account is %+v with error %v, expected the error %v", honestCount, account, err, expectedErr)
			}
		}
	})
}

func TestNonceAtTheActivationStaysProvable(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewUpgradedChain(t, "test", 4)
		extendChain(ledger, 2)
		client, _ := startClient(t, ledger, Config{}, nil)
		for address, expected := range map[Address]uint64{getTestAddress(0): 4, getTestAddress(1): 0, {1}: 0} {
			if nonce, err := client.GetActivationNonce(t.Context(), address); nonce != expected || err != nil {
				t.Errorf("the nonce of %s is %d with error %v, expected %d", address, nonce, err, expected)
			}
		}
		current, err := ledger.ProveAccount(t.Context(), getTestAddress(0))
		expectNoError(t, err)
		falsifyNode(t, client, 0, &responseChanges{changeProofs: func(response *bulrushv1.GetAccountProofsResponse) {
			response.Later = &bulrushv1.AccountProof{CommitHeight: uint64(current.CommitHeight), Proof: current.Encoded}
		}})
		nonce, err := client.GetActivationNonce(t.Context(), getTestAddress(0))
		expectInvalid(t, fmt.Sprint("the nonce ", nonce, " of a later state"), err)
	})
}
