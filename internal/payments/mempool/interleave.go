package mempool

import "slices"

const (
	turnPeriod = 8
	// positionBits holds any position in a pool.
	positionBits = 20
)

// interleaveSenders returns up to limit of waiting, which is in the order of admission. One entry in turnPeriod
// is from the next sender in turn, so a few transfers can pass a busy sender's backlog. The rest are from the
// oldest height, at which senders alternate, so the others cannot starve that sender. It requires the pool's lock.
func interleaveSenders(waiting []*entry, limit int) []*entry {
	if limit == 0 {
		return nil
	}
	// turns holds one index per sender, and nextIndexes links the indexes of one sender. Its last link is 0.
	turns, nextIndexes := make([]int32, 0, len(waiting)+limit/turnPeriod+1), make([]int32, len(waiting))
	byAge := make([]uint64, len(waiting))
	for index, queued := range waiting {
		owner := queued.sender
		if owner.waitingCount == 0 {
			turns = append(turns, int32(index))
		} else {
			nextIndexes[owner.lastIndex] = int32(index)
		}
		byAge[index] = (uint64(queued.height-waiting[0].height)<<positionBits|uint64(owner.waitingCount))<<positionBits | uint64(index)
		owner.lastIndex, owner.waitingCount = int32(index), owner.waitingCount+1
	}
	for _, index := range turns {
		waiting[index].sender.waitingCount = 0
	}
	slices.Sort(byAge)
	selected, isTaken := make([]*entry, 0, min(len(waiting), limit)), make([]bool, len(waiting))
	for len(selected) < cap(selected) {
		var index int32
		if len(selected)%turnPeriod == 0 {
			index, turns = turns[0], turns[1:]
			for isTaken[index] && nextIndexes[index] != 0 {
				index = nextIndexes[index]
			}
			if nextIndexes[index] != 0 {
				turns = append(turns, nextIndexes[index])
			}
		} else {
			index, byAge = int32(byAge[0]&(1<<positionBits-1)), byAge[1:]
		}
		if !isTaken[index] {
			selected, isTaken[index] = append(selected, waiting[index]), true
		}
	}
	return selected
}
