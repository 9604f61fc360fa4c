package ledger

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	"github.com/bulrush-network/bulrush/types"
)

const (
	// startSecond is the time of the first block of rules version 2, and usualExpiry lies in its window.
	startSecond = 1_800_000_000
	usualExpiry = startSecond + 30
)

// rulesHarness executes blocks of rules version 2.
type rulesHarness struct {
	*testing.T
	*Ledger
	lastPaymentID uint64
}

func newRulesHarness(t *testing.T, configure func(*chain.Parameters)) *rulesHarness {
	config := newTestConfig()
	configure(&config.Network.Parameters)
	return &rulesHarness{T: t, Ledger: openTestLedger(t, config, getTestLimits())}
}

func setFee(fee uint64) func(*chain.Parameters) {
	return func(parameters *chain.Parameters) { parameters.TransferFee = fee }
}

func (h *rulesHarness) getKey(signed transfer.Transfer) transfer.Key {
	return signed.GetKey(signed.ComputeID(h.config.Network.ChainID))
}

// signTransfer returns a new transfer that accepts the network's fee.
func (h *rulesHarness) signTransfer(sender, recipient int, amount, expiresAt uint64, changes ...func(*transfer.Transfer)) transfer.Transfer {
	h.lastPaymentID++
	signed := transfer.Transfer{
		Sender: getTestAddress(sender), Recipient: getTestAddress(recipient), Amount: amount,
		PaymentID: h.lastPaymentID, ExpiresAt: expiresAt, MaxFee: h.config.Network.Parameters.TransferFee,
	}
	for _, change := range changes {
		change(&signed)
	}
	signed.Sign(h.config.Network.ChainID, testkit.NewSigner(sender))
	return signed
}

// buildBlock returns a block and its payload as another node decodes it.
func (h *rulesHarness) buildBlock(parent chain.Commit, time chain.Timestamp, transfers ...transfer.Transfer) (*chain.Block, *Payload) {
	h.Helper()
	encoded := buildTestPayload(h, h.Ledger, transfers...).GetBytes()
	block := &chain.Block{
		Rules: chain.RulesVersion2, Time: time, Height: parent.Height + 1, Parent: parent.BlockID,
		PayloadHash: chain.HashPayload(encoded), PayloadSize: uint32(len(encoded)),
	}
	payload, err := h.decodePayload(encoded, true)
	testutil.RequireNoError(h, err)
	return block.Seal(), payload
}

func (h *rulesHarness) executeBlock(time chain.Timestamp, transfers ...transfer.Transfer) (chain.Commit, []byte) {
	h.Helper()
	commit, outcomes, err := h.Execute(h.buildBlock(h.GetLastCommit(), time, transfers...))
	testutil.RequireNoError(h, err)
	return commit, outcomes
}

func (h *rulesHarness) requireOutcome(time chain.Timestamp, signed transfer.Transfer, expected transfer.Outcome) {
	h.Helper()
	if _, outcomes := h.executeBlock(time, signed); transfer.Outcome(outcomes[0]) != expected {
		h.Fatalf("outcome at time %d is %d, expected %d", time, outcomes[0], expected)
	}
}

func (h *rulesHarness) requireAccount(address chain.PublicKey, balance, entryCount uint64) {
	h.Helper()
	if state, err := h.GetAccount(address); err != nil || !state.Exists || state.Balance != balance || state.EntryCount != entryCount {
		h.Fatalf("account is %+v with error %v, expected balance %d and %d entries", state, err, balance, entryCount)
	}
}

func (h *rulesHarness) requireStatus(signed transfer.Transfer, expected replay.Status) {
	h.Helper()
	if statuses, _ := h.LookupKeys([]transfer.Key{h.getKey(signed)}); statuses[0] != expected {
		h.Fatalf("status is %d, expected %d", statuses[0], expected)
	}
}

func TestWindowIncludesItsFirstMillisecondAndExcludesTheExpiry(t *testing.T) {
	const expiresAt, windowStart = startSecond + 60, startSecond * 1000
	h := newRulesHarness(t, setFee(1))
	first, last, late := h.signTransfer(0, 1, 5, expiresAt), h.signTransfer(0, 1, 5, expiresAt), h.signTransfer(0, 1, 5, expiresAt)
	h.requireOutcome(windowStart-1, first, Dropped)
	h.requireOutcome(windowStart, first, transfer.Applied)
	h.requireOutcome(expiresAt*1000-1, first, Dropped)
	h.requireOutcome(expiresAt*1000-1, last, transfer.Applied)
	if h.FindRecentSeal(h.getKey(late)) != nil {
		t.Fatal("a transfer is sealed in its last millisecond")
	}
	// The first of these blocks removes the ids from the replay set.
	for _, signed := range []transfer.Transfer{first, last, late} {
		h.requireOutcome(expiresAt*1000, signed, Dropped)
		h.requireOutcome(windowStart, signed, Dropped)
	}
	if freeCount := h.GetReplayState().FreeCount; freeCount != h.config.Network.Parameters.GetReplayCapacity() {
		t.Fatalf("%d ids are free after the expiry, expected all", freeCount)
	}
	h.requireStatus(last, replay.Ordered)
	h.requireStatus(late, replay.Unordered)
	h.requireAccount(getTestAddress(1), genesisBalance+10, 2)
}

func TestEveryOutcomePaysTheFee(t *testing.T) {
	h := newRulesHarness(t, setFee(7))
	applied := h.signTransfer(0, 1, 100, usualExpiry)
	_, outcomes := h.executeBlock(startSecond*1000,
		applied, applied,
		h.signTransfer(0, 0, 100, usualExpiry, func(t *transfer.Transfer) { t.MaxFee = 50 }),
		h.signTransfer(0, 1, 100, usualExpiry, func(t *transfer.Transfer) { t.MaxFee = 6 }),
		h.signTransfer(0, 50, 999, usualExpiry),
		h.signTransfer(2, 3, genesisBalance-6, usualExpiry),
		h.signTransfer(2, 4, genesisBalance-7-7-6, usualExpiry),
		h.signTransfer(2, 3, 1, usualExpiry),
	)
	expected := []transfer.Outcome{
		transfer.Applied, Dropped, transfer.Applied, Dropped, transfer.BelowMinimumBalance, transfer.InsufficientFunds, transfer.Applied, Dropped,
	}
	if !slices.EqualFunc(outcomes, expected, func(a byte, b transfer.Outcome) bool { return a == byte(b) }) {
		t.Fatalf("outcomes are %v, expected %d", outcomes, expected)
	}
	h.executeBlock(startSecond * 1000)
	h.requireAccount(getTestAddress(0), genesisBalance-100-3*7, 3)
	h.requireAccount(getTestAddress(2), 6, 2)
	h.requireAccount(getTestAddress(3), genesisBalance, 0)
	h.requireAccount(transfer.TreasuryAddress, 5*7, 1)
}

func TestUnfundedTransferIsDroppedWhileTheFeeIsZero(t *testing.T) {
	h := newRulesHarness(t, setFee(0))
	unfunded := h.signTransfer(0, 1, genesisBalance+1, usualExpiry)
	h.requireOutcome(startSecond*1000, unfunded, Dropped)
	h.requireStatus(unfunded, replay.Unordered)
	h.requireOutcome(startSecond*1000, h.signTransfer(1, 0, 1, usualExpiry), transfer.Applied)
	h.requireOutcome(startSecond*1000, unfunded, transfer.Applied)
	h.requireAccount(transfer.TreasuryAddress, 0, 0)
}

func TestFeeCannotSpendTheLockedBalance(t *testing.T) {
	h := newRulesHarness(t, func(parameters *chain.Parameters) { parameters.LockMinimumBalance = true })
	h.requireOutcome(startSecond*1000, h.signTransfer(0, 50, 1001, usualExpiry), transfer.Applied)
	h.requireOutcome(startSecond*1000, h.signTransfer(50, 0, 1, usualExpiry), transfer.InsufficientFunds)
	h.requireOutcome(startSecond*1000, h.signTransfer(50, 0, 1, usualExpiry), Dropped)
	h.requireAccount(getTestAddress(50), 1000, 2)
}

type acceptingVerifier struct{}

func (acceptingVerifier) VerifyAll([]chain.SignatureCheck) bool { return true }

func TestTreasuryAndSmallOrderKeysCannotSpend(t *testing.T) {
	for _, fee := range []uint64{0, 1} {
		h := newRulesHarness(t, setFee(fee))
		h.config.Verifier = acceptingVerifier{}
		for _, address := range []chain.PublicKey{transfer.TreasuryAddress, {}} {
			h.requireOutcome(startSecond*1000, h.signTransfer(0, 0, 5000, usualExpiry, func(t *transfer.Transfer) { t.Recipient = address }), transfer.Applied)
			h.requireOutcome(startSecond*1000, h.signTransfer(0, 0, 1, usualExpiry, func(t *transfer.Transfer) { t.Sender = address }), Dropped)
		}
		h.requireAccount(transfer.TreasuryAddress, 5000+2*fee, 1+2*fee)
	}
}

func TestFullAccountTableWithoutTreasuryTakesNoFee(t *testing.T) {
	for fee, expected := range []transfer.Outcome{transfer.Applied, Dropped} {
		h := newRulesHarness(t, setFee(uint64(fee)))
		h.limits.maxAccounts = genesisCount
		h.requireOutcome(startSecond*1000, h.signTransfer(0, 0, 1, usualExpiry), expected)
		if state, err := h.GetAccount(getTestAddress(0)); err != nil || state.Balance != genesisBalance {
			t.Fatalf("fee %d: the sender is %+v with error %v, expected an unchanged balance", fee, state, err)
		}
	}
}

func TestFullReplaySetDefersAndNeverEvicts(t *testing.T) {
	h := newRulesHarness(t, func(parameters *chain.Parameters) { parameters.ReplayCapacity = 16 })
	transfers := []transfer.Transfer{h.signTransfer(0, 1, 1, startSecond+1)}
	for len(transfers) < 18 {
		transfers = append(transfers, h.signTransfer(0, 1, 1, usualExpiry))
	}
	// The second block frees one id after its entries.
	for index, expectedCount := range []uint32{16, 0, 1, 0} {
		if commit, _ := h.executeBlock(chain.Timestamp(startSecond+index)*1000, transfers...); commit.OutcomeCount != expectedCount {
			t.Fatalf("block %d ordered %d transfers, expected %d", index, commit.OutcomeCount, expectedCount)
		}
	}
	h.requireAccount(getTestAddress(1), genesisBalance+17, 17)
}

func TestJumpInTimeSealsABoundedRangePerBlock(t *testing.T) {
	const blockSize, blockCount = 4000, 9
	h := newRulesHarness(t, setFee(1))
	var transfers []transfer.Transfer
	for range blockCount {
		for range blockSize {
			transfers = append(transfers, h.signTransfer(0, 1, 1, usualExpiry))
		}
		h.executeBlock(startSecond*1000, transfers[len(transfers)-blockSize:]...)
	}
	for remainingCount := len(transfers); remainingCount > 0; {
		commit, outcomes := h.executeBlock(types.MaxTimestamp, transfers[0])
		remainingCount = max(remainingCount-baseSealLimit, 0)
		isComplete := transfer.GetSealEnd(&commit) == transfer.Key{ExpiresAt: transfer.MaxExpiry + 1}
		if count := h.table.replaySet.Len(); count != remainingCount || isComplete != (count == 0) || outcomes[0] != Dropped {
			t.Fatalf("%d ids remain after commit %+v with outcomes %v, expected %d", count, commit, outcomes, remainingCount)
		}
	}
	for _, signed := range transfers {
		h.requireStatus(signed, replay.Ordered)
	}
}

func TestVoidBlockLeavesNoIDAndNoFee(t *testing.T) {
	h := newRulesHarness(t, setFee(1))
	valid, forged := h.signTransfer(0, 50, 5000, usualExpiry), h.signTransfer(1, 2, 1, usualExpiry)
	forged.Signature[0]++
	if commit, _ := h.executeBlock(startSecond*1000, valid, forged); commit.OutcomeCount != 0 {
		t.Fatalf("a block with a wrong signature ordered %d transfers", commit.OutcomeCount)
	}
	h.requireAccount(transfer.TreasuryAddress, 0, 0)
	h.requireOutcome(startSecond*1000, valid, transfer.Applied)
}

func TestEntryOfAnotherRulesVersionIsDropped(t *testing.T) {
	h := newRulesHarness(t, setFee(0))
	withNonce := h.signTransfer(0, 1, 5, 0, func(t *transfer.Transfer) { t.PaymentID = 0 })
	for _, signed := range []transfer.Transfer{h.signTransfer(0, 1, 5, 30), withNonce} {
		block, payload := h.buildBlock(h.GetLastCommit(), 0, signed)
		block.Rules = chain.RulesVersion1
		commit, _, err := h.Execute(block.Seal(), payload)
		if err != nil || (commit.OutcomeCount == 1) != signed.HasNonce() || commit.IsExtended {
			t.Fatalf("commit is %+v with error %v for HasNonce %t", commit, err, signed.HasNonce())
		}
	}
	withNonce.Nonce++
	withNonce.Sign(h.config.Network.ChainID, testkit.NewSigner(0))
	h.requireOutcome(0, withNonce, Dropped)
	h.requireOutcome(startSecond*1000, withNonce, Dropped)
	h.requireAccount(getTestAddress(0), genesisBalance-5, 0)
}

// naiveLedger is the reference implementation of rules version 2. It never forgets an id.
type naiveLedger struct {
	commit                chain.Commit
	balances, entryCounts map[chain.PublicKey]uint64
	ordered               map[transfer.Key]bool
}

func (n *naiveLedger) listKeys(afterSecond, lastSecond uint64) []transfer.Key {
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(n.ordered), transfer.CompareKeys), func(key transfer.Key) bool {
		return key.ExpiresAt <= afterSecond || key.ExpiresAt > lastSecond
	})
}

// executeBlock returns the next state, without its commit.
func (n *naiveLedger) executeBlock(h *rulesHarness, second uint64, transfers []transfer.Transfer) (next *naiveLedger, outcomes []byte) {
	next = &naiveLedger{balances: maps.Clone(n.balances), entryCounts: maps.Clone(n.entryCounts), ordered: maps.Clone(n.ordered)}
	parameters, liveCount := h.config.Network.Parameters, len(n.listKeys(n.commit.Time.ToSeconds(), transfer.MaxExpiry))
	fee, fees := parameters.TransferFee, uint64(0)
	for _, t := range transfers {
		balance, senderExists := next.balances[t.Sender]
		if !senderExists || second >= t.ExpiresAt || t.ExpiresAt-second > uint64(parameters.ExpiryWindowSeconds) || next.ordered[h.getKey(t)] ||
			liveCount == int(parameters.ReplayCapacity) || t.MaxFee < fee || balance < fee || (fee == 0 && balance < t.Amount) {
			outcomes = append(outcomes, Dropped)
			continue
		}
		outcome := transfer.Applied
		switch _, recipientExists := next.balances[t.Recipient]; {
		case balance < t.Amount+fee:
			outcome = transfer.InsufficientFunds
		case !recipientExists && t.Amount < parameters.MinimumBalance:
			outcome = transfer.BelowMinimumBalance
		case !recipientExists && len(next.balances) == int(h.limits.maxAccounts):
			outcome = transfer.AccountLimitReached
		case t.Recipient != t.Sender:
			next.balances[t.Sender] -= t.Amount
			next.balances[t.Recipient] += t.Amount
			next.entryCounts[t.Recipient]++
		}
		next.balances[t.Sender] -= fee
		next.entryCounts[t.Sender]++
		next.ordered[h.getKey(t)], liveCount, fees, outcomes = true, liveCount+1, fees+fee, append(outcomes, byte(outcome))
	}
	next.balances[transfer.TreasuryAddress] += fees
	next.entryCounts[transfer.TreasuryAddress] += min(fees, 1)
	return next, outcomes
}

// naiveBlock is a block with the results that the naive ledger expects.
type naiveBlock struct {
	block    *chain.Block
	payload  *Payload
	outcomes []byte
	state    *naiveLedger
}

// modelHarness compares a ledger with the naive one. blocks has the last executed block and then the speculated ones.
type modelHarness struct {
	*rulesHarness
	random *rand.Rand
	signed []transfer.Transfer
	blocks []naiveBlock

	countByOutcome map[byte]int
}

func (h *modelHarness) generateTransfer(state *naiveLedger, second uint64) transfer.Transfer {
	if len(h.signed) > 0 && h.random.IntN(3) == 0 {
		return h.signed[len(h.signed)-1-h.random.IntN(min(len(h.signed), 100))]
	}
	sender, recipient := h.random.IntN(1+h.random.IntN(addressCount)), h.random.IntN(1+h.random.IntN(addressCount))
	balance, fee := state.balances[getTestAddress(sender)], h.config.Network.Parameters.TransferFee
	amounts := []uint64{1, 999, 1000, 1000, 3000, balance / 2, balance - min(balance, fee), balance + 1, transfer.MaxAmount}
	signed := h.signTransfer(sender, recipient, max(1, amounts[h.random.IntN(len(amounts))]), second+h.random.Uint64N(7), func(t *transfer.Transfer) {
		t.MaxFee = []uint64{fee, fee, fee, fee, fee / 2, transfer.MaxAmount}[h.random.IntN(6)]
		t.Reference, _ = types.NewReference("invoice"[:h.random.IntN(2)*7])
	})
	h.signed = append(h.signed, signed)
	return signed
}

// speculateBlock extends h.blocks, unless the ledger must execute a block first.
func (h *modelHarness) speculateBlock() {
	parent := h.blocks[len(h.blocks)-1].state
	time := max(parent.commit.Time, startSecond*1000) + []chain.Timestamp{0, 1, 250, 250, 499, 500, 1000, 9000}[h.random.IntN(8)]
	transfers := make([]transfer.Transfer, h.random.IntN(4)*12)
	for index := range transfers {
		transfers[index] = h.generateTransfer(parent, time.ToSeconds())
	}
	var next naiveBlock
	next.state, next.outcomes = parent.executeBlock(h.rulesHarness, time.ToSeconds(), transfers)
	next.block, next.payload = h.buildBlock(parent.commit, time, transfers...)
	commit, isKnown, err := h.Speculate(next.block, next.payload)
	testutil.RequireNoError(h, err)
	if !isKnown {
		return
	}
	var expectedRoot chain.Hash
	expired := transfer.KeyRange{Start: transfer.GetSealEnd(&parent.commit), End: transfer.Key{ExpiresAt: time.ToSeconds() + 1}}
	if expired.Start != expired.End {
		keys := next.state.listKeys(parent.commit.Time.ToSeconds(), time.ToSeconds())
		expectedRoot = transfer.BuildSeal(h.config.Network.ChainID, transfer.Segment{KeyRange: expired, Keys: keys}).GetRoot()
	}
	if commit.SealRoot != expectedRoot || transfer.GetSealEnd(&commit) != expired.End {
		h.Fatalf("commit is %+v, expected the seal root %s and the end %v", commit, expectedRoot, expired.End)
	}
	next.state.commit, h.blocks = commit, append(h.blocks, next)
}

func (h *modelHarness) executeSpeculated() {
	h.blocks = h.blocks[1:]
	expected := h.blocks[0]
	commit, outcomes, err := h.Execute(expected.block, expected.payload)
	if err != nil || commit != expected.state.commit || !bytes.Equal(outcomes, expected.outcomes) {
		h.Fatalf("outcomes at height %d are %v with error %v, expected %v", expected.block.Height, outcomes, err, expected.outcomes)
	}
	for _, outcome := range outcomes {
		h.countByOutcome[outcome]++
	}
}

func (h *modelHarness) checkExecutedState() {
	expected, supply := h.blocks[0].state, uint64(0)
	for account, err := range h.StreamAccounts() {
		testutil.RequireNoError(h, err)
		h.requireAccount(account.Address, expected.balances[account.Address], expected.entryCounts[account.Address])
		supply += account.Balance
	}
	if supply != genesisCount*genesisBalance {
		h.Fatalf("supply is %d, expected %d", supply, genesisCount*genesisBalance)
	}
	liveKeys := expected.listKeys(expected.commit.Time.ToSeconds(), transfer.MaxExpiry)
	if keys := slices.Collect(h.table.replaySet.ListKeys()); !slices.Equal(keys, liveKeys) {
		h.Fatalf("the replay set at height %d has %d keys that differ from the %d expected", expected.commit.Height, len(keys), len(liveKeys))
	}
}

// restartLedger loses the speculated blocks and the recent seals.
func (h *modelHarness) restartLedger() {
	testutil.RequireNoError(h, h.Flush())
	testutil.RequireNoError(h, h.Close())
	h.Ledger, h.blocks = openTestLedger(h, h.config, h.limits), h.blocks[:1]
}

func TestRulesMatchNaiveLedgerAcrossLostSpeculationAndRestarts(t *testing.T) {
	countByOutcome, lostCount, fullCount := map[byte]int{}, 0, 0
	for seed := range uint64(6) {
		h := &modelHarness{random: rand.New(rand.NewPCG(seed, 3)), countByOutcome: countByOutcome}
		h.rulesHarness = newRulesHarness(t, func(parameters *chain.Parameters) {
			parameters.TransferFee, parameters.ExpiryWindowSeconds, parameters.ReplayCapacity = []uint64{0, 1, 300}[seed%3], 5, 40
		})
		genesisState := &naiveLedger{
			commit: h.GetLastCommit(), balances: map[chain.PublicKey]uint64{transfer.TreasuryAddress: 0},
			entryCounts: map[chain.PublicKey]uint64{}, ordered: map[transfer.Key]bool{},
		}
		for _, account := range listGenesisAccounts() {
			genesisState.balances[account.Address] = account.Balance
		}
		h.blocks = []naiveBlock{{state: genesisState}}
		for h.GetLastCommit().Height < 100 {
			switch action := h.random.IntN(40); {
			case action == 0:
				h.restartLedger()
			case action < 4:
				keptCount := 1 + h.random.IntN(len(h.blocks))
				lostCount, h.blocks = lostCount+len(h.blocks)-keptCount, h.blocks[:keptCount]
			case action < 20 && len(h.blocks) > 1:
				h.executeSpeculated()
				h.checkExecutedState()
				if h.GetReplayState().FreeCount == 0 {
					fullCount++
				}
			case len(h.blocks) == 1:
				// Speculation needs the root of the last snapshot.
				testutil.RequireNoError(t, h.Flush())
				fallthrough
			default:
				h.speculateBlock()
			}
		}
	}
	if len(countByOutcome) != 1+int(transfer.AccountLimitReached) || lostCount == 0 || fullCount == 0 {
		t.Fatalf("outcome counts are %v, with %d lost blocks and %d full sets, expected some of each", countByOutcome, lostCount, fullCount)
	}
}

func TestRestoredLedgerDropsTheTransfersOfItsSnapshot(t *testing.T) {
	source, restored := newRulesHarness(t, setFee(1)), newRulesHarness(t, setFee(1))
	var transfers []transfer.Transfer
	for source.GetLastCommit().SnapshotHeight == 0 {
		transfers = append(transfers, source.signTransfer(0, 1, 1, usualExpiry-uint64(len(transfers)%3)))
		source.requireOutcome(startSecond*1000, transfers[len(transfers)-1], transfer.Applied)
	}
	restoreSnapshot(t, restored.Ledger, source.Ledger)
	for index, signed := range transfers[snapshotInterval:] {
		restored.requireStatus(transfers[index], replay.Ordered)
		restored.requireOutcome(startSecond*1000, signed, transfer.Applied)
	}
	for _, time := range []chain.Timestamp{startSecond * 1000, usualExpiry * 1000} {
		expected, _ := source.executeBlock(time, transfers...)
		if commit, _ := restored.executeBlock(time, transfers...); commit != expected || commit.OutcomeCount != 0 {
			t.Fatalf("commit is %+v, expected %+v without outcomes", commit, expected)
		}
	}
}
