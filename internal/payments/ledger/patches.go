package ledger

// A patch is a short difference that matched the manifest and is kept in memory. It becomes part
// of a delta, so a restore after a short absence rewrites no base. The progress file has a copy.

// maxPatchBytes bounds the patches of one restore.
const maxPatchBytes = 16 << 20

// isPatchSize reports whether a difference of the given size is kept as a patch.
func (g *stagedState) isPatchSize(size int) bool {
	recordChunkCount := g.manifest.countChunks(g.manifest.getRecordBytes())
	return size <= min(g.store.limits.maxPatchSize, maxPatchBytes/recordChunkCount)
}

// stageChunks writes those chunks from first up to end to their restore files that have status,
// which is chunkLocal or chunkPatched.
func (g *stagedState) stageChunks(first, end int, status chunkStatus) error {
	for index := first; index < end; index++ {
		if g.statuses[index] != status {
			continue
		}
		chunk, err := g.readLocalChunk(g.manifest.locateChunk(index))
		if err == nil && status == chunkPatched {
			err = applyDifference(chunk, g.patches[index])
		}
		if err == nil {
			err = g.addChunk(index, chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writePatches stores the patches of a shard of next whose other chunks are all local.
func (g *stagedState) writePatches(local, next *layout, shardIndex int) (err error) {
	changes := newOverlay(local.accountCount)
	firstChunk, endChunk := next.getShardChunks(shardIndex)
	for index := firstChunk; index < endChunk; index++ {
		if g.statuses[index] != chunkPatched {
			continue
		}
		first, end := next.locateChunk(index).getAccountRange()
		// A difference need not list a new account whose record is zero, as that of the treasury can be.
		for account := max(first, local.accountCount); account < end; account++ {
			changes.records.setRecord(account, record{})
		}
		err := visitDifference(g.patches[index], int(end-first), func(position int, changed record) {
			changes.records.setRecord(first+AccountIndex(position), changed)
		})
		if err != nil {
			return err
		}
	}
	view := mergedView{local, changes, g.getStamp()}
	for _, update := range g.store.planShardUpdates(local, next.geometry, &changes.records) {
		next.shards[update.shardIndex], err = g.store.updateShard(view, next.geometry, update, nil)
		if err != nil {
			return err
		}
	}
	return nil
}
