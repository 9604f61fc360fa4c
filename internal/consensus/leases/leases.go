// Package leases applies the lease requests of an era's blocks: it decides which are valid,
// when they end the era early, what the next era's leases are, and whether those activate new rules.
package leases

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// These constants are part of rules version 2.
const (
	// MinEraRounds is the first round whose block can end an era early.
	MinEraRounds chain.Round = 16
	// MinEraDuration is the block time that an era lasts before requests can end it. It bounds both the wait for a
	// grant and the rate of the era changes that hostile requests cause (journal/decisions/leases-in-blocks.md).
	MinEraDuration = 2 * time.Second
)

var (
	errBanned   = errors.New("the validator is banned")
	errNoHome   = errors.New("its home id is zero")
	errOutdated = errors.New("it does not name the current lease")
	errRepeated = errors.New("the era has already ordered one")
)

// Tally is the immutable set of requests that one chain of an era's blocks has ordered.
type Tally struct {
	network *chain.Network
	start   *chain.EraStart
	// ordered is indexed by validator. It is nil while there are none.
	ordered []*chain.LeaseRequest
	weight  chain.Weight
}

// NewTally returns the tally of the era that begins at start, before its first block.
func NewTally(network *chain.Network, start *chain.EraStart) *Tally {
	return &Tally{network: network, start: start}
}

// IsEmpty reports whether no request is ordered.
func (t *Tally) IsEmpty() bool { return t.ordered == nil }

// HasQuorum reports whether the requesters are a quorum.
func (t *Tally) HasQuorum() bool { return t.network.Validators.IsQuorum(t.weight) }

// FindRequest returns the ordered request of validator, or nil.
func (t *Tally) FindRequest(validator chain.ValidatorIndex) *chain.LeaseRequest {
	if t.IsEmpty() {
		return nil
	}
	return t.ordered[validator]
}

func (t *Tally) checkRequest(request *chain.LeaseRequest) error {
	switch {
	case t.start.Standings[request.Validator].Banned:
		return errBanned
	case request.Home == chain.HomeID{}:
		return errNoHome
	case !request.Replaces(t.start.Leases):
		return errOutdated
	case t.FindRequest(request.Validator) != nil:
		return errRepeated
	}
	return nil
}

// CheckRequests returns an error unless the next block may carry requests, which are of distinct validators.
func (t *Tally) CheckRequests(requests []*chain.LeaseRequest) error {
	for _, request := range requests {
		if err := t.checkRequest(request); err != nil {
			return fmt.Errorf("lease request of validator %d: %w", request.Validator, err)
		}
	}
	return nil
}

// SelectRequests returns the first of pending that the next block may carry, in the order of a block.
func (t *Tally) SelectRequests(pending []*chain.LeaseRequest) (selected []*chain.LeaseRequest) {
	if t.start.Rules < chain.RulesVersion2 {
		return nil
	}
	for _, request := range pending {
		index, isRepeated := slices.BinarySearchFunc(selected, request, func(first, second *chain.LeaseRequest) int {
			return int(first.Validator) - int(second.Validator)
		})
		if !isRepeated && len(selected) < chain.MaxBlockLeaseRequests && t.checkRequest(request) == nil {
			selected = slices.Insert(selected, index, request)
		}
	}
	return selected
}

// AddRequests returns the tally after a block with requests, which CheckRequests has accepted.
func (t *Tally) AddRequests(requests []*chain.LeaseRequest) *Tally {
	if len(requests) == 0 {
		return t
	}
	next := *t
	next.ordered = make([]*chain.LeaseRequest, t.network.Validators.Len())
	copy(next.ordered, t.ordered)
	for _, request := range requests {
		next.ordered[request.Validator] = request
		next.weight += t.network.Validators.Weights[request.Validator]
	}
	return &next
}

// AllowsEraEnd reports whether block may be the last of its era. The tally includes that block.
func (t *Tally) AllowsEraEnd(block *chain.Block) bool {
	return block.Round >= t.network.Parameters.EraRounds ||
		(!t.IsEmpty() && block.Round >= MinEraRounds && block.Time >= t.start.Commit.Time.Add(MinEraDuration))
}

// ComputeNextLeases returns the leases of the next era. The tally includes the era's last block.
func (t *Tally) ComputeNextLeases() []chain.Lease {
	if t.start.Rules < chain.RulesVersion2 {
		return nil
	}
	leases := slices.Clone(t.start.Leases)
	for index, request := range t.ordered {
		if request != nil {
			leases[index] = chain.Lease{FirstEra: t.start.Era + 1, Home: request.Home, Token: request.Token, MaxRules: request.MaxRules}
		}
	}
	return leases
}

// Readiness is the weight that implements the rules version after an era's.
type Readiness struct {
	// ReadyWeight counts the unbanned validators whose leases announce that version.
	ReadyWeight chain.Weight
	// RequiredWeight is five-sixths of the unbanned weight, and at least a quorum.
	RequiredWeight chain.Weight
}

// IsReached reports whether the version activates.
func (r Readiness) IsReached() bool { return r.ReadyWeight >= r.RequiredWeight }

// MeasureReadiness returns the readiness of leases for the version after rules.
func MeasureReadiness(validators *chain.ValidatorSet, rules chain.RulesVersion, standings []chain.Standing, leases []chain.Lease) Readiness {
	var readyWeight, unbannedWeight chain.Weight
	for index, weight := range validators.Weights {
		if standings[index].Banned {
			continue
		}
		unbannedWeight += weight
		if leases[index].MaxRules > rules {
			readyWeight += weight
		}
	}
	return Readiness{ReadyWeight: readyWeight, RequiredWeight: validators.GetSupermajority(unbannedWeight)}
}
