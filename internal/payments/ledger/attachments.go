package ledger

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// attachments are the files with the parts of a state that the ledger holds in memory. A file is nil
// if its part is empty, as all are before rules version 2.
type attachments struct {
	// replaySet is the whole set of this or an earlier state, and replayUpdates lead from it to this state's. A snapshot has no updates.
	replaySet     *dataFile
	replayUpdates []*dataFile
	// levels holds the levels of the recent changes: the size of the created entries as 8 bytes, those
	// entries, and the changed ones.
	levels [accountproof.LevelCount]*dataFile
}

const levelHeaderSize = 8

func (a *attachments) listFiles() []*dataFile {
	return slices.DeleteFunc(slices.Concat([]*dataFile{a.replaySet}, a.levels[:], a.replayUpdates), func(f *dataFile) bool { return f == nil })
}

func (a *attachments) appendAttachments(encoded []byte) []byte {
	// The final nil ends the updates.
	for _, f := range slices.Concat([]*dataFile{a.replaySet}, a.levels[:], a.replayUpdates, []*dataFile{nil}) {
		if encoded = codec.AppendBool(encoded, f != nil); f != nil {
			encoded = binary.AppendUvarint(binary.BigEndian.AppendUint64(encoded, f.id), uint64(f.count))
		}
	}
	return encoded
}

// readAttachments returns files that are not mapped.
func readAttachments(reader *codec.Reader) (a attachments) {
	readFile := func(prefix string) *dataFile {
		if !reader.ReadBool() {
			return nil
		}
		return &dataFile{prefix: prefix, id: reader.ReadUint64(), count: int(reader.ReadUvarint(math.MaxInt))}
	}
	a.replaySet = readFile(replayFilePrefix)
	for depth := range a.levels {
		a.levels[depth] = readFile(changesFilePrefix)
	}
	for f := readFile(replayFilePrefix); f != nil; f = readFile(replayFilePrefix) {
		a.replayUpdates = append(a.replayUpdates, f)
	}
	return a
}

// getLevelBytes returns the size of the entries of recent, which may be nil.
func getLevelBytes(recent *recentChanges) (size int) {
	for depth := 0; recent != nil && depth < accountproof.LevelCount; depth++ {
		createdSize, changedSize := recent.GetEntrySizes(depth)
		size += levelHeaderSize + createdSize + changedSize
	}
	return size
}

// writeLevels sets a.levels for the next state. It shares the unchanged levels of the newest one.
func (s *store) writeLevels(a *attachments, recent *recentChanges, pacer *pacer) (err error) {
	previous := s.catalog.getNewest()
	for depth := 0; recent != nil && depth < len(a.levels); depth++ {
		createdSize, changedSize := recent.GetEntrySizes(depth)
		if roots := previous.manifest.roots; roots != nil && recent.HasEqualLevel(roots, depth) {
			a.levels[depth] = previous.attachments.levels[depth]
		} else if size := createdSize + changedSize; size > 0 {
			created, changed := recent.ListEntries(depth)
			content := &levelReader{unread: binary.BigEndian.AppendUint64(nil, uint64(createdSize)), runs: slices.Concat(created, changed)}
			if a.levels[depth], _, err = s.writeAttachment(changesFilePrefix, content, levelHeaderSize+size, false, pacer); err != nil {
				return err
			}
		}
	}
	return nil
}

// levelReader returns unread, and then loads one run at a time.
type levelReader struct {
	unread []byte
	runs   []accountproof.RunLoader
}

func (r *levelReader) Read(destination []byte) (size int, err error) {
	if len(r.unread) == 0 {
		if len(r.runs) == 0 {
			return 0, io.EOF
		}
		r.unread, err = r.runs[0]()
		r.runs = r.runs[1:]
	}
	size = copy(destination, r.unread)
	r.unread = r.unread[size:]
	return size, err
}

// writeAttachment writes the size bytes of content, or returns no file if size is 0. If isHashed is set, it
// also returns the hash of each chunk.
func (s *store) writeAttachment(
	prefix string, content io.Reader, size int, isHashed bool, pacer *pacer,
) (_ *dataFile, hashes []chain.Hash, _ error) {
	if size == 0 {
		return nil, nil, nil
	}
	f := &dataFile{prefix: prefix, count: size}
	err := s.writeDataFile(f, func(file storage.File) error {
		writer, buffer := statefile.NewArrayWriter(file, getBaseFormat(f.id), 0, size), make([]byte, min(size, s.limits.chunkSize))
		for offset := 0; offset < size; offset += len(buffer) {
			part := buffer[:min(len(buffer), size-offset)]
			if err := pacer.waitForBudget(len(part)); err != nil {
				return err
			}
			if _, err := io.ReadFull(content, part); err != nil {
				return err
			}
			if isHashed {
				hashes = append(hashes, hashChunk(part))
			}
			if err := writer.AppendContent(part); err != nil {
				return err
			}
		}
		return writer.Flush()
	})
	return f, hashes, err
}

// attachmentReader reads a mapped attachment in order.
type attachmentReader struct {
	file   *dataFile
	offset int
	buffer [512 * recordsPerBlock * recordSize]byte
	unread []byte
}

func (r *attachmentReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.offset == r.file.count {
			return 0, io.EOF
		}
		part := r.buffer[:min(len(r.buffer), r.file.count-r.offset)]
		if err := r.file.array.ReadRange(part, r.offset); err != nil {
			return 0, err
		}
		r.unread, r.offset = part, r.offset+len(part)
	}
	size := copy(destination, r.unread)
	r.unread = r.unread[size:]
	return size, nil
}

// loadRecentChanges returns nil for a state before rules version 2. A restored level has no file.
func (s *storedState) loadRecentChanges(store accountproof.RunStore) (*recentChanges, error) {
	if s.manifest.roots == nil {
		return nil, nil
	}
	recent := s.manifest.roots.WithStore(store)
	for depth, f := range s.attachments.levels {
		if f == nil {
			continue
		}
		content := make([]byte, f.count)
		if err := f.array.ReadRange(content, 0); err != nil {
			return nil, err
		}
		reader := codec.NewReader(content)
		created := reader.ReadBytes(int(min(reader.ReadUint64(), uint64(f.count))))
		var err error
		if recent, err = recent.AttachEntries(depth, created, reader.ReadBytes(reader.Len())); err != nil {
			return nil, fmt.Errorf("%w: %s: %w", ErrCorrupt, f.getName(), err)
		}
	}
	return recent, nil
}
