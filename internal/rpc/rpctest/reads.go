package rpctest

import (
	"context"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// GetAccount implements api.Backend.
func (c *Chain) GetAccount(_ context.Context, address chain.PublicKey) (api.Account, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	account := *c.getAccount(address)
	account.Height = chain.Height(len(c.blocks))
	return account, nil
}

// LocateAccount implements api.Backend. The chain has no snapshots.
func (c *Chain) LocateAccount(context.Context, chain.Height, chain.PublicKey) (api.AccountLocation, error) {
	return api.AccountLocation{}, api.ErrNotFound
}

// ReadSnapshotChunk implements api.Backend.
func (c *Chain) ReadSnapshotChunk(context.Context, chain.Height, uint32) ([]byte, error) {
	return nil, api.ErrNotFound
}

// ReadGenesisChunk implements api.Backend.
func (c *Chain) ReadGenesisChunk(index uint32) ([]byte, error) {
	if int(index) >= len(c.genesisChunks) {
		return nil, api.ErrNotFound
	}
	return slices.Clone(c.genesisChunks[index]), nil
}

// ListAccountTransfers implements api.Backend.
func (c *Chain) ListAccountTransfers(_ context.Context, request api.HistoryRequest) (page api.HistoryPage, _ error) {
	for _, block := range c.listBlocks() {
		for index, entry := range block.Entries {
			position := api.Position{Height: block.Commit.Height, Index: uint32(index)}
			if position.IsBefore(request.From) || (entry.Transfer.Sender != request.Address && entry.Transfer.Recipient != request.Address) {
				continue
			}
			if len(page.Entries) == request.Limit {
				page.Next = &position
				return page, nil
			}
			page.Entries = append(page.Entries, api.HistoryEntry{Entry: entry, Position: position})
		}
	}
	return page, nil
}
