package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/types"
)

func TestBalanceAtEachTimeMatchesTheLedger(t *testing.T) {
	runCases(t, testChains, func(t *testing.T, createChain func(*testing.T) *rpctest.Chain) {
		ledger, addresses := createChain(t), []Address{getTestAddress(0), getTestAddress(2), transfer.TreasuryAddress, {1}}
		client, _ := startClient(t, ledger, Config{}, nil)
		// A later block with the same time replaces the states of an earlier one.
		expected := map[time.Time][]Account{}
		appendRandomBlocks(ledger, rand.New(rand.NewPCG(3, 4)), 30, func() {
			var accounts []Account
			for _, address := range addresses {
				account, err := client.GetAccount(t.Context(), address)
				expectNoError(t, err)
				accounts = append(accounts, account)
			}
			expected[accounts[0].Time] = accounts
		})
		time.Sleep(time.Second)
		ledger.AdvanceTime(0)
		for blockTime, accounts := range expected {
			for index, address := range addresses {
				at := blockTime.Add(time.Duration(index%2) * 999 * time.Millisecond)
				balance, err := client.ProveBalance(t.Context(), address, at)
				expectNoError(t, err)
				contents, err := client.EncodeBalanceFile(t.Context(), balance)
				expectNoError(t, err)
				verified, threshold, err := VerifyBalanceFile(contents, parseNetwork(t, ledger), 0)
				expectNoError(t, err)
				if balance.Account != accounts[index] || verified.Account != accounts[index] || verified.Address != address || !verified.At.Equal(at) || threshold != rpctest.Threshold {
					t.Fatalf("at %s the account is %+v, and %+v in the file, expected %+v", at, balance, verified, accounts[index])
				}
			}
		}
	})
}

func TestBalanceAtTheEdgesOfTheChain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, upgraded, before := buildChain(t, 2), rpctest.NewUpgradedChain(t, "test", 2), time.Now().Add(-time.Second)
		extendChain(upgraded, 1)
		client, _ := startClient(t, ledger, Config{}, nil)
		if balance, err := client.ProveBalance(t.Context(), getTestAddress(0), before); err != nil || balance.Height != 0 || balance.Balance != rpctest.InitialBalance {
			t.Errorf("the state before the first block is %+v with error %v, expected the genesis", balance, err)
		}
		if _, err := client.ProveBalance(t.Context(), getTestAddress(0), time.Now().Add(time.Hour)); !errors.Is(err, ErrFutureTime) {
			t.Errorf("the error for a future time is %v", err)
		}
		// A further block can have the time of the last one, so only a later time closes the present.
		at := time.Now()
		go func() {
			synctest.Wait()
			extendChain(ledger, 1)
			time.Sleep(time.Second)
			extendChain(ledger, 1)
		}()
		if balance, err := client.ProveBalance(t.Context(), getTestAddress(0), at); err != nil || checkBalance(balance.Account) != 3 {
			t.Errorf("the state at the present is %+v with error %v, expected that of height 3", balance, err)
		}
		client, _ = startClient(t, upgraded, Config{}, nil)
		if _, err := client.ProveBalance(t.Context(), getTestAddress(0), before); err == nil || !strings.Contains(err.Error(), "before the activation") {
			t.Errorf("the error for a time before the activation is %v", err)
		}
	})
}

type jsonObject = map[string]any

// changeFile returns contents after change.
func changeFile(t *testing.T, contents []byte, change func(jsonObject)) []byte {
	var file jsonObject
	decoder := json.NewDecoder(bytes.NewReader(contents))
	decoder.UseNumber()
	expectNoError(t, decoder.Decode(&file))
	change(file)
	changed, err := json.Marshal(file)
	expectNoError(t, err)
	return changed
}

func TestChangedBalanceFileIsRejected(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 2)
		at := time.Now().Add(time.Second)
		time.Sleep(2 * time.Second)
		extendChain(ledger, 2)
		client, _ := startClient(t, ledger, Config{}, nil)
		balance, err := client.ProveBalance(t.Context(), getTestAddress(0), at)
		expectNoError(t, err)
		contents, err := client.EncodeBalanceFile(t.Context(), balance)
		expectNoError(t, err)
		getEntries := func(file jsonObject) []any { return file["entries"].([]any) }
		for name, change := range map[string]func(file, closing jsonObject){
			"":               func(_, _ jsonObject) {},
			"address":        func(file, _ jsonObject) { file["address"] = getTestAddress(1).String() },
			"chain id":       func(file, _ jsonObject) { file["chain_id"] = Hash{1}.String() },
			"unknown field":  func(file, _ jsonObject) { file["balance"] = 1 },
			"stated balance": func(_, closing jsonObject) { closing["balance"] = 1 },
			"no certificate": func(file, _ jsonObject) { file["commit_chains"] = file["commit_chains"].([]any)[1:] },
			"later time":     func(_, closing jsonObject) { closing["time_ms"] = types.NewTimestamp(at.Add(time.Second)) },
			"earlier time":   func(_, closing jsonObject) { closing["time_ms"] = types.NewTimestamp(at.Add(-2 * time.Second)) },
			"no time":        func(_, closing jsonObject) { delete(closing, "time_ms") },
			"lower height":   func(_, closing jsonObject) { closing["height"] = 1 },
			"higher height":  func(_, closing jsonObject) { closing["height"] = 3 },
			"omitted entry":  func(file, _ jsonObject) { file["entries"] = getEntries(file)[1:] },
			"repeated entry": func(file, _ jsonObject) { getEntries(file)[2] = getEntries(file)[1] },
			"order":          func(file, _ jsonObject) { slices.Reverse(getEntries(file)) },
			"amount":         func(file, _ jsonObject) { getEntries(file)[0].(jsonObject)["transfer"].(jsonObject)["amount"] = 2 },
			"added fees":     func(file, _ jsonObject) { getEntries(file)[0].(jsonObject)["collected_fees"] = 2 },
			"shared hashes":  func(file, _ jsonObject) { getEntries(file)[1].(jsonObject)["shared_count"] = 1 },
			"no such hashes": func(file, _ jsonObject) { getEntries(file)[0].(jsonObject)["shared_count"] = 1 },
			"late start":     func(file, _ jsonObject) { file["earlier_state"], file["entries"] = file["state"], []any{} },
			"no start":       func(file, _ jsonObject) { delete(file, "earlier_state"); delete(file, "entries") },
			"early end":      func(file, _ jsonObject) { file["state"], file["entries"] = file["earlier_state"], []any{} },
		} {
			changed := changeFile(t, contents, func(file jsonObject) { change(file, file["closing"].(jsonObject)) })
			if _, _, err := VerifyBalanceFile(changed, parseNetwork(t, ledger), 0); name == "" {
				expectNoError(t, err)
			} else {
				expectInvalid(t, name, err)
			}
		}
		_, _, err = VerifyBalanceFile(contents, parseNetwork(t, ledger), rpctest.Threshold+1)
		expectInvalid(t, "a higher threshold", err)
		_, _, err = VerifyProofFile(contents, parseNetwork(t, ledger), 0)
		expectInvalid(t, "a balance as the proof of a transfer", err)
	})
}

func TestExpiryFileProvesOnlyAnUnorderedTransfer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 1)
		ordered, expired := signTransfer(ledger, 0, 0, 1), signTransfer(ledger, 0, 1, 1)
		ledger.AdvanceTime(rpctest.WindowSeconds * time.Second)
		client, _ := startClient(t, ledger, Config{}, nil)
		if _, _, err := client.GetExpiryProof(t.Context(), ordered, 0); err == nil {
			t.Error("an ordered transfer has an expiry proof")
		}
		fetched, _, err := client.GetExpiryProof(t.Context(), expired, 0)
		expectNoError(t, err)
		contents, err := fetched.EncodeFile(ledger.Network.ChainID)
		expectNoError(t, err)
		verified, threshold, err := VerifyExpiryFile(contents, parseNetwork(t, ledger), 0)
		if err != nil || verified.Transfer != expired || verified.Height != 2 || threshold != rpctest.Threshold {
			t.Fatalf("the proof is %+v at %d%% with error %v", verified, threshold, err)
		}
		variant := ordered
		variant.MaxFee++
		if _, _, err := client.GetExpiryProof(t.Context(), variant, 0); err == nil {
			t.Error("an ordered transfer with a changed MaxFee has an expiry proof")
		}
		orderedID := ordered.ComputeID(ledger.Network.ChainID).String()
		for name, change := range map[string]func(jsonObject){
			"another id":          func(file jsonObject) { file["id"] = orderedID },
			"no transfer":         func(file jsonObject) { delete(file, "transfer") },
			"an ordered transfer": func(file jsonObject) { file["id"], file["transfer"].(jsonObject)["payment_id"] = orderedID, "0" },
			"a nonce":             func(file jsonObject) { file["transfer"].(jsonObject)["nonce"] = 0 },
			"no signature":        func(file jsonObject) { delete(file, "signature") },
			"another signature":   func(file jsonObject) { file["signature"] = ordered.Signature },
		} {
			_, _, err := VerifyExpiryFile(changeFile(t, contents, change), parseNetwork(t, ledger), 0)
			expectInvalid(t, name, err)
		}
		_, _, err = VerifyProofFile(contents, parseNetwork(t, ledger), 0)
		expectInvalid(t, "an expiry as the proof of a final transfer", err)
	})
}

func TestProofFileHoldsOldAndNewTransfers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewUpgradedChain(t, "test", 2)
		signed := ledger.SignTransfer(0, 1<<63+1, 5)
		signed.Reference, _ = types.NewReference("invoice \"7\"\n")
		signed.Sign(ledger.Network.ChainID, rpctest.DeriveKey("account", 0))
		ledger.Order(signed)
		client, _ := startClient(t, ledger, Config{}, nil)
		blocks, err := collectBlocks(t.Context(), client, BlockRange{From: 2, To: 3, WithTransfers: true})
		expectNoError(t, err)
		for _, block := range blocks {
			fetched, _, err := client.GetProof(t.Context(), block.Entries[0].ID, 0)
			expectNoError(t, err)
			contents, err := fetched.EncodeFile(ledger.Network.ChainID)
			expectNoError(t, err)
			expected := *block.Entries[0].Transfer
			expected.Signature = Signature{}
			if verified, _, err := VerifyProofFile(contents, parseNetwork(t, ledger), 0); err != nil || *verified.Transfer != expected || !verified.Time.Equal(block.Time) {
				t.Errorf("the proof is %+v with error %v, expected %+v at %s", verified, err, expected, block.Time)
			}
			_, _, err = VerifyProofFile(changeFile(t, contents, func(file jsonObject) { file["transfer"].(jsonObject)["reference"] = "other" }), parseNetwork(t, ledger), 0)
			expectInvalid(t, "another reference", err)
		}
	})
}
