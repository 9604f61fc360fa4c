package broadcast

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// distanceUnit is the round-trip time that one unit of Distances stands for.
	distanceUnit = 2 * time.Millisecond
	// maxLocalDistance is the distance up to which a detour through a relay does not matter.
	maxLocalDistance = byte(16 * time.Millisecond / distanceUnit)
	// UnknownDistance is the distance to a validator that is not connected.
	UnknownDistance = math.MaxUint8
	// messagesPerDistanceUnit is the number of messages that a relay sends in half a distanceUnit.
	messagesPerDistanceUnit = 3
)

// Distances holds one validator's round-trip time to each validator, in units of distanceUnit.
type Distances []byte

// ToDistance converts a round-trip time to an element of Distances.
func ToDistance(roundTrip time.Duration) byte {
	return byte(min(roundTrip/distanceUnit, UnknownDistance-1))
}

// IsLocal reports whether nine in ten validators are near or unknown, so that any relay is as good as another.
func (d Distances) IsLocal() bool {
	farCount := 0
	for _, distance := range d {
		if distance > maxLocalDistance && distance != UnknownDistance {
			farCount++
		}
	}
	return 10*farCount <= len(d)
}

func (d Distances) getDistance(validator chain.ValidatorIndex) int {
	if d == nil {
		return 0
	}
	return int(d[validator])
}

// Topology holds the Distances that each validator has claimed, or nil. A claim selects only the
// relays that serve the claimant. It never makes a validator a relay or gives it more receivers.
type Topology []Distances

// AssignReceivers reorders relays and returns, for Encode, the group of every receiver of each shard:
// the one whose relay gives the shortest path from leader. A relay gets at most 1.5 times an equal
// share of the receivers, which bounds what a well-placed hostile one can withhold.
func (t Topology) AssignReceivers(leader chain.ValidatorIndex, relays []chain.ValidatorIndex, shape Shape, random *rand.Rand) []byte {
	if t[leader] == nil || shape.GroupCount == 1 {
		return nil
	}
	// Relay i forwards shard i%TotalShards, so each shard gets both near and far relays.
	slices.SortStableFunc(relays, func(first, second chain.ValidatorIndex) int {
		return cmp.Compare(t[leader].getDistance(first), t[leader].getDistance(second))
	})
	maxLoad := 3*len(t)/(2*shape.GroupCount) + 1
	loads := make([]int, shape.GroupCount)
	receivers := random.Perm(len(t))
	receiverGroups := make([]byte, shape.TotalShards*len(t))
	for index := range shape.TotalShards {
		clear(loads)
		groups := receiverGroups[index*len(t):]
		// The last receivers get the relays that are left, so each shard starts with other ones.
		for position := range receivers {
			receiver := receivers[(position+index*len(t)/shape.TotalShards)%len(t)]
			bestCost := math.MaxInt
			for group, load := range loads {
				relay := relays[group*shape.TotalShards+index]
				cost := (t[leader].getDistance(relay)+t[receiver].getDistance(relay))*messagesPerDistanceUnit + load
				if load < maxLoad && cost < bestCost {
					groups[receiver], bestCost = byte(group), cost
				}
			}
			loads[groups[receiver]]++
		}
	}
	return receiverGroups
}

// OrderByPath returns the indexes of validators, first those on the longest paths from leader to nextLeader.
// The round waits for those, so they should not also wait for the leader's other messages.
func (t Topology) OrderByPath(leader, nextLeader chain.ValidatorIndex, validators []chain.ValidatorIndex) []int {
	indexes := make([]int, len(validators))
	for index := range indexes {
		indexes[index] = index
	}
	if t[leader] != nil {
		getLength := func(index int) int {
			return t[leader].getDistance(validators[index]) + t[nextLeader].getDistance(validators[index])
		}
		slices.SortStableFunc(indexes, func(first, second int) int { return cmp.Compare(getLength(second), getLength(first)) })
	}
	return indexes
}
