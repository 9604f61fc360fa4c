package payments

import (
	"context"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// ReadPayload implements api.DataBackend.
func (s *Service) ReadPayload(_ context.Context, height chain.Height, threshold chain.Percent) ([]byte, error) {
	if _, err := s.getReachedThreshold(height, threshold); err != nil {
		return nil, err
	}
	record, err := s.store.ReadRecord(height)
	if err != nil {
		return nil, s.translateStoreError(err, height)
	}
	return record.Payload, nil
}
