package workload

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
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

// ListBalances returns the genesis balance of every account.
func (a Accounts) ListBalances() []uint64 {
	balances := make([]uint64, a.AccountCount)
	for rank := range balances {
		balances[a.GetSenderAccount(rank)] = getGenesisBalance(rank)
	}
	return balances
}

func getGenesisBalance(senderRank int) uint64 { return topBalance / uint64(senderRank+1) }

// AccountsFile is a genesis accounts file in the cache.
type AccountsFile struct {
	Path    string
	Summary genesis.AccountsSummary
}

// PrepareFile returns the accounts file from cacheDirectory, and first derives it
// on all cores if it is missing.
func (a Accounts) PrepareFile(cacheDirectory string) (AccountsFile, error) {
	file := AccountsFile{Path: filepath.Join(cacheDirectory, fmt.Sprintf("accounts-v1-seed%d-count%d.bin", a.Seed, a.AccountCount))}
	// The summary is written last, so it implies a complete file.
	summaryPath := file.Path + ".json"
	if encoded, err := os.ReadFile(summaryPath); err == nil && json.Unmarshal(encoded, &file.Summary) == nil {
		if _, err := os.Stat(file.Path); err == nil {
			return file, nil
		}
	}
	if err := os.MkdirAll(cacheDirectory, 0o755); err != nil {
		return file, err
	}
	balances := a.ListBalances()
	accounts := make([]genesis.Account, a.AccountCount)
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		workers.Go(func() {
			for account := worker * len(accounts) / workerCount; account < (worker+1)*len(accounts)/workerCount; account++ {
				accounts[account] = genesis.Account{Address: a.DeriveAccountKey(account).GetPublicKey(), Balance: balances[account]}
			}
		})
	}
	workers.Wait()
	var err error
	if file.Summary, err = genesis.WriteAccounts(file.Path, genesis.StreamAccounts(accounts)); err != nil {
		return file, err
	}
	return file, fileio.WriteJSON(summaryPath, file.Summary)
}

// AddressBook maps the account indexes of a workload to addresses.
type AddressBook struct {
	workload  *Workload
	addresses []chain.PublicKey
}

// LoadAddressBook reads the addresses of workload from file.
func LoadAddressBook(workload *Workload, file AccountsFile) (*AddressBook, error) {
	book := &AddressBook{workload: workload, addresses: make([]chain.PublicKey, 0, workload.AccountCount)}
	for account, err := range genesis.ReadAccounts(file.Path, file.Summary) {
		if err != nil {
			return nil, err
		}
		book.addresses = append(book.addresses, account.Address)
	}
	return book, nil
}

// GetAddress returns the address of a Submission's Sender or Recipient.
func (b *AddressBook) GetAddress(account int) chain.PublicKey {
	if account == TreasuryAccount {
		return transfer.TreasuryAddress
	}
	if account >= len(b.addresses) {
		return b.workload.GetNewAddress(account - len(b.addresses))
	}
	return b.addresses[account]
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
