package blockstore

import (
	"errors"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// CheckBlocks reads about maxBytes of the sealed blocks from height upward, and their certificates. It repairs
// the damage that it finds. It returns the height at which to continue, or 0 after the last sealed block.
func (s *Store) CheckBlocks(height chain.Height, maxBytes int) (next chain.Height, err error) {
	s.mutex.RLock()
	position := sort.Search(len(s.segments), func(position int) bool { return s.segments[position].last >= height })
	if position == len(s.segments) || !s.segments[position].isSealed {
		s.mutex.RUnlock()
		return 0, nil
	}
	height, last := max(height, s.segments[position].first), s.segments[position].last
	s.mutex.RUnlock()
	err = s.NewReader().readSegment(height, func(view *segmentView) error {
		var frames []frame
		if height == view.first {
			frames = append(frames, view.certificates...)
		}
		next = height
		for size := 0; next <= view.last && size < maxBytes; next++ {
			frames = append(frames, view.blocks[next-view.first])
			size += int(view.blocks[next-view.first].size)
		}
		for _, location := range frames {
			if _, err := readFrame(view, location); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, ErrPruned) || errors.Is(err, ErrNotFound) {
		return height + 1, nil
	} else if err != nil {
		return last + 1, err
	}
	return next, nil
}
