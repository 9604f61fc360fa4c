package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// maxCollectorCalls limits the collectors that are called for one height. Each entry node may name one.
	maxCollectorCalls = 3
	// maxProvisionalLead is the distance above the last final result up to which a height causes calls.
	maxProvisionalLead = 16
	// validatorSearchInterval is the least time between two searches. A client may lack the URLs of some validators for good.
	validatorSearchInterval = time.Minute
	maxValidatorSearchCalls = 8
)

// callCollector leaves a request for the group's proof at the validator that source expects to have it first.
func (s *submitter) callCollector(group *claimGroup, source *node, index ValidatorIndex) {
	if slices.Contains(group.sources, source) || len(group.sources) == maxCollectorCalls || group.key.height > s.knownHeight+maxProvisionalLead {
		return
	}
	collector := s.validatorNodes[uint32(index)]
	if collector == nil && time.Since(s.validatorSearchAt) >= validatorSearchInterval {
		s.validatorSearchAt = time.Now()
		go s.searchValidators()
	}
	if collector == nil || slices.Contains(group.collectors, collector) || collector.isAvoided(time.Now()) {
		return
	}
	group.sources, group.collectors = append(group.sources, source), append(group.collectors, collector)
	go s.requestEarlyProof(group.ctx, group.key, func(ctx context.Context) (*provedCommit, error) {
		proved, err := s.client.fetchCommit(ctx, collector, group.key.height, group.key.threshold)
		if errors.Is(err, ErrInvalid) {
			s.client.nodes.recordInvalidResponse(collector)
		}
		return proved, err
	})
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
