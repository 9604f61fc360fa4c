// Package dag stores the valid units of one era and checks rules V0 to V5.
//
// Invariants:
//  1. The DAG is closed: every dependency of a stored unit is stored.
//  2. Each validator has one first chain, indexed by sequence. A unit that does
//     not extend it is a fork, and only a faulty validator has forks.
//  3. Equal panoramas and equal header bodies are stored once, and the rules
//     that depend on them alone are checked once.
//  4. Units are stored in acceptance order, which is a topological order.
package dag

import (
	"math/bits"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/leases"
)

// Unit is an accepted unit.
type Unit struct {
	// checkedBody provides the fields Panorama, Vote, Finalized, Proposal and Attestation.
	*checkedBody
	// PreviousUnit is nil at sequence 0.
	PreviousUnit *Unit
	// Position is the unit's index in acceptance order.
	Position uint32
	// IsFork is set if the unit is not on its creator's first chain.
	IsFork bool
	// Header is last, because few passes over the units read its last fields.
	chain.Header
}

// GetEntry returns the panorama entry that cites u.
func (u *Unit) GetEntry() Entry { return Entry(u.Sequence + 1) }

// HasCited reports whether u is other, or has an entry at or above it. Faulty counts as above.
func (u *Unit) HasCited(other *Unit) bool {
	if u.Creator == other.Creator {
		return u == other || u.Sequence > other.Sequence
	}
	return u.Panorama.GetEntries()[other.Creator] >= other.GetEntry()
}

// LeaderSchedule is the part of validity that depends on the leader schedule.
type LeaderSchedule interface {
	IsLeader(round chain.Round, validator chain.ValidatorIndex) bool
	// ComputeNextStandings returns the standings that an era's last block must
	// carry. blocks is the era's chain up to and including that block, oldest first.
	ComputeNextStandings(blocks []*chain.Block) []chain.Standing
}

// DAG holds one era. It is not safe for concurrent use.
type DAG struct {
	Network    *chain.Network
	Validators *chain.ValidatorSet
	Start      *chain.EraStart
	// Genesis is the last block of the previous era.
	Genesis *Block

	schedule     LeaderSchedule
	units        []*Unit
	chains       [][]*Unit
	forks        map[chain.Hash]*Unit
	forkLists    [][]*Unit
	faulty       []bool
	faultyWeight chain.Weight
	panoramas    map[chain.Hash]*Panorama
	bases        map[*Unit]*Panorama
	bodies       map[chain.Hash]*checkedBody
	blocks       map[chain.Hash]*Block
	windows      map[*Unit]*WindowCertificate
	// lastWindows has the certificate that was last stored for each creator, or nil.
	lastWindows []*WindowCertificate

	// freeUnits is the unused rest of the last array of units. The units of one column are adjacent
	// in memory, in the order in which every pass over a panorama reads them.
	freeUnits []Unit
	// lastBody is the body of the last accepted unit, or nil.
	lastBody      *checkedBody
	panoramaCount int
	panoramaCache *panoramaCache
	// stamp marks the panoramas and bodies that the current traversal has visited.
	stamp       uint32
	hasher      PanoramaHasher
	citedGroups citedGroups
	// supportBuffer is reused by each evaluation of a majority block.
	supportBuffer []blockSupport
	// idBuffer is reused by ResolveColumn, and spareSignatures by BuildColumn. Both have length 0.
	idBuffer        []chain.Hash
	spareSignatures []byte
}

// initialChainCapacity is the length up to which the chains share one allocation. It is no power of two, so that their ends use different cache sets.
const initialChainCapacity = 40

// New returns the empty DAG of the era that begins at start.
func New(network *chain.Network, start *chain.EraStart, schedule LeaderSchedule) *DAG {
	count := network.Validators.Len()
	genesis := &Block{ID: start.Commit.BlockID, Height: start.Commit.Height, Time: start.Commit.Time, Leases: leases.NewTally(network, start)}
	genesis.jump = genesis
	graph := &DAG{
		Network: network, Validators: network.Validators, Start: start, Genesis: genesis, schedule: schedule,
		chains: make([][]*Unit, count), forkLists: make([][]*Unit, count), faulty: make([]bool, count),
		forks: map[chain.Hash]*Unit{}, panoramas: map[chain.Hash]*Panorama{}, bodies: map[chain.Hash]*checkedBody{},
		blocks: map[chain.Hash]*Block{genesis.ID: genesis}, windows: map[*Unit]*WindowCertificate{},
		bases:         map[*Unit]*Panorama{},
		panoramaCache: newPanoramaCache(count), lastWindows: make([]*WindowCertificate, count),
	}
	chainMemory := make([]*Unit, count*initialChainCapacity)
	for index := range graph.chains {
		graph.chains[index] = chainMemory[index*initialChainCapacity:][:0:initialChainCapacity]
	}
	for index, standing := range start.Standings {
		if standing.Banned {
			graph.MarkFaulty(chain.ValidatorIndex(index))
		}
	}
	return graph
}

// MarkFaulty records that validator is banned or that evidence against it is held.
func (d *DAG) MarkFaulty(validator chain.ValidatorIndex) {
	if !d.faulty[validator] {
		d.faulty[validator] = true
		d.faultyWeight += d.Validators.Weights[validator]
	}
}

// IsFaulty reports whether MarkFaulty was called for validator.
func (d *DAG) IsFaulty(validator chain.ValidatorIndex) bool { return d.faulty[validator] }

// GetFaultyWeight returns the weight of the faulty validators.
func (d *DAG) GetFaultyWeight() chain.Weight { return d.faultyWeight }

// GetUnits returns all units in acceptance order. The caller must not modify the slice.
func (d *DAG) GetUnits() []*Unit { return d.units }

// GetChain returns the first chain of validator, indexed by sequence. The caller must not modify it.
func (d *DAG) GetChain(validator chain.ValidatorIndex) []*Unit { return d.chains[validator] }

// GetForks returns the units of validator outside its first chain, in acceptance order.
func (d *DAG) GetForks(validator chain.ValidatorIndex) []*Unit { return d.forkLists[validator] }

// CountForks returns the number of units of validator outside its longest chain.
// The chain that a quorum backs need not be the first one that this node saw.
func (d *DAG) CountForks(validator chain.ValidatorIndex) int {
	longest := len(d.chains[validator])
	for _, fork := range d.forkLists[validator] {
		longest = max(longest, int(fork.GetEntry()))
	}
	return len(d.chains[validator]) + len(d.forkLists[validator]) - longest
}

// GetLatest returns the last unit of the first chain of validator, or nil.
func (d *DAG) GetLatest(validator chain.ValidatorIndex) *Unit {
	if units := d.chains[validator]; len(units) != 0 {
		return units[len(units)-1]
	}
	return nil
}

// GetPanoramaCount returns the number of distinct panoramas, which bounds Panorama.Index.
func (d *DAG) GetPanoramaCount() int { return d.panoramaCount }

// GetBlockCount returns the number of blocks, which bounds Block.Index.
func (d *DAG) GetBlockCount() int { return len(d.blocks) }

// FindUnit returns the unit with the given creator, sequence and id, or nil.
func (d *DAG) FindUnit(creator chain.ValidatorIndex, sequence uint32, id chain.Hash) *Unit {
	if units := d.chains[creator]; int(sequence) < len(units) && units[sequence].ID == id {
		return units[sequence]
	}
	if fork := d.forks[id]; fork != nil && fork.Creator == creator && fork.Sequence == sequence {
		return fork
	}
	return nil
}

// FindBlock returns the block with id, or nil.
func (d *DAG) FindBlock(id chain.Hash) *Block { return d.blocks[id] }

// GetAncestor returns the unit at sequence on the chain that ends in unit.
// sequence must not exceed unit.Sequence.
func (d *DAG) GetAncestor(unit *Unit, sequence uint32) *Unit {
	for unit.IsFork && unit.Sequence > sequence {
		unit = unit.PreviousUnit
	}
	if unit.IsFork {
		return unit
	}
	return d.chains[unit.Creator][sequence]
}

// coversUnit reports whether an entry that cites upper covers one that cites lower. Either may be nil.
func (d *DAG) coversUnit(upper, lower *Unit) bool {
	if lower == nil || lower == upper {
		return true
	}
	return upper != nil && upper.Sequence > lower.Sequence && d.GetAncestor(upper, lower.Sequence) == lower
}

// CollectDownset returns roots and the units below them, in acceptance
// order. It neither returns nor descends into a unit for which skip is true.
func (d *DAG) CollectDownset(roots []*Unit, skip func(*Unit) bool) []*Unit {
	d.stamp++
	var collected []*Unit
	isSeen := make([]uint64, (len(d.units)+63)/64)
	visit := func(unit *Unit) {
		if unit != nil && isSeen[unit.Position/64]>>(unit.Position%64)&1 == 0 && !skip(unit) {
			isSeen[unit.Position/64] |= 1 << (unit.Position % 64)
			collected = append(collected, unit)
		}
	}
	for _, root := range roots {
		visit(root)
	}
	for next := 0; next < len(collected); next++ {
		visit(collected[next].PreviousUnit)
		if panorama := collected[next].Panorama; panorama.stamp != d.stamp {
			panorama.stamp = d.stamp
			for index := range panorama.GetEntries() {
				visit(d.GetCited(panorama, chain.ValidatorIndex(index)))
			}
		}
	}
	collected = collected[:0]
	for index, word := range isSeen {
		for ; word != 0; word &= word - 1 {
			collected = append(collected, d.units[64*index+bits.TrailingZeros64(word)])
		}
	}
	return collected
}

// insertUnit stores the first of freeUnits, whose rules were checked.
func (d *DAG) insertUnit(unit *Unit) {
	d.freeUnits = d.freeUnits[1:]
	creator := unit.Creator
	unit.Position = uint32(len(d.units))
	unit.IsFork = unit.PreviousUnit != d.GetLatest(creator)
	d.units = append(d.units, unit)
	if unit.IsFork {
		d.forks[unit.ID] = unit
		d.forkLists[creator] = append(d.forkLists[creator], unit)
	} else {
		d.chains[creator] = append(d.chains[creator], unit)
	}
}

// insertBody stores the body of a valid unit, with its block and its panorama.
func (d *DAG) insertBody(checked *checkedBody) {
	d.bodies[checked.body.Hash] = checked
	d.blocks[checked.Vote.ID] = checked.Vote
	if panorama := checked.Panorama; checked.Proposal == nil && d.panoramas[panorama.Hash] == nil {
		d.panoramas[panorama.Hash] = panorama
		d.insertPanorama(panorama)
	}
}

func (d *DAG) insertPanorama(panorama *Panorama) {
	panorama.Index = d.panoramaCount
	d.panoramaCount++
	d.panoramaCache.addPanorama(panorama)
}
