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
			relays = assembler.SelectRepairRelays(testKey, receiver, attempt)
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
		if remaining := assembler.SelectRepairRelays(testKey, receiver, 0); !bytes.Equal(result.Data, data) || len(remaining) != 0 {
			t.Fatalf("receiver %d has decoded %d bytes and still needs %v, expected %d bytes and no relay", receiver, len(result.Data), remaining, len(data))
		}
	}
}
