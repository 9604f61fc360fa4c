package replica

import (
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// ChainEnd is what a stopped node knows of the blocks above its store. Another node can have
// reported such a block as final, if validators that are a quorum with this one have supported it.
type ChainEnd struct {
	// Blocks follow the store's last one, and end with the highest that this validator can have helped to make final.
	Blocks []SupportedBlock
	// Era is that of the block after them. LeaseEra is the first era with the validators and leases of Era.
	Era, LeaseEra chain.Era
	// Weight, of TotalWeight, is in no proof of any other block, as long as the home signs nothing more and no
	// lease moves after LeaseEra. It is 0 unless the home owns its key's lease and logs its last vote, and TotalWeight after a halt.
	Weight, TotalWeight chain.Weight
	// PreviousWeight and PreviousTotalWeight are those of the era before Era. They are set if the last block ends an epoch without a certificate.
	PreviousWeight, PreviousTotalWeight chain.Weight
	// NextWeights has the weight in Era of each key that keeps its lease through such a block.
	NextWeights map[chain.PublicKey]chain.Weight
	// HasLostHeights is set if the node has lost data, and has neither caught up nor regained its signing state.
	HasLostHeights bool
}

// SupportedBlock is a block with its logged payload.
type SupportedBlock struct {
	Header  *chain.Block
	Payload []byte
}

// GetCheckpointHeight returns the height of the latest checkpoint in the log, the store or the epochs, or 0.
func (r *Replica) GetCheckpointHeight() chain.Height {
	return r.getLatestEraStart().Commit.Height
}

func (r *Replica) getLatestEraStart() *chain.EraStart {
	return r.config.Network.GetEraStart(selectLaterCheckpoint(r.getDurableCheckpoint(), r.config.Epochs.GetCheckpoint()))
}

// FindChainEnd may follow Open, if the store has reached GetCheckpointHeight.
func (r *Replica) FindChainEnd() (*ChainEnd, error) {
	network, start := r.config.Network, r.getLatestEraStart()
	end := &ChainEnd{Era: start.Era, LeaseEra: max(network.FirstEra, findLatestGrantEra(start.Leases)), TotalWeight: r.validators.TotalWeight}
	if network.IsHalted {
		end.Weight = end.TotalWeight
		return end, nil
	}
	if start.Commit.IsExtended && start.Commit.NextEpochHash != network.GetEpochHash() {
		return nil, fmt.Errorf("%w: block %d ends epoch %d, but the home lacks the next one", chain.ErrLaterEpoch, start.Commit.Height, network.Epoch)
	}
	if r.ownsLeaseIn(start.Leases) {
		if !r.isBanned() && r.logsLastVote(start) {
			end.Weight = r.validators.Weights[r.self]
		}
		if err := r.addSupportedBlocks(end); err != nil {
			return nil, err
		}
	} else {
		end.HasLostHeights = r.recovery.hasLostHeights
	}
	last, err := r.readLastBlock(end)
	if last != nil && last.Era == start.Era && last.IsLastOfEra() {
		r.enterUncertifiedEra(end, last)
	}
	return end, err
}

func findLatestGrantEra(leases []chain.Lease) (era chain.Era) {
	for index := range leases {
		era = max(era, leases[index].FirstEra)
	}
	return era
}

func (r *Replica) ownsLeaseIn(leases []chain.Lease) bool {
	if !r.isValidator || int(r.self) >= len(leases) {
		return false
	}
	home := r.signing.GetHome()
	return home.OwnsLease(&leases[r.self])
}

// logsLastVote reports whether the latest own unit in the log supports all that the key has supported in the era of start.
// Two kinds of home own a lease without that evidence, until they pass a start-up query and sign a unit:
// a rebuilt one, whose last units may have reached no surviving peer, and a first home, which may be a backup from before the first start.
func (r *Replica) logsLastVote(start *chain.EraStart) bool {
	if r.era == start.Era && r.core.AwaitsCitationOfDAG() {
		return false
	}
	return !start.Leases[r.self].IsWildcard() || r.highestHeaders[r.self] != nil || r.core.GetDAG().GetLatest(r.self) != nil
}

func (r *Replica) addSupportedBlocks(end *ChainEnd) error {
	graph, executed := r.core.GetDAG(), r.config.Store.GetLastCommit()
	if r.era != end.Era || graph.GetLatest(r.self) == nil {
		return nil
	}
	supported := graph.FindSupportedBlock(graph.GetLatest(r.self))
	// A block that conflicts with a final one is not final.
	if supported.GetAncestor(executed.Height).ID != executed.BlockID {
		return nil
	}
	for _, block := range supported.ListAbove(executed.Height) {
		var payload []byte
		if entry := r.payloads.entries[block.ID]; entry != nil {
			payload = entry.encoded
		}
		if !block.Header.MatchesPayload(payload) {
			return fmt.Errorf("the validator has voted for block %d, which may be final, but its log lacks the payload", block.Height)
		}
		end.Blocks = append(end.Blocks, SupportedBlock{block.Header, payload})
	}
	return nil
}

// readLastBlock returns the last of end.Blocks, or else that of the store, or nil.
func (r *Replica) readLastBlock(end *ChainEnd) (*chain.Block, error) {
	if count := len(end.Blocks); count != 0 {
		return end.Blocks[count-1].Header, nil
	}
	record, err := r.config.Store.ReadRecord(r.config.Store.GetLastCommit().Height)
	if errors.Is(err, blockstore.ErrNotFound) || errors.Is(err, blockstore.ErrPruned) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return record.Block, nil
}

// enterUncertifiedEra applies the leases and validators that follow last. Another node may hold the
// certificate of that block, so the weight must be missing both from its era and from the next.
func (r *Replica) enterUncertifiedEra(end *ChainEnd, last *chain.Block) {
	var block *dag.Block
	if r.core != nil {
		block = r.core.GetDAG().FindBlock(last.ID)
	}
	next := r.config.Network
	if block != nil && block.NextEpoch != nil {
		next = block.NextEpoch.Network
	}
	if next.IsHalted {
		return
	}
	end.Era, end.LeaseEra = end.Era+1, max(end.LeaseEra, findLatestGrantEra(last.NextLeases))
	// An epoch with the same keys and weights needs the same homes as any other era.
	if last.IsLastOfEpoch() && (next == r.config.Network || next.Validators.Hash != r.validators.Hash) {
		end.LeaseEra, end.PreviousWeight, end.PreviousTotalWeight = end.Era, end.Weight, end.TotalWeight
		end.NextWeights = r.listNextWeights(next, last)
	}
	// Before rules version 2, a block has no leases.
	keepsLease := len(last.NextLeases) == 0 || r.ownsLeaseIn(last.NextLeases)
	if end.Weight == 0 || !keepsLease || last.IsLastOfEpoch() != (next != r.config.Network) || !next.KeepsKey(r.config.Network, r.self) {
		end.Weight = 0
	} else {
		end.Weight = next.Validators.Weights[r.self]
	}
	end.TotalWeight = next.Validators.TotalWeight
}

// listNextWeights returns the weights in next of the current keys whose leases last does not move. It is empty unless next is the later epoch.
func (r *Replica) listNextWeights(next *chain.Network, last *chain.Block) map[chain.PublicKey]chain.Weight {
	weights := map[chain.PublicKey]chain.Weight{}
	for index := range min(r.validators.Len(), next.Validators.Len(), len(last.NextLeases)) {
		validator := chain.ValidatorIndex(index)
		if next != r.config.Network && next.KeepsKey(r.config.Network, validator) && last.NextLeases[index].FirstEra <= last.Era {
			weights[*next.Validators.GetKey(validator)] = next.Validators.Weights[index]
		}
	}
	return weights
}
