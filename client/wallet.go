package client

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// resendInterval is the time between two checks for lower nonces that an open submission waits for.
const resendInterval = 500 * time.Millisecond

// Wallet signs the transfers of one key and assigns their nonces, so that many
// can be in flight. It is safe for concurrent use. Nothing else should sign with the key.
//
// It signs each payment once, and never gives two payments one id. The nonce of a refused transfer goes to the
// next payment. If that has the same recipient and amount, it takes a later nonce, and the wallet fills the gap
// with a transfer of 1 to itself. A transfer with an unknown result keeps its nonce and is resent for as long
// as a later payment waits for it. The wallet reads the account's nonce again when a result suggests that
// the one it read was wrong.
//
// A new wallet does not know the transfers of an earlier process. Pass those that are not final to Submit first.
type Wallet struct {
	client *Client
	signer crypto.Signer
	// key is nil unless the signer's private key is in memory.
	key *Key
	// getAddress calls the signer once.
	getAddress func() (Address, error)
	// nonceReads lets concurrent payments share one query and its error.
	nonceReads singleflight.Group
	nonces     *nonceAllocator
	// ownership is nil unless key is. undecidedQueries lets concurrent payments share the resends that it needs.
	ownership        *ownershipTracker
	undecidedQueries singleflight.Group
	// minIdleTime is the time without a result after which the next payment first calls resolveIdleTransfer.
	minIdleTime time.Duration
}

// NewWallet returns the wallet of signer, which is a *Key, an ed25519.PrivateKey or any
// other Ed25519 signer that is safe for concurrent use. It reads the account's nonce on first use.
// It applies VerifyOrigin to each result. Only the first two types give each payment a signature of its own.
//
// Any other signer first signs a marker: a transfer of a random amount to the sender itself, which moves no funds. The wallet
// waits until that is final before its first payment, and again after another program has used the key or the nodes
// have pruned a transfer whose result the wallet did not see. A payment that was in flight when that happened
// can end as StatusUnknown with ReasonNonceConflict.
func (c *Client) NewWallet(signer crypto.Signer) *Wallet {
	wallet := &Wallet{
		client: c, signer: signer, nonces: newNonceAllocator(), minIdleTime: defaultMinIdleTime,
		getAddress: sync.OnceValues(func() (Address, error) { return GetSignerAddress(signer) }),
	}
	switch private := signer.(type) {
	case *Key:
		wallet.key = private
	case ed25519.PrivateKey:
		if len(private) == ed25519.PrivateKeySize {
			wallet.key = DeriveKey([ed25519.SeedSize]byte(private))
			wallet.signer = wallet.key // Formatting the slice would print the seed.
		}
	}
	if wallet.key == nil {
		wallet.ownership = newOwnershipTracker(c.network.ChainID)
	}
	return wallet
}

// Send pays amount to recipient and waits for the result, within options.Timeout. An error means that the payment was not sent.
// To retry a payment that is not final, pass Result.Transfer to Submit: another Send is another payment.
func (w *Wallet) Send(ctx context.Context, recipient Address, amount uint64, options SubmitOptions) (Result, error) {
	deadline := time.Now().Add(cmp.Or(max(options.Timeout, 0), DefaultTimeout))
	signContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	signed, err := w.signPayment(signContext, recipient, amount, options)
	if err != nil {
		return Result{}, err
	}
	if options.Timeout >= 0 {
		options.Timeout = getTimerDelay(deadline)
	}
	return w.submitValidTransfer(ctx, signed, options), nil
}

// Sign returns a transfer with the next nonce. A caller that must survive a crash
// stores it, and then passes it to Submit; until then, later nonces cannot become final.
// It refuses a recipient that fails ValidateAddress.
func (w *Wallet) Sign(ctx context.Context, recipient Address, amount uint64) (Transfer, error) {
	return w.signPayment(ctx, recipient, amount, SubmitOptions{})
}

// signPayment applies options to the marker and the gap fillers that it may have to wait for.
func (w *Wallet) signPayment(ctx context.Context, recipient Address, amount uint64, options SubmitOptions) (Transfer, error) {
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
	if err := w.synchronizeNonce(ctx, sender, options); err != nil {
		return Transfer{}, err
	}
	if err := w.limitSkippedNonces(ctx, sender, options); err != nil {
		return Transfer{}, err
	}
	signed := Transfer{Sender: sender, Recipient: recipient, Amount: amount}
	if err := w.signWithNextNonce(&signed); err != nil {
		return Transfer{}, err
	}
	return signed, nil
}

func (w *Wallet) signWithNextNonce(unsigned *Transfer) error {
	w.nonces.assignNonce(unsigned)
	if w.key != nil {
		unsigned.SignRandomized(w.client.network.ChainID, w.key)
		return nil
	}
	if _, err := unsigned.SignWith(w.client.network.ChainID, w.signer); err != nil {
		w.nonces.cancelReservation(unsigned)
		return err
	}
	w.ownership.recordTransfer(*unsigned)
	return nil
}

// limitSkippedNonces consumes the skipped nonces once there are maxSkippedCount, so that an outage cannot add more.
func (w *Wallet) limitSkippedNonces(ctx context.Context, sender Address, options SubmitOptions) error {
	nonce, isAtLimit := w.nonces.skipNoncesAtLimit()
	if !isAtLimit {
		return nil
	}
	filler := buildFiller(sender, nonce)
	if _, err := filler.SignWith(w.client.network.ChainID, w.signer); err != nil {
		return err
	}
	if result := w.submitValidTransfer(ctx, filler, options); result.Status != StatusFinal && result.Reason != ReasonStaleNonce {
		return fmt.Errorf("the nonces of %d or more refused equal payments could not be filled: status %s, reason %s",
			maxSkippedCount, result.Status, result.Reason)
	}
	return nil
}

// Submit submits a transfer from Sign, or resends one, and waits for its result.
func (w *Wallet) Submit(ctx context.Context, signed Transfer, options SubmitOptions) Result {
	if sender, err := w.getAddress(); err != nil || signed.Sender != sender {
		return w.client.Submit(ctx, signed, options)
	}
	// An invalid transfer can never consume its nonce, so it must not reserve it.
	if !signed.IsInRange() {
		return w.client.Submit(ctx, signed, options)
	}
	if !w.client.hasValidSignature(&signed, signed.ComputeID(w.client.network.ChainID)) {
		return w.client.buildRefusal(signed, ReasonInvalidSignature, nil)
	}
	return w.submitValidTransfer(ctx, signed, options)
}

func (w *Wallet) submitValidTransfer(ctx context.Context, signed Transfer, options SubmitOptions) Result {
	originContext, cancel := context.WithTimeout(ctx, cmp.Or(options.Timeout, DefaultTimeout))
	defer cancel()
	w.nonces.beginSubmission(&signed)
	if w.ownership != nil {
		w.ownership.recordResent(signed)
	}
	result := w.waitForResult(ctx, signed, options)
	if w.ownership != nil {
		w.ownership.recordResult(&result)
		result = w.verifyOwnership(originContext, result)
	}
	result = w.client.VerifyOrigin(originContext, result, w.key)
	w.nonces.recordResult(&result)
	return result
}

// recordResult takes the result of a transfer that no caller waits for.
func (w *Wallet) recordResult(result Result) {
	if w.ownership != nil {
		w.ownership.recordResult(&result)
	}
	w.nonces.recordResult(&result)
}

// waitForResult submits signed, and keeps the lower nonces in flight until it has a result.
func (w *Wallet) waitForResult(ctx context.Context, signed Transfer, options SubmitOptions) Result {
	// A filler that outlived this call could needlessly take the nonce of a payment that is about to be retried.
	fillers := w.submitPreceding(&signed, false)
	defer func() { w.client.submitter.abandonSubmissions(ReasonCanceled, fillers...) }()
	results := make(chan Result, 1)
	go func() { results <- w.client.Submit(ctx, signed, options) }()
	ticker := time.NewTicker(resendInterval)
	defer ticker.Stop()
	signContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var signedFillers <-chan []Transfer // It is nil unless a batch is being signed.
	for {
		select {
		case result := <-results:
			return result
		case <-ticker.C:
			fillers = append(fillers, w.submitPreceding(&signed, true)...)
			if signedFillers == nil {
				signedFillers = w.startSigningFillers(signContext, &signed)
			}
		case batch := <-signedFillers:
			signedFillers = nil
			fillers = append(fillers, w.startTransfers(w.nonces.reserveFillers(batch), true)...)
		}
	}
}

// startSigningFillers signs the fillers of takeUnsignedNonces on another goroutine, because the signer can block.
// The channel receives those signed before the first error or the end of ctx. It is nil if signed needs no such filler.
func (w *Wallet) startSigningFillers(ctx context.Context, signed *Transfer) <-chan []Transfer {
	fillers := w.nonces.takeUnsignedNonces(signed)
	if len(fillers) == 0 {
		return nil
	}
	signedFillers := make(chan []Transfer, 1)
	go func() {
		signedCount := 0
		for ; signedCount < len(fillers) && ctx.Err() == nil; signedCount++ {
			if _, err := fillers[signedCount].SignWith(w.client.network.ChainID, w.signer); err != nil {
				break
			}
		}
		w.nonces.releaseUnsignedNonces(fillers)
		signedFillers <- fillers[:signedCount]
	}()
	return signedFillers
}

// submitPreceding submits the unresolved transfers and the gap fillers that signed waits for, and returns the latter.
// isInFlight tells that signed is already submitted.
func (w *Wallet) submitPreceding(signed *Transfer, isInFlight bool) (startedFillers []*submission) {
	preceding, fillers := w.nonces.takePreceding(signed)
	for _, filler := range fillers {
		if _, err := filler.SignWith(w.client.network.ChainID, w.signer); err != nil {
			w.nonces.cancelReservation(&filler) // The next call tries again.
		} else {
			preceding = append(preceding, filler)
		}
	}
	return w.startTransfers(preceding, isInFlight)
}

// startTransfers submits preceding in nonce order without waiting for results, and returns the submissions of its fillers.
func (w *Wallet) startTransfers(preceding []Transfer, isInFlight bool) (startedFillers []*submission) {
	slices.SortFunc(preceding, func(a, b Transfer) int { return cmp.Compare(a.Nonce, b.Nonce) })
	for _, earlier := range preceding {
		if w.ownership != nil {
			w.ownership.recordTransfer(earlier)
		}
		prepared := w.client.prepareSubmission(earlier, SubmitOptions{}, w.recordResult)
		if prepared == nil {
			continue
		}
		if prepared.isFiller = earlier.Recipient == earlier.Sender && earlier.Amount == fillerAmount; prepared.isFiller {
			prepared.bypassesLimit = isInFlight
			startedFillers = append(startedFillers, prepared)
		}
		w.client.submitter.startSubmissions(prepared)
	}
	return startedFillers
}

func (w *Wallet) needsSynchronization() bool {
	return w.nonces.needsRead() || (w.ownership != nil && w.ownership.needsMarker())
}

func (w *Wallet) hasIdleTransfer() (found bool) {
	if w.ownership != nil {
		_, found = w.ownership.findIdleTransfer(w.minIdleTime)
	}
	return found
}

// synchronizeNonce reads the account's nonce if that is due. For an external signer it also submits a marker with options.
func (w *Wallet) synchronizeNonce(ctx context.Context, sender Address, options SubmitOptions) error {
	if ctx.Err() != nil || (!w.hasIdleTransfer() && !w.needsSynchronization()) {
		return context.Cause(ctx)
	}
	reads := w.nonceReads.DoChan("", func() (any, error) {
		if w.ownership != nil {
			w.resolveIdleTransfer()
		}
		if !w.needsSynchronization() {
			return nil, nil
		}
		if w.ownership != nil {
			return nil, w.submitMarker(sender, options)
		}
		// The query outlives ctx, because other payments may wait for it.
		reportedNonce, err := w.readNonce(w.client.lifetime, sender)
		if err == nil {
			w.nonces.setReportedNonce(reportedNonce)
		}
		return nil, err
	})
	select {
	case read := <-reads:
		return read.Err
	case <-ctx.Done():
		return fmt.Errorf("read the nonce of %s: %w", sender, context.Cause(ctx))
	}
}

// readNonce compensates for the deterministic signatures of an external signer: one current node then outweighs many that lag.
func (w *Wallet) readNonce(ctx context.Context, sender Address) (nonce uint64, err error) {
	var minHeight Height
	if w.key == nil && len(w.client.nodes.nodes) > 1 {
		if minHeight, err = w.client.GetFinalHeight(ctx, DefaultThreshold); err != nil {
			return 0, err
		}
	}
	return w.client.readNonce(ctx, sender, minHeight)
}
