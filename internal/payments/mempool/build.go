package mempool

import (
	"iter"
	"math"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

const (
	// maxVerifiedSelections is the number of selections that may contain unverified transfers.
	maxVerifiedSelections = 2
	// A signature batch has initialBatchSize checks, or retryBatchSize after a failed
	// one, and doubles after a valid one. So the work that a forwarder wastes is
	// proportional to the valid signatures before its invalid one.
	initialBatchSize = 1024
	retryBatchSize   = 128
	// One part in reservedDivisor of a block is divided equally among the sources.
	reservedDivisor = 2
	// proportionalSteps is the resolution with which the rest is divided.
	proportionalSteps = 64
	// noNonce is the next nonce of a sender without an account. Every nonce is stale for it.
	noNonce = math.MaxUint64
)

// candidate is one transfer of one source.
type candidate struct {
	*transfer.Transfer
	id       chain.Hash
	accounts ledger.TransferAccounts
	// senderSlot indexes blockAssembly.firstNonces.
	senderSlot             int32
	isVerified, isSelected bool
}

// source is this node's pool or the batch of one validator.
type source struct {
	peer       transport.PeerID
	candidates []candidate
	isInvalid  bool
}

// blockAssembly builds one payload:
//
//  1. Find each sender's next nonce after the ledger and the unexecuted blocks.
//  2. Visit the candidates in the order of iterateCandidates. Select a candidate that has
//     its sender's next nonce, then the visited candidates that continue it. Stop when
//     the payload is full. Duplicates, stale nonces and gaps cost no signature check.
//  3. Verify the selection. If sources fail, select again without them, so that a
//     forgery does not displace the real transfer with its nonce.
//  4. After maxVerifiedSelections failures, select among verified candidates only.
type blockAssembly struct {
	config         *Config
	payloadLimit   int
	sources        []*source
	candidateCount int
	firstNonces    []uint64
	// A sender with n candidates can use only its next n nonces. Those of the sender in
	// slot s are numbered from nonceOffsets[s], and end before nonceOffsets[s+1].
	nonceOffsets []int
}

// BuildPayload implements application.Pool. It empties the inbox.
func (p *Pool) BuildPayload(unexecuted []application.Payload) (payload application.Payload, invalidForwarders []transport.PeerID) {
	assembly := blockAssembly{config: &p.config}
	p.addSources(&assembly, p.collectEntries(unexecuted, false))
	// Only the loop writes payloadLimit, so the loop reads it without the lock.
	assembly.payloadLimit = p.congestion.payloadLimit
	assembly.findFirstNonces(unexecuted)
	for failureCount := 0; payload == nil; failureCount++ {
		if selected := assembly.selectCandidates(failureCount == maxVerifiedSelections); assembly.verifySelection() {
			payload = selected
		}
	}
	p.inbox.turn++
	for _, checked := range assembly.sources {
		if checked.isInvalid {
			invalidForwarders = append(invalidForwarders, checked.peer)
			p.inbox.forwarders[checked.peer].resumeTurn = p.inbox.turn + suspensionTurns
			p.inbox.invalidBatchesTotal.Add(1)
		}
	}
	return payload, invalidForwarders
}

// addSources moves the inbox into assembly. The first forwarder rotates, because
// the sources that come first get one more transfer into a full block.
func (p *Pool) addSources(assembly *blockAssembly, local []*entry) {
	assembly.candidateCount = len(local) + int(p.inbox.count.Load())
	candidates := make([]candidate, 0, assembly.candidateCount)
	for _, queued := range local {
		candidates = append(candidates, candidate{Transfer: &queued.Transfer, isVerified: true})
	}
	sources := make([]source, 0, 1+len(p.inbox.forwarders))
	sources = append(sources, source{candidates: candidates})
	for offset := range p.inbox.forwarders {
		peer := (uint64(p.executedHeight) + uint64(offset)) % uint64(len(p.inbox.forwarders))
		forwarder, start := &p.inbox.forwarders[peer], len(candidates)
		for index := range forwarder.batch {
			candidates = append(candidates, candidate{Transfer: &forwarder.batch[index]})
		}
		sources = append(sources, source{peer: transport.PeerID(peer), candidates: candidates[start:]})
		p.inbox.replaceBatch(forwarder, nil)
	}
	p.resolveCandidates(candidates)
	for index := range sources {
		if len(sources[index].candidates) > 0 {
			assembly.sources = append(assembly.sources, &sources[index])
		}
	}
}

// resolveCandidates sets the id and the accounts of each candidate.
func (p *Pool) resolveCandidates(candidates []candidate) {
	transfers, ids := make([]*transfer.Transfer, len(candidates)), make([]chain.Hash, len(candidates))
	for index := range candidates {
		transfers[index] = candidates[index].Transfer
	}
	transfer.ComputeIDs(ids, p.config.Network.ChainID, func(index int) *transfer.Transfer { return transfers[index] })
	for index, accounts := range p.config.Ledger.FindAccounts(transfers) {
		candidates[index].id, candidates[index].accounts = ids[index], accounts
	}
}

func (a *blockAssembly) findFirstNonces(unexecuted []application.Payload) {
	if a.candidateCount == 0 {
		return
	}
	slots := make(map[chain.PublicKey]int32, a.candidateCount)
	a.firstNonces, a.nonceOffsets = make([]uint64, 0, a.candidateCount), make([]int, a.candidateCount+1)
	for _, scanned := range a.sources {
		for index := range scanned.candidates {
			offered := &scanned.candidates[index]
			slot, found := slots[offered.Sender]
			if !found {
				nonce := offered.accounts.SenderNonce
				if offered.accounts.SenderIndex == ledger.NoAccount {
					nonce = noNonce
				}
				slot = int32(len(a.firstNonces))
				slots[offered.Sender], a.firstNonces = slot, append(a.firstNonces, nonce)
			}
			offered.senderSlot = slot
			a.nonceOffsets[slot+1]++
		}
	}
	for slot := range a.firstNonces {
		a.nonceOffsets[slot+1] += a.nonceOffsets[slot]
	}
	advanceNonces(unexecuted, func(sender *chain.PublicKey) *uint64 {
		if slot, found := slots[*sender]; found {
			return &a.firstNonces[slot]
		}
		return nil
	})
}

func (a *blockAssembly) selectCandidates(isVerifiedOnly bool) *ledger.Payload {
	builder := a.config.Ledger.NewPayloadBuilder(a.payloadLimit, a.candidateCount)
	nextNonces := append([]uint64(nil), a.firstNonces...)
	visited := make([]*candidate, a.candidateCount)
	for offered := range a.iterateCandidates() {
		nextNonce := &nextNonces[offered.senderSlot]
		if offered.Nonce < *nextNonce || (isVerifiedOnly && !offered.isVerified) {
			continue
		}
		firstNonce, waiting := a.firstNonces[offered.senderSlot], visited[a.nonceOffsets[offered.senderSlot]:a.nonceOffsets[offered.senderSlot+1]]
		distance := offered.Nonce - firstNonce
		if distance >= uint64(len(waiting)) || waiting[distance] != nil {
			continue
		}
		waiting[distance] = offered
		for _, offered := range waiting[*nextNonce-firstNonce:] {
			if offered == nil {
				break
			}
			if !builder.AddWithAccounts(offered.Transfer, offered.id, offered.accounts) {
				return builder.Build()
			}
			offered.isSelected = true
			*nextNonce++
		}
	}
	return builder.Build()
}

// iterateCandidates yields the candidates of the valid sources in order of priority.
// Step 0 yields each source's reserved share of the block. Each further step yields
// the same fraction of the rest of every source, which approximates the order of arrival.
func (a *blockAssembly) iterateCandidates() iter.Seq[*candidate] {
	reservedCount := 1 + a.payloadLimit/typicalEntryBytes/reservedDivisor/max(1, len(a.sources))
	return func(yield func(*candidate) bool) {
		positions := make([]int, len(a.sources))
		for step := range proportionalSteps + 1 {
			for index, offering := range a.sources {
				restCount := max(0, len(offering.candidates)-reservedCount)
				end := len(offering.candidates) - restCount*(proportionalSteps-step)/proportionalSteps
				for ; positions[index] < end && !offering.isInvalid; positions[index]++ {
					if !yield(&offering.candidates[positions[index]]) {
						return
					}
				}
			}
		}
	}
}

// verifySelection verifies the selected candidates, clears the selection and
// reports whether every source passed.
func (a *blockAssembly) verifySelection() bool {
	batch := signatureBatch{verifier: a.config.Verifier, limit: initialBatchSize}
	for _, offering := range a.sources {
		for index := range offering.candidates {
			selected := &offering.candidates[index]
			if selected.isSelected && !selected.isVerified && !offering.isInvalid {
				batch.addCandidate(offering, selected, a.candidateCount)
			}
			selected.isSelected = false
		}
	}
	batch.verifySignatures()
	return !batch.hasFailed
}

// signatureBatch collects checks, grouped by source, and marks the sources that fail.
type signatureBatch struct {
	verifier  chain.Verifier
	limit     int
	hasFailed bool

	checks   []chain.SignatureCheck
	messages []transfer.SigningMessage
	groups   [][]chain.SignatureCheck
	// groupSources[i] is the source of groups[i].
	groupSources []*source
}

// addCandidate marks selected as verified at once: if its check fails, its source is never visited again.
func (b *signatureBatch) addCandidate(offering *source, selected *candidate, maxCount int) {
	if size := min(b.limit, maxCount); len(b.messages) < size {
		b.checks, b.messages = make([]chain.SignatureCheck, 0, size), make([]transfer.SigningMessage, size)
	}
	if len(b.groups) == 0 || b.groupSources[len(b.groups)-1] != offering {
		b.groups, b.groupSources = append(b.groups, b.checks[len(b.checks):]), append(b.groupSources, offering)
	}
	b.checks = append(b.checks, selected.FillSignatureCheck(selected.id, &b.messages[len(b.checks)]))
	group := &b.groups[len(b.groups)-1]
	*group = (*group)[:len(*group)+1]
	selected.isVerified = true
	if len(b.checks) == b.limit {
		b.verifySignatures()
	}
}

func (b *signatureBatch) verifySignatures() {
	if len(b.checks) == 0 {
		return
	}
	b.limit *= 2
	for _, invalid := range sigverify.FindInvalid(b.verifier, b.groups) {
		b.groupSources[invalid].isInvalid, b.hasFailed, b.limit = true, true, retryBatchSize
	}
	b.checks, b.groups, b.groupSources = b.checks[:0], b.groups[:0], b.groupSources[:0]
}
