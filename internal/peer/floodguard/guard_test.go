package floodguard

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// countFlooders lets each of peerCount peers send rate messages a second for 10 s, and returns how many are flooders.
func countFlooders(validatorCount, peerCount, rate int, isSolicited bool) int {
	var guard Guard
	guard.SetValidatorCount(validatorCount)
	flooders := map[transport.PeerID]bool{}
	for now := time.Second; now < 11*time.Second; now += time.Second / time.Duration(rate) {
		for peer := range transport.PeerID(peerCount) {
			if isSolicited {
				guard.RecordRequest(now, peer)
			}
			if guard.RecordMessage(now, peer) != nil {
				flooders[peer] = true
			}
		}
	}
	return len(flooders)
}

func TestOnlyManyUnsolicitedPeersAboveTheirSharesAreFlooders(t *testing.T) {
	for name, testCase := range map[string]struct {
		validatorCount, peerCount, rate int
		isSolicited                     bool
		minCount, maxCount              int
	}{
		"all at their share":      {300, 300, GetShareRate(300), false, 0, 0},
		"one busy peer":           {300, 1, ReserveRate, false, 0, 0},
		"responses of all":        {300, 300, 50, true, 0, 0},
		"small network":           {MinValidatorCount - 1, 20, 200, false, 0, 0},
		"flood":                   {300, 40, 100, false, 39, 40},
		"flood of slow requests":  {300, 98, 20, false, 88, 98},
		"observers have no share": {MinValidatorCount, MinValidatorCount + 5, 100, false, MinValidatorCount - 2, MinValidatorCount},
	} {
		count := countFlooders(testCase.validatorCount, testCase.peerCount, testCase.rate, testCase.isSolicited)
		if count < testCase.minCount || count > testCase.maxCount {
			t.Errorf("%s: %d flooders, expected %d to %d", name, count, testCase.minCount, testCase.maxCount)
		}
	}
}

// findDisconnectionBesidePacedFlooders returns an error if a peer with a burst of 50 packets a second for 10 s is disconnected.
// 99 flooders use up their bursts, and then send at their share and take reserveFraction of ReserveRate.
func findDisconnectionBesidePacedFlooders(t *testing.T, reserveFraction float64) error {
	t.Helper()
	const validatorCount, flooderCount, busyRate, busyStart, busyEnd = 300, 99, 50, 5 * time.Minute, 5*time.Minute + 10*time.Second
	const busyPeer = transport.PeerID(flooderCount)
	flooderRate := float64(GetShareRate(validatorCount)) + reserveFraction*ReserveRate/flooderCount
	var guard Guard
	guard.SetValidatorCount(validatorCount)
	sentCounts := make([]float64, flooderCount)
	for now := packetInterval; now < busyEnd; now += packetInterval {
		for peer := range busyPeer {
			offset := float64(peer) / flooderCount
			if sentCounts[peer] >= shareBurst+maxDebt/2+offset+flooderRate*now.Seconds() {
				continue
			}
			sentCounts[peer]++
			if err := guard.RecordMessage(now, peer); err != nil && now < busyStart {
				t.Fatalf("rate %.2f: flooder %d is disconnected at %s, expected it to stay below the limit", flooderRate, peer, now)
			}
		}
		if now >= busyStart && now%(time.Second/busyRate) == 0 && guard.RecordMessage(now, busyPeer) != nil {
			return fmt.Errorf("rate %.2f: the busy peer is disconnected after %s", flooderRate, now-busyStart)
		}
	}
	return nil
}

func TestFloodersAtTheirShareDoNotGetABusyPeerDisconnected(t *testing.T) {
	testutil.RequireNoError(t, findDisconnectionBesidePacedFlooders(t, 0))
}

func TestKnownIssuePacedFloodersGetABusyPeerDisconnected(t *testing.T) {
	testutil.ExpectFailure(t, "the peer whose packet finds the reserve empty is disconnected", func() error { return findDisconnectionBesidePacedFlooders(t, 0.98) })
}

// heavyLeaderInterval is the time between the proposals of a leader with 30% of the weight. They exceed its share.
const heavyLeaderInterval = 100 * time.Millisecond

func TestEarlierPacketsOfAHeavyLeaderDoNotMakeItAFlooder(t *testing.T) {
	const leader, flooder, floodStart = 0, 1, 5 * time.Minute
	var guard Guard
	guard.SetValidatorCount(300)
	isFlooderConnected := true
	for now := packetInterval; now < floodStart+time.Minute; now += packetInterval {
		if now%heavyLeaderInterval == 0 && guard.RecordMessage(now, leader) != nil {
			t.Fatalf("the leader is disconnected %s after the start of the flood", now-floodStart)
		}
		if now >= floodStart && isFlooderConnected {
			isFlooderConnected = guard.RecordMessage(now, flooder) == nil
		}
	}
	if isFlooderConnected {
		t.Error("the flooder is connected, expected it to empty the reserve")
	}
}

func TestSuspensionOfAHeavyLeaderEnds(t *testing.T) {
	var guard Guard
	guard.SetValidatorCount(300)
	now := time.Second
	for guard.RecordMessage(now, 0) == nil {
		now += packetInterval
	}
	for suspensionEnd := now + suspensionDuration; now < 5*suspensionDuration; now += heavyLeaderInterval {
		if guard.RecordMessage(now, 0) == nil {
			continue
		} else if now >= suspensionEnd {
			t.Fatalf("the leader is disconnected at %s, expected its suspension to end at %s", now, suspensionEnd)
		}
		now += MinBackoff
	}
}

// findBusyPeerDisconnection returns an error if a peer with a burst of 50 packets a second for 10 s is disconnected.
// flooderCount peers start to send 10 packets a second 2 s before it.
func findBusyPeerDisconnection(flooderCount transport.PeerID) error {
	const floodStart, burstStart, burstEnd = time.Minute, time.Minute + 2*time.Second, time.Minute + 12*time.Second
	var guard Guard
	guard.SetValidatorCount(300)
	for now := floodStart; now < burstEnd; now += packetInterval {
		for peer := range flooderCount {
			if (now+time.Duration(peer)*packetInterval)%(time.Second/10) == 0 {
				_ = guard.RecordMessage(now, peer) // Only the result of the busy peer is checked.
			}
		}
		if now >= burstStart && now%(time.Second/50) == 0 && guard.RecordMessage(now, flooderCount) != nil {
			return fmt.Errorf("the busy peer is disconnected after %s beside %d flooders", now-burstStart, flooderCount)
		}
	}
	return nil
}

func TestKnownIssueNewFloodersGetABusyPeerDisconnected(t *testing.T) {
	testutil.RequireNoError(t, findBusyPeerDisconnection(0))
	testutil.ExpectFailure(t, "the peer whose packet finds the reserve empty is disconnected", func() error { return findBusyPeerDisconnection(99) })
}

func TestBacklogCountsAsOnePacket(t *testing.T) {
	var guard Guard
	guard.SetValidatorCount(300)
	for peer := range transport.PeerID(300) {
		for range 1000 {
			if err := guard.RecordMessage(time.Minute, peer); err != nil {
				t.Fatalf("peer %d: %v", peer, err)
			}
		}
	}
}

func TestFlooderRegainsTheReserveOnlyAfterItsSuspension(t *testing.T) {
	var guard Guard
	guard.SetValidatorCount(300)
	now := time.Second
	countUntilFlood := func() (count int) {
		for ; guard.RecordMessage(now, 0) == nil; count++ {
			now += packetInterval
		}
		return count
	}
	first := countUntilFlood()
	now += MinBackoff
	suspended := countUntilFlood()
	now += suspensionDuration
	if later := countUntilFlood(); first < reserveBurst || suspended > shareBurst+1 || later < reserveBurst {
		t.Errorf("bursts of %d, %d and %d, expected the reserve of %d in the first and the last only", first, suspended, later, reserveBurst)
	}
}

// A third of the validators relay 64 shards in each of 30 rounds a second, which is five times their shares.
func TestShardsOfDecodedBroadcastsAreNoFlood(t *testing.T) {
	var guard Guard
	guard.SetValidatorCount(300)
	var relay transport.PeerID
	for now := time.Second; now < time.Minute; now += time.Second / 30 {
		for range 64 {
			if relay = (relay + 1) % 100; guard.RecordMessage(now, relay) != nil {
				t.Fatalf("relay %d is a flooder at %s", relay, now)
			}
		}
		guard.RecordBroadcast(now, 64)
	}
}

func TestPacketsForTheTurnsOfAHeavyLeaderAreNoFlood(t *testing.T) {
	var guard Guard
	guard.SetValidatorCount(300)
	for now := time.Second; now < time.Minute; now += time.Second / 12 {
		for packetIndex := range time.Duration(turnPacketCount) {
			for peer := range transport.PeerID(300) {
				if guard.RecordMessage(now+packetIndex*packetInterval, peer) != nil {
					t.Fatalf("peer %d is a flooder at %s", peer, now)
				}
			}
		}
		guard.RecordTurn(now + turnPacketCount*packetInterval)
	}
}
