package mempool

import "github.com/bulrush-network/bulrush/internal/replica/application"

const (
	// Each preparation searches the unexecuted blocks and checks one batch of signatures. So it
	// waits for minPreparedCount transfers, and for one in preparationsPerBlock of a recent block.
	minPreparedCount, preparationsPerBlock = 64, 8
	// A forwarder with more than that part and maxPreparedCount is left to BuildPayload. Such batches come
	// from few validators at about the same time, so a second reading would only delay the proposal.
	maxPreparedCount = 512
)

// PreparePayload implements application.Pool. It assembles and discards a payload of the batches
// that are new since the last call. That reads their accounts, and records the valid signatures
// for BuildPayload, whose selection does not change. Between two executed blocks it reads one batch
// per forwarder with its top-ups, and about one full block at most.
func (p *Pool) PreparePayload(unexecuted []application.Payload) {
	blockCapacity, stepCount := p.congestion.payloadLimit/typicalEntryBytes, p.congestion.recentCount/preparationsPerBlock
	if p.inbox.unpreparedCount < max(minPreparedCount, stepCount) || p.inbox.preparedCount >= blockCapacity {
		return
	}
	var sources []*source
	for peer := range p.inbox.forwarders {
		prepared := &p.inbox.forwarders[peer]
		if prepared.transferCount <= max(maxPreparedCount, stepCount) && prepared.preparedPartCount < len(prepared.parts) && (prepared.preparedPartCount != 0 || !prepared.wasPrepared) {
			prepared.isVerified = append(prepared.isVerified, make([]bool, prepared.transferCount-len(prepared.isVerified))...)
			sources = append(sources, p.inbox.newSource(peer, prepared.preparedPartCount))
			prepared.preparedPartCount, prepared.wasPrepared = len(prepared.parts), true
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
