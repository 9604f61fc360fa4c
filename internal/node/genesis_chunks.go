package node

import (
	"errors"
	"fmt"
	"io"

	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// ReadGenesisChunk implements api.NodeBackend.
func (n *node) ReadGenesisChunk(index uint32) ([]byte, error) {
	chunk, err := genesis.ReadAccountChunk(n.home.GetPath(genesis.AccountsFileName), index)
	if errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("chunk %d of the genesis accounts is %w", index, api.ErrNotFound)
	}
	return chunk, err
}
