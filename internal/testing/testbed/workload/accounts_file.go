package workload

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

// defaultKeyedRankCount is the number of senders that have a key even if they never send. So all scenarios with
// at most that many accounts share one accounts file.
const defaultKeyedRankCount = 1 << 20

// keyedAccounts is the set of the accounts whose address is a public key. Deriving a key costs as much as a hundred
// hashes, so the address of any other account, which only receives, is a hash.
type keyedAccounts struct {
	words []uint64
	// earlierCounts has the number of members before each word.
	earlierCounts []uint32
	count         int
}

func (w *Workload) findKeyedAccounts() *keyedAccounts {
	k := &keyedAccounts{words: make([]uint64, (w.AccountCount+63)/64)}
	addAccount := func(account int) { k.words[account/64] |= 1 << (account % 64) }
	for rank := range min(w.AccountCount, w.keyedRankCount) {
		addAccount(w.GetSenderAccount(rank))
	}
	if w.AccountCount > w.keyedRankCount {
		for index := range w.Len() {
			addAccount(w.GetSubmission(index).Sender)
		}
		if payment, exists := w.FindWalletPayment(); exists {
			addAccount(payment.Sender)
			addAccount(payment.Recipient)
		}
	}
	for _, word := range k.words {
		k.earlierCounts = append(k.earlierCounts, uint32(k.count))
		k.count += bits.OnesCount64(word)
	}
	return k
}

// findPosition returns the number of members below account.
func (k *keyedAccounts) findPosition(account int) (position int, isKeyed bool) {
	word, bit := k.words[account/64], uint64(1)<<(account%64)
	return int(k.earlierCounts[account/64]) + bits.OnesCount64(word&(bit-1)), word&bit != 0
}

// AccountsFile is a genesis accounts file in the cache.
type AccountsFile struct {
	Path    string
	Summary genesis.AccountsSummary
	// keyed lists only the accounts with a key. It is nil if all have one.
	keyed *AccountsFile
}

// prepareCachedFile returns the file at path, and first writes accounts to it if it is missing.
func prepareCachedFile(path string, accounts genesis.AccountSequence) (file AccountsFile, err error) {
	// The summary is written last, so it implies a complete file.
	file.Path = path
	summaryPath := path + ".json"
	if encoded, err := os.ReadFile(summaryPath); err == nil && json.Unmarshal(encoded, &file.Summary) == nil {
		if _, err := os.Stat(path); err == nil {
			return file, nil
		}
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return file, err
	}
	if file.Summary, err = genesis.WriteAccounts(path, accounts); err != nil {
		return file, err
	}
	return file, fileio.WriteJSON(summaryPath, file.Summary)
}

// PrepareFile returns the accounts file from cacheDirectory, and first derives it on all cores if it is missing.
func (w *Workload) PrepareFile(cacheDirectory string) (AccountsFile, error) {
	keyed := w.findKeyedAccounts()
	stem := filepath.Join(cacheDirectory, fmt.Sprintf("accounts-v1-seed%d-count%d", w.Seed, w.AccountCount))
	keyedAccounts := w.streamAccounts(func(account int) (address chain.PublicKey, isKeyed bool) {
		if _, isKeyed = keyed.findPosition(account); isKeyed {
			address = w.DeriveAccountKey(account).GetPublicKey()
		}
		return address, isKeyed
	})
	if keyed.count == w.AccountCount {
		return prepareCachedFile(stem+".bin", keyedAccounts)
	}
	hasher := sha256.New()
	err := binary.Write(hasher, binary.BigEndian, keyed.words)
	stem += fmt.Sprintf("-senders%x", hasher.Sum(nil)[:8])
	keyedFile, prepareErr := prepareCachedFile(stem+"-keyed.bin", keyedAccounts)
	if err := errors.Join(err, prepareErr); err != nil {
		return AccountsFile{}, err
	}
	book, err := loadKeyedAddresses(w, keyed, keyedFile)
	if err != nil {
		return AccountsFile{}, err
	}
	file, err := prepareCachedFile(stem+".bin", w.streamAccounts(func(account int) (chain.PublicKey, bool) { return book.GetAddress(account), true }))
	file.keyed = &keyedFile
	return file, err
}

// streamAccounts yields the accounts that getAddress lists, in order. It calls getAddress on all cores.
func (w *Workload) streamAccounts(getAddress func(account int) (_ chain.PublicKey, isListed bool)) genesis.AccountSequence {
	const partSize = 1 << 14
	return func(yield func(genesis.Account, error) bool) {
		parts := make([][]genesis.Account, runtime.GOMAXPROCS(0))
		for first := 0; first < w.AccountCount; first += len(parts) * partSize {
			var workers sync.WaitGroup
			for number := range parts {
				workers.Go(func() {
					part := parts[number][:0]
					for account := first + number*partSize; account < min(first+(number+1)*partSize, w.AccountCount); account++ {
						if address, isListed := getAddress(account); isListed {
							part = append(part, genesis.Account{Address: address, Balance: w.GetGenesisBalance(account)})
						}
					}
					parts[number] = part
				})
			}
			workers.Wait()
			for _, part := range parts {
				for _, account := range part {
					if !yield(account, nil) {
						return
					}
				}
			}
		}
	}
}
