package consensus

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// unprovenUnits holds the ids of the units of one response that came without an endorsed tip. An honest
// sender has accepted those on its first chains (rule A1), so no two have the same creator and sequence.
type unprovenUnits map[unitPosition]chain.Hash

type unitPosition struct {
	creator  chain.ValidatorIndex
	sequence uint32
}

// checkUnprovenUnit adds header to units. On a conflict it returns an error, and peer gets no further request in this era.
// A page that exposes an equivocator is free of charge, so a bomb would otherwise cost one page per colluder.
func (c *Core) checkUnprovenUnit(peer chain.ValidatorIndex, units unprovenUnits, header *chain.Header) error {
	position := unitPosition{header.Creator, header.Sequence}
	if id, found := units[position]; found && id != header.ID {
		c.peers[peer].hasServedUnprovenForks = true
		return fmt.Errorf("%w: response has two units of validator %d at sequence %d without an endorsed tip",
			chain.ErrInvalid, header.Creator, header.Sequence)
	}
	units[position] = header.ID
	return nil
}
