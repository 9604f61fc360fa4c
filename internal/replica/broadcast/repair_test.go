package broadcast

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestRepairRelaysAreOfOtherGroupsAndCompleteTheBroadcast(t *testing.T) {
	const dataShards, totalShards, groupCount, receivedCount = 6, 7, 4, 4
	f, data := newFixture(t), makeData(1000, 1)
	messages := f.encodeForGroups(testKey, data, dataShards, totalShards, groupCount)
	shards := make([]*Shard, totalShards)
	for index, message := range messages {
		var err error
		shards[index], err = DecodeShard(f.network, message)
		testutil.RequireNoError(t, err)
	}
	for receiver := chain.ValidatorIndex(groupCount*totalShards + 1); int(receiver) < f.network.Validators.Len(); receiver++ {
		assembler := NewAssembler(f.network, f)
		var failedRelays []chain.ValidatorIndex
		for index, shard := range shards {
			if relay := shard.GetRelay(index, receiver); index >= receivedCount {
				failedRelays = append(failedRelays, relay)
			} else if _, err := assembler.Add(shard, relay); err != nil {
				t.Fatal(err)
			}
		}
		var relays []chain.ValidatorIndex
		for attempt := range 2 {
			failedRelays = append(failedRelays, relays...)
			relays = assembler.SelectRepairRelays(testKey, receiver, attempt, nil)
			hasFailed := func(relay chain.ValidatorIndex) bool { return slices.Contains(failedRelays, relay) }
			if len(relays) != dataShards-receivedCount || slices.ContainsFunc(relays, hasFailed) {
				t.Fatalf("receiver %d, attempt %d: relays %v, expected %d that are not in %v", receiver, attempt, relays, dataShards-receivedCount, failedRelays)
			}
		}
		var result Result
		for _, relay := range relays {
			var err error
			result, err = assembler.Add(shards[int(relay-1)%totalShards], relay)
			testutil.RequireNoError(t, err)
		}
		if remaining := assembler.SelectRepairRelays(testKey, receiver, 0, nil); !bytes.Equal(result.Data, data) || len(remaining) != 0 {
			t.Fatalf("receiver %d has decoded %d bytes and still needs %v, expected %d bytes and no relay", receiver, len(result.Data), remaining, len(data))
		}
	}
}

func TestRepairStartsWithTheNearestRelay(t *testing.T) {
	const totalShards, groupCount, missingIndex, receiver = 2, 4, 1, chain.ValidatorIndex(50)
	f := newFixture(t)
	shard, err := DecodeShard(f.network, f.encodeForGroups(testKey, makeData(1000, 1), totalShards, totalShards, groupCount)[0])
	testutil.RequireNoError(t, err)
	assembler := NewAssembler(f.network, f)
	_, err = assembler.Add(shard, shard.GetRelay(0, receiver))
	testutil.RequireNoError(t, err)
	// The relays of higher groups are nearer.
	distances := make(Distances, f.network.Validators.Len())
	var expectedRelays []chain.ValidatorIndex
	for group := groupCount - 1; group >= 0; group-- {
		relay := shard.getGroupRelay(missingIndex, group)
		if distances[relay] = byte(100 - 10*group); relay != shard.GetRelay(missingIndex, receiver) {
			expectedRelays = append(expectedRelays, relay)
		}
	}
	for attempt := range expectedRelays {
		if relays := assembler.SelectRepairRelays(testKey, receiver, attempt, distances); !slices.Equal(relays, expectedRelays[attempt:attempt+1]) {
			t.Errorf("attempt %d selects %v, expected relay %d", attempt, relays, expectedRelays[attempt])
		}
	}
}
