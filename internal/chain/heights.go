package chain

import (
	"fmt"
	"slices"
	"strings"
)

// maxFormattedRanges limits the ranges that HeightRanges.String lists.
const maxFormattedRanges = 8

// HeightRange holds the heights from First to Last. It is empty if Last < First.
type HeightRange struct{ First, Last Height }

// HeightRanges holds ascending, non-empty ranges that neither overlap nor touch.
type HeightRanges []HeightRange

// FindNext returns the first range that ends at or above height.
func (r HeightRanges) FindNext(height Height) (next HeightRange, found bool) {
	index := slices.IndexFunc(r, func(candidate HeightRange) bool { return candidate.Last >= height })
	if index < 0 {
		return HeightRange{}, false
	}
	return r[index], true
}

// Contains reports whether a range holds height.
func (r HeightRanges) Contains(height Height) bool {
	next, found := r.FindNext(height)
	return found && next.First <= height
}

// Clip returns a copy with only the heights from first to last.
func (r HeightRanges) Clip(first, last Height) (clipped HeightRanges) {
	for _, whole := range r {
		part := HeightRange{max(whole.First, first), min(whole.Last, last)}
		if part.First <= part.Last {
			clipped = append(clipped, part)
		}
	}
	return clipped
}

// ListGaps returns the heights from 1 to last that no range holds.
func (r HeightRanges) ListGaps(last Height) HeightRanges {
	var gaps HeightRanges
	next := Height(1)
	for _, held := range r {
		gaps, next = append(gaps, HeightRange{next, held.First - 1}), held.Last+1
	}
	return append(gaps, HeightRange{next, last}).Clip(1, last)
}

// CountHeights returns the number of heights in all ranges.
func (r HeightRanges) CountHeights() (count Height) {
	for _, held := range r {
		count += held.Last - held.First + 1
	}
	return count
}

// String returns a list such as "1 to 10, 769 to 900", or "none".
func (r HeightRanges) String() string {
	if len(r) == 0 {
		return "none"
	}
	var parts []string
	for _, held := range r[:min(len(r), maxFormattedRanges)] {
		parts = append(parts, fmt.Sprintf("%d to %d", held.First, held.Last))
	}
	if len(r) > maxFormattedRanges {
		parts = append(parts, fmt.Sprintf("and %d more ranges up to %d", len(r)-maxFormattedRanges, r[len(r)-1].Last))
	}
	return strings.Join(parts, ", ")
}
