package chain

import (
	"encoding/binary"
	"math"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

const (
	// MaxBlockLeaseRequests limits the lease requests in one block.
	MaxBlockLeaseRequests = 64
	// MinLeaseRequestSize is the smallest size of an encoded LeaseRequest.
	MinLeaseRequestSize = 2 + 1 + len(HomeID{}) + len(LeaseToken{}) + 1 + len(Signature{})
)

type (
	// HomeID is the random id of one home directory. A copy of a home draws another. It is never zero.
	HomeID [16]byte
	// LeaseToken is the random id of one process, which exists only in its memory.
	LeaseToken [16]byte
)

// Lease names the one process that may sign for a validator. It lasts until a request replaces it.
// The zero value is the wildcard lease of the genesis and of the activation of rules version 2.
type Lease struct {
	// FirstEra is the era after the one that ordered the request.
	FirstEra Era
	Home     HomeID
	Token    LeaseToken
	// MaxRules is the highest rules version that the process implements.
	MaxRules RulesVersion
}

// IsWildcard reports whether no request of the validator has been granted.
func (l *Lease) IsWildcard() bool { return l.FirstEra == 0 }

// LeaseRequest is a compare-and-swap on a validator's lease. The first matching request
// of an era is granted, from the next era on.
type LeaseRequest struct {
	Validator ValidatorIndex
	// ReplacedEra is the FirstEra of the lease to replace.
	ReplacedEra Era
	Home        HomeID
	Token       LeaseToken
	MaxRules    RulesVersion
	Signature   Signature
}

// Replaces reports whether the request matches the validator's lease in leases.
func (r *LeaseRequest) Replaces(leases []Lease) bool {
	return r.ReplacedEra == leases[r.Validator].FirstEra
}

func (r *LeaseRequest) buildSigningMessage(chainID Hash) []byte {
	return BuildSigningMessage(DomainLeaseRequest, HashParts(DomainLeaseRequest, chainID[:], r.appendSignedFields(nil)))
}

// Sign sets Signature and returns r.
func (r *LeaseRequest) Sign(chainID Hash, signer Signer) *LeaseRequest {
	r.Signature = signer.Sign(r.buildSigningMessage(chainID))
	return r
}

// GetSignatureCheck returns the check of Signature. The check points into r.
func (r *LeaseRequest) GetSignatureCheck(network *Network) SignatureCheck {
	return SignatureCheck{Key: &network.Validators.Keys[r.Validator], Message: r.buildSigningMessage(network.ChainID), Signature: &r.Signature}
}

func (r *LeaseRequest) appendSignedFields(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.BigEndian.AppendUint16(buffer, uint16(r.Validator)), uint64(r.ReplacedEra))
	return binary.AppendUvarint(append(append(buffer, r.Home[:]...), r.Token[:]...), uint64(r.MaxRules))
}

// Append appends the canonical encoding.
func (r *LeaseRequest) Append(buffer []byte) []byte {
	return append(r.appendSignedFields(buffer), r.Signature[:]...)
}

// ReadLeaseRequest reads one request. It does not check the signature.
func ReadLeaseRequest(reader *codec.Reader, network *Network) *LeaseRequest {
	request := &LeaseRequest{Validator: network.Validators.ReadIndex(reader), ReplacedEra: Era(reader.ReadUvarint(math.MaxUint64))}
	reader.ReadInto(request.Home[:])
	reader.ReadInto(request.Token[:])
	request.MaxRules = RulesVersion(reader.ReadUvarint(math.MaxUint32))
	reader.ReadInto(request.Signature[:])
	return request
}

// readLeaseRequests reads the requests of a block, which are in ascending order of validator.
func readLeaseRequests(reader *codec.Reader, network *Network) (requests []*LeaseRequest) {
	for index := range reader.ReadCount(MaxBlockLeaseRequests, MinLeaseRequestSize) {
		request := ReadLeaseRequest(reader, network)
		if index > 0 && request.Validator <= requests[index-1].Validator {
			reader.Failf("lease request of validator %d is repeated or out of order", request.Validator)
		}
		requests = append(requests, request)
	}
	return requests
}

func appendLeases(buffer []byte, leases []Lease) []byte {
	for index := range leases {
		lease := &leases[index]
		buffer = append(append(binary.AppendUvarint(buffer, uint64(lease.FirstEra)), lease.Home[:]...), lease.Token[:]...)
		buffer = binary.AppendUvarint(buffer, uint64(lease.MaxRules))
	}
	return buffer
}

func readLeases(reader *codec.Reader, count int) []Lease {
	leases := make([]Lease, count)
	for index := range leases {
		lease := &leases[index]
		lease.FirstEra = Era(reader.ReadUvarint(math.MaxUint64))
		reader.ReadInto(lease.Home[:])
		reader.ReadInto(lease.Token[:])
		lease.MaxRules = RulesVersion(reader.ReadUvarint(math.MaxUint32))
	}
	return leases
}

// HashLeases returns the value of Block.NextLeasesHash for leases.
func HashLeases(leases []Lease) Hash { return HashParts(DomainLeases, appendLeases(nil, leases)) }
