package mempool

import (
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// One part in reservedDivisor of a block is divided equally among the sources.
	reservedDivisor = 2
	// proportionalSteps is the resolution with which the rest is divided.
	proportionalSteps = 64
	// maxWeightBlocks limits the sum of the weights, in full blocks. The largest weights are lowered first.
	maxWeightBlocks = 6
	// A source's read limit starts at an equal share of the block, and at least at minReadLimit.
	// It doubles as long as each usable transfer accounts for at most readsPerUsable further reads.
	minReadLimit   = 32
	readsPerUsable = 3
)

// source is this node's pool or the batch of one validator.
type source struct {
	peer transport.PeerID
	// The source's transferCount transfers are either in local, or in reader, up to the index partEnd, and unreadParts.
	local                  []*entry
	reader                 codec.Reader
	compact                transfer.CompactCodec
	unreadParts            []packedBatch
	transferCount, partEnd int
	// prepared has an element for each of the first forwarded transfers.
	prepared []preparedTransfer
	// weight is the size of the backlog that the transfers are the start of.
	weight int
	// The first readCount transfers were read. creditSources has counted usableCount of them.
	readCount, readLimit, usableCount int
	isInvalid                         bool
}

// readCandidate decodes the source's next transfer, and reports whether that succeeded.
func (s *source) readCandidate(read *candidate) bool {
	index := s.readCount
	s.readCount++
	read.source = s
	if s.local != nil {
		read.Transfer, read.hints, read.isVerified = s.local[index].Transfer, s.local[index].hints, true
		return true
	}
	if index == s.partEnd {
		part := s.unreadParts[0]
		s.reader, s.compact = *codec.NewReader(part.transfers), transfer.CompactCodec{}
		s.unreadParts, s.partEnd = s.unreadParts[1:], index+part.count
	}
	s.compact.ReadTransfer(&s.reader, &read.Transfer)
	read.hints = readHints(&s.reader)
	if index < len(s.prepared) {
		read.prepared, read.isVerified = &s.prepared[index], s.prepared[index].isVerified
	}
	s.isInvalid = s.isInvalid || s.reader.Err() != nil
	return !s.isInvalid
}

// sourceReader reads the sources in order of priority. Step 0 of that order is each
// source's reserved share of the block. Each further step ends at the same fraction of every
// source's weight, so all backlogs take equally long. The last step is all that is left.
type sourceReader struct {
	sources                         []*source
	reservedCount, initialReadLimit int
}

func newSourceReader(sources []*source, blockCapacity int) sourceReader {
	equalShare := blockCapacity / max(1, len(sources))
	reader := sourceReader{sources, 1 + equalShare/reservedDivisor, max(minReadLimit, equalShare)}
	maxTotalWeight := maxWeightBlocks * blockCapacity
	maxWeight := sort.Search(maxTotalWeight, func(limit int) bool {
		totalWeight := 0
		for _, weighed := range sources {
			totalWeight += min(weighed.weight, limit)
		}
		return totalWeight >= maxTotalWeight
	})
	for _, limited := range sources {
		limited.readLimit, limited.weight = reader.initialReadLimit, min(limited.weight, maxWeight)
	}
	return reader
}

// countUnread returns the number of unread transfers that a source has in the steps up to step.
func (r *sourceReader) countUnread(counted *source, step int) int {
	end := counted.transferCount
	if step < proportionalSteps {
		end = min(end, max(r.reservedCount, counted.weight*step/proportionalSteps))
	}
	return max(0, end-counted.readCount)
}

// readCandidates reads the next steps that together hold at least count transfers. A source that
// reaches its read limit in this call keeps its part of count, since its limit may rise before the next.
func (r *sourceReader) readCandidates(count int) []*candidate {
	var readable []*source
	for _, limited := range r.sources {
		for 2*limited.readLimit <= r.initialReadLimit+readsPerUsable*limited.usableCount {
			limited.readLimit *= 2
		}
		if !limited.isInvalid && limited.readCount < min(limited.readLimit, limited.transferCount) {
			readable = append(readable, limited)
		}
	}
	lastStep := sort.Search(proportionalSteps, func(step int) bool {
		unreadCount := 0
		for _, counted := range readable {
			unreadCount += r.countUnread(counted, step)
		}
		return unreadCount >= count
	})
	countReadable := func(counted *source, step int) int {
		return min(r.countUnread(counted, step), counted.readLimit-counted.readCount)
	}
	totalCount := 0
	for _, counted := range readable {
		totalCount += countReadable(counted, lastStep)
	}
	unused, candidates := make([]candidate, totalCount), make([]*candidate, 0, totalCount)
	for step := 0; len(unused) > 0; step++ {
		for _, offering := range readable {
			for range countReadable(offering, step) {
				if offering.readCandidate(&unused[0]) {
					candidates = append(candidates, &unused[0])
				}
				unused = unused[1:]
			}
		}
	}
	if len(candidates) == 0 && totalCount > 0 {
		// Every source that was read is invalid now, and the others may have transfers in later steps.
		return r.readCandidates(count)
	}
	return candidates
}
