package mempool

import (
	"cmp"
	"errors"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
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
	// VerdictOrdered means that a block up to Decision.Height has ordered the transfer.
	VerdictOrdered
	// VerdictExpired means that the transfer is signed for this chain, and that no block orders it.
	VerdictExpired
	// VerdictForgotten is one of the last two, for an expiry that the ledger no longer has the ids of.
	VerdictForgotten
	// VerdictRefused means that the pool does not hold the transfer.
	VerdictRefused
)

// Decision is the response for one transfer.
type Decision struct {
	ID      chain.Hash
	Verdict Verdict
	// Reason is set in a refusal.
	Reason api.Reason
	// Height is that of the last executed block that the verdict is based on.
	Height chain.Height
}

// Submission is a batch of transfers from one connection.
type Submission struct {
	Transfers []transfer.Transfer
	// HasHexRecipient is as in api.SubmitRequest.
	HasHexRecipient []bool
	ConnectionID    uint64
	// RefusalReason, if set, refuses every transfer that would be a new entry.
	RefusalReason api.Reason
	// OnQueued, if set, is called once for each transfer with VerdictQueued. It runs
	// under the pool's lock, so it precedes the transfer's Removal.
	OnQueued func(index int, id chain.Hash)
	// OnWait, if set, gets the duration of each wait for the pool's lock.
	OnWait func(time.Duration)
}

// Admit checks the transfers, queues those that pass and returns one decision for each. A transfer that the
// pool would refuse in its present state costs no signature check, and a resend or the refusal of a full pool reads no account. It is safe for concurrent use.
func (p *Pool) Admit(submission Submission) []Decision {
	decisions := make([]Decision, len(submission.Transfers))
	chunkSize := min(len(decisions), admissionChunkSize)
	chunk := admission{
		Submission: &submission, pool: p,
		transfers: make([]*transfer.Transfer, 0, chunkSize), keys: make([]transfer.Key, 0, chunkSize),
	}
	for chunk.firstIndex = 0; chunk.firstIndex < len(decisions); chunk.firstIndex += chunkSize {
		chunk.beginChunk(decisions[chunk.firstIndex:min(chunk.firstIndex+chunkSize, len(decisions))])
		if chunk.decideAll() == 0 {
			continue
		}
		chunk.readAccounts()
		if undecidedCount := chunk.decideAll(); undecidedCount > 0 {
			if !p.config.Budget.Run(submission.ConnectionID, undecidedCount, chunk.verifyTransfers) {
				chunk.refuseUndecided(api.ReasonOverloaded)
				continue
			}
			chunk.decideAll()
		}
	}
	return decisions
}

// admission decides one chunk of a submission at a time. decideAll runs before the accounts are read,
// before the signature check and after it. Only the last run inserts.
type admission struct {
	*Submission
	pool *Pool
	// firstIndex is the index of the chunk in Submission.Transfers.
	firstIndex int
	isVerified bool
	// These have one element per transfer of the chunk.
	decisions []Decision
	transfers []*transfer.Transfer
	keys      []transfer.Key
	statuses  []replay.Status
	// accounts is nil until readAccounts.
	accounts []ledger.TransferAccounts
	// state belongs to statuses. The accounts are at least as recent.
	state ledger.ReplayState
	// ledgerReason is set if the ledger can take no transfer.
	ledgerReason api.Reason
	// plannedCount counts the transfers that passed the second run.
	plannedCount int
	// These are the buffers of verifyTransfers.
	checks   []chain.SignatureCheck
	messages []transfer.SigningMessage
	groups   [][]chain.SignatureCheck
}

func (a *admission) beginChunk(decisions []Decision) {
	a.decisions, a.transfers, a.keys, a.isVerified = decisions, a.transfers[:0], a.keys[:0], false
	for index := range decisions {
		a.transfers = append(a.transfers, &a.Transfers[a.firstIndex+index])
	}
	var ids [admissionChunkSize]chain.Hash
	transfer.ComputeIDs(ids[:len(decisions)], a.pool.config.Network.ChainID, func(index int) *transfer.Transfer { return a.transfers[index] })
	for index, offered := range a.transfers {
		decisions[index].ID, a.keys = ids[index], append(a.keys, offered.GetKey(ids[index]))
	}
	a.accounts = nil
	a.readLedger()
}

func (a *admission) readLedger() {
	config := &a.pool.config
	a.statuses, a.state = config.Ledger.LookupKeys(a.keys)
	if a.ledgerReason = ""; a.state.Time == 0 && config.Network.Parameters.Rules < chain.RulesVersion2 {
		a.ledgerReason = api.ReasonUpgrading
	}
	if a.accounts != nil {
		a.readAccounts()
	}
}

func (a *admission) readAccounts() {
	config := &a.pool.config
	a.accounts = config.Ledger.FindAccounts(a.transfers)
	// FindAccounts reports a failure as a lack of accounts.
	if a.accounts[0].SenderIndex == ledger.NoAccount {
		if _, err := config.Ledger.GetAccount(a.transfers[0].Sender); err != nil {
			a.ledgerReason = GetLedgerFailureReason(err)
		}
	}
}

// GetLedgerFailureReason returns the reason for an error of a closed or damaged ledger. The node rebuilds a damaged one.
func GetLedgerFailureReason(err error) api.Reason {
	if errors.Is(err, ledger.ErrCorrupt) {
		return api.ReasonCatchingUp
	}
	return api.ReasonHalted
}

func (a *admission) refuseUndecided(reason api.Reason) {
	for index := range a.decisions {
		if decision := &a.decisions[index]; decision.Verdict == verdictUndecided {
			decision.Verdict, decision.Reason = VerdictRefused, reason
		}
	}
}

func (a *admission) lockPool() {
	if a.pool.mutex.TryLock() {
		return
	}
	start := time.Now()
	if a.pool.mutex.Lock(); a.OnWait != nil {
		a.OnWait(time.Since(start))
	}
}

// decideAll decides every transfer that it can and returns the number of the others.
func (a *admission) decideAll() (undecidedCount int) {
	pool := a.pool
	// An entry that is inserted on the basis of an older state would miss its Removal.
	for a.lockPool(); pool.executedHeight > a.state.Height; a.lockPool() {
		pool.mutex.Unlock()
		a.readLedger()
	}
	a.plannedCount = 0
	for index := range a.decisions {
		decision := &a.decisions[index]
		if decision.Verdict != verdictUndecided {
			continue
		}
		decision.Verdict, decision.Reason = a.decideTransfer(index)
		decision.Height = a.state.Height
		if decision.Verdict == verdictUndecided {
			undecidedCount++
		} else if decision.Verdict == VerdictQueued && a.OnQueued != nil {
			a.OnQueued(a.firstIndex+index, decision.ID)
		}
	}
	if pool.unlockAndPublishCount() && pool.config.OnPending != nil {
		pool.config.OnPending()
	}
	return undecidedCount
}

// decideTransfer requires the pool's lock.
func (a *admission) decideTransfer(index int) (Verdict, api.Reason) {
	pool, offered, id := a.pool, a.transfers[index], a.keys[index].ID
	switch {
	case pool.entries[id] != nil:
		return VerdictQueued, ""
	case !offered.IsExecutable():
		return VerdictRefused, api.ReasonInvalidTransfer
	case a.statuses[index] == replay.Ordered:
		return VerdictOrdered, ""
	case sigverify.IsSmallOrder(offered.Sender):
		return VerdictRefused, api.ReasonInvalidSignature
	case offered.IsExpired(a.state.Time):
		return a.decideExpired(index), ""
	}
	if reason := cmp.Or(a.RefusalReason, a.ledgerReason, a.checkFields(offered)); reason != "" {
		return VerdictRefused, reason
	}
	owner := pool.senders[offered.Sender]
	var held sender
	if owner != nil {
		held = *owner
	}
	switch {
	case !pool.shares.permitsTransfer(&offered.Sender, held.entryCount, pool.shares.freeCount):
		return VerdictRefused, api.ReasonOverloaded
	case a.accounts != nil:
	case a.hasSpace(held.entryCount):
		return verdictUndecided, ""
	default:
		return VerdictRefused, api.ReasonOverloaded
	}
	isOverdraft, reason := pool.checkFunds(&held.reservation, offered.Amount, a.accounts[index].SenderSpendable)
	switch reason = cmp.Or(a.checkAccounts(index), reason); {
	case reason != "":
		return VerdictRefused, reason
	case !a.hasSpace(held.entryCount):
		return VerdictRefused, api.ReasonOverloaded
	case !a.isVerified:
		a.plannedCount++
		return verdictUndecided, ""
	}
	pool.insertEntry(&entry{
		Transfer: *offered, id: id, sender: owner, connectionID: a.ConnectionID, height: pool.executedHeight, isOverdraft: isOverdraft,
		hints: a.accounts[index].GetHints(),
	})
	return VerdictQueued, ""
}

// decideExpired waits for the signature check, because an expiry permits signing the payment
// again: a transfer that was signed for another chain may have been applied there.
func (a *admission) decideExpired(index int) Verdict {
	switch {
	case !a.isVerified:
		return verdictUndecided
	case a.statuses[index] == replay.Forgotten && (a.accounts[index].SenderIndex != ledger.NoAccount || a.ledgerReason != ""):
		// Accounts are never deleted, so no block has ordered a transfer of a sender without one.
		return VerdictForgotten
	default:
		return VerdictExpired
	}
}

// checkFields returns the reason why no block could order the transfer with any accounts, or "".
func (a *admission) checkFields(offered *transfer.Transfer) api.Reason {
	switch {
	// The pool follows an epoch only at its first block, but clients sign with a lowered fee from the transition on.
	case offered.MaxFee < min(a.pool.fee.Load(), a.pool.config.Network.GetLatest().Parameters.TransferFee):
		return api.ReasonFeeTooLow
	case offered.IsEarly(a.state.Time, a.pool.clock.windowSeconds):
		return api.ReasonNotYetValid
	default:
		return ""
	}
}

// checkAccounts returns the reason why no block could order the transfer with any balance, or "".
func (a *admission) checkAccounts(index int) api.Reason {
	switch accounts := &a.accounts[index]; {
	case accounts.SenderIndex == ledger.NoAccount:
		return api.ReasonUnknownSender
	case accounts.RecipientIndex == ledger.NoAccount && a.HasHexRecipient != nil && a.HasHexRecipient[a.firstIndex+index]:
		return api.ReasonUnknownRecipient
	default:
		return ""
	}
}

// hasSpace reports whether the connection and a sender with senderCount entries are below their share of the capacity.
func (a *admission) hasSpace(senderCount int) bool {
	pool := a.pool
	freeCount := pool.getCapacity() - (len(pool.queue) - pool.overdraftCount) - a.plannedCount
	return max(pool.countByConnection[a.ConnectionID]+a.plannedCount, senderCount) < shareFactor*freeCount
}

// verifyTransfers refuses each undecided transfer with an invalid recipient or signature.
func (a *admission) verifyTransfers() {
	if size := cap(a.transfers); a.checks == nil {
		a.checks, a.messages = make([]chain.SignatureCheck, size), make([]transfer.SigningMessage, size)
		a.groups = make([][]chain.SignatureCheck, size)
	}
	var checked [admissionChunkSize]*Decision
	count := 0
	for index, offered := range a.transfers {
		switch decision := &a.decisions[index]; {
		case decision.Verdict != verdictUndecided:
		case a.accounts[index].RecipientIndex == ledger.NoAccount && !offered.IsExpired(a.state.Time) && sigverify.ValidatePublicKey(offered.Recipient) != nil:
			decision.Verdict, decision.Reason = VerdictRefused, api.ReasonInvalidRecipient
		default:
			a.checks[count] = offered.FillSignatureCheck(decision.ID, &a.messages[count])
			a.groups[count], checked[count] = a.checks[count:count+1], decision
			count++
		}
	}
	for _, invalid := range sigverify.FindInvalid(a.pool.config.Verifier, a.groups[:count]) {
		checked[invalid].Verdict, checked[invalid].Reason = VerdictRefused, api.ReasonInvalidSignature
	}
	a.isVerified = true
}
