package signing

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// RequestPool holds the verified lease requests that the current era can grant: the latest one of each validator.
type RequestPool struct {
	leases []chain.Lease
	// requests is in ascending order of validator.
	requests []*chain.LeaseRequest
}

// EnterEra discards the requests that do not match the leases of start.
func (p *RequestPool) EnterEra(start *chain.EraStart) {
	p.leases = start.Leases
	p.requests = slices.DeleteFunc(p.requests, func(request *chain.LeaseRequest) bool { return !p.Accepts(request) })
}

func (p *RequestPool) findIndex(validator chain.ValidatorIndex) (index int, isFound bool) {
	return slices.BinarySearchFunc(p.requests, validator, func(held *chain.LeaseRequest, target chain.ValidatorIndex) int {
		return int(held.Validator) - int(target)
	})
}

// Accepts reports whether the current era can grant request.
func (p *RequestPool) Accepts(request *chain.LeaseRequest) bool { return request.Replaces(p.leases) }

// Contains reports whether the pool holds an equal request, whose signature therefore needs no check.
func (p *RequestPool) Contains(request *chain.LeaseRequest) bool {
	index, isFound := p.findIndex(request.Validator)
	return isFound && *p.requests[index] == *request
}

// AddRequest takes a verified request that the pool accepts.
func (p *RequestPool) AddRequest(request *chain.LeaseRequest) {
	if index, isFound := p.findIndex(request.Validator); isFound {
		p.requests[index] = request
	} else {
		p.requests = slices.Insert(p.requests, index, request)
	}
}

// ListRequests returns the requests in ascending order of validator. The result is valid until the pool changes.
func (p *RequestPool) ListRequests() []*chain.LeaseRequest { return p.requests }
