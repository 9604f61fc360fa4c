package client

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/types"
)

// Payment is what a Wallet is to pay. Recipient and Amount are required.
type Payment struct {
	// Recipient is the receiving account. See Client.ResolveRecipient.
	Recipient Address
	// Amount is 1 to MaxAmount. The sender pays the fee in addition.
	Amount uint64
	// Reference is up to 32 bytes of UTF-8 text for the recipient. It is public.
	Reference string
	// ExpiresIn is the time until the transfer expires, from 1 s to the window. The default is half of the window.
	ExpiresIn time.Duration
	// ScheduledAt, if it is in the future, is the earliest block time of the transfer. The transfer then expires
	// one window later. Nodes do not store it until then, so it must be submitted during its window.
	ScheduledAt time.Time
}

// Validate returns an error unless a network with parameters accepts the payment.
func (p *Payment) Validate(parameters Parameters) error {
	_, referenceErr := types.NewReference(p.Reference)
	switch window := parameters.GetExpiryWindow(); {
	case p.Amount == 0 || p.Amount > MaxAmount:
		return fmt.Errorf("amount is %d, expected 1 to %d", p.Amount, uint64(MaxAmount))
	case p.ExpiresIn != 0 && !p.ScheduledAt.IsZero():
		return errors.New("a scheduled payment expires at the end of its window, so it cannot have another expiry")
	case p.ExpiresIn != 0 && (p.ExpiresIn < time.Second || p.ExpiresIn > window):
		return fmt.Errorf("the time until the expiry is %s, expected 1s to %s; a later expiry delays the payment, so schedule it instead", p.ExpiresIn, window)
	default:
		return cmp.Or(referenceErr, validateRecipient(p.Recipient))
	}
}

// computeExpiry returns the ExpiresAt of the payment. Unless the payment is scheduled, the certified time is within its window.
func (p *Payment) computeExpiry(reading clockReading, window time.Duration) uint64 {
	roundUp := func(instant time.Time) uint64 { return uint64(instant.Add(time.Second - 1).Unix()) }
	// The estimate follows the local clock, which may be ahead of the chain.
	if p.ScheduledAt.After(reading.certified.ToTime()) {
		return roundUp(p.ScheduledAt.Add(window))
	}
	return min(roundUp(reading.estimatePresent().Add(cmp.Or(p.ExpiresIn, window/2))), reading.certified.Add(window).ToSeconds())
}

// Wallet signs the payments of one key. It is safe for concurrent use, and has no state: any number of wallets
// and processes can share a key. Each signed transfer is a payment of its own, and none waits for another.
type Wallet struct {
	client *Client
	signer crypto.Signer
	// getAddress calls the signer once.
	getAddress func() (Address, error)
}

// NewWallet returns the wallet of signer, which is a *Key, an ed25519.PrivateKey or any
// other Ed25519 signer that is safe for concurrent use, such as a hardware module.
func (c *Client) NewWallet(signer crypto.Signer) *Wallet {
	if private, isPrivateKey := signer.(ed25519.PrivateKey); isPrivateKey && len(private) == ed25519.PrivateKeySize {
		signer = DeriveKey([ed25519.SeedSize]byte(private)) // Formatting the slice would print the seed.
	}
	return &Wallet{client: c, signer: signer, getAddress: sync.OnceValues(func() (Address, error) { return GetSignerAddress(signer) })}
}

// Sign is SignPayment for a payment without options.
func (w *Wallet) Sign(ctx context.Context, recipient Address, amount uint64) (Transfer, error) {
	return w.SignPayment(ctx, Payment{Recipient: recipient, Amount: amount})
}

// Send is SendPayment for a payment without options.
func (w *Wallet) Send(ctx context.Context, recipient Address, amount uint64, options SubmitOptions) (Result, error) {
	return w.SendPayment(ctx, Payment{Recipient: recipient, Amount: amount}, options)
}

// SignPayment returns a new transfer. It waits up to DefaultTimeout for a recent block time, and reads no account.
// A transfer that is never submitted has no effect.
func (w *Wallet) SignPayment(ctx context.Context, payment Payment) (Transfer, error) {
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	return w.signPayment(ctx, payment, SubmitOptions{}, time.Time{})
}

// SendPayment signs a new transfer, and resends it until it is final or expired, within options.Timeout. An error means
// that nothing was sent. Another call is another payment, so pass the Transfer of a result that is not terminal to Submit.
// In an overload it first waits unsigned, as in WaitForCapacity, unless ExpiresIn, ScheduledAt or MaxRefusals is set.
// Such a payment is signed again if its transfer expires before any node has had space for it.
// A caller that must survive a crash uses SendStoredPayment.
func (w *Wallet) SendPayment(ctx context.Context, payment Payment, options SubmitOptions) (Result, error) {
	for start := time.Now(); ; {
		signed, err := w.signPayment(ctx, payment, options.subtractTimeSince(start), start)
		if err != nil {
			return Result{}, err
		}
		if result := w.Submit(ctx, signed, options.subtractTimeSince(start)); !errors.Is(result.Err, errExpiredUnsent) || !payment.waitsForCapacity(options) {
			return result, nil
		}
	}
}

// Submit is Client.Submit.
func (w *Wallet) Submit(ctx context.Context, signed Transfer, options SubmitOptions) Result {
	return w.client.Submit(ctx, signed, options)
}

// subtractTimeSince returns the options for the next step of an operation that began at start.
func (o SubmitOptions) subtractTimeSince(start time.Time) SubmitOptions {
	if o.Timeout > 0 {
		o.Timeout = getTimerDelay(start.Add(o.Timeout))
	}
	return o
}

// signPayment waits for the client's capacity unless calledAt, the start of a payment that is submitted at once, is zero.
func (w *Wallet) signPayment(ctx context.Context, payment Payment, options SubmitOptions, calledAt time.Time) (Transfer, error) {
	network, start := w.client.network, time.Now()
	sender, err := w.getAddress()
	if err := cmp.Or(err, payment.Validate(Parameters(network.Parameters))); err != nil {
		return Transfer{}, err
	}
	reading, err := w.client.readChainClock(ctx, options)
	if err == nil && options.Threshold <= MaxThreshold {
		err = w.client.checkThreshold(ctx, options.Threshold)
	}
	// Grants would expire during those queries, so the wait follows them.
	if err == nil && !calledAt.IsZero() {
		if err = w.waitUntilSignable(ctx, payment, options.subtractTimeSince(start), calledAt); err == nil {
			reading, err = w.client.readChainClock(ctx, options.subtractTimeSince(start))
		}
	}
	if err != nil {
		return Transfer{}, err
	}
	var paymentID [8]byte
	_, _ = rand.Read(paymentID[:])                        // It never fails.
	reference, _ := types.NewReference(payment.Reference) // Validate has checked it.
	signed := Transfer{
		Sender: sender, Recipient: payment.Recipient, Amount: payment.Amount, Reference: reference, MaxFee: w.client.getLatestNetwork().Parameters.TransferFee,
		PaymentID: binary.BigEndian.Uint64(paymentID[:]), ExpiresAt: payment.computeExpiry(reading, w.client.chainClock.window),
	}
	if err = signed.validateFields(); err == nil {
		_, err = signed.SignWith(network.ChainID, w.signer)
	}
	if err != nil {
		return Transfer{}, err
	}
	return signed, nil
}
