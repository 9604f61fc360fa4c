package mempool

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// A batch is a version byte, the number of ready transfers that it omits, a count and
// that many transfers in their canonical encoding. Earlier transfers have priority.
const (
	batchVersion  = 2
	maxBatchCount = maxForwardLimit + maxForwardLimit/2
	// MaxForwardBytes limits the result of CollectForward.
	MaxForwardBytes = 1 + 2 + 2 + maxBatchCount*transfer.Size
)

func encodeBatch(entries []*entry, omittedCount int) []byte {
	encoded := append(make([]byte, 0, 5+len(entries)*transfer.Size), batchVersion)
	encoded = codec.AppendCount(codec.AppendCount(encoded, min(omittedCount, maxBatchCount)), len(entries))
	for _, forwarded := range entries {
		encoded = forwarded.Append(encoded)
	}
	return encoded
}

// packedBatch is the concatenated transfers of a batch.
type packedBatch []byte

// Len returns the number of transfers.
func (b packedBatch) Len() int { return len(b) / transfer.Size }

// unwrapBatch checks the header and the size of a batch. It treats the empty string as an empty batch.
func unwrapBatch(encoded []byte) (batch packedBatch, omittedCount int, err error) {
	if len(encoded) == 0 {
		return nil, 0, nil
	}
	reader := codec.NewReader(encoded)
	if version := reader.ReadUint8(); version != batchVersion {
		reader.Failf("version is %d, expected %d", version, batchVersion)
	}
	omittedCount = reader.ReadCount(maxBatchCount, 0)
	batch = reader.ReadBytes(transfer.Size * reader.ReadCount(maxBatchCount, transfer.Size))
	if err := reader.Finish(); err != nil {
		return nil, 0, fmt.Errorf("%w forwarded batch: %w", chain.ErrInvalid, err)
	}
	return batch, omittedCount, nil
}

func (b packedBatch) decodeTransfers() ([]transfer.Transfer, error) {
	reader, transfers := codec.NewReader(b), make([]transfer.Transfer, b.Len())
	for index := range transfers {
		transfers[index] = transfer.Read(reader)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w forwarded batch: %w", chain.ErrInvalid, err)
	}
	return transfers, nil
}

// CollectForward implements application.Pool.
func (p *Pool) CollectForward(unexecuted []application.Payload) []byte {
	entries, omittedCount := p.collectEntries(unexecuted, true)
	if len(entries) == 0 {
		return nil
	}
	return encodeBatch(entries, omittedCount)
}

// NoteLeaderTimeout implements application.Pool.
func (p *Pool) NoteLeaderTimeout() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.congestion.window.recordTimeout(p.congestion.payloadLimit)
}

// collectEntries returns the queued transfers that unexecuted does not contain:
// first the ready ones, then the early ones, each in the order of appendInterleaved.
// Early transfers take the part of the limit that is left, and at least half of it.
func (p *Pool) collectEntries(unexecuted []application.Payload, isForwarded bool) (entries []*entry, omittedCount int) {
	p.mutex.Lock()
	defer p.unlockAndPublishCount()
	p.congestion.updateLimits(unexecuted)
	p.refreshQueues(unexecuted)
	var readyRuns, earlyRuns [][]*entry
	backlogCount := 0
	for _, queue := range p.queues {
		if queue.isParked {
			continue
		}
		start, end := queue.findReadyRange()
		if start < end {
			usableCount := queue.countUsable(end - start)
			readyRuns = append(readyRuns, queue.entries[start:start+usableCount])
			backlogCount += usableCount
		}
		if end < len(queue.entries) {
			earlyRuns = append(earlyRuns, queue.entries[end:])
		}
	}
	limit := p.congestion.payloadLimit / typicalEntryBytes
	if isForwarded {
		limit = p.congestion.getBatchLimit(backlogCount)
	}
	entries = appendInterleaved(make([]*entry, 0, min(len(p.ids), limit)), readyRuns, limit)
	omittedCount = backlogCount - len(entries)
	entries = appendInterleaved(entries, earlyRuns, max(limit-len(entries), limit/2))
	if isForwarded {
		p.stats.ForwardedTotal += uint64(len(entries))
	}
	return entries, omittedCount
}

// refreshQueues recomputes each sender's expected nonce as execution would, so
// the transfers of an orphaned block are offered again, and parks stalled senders.
// A parked sender needs no retries: the node that holds the missing nonce forwards
// it, and the block that contains it resumes the sender on every node.
func (p *Pool) refreshQueues(unexecuted []application.Payload) {
	p.advanceRound()
	if len(p.queues) == 0 {
		return
	}
	var filter senderFilter
	for _, queue := range p.queues {
		queue.scannedNonce = queue.ledgerNonce
		filter.addSender(&queue.sender)
	}
	visitUnexecuted(unexecuted, &filter, func(ordered *transfer.Transfer) {
		if queue := p.senders[ordered.Sender]; queue != nil && queue.scannedNonce == ordered.Nonce {
			queue.scannedNonce++
		}
	})
	for _, queue := range p.queues {
		if queue.scannedNonce != queue.expectedNonce {
			p.setExpectedNonce(queue, queue.scannedNonce)
		} else if p.isParkingDue(queue) {
			p.setParked(queue, true)
		}
	}
}

// isParkingDue reports whether queue has waited for its missing nonce long enough.
func (p *Pool) isParkingDue(queue *senderQueue) bool {
	roundLimit := uint64(ParkRounds)
	if queue.refusedNonce == queue.expectedNonce && p.congestion.isIdle() {
		// Idle rounds are long, and the client that was refused has had time to retry.
		roundLimit = historyBlocks
	}
	return p.round-queue.progressRound >= roundLimit && queue.entries[0].Nonce > queue.expectedNonce
}

// senderFilter is a set of the first two bytes of addresses. It saves the map
// look-up for most entries of a block. A chosen address only costs that look-up.
type senderFilter [256][256 / 8]uint8

func (f *senderFilter) addSender(sender *chain.PublicKey) {
	f[sender[0]][sender[1]/8] |= 1 << (sender[1] % 8)
}

func (f *senderFilter) mayContain(sender *chain.PublicKey) bool {
	return f[sender[0]][sender[1]/8]&(1<<(sender[1]%8)) != 0
}

// visitUnexecuted calls visit, in the order of execution, for each entry whose sender may be in filter.
func visitUnexecuted(unexecuted []application.Payload, filter *senderFilter, visit func(*transfer.Transfer)) {
	for _, payload := range unexecuted {
		entries := payload.(*ledger.Payload).GetEntries()
		for index := range entries {
			if filter.mayContain(&entries[index].Sender) {
				visit(&entries[index].Transfer)
			}
		}
	}
}
