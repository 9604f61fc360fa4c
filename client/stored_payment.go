package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// ErrOtherPayment is wrapped by the error for a store that holds another payment, or one of another chain.
var ErrOtherPayment = errors.New("the store holds another payment")

// PaymentRecord is the one transfer of a payment that may execute.
type PaymentRecord struct {
	// ChainID is the chain for which Transfer was signed.
	ChainID Hash `json:"chain_id"`
	// Threshold is the lowest threshold at which a result of Transfer counts.
	Threshold Percent `json:"threshold_percent"`
	// Transfer is signed.
	Transfer Transfer `json:"transfer"`
}

// verifyTransfer detects a changed field. That gives another id, whose expiry says nothing about the transfer that was sent.
func (r *PaymentRecord) verifyTransfer(verifier chain.Verifier) error {
	check := (*transfer.Transfer)(&r.Transfer).GetSignatureCheck(r.Transfer.ComputeID(r.ChainID))
	if r.Transfer.validateFields() != nil || !verifier.VerifyAll([]chain.SignatureCheck{check}) {
		return errors.New("the stored transfer is damaged: its signature or a field is invalid")
	}
	return nil
}

// PaymentStore holds the record of one payment, in a file or a database row, for all processes that may make that payment.
// The zero record stands for an empty store. Keep the record for as long as a caller may repeat the payment.
type PaymentStore interface {
	// Load returns the record, which must be durable.
	Load(ctx context.Context) (PaymentRecord, error)
	// CompareAndSwap atomically stores next if the record equals expected. In either case, it returns
	// the record that the store then holds, which must be durable.
	CompareAndSwap(ctx context.Context, expected, next PaymentRecord) (PaymentRecord, error)
}

// SendStoredPayment makes payment at most once, however many calls and processes repeat it with one store.
//
// It resends the stored transfer. If there is none, or that one is proved to have expired, it signs a new one, and sends
// whichever transfer the store then holds. It sends one new transfer per call, so that StatusExpired reports a payment that was not made
// within its ExpiresIn. Repeat the call after an error and after every status but StatusFinal.
func (w *Wallet) SendStoredPayment(ctx context.Context, store PaymentStore, payment Payment, options SubmitOptions) (Result, error) {
	start := time.Now()
	threshold, err := resolveThreshold(options.Threshold)
	if err := cmp.Or(err, payment.Validate(Parameters(w.client.network.Parameters))); err != nil {
		return Result{}, err
	}
	stored, err := store.Load(ctx)
	if err != nil {
		return Result{}, err
	}
	for {
		if stored != (PaymentRecord{}) {
			if result, err := w.submitRecord(ctx, stored, payment, options.subtractTimeSince(start), false); err != nil || result.Status != StatusExpired {
				return result, err
			}
		}
		next := PaymentRecord{ChainID: w.client.network.ChainID, Threshold: max(threshold, stored.Threshold)}
		if next.Transfer, err = w.signPayment(ctx, payment, options.subtractTimeSince(start), start); err != nil {
			return Result{}, err
		}
		if stored, err = store.CompareAndSwap(ctx, stored, next); err != nil {
			return Result{}, err
		}
		// Another process may have sent a transfer that expired here, so its replacement needs the proof of that expiry.
		result, err := w.submitRecord(ctx, stored, payment, options.subtractTimeSince(start), stored == next)
		if err != nil || !errors.Is(result.Err, errExpiredUnsent) || !payment.waitsForCapacity(options) {
			return result, err
		}
	}
}

// submitRecord is SubmitRecord for a record of payment. isOwn tells that this call has signed it, and so that nobody has sent it before.
func (w *Wallet) submitRecord(ctx context.Context, record PaymentRecord, payment Payment, options SubmitOptions, isOwn bool) (Result, error) {
	sender, err := w.getAddress()
	if err != nil {
		return Result{}, err
	}
	stored, network := &record.Transfer, Network{ChainID: record.ChainID}
	if stored.Sender != sender || stored.Recipient != payment.Recipient || stored.Amount != payment.Amount || stored.Reference.String() != payment.Reference {
		return Result{}, fmt.Errorf("%w: it pays %d from %s to %s with the reference %q", ErrOtherPayment,
			stored.Amount, network.FormatAddress(stored.Sender), network.FormatAddress(stored.Recipient), stored.Reference)
	}
	if isOwn {
		options.Threshold = record.Threshold
		return w.Submit(ctx, *stored, options), nil
	}
	return w.client.SubmitRecord(ctx, record, options)
}

// SubmitRecord resends a stored transfer and waits for its result, at the record's threshold if that is higher. It needs no key.
// It reports a refusal as StatusUnknown, because the transfer may have been sent before.
func (c *Client) SubmitRecord(ctx context.Context, record PaymentRecord, options SubmitOptions) (Result, error) {
	if err := record.verifyTransfer(c.verifier); err != nil {
		return Result{}, err
	}
	stored := &record.Transfer
	if record.ChainID != c.network.ChainID {
		return Result{}, fmt.Errorf("%w: transfer %s is for chain %s. An export of that chain may include it, so resolve it there",
			ErrOtherPayment, stored.ComputeID(record.ChainID), record.ChainID)
	}
	options.Threshold = max(cmp.Or(options.Threshold, DefaultThreshold), record.Threshold)
	result := c.Submit(ctx, *stored, options)
	if result.Status == StatusRefused {
		result.Status = StatusUnknown
	}
	return result, nil
}
