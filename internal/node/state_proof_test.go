package node

import (
	"context"
	"encoding/binary"
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	// fillerAccountCount puts the validator's account into the third chunk of addresses and the second of records.
	fillerAccountCount = 40_000
	fillerBalance      = 7
)

// falseStateBackend changes one byte of each account proof, unless offsetPercent is negative.
type falseStateBackend struct {
	api.Backend
	offsetPercent *atomic.Int32
}

func (b falseStateBackend) ProveEnclosingStates(ctx context.Context, address chain.PublicKey, height chain.Height) (earlier, later api.AccountProof, err error) {
	earlier, later, err = b.Backend.ProveEnclosingStates(ctx, address, height)
	if percent := int(b.offsetPercent.Load()); err == nil && percent >= 0 {
		later.Encoded[(len(later.Encoded)-1)*percent/100]++
	}
	return earlier, later, err
}

// createArchiveWithManyAccounts returns the only validator of a network, whose account is the last of the genesis.
func createArchiveWithManyAccounts(t *testing.T) *testNode {
	created, parameters := createNodes(t, 1)[0], chain.GetDefaultParameters()
	document, _, err := genesis.LoadDocument(filepath.Join(created.directory, genesis.FileName))
	testutil.RequireNoError(t, err)
	accounts := make([]genesis.Account, fillerAccountCount)
	for index := range accounts {
		accounts[index] = genesis.Account{Address: chain.PublicKey(chain.HashParts(0, binary.AppendUvarint(nil, uint64(index)))), Balance: fillerBalance}
	}
	accounts = append(accounts, genesis.Account{Address: created.key.GetPublicKey(), Balance: 1_000_000})
	genesisPath := filepath.Join(t.TempDir(), genesis.FileName)
	parameters.SnapshotInterval, created.directory, created.settings.Storage.Archive = 16, t.TempDir(), true
	_, err = genesis.Build(genesisPath, "test", parameters, document.Validators, genesis.StreamAccounts(accounts))
	testutil.RequireNoError(t, err)
	created.network, err = client.LoadGenesis(genesisPath)
	testutil.RequireNoError(t, err)
	_, err = home.Create(created.directory, home.CreateOptions{GenesisPath: genesisPath, Key: created.key})
	testutil.RequireNoError(t, err)
	return created
}

// waitForVerdict repeats verify until it succeeds or wraps ErrInvalid. On a slow machine,
// the node can delete a snapshot during a call, and it refuses queries while a sync stalls its chain.
func waitForVerdict(verify func() error) error {
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(50 * time.Millisecond) {
		if err := verify(); err == nil || errors.Is(err, client.ErrInvalid) || time.Now().After(deadline) {
			return err
		}
	}
}

func TestClientProvesBalancesAndHistoriesOfARealLedger(t *testing.T) {
	archive, offsetPercent := createArchiveWithManyAccounts(t), new(atomic.Int32)
	offsetPercent.Store(-1)
	archive.hooks.WrapBackend = func(honest api.Backend) api.Backend { return falseStateBackend{honest, offsetPercent} }
	archive.startNode(t)
	archive.waitForMetricsPage(t, "/readyz", 200, "")
	payer, payerClient, parameters := archive.key.GetPublicKey(), archive.newClient(t, "http", nil), archive.network.Parameters
	proveBalance := func(address client.Address, at time.Time) (account client.Account, err error) {
		err = waitForVerdict(func() error {
			balance, err := payerClient.ProveBalance(t.Context(), address, at)
			if err == nil {
				account = balance.Account
			}
			return err
		})
		return account, err
	}
	var payments []client.Result
	// checkState checks the state after the first paymentCount payments, at the time at.
	checkState := func(paymentCount uint64, at time.Time) {
		t.Helper()
		last, remainder := payments[paymentCount-1], 1_000_000-(5000+parameters.TransferFee)*paymentCount
		created := client.Account{Exists: true, Balance: 5000, SpendableBalance: 5000 - parameters.MinimumBalance, EntryCount: 1}
		for address, expected := range map[client.Address]client.Account{
			payer: {Exists: true, Balance: remainder, SpendableBalance: remainder, EntryCount: paymentCount}, {1}: {},
			payments[0].Transfer.Recipient: created, last.Transfer.Recipient: created,
			transfer.TreasuryAddress: {Exists: true, Balance: parameters.TransferFee * paymentCount, EntryCount: paymentCount},
		} {
			account, err := proveBalance(address, at)
			if expected.Height, expected.Time = account.Height, account.Time; err != nil || account != expected {
				t.Fatalf("the account is %+v with error %v, expected %+v", account, err, expected)
			}
			var page client.HistoryPage
			testutil.RequireNoError(t, waitForVerdict(func() (err error) {
				// The cache of a new client is empty.
				page, err = archive.newClient(t, "http", nil).ListAccountTransfers(t.Context(), client.HistoryRequest{Address: address, ToHeight: last.Height})
				return err
			}))
			if uint64(len(page.Entries)) != expected.EntryCount {
				t.Fatalf("the history of %s has %d entries, expected %d", address, len(page.Entries), expected.EntryCount)
			}
		}
	}
	payments = append(payments, requireFinalTransfer(t, payerClient, archive.key))
	checkState(1, time.Time{})
	for block, err := range payerClient.StreamBlocks(t.Context(), client.BlockRange{HeadersOnly: true}) {
		if testutil.RequireNoError(t, err); block.Commit.SnapshotHeight > payments[0].Height && block.Time.After(payments[0].Time) {
			break
		}
	}
	checkState(1, time.Time{})
	payments = append(payments, requireFinalTransfer(t, payerClient, archive.key))
	checkState(2, time.Time{})
	checkState(1, payments[0].Time)
	if account, err := proveBalance(payments[1].Transfer.Recipient, payments[0].Time); err != nil || account.Exists {
		t.Errorf("before its creation, the account is %+v with error %v", account, err)
	}
	for percent := int32(0); percent <= 100; percent += 25 {
		offsetPercent.Store(percent)
		if account, err := proveBalance(payer, payments[0].Time); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("with a change at %d%% of the proof, the account is %+v with error %v, expected ErrInvalid", percent, account, err)
		}
	}
}
