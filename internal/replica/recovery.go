package replica

import "github.com/bulrush-network/bulrush/internal/chain"

// replayPayload restores one payload record of the log. After a loss of blocks it may be the network's only copy.
func (r *Replica) replayPayload(height chain.Height, blockID chain.Hash, encoded []byte) {
	store := r.config.Store
	if height > store.GetLastCommit().Height {
		r.payloads.entries[blockID] = &payloadEntry{height: height, encoded: encoded, isLogged: true}
	} else if !store.HasBlock(height) {
		r.payloads.unstored[blockID] = encoded
	}
}

// replayProvenCommit spares a logged payload its signature checks, since a quorum has found that its block is not void.
// A power loss takes most blocks of the era from the store, and those checks would be most of the start.
func (r *Replica) replayProvenCommit(commit chain.Commit, threshold chain.Percent) {
	if entry := r.payloads.entries[commit.BlockID]; entry != nil && threshold >= chain.NetworkThreshold && commit.OutcomeCount != 0 {
		entry.provenCommit = &commit
	}
}

// findHeldBlock returns the ancestor at height of the certified block with its payload, or nil unless both are held.
func (r *Replica) findHeldBlock(certified *chain.Block, height chain.Height) (*chain.Block, []byte) {
	if r.core == nil || height > certified.Height {
		return nil, nil
	}
	block := certified
	if height < certified.Height {
		graph := r.core.GetDAG()
		parent := graph.FindBlock(certified.Parent)
		if parent == nil || height <= graph.Genesis.Height {
			return nil, nil
		}
		block = parent.GetAncestor(height).Header
	}
	var payload []byte
	if entry := r.payloads.entries[block.ID]; entry != nil {
		payload = entry.encoded
	}
	if !block.MatchesPayload(payload) {
		return nil, nil
	}
	return block, payload
}
