package payments

import (
	"context"
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// LocateAccount implements api.DataBackend.
func (s *Service) LocateAccount(_ context.Context, height chain.Height, address chain.PublicKey) (api.AccountLocation, error) {
	manifest, err := s.config.Ledger.ReadSnapshotManifest(height)
	if err != nil {
		return api.AccountLocation{}, translateStateError(err)
	}
	state, err := s.config.Ledger.GetAccount(address)
	if err != nil || !state.Exists {
		return api.AccountLocation{Manifest: manifest}, err
	}
	return api.AccountLocation{Manifest: manifest, Index: new(uint32(state.Index))}, nil
}

// ReadSnapshotChunk implements api.DataBackend.
func (s *Service) ReadSnapshotChunk(_ context.Context, height chain.Height, index uint32) ([]byte, error) {
	chunk, err := s.config.Ledger.ReadSnapshotChunk(height, int(index), height)
	return chunk, translateStateError(err)
}

func translateStateError(err error) error {
	if errors.Is(err, application.ErrSnapshotUnavailable) {
		return fmt.Errorf("%w: %w", api.ErrNotFound, err)
	}
	return err
}
