package mempool

import (
	"runtime"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/parallel"
	"github.com/bulrush-network/bulrush/internal/payments/prefixfilter"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// minPassSize is the number of candidates that a pass requests for a nearly full payload.
const minPassSize = 128

// minParallelCount is the fewest candidates that are worth a goroutine.
const minParallelCount = 256

// candidate is one transfer of one source.
type candidate struct {
	transfer.Transfer
	source   *source
	sender   *senderFunds
	id       chain.Hash
	hints    ledger.AccountHints
	accounts ledger.TransferAccounts
	// original is the first candidate with the same id. The id does not cover the signature.
	original *candidate
	// prepared is nil unless PreparePayload has taken the candidate's part of the source.
	prepared   *preparedTransfer
	isVerified bool
	// state is set in an original, and applies to all candidates with its id.
	state idState
}

type idState uint8

const (
	idAvailable idState = iota
	// idUnusable means that execution would drop the transfer with any balance.
	idUnusable
	// idSelected means that a candidate awaits its signature check.
	idSelected
	idAdded
)

// duplicateKey names an id of one source that another source offered first.
type duplicateKey struct {
	original *candidate
	source   *source
}

type senderFunds struct {
	// spendable is the least balance after the unexecuted blocks.
	spendable uint64
	// selected is added, plus the selection that awaits its signature check.
	added, selected reservation
	// addedCount and selectedCount are the numbers of their transfers, and unexecutedCount that of the sender's entries in the unexecuted blocks.
	addedCount, selectedCount, unexecutedCount int
	// passIndex is the pass that first read the sender.
	passIndex int
}

// blockAssembly builds one payload in passes, until it is full or no source can be read:
//
//  1. Read as many candidates as the payload has space for.
//  2. Select one candidate of each usable id that its sender's funds cover. The others cost no signature check.
//  3. Verify the selection. If sources fail, repeat step 2 without them, so a
//     forgery takes neither the id, the funds nor the space of a real transfer.
//  4. Add the selection to the payload, and credit the sources.
//
// A last pass adds overdrafts. One that applies after all can then take no other transfer's funds.
type blockAssembly struct {
	pool         *Pool
	unexecuted   []application.Payload
	builder      *ledger.PayloadBuilder
	verifier     candidateVerifier
	senders      map[chain.PublicKey]*senderFunds
	originals    map[chain.Hash]*candidate
	isDuplicated map[duplicateKey]bool
	// uncovered holds the usable candidates that no pass has added.
	uncovered []*candidate
	// freeIDCount is what the unexecuted blocks and the payload leave of the replay set's capacity.
	freeIDCount          int
	passIndex, readCount int
}

// BuildPayload implements application.Pool. It empties the inbox.
func (p *Pool) BuildPayload(unexecuted []application.Payload, maxBytes int) (application.Payload, []transport.PeerID) {
	local, _ := p.collectEntries(unexecuted, false)
	payloadLimit := min(p.congestion.payloadLimit, maxBytes)
	offeredCount := len(local) + int(p.inbox.count.Load())
	sources := p.takeSources(local)
	reader := newSourceReader(sources, payloadLimit/typicalEntryBytes)
	assembly := p.assemblePayload(&reader, unexecuted, offeredCount, payloadLimit)
	return assembly.builder.Build(), p.inbox.finishTurn(sources)
}

// assemblePayload runs the passes of a blockAssembly. offeredCount sizes its buffers.
func (p *Pool) assemblePayload(reader *sourceReader, unexecuted []application.Payload, offeredCount, payloadLimit int) *blockAssembly {
	expectedCount := min(offeredCount, payloadLimit/typicalEntryBytes)
	assembly := blockAssembly{
		pool: p, unexecuted: unexecuted, builder: p.config.Ledger.NewPayloadBuilder(payloadLimit, offeredCount),
		verifier: candidateVerifier{verifier: p.config.Verifier, batchSize: initialBatchSize * min(runtime.GOMAXPROCS(0), maxBatchFactor)},
		senders:  make(map[chain.PublicKey]*senderFunds, expectedCount), originals: make(map[chain.Hash]*candidate, expectedCount),
		isDuplicated: map[duplicateKey]bool{}, freeIDCount: p.config.Ledger.GetReplayState().FreeCount,
	}
	for _, payload := range unexecuted {
		assembly.freeIDCount -= len(payload.(*ledger.Payload).GetEntries())
	}
	for hasSpace := assembly.freeIDCount > 0; hasSpace; assembly.passIndex++ {
		candidates := reader.readCandidates(max(minPassSize, min(assembly.freeIDCount, (payloadLimit-assembly.builder.GetSize())/typicalEntryBytes)))
		if len(candidates) == 0 {
			assembly.addCandidates(assembly.uncovered, true)
			break
		}
		assembly.readCount += len(candidates)
		assembly.resolveCandidates(candidates)
		hasSpace = assembly.addCandidates(candidates, false)
		assembly.creditSources(candidates)
	}
	p.inbox.readTotal.Add(uint64(assembly.readCount))
	return &assembly
}

// takeSources empties the inbox. The first forwarder rotates, because
// the sources that come first get one more transfer into a full block.
func (p *Pool) takeSources(local []*entry) (sources []*source) {
	if len(local) > 0 {
		sources = append(sources, &source{local: local, transferCount: len(local), weight: len(local)})
	}
	for offset := range p.inbox.forwarders {
		peer := (uint64(p.executedHeight) + uint64(offset)) % uint64(len(p.inbox.forwarders))
		if p.inbox.forwarders[peer].transferCount > 0 {
			sources = append(sources, p.inbox.newSource(int(peer), 0))
			p.inbox.replaceParts(&p.inbox.forwarders[peer])
		}
	}
	return sources
}

// identifyCandidates sets the id and the accounts of each candidate, on all processors, and returns the statuses of the ids.
func (p *Pool) identifyCandidates(candidates []*candidate) []replay.Status {
	transfers, ids, keys := make([]*transfer.Transfer, len(candidates)), make([]chain.Hash, len(candidates)), make([]transfer.Key, len(candidates))
	statuses := make([]replay.Status, len(candidates))
	parallel.VisitRanges(len(candidates), minParallelCount, func(first, end int) {
		for index := first; index < end; index++ {
			transfers[index] = &candidates[index].Transfer
		}
		transfer.ComputeIDs(ids[first:end], p.config.Network.ChainID, func(index int) *transfer.Transfer { return transfers[first+index] })
		getHints := func(index int) ledger.AccountHints { return candidates[first+index].hints }
		for index, accounts := range p.config.Ledger.FindHintedAccounts(transfers[first:end], getHints) {
			offered := candidates[first+index]
			offered.id, offered.accounts, keys[first+index] = ids[first+index], accounts, offered.GetKey(ids[first+index])
		}
		found, _ := p.config.Ledger.LookupKeys(keys[first:end])
		copy(statuses[first:], found)
	})
	return statuses
}

// resolveCandidates sets the id, accounts, sender and original of each candidate, and the state of each new id.
func (a *blockAssembly) resolveCandidates(candidates []*candidate) {
	statuses := a.pool.identifyUnprepared(candidates)
	var senders []*senderFunds
	parallel.RunTasks(len(candidates), func() { a.resolveOriginals(candidates, statuses) }, func() { senders = a.resolveSenders(candidates) })
	for index, offered := range candidates {
		offered.sender = senders[index]
	}
}

func (a *blockAssembly) resolveOriginals(candidates []*candidate, statuses []replay.Status) {
	blockTime := a.pool.clock.predictTime(len(a.unexecuted))
	var newIDs prefixfilter.Filter
	for index, offered := range candidates {
		if offered.original = a.originals[offered.id]; offered.original == nil {
			offered.original, a.originals[offered.id] = offered, offered
			newIDs.AddKey(offered.id[:])
			if statuses[index] != replay.Unordered || !a.isExecutable(offered, blockTime) {
				offered.state = idUnusable
			}
		}
	}
	visitUnexecutedIDs(a.unexecuted, &newIDs, func(id *chain.Hash) {
		if original := a.originals[*id]; original != nil {
			original.state = idUnusable
		}
	})
}

// resolveSenders returns the funds of each candidate's sender. It writes to no candidate.
func (a *blockAssembly) resolveSenders(candidates []*candidate) []*senderFunds {
	var newSenders prefixfilter.Filter
	senders, created, fee := make([]*senderFunds, len(candidates)), make([]senderFunds, 0, len(candidates)), a.pool.fee.Load()
	for index, offered := range candidates {
		if senders[index] = a.senders[offered.Sender]; senders[index] == nil {
			created = append(created, senderFunds{spendable: offered.accounts.SenderSpendable, passIndex: a.passIndex})
			senders[index] = &created[len(created)-1]
			a.senders[offered.Sender] = senders[index]
			newSenders.AddKey(offered.Sender[:])
		}
	}
	visitUnexecuted(a.unexecuted, func(ordered *ledger.Entry) {
		if !newSenders.MayContain(ordered.Sender[:]) {
			return
		}
		// An overdraft takes everything, since an incoming payment may let it apply.
		if funds := a.senders[ordered.Sender]; funds != nil && funds.passIndex == a.passIndex {
			funds.spendable -= min(ordered.Amount+fee, funds.spendable)
			funds.unexecutedCount++
		}
	})
	return senders
}

// isExecutable reports whether a block with a time from the last executed one up to latestTime can order the transfer.
func (a *blockAssembly) isExecutable(offered *candidate, latestTime chain.Timestamp) bool {
	clock := &a.pool.clock
	return offered.accounts.SenderIndex != ledger.NoAccount && offered.MaxFee >= a.pool.fee.Load() &&
		!offered.IsExpired(latestTime) && !offered.IsEarly(clock.executedTime, clock.windowSeconds) && !sigverify.IsSmallOrder(offered.Sender)
}

// addCandidates selects, verifies and adds candidates, and reports whether the payload has space left.
func (a *blockAssembly) addCandidates(candidates []*candidate, areOverdrafts bool) (hasSpace bool) {
	selected := a.selectCandidates(candidates, areOverdrafts)
	for !a.verifier.verifyCandidates(selected) {
		for _, reverted := range selected {
			reverted.original.state, reverted.sender.selected = idAvailable, reverted.sender.added
			reverted.sender.selectedCount = reverted.sender.addedCount
		}
		selected = a.selectCandidates(candidates, areOverdrafts)
	}
	for _, added := range selected {
		if !a.builder.AddWithAccounts(&added.Transfer, added.id, added.accounts) {
			return false
		}
		added.original.state, added.sender.added = idAdded, added.sender.selected
		added.sender.addedCount++
		a.freeIDCount--
	}
	return a.freeIDCount > 0
}

func (a *blockAssembly) selectCandidates(candidates []*candidate, areOverdrafts bool) []*candidate {
	selected, fee := make([]*candidate, 0, len(candidates)), a.pool.fee.Load()
	for _, offered := range candidates {
		if offered.original.state != idAvailable || offered.source.isInvalid || len(selected) == a.freeIDCount {
			continue
		}
		funds := offered.sender
		if !a.pool.shares.permitsTransfer(&offered.Sender, funds.unexecutedCount+funds.selectedCount, a.freeIDCount-len(selected)) {
			continue
		}
		if areOverdrafts && funds.selected.checkOverdraft(fee, funds.spendable) == "" || !areOverdrafts && funds.selected.covers(offered.Amount+fee, funds.spendable) {
			funds.selected.addTransfer(offered.Amount, fee, areOverdrafts)
			funds.selectedCount++
			selected, offered.original.state = append(selected, offered), idSelected
		}
	}
	return selected
}

// creditSources counts a candidate as usable if the payload has its id, or if pending transfers have taken
// its funds. A client can give every honest forwarder those. A source's repetitions of an id do not count.
func (a *blockAssembly) creditSources(candidates []*candidate) {
	for _, offered := range candidates {
		original := offered.original
		if original != offered {
			key := duplicateKey{original, offered.source}
			if original.source == offered.source || a.isDuplicated[key] {
				continue
			}
			a.isDuplicated[key] = true
		}
		if original.state == idAvailable {
			a.uncovered = append(a.uncovered, offered)
		}
		if original.state == idAdded || original.state == idAvailable && offered.Amount+a.pool.fee.Load() <= offered.accounts.SenderSpendable {
			offered.source.usableCount++
		}
	}
}
