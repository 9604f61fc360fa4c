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
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	// fillerAccountCount puts the validator's account into the third chunk of addresses and the second of records.
	fillerAccountCount = 40_000
	fillerBalance      = 7
)

type stateFault int32

const (
	// With stateFaultRecords each balance is raised by 1, in responses and in the snapshot.
	stateFaultRecords stateFault = iota + 1
	stateFaultAbsence
	// With stateFaultIndex each address has the account at index 0.
	stateFaultIndex
	stateFaultManifest
	// stateFaultAbsenceAtIndex is stateFaultAbsence with the location of stateFaultIndex.
	stateFaultAbsenceAtIndex
	// stateFaultAddresses is stateFaultAbsence with zeroed chunks of addresses.
	stateFaultAddresses
	stateFaultCount
)

type falseStateBackend struct {
	api.Backend
	fault *atomic.Int32
}

func (b falseStateBackend) GetAccount(ctx context.Context, address chain.PublicKey) (api.Account, error) {
	account, err := b.Backend.GetAccount(ctx, address)
	switch stateFault(b.fault.Load()) {
	case stateFaultRecords:
		account.Balance++
	case stateFaultAbsence, stateFaultAbsenceAtIndex, stateFaultAddresses:
		account = api.Account{Height: account.Height}
	case stateFaultIndex:
		account.Balance, account.Nonce = fillerBalance, 0
	default:
	}
	return account, err
}

func (b falseStateBackend) LocateAccount(ctx context.Context, height chain.Height, address chain.PublicKey) (api.AccountLocation, error) {
	location, err := b.Backend.LocateAccount(ctx, height, address)
	switch fault := stateFault(b.fault.Load()); {
	case fault == stateFaultAbsence || fault == stateFaultAddresses:
		location.Index = nil
	case fault == stateFaultIndex || fault == stateFaultAbsenceAtIndex:
		location.Index = new(uint32)
	case fault == stateFaultManifest && err == nil:
		location.Manifest[1]++
	}
	return location, err
}

func (b falseStateBackend) ReadSnapshotChunk(ctx context.Context, height chain.Height, index uint32) ([]byte, error) {
	const addressChunkCount, recordSize = 3, 16
	chunk, err := b.Backend.ReadSnapshotChunk(ctx, height, index)
	if stateFault(b.fault.Load()) == stateFaultAddresses && index < addressChunkCount {
		clear(chunk)
	}
	for offset := 0; stateFault(b.fault.Load()) == stateFaultRecords && index >= addressChunkCount && offset < len(chunk); offset += recordSize {
		binary.BigEndian.PutUint64(chunk[offset:], binary.BigEndian.Uint64(chunk[offset:])+1)
	}
	return chunk, err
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
	archive, fault := createArchiveWithManyAccounts(t), new(atomic.Int32)
	archive.hooks.WrapBackend = func(honest api.Backend) api.Backend { return falseStateBackend{honest, fault} }
	archive.startNode(t)
	archive.waitForMetricsPage(t, "/readyz", 200, "")
	payer, payerClient := archive.key.GetPublicKey(), archive.newClient(t, "http", nil)
	// Each query has a new client, whose cache is empty.
	getAccount := func(address client.Address) (account client.Account, err error) {
		err = waitForVerdict(func() (err error) {
			account, err = archive.newClient(t, "http", nil).GetAccount(t.Context(), address)
			return err
		})
		return account, err
	}
	var payments []client.Result
	checkHonestState := func() {
		t.Helper()
		last, count := payments[len(payments)-1], uint64(len(payments))
		for address, expected := range map[client.Address]client.Account{
			payer: {Exists: true, Balance: 1_000_000 - 5000*count, Nonce: count}, {1}: {},
			payments[0].Transfer.Recipient: {Exists: true, Balance: 5000}, last.Transfer.Recipient: {Exists: true, Balance: 5000},
		} {
			account, err := getAccount(address)
			if expected.Height = account.Height; err != nil || account != expected {
				t.Fatalf("the account is %+v with error %v, expected %+v", account, err, expected)
			}
			var page client.HistoryPage
			testutil.RequireNoError(t, waitForVerdict(func() (err error) {
				page, err = payerClient.ListAccountTransfers(t.Context(), client.HistoryRequest{Address: address, ToHeight: last.Height})
				return err
			}))
			for omittedCount := range min(len(page.Entries), 1) + 1 {
				totals := client.NewHistoryTotals(address)
				totals.AddEntries(page.Entries[omittedCount:])
				err := waitForVerdict(func() error { return payerClient.VerifyHistoryTotals(t.Context(), totals, last.Height) })
				if (omittedCount == 0 && err != nil) || (omittedCount == 1 && !errors.Is(err, client.ErrInvalid)) {
					t.Fatalf("the history of %s without %d entries has the error %v", address, omittedCount, err)
				}
			}
		}
	}
	payments = append(payments, requireFinalTransfer(t, payerClient, archive.key))
	checkHonestState()
	for block, err := range payerClient.StreamBlocks(t.Context(), client.BlockRange{HeadersOnly: true}) {
		if testutil.RequireNoError(t, err); block.Commit.SnapshotHeight > payments[0].Height {
			break
		}
	}
	checkHonestState()
	payments = append(payments, requireFinalTransfer(t, payerClient, archive.key))
	checkHonestState()
	for injected := stateFaultRecords; injected < stateFaultCount; injected++ {
		fault.Store(int32(injected))
		// No block after the snapshot has the recipient, so only the snapshot can disprove its state.
		for _, address := range []client.Address{payer, payments[0].Transfer.Recipient} {
			if account, err := getAccount(address); !errors.Is(err, client.ErrInvalid) {
				t.Errorf("with fault %d the account is %+v with error %v, expected ErrInvalid", injected, account, err)
			}
		}
	}
}
