package client

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	// validatorSearchInterval is the least time between two searches. A client may lack the URLs of some validators for good.
	validatorSearchInterval = time.Minute
	validatorSearchTimeout  = 2 * time.Second
	maxValidatorSearchCalls = 8
)

// startValidatorSearch asks each node without a validator index for one. Submission streams reveal only those of entry nodes.
func (s *submitter) startValidatorSearch() {
	if time.Now().Before(s.validatorSearchAt) {
		return
	}
	s.validatorSearchAt = time.Now().Add(validatorSearchInterval)
	unknown := slices.DeleteFunc(slices.Clone(s.client.nodes.nodes), func(member *node) bool { return slices.Contains(s.validatorNodes, member) })
	go func() {
		var calls errgroup.Group
		calls.SetLimit(maxValidatorSearchCalls)
		for _, target := range unknown {
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(s.client.lifetime, validatorSearchTimeout)
				defer cancel()
				response, err := target.getService().GetStatus(ctx, connect.NewRequest(new(bulrushv1.GetStatusRequest)))
				if err == nil && response.Msg.GetIsValidator() {
					s.mutex.Lock()
					defer s.mutex.Unlock()
					s.recordValidatorIndex(target, response.Msg.GetValidatorIndex())
				}
				return nil
			})
		}
	}()
}

// recordValidatorIndex records which validator source says it is.
// A node states one index, and takes it from another node only while that one is avoided.
func (s *submitter) recordValidatorIndex(source *node, index uint32) {
	if int(index) >= len(s.validatorNodes) || s.validatorNodes[index] == source {
		return
	}
	if holder := s.validatorNodes[index]; (holder == nil || holder.isAvoided(time.Now())) && !slices.Contains(s.validatorNodes, source) {
		s.validatorNodes[index] = source
	}
}
