package client

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// validatorSearchInterval is the least time between two searches. A client may lack the URLs of some validators for good.
	validatorSearchInterval = time.Minute
	maxValidatorSearchCalls = 8
)

// findValidator returns the node that says it has index, or nil.
func (s *submitter) findValidator(index uint32) *node {
	if s.validatorNodes[index] == nil && time.Since(s.validatorSearchAt) >= validatorSearchInterval {
		s.validatorSearchAt = time.Now()
		go s.searchValidators()
	}
	return s.validatorNodes[index]
}

// searchValidators asks each node without a validator index for one. Submission streams reveal only those of entry nodes.
func (s *submitter) searchValidators() {
	var calls errgroup.Group
	calls.SetLimit(maxValidatorSearchCalls)
	for _, target := range s.client.nodes.nodes {
		if target.hasValidatorIndex.Load() {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(s.client.lifetime, defaultStragglerTimeout)
			defer cancel()
			if status, _ := callMethod(ctx, target, service.GetStatus, &bulrushv1.GetStatusRequest{}); status.GetIsValidator() {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.recordValidatorIndex(target, status.GetValidatorIndex())
			}
			return nil
		})
	}
}

// recordValidatorIndex records which validator source says it is.
// A node states one index, and takes it from another node only while that one is avoided.
func (s *submitter) recordValidatorIndex(source *node, index uint32) {
	if holder := s.validatorNodes[index]; !source.hasValidatorIndex.Load() && (holder == nil || holder.isAvoided(time.Now())) {
		if holder != nil {
			holder.hasValidatorIndex.Store(false)
		}
		s.validatorNodes[index] = source
		source.hasValidatorIndex.Store(true)
	}
}
