package proof_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	rules2Directory = "testdata/rules2"
	vectorReference = "invoice 7 é"
	// vectorBalance follows a payment of 5000 and its fee.
	vectorBalance = rpctest.InitialBalance - 5001
)

var updatesVectors = flag.Bool("update-vectors", false, "rewrite "+rules2Directory)

func writeVectors(t *testing.T) {
	// New validator keys keep a cached fuzz corpus of earlier vectors from verifying.
	ledger := rpctest.NewChain(t, fmt.Sprint("vectors-", time.Now().Unix()))
	paid, expired := ledger.SignTransfer(0, 1<<63, 5000), ledger.SignTransfer(0, 2, 1)
	testutil.RequireNoError(t, paid.Reference.UnmarshalText([]byte(vectorReference)))
	id := paid.Sign(ledger.Network.ChainID, rpctest.DeriveKey("account", 0))
	ledger.Order(ledger.SignTransfer(1, 0, 1), paid)
	at := time.Now()
	ledger.AdvanceTime(time.Second)
	ledger.Order(ledger.SignTransfer(0, 1, 1))
	ledger.AdvanceTime(rpctest.WindowSeconds * time.Second)
	network, err := client.ParseGenesis(ledger.Genesis)
	testutil.RequireNoError(t, err)
	connected, err := client.New(client.Config{Network: network, Nodes: []string{ledger.StartServer(t, rpc.Config{}).URL}})
	testutil.RequireNoError(t, err)
	defer connected.Close()
	final, _, finalErr := connected.GetProof(t.Context(), id, 0)
	expiry, _, expiryErr := connected.GetExpiryProof(t.Context(), client.Transfer(expired), 0)
	balance, balanceErr := connected.ProveBalance(t.Context(), paid.Sender, at)
	testutil.RequireNoError(t, errors.Join(finalErr, expiryErr, balanceErr, os.MkdirAll(rules2Directory, 0o750)))
	for name, encode := range map[string]func() ([]byte, error){
		"genesis.json":  func() ([]byte, error) { return ledger.Genesis, nil },
		"transfer.json": func() ([]byte, error) { return final.EncodeFile(network.ChainID) },
		"expiry.json":   func() ([]byte, error) { return expiry.EncodeFile(network.ChainID) },
		"balance.json":  func() ([]byte, error) { return connected.EncodeBalanceFile(t.Context(), balance) },
	} {
		contents, err := encode()
		testutil.RequireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(rules2Directory, name), contents, 0o600)))
	}
}

func readVector(tb testing.TB, name string) ([]byte, *client.Network) {
	contents, readErr := os.ReadFile(filepath.Join(rules2Directory, name))
	network, err := client.LoadGenesis(filepath.Join(rules2Directory, "genesis.json"))
	testutil.RequireNoError(tb, errors.Join(readErr, err))
	return contents, network
}

// docs/api.md publishes these files.
func TestVectorsOfRulesVersion2Verify(t *testing.T) {
	if *updatesVectors {
		writeVectors(t)
	}
	contents, network := readVector(t, "transfer.json")
	if final, _, err := client.VerifyProofFile(contents, network, 41); err != nil || final.Transfer.Reference.String() != vectorReference || final.Fee != 1 {
		t.Errorf("the proof of the transfer is %+v with error %v", final, err)
	}
	contents, _ = readVector(t, "expiry.json")
	if expiry, _, err := client.VerifyExpiryFile(contents, network, 41); err != nil || expiry.Transfer.PaymentID != 2 {
		t.Errorf("the proof of the expiry is %+v with error %v", expiry, err)
	}
	contents, _ = readVector(t, "balance.json")
	if balance, _, err := client.VerifyBalanceFile(contents, network, 41); err != nil || balance.Balance != vectorBalance || balance.Height != 1 {
		t.Errorf("the proof of the balance is %+v with error %v", balance, err)
	}
}

func FuzzVerifyExpiryFile(f *testing.F) {
	contents, network := readVector(f, "expiry.json")
	f.Add(contents)
	f.Fuzz(func(t *testing.T, contents []byte) {
		if expiry, _, err := client.VerifyExpiryFile(contents, network, 1); err == nil && expiry.Transfer.PaymentID != 2 {
			t.Fatalf("a changed proof verifies: %+v", expiry)
		}
	})
}

func FuzzVerifyBalanceFile(f *testing.F) {
	contents, network := readVector(f, "balance.json")
	f.Add(contents)
	f.Fuzz(func(t *testing.T, contents []byte) {
		// The blocks 1 and 3 each have one transfer of the account.
		balances := []uint64{rpctest.InitialBalance, vectorBalance, vectorBalance, vectorBalance - 2, vectorBalance - 2}
		balance, _, err := client.VerifyBalanceFile(contents, network, 1)
		if err == nil && (balance.Address != rpctest.DeriveKey("account", 0).GetPublicKey() || balance.Balance != balances[balance.Height]) {
			t.Fatalf("a changed proof verifies: %+v", balance)
		}
	})
}
