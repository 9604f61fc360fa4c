package broadcast

import (
	"math"
	"math/bits"
	"time"
)

const (
	// A machine handles messagesPerSecond small messages, and one costs as much CPU time as maxMessageCostBytes.
	messagesPerSecond   = 1600
	maxMessageCostBytes = 40 << 10
	// maxDatagramBodyBytes leaves room for the headers in a packet of 60,000 bytes, about the most that a network stack
	// handles at once. A larger shard takes several segments and their acknowledgment, so it counts as two messages.
	maxDatagramBodyBytes = 56 << 10
	// More than maxDatagramCount data shards would leave few groups, and each relay a long burst without congestion control.
	maxDatagramCount = 27
	// relayLossRate is the share of withholding relays for which a shape is chosen.
	relayLossRate = 0.135
	// maxObservedFailureRate applies to Redundancy.ObservedLossRate.
	maxObservedFailureRate = 0.05
	// receiverCostFactor weighs a receiver's work against a relay's, because all validators of a machine receive at once.
	receiverCostFactor = 5
	// minCandidateCount is the fewest relays among which losses can be treated as independent.
	minCandidateCount = 6
	// maxDirectBytes is the most that a leader sends in total without relays.
	maxDirectBytes = 384 << 10
	// detourPercent is the mean detour through a relay, in percent of a round trip, if a receiver has no choice of relays.
	detourPercent = 50
)

// Shape is the Reed-Solomon code of one broadcast. Each shard has GroupCount relays, which share the receivers.
type Shape struct{ DataShards, TotalShards, GroupCount int }

// CountRelays returns the number of relays that s needs.
func (s Shape) CountRelays() int { return s.TotalShards * s.GroupCount }

// computeAssignedShardSize returns the size of a shard of size bytes, with the groups of Topology.AssignReceivers.
func (s Shape) computeAssignedShardSize(size, validatorCount int, isPacked bool) int {
	groupBytes := countGroupBytes(s.TotalShards*validatorCount, countGroupBits(s.GroupCount, isPacked))
	return getBodyOffset(s.TotalShards, s.CountRelays()) + groupBytes + getBodySize(size, s.DataShards)
}

// Path describes the usual connection between distant validators. It is zero for near ones.
type Path struct {
	RoundTrip time.Duration
	// InitialWindowBytes is what a connection sends without waiting for an acknowledgment. A leader and
	// its relays use each connection rarely, so its window never stays larger (journal/decisions/distance.md).
	InitialWindowBytes int
	// HasPackedGroups is set if the leader applies PackGroups.
	HasPackedGroups bool
}

// CountExtraRoundTrips returns the round trips that slow start adds to a message of size bytes.
func CountExtraRoundTrips(size, initialWindowBytes int) int {
	if initialWindowBytes == 0 {
		return 0
	}
	return bits.Len(uint((size+initialWindowBytes-1)/initialWindowBytes)) - 1
}

// estimateDelay returns the time that slow start and detours add to a broadcast of size bytes.
func (p Path) estimateDelay(shape Shape, size, validatorCount int) time.Duration {
	shardSize := shape.computeAssignedShardSize(size, validatorCount, p.HasPackedGroups)
	detour := p.RoundTrip * detourPercent / 100 / time.Duration(shape.GroupCount)
	return p.RoundTrip*time.Duration(CountExtraRoundTrips(shardSize, p.InitialWindowBytes)) + detour
}

// Redundancy is what a code must provide.
type Redundancy struct {
	// MaxFailureRate limits the probability that a receiver's own relays deliver too few shards.
	MaxFailureRate float64
	// MinSpareShards is the least difference between Shape.TotalShards and Shape.DataShards.
	MinSpareShards int
	// At ObservedLossRate, or at relayLossRate if that is less, the code also fails for at most maxObservedFailureRate of the receivers.
	ObservedLossRate float64
}

func (r Redundancy) countSpareShards(totalShards int) int {
	return max(r.MinSpareShards, countLostShards(totalShards, relayLossRate, r.MaxFailureRate),
		countLostShards(totalShards, min(r.ObservedLossRate, relayLossRate), maxObservedFailureRate))
}

// ChooseShape returns the shape that spreads size bytes soonest among those with redundancy. It returns false
// if the leader should send directly. journal/decisions/dissemination.md has the cost model.
func ChooseShape(size, receiverCount, candidateCount, uplinkBytesPerSecond int, redundancy Redundancy, path Path) (best Shape, isCoded bool) {
	if size*receiverCount <= maxDirectBytes || candidateCount < minCandidateCount {
		return Shape{}, false
	}
	messageCostBytes := min(uplinkBytesPerSecond/messagesPerSecond, maxMessageCostBytes)
	bestCost := math.MaxInt
	maxRelayCount := min(candidateCount, MaxRelays)
	for totalShards := 1; totalShards <= min(maxRelayCount, MaxShards); totalShards++ {
		dataShards := totalShards - redundancy.countSpareShards(totalShards)
		for groupCount := 1; dataShards > 0 && groupCount*totalShards <= maxRelayCount; groupCount++ {
			// The leader, a relay and a receiver handle their messages one after the other.
			messageCount := groupCount*totalShards + receiverCount/groupCount + receiverCostFactor*totalShards
			shardCost := messageCostBytes + size/dataShards
			if size/dataShards > maxDatagramBodyBytes && size <= maxDatagramCount*maxDatagramBodyBytes {
				shardCost += messageCostBytes
			}
			shape := Shape{dataShards, totalShards, groupCount}
			delayCost := int(path.estimateDelay(shape, size, receiverCount+1).Seconds() * float64(messagesPerSecond*messageCostBytes))
			if cost := messageCount*shardCost + delayCost; cost < bestCost {
				best, bestCost = shape, cost
			}
		}
	}
	return best, bestCost != math.MaxInt
}

// countLostShards returns the smallest count that the losses among totalShards exceed with a probability of at most maxFailureRate.
func countLostShards(totalShards int, lossRate, maxFailureRate float64) (lostCount int) {
	probability := math.Pow(1-lossRate, float64(totalShards))
	for tail := 1 - probability; tail > maxFailureRate; tail -= probability {
		probability *= float64(totalShards-lostCount) / float64(lostCount+1) * lossRate / (1 - lossRate)
		lostCount++
	}
	return lostCount
}
