package client

import (
	"maps"
	"slices"
	"sync"
)

const (
	// fillerAmount is not 0, because pools and blocks take only 16 such transfers of a sender.
	fillerAmount    = 1
	maxSkippedCount = 256
	// unsignedBatchSize limits the fillers of takeUnsignedNonces, which are signed serially before any is submitted.
	unsignedBatchSize = 4
)

// buildFiller returns an unsigned transfer that consumes nonce and changes no balance.
func buildFiller(sender Address, nonce uint64) Transfer {
	return Transfer{Sender: sender, Recipient: sender, Amount: fillerAmount, Nonce: nonce}
}

// nonceAllocator holds the nonces of one Wallet. It is safe for concurrent use.
type nonceAllocator struct {
	mutex sync.Mutex
	// isSynchronized is cleared when the nonce must be read from the network.
	isSynchronized bool
	// reportedNonce is the last nonce that was read. provedNonce follows the highest nonce that is proved to be consumed.
	reportedNonce, provedNonce uint64
	// A payment takes the first nonce that it can reserve, of freeNonces, which ascend, and then from nextNonce on.
	freeNonces []uint64
	nextNonce  uint64
	// reserved holds the nonces of the signed transfers that are neither final nor refused.
	reserved map[uint64]*reservation
	// released holds, by nonce, the payments that lost their reservation. Their callers may still retry them.
	// The value is false if every submission of the payment was refused.
	released map[uint64]map[paymentFields]bool
	// skipped holds the free nonces that a payment did not take, because it would have had the id of a released one.
	// skipNoncesAtLimit adds others, which get a filler only while they are not reserved.
	skipped map[uint64]bool
	// unsignedNonces holds the nonces of failed signatures, which no caller can resend, until a payment takes them.
	// The value is false while a filler for the nonce is being signed.
	unsignedNonces map[uint64]bool
	// unresolved are the transfers whose last result was unknown and that are not being resent.
	unresolved []Transfer
}

// paymentFields determine the id of a transfer with a given sender and nonce.
type paymentFields struct {
	recipient Address
	amount    uint64
}

func getPaymentFields(signed *Transfer) paymentFields {
	return paymentFields{signed.Recipient, signed.Amount}
}

// reservation is the claim of one transfer on a nonce.
type reservation struct {
	paymentFields
	// isNew is set from assignNonce until the first submission.
	isNew bool
	// mayBeAccepted is set unless every other submission of the transfer is known to be refused. No later refusal frees the nonce.
	mayBeAccepted bool
}

func newNonceAllocator() *nonceAllocator {
	return &nonceAllocator{
		reserved: map[uint64]*reservation{}, released: map[uint64]map[paymentFields]bool{}, skipped: map[uint64]bool{}, unsignedNonces: map[uint64]bool{},
	}
}

func (a *nonceAllocator) needsRead() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return !a.isSynchronized
}

// setReportedNonce continues from reportedNonce, upward or downward. Transfers that were signed above it keep their nonces.
func (a *nonceAllocator) setReportedNonce(reportedNonce uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isSynchronized, a.reportedNonce = true, reportedNonce
	a.nextNonce, a.freeNonces = max(reportedNonce, a.provedNonce), nil
	for nonce, holder := range a.reserved {
		if nonce < a.nextNonce {
			a.recordRelease(nonce, holder.paymentFields, true)
			delete(a.reserved, nonce)
		}
	}
	maps.DeleteFunc(a.released, func(nonce uint64, _ map[paymentFields]bool) bool { return nonce < a.provedNonce })
	maps.DeleteFunc(a.skipped, func(nonce uint64, _ bool) bool { return nonce < a.nextNonce })
	a.unresolved = slices.DeleteFunc(a.unresolved, func(earlier Transfer) bool { return earlier.Nonce < a.nextNonce })
}

// recordRelease requires the mutex.
func (a *nonceAllocator) recordRelease(nonce uint64, fields paymentFields, mayBeAccepted bool) {
	if a.released[nonce] == nil {
		a.released[nonce] = map[paymentFields]bool{}
	}
	a.released[nonce][fields] = mayBeAccepted
}

// assignNonce reserves the lowest free nonce at which unsigned has an id that no earlier payment had.
func (a *nonceAllocator) assignNonce(unsigned *Transfer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	fields := getPaymentFields(unsigned)
	a.nextNonce = max(a.nextNonce, a.provedNonce)
	for {
		if len(a.freeNonces) > 0 {
			unsigned.Nonce, a.freeNonces = a.freeNonces[0], a.freeNonces[1:]
		} else {
			unsigned.Nonce = a.nextNonce
			a.nextNonce++
		}
		_, isReleased := a.released[unsigned.Nonce][fields]
		switch nonce := unsigned.Nonce; {
		case nonce < a.provedNonce || a.reserved[nonce] != nil:
		case isReleased:
			a.skipped[nonce] = true
		default:
			a.reserved[nonce] = &reservation{paymentFields: fields, isNew: true}
			delete(a.unsignedNonces, nonce)
			return
		}
	}
}

// beginSubmission reserves the nonce of signed, which may have been refused or come
// from an earlier process.
func (a *nonceAllocator) beginSubmission(signed *Transfer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.unresolved = slices.DeleteFunc(a.unresolved, func(earlier Transfer) bool { return earlier == *signed })
	if holder := a.findHolder(signed); holder != nil {
		holder.mayBeAccepted, holder.isNew = !holder.isNew, false
		return
	}
	fields := getPaymentFields(signed)
	if a.reserved[signed.Nonce] != nil {
		a.recordRelease(signed.Nonce, fields, true)
		return
	}
	mayBeAccepted, isReleased := a.released[signed.Nonce][fields]
	if !isReleased {
		// Its earlier results are not known. A transfer that honest nodes always refuse must not keep the nonce.
		mayBeAccepted = ValidateAddress(signed.Recipient) == nil
	}
	a.reserved[signed.Nonce] = &reservation{paymentFields: fields, mayBeAccepted: mayBeAccepted}
}

// findHolder returns the reservation of signed, or nil. It requires the mutex.
func (a *nonceAllocator) findHolder(signed *Transfer) *reservation {
	if holder := a.reserved[signed.Nonce]; holder != nil && holder.paymentFields == getPaymentFields(signed) {
		return holder
	}
	return nil
}

// takePreceding removes and returns the unresolved transfers that signed waits for.
// It also reserves each skipped nonce below that of signed for an unsigned filler.
func (a *nonceAllocator) takePreceding(signed *Transfer) (preceding, fillers []Transfer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.unresolved = slices.DeleteFunc(a.unresolved, func(earlier Transfer) bool {
		if earlier.Nonce < signed.Nonce {
			preceding = append(preceding, earlier)
		}
		return earlier.Nonce < signed.Nonce
	})
	for nonce := range a.skipped {
		if nonce < a.provedNonce {
			delete(a.skipped, nonce)
		} else if nonce < signed.Nonce && a.reserved[nonce] == nil {
			filler := buildFiller(signed.Sender, nonce)
			a.reserved[nonce], fillers = &reservation{paymentFields: getPaymentFields(&filler)}, append(fillers, filler)
		}
	}
	return preceding, fillers
}

// takeUnsignedNonces claims the lowest unsignedBatchSize of the unsignedNonces that signed waits for, and returns their unsigned fillers.
// It reserves no nonce, so a payment can take one while the signer blocks. The caller must call releaseUnsignedNonces.
func (a *nonceAllocator) takeUnsignedNonces(signed *Transfer) (fillers []Transfer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, nonce := range slices.Sorted(maps.Keys(a.unsignedNonces)) {
		if nonce < max(a.provedNonce, a.reportedNonce) {
			delete(a.unsignedNonces, nonce)
		} else if nonce < signed.Nonce && a.unsignedNonces[nonce] && a.reserved[nonce] == nil && len(fillers) < unsignedBatchSize {
			a.unsignedNonces[nonce], fillers = false, append(fillers, buildFiller(signed.Sender, nonce))
		}
	}
	return fillers
}

// releaseUnsignedNonces ends the claims of takeUnsignedNonces on the nonces of fillers.
func (a *nonceAllocator) releaseUnsignedNonces(fillers []Transfer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, filler := range fillers {
		if _, isUnsigned := a.unsignedNonces[filler.Nonce]; isUnsigned {
			a.unsignedNonces[filler.Nonce] = true
		}
	}
}

// reserveFillers reserves the nonces of fillers that are still free and in unsignedNonces, and returns those fillers.
func (a *nonceAllocator) reserveFillers(fillers []Transfer) (reservedFillers []Transfer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, filler := range fillers {
		_, isUnsigned := a.unsignedNonces[filler.Nonce]
		if isUnsigned && a.reserved[filler.Nonce] == nil && filler.Nonce >= max(a.provedNonce, a.reportedNonce) {
			a.reserved[filler.Nonce] = &reservation{paymentFields: getPaymentFields(&filler)}
			reservedFillers = append(reservedFillers, filler)
		}
	}
	return reservedFillers
}

// skipNoncesAtLimit returns the highest skipped nonce if maxSkippedCount or more precede the first nonce that no transfer had.
// It then marks every lower nonce as skipped, because no new payment can take one that is or becomes free.
func (a *nonceAllocator) skipNoncesAtLimit() (highestNonce uint64, isAtLimit bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(a.skipped, func(nonce uint64, _ bool) bool { return nonce < a.provedNonce })
	if len(a.skipped) < maxSkippedCount {
		return 0, false
	}
	firstNonce, skippedCount := max(a.reportedNonce, a.provedNonce), 0
	for nonce := firstNonce; a.skipped[nonce] || a.reserved[nonce] != nil || a.released[nonce] != nil; nonce++ {
		if a.skipped[nonce] {
			highestNonce, skippedCount = nonce, skippedCount+1
		}
	}
	if skippedCount < maxSkippedCount {
		return 0, false
	}
	for nonce := firstNonce; nonce < highestNonce; nonce++ {
		a.skipped[nonce] = true
	}
	return highestNonce, true
}

// hasUnsubmittedTransfer reports whether a transfer with firstNonce or a higher one is signed, but was not passed to the wallet.
func (a *nonceAllocator) hasUnsubmittedTransfer(firstNonce uint64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for nonce, holder := range a.reserved {
		if holder.isNew && nonce >= firstNonce {
			return true
		}
	}
	return false
}

// cancelReservation frees the nonce of a transfer that the signer failed to sign.
func (a *nonceAllocator) cancelReservation(unsigned *Transfer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.findHolder(unsigned) != nil {
		a.freeNonce(unsigned.Nonce)
		a.unsignedNonces[unsigned.Nonce] = true
	}
}

// freeNonce requires the mutex.
func (a *nonceAllocator) freeNonce(nonce uint64) {
	delete(a.reserved, nonce)
	if index, found := slices.BinarySearch(a.freeNonces, nonce); !found && nonce >= a.reportedNonce && nonce < a.nextNonce {
		a.freeNonces = slices.Insert(a.freeNonces, index, nonce)
	}
}

// recordResult updates the nonces. It changes the refusal of a transfer that may have been accepted to unknown.
func (a *nonceAllocator) recordResult(result *Result) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	signed := &result.Transfer
	isStale := result.ConflictID != Hash{}
	isTooLow := isStale || result.Reason == ReasonNoncePruned
	mayBeTooHigh := result.Status != StatusFinal && a.provedNonce < a.reportedNonce
	if isTooLow || mayBeTooHigh {
		a.isSynchronized = false
	}
	switch holder := a.findHolder(signed); {
	case result.Status == StatusFinal || isStale:
		a.provedNonce = max(a.provedNonce, signed.Nonce+1)
		delete(a.reserved, signed.Nonce)
		delete(a.released, signed.Nonce)
	case holder == nil:
		result.MarkPossiblyAccepted() // The nonce is consumed, or belongs to another payment.
	case result.Status == StatusRefused && !holder.mayBeAccepted:
		a.recordRelease(signed.Nonce, holder.paymentFields, false)
		a.freeNonce(signed.Nonce)
	default:
		result.MarkPossiblyAccepted()
		holder.mayBeAccepted = true
		a.unresolved = append(a.unresolved, *signed)
	}
}
