package client

import (
	"context"
	"crypto"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// Wallet signs the transfers of one key and assigns their nonces, so that many
// can be in flight. It is safe for concurrent use. Nothing else should sign with the key.
//
// It signs each payment once. The nonce of a refused transfer goes to the next
// payment. A transfer with an unknown result keeps its nonce and is resent along
// with the next payment, which cannot become final before it. The wallet reads the
// account's nonce again when a result suggests that the one it read was wrong.
type Wallet struct {
	client *Client
	signer crypto.Signer
	// getAddress calls the signer once.
	getAddress func() (Address, error)

	// readLock is a mutex whose acquisition a context can cancel. It is held while the nonce is read.
	readLock chan struct{}

	// mutex guards the remaining fields and is never held during a call.
	mutex sync.Mutex
	// isSynchronized is cleared when the nonce must be read from the network.
	isSynchronized bool
	// reportedNonce is the last nonce that was read. provedNonce follows the highest nonce that is proved to be consumed.
	reportedNonce, provedNonce uint64
	// A payment takes the first nonce that is not reserved, of freeNonces, which ascend, and then from nextNonce on.
	freeNonces []uint64
	nextNonce  uint64
	// reserved holds the nonces of the signed transfers that are neither final nor refused.
	reserved map[uint64]*reservation
	// unresolved are the transfers whose last result was unknown and that are not being resent.
	unresolved []Transfer
}

// reservation is the claim of one transfer on a nonce.
type reservation struct {
	recipient Address
	amount    uint64
	// mayBeAccepted is set once a result of the transfer was unknown. No later refusal frees the nonce.
	mayBeAccepted bool
}

// NewWallet returns the wallet of signer, which is a *Key, an ed25519.PrivateKey or any
// other Ed25519 signer that is safe for concurrent use. It reads the account's nonce on first use.
func (c *Client) NewWallet(signer crypto.Signer) *Wallet {
	return &Wallet{
		client: c, signer: signer, readLock: make(chan struct{}, 1), reserved: map[uint64]*reservation{},
		getAddress: sync.OnceValues(func() (Address, error) { return GetSignerAddress(signer) }),
	}
}

// Send pays amount to recipient and waits for the result. An error means that nothing was sent.
// To retry a payment that is not final, pass Result.Transfer to Submit: another Send is another payment.
func (w *Wallet) Send(ctx context.Context, recipient Address, amount uint64, options SubmitOptions) (Result, error) {
	signed, err := w.Sign(ctx, recipient, amount)
	if err != nil {
		return Result{}, err
	}
	return w.Submit(ctx, signed, options), nil
}

// Sign returns a transfer with the next nonce. A caller that must survive a crash
// stores it, and then passes it to Submit; until then, later nonces cannot become final.
// It refuses a recipient that fails ValidateAddress.
func (w *Wallet) Sign(ctx context.Context, recipient Address, amount uint64) (Transfer, error) {
	if amount > MaxAmount {
		return Transfer{}, fmt.Errorf("amount is %d, expected at most %d", amount, uint64(MaxAmount))
	}
	if err := ValidateAddress(recipient); err != nil {
		return Transfer{}, fmt.Errorf("recipient: %w", err)
	}
	sender, err := w.getAddress()
	if err != nil {
		return Transfer{}, err
	}
	if err := w.synchronizeNonce(ctx, sender); err != nil {
		return Transfer{}, err
	}
	signed := Transfer{Sender: sender, Recipient: recipient, Amount: amount}
	w.assignNonce(&signed)
	if _, err := signed.SignWith(w.client.network.ChainID, w.signer); err != nil {
		w.recordResult(&Result{Status: StatusRefused, Reason: ReasonInvalidSignature, Transfer: signed})
		return Transfer{}, err
	}
	return signed, nil
}

// Submit submits a transfer from Sign, or resends one, and waits for its result.
func (w *Wallet) Submit(ctx context.Context, signed Transfer, options SubmitOptions) Result {
	if sender, err := w.getAddress(); err != nil || signed.Sender != sender {
		return w.client.Submit(ctx, signed, options)
	}
	for _, earlier := range w.beginSubmission(&signed) {
		w.client.SubmitAsync(earlier, SubmitOptions{}, func(result Result) { w.recordResult(&result) })
	}
	result := w.client.Submit(ctx, signed, options)
	w.recordResult(&result)
	return result
}

// beginSubmission reserves the nonce of signed, which may have been refused or come from an
// earlier process. It removes and returns the unresolved transfers that must precede it.
func (w *Wallet) beginSubmission(signed *Transfer) (preceding []Transfer) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.tryReserve(signed)
	w.unresolved = slices.DeleteFunc(w.unresolved, func(earlier Transfer) bool {
		if earlier.Nonce < signed.Nonce {
			preceding = append(preceding, earlier)
		}
		return earlier.Nonce < signed.Nonce || earlier == *signed
	})
	return preceding
}

// tryReserve reserves the nonce of signed unless it is reserved. It requires the mutex.
func (w *Wallet) tryReserve(signed *Transfer) bool {
	if w.reserved[signed.Nonce] != nil {
		return false
	}
	w.reserved[signed.Nonce] = &reservation{recipient: signed.Recipient, amount: signed.Amount}
	return true
}

func (w *Wallet) assignNonce(unsigned *Transfer) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.nextNonce = max(w.nextNonce, w.provedNonce)
	for {
		if len(w.freeNonces) > 0 {
			unsigned.Nonce, w.freeNonces = w.freeNonces[0], w.freeNonces[1:]
		} else {
			unsigned.Nonce = w.nextNonce
			w.nextNonce++
		}
		if unsigned.Nonce >= w.provedNonce && w.tryReserve(unsigned) {
			return
		}
	}
}

// recordResult updates the nonces. It changes the refusal of a transfer whose earlier result was unknown to unknown.
func (w *Wallet) recordResult(result *Result) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	signed := &result.Transfer
	isStale := result.Status == StatusRefused && result.Reason == ReasonStaleNonce
	isTooLow := isStale || result.Reason == ReasonNoncePruned
	mayBeTooHigh := result.Status != StatusFinal && w.provedNonce < w.reportedNonce
	if isTooLow || mayBeTooHigh {
		w.isSynchronized = false
	}
	holder := w.reserved[signed.Nonce]
	switch {
	case result.Status == StatusFinal || isStale:
		w.provedNonce = max(w.provedNonce, signed.Nonce+1)
		delete(w.reserved, signed.Nonce)
	case holder == nil || holder.recipient != signed.Recipient || holder.amount != signed.Amount:
		// The nonce is consumed, or belongs to another payment.
	case result.Status == StatusRefused && !holder.mayBeAccepted:
		delete(w.reserved, signed.Nonce)
		if signed.Nonce >= w.reportedNonce && signed.Nonce < w.nextNonce {
			index, _ := slices.BinarySearch(w.freeNonces, signed.Nonce)
			w.freeNonces = slices.Insert(w.freeNonces, index, signed.Nonce)
		}
	default:
		result.Status, holder.mayBeAccepted = StatusUnknown, true
		w.unresolved = append(w.unresolved, *signed)
	}
}

// synchronizeNonce reads the account's nonce if that is due, and continues from it,
// upward or downward. Transfers that were signed above it keep their nonces.
func (w *Wallet) synchronizeNonce(ctx context.Context, sender Address) error {
	select {
	case w.readLock <- struct{}{}:
		defer func() { <-w.readLock }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	w.mutex.Lock()
	isSynchronized := w.isSynchronized
	w.mutex.Unlock()
	if isSynchronized {
		return nil
	}
	reportedNonce, err := w.client.GetNonce(ctx, sender)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isSynchronized, w.reportedNonce = true, reportedNonce
	w.nextNonce, w.freeNonces = max(reportedNonce, w.provedNonce), nil
	maps.DeleteFunc(w.reserved, func(nonce uint64, _ *reservation) bool { return nonce < w.nextNonce })
	w.unresolved = slices.DeleteFunc(w.unresolved, func(earlier Transfer) bool { return earlier.Nonce < w.nextNonce })
	return nil
}
