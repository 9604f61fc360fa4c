package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// nonceTimeout limits the wait for the answers of GetNonce.
const nonceTimeout = 5 * time.Second

var errMoreAnswersNeeded = errors.New("more answers are needed")

// Wallet signs the transfers of one key and assigns their nonces, so that many
// can be in flight. It is safe for concurrent use. Nothing else should sign with the key.
//
// It never signs a payment twice. The nonce of a refused transfer goes to the next
// payment. A transfer with an unknown result keeps its nonce and is resent along
// with the next payment, which cannot become final before it.
type Wallet struct {
	client *Client
	key    *Key

	// lock is a mutex whose acquisition a context can cancel. It guards nextNonce.
	lock      chan struct{}
	nextNonce uint64
	// isSynchronized is cleared when the nonce must be read from the network.
	isSynchronized atomic.Bool

	// mutex guards the remaining fields and is never held during a call.
	mutex sync.Mutex
	// freeNonces belonged to refused transfers.
	freeNonces []uint64
	// unresolved are the transfers whose last result was unknown.
	unresolved []Transfer
}

// NewWallet returns the wallet of key. It reads the account's nonce on first use.
func (c *Client) NewWallet(key *Key) *Wallet {
	return &Wallet{client: c, key: key, lock: make(chan struct{}, 1)}
}

// Send pays amount to recipient and waits for the result. An error means that nothing was signed.
func (w *Wallet) Send(ctx context.Context, recipient Address, amount uint64, options SubmitOptions) (Result, error) {
	signed, err := w.Sign(ctx, recipient, amount)
	if err != nil {
		return Result{}, err
	}
	return w.Submit(ctx, signed, options), nil
}

// Sign returns a transfer with the next nonce. A caller that must survive a crash
// stores it, and then passes it to Submit; until then, later nonces cannot become final.
func (w *Wallet) Sign(ctx context.Context, recipient Address, amount uint64) (Transfer, error) {
	if amount > MaxAmount {
		return Transfer{}, fmt.Errorf("amount is %d, expected at most %d", amount, uint64(MaxAmount))
	}
	nonce, err := w.takeNonce(ctx)
	if err != nil {
		return Transfer{}, err
	}
	signed := Transfer{Sender: w.key.GetPublicKey(), Recipient: recipient, Amount: amount, Nonce: nonce}
	signed.Sign(w.client.network.ChainID, w.key)
	return signed, nil
}

// Submit submits a transfer from Sign, once, and waits for its result.
func (w *Wallet) Submit(ctx context.Context, signed Transfer, options SubmitOptions) Result {
	w.mutex.Lock()
	unresolved := w.unresolved
	w.unresolved = nil
	w.mutex.Unlock()
	for _, earlier := range unresolved {
		w.client.SubmitAsync(earlier, SubmitOptions{}, func(result Result) { w.recordResult(earlier, result, true) })
	}
	result := w.client.Submit(ctx, signed, options)
	w.recordResult(signed, result, false)
	return result
}

func (w *Wallet) recordResult(signed Transfer, result Result, mayBeAccepted bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case result.Status == StatusFinal:
	case result.Status == StatusRefused && result.Reason == ReasonStaleNonce:
		w.isSynchronized.Store(false)
	case result.Status == StatusRefused && !mayBeAccepted:
		w.freeNonces = append(w.freeNonces, signed.Nonce)
	default:
		w.unresolved = append(w.unresolved, signed)
	}
}

func (w *Wallet) takeNonce(ctx context.Context) (uint64, error) {
	select {
	case w.lock <- struct{}{}:
		defer func() { <-w.lock }()
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	var accountNonce uint64
	if !w.isSynchronized.Load() {
		var err error
		if accountNonce, err = w.client.GetNonce(ctx, w.key.GetPublicKey()); err != nil {
			return 0, err
		}
		w.nextNonce = max(w.nextNonce, accountNonce)
		w.isSynchronized.Store(true)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.freeNonces = slices.DeleteFunc(w.freeNonces, func(nonce uint64) bool { return nonce < accountNonce })
	if len(w.freeNonces) > 0 {
		slices.Sort(w.freeNonces)
		nonce := w.freeNonces[0]
		w.freeNonces = w.freeNonces[1:]
		return nonce, nil
	}
	w.nextNonce++
	return w.nextNonce - 1, nil
}

// GetNonce returns the nonce of an account's next transfer: the median of the
// answers of three nodes, so that one faulty node cannot choose it. With two
// answers it returns the lower, because a nonce that is too low is merely refused.
func (i *Inspector) GetNonce(ctx context.Context, address Address) (uint64, error) {
	expectedCount := min(confirmationCount, len(i.nodes.nodes))
	policy := queryPolicy{preferred: new(atomic.Pointer[node]), initialCount: expectedCount}
	ctx, cancel := context.WithTimeout(ctx, nonceTimeout)
	defer cancel()
	var mutex sync.Mutex
	var nonces []uint64
	_, err := runQuery(ctx, i, policy, func(ctx context.Context, target *node) (Account, error) {
		account, err := target.getAccount(ctx, address)
		if err != nil {
			return account, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		// Two equal answers are the median of any three.
		isDecided := slices.Contains(nonces, account.Nonce)
		if nonces = append(nonces, account.Nonce); !isDecided && len(nonces) < expectedCount {
			return account, errMoreAnswersNeeded
		}
		return account, nil
	})
	mutex.Lock()
	defer mutex.Unlock()
	if len(nonces) == 0 {
		return 0, fmt.Errorf("read the nonce of %s: %w", address, err)
	}
	slices.Sort(nonces)
	return nonces[(len(nonces)-1)/2], nil
}
