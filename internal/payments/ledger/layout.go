package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
)

// layout is the set of files that hold the accounts at one height. It is immutable once it is
// written, and states between which no account changed share it.
type layout struct {
	geometry
	// id and fileSize are 0 until the layout is written.
	id       uint64
	fileSize int
	hashSeed uint64
	// chunkHashes has staleHash for each chunk that changed after the last snapshot.
	chunkHashes []chain.Hash
	shards      []shard
	// indexRuns is ordered from oldest to newest.
	indexRuns []*dataFile

	hasher       addressHasher
	addresses    statefile.Array
	missTrackers *missTrackers
}

var staleHash chain.Hash

func (y *layout) getName() string { return formatIDName(layoutFilePrefix, y.id) }

func (y *layout) listDataFiles() []*dataFile {
	files := slices.Clone(y.indexRuns)
	for _, shard := range y.shards {
		files = append(append(files, shard.base), shard.deltas...)
	}
	return files
}

// deriveLayout returns an unwritten layout for accountCount accounts that has the files of y.
func (y *layout) deriveLayout(accountCount AccountIndex) *layout {
	next := &layout{geometry: y.geometry, hashSeed: y.hashSeed, hasher: y.hasher, missTrackers: y.missTrackers, indexRuns: y.indexRuns}
	next.accountCount = accountCount
	next.chunkHashes = make([]chain.Hash, next.getChunkCount())
	next.shards = make([]shard, next.getShardCount())
	copy(next.shards, y.shards)
	return next
}

// readChunk fills the part of chunk that belongs to the accounts of y.
func (y *layout) readChunk(chunk []byte, location chunkRange) error {
	chunk = chunk[:y.getCoveredSize(location)]
	switch first, _ := location.getAccountRange(); {
	case len(chunk) == 0:
		return nil
	case location.isAddresses:
		return y.addresses.ReadRange(chunk, location.offset)
	default:
		return y.readRecords(chunk, first)
	}
}

func (y *layout) encodeLayout() []byte {
	encoded := appendHashes(binary.BigEndian.AppendUint64(nil, y.hashSeed), y.chunkHashes)
	for _, shard := range y.shards {
		encoded = appendRuns(appendDataFile(encoded, shard.base), shard.deltas)
	}
	return appendRuns(encoded, y.indexRuns)
}

func appendDataFile(encoded []byte, f *dataFile) []byte {
	encoded = binary.BigEndian.AppendUint64(encoded, f.id)
	return binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(f.count)), uint64(f.capacity))
}

func appendRuns(encoded []byte, runs []*dataFile) []byte {
	encoded = binary.AppendUvarint(encoded, uint64(len(runs)))
	for _, run := range runs {
		encoded = appendDataFile(encoded, run)
	}
	return encoded
}

// decodeLayout returns a layout whose files are not mapped.
func decodeLayout(encoded []byte, g geometry) (*layout, error) {
	reader := codec.NewReader(encoded)
	y := &layout{geometry: g, hashSeed: reader.ReadUint64(), chunkHashes: readHashes(reader, g.getChunkCount())}
	for len(y.shards) < g.getShardCount() && reader.Err() == nil {
		y.shards = append(y.shards, shard{readDataFile(reader, baseFilePrefix), readRuns(reader, deltaFilePrefix)})
	}
	y.indexRuns, y.hasher = readRuns(reader, indexFilePrefix), newAddressHasher(y.hashSeed)
	return y, reader.Finish()
}

func readDataFile(reader *codec.Reader, prefix string) *dataFile {
	return &dataFile{
		prefix: prefix, id: reader.ReadUint64(),
		count: int(reader.ReadUvarint(genesis.MaxAccounts)), capacity: int(reader.ReadUvarint(genesis.MaxAccounts)),
	}
}

func readRuns(reader *codec.Reader, prefix string) (runs []*dataFile) {
	for range reader.ReadUvarint(uint64(reader.Len())) {
		runs = append(runs, readDataFile(reader, prefix))
	}
	return runs
}
