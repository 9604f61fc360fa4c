package mempool

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/payments/ledger"
)

const (
	// A look-up costs about a hundredth of a signature check, and a pool holds the entries of about four blocks.
	// So the look-ups pay from one queued transfer per maxEntriesPerQueued entries of a payload.
	maxEntriesPerQueued = 16
	// verifiedChunkSize bounds one critical section of FindVerified.
	verifiedChunkSize = 512
)

// FindVerified marks entries whose signatures this pool has checked at their admission. It may mark fewer,
// and returns nil for none. It is safe for concurrent use.
func (p *Pool) FindVerified(entries []ledger.Entry) (isVerified []bool) {
	if int(p.queuedCount.Load())*maxEntriesPerQueued <= len(entries) {
		return nil
	}
	isVerified = make([]bool, 0, len(entries))
	for chunk := range slices.Chunk(entries, verifiedChunkSize) {
		p.mutex.Lock()
		for index := range chunk {
			// The id does not cover the signature.
			queued := p.entries[chunk[index].ID]
			isVerified = append(isVerified, queued != nil && queued.Signature == chunk[index].Signature)
		}
		p.mutex.Unlock()
	}
	return isVerified
}
