package consensus

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// CountLagRounds returns the number of bundles before the base's that an own unit outside the base has missed.
func (c *Core) CountLagRounds() (count chain.Round) {
	if c.base == nil || !c.canSign() {
		return 0
	}
	for _, unit := range slices.Backward(c.graph.GetChain(c.config.Self)) {
		if isBelow(unit, c.base) {
			break
		}
		count = c.base.Body.Round - min(unit.Body.Round+1, c.base.Body.Round)
	}
	return count
}
