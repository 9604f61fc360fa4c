package proof_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof/accountprooftest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const ruleVectorsPath = "testdata/rules.json"

// ruleVectors are proof files with valid signatures. Each invalid one breaks one rule, and follows a valid one of the same construction.
type ruleVectors struct {
	Genesis json.RawMessage `json:"genesis"`
	Files   []ruleVector    `json:"files"`
}

type ruleVector struct {
	Name    string          `json:"name"`
	IsValid bool            `json:"is_valid"`
	File    json.RawMessage `json:"file"`
}

// vectorBuilder has a chain whose block 1 has a transfer with a nonce, and whose blocks 2 and 3 each have a payment of account 0.
type vectorBuilder struct {
	ruleVectors
	t      *testing.T
	ledger *rpctest.Chain
}

// addFile adds contents with the top-level fields of replacements.
func (b *vectorBuilder) addFile(name string, isValid bool, contents []byte, replacements map[string]any) {
	fields := map[string]any{}
	decoder := json.NewDecoder(bytes.NewReader(contents))
	decoder.UseNumber()
	testutil.RequireNoError(b.t, decoder.Decode(&fields))
	for name, value := range replacements {
		fields[name] = value
	}
	file, err := json.Marshal(fields)
	testutil.RequireNoError(b.t, err)
	b.Files = append(b.Files, ruleVector{name, isValid, file})
}

func (b *vectorBuilder) readBlock(height chain.Height) *api.Block {
	block, err := b.ledger.ReadBlock(b.t.Context(), height, 1, true)
	testutil.RequireNoError(b.t, err)
	return block
}

func (b *vectorBuilder) certifyCommit(commit chain.Commit) *api.CommitChain {
	return &api.CommitChain{Certificate: b.ledger.Certify(commit, rpctest.ValidatorCount-1)}
}

func (b *vectorBuilder) encodeExpiry(expired transfer.Transfer) []byte {
	chainID := b.ledger.Network.ChainID
	absences, err := b.ledger.ReadExpiryProofs(b.t.Context(), []transfer.Key{expired.GetKey(expired.ComputeID(chainID))}, 1)
	testutil.RequireNoError(b.t, err)
	expiry := proof.Expiry{Transfer: expired, Absence: absences[0].Absence, Chain: *b.certifyCommit(b.readBlock(absences[0].Height).Commit)}
	contents, err := expiry.EncodeFile(chainID, b.ledger.GetHistory())
	testutil.RequireNoError(b.t, err)
	return contents
}

func (b *vectorBuilder) addExpiries() {
	chainID, key := b.ledger.Network.ChainID, rpctest.DeriveKey("account", 0)
	expired := transfer.Transfer{Sender: key.GetPublicKey(), Recipient: key.GetPublicKey(), Amount: 1, ExpiresAt: 1}
	expired.Sign(chainID, key)
	b.addFile("expiry", true, b.encodeExpiry(expired), nil)
	spend := expired
	spend.Sender = transfer.TreasuryAddress
	spend.Sign(chainID, keys.FromSeed(chain.Hash(transfer.TreasuryAddress)))
	b.addFile("expiry of a spend of the treasury", true, b.encodeExpiry(spend), nil)
	b.addFile("expiry of an applied transfer with a nonce", false, b.encodeExpiry(*b.readBlock(1).Entries[0].Transfer), nil)

	contents := b.encodeExpiry(expired)
	expired.ExpiresAt = 0
	encoded := expired.Append(nil)
	id := chain.HashParts(chain.DomainPaymentID, chainID[:], encoded[:len(encoded)-ed25519.SignatureSize])
	b.addFile("expiry with expires_at 0", false, contents, map[string]any{
		"id": id, "signature": key.Sign(chain.BuildSigningMessage(chain.DomainTransferSignature, id)),
		"transfer": map[string]any{"sender": expired.Sender, "recipient": expired.Recipient, "amount": 1, "payment_id": "0", "expires_at": 0, "max_fee": 0, "reference": ""},
	})
}

func (b *vectorBuilder) addReceipts() {
	block, successor := b.readBlock(2), b.readBlock(3).Commit
	receipt := proof.Proof{Entry: block.Entries[0], Position: api.Position{Height: 2}, Chain: *b.certifyCommit(block.Commit)}
	contents, err := receipt.EncodeFile(b.ledger.Network.ChainID, b.ledger.GetHistory())
	testutil.RequireNoError(b.t, err)
	addCommit := func(name string, isValid bool, encoded proof.HexBytes) {
		successor.Previous = chain.HashParts(chain.DomainCommit, encoded)
		b.addFile(name, isValid, contents, map[string]any{"commits": []proof.HexBytes{encoded}, "certificate": proof.HexBytes(b.certifyCommit(successor).Certificate.Append(nil))})
	}
	addCommit("receipt", true, block.Commit.Append(nil))
	flagged := block.Commit
	flagged.OutcomeCount |= 1 << 30
	addCommit("commit with the epoch flag and epoch 0", false, append(flagged.Append(nil), 0, 0, 0, 0))

	addStep := func(name string, isValid bool, validatorKeys []chain.PublicKey, weights ...uint64) {
		last, network := b.readBlock(3).Commit, b.ledger.Network
		step := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, 1), uint64(last.Height+1))
		step = codec.AppendCount(append(binary.BigEndian.AppendUint64(step, uint64(last.Time)), 0, 0), len(weights))
		for index, weight := range weights {
			step = binary.AppendUvarint(append(append(step, 1), validatorKeys[index][:]...), weight)
		}
		step = codec.AppendPrefixed(step, nil)
		previousHash := network.GetEpochHash()
		last.NextEpochHash = chain.HashParts(chain.DomainEpoch, network.ChainID[:], previousHash[:], step)
		transition := membership.Transition{Step: step, Certificate: b.certifyCommit(last).Certificate.Append(nil)}
		b.addFile(name, isValid, contents, map[string]any{"transitions": []proof.HexBytes{transition.Append(nil)}})
	}
	newKeys := []chain.PublicKey{deriveVectorKey(1), deriveVectorKey(2), deriveVectorKey(3), deriveVectorKey(4)}
	addStep("transition", true, newKeys, 1, 1, 1, 1)
	addStep("transition to a vacant index", true, append(newKeys[:3:3], chain.VacantKey), 1, 1, 1, 0)
	addStep("transition to the key zero", false, append(newKeys[:3:3], chain.PublicKey{}), 1, 1, 1, 1)
	addStep("transition to fewer indexes", false, newKeys, 1, 1, 1)
	addStep("transition to a repeated key", false, slices.Repeat(newKeys[:2], 2), 1, 1, 1, 1)
	addStep("transition to a key of weight 0", false, newKeys, 1, 1, 1, 0)
	addStep("transition to a total weight above 2^48", false, newKeys, 1, 1, 1, 1<<48)
}

// addStatement adds the statement of account 0 from the state at height 2 to that at height 3.
func (b *vectorBuilder) addStatement(name string, isValid bool, balance *proof.Balance, openingBalance uint64, commits ...chain.Commit) {
	var statement proof.Statement
	statement.Opening.Balance, statement.Closing.Balance = openingBalance, rpctest.InitialBalance-13
	var commitChains []*api.CommitChain
	for _, commit := range commits {
		commitChains = append(commitChains, b.certifyCommit(commit))
	}
	contents, err := balance.EncodeFile(b.ledger.GetHistory(), &statement, commitChains)
	testutil.RequireNoError(b.t, err)
	b.addFile(name, isValid, contents, nil)
}

func (b *vectorBuilder) addStatements() {
	address := rpctest.DeriveKey("account", 0).GetPublicKey()
	earlier, _, earlierErr := b.ledger.ProveEnclosingStates(b.t.Context(), address, 2)
	later, laterErr := b.ledger.ProveAccount(b.t.Context(), address)
	page, pageErr := b.ledger.ListAccountTransfers(b.t.Context(), api.HistoryRequest{Address: address, From: api.Position{Height: 3}, Limit: 1})
	testutil.RequireNoError(b.t, errors.Join(earlierErr, laterErr, pageErr))
	balance := proof.Balance{Address: address, EarlierState: earlier, State: later, Entries: page.Entries, Opening: &proof.Cutoff{Height: 2}, Closing: proof.Cutoff{Height: 3}}
	second, third := b.readBlock(2).Commit, b.readBlock(3).Commit
	b.addStatement("statement", true, &balance, rpctest.InitialBalance-6, second, third)
	forged := accountprooftest.NewState(2, second.Time, []accountprooftest.Account{{Address: address, Balance: 1 << 40, EntryCount: 1}})
	second.SnapshotRoot = forged.ComputeHash()
	balance.EarlierState.Encoded, earlierErr = forged.ProveSnapshot(address)
	testutil.RequireNoError(b.t, earlierErr)
	b.addStatement("statement whose entries do not lead to its later state", false, &balance, 1<<40, second, third)
	empty := proof.Balance{Address: address, State: later, Opening: &balance.Closing, Closing: balance.Closing}
	b.addStatement("statement without the commit after its opening", false, &empty, rpctest.InitialBalance-13, third)
}

func buildRuleVectors(t *testing.T) ruleVectors {
	ledger := rpctest.NewUpgradedChain(t, "rules", 1)
	for index, amount := range []uint64{5, 7} {
		time.Sleep(time.Second)
		ledger.Order(ledger.SignTransfer(0, uint64(index), amount))
		ledger.KeepState()
	}
	builder := &vectorBuilder{ruleVectors{Genesis: ledger.Genesis}, t, ledger}
	builder.addExpiries()
	builder.addReceipts()
	builder.addStatements()
	return builder.ruleVectors
}

func verifyAnyFile(contents []byte, network *client.Network, threshold chain.Percent) (err error) {
	switch proof.GetFileVersion(contents) {
	case proof.ExpiryFileVersion:
		_, _, err = client.VerifyExpiryFile(contents, network, threshold)
	case proof.BalanceFileVersion:
		_, _, err = client.VerifyBalanceFile(contents, network, threshold)
	default:
		_, _, err = client.VerifyProofFile(contents, network, threshold)
	}
	return err
}

// The tests of the TypeScript package check the same file.
func TestRuleVectorsAreAcceptedAndRefused(t *testing.T) {
	if *updatesVectors {
		synctest.Test(t, func(t *testing.T) {
			contents, err := json.MarshalIndent(buildRuleVectors(t), "", "  ")
			testutil.RequireNoError(t, errors.Join(err, os.WriteFile(ruleVectorsPath, append(contents, '\n'), 0o600)))
		})
	}
	var vectors ruleVectors
	contents, err := os.ReadFile(ruleVectorsPath)
	testutil.RequireNoError(t, errors.Join(err, json.Unmarshal(contents, &vectors)))
	network, err := client.ParseGenesis(vectors.Genesis)
	testutil.RequireNoError(t, err)
	for _, vector := range vectors.Files {
		err := verifyAnyFile(vector.File, network, 0)
		if t.Logf("%s: %v", vector.Name, err); (err == nil) != vector.IsValid {
			t.Errorf("%s: the error is %v, expected the validity %t", vector.Name, err, vector.IsValid)
		}
	}
}
