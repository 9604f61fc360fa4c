package aggregation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const groupSize = 10

func getValidators() *chain.ValidatorSet {
	network, _ := testkit.NewNetwork(slices.Repeat([]chain.Weight{1}, 100), chain.GetDefaultParameters())
	return network.Validators
}

func newSealer(self chain.ValidatorIndex, connectionNumber byte) *Sealer {
	return NewSealer(getValidators(), self, func(peer transport.PeerID) []byte {
		return []byte{byte(peer) + byte(self), connectionNumber}
	})
}

func listDue(aggregator *Aggregator, now time.Duration) (aggregates [][]byte) {
	aggregator.SendDue(now, func(_ chain.ValidatorIndex, aggregate []byte) { aggregates = append(aggregates, aggregate) })
	return aggregates
}

func countDelivered(collector *Sealer, aggregates ...[]byte) (count int) {
	for _, aggregate := range aggregates {
		_ = collector.OpenAggregate(aggregate, func(chain.ValidatorIndex, []byte) { count++ })
	}
	return count
}

func buildAggregate(t testing.TB) []byte {
	aggregator := NewAggregator(getValidators(), groupSize)
	testutil.RequireNoError(t, aggregator.AddMessage(0, 1, newSealer(1, 0).SealMessage(0, []byte("unit"))))
	return listDue(aggregator, time.Second)[0]
}

func TestAggregatorCannotChangeOrRepeatAMessage(t *testing.T) {
	aggregate, collector := buildAggregate(t), newSealer(0, 0)
	for bit := 8; bit < 8*len(aggregate); bit++ {
		changed := bytes.Clone(aggregate)
		changed[bit/8] ^= 1 << (bit % 8)
		if countDelivered(collector, changed) != 0 {
			t.Fatalf("the message was delivered with bit %d changed", bit)
		}
	}
	if count := countDelivered(collector, aggregate, aggregate); count != 1 {
		t.Errorf("two copies were delivered %d times, expected once", count)
	}
	if countDelivered(newSealer(0, 1), aggregate)+countDelivered(newSealer(2, 0), aggregate) != 0 {
		t.Error("the message was delivered on another connection")
	}
}

func TestMessagesWaitLessOnceMostOfTheGroupHaveArrived(t *testing.T) {
	aggregator, collector := NewAggregator(getValidators(), groupSize), newSealer(0, 0)
	origin := chain.ValidatorIndex(0)
	for _, step := range []struct {
		now                       time.Duration
		addedCount, expectedCount int
	}{
		{0, 6, 0}, {earlyDelay - 1, 0, 0}, {earlyDelay, 0, 6},
		{earlyDelay, 70, 0}, {earlyDelay + urgentDelay, 0, 70},
	} {
		for range step.addedCount {
			origin++
			testutil.RequireNoError(t, aggregator.AddMessage(step.now, origin, newSealer(origin, 0).SealMessage(0, []byte{1})))
		}
		if count := countDelivered(collector, listDue(aggregator, step.now)...); count != step.expectedCount {
			t.Errorf("%d messages were delivered at %v, expected %d", count, step.now, step.expectedCount)
		}
	}
}

func TestOriginCannotFloodThroughAnAggregator(t *testing.T) {
	aggregator, origin := NewAggregator(getValidators(), groupSize), newSealer(1, 0)
	for range 1000 {
		testutil.RequireNoError(t, aggregator.AddMessage(0, 1, origin.SealMessage(0, []byte{1})))
	}
	if count := countDelivered(newSealer(0, 0), listDue(aggregator, time.Second)...); count != originMessageBurst {
		t.Errorf("%d messages were delivered, expected %d", count, originMessageBurst)
	}
}

func TestOriginsTogetherCannotFloodOneCollector(t *testing.T) {
	aggregator := NewAggregator(getValidators(), groupSize)
	for origin := chain.ValidatorIndex(1); origin < 40; origin++ {
		sealer := newSealer(origin, 0)
		for range originMessageBurst {
			testutil.RequireNoError(t, aggregator.AddMessage(0, origin, sealer.SealMessage(0, []byte{1})))
		}
	}
	if count := countDelivered(newSealer(0, 0), listDue(aggregator, time.Second)...); count != collectorMessageBurst {
		t.Errorf("%d messages were delivered, expected %d", count, collectorMessageBurst)
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(buildAggregate(f)[1:])
	validators, collector := getValidators(), newSealer(0, 0)
	f.Fuzz(func(t *testing.T, body []byte) {
		_ = NewAggregator(validators, groupSize).AddMessage(0, 1, append([]byte{KindSealed}, body...))
		collector.ResetPeer(1)
		_ = collector.OpenAggregate(append([]byte{KindAggregate}, body...), func(origin chain.ValidatorIndex, message []byte) {
			if origin != 1 || string(message) != "unit" {
				t.Errorf("validator %d did not seal %q", origin, message)
			}
		})
	})
}
