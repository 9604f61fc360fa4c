package dag

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// recentPanoramasPerValidator keeps 20 rounds uncompacted when a tenth of the units are late.
	// Validation and finality detection rarely read anything older.
	recentPanoramasPerValidator = 2
	// entriesPerDifference makes a compacted panorama about a quarter of the size of its entries, or less.
	entriesPerDifference = 8
)

// entryDifference is an entry in which a compacted panorama differs from its base.
type entryDifference struct {
	validator chain.ValidatorIndex
	entry     Entry
}

// GetEntries returns one entry per validator. The caller must not modify the slice.
func (p *Panorama) GetEntries() []Entry {
	if p.entries == nil {
		p.expandEntries()
	}
	return p.entries
}

// expandEntries undoes the compaction for good, so no panorama is copied more than once.
func (p *Panorama) expandEntries() {
	p.entries = slices.Clone(p.latest.Panorama.entries)
	for _, difference := range p.differences {
		p.entries[difference.validator] = difference.entry
	}
}

// findDifferences returns the entries that differ from the base, latest.Panorama. A late
// unit's panorama has two. It returns nil if there are many, or if the base may be compacted.
func (p *Panorama) findDifferences() (differences []entryDifference) {
	if p.latest == nil || p.latest.Panorama.differences != nil {
		return nil
	}
	for index, entry := range p.latest.Panorama.entries {
		if p.entries[index] != entry {
			if len(differences) == len(p.entries)/entriesPerDifference {
				return nil
			}
			differences = append(differences, entryDifference{chain.ValidatorIndex(index), p.entries[index]})
		}
	}
	return differences
}

// compactOldest adds a newly stored panorama to the recent ones, and compacts the one that it displaces.
func (d *DAG) compactOldest(stored *Panorama) {
	stored.differences = stored.findDifferences()
	oldest := d.recentPanoramas[stored.Index%len(d.recentPanoramas)]
	if oldest != nil && oldest.differences != nil {
		oldest.entries = nil
	}
	d.recentPanoramas[stored.Index%len(d.recentPanoramas)] = stored
}
