// Package pooltest builds funded ledgers and cheaply signed transfers for the
// tests of the pool and of the payments service.
package pooltest

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// InitialBalance is the genesis balance of every account.
const InitialBalance = 1_000_000

// Verifier accepts exactly the signatures that NewTransfer makes, and counts its work.
type Verifier struct {
	CheckCount, BatchCount atomic.Int64
}

// VerifyAll implements chain.Verifier.
func (v *Verifier) VerifyAll(checks []chain.SignatureCheck) bool {
	v.CheckCount.Add(int64(len(checks)))
	v.BatchCount.Add(1)
	for _, check := range checks {
		if !bytes.HasPrefix(check.Signature[:], check.Message) {
			return false
		}
	}
	return true
}

type signer struct{}

func (signer) Sign(message []byte) (signature chain.Signature) {
	copy(signature[:], message)
	return signature
}

// GetAddress returns the address of the account with the given number.
func GetAddress(account int) chain.PublicKey {
	return sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(account)))
}

var chainID = chain.Hash{'t', 'e', 's', 't'}

const (
	// StartTime is the time of the first block of NewBlock, whose clock then stands still.
	StartTime chain.Timestamp = 1_800_000_000_000
	// Expiry is that of NewTransfer: the latest that a block at StartTime can order.
	Expiry = uint64(StartTime)/1000 + 60
	// Fee is that of NewNetwork.
	Fee = 1
)

// NewTransfer returns a transfer that Verifier accepts in a network from NewNetwork.
func NewTransfer(sender, recipient int, amount, paymentID uint64) transfer.Transfer {
	return SignTransfer(transfer.Transfer{Sender: GetAddress(sender), Recipient: GetAddress(recipient), Amount: amount, PaymentID: paymentID, ExpiresAt: Expiry, MaxFee: Fee})
}

// SignTransfer is NewTransfer for any addresses.
func SignTransfer(signed transfer.Transfer) transfer.Transfer {
	signed.Sign(chainID, signer{})
	return signed
}

// NewSequence returns count transfers of sender with consecutive payment ids.
func NewSequence(sender int, firstPaymentID uint64, count int) []transfer.Transfer {
	transfers := make([]transfer.Transfer, count)
	for index := range transfers {
		transfers[index] = NewTransfer(sender, 0, 1, firstPaymentID+uint64(index))
	}
	return transfers
}

// NewFirstTransfers returns one transfer of each of count consecutive senders.
func NewFirstTransfers(firstSender, count int) []transfer.Transfer {
	transfers := make([]transfer.Transfer, count)
	for index := range transfers {
		transfers[index] = NewTransfer(firstSender+index, 0, 1, 0)
	}
	return transfers
}

// Forge returns a copy of signed with an invalid signature.
func Forge(signed transfer.Transfer) transfer.Transfer {
	signed.Signature[1]++
	return signed
}

// GetID returns the id of signed in a network from NewNetwork.
func GetID(signed transfer.Transfer) chain.Hash { return signed.ComputeID(chainID) }

// NewNetwork returns a network of equal validators with the default parameters.
func NewNetwork(tb testing.TB, validatorCount int) *chain.Network {
	keys, weights := make([]chain.PublicKey, validatorCount), make([]chain.Weight, validatorCount)
	for index := range keys {
		keys[index], weights[index] = GetAddress(-1-index), 1
	}
	validators, err := chain.NewValidatorSet(keys, weights)
	if err != nil {
		tb.Fatal(err)
	}
	return &chain.Network{ChainID: chainID, Validators: validators, Parameters: chain.GetDefaultParameters()}
}

// NewLedgerConfig configures a ledger in which the accounts 0 to accountCount-1 are funded.
func NewLedgerConfig(directory string, network *chain.Network, verifier chain.Verifier, accountCount int) ledger.Config {
	return ledger.Config{
		Directory: directory, Network: network, Verifier: verifier, GenesisCount: uint64(accountCount),
		GenesisAccounts: func(yield func(ledger.Account, error) bool) {
			for account := 0; account < accountCount && yield(ledger.Account{Address: GetAddress(account), Balance: InitialBalance}, nil); account++ {
			}
		},
	}
}

// OpenLedger opens the ledger of NewLedgerConfig until the end of the test.
func OpenLedger(tb testing.TB, network *chain.Network, verifier chain.Verifier, accountCount int) *ledger.Ledger {
	opened, err := ledger.Open(NewLedgerConfig(tb.TempDir(), network, verifier, accountCount))
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() {
		if err := opened.Close(); err != nil {
			tb.Error(err)
		}
	})
	return opened
}

// BuildPayload returns a payload with exactly the given transfers, as any leader may propose it.
func BuildPayload(tb testing.TB, executor *ledger.Ledger, transfers ...transfer.Transfer) *ledger.Payload {
	builder := executor.NewPayloadBuilder(chain.MaxPayloadLimit, len(transfers))
	for index := range transfers {
		if !builder.Add(&transfers[index], GetID(transfers[index])) {
			tb.Fatalf("transfer %d of %d does not fit in the payload", index, len(transfers))
		}
	}
	return builder.Build()
}

// NewBlock returns the block after parent that carries payload. It has the time of parent, or StartTime.
func NewBlock(parent chain.Commit, payload []byte) *chain.Block {
	return NewBlockAt(parent, payload, max(parent.Time, StartTime))
}

// NewBlockAt is NewBlock with any time.
func NewBlockAt(parent chain.Commit, payload []byte, blockTime chain.Timestamp) *chain.Block {
	return (&chain.Block{
		Rules: chain.LatestRulesVersion, Time: blockTime,
		Height: parent.Height + 1, Parent: parent.BlockID, Round: chain.Round(parent.Height + 1),
		PayloadHash: chain.HashPayload(payload), PayloadSize: uint32(len(payload)),
	}).Seal()
}
