// Package admission decides what a node fetches and stores: units that wait for
// dependencies, evidence, endorsed tips and the budget of each peer. It is
// deterministic and takes only data whose signatures were verified.
package admission

import (
	"cmp"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// MaxPendingBytes is the budget of one peer for units that are not accepted.
const MaxPendingBytes = 256 << 10

// pendingUnitBytes is the approximate memory of a pending unit without its citations.
const pendingUnitBytes = 320

// Pending is a unit that is not accepted yet, charged to the peer that sent it.
type Pending struct {
	Candidate *dag.Candidate
	Peer      chain.ValidatorIndex
	// ArrivalRound is the round that the node was in when the unit arrived.
	ArrivalRound chain.Round
	// IsBundled is set if the unit came with a proposal.
	IsBundled bool
	// IsDeferred is set until the node tries to accept the unit.
	IsDeferred bool
	// Missing is the dependency that the unit waits for. It is zero while the
	// unit is deferred or its citations are ambiguous.
	Missing dag.MissingError

	isRemoved bool
}

type chainPosition struct {
	creator  chain.ValidatorIndex
	sequence uint32
}

type peerUnits struct {
	units []*Pending
	bytes int
	// shares has the citations of units, which the units of one body in one message share with their block.
	shares map[*dag.Citations]share
}

type share struct{ unitCount, bytes int }

// PendingSet holds the pending units of all peers. Citations are not signed, so
// the copies of one unit from different peers are kept apart.
type PendingSet struct {
	peers      []peerUnits
	byPosition map[chainPosition][]*Pending
	// waiters lists, for each validator, the units whose Missing names it.
	waiters [][]*Pending
}

// NewPendingSet returns an empty set.
func NewPendingSet(validatorCount int) *PendingSet {
	return &PendingSet{
		peers: make([]peerUnits, validatorCount), waiters: make([][]*Pending, validatorCount),
		byPosition: map[chainPosition][]*Pending{},
	}
}

// IsEmpty reports whether no unit is pending.
func (s *PendingSet) IsEmpty() bool { return len(s.byPosition) == 0 }

// GetUnits returns the pending units of peer. The slice is valid until the set changes.
func (s *PendingSet) GetUnits(peer chain.ValidatorIndex) []*Pending { return s.peers[peer].units }

// GetBytes returns the bytes that are charged to peer.
func (s *PendingSet) GetBytes(peer chain.ValidatorIndex) int { return s.peers[peer].bytes }

// GetCopies returns the pending units with the creator and sequence of header.
func (s *PendingSet) GetCopies(header *chain.Header) []*Pending {
	return s.byPosition[chainPosition{header.Creator, header.Sequence}]
}

// Add stores pending in place of the peer's earlier copy. If the peer's budget
// is full it drops the peer's highest units, because the lower ones may be
// their dependencies.
func (s *PendingSet) Add(pending *Pending) {
	header, peer := &pending.Candidate.Header, &s.peers[pending.Peer]
	if index := slices.IndexFunc(s.GetCopies(header), func(other *Pending) bool { return other.Peer == pending.Peer }); index >= 0 {
		s.Remove(s.GetCopies(header)[index])
	}
	peer.units = append(peer.units, pending)
	peer.chargeUnit(pending.Candidate, 1)
	position := chainPosition{header.Creator, header.Sequence}
	s.byPosition[position] = append(s.byPosition[position], pending)
	for peer.bytes > MaxPendingBytes {
		s.Remove(slices.MaxFunc(peer.units, func(a, b *Pending) int {
			return cmp.Compare(a.Candidate.Header.Body.GetSlot(), b.Candidate.Header.Body.GetSlot())
		}))
	}
}

// chargeUnit accounts for a unit that enters (1) or leaves (-1) the set. Shared
// citations are charged once, for as long as any unit refers to them.
func (p *peerUnits) chargeUnit(candidate *dag.Candidate, delta int) {
	p.bytes += delta * pendingUnitBytes
	if candidate.Window != nil {
		p.bytes += delta * len(candidate.Window.Signatures) * 66
	}
	shared := p.shares[candidate.Citations]
	if shared.unitCount == 0 {
		shared.bytes = candidate.GetSharedSize()
		p.bytes += shared.bytes
	}
	shared.unitCount += delta
	if shared.unitCount == 0 {
		p.bytes -= shared.bytes
		delete(p.shares, candidate.Citations)
		return
	}
	if p.shares == nil {
		p.shares = map[*dag.Citations]share{}
	}
	p.shares[candidate.Citations] = shared
}

// SetMissing records the dependency that pending waits for; nil means none in particular.
func (s *PendingSet) SetMissing(pending *Pending, missing *dag.MissingError) {
	if pending.Missing.Entry != dag.None {
		s.waiters[pending.Missing.Validator] = deleteUnit(s.waiters[pending.Missing.Validator], pending)
		pending.Missing = dag.MissingError{}
	}
	if missing != nil && !pending.isRemoved {
		pending.Missing = *missing
		s.waiters[missing.Validator] = append(s.waiters[missing.Validator], pending)
	}
}

// TakeWaiters appends to ready the units that waited for entry of validator.
func (s *PendingSet) TakeWaiters(ready []*Pending, validator chain.ValidatorIndex, entry dag.Entry) []*Pending {
	s.waiters[validator] = slices.DeleteFunc(s.waiters[validator], func(pending *Pending) bool {
		if pending.Missing.Entry != entry {
			return false
		}
		pending.Missing = dag.MissingError{}
		ready = append(ready, pending)
		return true
	})
	return ready
}

// IsRemoved reports whether the unit has left the set.
func (p *Pending) IsRemoved() bool { return p.isRemoved }

// Remove deletes pending if it is still in the set.
func (s *PendingSet) Remove(pending *Pending) {
	if pending.isRemoved {
		return
	}
	pending.isRemoved = true
	s.SetMissing(pending, nil)
	peer := &s.peers[pending.Peer]
	peer.units = deleteUnit(peer.units, pending)
	peer.chargeUnit(pending.Candidate, -1)
	position := chainPosition{pending.Candidate.Header.Creator, pending.Candidate.Header.Sequence}
	if copies := deleteUnit(s.byPosition[position], pending); len(copies) != 0 {
		s.byPosition[position] = copies
	} else {
		delete(s.byPosition, position)
	}
}

// Filter returns the units that match, by peer and then in arrival order.
func (s *PendingSet) Filter(matches func(*Pending) bool) []*Pending {
	if s.IsEmpty() {
		return nil
	}
	var matching []*Pending
	for index := range s.peers {
		for _, pending := range s.peers[index].units {
			if matches(pending) {
				matching = append(matching, pending)
			}
		}
	}
	return matching
}

// RemoveMatching deletes the units that match.
func (s *PendingSet) RemoveMatching(matches func(*Pending) bool) {
	for _, pending := range s.Filter(matches) {
		s.Remove(pending)
	}
}

func deleteUnit(units []*Pending, pending *Pending) []*Pending {
	if index := slices.Index(units, pending); index >= 0 {
		return slices.Delete(units, index, index+1)
	}
	return units
}
