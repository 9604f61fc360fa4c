package finality

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// noSlot stands for an entry that cites no unit.
const noSlot = ^chain.Slot(0)

// citedSlots groups the entries of one panorama by the slot of the cited unit. A pipelined round has
// about ten groups. The bits of equivocators are arbitrary.
type citedSlots struct {
	panorama *dag.Panorama
	// slots descend. words has an empty bitmap, and then for each slot that of the entries at or after it.
	slots     []chain.Slot
	words     []uint64
	wordCount int
}

// getCitedFrom returns the validators whose entry is at or after slot.
func (c *citedSlots) getCitedFrom(slot chain.Slot) bitmap {
	count := 0
	for count < len(c.slots) && c.slots[count] >= slot {
		count++
	}
	return c.words[count*c.wordCount:][:c.wordCount]
}

// citationIndex computes and caches the citedSlots of panoramas without reading a cited unit.
type citationIndex struct {
	graph *dag.DAG
	// slotsByEntry has the slots of the first unitCount units that are on a first chain, by sequence and
	// creator. Validators advance together, so a panorama reads few rows.
	slotsByEntry [][]chain.Slot
	unitCount    int
	// cached is indexed by Panorama.Index. Its non-nil values are those of ring, in which the next
	// panorama replaces the one at nextIndex.
	cached, ring []*citedSlots
	nextIndex    int
	// entrySlots is a temporary: for each validator, the slot of its entry or noSlot.
	entrySlots []chain.Slot
}

// newCitationIndex returns an index whose cache has as many panoramas as the DAG keeps expanded.
func newCitationIndex(graph *dag.DAG) citationIndex {
	count := graph.Validators.Len()
	return citationIndex{graph: graph, ring: make([]*citedSlots, 2*count), entrySlots: make([]chain.Slot, count)}
}

// updateSlots reads the units that were added since the last call.
func (c *citationIndex) updateSlots() {
	units := c.graph.GetUnits()[c.unitCount:]
	c.unitCount += len(units)
	for _, unit := range units {
		if unit.IsFork {
			continue
		}
		if int(unit.Sequence) == len(c.slotsByEntry) {
			c.slotsByEntry = append(c.slotsByEntry, make([]chain.Slot, len(c.entrySlots)))
		}
		c.slotsByEntry[unit.Sequence][unit.Creator] = unit.Body.GetSlot()
	}
}

// getCitedSlots returns the groups of a stored panorama. They are valid until the next call.
func (c *citationIndex) getCitedSlots(panorama *dag.Panorama) *citedSlots {
	if panorama.Index < len(c.cached) && c.cached[panorama.Index] != nil {
		return c.cached[panorama.Index]
	}
	groups := c.ring[c.nextIndex]
	if groups == nil {
		groups = &citedSlots{wordCount: countWords(len(c.entrySlots))}
	} else {
		c.cached[groups.panorama.Index] = nil
	}
	c.cached = extendSlice(c.cached, panorama.Index+1)
	c.cached[panorama.Index], c.ring[c.nextIndex] = groups, groups
	c.nextIndex = (c.nextIndex + 1) % len(c.ring)
	c.groupEntries(groups, panorama)
	return groups
}

// groupEntries overwrites groups with those of panorama.
func (c *citationIndex) groupEntries(groups *citedSlots, panorama *dag.Panorama) {
	slots := groups.slots[:0]
	for validator, entry := range panorama.GetEntries() {
		// None wraps around, so it is out of range like Faulty.
		c.entrySlots[validator] = noSlot
		if sequence := uint32(entry - 1); sequence < uint32(len(c.slotsByEntry)) {
			slot := c.slotsByEntry[sequence][validator]
			if c.entrySlots[validator] = slot; !slices.Contains(slots, slot) {
				slots = append(slots, slot)
			}
		}
	}
	slices.Sort(slots)
	slices.Reverse(slots)
	wordCount := groups.wordCount
	words := extendSlice(groups.words[:0], (len(slots)+1)*wordCount)
	for validator, slot := range c.entrySlots {
		if slot != noSlot {
			bitmap(words[(slices.Index(slots, slot)+1)*wordCount:]).addValidator(chain.ValidatorIndex(validator))
		}
	}
	for index := wordCount; index < len(words); index++ {
		words[index] |= words[index-wordCount]
	}
	groups.panorama, groups.slots, groups.words = panorama, slots, words
}
