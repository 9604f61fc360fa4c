package ledger

// geometry divides the accounts of one state into chunks, the unit of snapshots, and into shards,
// the unit of files. The chunks of the addresses precede those of the records.
type geometry struct {
	accountCount AccountIndex
	chunkSize    int
	// A shard has the records of 1<<shardBits accounts, which fill whole chunks.
	shardBits uint8
}

// chunkRange locates a chunk in the addresses or in the records, both in account order.
type chunkRange struct {
	isAddresses  bool
	offset, size int
}

func (r chunkRange) getItemSize() int {
	if r.isAddresses {
		return addressSize
	}
	return recordSize
}

func (r chunkRange) getAccountRange() (first, end AccountIndex) {
	return AccountIndex(r.offset / r.getItemSize()), AccountIndex((r.offset + r.size) / r.getItemSize())
}

func (g geometry) getAddressBytes() int { return int(g.accountCount) * addressSize }

func (g geometry) getRecordBytes() int { return int(g.accountCount) * recordSize }

func (g geometry) countChunks(size int) int { return (size + g.chunkSize - 1) / g.chunkSize }

func (g geometry) getAddressChunkCount() int { return g.countChunks(g.getAddressBytes()) }

func (g geometry) getChunkCount() int {
	return g.getAddressChunkCount() + g.countChunks(g.getRecordBytes())
}

func (g geometry) locateChunk(index int) chunkRange {
	location := chunkRange{isAddresses: true, offset: index * g.chunkSize, size: g.chunkSize}
	if addressChunkCount := g.getAddressChunkCount(); index >= addressChunkCount {
		location.isAddresses, location.offset = false, (index-addressChunkCount)*g.chunkSize
	}
	location.size = g.getCoveredSize(location)
	return location
}

// getCoveredSize returns the size of the part of location that belongs to the accounts of g.
func (g geometry) getCoveredSize(location chunkRange) int {
	return min(location.size, max(0, int(g.accountCount)*location.getItemSize()-location.offset))
}

// findChunk returns the index that a chunk of a later state has in g, if g has all its accounts.
func (g geometry) findChunk(location chunkRange) (index int, found bool) {
	index = location.offset / g.chunkSize
	if !location.isAddresses {
		index += g.getAddressChunkCount()
	}
	return index, g.getCoveredSize(location) == location.size
}

func (g geometry) getShardCount() int {
	return int((g.accountCount + 1<<g.shardBits - 1) >> g.shardBits)
}

func (g geometry) getShardRange(shardIndex int) (first, end AccountIndex) {
	first = AccountIndex(shardIndex) << g.shardBits
	return first, min(first+1<<g.shardBits, g.accountCount)
}

// getShardChunks returns the range of the indexes of a shard's chunks.
func (g geometry) getShardChunks(shardIndex int) (firstChunk, endChunk int) {
	first, end := g.getShardRange(shardIndex)
	offset := g.getAddressChunkCount()
	return offset + g.countChunks(int(first)*recordSize), offset + g.countChunks(int(end)*recordSize)
}

// newChunkBuffer returns memory for the largest chunk.
func (g geometry) newChunkBuffer() []byte { return make([]byte, min(g.chunkSize, g.getAddressBytes())) }
