package finality

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// slotBoundary turns entries into slots for one slot: on a first chain, an entry is at or after that
// slot if and only if it exceeds the number of earlier units.
type slotBoundary struct {
	slot chain.Slot
	// earlierCounts has, for each validator, the number of its first-chain units before slot.
	earlierCounts []dag.Entry
	// citedOffsets locates the result of getCitedFrom for each panorama in citedWords.
	citedOffsets map[*dag.Panorama]int
	citedWords   []uint64
	isUsed       bool
}

// citationIndex finds the validators that a panorama cites at or after a slot. It keeps the results
// for the slots that the searches of the last round have used.
type citationIndex struct {
	graph *dag.DAG
	// boundaries are up to date with the first unitCount units. unused holds evicted ones for reuse.
	boundaries, unused []*slotBoundary
	unitCount          int
	highestRound       chain.Round
}

// updateBoundaries reads the units that were added since the last call.
func (c *citationIndex) updateBoundaries() {
	units, lastRound := c.graph.GetUnits()[c.unitCount:], c.highestRound
	c.unitCount += len(units)
	var highestBoundary chain.Slot
	for _, boundary := range c.boundaries {
		highestBoundary = max(highestBoundary, boundary.slot)
	}
	for _, unit := range units {
		c.highestRound = max(c.highestRound, unit.Body.Round)
		if unit.Body.GetSlot() >= highestBoundary || unit.IsFork {
			continue
		}
		for _, boundary := range c.boundaries {
			if unit.Body.GetSlot() < boundary.slot {
				boundary.earlierCounts[unit.Creator] = unit.GetEntry()
			}
		}
	}
	if c.highestRound > lastRound {
		c.evictUnused()
	}
}

func (c *citationIndex) evictUnused() {
	c.boundaries = slices.DeleteFunc(c.boundaries, func(boundary *slotBoundary) bool {
		if !boundary.isUsed {
			c.unused = append(c.unused, boundary)
			return true
		}
		boundary.isUsed = false
		return false
	})
}

func (c *citationIndex) openBoundary(slot chain.Slot) *slotBoundary {
	for _, boundary := range slices.Backward(c.boundaries) {
		if boundary.slot == slot {
			return boundary
		}
	}
	if len(c.unused) == 0 {
		counts := make([]dag.Entry, c.graph.Validators.Len())
		c.unused = append(c.unused, &slotBoundary{earlierCounts: counts, citedOffsets: map[*dag.Panorama]int{}})
	}
	boundary := c.unused[len(c.unused)-1]
	c.unused, c.boundaries = c.unused[:len(c.unused)-1], append(c.boundaries, boundary)
	boundary.slot, boundary.citedWords = slot, boundary.citedWords[:0]
	clear(boundary.citedOffsets)
	for index := range boundary.earlierCounts {
		units := c.graph.GetChain(chain.ValidatorIndex(index))
		laterCount := findFirst(len(units), func(distance int) bool {
			return units[len(units)-1-distance].Body.GetSlot() < slot
		})
		boundary.earlierCounts[index] = dag.Entry(len(units) - laterCount)
	}
	return boundary
}

// getCitedFrom returns the validators whose entry in panorama is at or after slot. The bits of
// equivocators are arbitrary. The result is valid until the next call of updateBoundaries.
func (c *citationIndex) getCitedFrom(panorama *dag.Panorama, slot chain.Slot) bitmap {
	boundary := c.openBoundary(slot)
	boundary.isUsed = true
	offset, found := boundary.citedOffsets[panorama]
	if !found {
		offset = len(boundary.citedWords)
		boundary.citedOffsets[panorama] = offset
		boundary.citedWords = appendGreater(boundary.citedWords, panorama.GetEntries(), boundary.earlierCounts)
	}
	return boundary.citedWords[offset:]
}

// appendGreater appends the bitmap of the indexes at which entries exceeds limits. It has no
// branch on the data, which hostile panoramas would make unpredictable.
func appendGreater(words []uint64, entries, limits []dag.Entry) []uint64 {
	for first := 0; first < len(entries); first += 64 {
		end := min(first+64, len(entries))
		wordEntries, wordLimits := entries[first:end], limits[first:end]
		var word uint64
		for index, entry := range wordEntries {
			word = word>>1 | (uint64(wordLimits[index])-uint64(entry))&(1<<63)
		}
		word >>= 64 - len(wordEntries)
		words = append(words, word)
	}
	return words
}
