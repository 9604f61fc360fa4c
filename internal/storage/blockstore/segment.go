package blockstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	fileMagic     = "BRBLK"
	formatVersion = 1
	// A file header holds the magic, the version and the chain id.
	fileHeaderSize = 5 + 1 + 32
	// A frame header holds a checksum of all that follows it, the body size, a height and a threshold.
	frameHeaderSize = 4 + 4 + 8 + 1
	maxFrameSize    = 3 * chain.MaxPayloadLimit

	sealedNameFormat = "%016x-%016x.blocks"
	activeNameFormat = "%016x.active"
)

// frame locates one block, or one certificate if threshold is not 0.
type frame struct {
	offset    int64
	height    chain.Height
	size      uint32
	threshold chain.Percent
}

// segmentIndex lists the frames of one segment. Its slices only grow.
type segmentIndex struct{ blocks, certificates []frame }

func (i *segmentIndex) addFrame(added frame) {
	if added.threshold == 0 {
		i.blocks = append(i.blocks, added)
	} else {
		i.certificates = append(i.certificates, added)
	}
}

// segment is one file of consecutive blocks. It is empty if last < first.
type segment struct {
	first, last chain.Height
	size        int64
	isSealed    bool
	// index is nil in a sealed segment that has not been read recently.
	index *segmentIndex
}

func (s *segment) isEmpty() bool { return s.last < s.first }

func (s *segment) getName() string {
	if s.isSealed {
		return fmt.Sprintf(sealedNameFormat, uint64(s.first), uint64(s.last))
	}
	return fmt.Sprintf(activeNameFormat, uint64(s.first))
}

// parseSegmentName returns nil if name is not a segment's.
func parseSegmentName(name string) *segment {
	parsed := &segment{isSealed: true}
	if _, err := fmt.Sscanf(name, sealedNameFormat, &parsed.first, &parsed.last); err != nil {
		parsed.isSealed, parsed.last = false, parsed.first-1
	}
	if parsed.first == 0 || parsed.getName() != name {
		return nil
	}
	return parsed
}

func encodeFileHeader(network *chain.Network) []byte {
	return append(append([]byte(fileMagic), formatVersion), network.ChainID[:]...)
}

// checkFileHeader wraps ErrDamaged unless the file is recognizably of another version or chain.
func checkFileHeader(header []byte, network *chain.Network) error {
	if len(header) < fileHeaderSize || !bytes.HasPrefix(header, []byte(fileMagic)) {
		return fmt.Errorf("%w: no file header", ErrDamaged)
	}
	version, chainID, equalByteCount := header[len(fileMagic)], header[len(fileMagic)+1:fileHeaderSize], 0
	for index, value := range chainID {
		if value == network.ChainID[index] {
			equalByteCount++
		}
	}
	switch {
	case version != formatVersion:
		return fmt.Errorf("format version is %d, expected %d; unless a later release wrote the file, "+
			"it is damaged: move it out of its directory", version, formatVersion)
	case equalByteCount < len(chainID)/2:
		return fmt.Errorf("file belongs to chain %x, expected %s; move it out of its directory", chainID, network.ChainID)
	case equalByteCount < len(chainID):
		return fmt.Errorf("%w: chain id in the file header is %x", ErrDamaged, chainID)
	}
	return nil
}

// appendFrame appends a frame whose body appendBody writes. buffer starts at baseOffset in its file.
func appendFrame(buffer []byte, baseOffset int64, height chain.Height, threshold chain.Percent, appendBody func([]byte) []byte) ([]byte, frame) {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint64(append(buffer, make([]byte, 8)...), uint64(height))
	buffer = appendBody(append(buffer, byte(threshold)))
	size := uint32(len(buffer) - start - frameHeaderSize)
	binary.BigEndian.PutUint32(buffer[start+4:], size)
	binary.BigEndian.PutUint32(buffer[start:], storage.UpdateChecksum(0, buffer[start+4:]))
	return buffer, frame{offset: baseOffset + int64(start), height: height, size: size, threshold: threshold}
}

// readExactly wraps ErrDamaged if the file is too short.
func readExactly(file io.ReaderAt, offset int64, size int) ([]byte, error) {
	content := make([]byte, size)
	count, err := file.ReadAt(content, offset)
	if count == size {
		return content, nil
	}
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: file ends before offset %d", ErrDamaged, offset+int64(size))
	}
	return nil, err
}

func decodeFrameHeader(header []byte, offset int64) frame {
	return frame{
		offset: offset, size: binary.BigEndian.Uint32(header[4:]),
		height: chain.Height(binary.BigEndian.Uint64(header[8:])), threshold: chain.Percent(header[16]),
	}
}

func hasValidChecksum(encodedFrame []byte) bool {
	return binary.BigEndian.Uint32(encodedFrame) == storage.UpdateChecksum(0, encodedFrame[4:])
}

// readFrame returns the checked body of a frame.
func readFrame(file io.ReaderAt, location frame) ([]byte, error) {
	content, err := readExactly(file, location.offset, frameHeaderSize+int(location.size))
	if err != nil {
		return nil, err
	}
	if !hasValidChecksum(content) || decodeFrameHeader(content, location.offset) != location {
		return nil, fmt.Errorf("%w: invalid frame at offset %d", ErrDamaged, location.offset)
	}
	return content[frameHeaderSize:], nil
}

// scanFrames indexes a file up to its first invalid frame and returns that
// frame's offset. It reads the bodies only if checksBodies is set.
func scanFrames(file io.ReaderAt, size int64, first chain.Height, checksBodies bool) (*segmentIndex, int64, error) {
	index, offset := new(segmentIndex), int64(fileHeaderSize)
	for offset+frameHeaderSize <= size {
		header, err := readExactly(file, offset, frameHeaderSize)
		if err != nil {
			return nil, 0, err
		}
		next := decodeFrameHeader(header, offset)
		endOffset := offset + frameHeaderSize + int64(next.size)
		if next.size > maxFrameSize || endOffset > size || (next.threshold == 0 && next.height != first+chain.Height(len(index.blocks))) {
			break
		}
		if checksBodies {
			if _, err := readFrame(file, next); errors.Is(err, ErrDamaged) {
				break
			} else if err != nil {
				return nil, 0, err
			}
		}
		index.addFrame(next)
		offset = endOffset
	}
	return index, offset, nil
}
