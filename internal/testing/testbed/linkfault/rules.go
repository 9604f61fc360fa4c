// Package linkfault applies partitions, slow links and site delays to peer
// connections. Nodes are unmodified: their configuration points the affected
// connections at a TCP proxy, and all other connections stay direct.
package linkfault

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

const (
	// A lost segment delays the stream by the minimum retransmission timeout of Linux.
	retransmissionTimeout = 200 * time.Millisecond
	segmentSize           = 1460
)

// Rules determines which faults of a plan apply between two nodes. It is immutable.
type Rules struct {
	plan       *scenario.Plan
	partitions []partitionRule
}

type partitionRule struct {
	*scenario.Partition
	// index is the position in Plan.Partitions.
	index      int
	sideByNode []int
}

func (r *partitionRule) isBlocking(source, destination int) bool {
	sourceSide, destinationSide := r.sideByNode[source], r.sideByNode[destination]
	return sourceSide < destinationSide || (sourceSide > destinationSide && !r.Fault.OneWay)
}

// NewRules returns the rules for the faults of plan that are not external.
func NewRules(plan *scenario.Plan) *Rules {
	rules := &Rules{plan: plan}
	for index := range plan.Partitions {
		rule := partitionRule{Partition: &plan.Partitions[index], index: index, sideByNode: make([]int, len(plan.Nodes))}
		for side, nodes := range rule.Sides {
			for _, node := range nodes {
				rule.sideByNode[node] = side
			}
		}
		if !rule.IsExternal {
			rules.partitions = append(rules.partitions, rule)
		}
	}
	return rules
}

// FindProxyHost returns the host whose proxy carries the connections that dialer
// opens to target: that of a node with a slow link, or else that of the lower index.
func (r *Rules) FindProxyHost(dialer, target int) (host int, found bool) {
	for _, link := range r.plan.SlowLinks {
		for _, node := range []int{dialer, target} {
			if slices.Contains(link.Nodes, node) {
				return r.plan.Nodes[node].Host, true
			}
		}
	}
	isSeparated := slices.ContainsFunc(r.partitions, func(rule partitionRule) bool { return rule.sideByNode[dialer] != rule.sideByNode[target] })
	return r.plan.Nodes[min(dialer, target)].Host, isSeparated || r.getSiteDelay(dialer, target) > 0
}

// findPartition returns a partition that blocks the bytes from source to destination at offset, or nil.
func (r *Rules) findPartition(source, destination int, offset time.Duration) *partitionRule {
	for index := range r.partitions {
		if rule := &r.partitions[index]; offset >= rule.Start && offset < rule.End && rule.isBlocking(source, destination) {
			return rule
		}
	}
	return nil
}

// findSlowLink returns the index in Plan.SlowLinks of a fault that degrades the
// link at offset and the node that it targets. The index is -1 if there is none.
func (r *Rules) findSlowLink(source, destination int, offset time.Duration) (index, node int) {
	for index, link := range r.plan.SlowLinks {
		for _, node := range [...]int{source, destination} {
			if offset >= link.Start && offset < link.End && slices.Contains(link.Nodes, node) {
				return index, node
			}
		}
	}
	return -1, 0
}

// getSiteDelay returns the emulated one-way delay between the sites of two nodes.
func (r *Rules) getSiteDelay(first, second int) time.Duration {
	if !r.plan.IsEmulated() {
		return 0
	}
	firstSite, secondSite := r.plan.Nodes[first].Site, r.plan.Nodes[second].Site
	for _, roundTrip := range r.plan.RoundTrips {
		if between := [2]string(roundTrip.Between); between == [2]string{firstSite, secondSite} || between == [2]string{secondSite, firstSite} {
			return roundTrip.Time / 2
		}
	}
	return 0
}

// drawDelay returns the delay of size bytes on a link with shape, without the queueing at its rate limit.
func drawDelay(shape *scenario.LinkShape, size int) time.Duration {
	delay := shape.Delay + rand.N(shape.Jitter+1)
	for range (size + segmentSize - 1) / segmentSize {
		if 100*rand.Float64() < shape.LossPercent {
			return delay + retransmissionTimeout
		}
	}
	return delay
}
