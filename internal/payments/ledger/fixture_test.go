package ledger

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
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
	// activationHeight is the last block of generateChain before rules version 2. The snapshot at height 8
	// has the old format, and its root enters a commit of the new one.
	activationHeight = 2 * eraBlocks
	// startTime is 2027-01-01T00:00:00Z.
	startTime chain.Timestamp = 1_798_761_600_000
)

// getTestLimits gives chunks of 4 addresses or 8 records, shards of 16 accounts with several
// deltas, and flushes between snapshots.
func getTestLimits() limits {
	return limits{
		chunkSize: 128, maxAccounts: 60, shardBits: 4, stampBlocks: 3, deltaPercent: 200, mergeRatio: 1,
		sortAccounts: 4, maxPatchSize: 24, overlayWeight: 24, overlayEntries: 1000, overlayBlocks: 1000, minStoredRunSize: 1,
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

func signTransfer(t transfer.Transfer, sender int) transfer.Transfer {
	t.Sign(newTestNetwork().ChainID, testkit.NewSigner(sender))
	return t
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

// accountModel is the reference implementation of execution. Its applyTransfer has the rules before version 2.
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

// applyPayment has the rules of version 2, for a transfer that is in its window and not in the replay set.
func (m accountModel) applyPayment(t transfer.Transfer, fee uint64) transfer.Outcome {
	sender, senderExists := m[t.Sender]
	if !senderExists || sender.balance < fee || fee == 0 && sender.balance < t.Amount {
		return Dropped
	}
	m.addEntry(t.Sender, -fee)
	_, recipientExists := m[t.Recipient]
	switch {
	case t.Amount > sender.balance-fee:
		return transfer.InsufficientFunds
	case !recipientExists && t.Amount < chain.GetDefaultParameters().MinimumBalance:
		return transfer.BelowMinimumBalance
	case !recipientExists && len(m) == int(getTestLimits().maxAccounts):
		return transfer.AccountLimitReached
	case t.Recipient != t.Sender:
		m[t.Sender] = record{m[t.Sender].balance - t.Amount, m[t.Sender].counter}
		m.addEntry(t.Recipient, t.Amount)
	}
	return transfer.Applied
}

func (m accountModel) addEntry(address chain.PublicKey, balanceChange uint64) {
	m[address] = record{m[address].balance + balanceChange, accountproof.EntryCountFlag | (m[address].getEntryCount() + 1)}
}

// generateUnsigned returns the number of a sender, and a transfer without a nonce and an expiry.
func (m accountModel) generateUnsigned(random *rand.Rand) (int, transfer.Transfer) {
	sender, recipient := random.IntN(1+random.IntN(addressCount)), random.IntN(addressCount)
	if random.IntN(10) == 0 {
		recipient = sender
	}
	balance := m[getTestAddress(sender)].balance
	amounts := []uint64{0, 999, 1000, 1000, 3000, balance / 2, balance, balance + 1, transfer.MaxAmount}
	return sender, transfer.Transfer{Sender: getTestAddress(sender), Recipient: getTestAddress(recipient), Amount: amounts[random.IntN(len(amounts))]}
}

// generateTransfer returns a transfer with a nonce.
func (m accountModel) generateTransfer(random *rand.Rand) transfer.Transfer {
	sender, generated := m.generateUnsigned(random)
	nonce := m[generated.Sender].counter
	generated.Nonce = []uint64{nonce, nonce, nonce, nonce, nonce + 1, nonce / 2}[random.IntN(6)]
	return signTransfer(generated, sender)
}

// generatePayment returns a transfer whose window includes blockTime.
func (m accountModel) generatePayment(random *rand.Rand, blockTime chain.Timestamp) transfer.Transfer {
	sender, generated := m.generateUnsigned(random)
	generated.Amount, generated.PaymentID, generated.MaxFee = max(1, generated.Amount), random.Uint64(), transfer.MaxAmount
	generated.ExpiresAt = blockTime.ToSeconds() + 1 + random.Uint64N(30)
	return signTransfer(generated, sender)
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

// chainSpecification describes a random chain.
type chainSpecification struct {
	seed                         uint64
	activationHeight, lastHeight chain.Height
	blockInterval                time.Duration
}

// chainGenerator produces the blocks of one chain with their expected outcomes.
type chainGenerator struct {
	chainSpecification
	random *rand.Rand
	model  accountModel
	// ordered lists the ordered transfers of rules version 2.
	ordered []transfer.Transfer
}

func (g *chainGenerator) generateNonceTransfers() (transfers []transfer.Transfer, outcomes []byte) {
	for range g.random.IntN(4) * 8 {
		generated := g.model.generateTransfer(g.random)
		transfers, outcomes = append(transfers, generated), append(outcomes, byte(g.model.applyTransfer(generated)))
	}
	return transfers, outcomes
}

// generatePayments repeats some recent transfers, so a ledger with a wrong replay set computes a wrong commit.
func (g *chainGenerator) generatePayments(blockTime chain.Timestamp, fee uint64) (transfers []transfer.Transfer, outcomes []byte) {
	// The first block creates the treasury.
	g.model[transfer.TreasuryAddress] = record{g.model[transfer.TreasuryAddress].balance, g.model[transfer.TreasuryAddress].counter}
	earlierCount := len(g.ordered)
	for range g.random.IntN(4) * 8 {
		generated, outcome := g.model.generatePayment(g.random, blockTime), transfer.Outcome(Dropped)
		if len(g.ordered) > 0 && g.random.IntN(6) == 0 {
			generated = g.ordered[len(g.ordered)-1-g.random.IntN(min(len(g.ordered), 16))]
		} else if outcome = g.model.applyPayment(generated, fee); outcome != Dropped {
			g.ordered = append(g.ordered, generated)
		}
		transfers, outcomes = append(transfers, generated), append(outcomes, byte(outcome))
	}
	if fees := fee * uint64(len(g.ordered)-earlierCount); fees != 0 {
		g.model.addEntry(transfer.TreasuryAddress, fees)
	}
	return transfers, outcomes
}

// generateChain executes random blocks on a new ledger, checks each against the model and returns both.
func generateChain(tb testing.TB, seed uint64, lastHeight chain.Height) (testChain, *Ledger) {
	tb.Helper()
	return generateSpecifiedChain(tb, newTestConfig(), chainSpecification{seed, activationHeight, lastHeight, 5 * time.Second})
}

// generateNonceChain is generateChain without an activation of rules version 2.
func generateNonceChain(tb testing.TB, seed uint64, lastHeight chain.Height) (testChain, *Ledger) {
	tb.Helper()
	return generateSpecifiedChain(tb, newTestConfig(), chainSpecification{seed: seed, activationHeight: lastHeight, lastHeight: lastHeight})
}

// newTimedBlock returns the block of rules version 2 that extends the last commit of l.
func newTimedBlock(l *Ledger, payload *Payload, blockTime chain.Timestamp, isLastOfEra bool) *chain.Block {
	block := testkit.NewBlock(l.config.Network, l.GetLastCommit(), 0, payload.GetBytes(), isLastOfEra)
	block.Rules, block.Time = chain.RulesVersion2, blockTime
	return block.Seal()
}

func generateSpecifiedChain(tb testing.TB, config Config, specification chainSpecification) (testChain, *Ledger) {
	tb.Helper()
	l, model := openTestLedger(tb, config, getTestLimits()), accountModel{}
	for _, account := range listGenesisAccounts() {
		model[account.Address] = record{balance: account.Balance}
	}
	g := chainGenerator{chainSpecification: specification, random: rand.New(rand.NewPCG(specification.seed, 0)), model: model}
	blocks := testChain{{commit: l.GetLastCommit(), accounts: maps.Clone(model)}}
	for height := chain.Height(1); height <= g.lastHeight; height++ {
		var transfers []transfer.Transfer
		var expectedOutcomes []byte
		var payload *Payload
		var block *chain.Block
		previous, isLastOfEra := l.GetLastCommit(), height%eraBlocks == 0
		if height <= g.activationHeight {
			transfers, expectedOutcomes = g.generateNonceTransfers()
			payload = buildTestPayload(tb, l, transfers...)
			block = testkit.NewBlock(config.Network, previous, 0, payload.GetBytes(), isLastOfEra)
		} else {
			blockTime := startTime.Add(time.Duration(height) * g.blockInterval)
			transfers, expectedOutcomes = g.generatePayments(blockTime, config.Network.Parameters.TransferFee)
			payload = buildTestPayload(tb, l, transfers...)
			block = newTimedBlock(l, payload, blockTime, isLastOfEra)
		}
		var leaves []chain.Hash
		for index, outcome := range expectedOutcomes {
			if outcome != Dropped {
				leaves = append(leaves, transfer.HashLeaf(transfers[index].ComputeID(config.Network.ChainID), transfer.Outcome(outcome)))
			}
		}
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
		expectedState := AccountState{
			Exists: exists, Index: index, Balance: account.balance, Spendable: account.balance,
			EntryCount: account.getEntryCount(), Height: commit.Height, Time: commit.Time,
		}
		if expectedState.EntryCount == 0 {
			expectedState.Nonce = account.counter
		}
		if state, err := l.GetAccount(address); err != nil || state != expectedState {
			tb.Fatalf("account %d is %+v with error %v, expected %+v", number, state, err, expectedState)
		}
	}
}

// matchesState reports whether state has the balance and the entry count of r.
func (r record) matchesState(state AccountState) bool {
	return state.Balance == r.balance && state.EntryCount == r.getEntryCount()
}

// checkContinuation checks the state, executes the remaining blocks and checks it again.
func (c testChain) checkContinuation(tb testing.TB, l *Ledger) {
	tb.Helper()
	c.checkState(tb, l)
	testutil.RequireNoError(tb, c.executeThrough(tb, l, c.getLastHeight()))
	c.checkState(tb, l)
}
