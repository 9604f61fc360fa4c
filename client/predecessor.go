package client

import (
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/payments/proof"
)

// ErrBeforeGenesis is wrapped by the error for a time that belongs to the exported chain, whose history did not carry over.
var ErrBeforeGenesis = proof.ErrBeforeGenesis

// ErrForeignPosition is wrapped by the error for a Position that is, or may be, of another chain.
var ErrForeignPosition = errors.New("the position does not name this chain")

// checkPositionChain fails if position names another chain.
func (c *Client) checkPositionChain(position Position) error {
	if position.ChainID == (Hash{}) || position.ChainID == c.network.ChainID {
		return nil
	}
	return fmt.Errorf("%w: its ChainID is %s, expected %s; read that chain to its end, and this one from the zero Position",
		ErrForeignPosition, position.ChainID, c.network.ChainID)
}

// checkStoredPosition also fails if position names no chain, and the chain's predecessor may have given it.
func (c *Client) checkStoredPosition(position Position) error {
	if predecessor := c.network.PredecessorChainID; position.ChainID == (Hash{}) && predecessor != (Hash{}) && (Position{Height: 1}).IsBefore(position) {
		return fmt.Errorf("%w: it has no ChainID, so it may be of the exported chain %s; if so, start from the zero Position, and otherwise set ChainID to %s",
			ErrForeignPosition, predecessor, c.network.ChainID)
	}
	return c.checkPositionChain(position)
}

// addChainID returns position for a caller to store.
func (c *Client) addChainID(position Position) Position {
	position.ChainID = c.network.ChainID
	return position
}
