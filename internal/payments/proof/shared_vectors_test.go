package proof_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof/accountprooftest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	"github.com/bulrush-network/bulrush/types"
)

const sharedVectorsPath = "testdata/shared.json"

// sharedVectors are the results of the Go client that the TypeScript package must reproduce.
type sharedVectors struct {
	// Genesis has every optional field.
	Genesis   json.RawMessage `json:"genesis"`
	ChainID   client.Hash     `json:"chain_id"`
	Seed      client.Hash     `json:"seed"`
	Addresses []addressVector `json:"addresses"`
	Payments  []paymentVector `json:"payments"`
	Accounts  []accountVector `json:"accounts"`
}

type addressVector struct {
	Text string `json:"text"`
	// PublicKey is absent if Text is refused.
	PublicKey client.Address `json:"public_key,omitzero"`
}

type paymentVector struct {
	// Record is the contents of a payment file.
	Record string         `json:"record"`
	ID     client.Hash    `json:"id"`
	Binary proof.HexBytes `json:"binary"`
}

type accountVector struct {
	Commit     proof.HexBytes `json:"commit"`
	PublicKey  client.Address `json:"public_key"`
	Proof      proof.HexBytes `json:"proof"`
	Exists     bool           `json:"exists"`
	Balance    uint64         `json:"balance"`
	EntryCount uint64         `json:"entry_count"`
	Height     client.Height  `json:"height"`
}

func deriveVectorKey(index byte) client.Address {
	return client.DeriveKey([32]byte{index}).GetPublicKey()
}

func buildVectorGenesis() *genesis.Document {
	parameters := chain.GetDefaultParameters()
	parameters.Rules, parameters.MaxPayloadBytes = chain.RulesVersion2, 640<<10
	parameters.LockMinimumBalance, parameters.ExpiryWindowSeconds, parameters.ReplayCapacity = true, 90, 1<<20
	parameters.ChurnPercent, parameters.ChurnPeriodSeconds, parameters.TrustPeriodSeconds = 20, 3600, 86400
	document := genesis.New("vectors", parameters, []genesis.Validator{
		{Name: "a", Key: deriveVectorKey(10), Weight: 1, Address: "127.0.0.1:1"},
		{Name: "b", Key: deriveVectorKey(11), Weight: 300, Address: "127.0.0.1:2", OperatorKey: deriveVectorKey(12)},
	}, genesis.AccountsSummary{Count: 1, Supply: client.MaxAmount, SHA256: chain.Hash{1}})
	document.Salt, document.PredecessorChainID, document.PredecessorSealRoot = chain.Hash{2}, chain.Hash{3}, chain.Hash{4}
	document.CreatedAt = 1_800_000_000
	document.PredecessorCommit = genesis.ExportedCommit{Height: 5, Hash: chain.Hash{6}}
	document.Governance = membership.Governance{Threshold: 1, Keys: []chain.PublicKey{deriveVectorKey(13), deriveVectorKey(14)}}
	return document
}

func (v *sharedVectors) addPayments(network *client.Network) {
	key, recipient := client.DeriveKey(v.Seed), deriveVectorKey(3)
	address := network.FormatAddress(recipient)
	for _, text := range []string{
		address, strings.ToUpper(address), types.FormatPortableAddress(recipient), types.FormatAddress(network.PredecessorChainID, recipient),
		types.FormatAddress(chain.Hash{7}, recipient), "B" + address[1:], address[:len(address)-1], address + " ", "",
	} {
		publicKey, _ := network.ParseAddress(text) // It is zero after an error.
		v.Addresses = append(v.Addresses, addressVector{text, publicKey})
	}
	for index, text := range []string{"", "invoice 7", "\ufeff\x00\"é😀<\u2028", strings.Repeat("x", types.MaxReferenceSize)} {
		reference, _ := types.NewReference(text) // Each is valid.
		signed := client.Transfer{
			Sender: key.GetPublicKey(), Recipient: recipient, Amount: client.MaxAmount >> (16 * index), PaymentID: -uint64(index),
			ExpiresAt: 1_800_000_000, MaxFee: uint64(index), Reference: reference,
		}
		id := signed.Sign(network.ChainID, key)
		record := client.PaymentRecord{ChainID: network.ChainID, Threshold: client.DefaultThreshold, Transfer: signed}
		v.Payments = append(v.Payments, paymentVector{string(record.EncodeFile()), id, signed.Append(nil)})
	}
}

// addAccounts covers chunks of many leaves, several levels of changes, a created account, an absence and each kind of state.
func (v *sharedVectors) addAccounts(t *testing.T) {
	const baseCount, blockCount, createdPerBlock = 17_000, 20, 3
	buildAccount := func(index int) accountprooftest.Account {
		return accountprooftest.Account{Address: chain.PublicKey(chain.HashParts(0, fmt.Append(nil, index))), Balance: uint64(index) << 30, Nonce: 1}
	}
	var accounts []accountprooftest.Account
	for index := range baseCount {
		accounts = append(accounts, buildAccount(index))
	}
	base := accountprooftest.NewState(0, 0, accounts)
	changes, commit := accountproof.NewChanges(&base.Summary), chain.Commit{IsExtended: true, Time: 1000, SnapshotRoot: base.ComputeHash()}
	for range blockCount {
		before := slices.Clone(accounts)
		for index := int(commit.Height); index < baseCount; index += 10 * blockCount {
			accounts[index].Balance, accounts[index].EntryCount = accounts[index].Balance+1, 2
		}
		for range createdPerBlock {
			accounts = append(accounts, buildAccount(len(accounts)))
		}
		commit.Height++
		changes = changes.AddBlock(&commit, 1024, accountprooftest.ComputeChanges(before, accounts))
	}
	commit.StateRoot = changes.ComputeStateRoot()
	addVector := func(address chain.PublicKey, encoded []byte, err error) {
		testutil.RequireNoError(t, err)
		state, err := accountproof.Verify(&commit, address, encoded)
		testutil.RequireNoError(t, err)
		v.Accounts = append(v.Accounts, accountVector{commit.Append(nil), address, encoded, state.Exists, state.Balance, state.EntryCount, state.Height})
	}
	for _, index := range []int{0, baseCount - 1, baseCount, -1} {
		address := buildAccount(index).Address
		encoded, err := base.ProveCurrent(changes, address)
		addVector(address, encoded, err)
	}
	encoded, err := base.ProveSnapshot(accounts[9000].Address)
	addVector(accounts[9000].Address, encoded, err)
	encoded, err = base.ProveActivation(changes, accounts[1].Address)
	addVector(accounts[1].Address, encoded, err)
}

func TestSharedVectorsAreCurrent(t *testing.T) {
	document, err := json.Marshal(buildVectorGenesis())
	testutil.RequireNoError(t, err)
	network, err := client.ParseGenesis(document)
	testutil.RequireNoError(t, err)
	vectors := sharedVectors{Genesis: document, ChainID: network.ChainID, Seed: client.Hash{1}}
	vectors.addPayments(network)
	vectors.addAccounts(t)
	expected, err := json.MarshalIndent(vectors, "", "  ")
	testutil.RequireNoError(t, err)
	if expected = append(expected, '\n'); *updatesVectors {
		testutil.RequireNoError(t, os.WriteFile(sharedVectorsPath, expected, 0o600))
	}
	if actual, err := os.ReadFile(sharedVectorsPath); !bytes.Equal(actual, expected) {
		t.Errorf("%s is outdated or has the error %v; run this test with -update-vectors, and then `npm test` in typescript", sharedVectorsPath, err)
	}
}
