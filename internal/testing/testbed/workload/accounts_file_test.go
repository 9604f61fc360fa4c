package workload

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestOnlySendersHaveKeysBeyondTheBusiestRanks(t *testing.T) {
	source, err := scenario.Parse([]byte("{duration: 2s, groups: [{name: honest, count: 4}], accounts: {count: 20000}, load: {rate: 200}}"))
	testutil.RequireNoError(t, err)
	workload := New(source)
	workload.keyedRankCount = 100
	file, err := workload.PrepareFile(t.TempDir())
	testutil.RequireNoError(t, err)
	book, err := LoadAddressBook(workload, file)
	testutil.RequireNoError(t, err)
	if count := len(book.keyedAddresses); count <= 100 || count > 102+workload.Len() {
		t.Errorf("%d accounts have a key, expected 101 to %d", count, 102+workload.Len())
	}
	testutil.RequireNoError(t, genesis.ValidateAccounts(file.Path, file.Summary))
	var accounts []genesis.Account
	for account, err := range genesis.ReadAccounts(file.Path, file.Summary) {
		testutil.RequireNoError(t, err)
		if expected := book.GetAddress(len(accounts)); account.Address != expected {
			t.Fatalf("account %d has address %s, expected %s", len(accounts), account.Address, expected)
		}
		accounts = append(accounts, account)
	}
	for rank := range source.Accounts.Count {
		if balance := accounts[workload.GetSenderAccount(rank)].Balance; balance != getGenesisBalance(rank) {
			t.Fatalf("the sender of rank %d has balance %d, expected %d", rank, balance, getGenesisBalance(rank))
		}
	}
	book.ReleaseAddresses()
	for account := range accounts {
		if address := book.GetAddress(account); address != accounts[account].Address {
			t.Fatalf("account %d has the derived address %s, expected %s", account, address, accounts[account].Address)
		}
	}
	payment, _ := workload.FindWalletPayment()
	senders := []int{payment.Sender}
	for index := range workload.Len() {
		senders = append(senders, workload.GetSubmission(index).Sender)
	}
	for _, sender := range senders {
		if expected := workload.DeriveAccountKey(sender).GetPublicKey(); accounts[sender].Address != expected {
			t.Fatalf("sender %d has address %s, expected its key %s", sender, accounts[sender].Address, expected)
		}
	}
}
