package ledger

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	genesisCount     = 10
	genesisBalance   = 100_000
	addressCount     = 80
	snapshotInterval = 8
	eraBlocks        = 5
)

// getTestLimits gives chunks of 4 addresses or 8 records, shards of 16 accounts with several
// deltas, and flushes between snapshots.
func getTestLimits() limits {
	return limits{
		chunkSize: 128, maxAccounts: 60, shardBits: 4, stampBlocks: 3, deltaPercent: 200, mergeRatio: 1,
		sortAccounts: 4, maxPatchSize: 24, overlayWeight: 24, overlayEntries: 1000, overlayBlocks: 1000,
	}
}

func getTestAddress(number int) chain.PublicKey { return testkit.NewSigner(number).PublicKey }

func newTestNetwork() *chain.Network {
	parameters := chain.GetDefaultParameters()
	// The golden vector covers the rules of a genesis without lock_minimum_balance.
	parameters.SnapshotInterval, parameters.LockMinimumBalance = snapshotInterval, false
	network, _ := testkit.NewNetwork([]chain.Weight{1}, parameters)
	return network
}

func listGenesisAccounts() []Account {
	accounts := make([]Account, genesisCount)
	for number := range accounts {
		accounts[number] = Account{Address: getTestAddress(number), Balance: genesisBalance}
	}
	return accounts
}

func newTestConfig() Config {
	return Config{
		FS: memfs.New(1), Directory: "ledger", Network: newTestNetwork(), Verifier: testkit.Verifier{},
		GenesisAccounts: genesis.StreamAccounts(listGenesisAccounts()), GenesisCount: genesisCount,
	}
}

func openTestLedger(tb testing.TB, config Config, limits limits) *Ledger {
	tb.Helper()
	opened, err := openLedger(config, limits)
	testutil.RequireNoError(tb, err)
	tb.Cleanup(func() { _ = opened.Close() })
	return opened
}

func openNewLedger(tb testing.TB) *Ledger {
	tb.Helper()
	return openTestLedger(tb, newTestConfig(), getTestLimits())
}

func listFiles(tb testing.TB, l *Ledger, prefix string) []string {
	tb.Helper()
	names, err := l.store.listFiles()
	testutil.RequireNoError(tb, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

func newSignedTransfer(sender, recipient int, amount, nonce uint64) transfer.Transfer {
	signed := transfer.Transfer{Sender: getTestAddress(sender), Recipient: getTestAddress(recipient), Amount: amount, Nonce: nonce}
	signed.Sign(newTestNetwork().ChainID, testkit.NewSigner(sender))
	return signed
}

func buildTestPayload(tb testing.TB, l *Ledger, transfers ...transfer.Transfer) *Payload {
	tb.Helper()
	builder := l.NewPayloadBuilder(chain.MaxPayloadLimit, len(transfers))
	for index := range transfers {
		if !builder.Add(&transfers[index], transfers[index].ComputeID(l.config.Network.ChainID)) {
			tb.Fatalf("the builder refused transfer %d", index)
		}
	}
	return builder.Build()
}

// accountModel is the reference implementation of execution.
type accountModel map[chain.PublicKey]record

func (m accountModel) applyTransfer(t transfer.Transfer) transfer.Outcome {
	sender, senderExists := m[t.Sender]
	if !senderExists || t.Nonce != sender.counter {
		return Dropped
	}
	m[t.Sender] = record{sender.balance, sender.counter + 1}
	_, recipientExists := m[t.Recipient]
	switch {
	case t.Amount > sender.balance:
		return transfer.InsufficientFunds
	case !recipientExists && t.Amount < chain.GetDefaultParameters().MinimumBalance:
		return transfer.BelowMinimumBalance
	case !recipientExists && len(m) == int(getTestLimits().maxAccounts):
		return transfer.AccountLimitReached
	}
	m[t.Sender] = record{sender.balance - t.Amount, sender.counter + 1}
	m[t.Recipient] = record{m[t.Recipient].balance + t.Amount, m[t.Recipient].counter}
	return transfer.Applied
}

func (m accountModel) generateTransfer(random *rand.Rand) transfer.Transfer {
	sender, recipient := random.IntN(1+random.IntN(addressCount)), random.IntN(addressCount)
	if random.IntN(10) == 0 {
		recipient = sender
	}
	account := m[getTestAddress(sender)]
	amounts := []uint64{0, 999, 1000, 1000, 3000, account.balance / 2, account.balance, account.balance + 1, transfer.MaxAmount}
	nonces := []uint64{account.counter, account.counter, account.counter, account.counter, account.counter + 1, account.counter / 2}
	return newSignedTransfer(sender, recipient, amounts[random.IntN(len(amounts))], nonces[random.IntN(len(nonces))])
}

// testBlock is a block with the results that every ledger must reproduce.
type testBlock struct {
	block             *chain.Block
	payload, outcomes []byte
	commit            chain.Commit
	accounts          accountModel
	decoded           *Payload
}

// testChain is indexed by height.
type testChain []testBlock

// generateChain executes random blocks on a new ledger, checks each against the model and returns both.
func generateChain(tb testing.TB, seed uint64, lastHeight chain.Height) (testChain, *Ledger) {
	tb.Helper()
	random, l, model := rand.New(rand.NewPCG(seed, 0)), openNewLedger(tb), accountModel{}
	for _, account := range listGenesisAccounts() {
		model[account.Address] = record{balance: account.Balance}
	}
	blocks := testChain{{commit: l.GetLastCommit(), accounts: maps.Clone(model)}}
	for height := chain.Height(1); height <= lastHeight; height++ {
		var transfers []transfer.Transfer
		var expectedOutcomes []byte
		var leaves []chain.Hash
		for range random.IntN(4) * 8 {
			generated := model.generateTransfer(random)
			outcome := model.applyTransfer(generated)
			transfers, expectedOutcomes = append(transfers, generated), append(expectedOutcomes, byte(outcome))
			if outcome != Dropped {
				leaves = append(leaves, transfer.HashLeaf(generated.ComputeID(l.config.Network.ChainID), outcome))
			}
		}
		payload, previous := buildTestPayload(tb, l, transfers...), l.GetLastCommit()
		block := testkit.NewBlock(l.config.Network, previous, 0, payload.GetBytes(), height%eraBlocks == 0)
		commit, outcomes, err := l.Execute(block, payload)
		testutil.RequireNoError(tb, err)
		if !bytes.Equal(outcomes, expectedOutcomes) {
			tb.Fatalf("outcomes at height %d are %v, expected %v", height, outcomes, expectedOutcomes)
		}
		if commit.Previous != previous.ComputeHash() || int(commit.OutcomeCount) != len(leaves) || commit.OutcomeRoot != transfer.BuildTree(leaves).GetRoot() {
			tb.Fatalf("commit %+v does not cover its predecessor and %d outcomes", commit, len(leaves))
		}
		blocks = append(blocks, testBlock{block, payload.GetBytes(), outcomes, commit, maps.Clone(model), payload})
		blocks.checkState(tb, l)
	}
	return blocks, l
}

func (c testChain) getLastHeight() chain.Height { return chain.Height(len(c) - 1) }

// executeThrough validates and executes the blocks up to height and returns the first error.
func (c testChain) executeThrough(tb testing.TB, l *Ledger, height chain.Height) error {
	tb.Helper()
	for _, expected := range c[l.GetLastCommit().Height+1 : height+1] {
		payload, err := l.ValidatePayload(expected.payload)
		if err != nil {
			return err
		}
		commit, outcomes, err := l.Execute(expected.block, payload)
		if err != nil {
			return err
		}
		if commit != expected.commit || !bytes.Equal(outcomes, expected.outcomes) {
			tb.Fatalf("commit is %+v with outcomes %v, expected %+v with %v", commit, outcomes, expected.commit, expected.outcomes)
		}
	}
	return nil
}

// checkState compares every account and the supply with the model at the ledger's height.
func (c testChain) checkState(tb testing.TB, l *Ledger) {
	tb.Helper()
	commit := l.GetLastCommit()
	expected := c[commit.Height]
	if commit != expected.commit {
		tb.Fatalf("last commit is %+v, expected %+v", commit, expected.commit)
	}
	var addresses []chain.PublicKey
	var supply uint64
	for account, err := range l.StreamAccounts() {
		testutil.RequireNoError(tb, err)
		addresses, supply = append(addresses, account.Address), supply+account.Balance
	}
	if len(addresses) != len(expected.accounts) || supply != genesisCount*genesisBalance {
		tb.Fatalf("height %d has %d accounts and supply %d, expected %d and %d", commit.Height, len(addresses), supply, len(expected.accounts), genesisCount*genesisBalance)
	}
	for number := range addressCount {
		address := getTestAddress(number)
		account, exists := expected.accounts[address]
		index := AccountIndex(slices.Index(addresses, address))
		expectedState := AccountState{exists, index, account.balance, account.balance, account.counter, commit.Height}
		if state, err := l.GetAccount(address); err != nil || state != expectedState {
			tb.Fatalf("account %d is %+v with error %v, expected %+v", number, state, err, expectedState)
		}
	}
}

// checkContinuation checks the state, executes the remaining blocks and checks it again.
func (c testChain) checkContinuation(tb testing.TB, l *Ledger) {
	tb.Helper()
	c.checkState(tb, l)
	testutil.RequireNoError(tb, c.executeThrough(tb, l, c.getLastHeight()))
	c.checkState(tb, l)
}
