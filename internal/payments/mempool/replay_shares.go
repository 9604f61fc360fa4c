package mempool

import (
	"encoding/binary"
	"math"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
)

// One part in replayReserveDivisor of the replay set is the reserve.
const replayReserveDivisor = 4

// replayShares keeps the reserve of the replay set for the senders that have few ids in it (journal/bugs/one-sender-filled-the-replay-set.md).
// It is a policy of pools and leaders. Execution does not depend on it.
type replayShares struct {
	reserveCount  int
	windowSeconds uint64
	// freeCount is the free capacity after the last executed block.
	freeCount int
	// periods counts the ids that were ordered while freeCount was under twice the reserve.
	// The unexpired ids are within one expiry window, so they belong to two consecutive periods.
	periods [2]expiryPeriod
}

// expiryPeriod counts the ids whose expiry divided by the window is index.
type expiryPeriod struct {
	index uint64
	// countBySender has the keys of getSenderKey.
	countBySender map[uint64]uint32
}

func newReplayShares(parameters *chain.Parameters, freeCount int) replayShares {
	return replayShares{reserveCount: parameters.GetReplayCapacity() / replayReserveDivisor, windowSeconds: parameters.GetExpiryWindowSeconds(), freeCount: freeCount}
}

func getSenderKey(sender *chain.PublicKey) uint64 { return binary.LittleEndian.Uint64(sender[:]) }

// recordBlock counts the ordered entries of the block after which the replay set has state.
func (s *replayShares) recordBlock(state ledger.ReplayState, entries []ledger.Entry, outcomes []byte) {
	s.freeCount = state.FreeCount
	currentIndex := uint64(state.Time) / 1000 / s.windowSeconds
	for index := currentIndex; index < currentIndex+2; index++ {
		if s.periods[index%2].index != index {
			s.periods[index%2] = expiryPeriod{index: index}
		}
	}
	if s.freeCount >= 2*s.reserveCount {
		return
	}
	for index := range entries {
		if outcomes[index] == ledger.Dropped {
			continue
		}
		period := &s.periods[entries[index].ExpiresAt/s.windowSeconds%2]
		if period.countBySender == nil {
			period.countBySender = map[uint64]uint32{}
		}
		period.countBySender[getSenderKey(&entries[index].Sender)]++
	}
}

// permitsTransfer reports whether sender may add an id to a set with space for freeCount, beside pendingCount of its own that are not executed.
// Within the reserve, the limit per sender falls exponentially from reserveCount to 1. So the part that a flood takes grows with the logarithm of its number of accounts.
func (s *replayShares) permitsTransfer(sender *chain.PublicKey, pendingCount, freeCount int) bool {
	if freeCount >= s.reserveCount {
		return true
	}
	key, reserve := getSenderKey(sender), float64(s.reserveCount)
	idCount := pendingCount + int(s.periods[0].countBySender[key]) + int(s.periods[1].countBySender[key])
	return idCount == 0 || float64(idCount) < math.Pow(reserve, float64(freeCount)/reserve)
}

// countDeferredEntries returns the number of entries, without overdrafts, that leaders skip until ids expire.
func (s *replayShares) countDeferredEntries(queue []*entry) (deferredCount int) {
	if s.freeCount-len(queue) >= s.reserveCount {
		return 0
	}
	freeCount, permittedCounts := s.freeCount, map[*sender]int{}
	for _, queued := range queue {
		switch {
		case queued.isOverdraft:
		case s.permitsTransfer(&queued.Sender, permittedCounts[queued.sender], freeCount):
			permittedCounts[queued.sender]++
			freeCount--
		default:
			deferredCount++
		}
	}
	return deferredCount
}
