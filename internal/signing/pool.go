package signing

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// replacementInterval is the least time between two requests of one validator that a pool checks.
const replacementInterval = requestInterval / 2

// RequestPool holds the verified lease requests that the current era can grant: the latest one of each validator.
type RequestPool struct {
	leases []chain.Lease
	// requests is in ascending order of validator.
	requests []*chain.LeaseRequest
	// replaceableAt is indexed by validator.
	replaceableAt []time.Duration
}

// EnterEra discards the requests that do not match the leases of start.
func (p *RequestPool) EnterEra(start *chain.EraStart) {
	p.leases, p.replaceableAt = start.Leases, make([]time.Duration, len(start.Leases))
	p.requests = slices.DeleteFunc(p.requests, func(request *chain.LeaseRequest) bool { return !request.Replaces(p.leases) })
}

func (p *RequestPool) findIndex(validator chain.ValidatorIndex) (index int, isFound bool) {
	return slices.BinarySearchFunc(p.requests, validator, func(held *chain.LeaseRequest, target chain.ValidatorIndex) int {
		return int(held.Validator) - int(target)
	})
}

// Accepts reports whether the current era can grant request, and its validator has not just sent another.
func (p *RequestPool) Accepts(now time.Duration, request *chain.LeaseRequest) bool {
	return request.Replaces(p.leases) && now >= p.replaceableAt[request.Validator]
}

// Contains reports whether the pool holds an equal request, whose signature therefore needs no check.
func (p *RequestPool) Contains(request *chain.LeaseRequest) bool {
	index, isFound := p.findIndex(request.Validator)
	return isFound && *p.requests[index] == *request
}

// AddRequest takes a verified request that matches its lease.
func (p *RequestPool) AddRequest(now time.Duration, request *chain.LeaseRequest) {
	p.replaceableAt[request.Validator] = now + replacementInterval
	if index, isFound := p.findIndex(request.Validator); isFound {
		p.requests[index] = request
	} else {
		p.requests = slices.Insert(p.requests, index, request)
	}
}

// RemoveRequests discards the requests of the validators whose keys have left the set.
func (p *RequestPool) RemoveRequests(isRetired func(chain.ValidatorIndex) bool) {
	p.requests = slices.DeleteFunc(p.requests, func(request *chain.LeaseRequest) bool { return isRetired(request.Validator) })
}

// ListRequests returns the requests in ascending order of validator. The result is valid until the pool changes.
func (p *RequestPool) ListRequests() []*chain.LeaseRequest { return p.requests }
