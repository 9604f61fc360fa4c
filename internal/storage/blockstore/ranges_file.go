package blockstore

import (
	"encoding/binary"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// A ranges file has one frame with the first and last height of each range.

// groupHeights sorts heights and returns its runs.
func groupHeights(heights []chain.Height) chain.HeightRanges {
	slices.Sort(heights)
	var ranges chain.HeightRanges
	for index, height := range heights {
		if index == 0 || height > heights[index-1]+1 {
			ranges = append(ranges, chain.HeightRange{First: height})
		}
		ranges[len(ranges)-1].Last = height
	}
	return ranges
}

// readRangesFile returns nil if the file name is missing or damaged.
func (s *Store) readRangesFile(name string) (chain.HeightRanges, error) {
	_, body, err := s.readSingleFrame(name)
	return decodeRanges(body), err
}

func (s *Store) writeRangesFile(name string, ranges chain.HeightRanges) error {
	content, _ := appendFrame(encodeFileHeader(s.config.Network), 0, 0, 0, func(buffer []byte) []byte {
		for _, next := range ranges {
			buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(next.First)), uint64(next.Last))
		}
		return buffer
	})
	return storage.WriteFile(s.config.FS, s.getPath(name), content)
}

// decodeRanges omits invalid ranges.
func decodeRanges(body []byte) (ranges chain.HeightRanges) {
	for ; len(body) >= 16; body = body[16:] {
		ranges = append(ranges, chain.HeightRange{First: chain.Height(binary.BigEndian.Uint64(body)), Last: chain.Height(binary.BigEndian.Uint64(body[8:]))})
	}
	return ranges.Clip(1, maxHeight-1)
}
