package mempool

import (
	"math"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

const (
	// minPassSize is the number of candidates that a pass requests for a nearly full payload.
	minPassSize = 128
	// noNonce is the next nonce of a sender that cannot spend. Every nonce is stale for it.
	noNonce = math.MaxUint64
)

// candidate is one transfer of one source.
type candidate struct {
	transfer.Transfer
	source   *source
	sender   *senderState
	id       chain.Hash
	accounts ledger.TransferAccounts
	// priority is the position in the order of reading.
	priority int
	// alternative is the next candidate with the same sender and nonce, from another source.
	alternative *candidate
	// sourceIndex is the position in the source.
	sourceIndex int32
	isVerified  bool
}

// senderProgress describes a sender's transfers in the payload.
type senderProgress struct {
	nextNonce uint64
	coverage
}

type senderState struct {
	// firstNonce and spendable are the sender's next nonce and least balance after the ledger and the unexecuted blocks.
	firstNonce, spendable uint64
	// selected is added, followed by the selection that awaits its signature check.
	added, selected senderProgress
	// passIndex is the pass that first read the sender.
	passIndex int
	// firstOffer is the first candidate with firstNonce. Most senders have no other, and need no map entry.
	firstOffer     *candidate
	hasLaterOffers bool
}

type nonceKey struct {
	sender *senderState
	nonce  uint64
}

// blockAssembly builds one payload in passes, until it is full or no source can be read:
//
//  1. Read as many candidates as the payload has space for.
//  2. Select each candidate that has its sender's next nonce, and then the earlier
//     candidates that continue it. Duplicates, stale nonces and gaps cost no signature check.
//  3. Verify the selection. If sources fail, repeat step 2 without them, so a
//     forgery takes neither the nonce nor the space of a real transfer.
//  4. Add the selection to the payload, and credit each source that offered one of its nonces.
type blockAssembly struct {
	config     *Config
	unexecuted []application.Payload
	builder    *ledger.PayloadBuilder
	senders    map[chain.PublicKey]*senderState
	// offers holds the first candidate of each sender and nonce above firstNonce.
	offers               map[nonceKey]*candidate
	passIndex, readCount int
}

// BuildPayload implements application.Pool. It empties the inbox.
func (p *Pool) BuildPayload(
	unexecuted []application.Payload, maxBytes int,
) (application.Payload, []transport.PeerID) {
	local, _ := p.collectEntries(unexecuted, false)
	// Only the loop writes payloadLimit, so the loop reads it without the lock.
	payloadLimit := min(p.congestion.payloadLimit, maxBytes)
	offeredCount := len(local) + int(p.inbox.count.Load())
	sources := p.takeSources(local)
	reader := newSourceReader(sources, payloadLimit/typicalEntryBytes)
	assembly := p.assemblePayload(&reader, unexecuted, offeredCount, payloadLimit)
	return assembly.builder.Build(), p.inbox.finishTurn(sources)
}

// assemblePayload runs the passes of a blockAssembly. offeredCount sizes its buffers.
func (p *Pool) assemblePayload(
	reader *sourceReader, unexecuted []application.Payload, offeredCount, payloadLimit int,
) *blockAssembly {
	blockCapacity := payloadLimit / typicalEntryBytes
	verifier := candidateVerifier{verifier: p.config.Verifier, batchSize: initialBatchSize}
	assembly := blockAssembly{
		config: &p.config, unexecuted: unexecuted, builder: p.config.Ledger.NewPayloadBuilder(payloadLimit, offeredCount),
		senders: make(map[chain.PublicKey]*senderState, min(offeredCount, blockCapacity)),
		offers:  make(map[nonceKey]*candidate, min(offeredCount, blockCapacity)/2),
	}
	for hasSpace := true; hasSpace; assembly.passIndex++ {
		candidates := reader.readCandidates(max(minPassSize, (payloadLimit-assembly.builder.GetSize())/typicalEntryBytes))
		if len(candidates) == 0 {
			break
		}
		assembly.resolveSenders(candidates)
		assembly.recordOffers(candidates)
		selected := assembly.selectCandidates(candidates)
		for !verifier.verifyCandidates(selected) {
			selected = assembly.selectCandidates(candidates)
		}
		hasSpace = assembly.addSelection(selected)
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
		if len(p.inbox.forwarders[peer].batch) > 0 {
			sources = append(sources, p.inbox.newSource(int(peer)))
			p.inbox.replaceBatch(&p.inbox.forwarders[peer], nil)
		}
	}
	return sources
}

// resolveSenders sets the accounts and the sender of each candidate.
func (a *blockAssembly) resolveSenders(candidates []candidate) {
	transfers := make([]*transfer.Transfer, len(candidates))
	for index := range candidates {
		transfers[index] = &candidates[index].Transfer
	}
	var filter senderFilter
	created := make([]senderState, 0, len(candidates))
	for index, accounts := range a.config.Ledger.FindAccounts(transfers) {
		offered := &candidates[index]
		offered.accounts, offered.sender = accounts, a.senders[offered.Sender]
		if offered.sender != nil {
			continue
		}
		sender := senderState{firstNonce: accounts.SenderNonce, spendable: accounts.SenderSpendable, passIndex: a.passIndex}
		if accounts.SenderIndex == ledger.NoAccount || sigverify.IsSmallOrder(offered.Sender) {
			sender.firstNonce = noNonce
		}
		created = append(created, sender)
		offered.sender = &created[len(created)-1]
		a.senders[offered.Sender] = offered.sender
		filter.addSender(&offered.Sender)
	}
	visitUnexecuted(a.unexecuted, &filter, func(ordered *transfer.Transfer) {
		sender := a.senders[ordered.Sender]
		if sender != nil && sender.passIndex == a.passIndex && sender.firstNonce == ordered.Nonce {
			sender.firstNonce++
			sender.spendable -= min(ordered.Amount, sender.spendable)
		}
	})
	for index := range created {
		created[index].added.nextNonce = created[index].firstNonce
	}
}

func (a *blockAssembly) getOffer(sender *senderState, nonce uint64) *candidate {
	switch {
	case nonce == sender.firstNonce:
		return sender.firstOffer
	case sender.hasLaterOffers:
		return a.offers[nonceKey{sender, nonce}]
	default:
		return nil
	}
}

func (a *blockAssembly) setOffer(offered *candidate) {
	if offered.Nonce == offered.sender.firstNonce {
		offered.sender.firstOffer = offered
	} else {
		a.offers[nonceKey{offered.sender, offered.Nonce}], offered.sender.hasLaterOffers = offered, true
	}
}

// recordOffers indexes the candidates by sender and nonce. A source's repetitions of a nonce are ignored.
func (a *blockAssembly) recordOffers(candidates []candidate) {
	for index := range candidates {
		offered := &candidates[index]
		offered.priority = a.readCount
		a.readCount++
		if offered.Nonce < offered.sender.firstNonce {
			continue
		}
		last := a.getOffer(offered.sender, offered.Nonce)
		if last == nil {
			a.setOffer(offered)
			continue
		}
		for last.source != offered.source && last.alternative != nil {
			last = last.alternative
		}
		if last.source == offered.source {
			continue
		}
		last.alternative = offered
		if offered.Nonce < offered.sender.added.nextNonce {
			offered.source.usableCount++
		}
	}
}

// findNextOffer returns the candidate that continues the sender's selection, if its priority is at most maxPriority.
func (a *blockAssembly) findNextOffer(sender *senderState, maxPriority int) *candidate {
	offered := a.getOffer(sender, sender.selected.nextNonce)
	for ; offered != nil && offered.priority <= maxPriority; offered = offered.alternative {
		if !offered.source.isInvalid && sender.selected.canAdd(offered.Amount, sender.spendable) {
			return offered
		}
	}
	return nil
}

// selectCandidates returns the transfers that the candidates of one pass make executable, with their ids.
func (a *blockAssembly) selectCandidates(candidates []candidate) []*candidate {
	for index := range candidates {
		sender := candidates[index].sender
		sender.selected = sender.added
	}
	selected, unhashed := make([]*candidate, 0, len(candidates)), make([]*candidate, 0, len(candidates))
	for index := range candidates {
		sender, priority := candidates[index].sender, candidates[index].priority
		if candidates[index].Nonce != sender.selected.nextNonce {
			continue
		}
		for next := a.findNextOffer(sender, priority); next != nil; next = a.findNextOffer(sender, priority) {
			sender.selected.nextNonce++
			sender.selected.addTransfer(next.Amount, sender.spendable)
			selected = append(selected, next)
			if next.id == (chain.Hash{}) {
				unhashed = append(unhashed, next)
			}
		}
	}
	ids := make([]chain.Hash, len(unhashed))
	transfer.ComputeIDs(ids, a.config.Network.ChainID, func(index int) *transfer.Transfer {
		return &unhashed[index].Transfer
	})
	for index, hashed := range unhashed {
		hashed.id = ids[index]
	}
	return selected
}

// addSelection reports whether all of selected fit into the payload.
func (a *blockAssembly) addSelection(selected []*candidate) bool {
	for _, added := range selected {
		if !a.builder.AddWithAccounts(&added.Transfer, added.id, added.accounts) {
			return false
		}
		added.sender.added = added.sender.selected
		for offered := a.getOffer(added.sender, added.Nonce); offered != nil; offered = offered.alternative {
			offered.source.usableCount++
		}
	}
	return true
}
