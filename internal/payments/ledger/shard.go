package ledger

import (
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
	"github.com/bulrush-network/bulrush/internal/payments/radixsort"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// shard holds the records of consecutive accounts. A delta's key is the account's offset in the
// shard. An account that was created after the base was written is in a delta.
type shard struct {
	base *dataFile
	// deltas is ordered from oldest to newest.
	deltas []*dataFile
}

func (y *layout) locateAccount(index AccountIndex) (_ *shard, key uint32) {
	return &y.shards[index>>y.shardBits], uint32(index) & (1<<y.shardBits - 1)
}

func (y *layout) getRecord(index AccountIndex) (record, error) {
	shard, key := y.locateAccount(index)
	var cursor statefile.Cursor
	for depth := len(shard.deltas) - 1; depth >= 0; depth-- {
		if err := cursor.SeekKey(&shard.deltas[depth].run, key); err != nil {
			return record{}, err
		}
		if cursor.GetKey() == key {
			return decodeRecord(cursor.GetValue()), nil
		}
	}
	var encoded [recordSize]byte
	err := shard.base.array.ReadBlock(encoded[:], int(key/recordsPerBlock), int(key%recordsPerBlock)*recordSize)
	return decodeRecord(encoded[:]), err
}

// addRecords adds what getRecord reads first for those indexes that are in range.
func (y *layout) addRecords(prefetcher *statefile.Prefetcher, indexes []AccountIndex) {
	for _, index := range indexes {
		if index < y.accountCount {
			shard, key := y.locateAccount(index)
			for _, delta := range shard.deltas {
				prefetcher.AddBucket(&delta.run, key)
			}
			if int(key) < shard.base.count {
				prefetcher.AddBlock(&shard.base.array, int(key/recordsPerBlock))
			}
		}
	}
}

// prefetchRecords loads what getRecord reads for those indexes that are in range.
func (y *layout) prefetchRecords(indexes []AccountIndex) {
	var prefetcher statefile.Prefetcher
	prefetcher.Start(&y.missTrackers.records)
	y.addRecords(&prefetcher, indexes)
	prefetcher.LoadAll()
	for _, index := range indexes {
		if index < y.accountCount {
			shard, key := y.locateAccount(index)
			for _, delta := range shard.deltas {
				prefetcher.AddEntries(&delta.run, key)
			}
		}
	}
	prefetcher.LoadAll()
}

// readRecords fills encoded with the records from first on, which lie in one chunk.
func (y *layout) readRecords(encoded []byte, first AccountIndex) error {
	shard, firstKey := y.locateAccount(first)
	baseSize := min(len(encoded), max(0, shard.base.count-int(firstKey))*recordSize)
	if err := shard.base.array.ReadRange(encoded[:baseSize], int(firstKey)*recordSize); err != nil {
		return err
	}
	endKey := firstKey + uint32(len(encoded)/recordSize)
	for _, delta := range shard.deltas {
		var cursor statefile.Cursor
		err := cursor.SeekKey(&delta.run, firstKey)
		for ; err == nil && cursor.GetKey() < endKey; err = cursor.SkipEntry() {
			copy(encoded[int(cursor.GetKey()-firstKey)*recordSize:], cursor.GetValue())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// chunkFiller fills chunk with the content at location.
type chunkFiller func(chunk []byte, location chunkRange) error

// writeBase writes the base of one shard of a state with the given geometry.
func (s *store) writeBase(g geometry, shardIndex int, fillChunk chunkFiller) (*dataFile, error) {
	first, end := g.getShardRange(shardIndex)
	base := &dataFile{prefix: baseFilePrefix, count: int(end - first)}
	return base, s.writeDataFile(base, func(file storage.File) error {
		writer := statefile.NewArrayWriter(file, getBaseFormat(base.id), 0, base.count*recordSize)
		buffer := make([]byte, min(g.chunkSize, base.count*recordSize))
		firstChunk, endChunk := g.getShardChunks(shardIndex)
		for index := firstChunk; index < endChunk; index++ {
			location := g.locateChunk(index)
			if err := fillChunk(buffer[:location.size], location); err != nil {
				return err
			}
			if err := writer.AppendContent(buffer[:location.size]); err != nil {
				return err
			}
		}
		return writer.Flush()
	})
}

// shardUpdate is the plan for storing the changed records of one shard.
type shardUpdate struct {
	shardIndex, changeCount int
	// rewritesBase is set if the changes and all deltas are merged into a new base.
	rewritesBase bool
	merge        runMerge
	cost         int
}

// planShardUpdates returns a plan for each shard of next in which changes has a record.
func (s *store) planShardUpdates(previous *layout, next geometry, changes *recordMap) []shardUpdate {
	var updates []shardUpdate
	for shardIndex := range next.getShardCount() {
		first, end := next.getShardRange(shardIndex)
		update := shardUpdate{
			shardIndex: shardIndex, changeCount: changes.countRecords(first, end),
			rewritesBase: true, cost: int(end-first) * recordSize,
		}
		if update.changeCount == 0 {
			continue
		}
		if shardIndex < len(previous.shards) {
			shard, deltaEntryCount := &previous.shards[shardIndex], update.changeCount
			for _, delta := range shard.deltas {
				deltaEntryCount += delta.count
			}
			if 100*deltaEntryCount < s.limits.deltaPercent*shard.base.getMergeWeight() {
				update.rewritesBase, update.merge = false, s.planMerge(shard.deltas, update.changeCount)
				update.cost = (update.changeCount + update.merge.capacity) * entryCost
			}
		}
		updates = append(updates, update)
	}
	return updates
}

// updateShard carries out update and returns the shard of the state with the geometry next.
func (s *store) updateShard(view mergedView, next geometry, update shardUpdate, pacer *pacer) (shard, error) {
	if update.rewritesBase {
		base, err := s.writeBase(next, update.shardIndex, pacer.paceChunks(view.readChunk, 1))
		return shard{base: base}, err
	}
	entries := make([]byte, 0, update.changeCount*(statefile.KeySize+recordSize))
	first, end := next.getShardRange(update.shardIndex)
	var sorter radixsort.Sorter
	for start := first; start < end; start += partitionSize {
		count := view.overlay.records.countRecords(start, min(start+partitionSize, end))
		if err := pacer.waitForBudget(count * entryCost); err != nil {
			return shard{}, err
		}
		items := sorter.AllocateItems(count)
		for index := range view.overlay.records.listRecords(start, min(start+partitionSize, end)) {
			items[0], items = radixsort.Item{Key: uint32(index)}, items[1:]
		}
		for _, item := range sorter.SortItems() {
			index := AccountIndex(item.Key)
			changed, _ := view.overlay.records.getRecord(index)
			var encoded [recordSize]byte
			changed.encodeRecord(encoded[:], view.stamp)
			entries = append(binary.BigEndian.AppendUint32(entries, uint32(index-first)), encoded[:]...)
		}
	}
	previousKey := uint32(statefile.EndKey)
	keepNewest := func(key uint32, _ []byte) (bool, error) {
		isNewest := key != previousKey
		previousKey = key
		return isNewest, nil
	}
	sources := []statefile.Source{&statefile.SliceSource{Entries: entries, ValueSize: recordSize}}
	deltas, err := s.writeRun(deltaFilePrefix, update.merge, sources, keepNewest, pacer)
	return shard{base: view.layout.shards[update.shardIndex].base, deltas: deltas}, err
}
