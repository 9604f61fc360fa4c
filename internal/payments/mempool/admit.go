package mempool

import (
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
	// VerdictRefusedAfterExpiry is VerdictRefused for a transfer that the pool held
	// before, and that may therefore still become final.
	VerdictRefusedAfterExpiry
)

// Decision is the answer for one transfer.
type Decision struct {
	ID      chain.Hash
	Verdict Verdict
	// Reason is set in a refusal.
	Reason api.Reason
	// Account is the sender's state that the verdict is based on.
	Account ledger.AccountState
}

// Submission is a batch of transfers from one connection.
type Submission struct {
	Transfers    []transfer.Transfer
	ConnectionID uint64
	// RefusalReason, if set, refuses every transfer that would be a new entry.
	RefusalReason api.Reason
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
	for start := 0; start < len(decisions); start += admissionChunkSize {
		end := min(start+admissionChunkSize, len(decisions))
		chunk := admission{pool: p, Submission: submission, offset: start, transfers: submission.Transfers[start:end], decisions: decisions[start:end]}
		var ids [admissionChunkSize]chain.Hash
		transfer.ComputeIDs(ids[:end-start], p.config.Network.ChainID, func(index int) *transfer.Transfer { return &chunk.transfers[index] })
		for index := range chunk.decisions {
			chunk.decisions[index].ID = ids[index]
		}
		chunk.readAccounts()
		if undecidedCount := chunk.decideAll(); undecidedCount > 0 {
			if chunk.isVerified = runCharged(submission.ConnectionID, undecidedCount, chunk.verifySignatures); !chunk.isVerified {
				chunk.closedReason = api.ReasonOverloaded
			}
			chunk.decideAll()
		}
	}
	return decisions
}

// admission is one chunk of a submission. decideAll runs twice: before the
// signature check it only refuses, and afterwards it also inserts.
type admission struct {
	*Submission
	pool      *Pool
	offset    int
	transfers []transfer.Transfer
	decisions []Decision
	// accountHeight is at most the height of every account in decisions.
	accountHeight chain.Height
	closedReason  api.Reason
	isVerified    bool
	// planned describes the transfers that passed the first run and are not inserted yet.
	planned plannedEntries
	// spareQueue stands for a sender without a queue, so that a refusal allocates nothing.
	spareQueue *senderQueue
}

// plannedEntries approximates the effect of a chunk on the quotas. It follows one
// sender at a time; the second run of decideAll is exact.
type plannedEntries struct {
	countByClass       [classCount]int
	sender             chain.PublicKey
	senderCountByClass [classCount]int
	firstMissingNonce  uint64
}

func (a *admission) readAccounts() {
	a.accountHeight = a.pool.config.Ledger.GetLastCommit().Height
	for index := range a.decisions {
		if decision := &a.decisions[index]; decision.Verdict == verdictUndecided {
			var err error
			if decision.Account, err = a.pool.config.Ledger.GetAccount(a.transfers[index].Sender); err != nil {
				a.closedReason = api.ReasonHalted
			}
		}
	}
}

// decideAll decides every transfer that it can and returns the number of the others.
func (a *admission) decideAll() (undecidedCount int) {
	pool := a.pool
	// An entry that is inserted on the basis of an older account would miss its Removal.
	for pool.mutex.Lock(); pool.executedHeight > a.accountHeight; pool.mutex.Lock() {
		pool.mutex.Unlock()
		a.readAccounts()
	}
	a.planned = plannedEntries{}
	for index := range a.decisions {
		decision := &a.decisions[index]
		if decision.Verdict != verdictUndecided {
			continue
		}
		switch decision.Verdict, decision.Reason = a.decideAdmission(&a.transfers[index], decision); {
		case decision.Verdict == verdictUndecided:
			undecidedCount++
		case decision.Verdict == VerdictQueued && a.OnQueued != nil:
			a.OnQueued(a.offset+index, decision.ID)
		case decision.Verdict == VerdictRefused && pool.hasExpired(decision.ID):
			decision.Verdict = VerdictRefusedAfterExpiry
		}
	}
	if pool.unlockAndPublishCount() && pool.config.OnPending != nil {
		pool.config.OnPending()
	}
	return undecidedCount
}

// decideAdmission requires the pool's lock.
func (a *admission) decideAdmission(offered *transfer.Transfer, decision *Decision) (Verdict, api.Reason) {
	account := &decision.Account
	if _, isQueued := a.pool.ids[decision.ID]; isQueued {
		return VerdictQueued, ""
	}
	switch {
	case !offered.IsInRange():
		return VerdictRefused, api.ReasonInvalidTransfer
	case offered.Nonce < account.Nonce:
		return VerdictConsumed, ""
	case decision.Reason != "":
		return VerdictRefused, decision.Reason
	case a.RefusalReason != "":
		return VerdictRefused, a.RefusalReason
	case a.closedReason != "":
		return VerdictRefused, a.closedReason
	case !account.Exists:
		return VerdictRefused, api.ReasonUnknownSender
	case offered.Nonce-account.Nonce >= NonceWindow:
		return VerdictRefused, api.ReasonNonceTooHigh
	}
	queue := a.pool.senders[offered.Sender]
	if queue == nil {
		if a.spareQueue == nil || len(a.spareQueue.entries) > 0 {
			a.spareQueue = new(senderQueue)
		}
		queue = a.spareQueue
		*queue = senderQueue{sender: offered.Sender, ledgerNonce: account.Nonce, expectedNonce: account.Nonce, progressRound: a.pool.round}
	}
	position, isTaken := queue.findNonce(offered.Nonce)
	if isTaken {
		return VerdictRefused, api.ReasonNonceConflict
	}

	planned := &a.planned
	if a.isVerified || planned.sender != offered.Sender {
		planned.sender, planned.senderCountByClass = offered.Sender, [classCount]int{}
		planned.firstMissingNonce = max(queue.getFirstMissingNonce(), account.Nonce)
	}
	class := classReady
	if offered.Nonce > planned.firstMissingNonce {
		if class = classEarly; queue.isParked {
			class = classParked
		}
	}
	quota := &a.pool.quotas[class]
	heldCount := max(quota.countByConnection[a.ConnectionID]+planned.countByClass[class], queue.countByClass[class]+planned.senderCountByClass[class])
	if heldCount >= shareFactor*(a.pool.congestion.getCapacity(class)-quota.count-planned.countByClass[class]) {
		return VerdictRefused, api.ReasonOverloaded
	}
	if a.isVerified {
		a.pool.insertEntry(queue, position, &entry{Transfer: *offered, id: decision.ID, connectionID: a.ConnectionID, class: class})
		return VerdictQueued, ""
	}
	planned.countByClass[class]++
	planned.senderCountByClass[class]++
	if offered.Nonce == planned.firstMissingNonce {
		planned.firstMissingNonce++
	}
	return verdictUndecided, ""
}

func (p *Pool) insertEntry(queue *senderQueue, position int, inserted *entry) {
	if len(queue.entries) == 0 {
		p.senders[queue.sender], p.queues = queue, append(p.queues, queue)
	}
	if inserted.class == classReady {
		p.resumeQueue(queue)
	}
	inserted.sequence, inserted.round = p.nextSequence, p.round
	p.nextSequence++
	queue.entries = slices.Insert(queue.entries, position, inserted)
	p.ids[inserted.id] = struct{}{}
	p.chargeEntry(queue, inserted, +1)
	p.stats.AcceptedTotal++
}

// verifySignatures sets the Reason of each undecided transfer with an invalid signature.
func (a *admission) verifySignatures() {
	checks := make([]chain.SignatureCheck, 0, len(a.decisions))
	messages := make([]transfer.SigningMessage, len(a.decisions))
	groups := make([][]chain.SignatureCheck, 0, len(a.decisions))
	checked := make([]*Decision, 0, len(a.decisions))
	for index := range a.decisions {
		if decision := &a.decisions[index]; decision.Verdict == verdictUndecided {
			checks = append(checks, a.transfers[index].FillSignatureCheck(decision.ID, &messages[index]))
			groups, checked = append(groups, checks[len(checks)-1:]), append(checked, decision)
		}
	}
	for _, invalid := range sigverify.FindInvalid(a.pool.config.Verifier, groups) {
		checked[invalid].Reason = api.ReasonInvalidSignature
	}
}
