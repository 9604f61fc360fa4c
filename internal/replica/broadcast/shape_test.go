package broadcast

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestChosenShapesKeepTheFailureRate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	const trialCount, maxFailureRate = 20000, 0.01
	for _, validatorCount := range []int{4, 10, 40, 300, 1000} {
		for _, size := range []int{100, 20 << 10, 35 << 10, 100 << 10, 300 << 10, 2 << 20} {
			shape, isCoded := ChooseShape(size, validatorCount-1, validatorCount-2, 60<<20, Redundancy{MaxFailureRate: maxFailureRate}, Path{})
			if expected := validatorCount > 4 && size*(validatorCount-1) > maxDirectBytes; isCoded != expected {
				t.Fatalf("%d bytes for %d validators: isCoded is %t", size, validatorCount, isCoded)
			}
			failureCount := 0
			for range trialCount {
				receivedCount := 0
				for range shape.TotalShards {
					if random.Float64() >= relayLossRate {
						receivedCount++
					}
				}
				if receivedCount < shape.DataShards {
					failureCount++
				}
			}
			t.Logf("%d bytes for %d validators: %+v, %d failures", size, validatorCount, shape, failureCount)
			if failureCount > 1.25*maxFailureRate*trialCount || shape.CountRelays() > min(validatorCount-2, MaxRelays) {
				t.Fail()
			}
		}
	}
}

func TestShardsOfABlockFitInDatagrams(t *testing.T) {
	for size := 20 << 10; size <= 700<<10; size += 10 << 10 {
		if shape, _ := ChooseShape(size, 280, 200, 60<<20, Redundancy{MaxFailureRate: 0.02}, Path{}); getBodySize(size, shape.DataShards) > maxDatagramBodyBytes+1 {
			t.Errorf("%d bytes have the shape %+v, expected shards of at most %d bytes", size, shape, maxDatagramBodyBytes)
		}
	}
}

func TestAHighFailureRateLeavesTheRequiredSpareShard(t *testing.T) {
	for size := 20 << 10; size <= 400<<10; size += 10 << 10 {
		if shape, _ := ChooseShape(size, 280, 200, 60<<20, Redundancy{MaxFailureRate: 0.35, MinSpareShards: 1}, Path{}); shape.TotalShards != shape.DataShards+1 {
			t.Errorf("%d bytes have the shape %+v, expected one spare shard", size, shape)
		}
	}
}

func TestShardsForDistantValidatorsFitTheInitialWindow(t *testing.T) {
	const validatorCount, size = 300, 100 << 10
	for _, windowBytes := range []int{10 * 1448, 56 << 10} {
		path := Path{RoundTrip: 150 * time.Millisecond, InitialWindowBytes: windowBytes}
		shape, _ := ChooseShape(size, validatorCount-1, 200, 60<<20, Redundancy{MaxFailureRate: 0.02}, path)
		if shardSize := shape.computeAssignedShardSize(size, validatorCount, false); shardSize > windowBytes || shape.GroupCount < 5 {
			t.Errorf("%+v has shards of %d bytes, expected at most %d and at least 5 groups", shape, shardSize, windowBytes)
		}
	}
}

func TestSlowStartDoublesTheWindow(t *testing.T) {
	for size, expectedCount := range map[int]int{1: 0, 10: 0, 11: 1, 30: 1, 31: 2, 70: 2, 71: 3} {
		if count := CountExtraRoundTrips(size, 10); count != expectedCount {
			t.Errorf("%d bytes take %d extra round trips at a window of 10, expected %d", size, count, expectedCount)
		}
	}
}

func TestSpareShardsFollowTheObservedLossRateUpToALimit(t *testing.T) {
	const totalShards = 7
	for lossRate, expectedCount := range map[float64]int{0: 1, 0.03: 1, 0.1: 2, 1: 3} {
		redundancy := Redundancy{MaxFailureRate: 0.35, MinSpareShards: 1, ObservedLossRate: lossRate}
		if count := redundancy.countSpareShards(totalShards); count != expectedCount {
			t.Errorf("%d of %d shards are spare at a loss rate of %g, expected %d", count, totalShards, lossRate, expectedCount)
		}
	}
}

func TestShardsOfAFullBlockFitInDatagramsWithLittleOverhead(t *testing.T) {
	const validatorCount, maxExpansion = 300, 1.27
	for _, path := range []Path{{}, {RoundTrip: 20 * time.Millisecond, InitialWindowBytes: 56 << 10, HasPackedGroups: true}} {
		for size := 300 << 10; size <= 1400<<10; size += 50 << 10 {
			shape, _ := ChooseShape(size, 280, 150, 60<<20, Redundancy{MaxFailureRate: 0.35, MinSpareShards: 1}, path)
			expansion := float64(shape.TotalShards*shape.computeAssignedShardSize(size, validatorCount, true)) / float64(size)
			if getBodySize(size, shape.DataShards) > maxDatagramBodyBytes+1 || expansion > maxExpansion {
				t.Errorf("%+v: %d bytes have the shape %+v with %.2f times the bytes, expected shards of at most %d bytes and %.2f times",
					path, size, shape, expansion, maxDatagramBodyBytes, maxExpansion)
			}
		}
	}
}
