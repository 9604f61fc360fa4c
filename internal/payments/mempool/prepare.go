package mempool

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

const (
	// Each preparation searches the unexecuted blocks and checks one batch of signatures. So it
	// waits for minPreparedCount transfers, and for one in preparationsPerBlock of a recent block.
	minPreparedCount, preparationsPerBlock = 64, 8
	// A forwarder with more than that part and maxPreparedCount is left to BuildPayload. Such batches come
	// from few validators at about the same time, so a second reading would only delay the proposal.
	maxPreparedCount = 512
)

// preparedTransfer is what PreparePayload has found out about a forwarded transfer.
type preparedTransfer struct {
	// If isIdentified is set, id, accounts and status are those after the executed block at height.
	id                       chain.Hash
	accounts                 ledger.TransferAccounts
	height                   chain.Height
	status                   replay.Status
	isIdentified, isVerified bool
}

// identifyUnprepared is identifyCandidates. It reads the ledger once per height for a candidate with a preparedTransfer.
func (p *Pool) identifyUnprepared(candidates []*candidate) []replay.Status {
	statuses := make([]replay.Status, len(candidates))
	var unread []*candidate
	var unreadIndexes []int
	for index, offered := range candidates {
		if record := offered.prepared; record != nil && record.isIdentified && record.height == p.executedHeight {
			offered.id, offered.accounts, statuses[index] = record.id, record.accounts, record.status
		} else {
			unread, unreadIndexes = append(unread, offered), append(unreadIndexes, index)
		}
	}
	for index, status := range p.identifyCandidates(unread) {
		read := unread[index]
		if statuses[unreadIndexes[index]] = status; read.prepared != nil {
			*read.prepared = preparedTransfer{read.id, read.accounts, p.executedHeight, status, true, read.isVerified}
		}
	}
	return statuses
}

// PreparePayload implements application.Pool. It assembles and discards a payload of the batches
// that are new since the last call. That records their accounts and the valid signatures
// for BuildPayload, whose selection does not change. Between two executed blocks it reads one batch
// per forwarder with its top-ups, and about one full block at most.
func (p *Pool) PreparePayload(unexecuted []application.Payload) {
	blockCapacity, stepCount := p.congestion.payloadLimit/typicalEntryBytes, p.congestion.recentCount/preparationsPerBlock
	if p.inbox.unpreparedCount < max(minPreparedCount, stepCount) || p.inbox.preparedCount >= blockCapacity {
		return
	}
	var sources []*source
	for peer := range p.inbox.forwarders {
		held := &p.inbox.forwarders[peer]
		if held.transferCount <= max(maxPreparedCount, stepCount) && held.preparedPartCount < len(held.parts) && (held.preparedPartCount != 0 || !held.wasPrepared) {
			held.prepared = append(held.prepared, make([]preparedTransfer, held.transferCount-len(held.prepared))...)
			sources = append(sources, p.inbox.newSource(peer, held.preparedPartCount))
			held.preparedPartCount, held.wasPrepared = len(held.parts), true
		}
	}
	if len(sources) == 0 {
		p.inbox.unpreparedCount = 0
		return
	}
	// The number of sources is not known yet, so each starts with the share that it has if all validators forward.
	reader := newSourceReader(sources, max(minReadLimit, blockCapacity/len(p.inbox.forwarders))*len(sources))
	assembly := p.assemblePayload(&reader, unexecuted, p.inbox.unpreparedCount, p.congestion.payloadLimit)
	assembly.builder.Build().Release()
	p.inbox.unpreparedCount = 0
	p.inbox.preparedCount += assembly.readCount
	for _, prepared := range sources {
		p.inbox.forwarders[prepared.peer].isInvalid = prepared.isInvalid
	}
}
