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
	fileMagic = "BRBLK"
	// unmarkedVersion is that of the file with the latest certificate. A segment of that version is read only as an unproven file.
	unmarkedVersion = 1
	// A segment of markedVersion has a marker after its header and another before each frame. A marker is
	// an empty frame with markerThreshold, whose height is a secret salt. So no payload can imitate it.
	markedVersion   = 2
	markerThreshold = 0xff
	// checkpointVersion is that of the checkpoint file, and the highest one. Releases that predate it refuse the store.
	checkpointVersion = 3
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

func (f frame) getEndOffset() int64 { return f.offset + frameHeaderSize + int64(f.size) }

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
	// marker is set in the active segment.
	marker []byte
	// index is nil in a sealed segment that has not been read recently.
	index *segmentIndex
	// unprovenName is set only for an unproven file, whose blocks need not be consecutive.
	unprovenName string
	// unmerged describes the blocks that the last merge has left in an unproven file.
	unmerged unmergedBlocks
}

func (s *segment) isEmpty() bool { return s.last < s.first }

func (s *segment) getName() string {
	if s.unprovenName != "" {
		return s.unprovenName
	}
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

func encodeFileHeader(network *chain.Network, version byte) []byte {
	return append(append([]byte(fileMagic), version), network.ChainID[:]...)
}

// encodeSegmentHeader returns the start of a new segment file, and its marker.
func (s *Store) encodeSegmentHeader() (header, marker []byte) {
	marker, _ = appendFrame(nil, 0, chain.Height(s.config.FS.GenerateSalt()), markerThreshold, func(buffer []byte) []byte { return buffer })
	return append(encodeFileHeader(s.config.Network, markedVersion), marker...), marker
}

// findMarker returns the first intact one of the two markers at the start of a file's content, or nil.
func findMarker(content []byte) []byte {
	for _, end := range []int{fileHeaderSize + frameHeaderSize, fileHeaderSize + 2*frameHeaderSize} {
		if end <= len(content) && content[len(fileMagic)] == markedVersion &&
			content[end-1] == markerThreshold && hasValidChecksum(content[end-frameHeaderSize:end]) {
			return content[end-frameHeaderSize : end]
		}
	}
	return nil
}

// errUnmarked reports a segment file of unmarkedVersion, which this store cannot have written.
var errUnmarked = fmt.Errorf("%w: the segment has no markers", ErrDamaged)

// readMarker returns the marker of a segment file.
func readMarker(file io.ReaderAt, size int64) ([]byte, error) {
	header, err := readExactly(file, 0, int(min(max(size, fileHeaderSize), fileHeaderSize+frameHeaderSize)))
	if err != nil {
		return nil, err
	}
	marker := findMarker(header)
	if marker == nil {
		return nil, fmt.Errorf("%w: invalid marker in the file header", ErrDamaged)
	}
	return marker, nil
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
	case version < unmarkedVersion || version > checkpointVersion:
		return fmt.Errorf("format version is %d, expected %d to %d; unless a later release wrote the file, "+
			"it is damaged: move it out of its directory", version, unmarkedVersion, checkpointVersion)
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
func scanFrames(file io.ReaderAt, size int64, first chain.Height, marker []byte, checksBodies bool) (*segmentIndex, int64, error) {
	markerSize := int64(len(marker))
	index, offset := new(segmentIndex), fileHeaderSize+markerSize
	for offset+markerSize+frameHeaderSize <= size {
		prefix, err := readExactly(file, offset, len(marker)+frameHeaderSize)
		if err != nil {
			return nil, 0, err
		}
		next := decodeFrameHeader(prefix[markerSize:], offset+markerSize)
		if !bytes.HasPrefix(prefix, marker) || next.size > maxFrameSize || next.getEndOffset() > size ||
			(next.threshold == 0 && next.height != first+chain.Height(len(index.blocks))) {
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
		offset = next.getEndOffset()
	}
	return index, offset, nil
}
