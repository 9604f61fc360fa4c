package client

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

// ownership is the state of the nonce of a final transfer.
type ownership int

const (
	ownershipProved ownership = iota
	// ownershipPending means that a lower nonce has no result yet.
	ownershipPending
	// ownershipLost means that another program consumed a nonce after the wallet's marker.
	ownershipLost
	// ownershipPruned means that the nodes have pruned the block that shows which transfer consumed a lower nonce.
	ownershipPruned
)

// nonceRun is a range of consecutive nonces that a wallet's transfers consumed. A marker consumed first.
type nonceRun struct{ first, last uint64 }

// ownershipTracker attributes the final transfers of an external signer, whose equal payments are the same bytes.
// A wallet owns a nonce if its transfers consumed every nonce from one of its markers to that one. Only one wallet
// has the id of a marker, so no two own the same nonce. It is safe for concurrent use.
type ownershipTracker struct {
	chainID Hash

	mutex sync.Mutex
	// runs is in ascending order.
	runs []nonceRun
	// hasOpenRun is set while new payments can extend the last run.
	hasOpenRun bool
	// signed holds the wallet's latest transfer for each nonce without an element of isFinal and outside the runs.
	signed map[uint64]Transfer
	// replacedIDs holds the ids of the earlier transfers for the nonces of signed.
	replacedIDs map[uint64][]Hash
	// isFinal holds the consumed nonces outside the runs. It is false if another transfer consumed the nonce.
	isFinal map[uint64]bool
	// pruningTimes holds the time of the last ReasonNoncePruned for elements of signed. An archive may still have their results.
	pruningTimes map[uint64]time.Time
	// foreignMarkerNonce is the lowest nonce below the runs that a stored payment lost to a marker, or math.MaxUint64.
	foreignMarkerNonce uint64
	// activityTime is when the wallet last tried to extend the last run, or had no need to.
	activityTime time.Time
	// changed is closed and replaced when a run grows or ends.
	changed chan struct{}
}

func newOwnershipTracker(chainID Hash) *ownershipTracker {
	return &ownershipTracker{chainID: chainID, signed: map[uint64]Transfer{}, replacedIDs: map[uint64][]Hash{}, isFinal: map[uint64]bool{},
		pruningTimes: map[uint64]time.Time{}, foreignMarkerNonce: math.MaxUint64, changed: make(chan struct{})}
}

func (o *ownershipTracker) needsMarker() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return !o.hasOpenRun
}

func (o *ownershipTracker) closeRun() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.hasOpenRun = false
}

// openRun records the nonce of a final marker, which is above those of the earlier markers.
func (o *ownershipTracker) openRun(markerNonce uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.hasOpenRun = true
	if run := o.findRun(markerNonce); run == nil || run.last < markerNonce {
		delete(o.isFinal, markerNonce)
		o.runs = append(o.runs, nonceRun{markerNonce, markerNonce})
		o.extendRun(&o.runs[len(o.runs)-1])
	}
}

// findRun returns the last run that starts at or below nonce, or nil. It requires the mutex.
func (o *ownershipTracker) findRun(nonce uint64) *nonceRun {
	for index, run := range slices.Backward(o.runs) {
		if run.first <= nonce {
			return &o.runs[index]
		}
	}
	return nil
}

// extendRun requires the mutex.
func (o *ownershipTracker) extendRun(run *nonceRun) {
	for o.isFinal[run.last+1] {
		run.last++
		delete(o.isFinal, run.last)
	}
	o.notifyWaiters()
}

// notifyWaiters requires the mutex.
func (o *ownershipTracker) notifyWaiters() {
	close(o.changed)
	o.changed = make(chan struct{})
}

// recordTransfer records a transfer that holds the reservation of its nonce.
func (o *ownershipTracker) recordTransfer(signed Transfer) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isConsumed(signed.Nonce) {
		if earlier, found := o.signed[signed.Nonce]; found && earlier != signed {
			o.replacedIDs[signed.Nonce] = append(o.replacedIDs[signed.Nonce], earlier.ComputeID(o.chainID))
		}
		o.signed[signed.Nonce] = signed
	}
	if o.isInOpenRun(signed.Nonce) && signed.Nonce == o.findRun(signed.Nonce).last+1 {
		o.activityTime = time.Now()
	}
}

// isInOpenRun reports whether the open run can grow to nonce. It requires the mutex.
func (o *ownershipTracker) isInOpenRun(nonce uint64) bool {
	return o.hasOpenRun && nonce > o.runs[len(o.runs)-1].last
}

// findIdleTransfer returns the transfer without a result that the open run waits for, if there was no activity for minIdleTime.
func (o *ownershipTracker) findIdleTransfer(minIdleTime time.Duration) (signed Transfer, found bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.hasOpenRun && time.Since(o.activityTime) >= minIdleTime {
		signed, found = o.signed[o.runs[len(o.runs)-1].last+1]
	}
	return signed, found
}

func (o *ownershipTracker) recordActivity() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.activityTime = time.Now()
}

// recordResent is recordTransfer for a transfer from the caller, which a later one may have replaced.
func (o *ownershipTracker) recordResent(signed Transfer) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if _, isOpen := o.signed[signed.Nonce]; !isOpen && !o.isConsumed(signed.Nonce) {
		o.signed[signed.Nonce] = signed
	}
}

// isConsumed requires the mutex.
func (o *ownershipTracker) isConsumed(nonce uint64) bool {
	_, hasResult := o.isFinal[nonce]
	run := o.findRun(nonce)
	return hasResult || (run != nil && nonce <= run.last)
}

// recordResult takes the result of an id, before VerifyOrigin.
func (o *ownershipTracker) recordResult(result *Result) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	nonce, isFinal := result.Transfer.Nonce, result.Status == StatusFinal
	isFinal = isFinal || (result.Reason == ReasonStaleNonce && slices.Contains(o.replacedIDs[nonce], result.ConflictID))
	if o.isInOpenRun(nonce) {
		o.activityTime = time.Now()
	}
	if o.findRun(nonce) == nil {
		if result.isConflictMarker && !isMarker(&result.Transfer) {
			o.foreignMarkerNonce = min(o.foreignMarkerNonce, nonce)
		}
		o.notifyWaiters()
	}
	if result.Reason == ReasonNoncePruned && o.signed[nonce] == result.Transfer {
		o.pruningTimes[nonce], o.hasOpenRun = time.Now(), o.hasOpenRun && !o.isInOpenRun(nonce)
		o.notifyWaiters()
	}
	// A transfer that a later one replaced loses its nonce to that one, which does not end the run.
	if !isFinal && (result.ConflictID == Hash{} || o.signed[nonce] != result.Transfer) {
		return
	}
	delete(o.signed, nonce)
	delete(o.replacedIDs, nonce)
	delete(o.pruningTimes, nonce)
	run := o.findRun(nonce)
	if run == nil || run.last < nonce {
		o.isFinal[nonce] = isFinal
	}
	if run != nil && run.last+1 == nonce {
		o.extendRun(run)
	}
}

// getOwnership returns the state of the nonce of a final transfer, and a channel that is closed when it may have changed.
// A nonce below the first marker is that of an earlier process, whose transfer stands for its id
// unless a lower one has lost its nonce to the marker of another wallet.
// A ReasonNoncePruned from before startTime does not count.
func (o *ownershipTracker) getOwnership(nonce uint64, startTime time.Time) (ownership, <-chan struct{}) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	run := o.findRun(nonce)
	if run == nil && nonce > o.foreignMarkerNonce {
		return ownershipLost, nil
	}
	if run == nil && len(o.listStoredBelow(nonce, 1)) > 0 {
		return ownershipPending, o.changed
	}
	if run == nil || nonce <= run.last {
		return ownershipProved, nil
	}
	if o.pruningTimes[run.last+1].After(startTime) {
		return ownershipPruned, nil
	}
	if _, isOpen := o.signed[run.last+1]; isOpen {
		return ownershipPending, o.changed
	}
	if run == &o.runs[len(o.runs)-1] {
		o.hasOpenRun = false
	}
	return ownershipLost, nil
}

// listUndecided returns the transfers without a result that the ownership of nonce waits for, in ascending order of nonce.
func (o *ownershipTracker) listUndecided(nonce uint64) (undecided []Transfer) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.findRun(nonce) == nil {
		return o.listStoredBelow(nonce, len(o.signed))
	}
	for next := o.findRun(nonce).last + 1; next < nonce; next++ {
		if signed, isOpen := o.signed[next]; isOpen {
			undecided = append(undecided, signed)
		} else if !o.isFinal[next] {
			break
		}
	}
	return undecided
}

// listStoredBelow returns any maxCount transfers below nonce that have no result and are not pruned, in ascending order.
// It requires the mutex.
func (o *ownershipTracker) listStoredBelow(nonce uint64, maxCount int) (stored []Transfer) {
	for lower, signed := range o.signed {
		if _, isPruned := o.pruningTimes[lower]; lower < nonce && !isPruned {
			if stored = append(stored, signed); len(stored) == maxCount {
				break
			}
		}
	}
	slices.SortFunc(stored, func(a, b Transfer) int { return cmp.Compare(a.Nonce, b.Nonce) })
	return stored
}
