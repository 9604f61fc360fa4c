package workload

import (
	"encoding/binary"
	"encoding/hex"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/traffic"
	"github.com/bulrush-network/bulrush/types"
)

const (
	// Both strides are primes above scenario.MaxAccounts, so each permutes the accounts.
	// Busy accounts are therefore scattered over the genesis, and busy senders are not the busy payees.
	senderStride = 2_654_435_761
	payeeStride  = 2_246_822_519
	// The sender of rank r starts with topBalance/(r+1), which covers its share of
	// the longest run and keeps the supply below overdraftAmount.
	topBalance = 1 << 47
)

// TreasuryAccount is the account index of the treasury.
const TreasuryAccount = -1

// Accounts derives the funded accounts, which depend only on the seed and their count.
type Accounts struct {
	Seed         uint64
	AccountCount int
}

// GetSenderAccount returns the account of the sender with rank. Rank 0 is the busiest.
func (a Accounts) GetSenderAccount(rank int) int { return (rank + 1) * senderStride % a.AccountCount }

// GetPayeeAccount returns the account of the payee with rank.
func (a Accounts) GetPayeeAccount(rank int) int { return (rank + 1) * payeeStride % a.AccountCount }

// DeriveAccountKey returns the private key of account.
func (a Accounts) DeriveAccountKey(account int) *keys.PrivateKey {
	return keys.FromSeed(a.deriveAccountSeed(account))
}

func (a Accounts) deriveAccountSeed(account int) [32]byte {
	return deriveSeed(a.Seed, "account", account)
}

// DeriveNodeKey returns the private key of the node with nodeIndex.
func DeriveNodeKey(seed uint64, nodeIndex int) *keys.PrivateKey {
	return keys.FromSeed(deriveSeed(seed, "node", nodeIndex))
}

// DeriveNextKey returns the key that the node with nodeIndex has after generation changes of it.
func DeriveNextKey(seed uint64, nodeIndex, generation int) *keys.PrivateKey {
	return DeriveNodeKey(seed, generation<<16+nodeIndex)
}

// DeriveOperatorKey returns the cold key of the node with nodeIndex.
func DeriveOperatorKey(seed uint64, nodeIndex int) *keys.PrivateKey {
	return keys.FromSeed(deriveSeed(seed, "operator", nodeIndex))
}

// DeriveGovernanceKey returns the only governance key of a run.
func DeriveGovernanceKey(seed uint64) *keys.PrivateKey {
	return keys.FromSeed(deriveSeed(seed, "governance", 0))
}

// GetGenesisBalance returns the balance of account at the genesis.
func (w *Workload) GetGenesisBalance(account int) uint64 {
	return getGenesisBalance((account*w.senderStrideInverse + w.AccountCount - 1) % w.AccountCount)
}

func getGenesisBalance(senderRank int) uint64 { return topBalance / uint64(senderRank+1) }

// AddressBook maps the account indexes of a workload to addresses. It holds only those with a key.
type AddressBook struct {
	workload       *Workload
	keyed          *keyedAccounts
	keyedAddresses []chain.PublicKey
}

// LoadAddressBook reads the addresses of workload from file.
func LoadAddressBook(workload *Workload, file AccountsFile) (*AddressBook, error) {
	if file.keyed != nil {
		file = *file.keyed
	}
	return loadKeyedAddresses(workload, workload.findKeyedAccounts(), file)
}

func loadKeyedAddresses(workload *Workload, keyed *keyedAccounts, file AccountsFile) (*AddressBook, error) {
	book := &AddressBook{workload: workload, keyed: keyed, keyedAddresses: make([]chain.PublicKey, 0, keyed.count)}
	for account, err := range genesis.ReadAccounts(file.Path, file.Summary) {
		if err != nil {
			return nil, err
		}
		book.keyedAddresses = append(book.keyedAddresses, account.Address)
	}
	return book, nil
}

// ReleaseAddresses frees 32 bytes per key. GetAddress then derives each, which suits a host that needs few.
func (b *AddressBook) ReleaseAddresses() { b.keyedAddresses = nil }

// GetAddress returns the address of a Submission's Sender or Recipient.
func (b *AddressBook) GetAddress(account int) chain.PublicKey {
	if account == TreasuryAccount {
		return transfer.TreasuryAddress
	}
	if account >= b.workload.AccountCount {
		return b.workload.GetNewAddress(account - b.workload.AccountCount)
	}
	if position, isKeyed := b.keyed.findPosition(account); isKeyed && b.keyedAddresses != nil {
		return b.keyedAddresses[position]
	} else if isKeyed {
		return b.workload.DeriveAccountKey(account).GetPublicKey()
	}
	return deriveSeed(b.workload.Seed, "recipient", account)
}

// BuildTransfer returns the unsigned transfer of submission.
func (b *AddressBook) BuildTransfer(submission Submission, expiresAt uint32) transfer.Transfer {
	built := transfer.Transfer{
		Sender: b.GetAddress(submission.Sender), Recipient: b.GetAddress(submission.Recipient), Amount: submission.Amount,
		PaymentID: submission.PaymentID, ExpiresAt: uint64(expiresAt), MaxFee: b.workload.fee,
	}
	if submission.HasReference {
		// Sixteen hex digits are a valid reference.
		built.Reference, _ = types.NewReference(hex.EncodeToString(binary.BigEndian.AppendUint64(nil, traffic.MixBits(submission.PaymentID))))
	}
	return built
}
