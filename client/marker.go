package client

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"
)

const (
	// markerAmountBits is the number of random bits in the amount of a marker.
	markerAmountBits = 48
	// defaultMinIdleTime is far below the retention of a node.
	defaultMinIdleTime = 5 * time.Second
)

// buildMarker returns an unsigned transfer with a unique id, which changes no balance whatever its outcome is.
func buildMarker(sender Address) Transfer {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return Transfer{Sender: sender, Recipient: sender, Amount: 1 + binary.BigEndian.Uint64(random[:])>>(64-markerAmountBits)}
}

func isMarker(signed *Transfer) bool {
	return signed.Recipient == signed.Sender && signed.Amount > fillerAmount
}

// submitMarker reads the nonce and consumes it with a marker. It repeats that while other transfers have the nonce.
func (w *Wallet) submitMarker(sender Address, options SubmitOptions) error {
	// Other payments may wait for the marker, so a short timeout of options does not apply.
	options = SubmitOptions{Timeout: max(options.Timeout, DefaultTimeout), MaxRefusals: max(options.MaxRefusals, 0)}
	ctx, cancel := context.WithTimeout(w.client.lifetime, options.Timeout)
	defer cancel()
	w.ownership.closeRun()
	for {
		reportedNonce, err := w.readNonce(ctx, sender)
		if err != nil {
			return err
		}
		w.nonces.setReportedNonce(reportedNonce)
		marker := buildMarker(sender)
		if err := w.signWithNextNonce(&marker); err != nil {
			return err
		}
		w.nonces.beginSubmission(&marker)
		result := w.waitForResult(ctx, marker, options)
		w.recordResult(result)
		if result.Status == StatusFinal {
			w.ownership.openRun(marker.Nonce)
			return nil
		}
		if result.Reason != ReasonStaleNonce {
			return fmt.Errorf("the marker transfer %s with nonce %d, which precedes the payments of an external signer, has status %s and reason %s",
				result.ID, marker.Nonce, result.Status, result.Reason)
		}
	}
}

// resolveIdleTransfer ends the open run if the nonce that it waits for is consumed, but the nodes no longer show by which
// transfer. No later payment of that run could be attributed. It sends nothing: the caller may not have stored the transfer yet.
func (w *Wallet) resolveIdleTransfer() {
	idle, found := w.ownership.findIdleTransfer(w.minIdleTime)
	if !found {
		return
	}
	defer w.ownership.recordActivity()
	if w.lookUpResult(idle) {
		return
	}
	ctx, cancel := context.WithTimeout(w.client.lifetime, 2*w.client.stragglerTimeout)
	defer cancel()
	nextNonce, err := w.client.GetNonce(ctx, idle.Sender)
	// A marker would wait for a transfer that the caller still holds. The second look-up covers a transfer that just became final.
	if err == nil && nextNonce > idle.Nonce && !w.nonces.hasUnsubmittedTransfer(nextNonce) && !w.lookUpResult(idle) {
		w.ownership.closeRun()
	}
}

// lookUpResult records the result of signed, if a node proves that it is final.
func (w *Wallet) lookUpResult(signed Transfer) (isFinal bool) {
	ctx, cancel := context.WithTimeout(w.client.lifetime, w.client.stragglerTimeout)
	defer cancel()
	result, err := w.client.LookupTransfer(ctx, signed.ComputeID(w.client.network.ChainID), DefaultThreshold)
	if err != nil || result.Status != StatusFinal {
		return false
	}
	result.Transfer = signed
	w.ownership.recordResult(&result)
	return true
}

// verifyOwnership changes a final result to unknown unless the wallet owns its nonce.
func (w *Wallet) verifyOwnership(ctx context.Context, result Result) Result {
	if result.Status != StatusFinal {
		return result
	}
	startTime, ticker := time.Now(), time.NewTicker(resendInterval)
	defer ticker.Stop()
	for {
		state, changed := w.ownership.getOwnership(result.Transfer.Nonce, startTime)
		if state == ownershipProved {
			return result
		}
		if state != ownershipPending {
			cause := "another program used the key just before"
			if state == ownershipPruned {
				cause = "the nodes have pruned a lower nonce, which another program may have used"
			}
			replaced := buildUndecidedResult(result)
			replaced.ConflictID = result.ID
			replaced.Err = fmt.Errorf("a transfer with this id is %s at height %d, but %s, "+
				"and an equal payment of it has the same signature", result.Outcome, result.Height, cause)
			return replaced
		}
		select {
		case <-changed:
		case <-ticker.C:
			// The caller may have submitted the lower nonces without the wallet, or given them up.
			w.undecidedQueries.DoChan("", func() (any, error) {
				for _, earlier := range w.client.SubmitMany(w.client.lifetime, w.ownership.listUndecided(result.Transfer.Nonce), SubmitOptions{}) {
					w.ownership.recordResult(&earlier)
				}
				return nil, nil
			})
		case <-ctx.Done():
			replaced := buildUndecidedResult(result)
			replaced.Reason = getPayloadFailureReason(context.Cause(ctx))
			replaced.Err = fmt.Errorf("a transfer with this id is %s at height %d, but a lower nonce has no result: %w", result.Outcome, result.Height, context.Cause(ctx))
			return replaced
		}
	}
}
