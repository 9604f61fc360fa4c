package mempool

import (
	"cmp"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// admissionChunkSize bounds one signature batch and one critical section of an admission.
const admissionChunkSize = 256

// Verdict is the result of offering one transfer to the pool.
type Verdict uint8

const (
	verdictUndecided Verdict = iota
	// VerdictQueued means that the pool holds the transfer, from this call or an earlier one.
	VerdictQueued
	// VerdictConsumed means that the ledger consumed the nonce, with this transfer or another one.
	VerdictConsumed
	// VerdictRefused means that the pool does not hold the transfer.
	VerdictRefused
	// VerdictUnknown is VerdictRefused for a transfer that may be or become final:
	// the pool held it before, or the ledger is damaged.
	VerdictUnknown
)

// Decision is the response for one transfer.
type Decision struct {
	ID      chain.Hash
	Verdict Verdict
	// IsFirstSubmission is set at the first call of OnQueued for a queued transfer. A peer may have forwarded it before.
	IsFirstSubmission bool
	// IsAnnounced is set if BeforeInsertion has received ID.
	IsAnnounced bool
	// Reason is set in a refusal.
	Reason api.Reason
	// Account is the sender's state that the verdict is based on.
	Account ledger.AccountState
	// hasInvalidSignature is set if a check failed after the refusal for another Reason.
	hasInvalidSignature bool
}

// Submission is a batch of transfers from one connection.
type Submission struct {
	Transfers    []transfer.Transfer
	ConnectionID uint64
	// RefusalReason, if set, refuses every transfer that would be a new entry.
	RefusalReason api.Reason
	// isForwarded is set for the batch of a peer, which repeats each transfer for as long as it holds it.
	isForwarded bool
	// BeforeInsertion, if set, receives the ids of verified transfers before the pool can forward them, without the pool's lock.
	// It receives one id per sender and nonce in a call. The pool may still refuse them.
	BeforeInsertion func(ids []chain.Hash)
	// OnQueued, if set, is called once for each transfer with VerdictQueued. It runs
	// under the pool's lock, so it precedes the transfer's Removal.
	OnQueued func(index int, id chain.Hash)
}

// Admit checks the transfers, queues those that pass and returns one decision
// for each. Every check that can refuse a transfer runs before its signature
// check. It is safe for concurrent use.
func (p *Pool) Admit(submission Submission) []Decision {
	return p.admitSubmission(&submission, p.config.Budget.Run)
}

func (p *Pool) admitSubmission(submission *Submission, runCharged func(connectionID uint64, itemCount int, work func()) bool) []Decision {
	decisions := make([]Decision, len(submission.Transfers))
	for offers := range slices.Chunk(orderOffers(submission.Transfers, decisions), admissionChunkSize) {
		chunk := admission{pool: p, Submission: submission, offers: offers}
		var ids [admissionChunkSize]chain.Hash
		transfer.ComputeIDs(ids[:len(offers)], p.config.Network.ChainID, func(index int) *transfer.Transfer {
			return offers[index].Transfer
		})
		for index := range offers {
			offers[index].ID = ids[index]
		}
		chunk.readAccounts()
		if undecidedCount := chunk.decideAll(); undecidedCount > 0 {
			chunk.isVerified = runCharged(submission.ConnectionID, undecidedCount, chunk.verifyTransfers)
			if !chunk.isVerified {
				chunk.closedReason = api.ReasonOverloaded
			} else if submission.BeforeInsertion != nil {
				chunk.announceInsertions()
			}
			chunk.decideAll()
		}
		if len(chunk.gapRefusals) > 0 {
			runCharged(submission.ConnectionID, len(chunk.gapRefusals), chunk.recordSignedRefusals)
		}
	}
	return decisions
}

// offer is one transfer of a submission.
type offer struct {
	*transfer.Transfer
	*Decision
	// index is the index in Submission.Transfers.
	index int
	// previous is the sender's preceding offer, or nil.
	previous *offer
	plan     *senderPlan
}

// senderPlan is what a sender's queue will be once the offers that await their signature check are inserted.
type senderPlan struct {
	isCurrent         bool
	countByClass      [classCount]int
	firstMissingNonce uint64
	coverage
	overdraftCount int
}

// orderOffers returns the offers in the order of the submission, except that the nonces of each sender ascend.
func orderOffers(transfers []transfer.Transfer, decisions []Decision) []offer {
	offers, plans := make([]offer, len(transfers)), make([]senderPlan, len(transfers))
	lastOffers := make(map[chain.PublicKey]*offer, len(transfers))
	isOrdered := true
	for index := range transfers {
		current := &offers[index]
		*current = offer{&transfers[index], &decisions[index], index, lastOffers[transfers[index].Sender], &plans[index]}
		if current.previous != nil {
			current.plan = current.previous.plan
			isOrdered = isOrdered && current.previous.Nonce <= current.Nonce
		}
		lastOffers[current.Sender] = current
	}
	if isOrdered {
		return offers
	}
	for _, last := range lastOffers {
		var indexes []int
		for current := last; current != nil; current = current.previous {
			indexes = append(indexes, current.index)
		}
		slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(transfers[b].Nonce, transfers[a].Nonce) })
		for _, index := range indexes {
			last.Transfer, last.Decision, last.index = &transfers[index], &decisions[index], index
			last = last.previous
		}
	}
	return offers
}

// admission is one chunk of a submission. decideAll runs twice: before the
// signature check it only refuses, and afterwards it also inserts.
type admission struct {
	*Submission
	pool   *Pool
	offers []offer
	// accountHeight is at most the height of every offer's account.
	accountHeight chain.Height
	closedReason  api.Reason
	isVerified    bool
	// plannedCounts counts the offers that passed the first run and are not inserted yet.
	plannedCounts [classCount]int
	// spareQueue stands for a sender without a queue, so that a refusal allocates nothing.
	spareQueue *senderQueue
	// gapRefusals holds the refused offers whose nonces queued transfers wait for.
	gapRefusals []*offer
}

func (a *admission) readAccounts() {
	a.accountHeight = a.pool.config.Ledger.GetLastCommit().Height
	for _, offered := range a.offers {
		if offered.Verdict != verdictUndecided {
			continue
		}
		account, err := a.pool.config.Ledger.GetAccount(offered.Sender)
		if err != nil {
			a.closedReason = api.ReasonHalted
		}
		offered.Account = account
	}
}

// announceInsertions calls BeforeInsertion with the first verified offer of each sender and nonce.
func (a *admission) announceInsertions() {
	ids := make([]chain.Hash, 0, len(a.offers))
	lastNonces := make(map[*senderPlan]uint64)
	for _, offered := range a.offers {
		lastNonce, hasLastNonce := lastNonces[offered.plan]
		if offered.Verdict == verdictUndecided && offered.Reason == "" && (!hasLastNonce || lastNonce != offered.Nonce) {
			ids, offered.IsAnnounced, lastNonces[offered.plan] = append(ids, offered.ID), true, offered.Nonce
		}
	}
	a.BeforeInsertion(ids)
}

// decideAll decides every transfer that it can and returns the number of the others.
func (a *admission) decideAll() (undecidedCount int) {
	pool := a.pool
	// An entry that is inserted on the basis of an older account would miss its Removal.
	for pool.mutex.Lock(); pool.executedHeight > a.accountHeight; pool.mutex.Lock() {
		pool.mutex.Unlock()
		a.readAccounts()
	}
	a.plannedCounts = [classCount]int{}
	for _, offered := range a.offers {
		offered.plan.isCurrent = false
	}
	for index := range a.offers {
		offered := &a.offers[index]
		if offered.Verdict != verdictUndecided {
			continue
		}
		offered.Verdict, offered.Reason = a.decideAdmission(offered)
		switch {
		case offered.Verdict == verdictUndecided:
			undecidedCount++
		case offered.Verdict == VerdictQueued && a.OnQueued != nil:
			offered.IsFirstSubmission = !pool.ids[offered.ID]
			pool.ids[offered.ID] = true
			a.OnQueued(offered.index, offered.ID)
		case offered.Verdict == VerdictRefused && (pool.hasExpired(offered.ID) || (offered.Reason.IsRetryable() && pool.hasDeletedPendingIDs())):
			offered.Verdict = VerdictUnknown
		}
	}
	if pool.unlockAndPublishCount() && pool.config.OnPending != nil {
		pool.config.OnPending()
	}
	return undecidedCount
}

// decideAdmission requires the pool's lock.
func (a *admission) decideAdmission(offered *offer) (Verdict, api.Reason) {
	account := &offered.Account
	if _, isQueued := a.pool.ids[offered.ID]; isQueued {
		return VerdictQueued, ""
	}
	switch {
	case !offered.IsInRange():
		return VerdictRefused, api.ReasonInvalidTransfer
	case offered.Nonce < account.Nonce:
		return VerdictConsumed, ""
	case a.closedReason == api.ReasonHalted:
		return VerdictUnknown, a.closedReason
	case offered.Reason != "":
		return VerdictRefused, offered.Reason
	case sigverify.IsSmallOrder(offered.Sender):
		return VerdictRefused, api.ReasonInvalidSignature
	case a.RefusalReason != "":
		return VerdictRefused, a.RefusalReason
	case a.closedReason != "":
		return VerdictRefused, a.closedReason
	case !account.Exists:
		return VerdictRefused, api.ReasonUnknownSender
	}
	queue, plan := a.findQueue(offered), offered.plan
	position, isTaken := queue.findNonce(offered.Nonce)
	if isTaken {
		return VerdictRefused, api.ReasonNonceConflict
	}
	if a.isVerified || !plan.isCurrent {
		*plan = senderPlan{true, queue.countByClass, max(queue.getFirstMissingNonce(), account.Nonce), queue.coverage, queue.overdraftCount}
	}
	// The pool takes at most one offer per nonce, and the plan has counted it. The second run decides which.
	if previous := offered.previous; previous != nil && previous.Verdict == verdictUndecided && previous.Nonce == offered.Nonce {
		return verdictUndecided, ""
	}
	class, isReady := classEarly, offered.Nonce <= plan.firstMissingNonce
	if plan.overdraftCount > 0 || (queue.isParked && !isReady) {
		class = classParked
	} else if isReady {
		class = classReady
	}
	countedAmount := offered.getCountedAmount(position == len(queue.entries))
	if reason := cmp.Or(offered.findInheritedRefusal(queue), a.findExceededLimit(offered, class, countedAmount)); reason != "" {
		if offered.Nonce == plan.firstMissingNonce && position < len(queue.entries) {
			a.gapRefusals = append(a.gapRefusals, offered)
		}
		return VerdictRefused, reason
	}
	if countedAmount != offered.Amount {
		plan.overdraftCount++
	}
	if a.isVerified {
		if isReady {
			a.pool.resumeQueue(queue)
		}
		queue.overdraftCount = plan.overdraftCount
		a.pool.insertEntry(queue, position, &entry{
			Transfer: *offered.Transfer, id: offered.ID, connectionID: a.ConnectionID, class: class, isForwarded: a.isForwarded,
			countedAmount: countedAmount, isCovered: queue.addTransfer(countedAmount, account.Spendable),
		})
		return VerdictQueued, ""
	}
	a.plannedCounts[class]++
	plan.countByClass[class]++
	plan.addTransfer(countedAmount, account.Spendable)
	if offered.Nonce == plan.firstMissingNonce {
		plan.firstMissingNonce++
	}
	return verdictUndecided, ""
}

// recordSignedRefusals records the gapRefusals with a valid signature. A recorded
// refusal expires the sender's later transfers, so nobody else may cause one.
// A refusal that is already recorded needs no check.
func (a *admission) recordSignedRefusals() {
	for _, refused := range a.gapRefusals {
		a.pool.mutex.Lock()
		current := a.pool.senders[refused.Sender]
		needsRecord := current != nil && current.refusedNonce != refused.Nonce
		a.pool.mutex.Unlock()
		if !needsRecord {
			continue
		}
		if !a.pool.config.Verifier.VerifyAll([]chain.SignatureCheck{refused.GetSignatureCheck(refused.ID)}) {
			refused.hasInvalidSignature = true
			continue
		}
		a.pool.mutex.Lock()
		if queue := a.pool.senders[refused.Sender]; queue != nil {
			queue.recordRefusal(refused.Nonce)
		}
		a.pool.mutex.Unlock()
	}
}

// getCountedAmount returns 0 for an overdraft, which exceeds what the lower nonces leave.
func (o *offer) getCountedAmount(hasHighestNonce bool) uint64 {
	if o.Amount > o.Account.Spendable || (hasHighestNonce && !o.plan.isCovered(o.Amount, o.Account.Spendable)) {
		return 0
	}
	return o.Amount
}

// findQueue returns the sender's queue, or an empty one that the pool does not hold yet.
func (a *admission) findQueue(offered *offer) *senderQueue {
	if queue := a.pool.senders[offered.Sender]; queue != nil {
		return queue
	}
	if a.spareQueue == nil || len(a.spareQueue.entries) > 0 {
		a.spareQueue = new(senderQueue)
	}
	nonce := offered.Account.Nonce
	*a.spareQueue = senderQueue{
		sender: offered.Sender, ledgerNonce: nonce, expectedNonce: nonce, progressRound: a.pool.round,
		refusedNonce: noNonce, unfundedNonce: noNonce,
	}
	return a.spareQueue
}

// findInheritedRefusal returns a reason if the offer would wait for a nonce that the same submission was refused.
func (o *offer) findInheritedRefusal(queue *senderQueue) api.Reason {
	previous := o.previous
	if previous == nil || previous.Reason == "" {
		return ""
	}
	_, isQueued := queue.findNonce(previous.Nonce)
	switch {
	case isQueued || previous.Nonce < o.plan.firstMissingNonce:
		return ""
	case previous.Reason.IsRetryable():
		return previous.Reason
	case previous.Nonce < o.Nonce:
		return api.ReasonNonceTooHigh
	default:
		return "" // The offer replaces an invalid transfer.
	}
}

func (a *admission) findExceededLimit(offered *offer, class class, countedAmount uint64) api.Reason {
	switch {
	case offered.Nonce-offered.Account.Nonce >= NonceWindow:
		return api.ReasonNonceTooHigh
	// Uncovered transfers with higher nonces must not keep out the nonces that they wait for.
	case !offered.plan.canAdd(countedAmount, offered.Account.Spendable) && offered.Nonce-offered.Account.Nonce >= MaxUncoveredCount:
		return api.ReasonUncoveredLimit
	// Without space for a ready transfer, the pool would refuse the nonce that an early one waits for.
	case !a.hasSpace(offered.plan, class) || !a.hasSpace(offered.plan, classReady) || !a.hasUnfundedSpace(offered.plan):
		return api.ReasonOverloaded
	default:
		return ""
	}
}

// hasSpace reports whether the connection and the sender are below their share of a class.
func (a *admission) hasSpace(plan *senderPlan, class class) bool {
	quota, plannedCount := &a.pool.quotas[class], a.plannedCounts[class]
	heldCount := max(quota.countByConnection[a.ConnectionID]+plannedCount, plan.countByClass[class])
	return heldCount < shareFactor*(a.pool.congestion.getCapacity(class)-quota.count-plannedCount)
}

func (p *Pool) insertEntry(queue *senderQueue, position int, inserted *entry) {
	if len(queue.entries) == 0 {
		p.senders[queue.sender], p.queues = queue, append(p.queues, queue)
	}
	inserted.sequence, inserted.round, inserted.height = p.nextSequence, p.round, p.executedHeight
	p.nextSequence++
	queue.entries = slices.Insert(queue.entries, position, inserted)
	p.ids[inserted.id] = false
	p.chargeEntry(queue, inserted, +1)
	p.stats.AcceptedTotal++
}

// verifyTransfers sets the Reason of each undecided transfer with an invalid recipient or signature.
func (a *admission) verifyTransfers() {
	checks := make([]chain.SignatureCheck, 0, len(a.offers))
	messages := make([]transfer.SigningMessage, len(a.offers))
	groups := make([][]chain.SignatureCheck, 0, len(a.offers))
	checked := make([]*Decision, 0, len(a.offers))
	for index, offered := range a.offers {
		if offered.Verdict != verdictUndecided {
			continue
		}
		offered.Reason = a.checkRecipient(offered.Recipient)
		if offered.Reason == "" {
			checks = append(checks, offered.FillSignatureCheck(offered.ID, &messages[index]))
			groups, checked = append(groups, checks[len(checks)-1:]), append(checked, offered.Decision)
		}
	}
	for _, invalid := range sigverify.FindInvalid(a.pool.config.Verifier, groups) {
		checked[invalid].Reason = api.ReasonInvalidSignature
	}
}

// checkRecipient returns the reason for refusing a payment to recipient, or "".
func (a *admission) checkRecipient(recipient chain.PublicKey) api.Reason {
	account, err := a.pool.config.Ledger.GetAccount(recipient)
	switch {
	case err != nil:
		return api.ReasonHalted
	case !account.Exists && sigverify.ValidatePublicKey(recipient) != nil:
		return api.ReasonInvalidRecipient
	default:
		return ""
	}
}
