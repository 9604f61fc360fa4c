package proof

import (
	"errors"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// ErrBeforeGenesis is wrapped by the error for a time at which the balances were those of the predecessor chain.
var ErrBeforeGenesis = errors.New("the time is before the genesis of this chain")

// CheckGenesisTime fails unless the genesis of network has the balances at instant, which precedes its first block.
func CheckGenesisTime(network *chain.Network, instant chain.Timestamp) error {
	genesis := network.FindByEra(0)
	// The time of the build is rounded down to seconds.
	if genesis.PredecessorChainID == (chain.Hash{}) || (genesis.CreatedAt != 0 && instant >= genesis.CreatedAt.Add(time.Second)) {
		return nil
	}
	return fmt.Errorf("%w: for %s, use the genesis and an archive of the exported chain %s; on this one, give a later time or none",
		ErrBeforeGenesis, instant.ToTime().UTC().Format(time.RFC3339), genesis.PredecessorChainID)
}
