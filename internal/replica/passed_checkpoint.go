package replica

import (
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// savePassedCheckpoint saves an earlier target of catch-up once the store has its block. Catch-up saves only its latest
// target, which a validator that stays an era behind never reaches, and the log is replaced only at a saved checkpoint.
func (r *Replica) savePassedCheckpoint() {
	passed, store := r.earlierTarget, r.config.Store
	if passed != nil && passed.Block.Height > store.GetLastCommit().Height {
		return
	}
	if r.earlierTarget = r.catchUp.GetTarget(); getEraAfter(passed) <= r.getStoreEra() {
		return
	}
	// A snapshot restore may have skipped the block.
	_, err := store.ReadCommit(passed.Block.Height)
	if err == nil {
		err = store.SaveCheckpoint(passed)
	}
	if err != nil && !errors.Is(err, blockstore.ErrPruned) {
		r.recordFailure(fmt.Errorf("save the checkpoint of era %d: %w", passed.Block.Era, err))
	}
}
