package broadcast

import (
	"math/rand/v2"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// encodeWithGroups returns the first of two shards, with random groups.
func (f *fixture) encodeWithGroups(groupCount int, isPacked bool) []byte {
	const totalShards = 2
	random, groups := rand.New(rand.NewPCG(1, uint64(groupCount))), make([]byte, totalShards*len(f.signers))
	for position := range groups {
		groups[position] = byte(random.IntN(groupCount))
	}
	if isPacked {
		groups = PackGroups(groups, groupCount)
	}
	messages, err := Encode(f.network, f.signers[0], testKey, makeData(40, 0), totalShards, totalShards, makeRelays(totalShards*groupCount), testKind, groups...)
	testutil.RequireNoError(f, err)
	return messages[0]
}

func TestPackedGroupsSelectTheSameRelays(t *testing.T) {
	f := newFixture(t)
	for groupCount := 2; 2*groupCount < len(f.signers); groupCount++ {
		var shards [2]*Shard
		for index, isPacked := range []bool{false, true} {
			message := f.encodeWithGroups(groupCount, isPacked)
			expectedSize := Shape{2, 2, groupCount}.computeAssignedShardSize(40, len(f.signers), isPacked)
			if len(message) != expectedSize || int(message[1]) != assignedFormatVersion+index {
				t.Fatalf("%d groups, isPacked %t: %d bytes of version %d, expected %d of version %d",
					groupCount, isPacked, len(message), message[1], expectedSize, assignedFormatVersion+index)
			}
			var err error
			shards[index], err = DecodeShard(f.network, message)
			testutil.RequireNoError(t, err)
			_, err = NewAssembler(f.network, f).Add(shards[index], testKey.Leader)
			testutil.RequireNoError(t, err)
		}
		for position := range 2 * len(f.signers) {
			index, receiver := position%2, chain.ValidatorIndex(position/2)
			if expected, relay := shards[0].GetRelay(index, receiver), shards[1].GetRelay(index, receiver); relay != expected {
				t.Fatalf("%d groups: receiver %d gets shard %d from %d, expected %d", groupCount, receiver, index, relay, expected)
			}
		}
	}
}

func FuzzDecodeReceiverGroups(fuzz *testing.F) {
	f := newFixture(fuzz)
	for _, groupCount := range []int{2, 5, 17} {
		fuzz.Add(f.encodeWithGroups(groupCount, false))
		fuzz.Add(f.encodeWithGroups(groupCount, true))
	}
	fuzz.Fuzz(func(t *testing.T, message []byte) {
		shard, err := DecodeShard(f.network, message)
		for receiver := 0; err == nil && receiver < len(f.signers); receiver++ {
			shard.Index = shard.TotalShards - 1
			if relay := shard.GetRelay(shard.Index, chain.ValidatorIndex(receiver)); !shard.IsRelay(relay) {
				t.Fatalf("receiver %d has %d, which is no relay of shard %d", receiver, relay, shard.Index)
			}
		}
	})
}
