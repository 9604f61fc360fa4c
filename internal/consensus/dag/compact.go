package dag

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Hostile validators can give each of their units a panorama of its own. An old panorama therefore
// keeps only four bits per entry: its difference from an anchor, which is the first stored panorama
// with the same MaxRound. Rule V2 keeps the entries of active validators that close.
const (
	// deltaBias maps the differences from -8 to 7 to four bits.
	deltaBias = 8
	maxDelta  = 15
)

// entryException is an entry that is too far from that of the anchor.
type entryException struct {
	validator chain.ValidatorIndex
	entry     Entry
}

// compactEntries holds the entries of a panorama that is no anchor.
type compactEntries struct {
	cache  *panoramaCache
	anchor []Entry
	// deltas has two entries per byte. It is nil until the panorama first leaves the cache.
	deltas     []byte
	exceptions []entryException
}

// panoramaCache limits the panoramas that have their entries expanded.
type panoramaCache struct {
	anchors map[chain.Round][]Entry
	// expanded is a ring in which the next panorama replaces the one at nextIndex.
	expanded  []*Panorama
	nextIndex int
}

// newPanoramaCache returns a cache for three rounds in which a third of the validators sign two
// explicit units each. Validation and finality detection rarely read anything older.
func newPanoramaCache(validatorCount int) *panoramaCache {
	return &panoramaCache{anchors: map[chain.Round][]Entry{}, expanded: make([]*Panorama, 2*validatorCount)}
}

// addPanorama takes a newly stored panorama.
func (c *panoramaCache) addPanorama(stored *Panorama) {
	anchor := c.anchors[stored.MaxRound]
	if anchor == nil {
		c.anchors[stored.MaxRound] = stored.entries
		return
	}
	stored.compact = &compactEntries{cache: c, anchor: anchor}
	c.replaceOldest(stored)
}

func (c *panoramaCache) replaceOldest(expanded *Panorama) {
	if oldest := c.expanded[c.nextIndex]; oldest != nil {
		oldest.compactEntries()
	}
	c.expanded[c.nextIndex] = expanded
	c.nextIndex = (c.nextIndex + 1) % len(c.expanded)
}

// GetEntries returns one entry per validator. The caller must not modify the slice.
func (p *Panorama) GetEntries() []Entry {
	if p.entries == nil {
		p.expandEntries()
	}
	return p.entries
}

func (p *Panorama) compactEntries() {
	entries, compact := p.entries, p.compact
	p.entries = nil
	if compact.deltas != nil {
		return
	}
	compact.deltas = make([]byte, (len(entries)+1)/2)
	for index, entry := range entries {
		if delta := entry - compact.anchor[index] + deltaBias; delta <= maxDelta {
			compact.deltas[index/2] |= byte(delta) << (4 * (index % 2))
		} else {
			compact.exceptions = append(compact.exceptions, entryException{chain.ValidatorIndex(index), entry})
		}
	}
}

func (p *Panorama) expandEntries() {
	compact := p.compact
	p.entries = slices.Clone(compact.anchor)
	for index := range p.entries {
		p.entries[index] += Entry(compact.deltas[index/2]>>(4*(index%2))&maxDelta) - deltaBias
	}
	for _, exception := range compact.exceptions {
		p.entries[exception.validator] = exception.entry
	}
	compact.cache.replaceOldest(p)
}
