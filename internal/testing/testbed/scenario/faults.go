package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Never is the End of an outage from which the node does not return.
const Never time.Duration = math.MaxInt64 / 2

// Interval is the period of one occurrence of a fault.
type Interval struct {
	Fault      *Fault
	Start, End time.Duration
	// IsExternal is set if the operator applies the fault.
	IsExternal bool
}

// Outage is a period in which one node does not run.
type Outage struct {
	Interval
	Node int
}

// Partition is a period in which the nodes of different sides are separated.
// The archive node belongs to the side of its site, or else to the first. Clients reach every side.
type Partition struct {
	Interval
	Sides [][]int
}

// SlowLink is a period in which the connections of Nodes are degraded.
type SlowLink struct {
	Interval
	Nodes []int
}

// APILoad is a period in which expensive clients use the API of Nodes.
type APILoad struct {
	Interval
	Nodes []int
}

func (p *Plan) scheduleFaults() error {
	for index := range p.Faults {
		fault := &p.Faults[index]
		random := rand.New(rand.NewPCG(p.Seed, uint64(index)))
		interval := Interval{Fault: fault, Start: fault.At, End: fault.At + fault.Duration, IsExternal: fault.External && !p.IsEmulated()}
		switch fault.Kind {
		case FaultPartition:
			if err := p.schedulePartition(interval, random); err != nil {
				return fmt.Errorf("faults[%d]: %w", index, err)
			}
		case FaultSlowLink:
			p.SlowLinks = append(p.SlowLinks, SlowLink{Interval: interval, Nodes: p.selectTargets(fault, random)})
		case FaultAPILoad:
			p.APILoads = append(p.APILoads, APILoad{Interval: interval, Nodes: p.selectTargets(fault, random)})
		case FaultReinstate, FaultRotateKey, FaultLeave, FaultJoin:
		case FaultCrashLoop:
			for _, node := range p.selectTargets(fault, random) {
				p.scheduleCrashLoop(interval, node, random)
			}
		default:
			if fault.Duration == 0 {
				interval.End = Never
			}
			for _, node := range p.selectTargets(fault, random) {
				p.Outages = append(p.Outages, Outage{Interval: interval, Node: node})
			}
		}
	}
	return p.resolveOverlaps()
}

// listUnits returns the sets of validators that fault affects as a whole: the
// hosts in their order for an external fault on several machines, and otherwise
// single validators in random order. Only a partition involves the attackers' hosts.
func (p *Plan) listUnits(fault *Fault, random *rand.Rand) (units [][]int) {
	if fault.External && p.Placement.IsDistributed {
		for _, host := range p.HostList {
			if host.Role == RoleValidator || (host.Role == RoleAttacker && fault.Kind == FaultPartition) {
				units = append(units, host.Nodes)
			}
		}
		return units
	}
	for _, node := range random.Perm(len(p.ListValidators())) {
		units = append(units, []int{node})
	}
	return units
}

func (p *Plan) selectTargets(fault *Fault, random *rand.Rand) []int {
	if fault.Group != "" || fault.Percent == 100 {
		return p.selectNodes(func(node *Node) bool {
			return fault.Group == "" || (node.Group.Name == fault.Group && !node.IsArchive())
		})
	}
	units := p.listUnits(fault, random)
	random.Shuffle(len(units), func(first, second int) { units[first], units[second] = units[second], units[first] })
	return slices.Concat(units[:max(1, len(units)*fault.Percent/100)]...)
}

func (p *Plan) scheduleCrashLoop(interval Interval, node int, random *rand.Rand) {
	fault, loopEnd := interval.Fault, interval.End
	drawOffset := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	for start := interval.Start + drawOffset(fault.Period); start+fault.Downtime <= loopEnd; start += fault.Period/2 + drawOffset(fault.Period) {
		interval.Start, interval.End = start, start+fault.Downtime
		p.Outages = append(p.Outages, Outage{Interval: interval, Node: node})
	}
}

// resolveOverlaps sorts the outages, drops the random crashes that overlap a
// scheduled outage of their node, and rejects any other overlap.
func (p *Plan) resolveOverlaps() error {
	slices.SortStableFunc(p.Outages, func(first, second Outage) int { return cmp.Compare(first.Start, second.Start) })
	var kept []Outage
	lastByNode := map[int]int{}
	for _, outage := range p.Outages {
		position, found := lastByNode[outage.Node]
		switch {
		case !found || kept[position].End <= outage.Start:
		case outage.Fault.Kind == FaultCrashLoop:
			continue
		case kept[position].Fault.Kind == FaultCrashLoop:
			kept[position].Fault = nil
		default:
			return fmt.Errorf("the %s at %v and the %s at %v overlap on node %s",
				kept[position].Fault.Kind, kept[position].Start, outage.Fault.Kind, outage.Start, p.Nodes[outage.Node].Name)
		}
		lastByNode[outage.Node] = len(kept)
		kept = append(kept, outage)
	}
	p.Outages = slices.DeleteFunc(kept, func(outage Outage) bool { return outage.Fault == nil })
	return nil
}

func (p *Plan) chooseSides(fault *Fault, random *rand.Rand) (sides [][]int, err error) {
	if fault.Sites != nil {
		for _, sites := range fault.Sites {
			sides = append(sides, p.selectNodes(func(node *Node) bool { return slices.Contains(sites, node.Site) }))
		}
		return sides, nil
	}
	units := p.listUnits(fault, random)
	if len(units) < len(fault.Sides) {
		return nil, fmt.Errorf("a partition with %d sides needs as many validators or, if external, hosts, but there are %d", len(fault.Sides), len(units))
	}
	for sideIndex := range len(fault.Sides) - 1 {
		unitCount := p.chooseSideSize(units, fault.Sides[sideIndex:])
		sides, units = append(sides, slices.Concat(units[:unitCount]...)), units[unitCount:]
	}
	sides = append(sides, slices.Concat(units...))
	sides[0] = append(sides[0], p.GetArchive().Index)
	return sides, nil
}

func (p *Plan) schedulePartition(interval Interval, random *rand.Rand) error {
	fault := interval.Fault
	sides, err := p.chooseSides(fault, random)
	if err != nil {
		return err
	}
	if fault.Period == 0 {
		p.Partitions = append(p.Partitions, Partition{Interval: interval, Sides: sides})
		return nil
	}
	// Scaling rounds Period down, which must not add a last occurrence that is too short to take effect.
	for start := fault.At; start+fault.Period/4 < fault.At+fault.Duration; start += fault.Period {
		interval.Start, interval.End = start, min(start+fault.Period/2, fault.At+fault.Duration)
		p.Partitions = append(p.Partitions, Partition{Interval: interval, Sides: sides})
	}
	return nil
}

// chooseSideSize returns how many leading units form the side with percentages[0]:
// the count nearest to that weight among those that leave a quorum exactly where
// the percentages have one. So 65/35 has no quorum at any size.
func (p *Plan) chooseSideSize(units [][]int, percentages []int) int {
	remainingWeight := p.SumWeights(slices.Concat(units...))
	bestCount, bestDistance, weight := 1, math.Inf(1), chain.Weight(0)
	for count := 1; count <= len(units)-len(percentages)+1; count++ {
		weight += p.SumWeights(units[count-1])
		distance := math.Abs(100*float64(weight)/float64(p.TotalWeight) - float64(percentages[0]))
		if p.IsQuorum(weight) != (3*percentages[0] > 200) ||
			(len(percentages) == 2 && p.IsQuorum(remainingWeight-weight) != (3*percentages[1] > 200)) {
			distance += 100
		}
		if distance < bestDistance {
			bestCount, bestDistance = count, distance
		}
	}
	return bestCount
}

// ListOutages returns the outages of node in ascending order.
func (p *Plan) ListOutages(node int) []Outage {
	return slices.DeleteFunc(slices.Clone(p.Outages), func(outage Outage) bool { return outage.Node != node })
}

// IsRunningAtEnd reports whether node returns from every outage.
func (p *Plan) IsRunningAtEnd(node int) bool {
	return !slices.ContainsFunc(p.Outages, func(outage Outage) bool { return outage.Node == node && outage.End == Never })
}
