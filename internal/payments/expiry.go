package payments

import (
	"context"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// ReadExpiryProofs implements api.DataBackend.
func (s *Service) ReadExpiryProofs(ctx context.Context, keys []transfer.Key, threshold chain.Percent) ([]api.ExpiryProof, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	lastKey := slices.MaxFunc(keys, transfer.CompareKeys)
	if err := s.waitForReport(ctx, func(*report) bool { return s.expiryProver.IsSealed(lastKey) }); err != nil {
		return nil, err
	}
	proofs, err := s.expiryProver.ProveKeys(ctx, keys)
	if err != nil {
		return nil, err
	}
	if err := s.WaitUntilFinal(ctx, proofs[slices.Index(keys, lastKey)].Height, threshold); err != nil {
		return nil, err
	}
	return proofs, nil
}
