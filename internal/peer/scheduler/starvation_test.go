package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// drainingUplink maps each peer to its unsent bytes.
type drainingUplink map[transport.PeerID]int

func (drainingUplink) IsConnected(transport.PeerID) bool          { return true }
func (u drainingUplink) GetUnsentBytes(peer transport.PeerID) int { return u[peer] }

// contention is a run in which peer 0, which reads at once, and hostileCount peers from firstHostilePeer on always have a request open.
type contention struct {
	validatorCount                 int
	firstHostilePeer, hostileCount transport.PeerID
	hostileBytesPerSecond          int
	honestClass, hostileClass      Class
	// minPercent is the expected rate of peer 0, relative to its rate without the hostile peers.
	minPercent int
}

func (c contention) measureSentBytes() (honestBytes, hostileBytes int) {
	uplink := drainingUplink{}
	scheduler := New(slices.Repeat([]chain.Weight{1}, c.validatorCount), uplink)
	content := make([]byte, 1<<20)
	buildResponse := func(maxBytes int) ([]byte, int) { return content[:maxBytes], 0 }
	for now := time.Duration(0); now < 30*time.Second; now += minPollInterval {
		uplink[0] = 0
		for peer := c.firstHostilePeer; peer < c.firstHostilePeer+c.hostileCount; peer++ {
			uplink[peer] = max(0, uplink[peer]-c.hostileBytesPerSecond/int(time.Second/minPollInterval))
			scheduler.EnqueueResponse(now, peer, c.hostileClass, buildResponse)
		}
		scheduler.EnqueueResponse(now, 0, c.honestClass, buildResponse)
		for class := range ClassCount {
			scheduler.SendResponses(now, class, func(peer transport.PeerID, message []byte) {
				uplink[peer] += len(message)
				if peer == 0 {
					honestBytes += len(message)
				} else {
					hostileBytes += len(message)
				}
			})
		}
	}
	return honestBytes, hostileBytes
}

func TestHostileReadersLeaveAValidatorItsShare(t *testing.T) {
	for name, run := range map[string]contention{
		"slow observers in a higher class":  {4, 4, 4, 1 << 20, ClassBacklog, ClassCatchUp, 90},
		"slow observers in the same class":  {4, 4, 16, 1 << 20, ClassCatchUp, ClassCatchUp, 90},
		"fast observers":                    {300, 300, 16, 1 << 30, ClassCatchUp, ClassCatchUp, 45},
		"slow validators in a higher class": {300, 1, 40, 100 << 10, ClassBacklog, ClassCatchUp, 90},
		"slow validators in the same class": {7, 1, 2, 1 << 20, ClassCatchUp, ClassCatchUp, 90},
		"validators that read just in time": {10, 1, 3, 6 << 20, ClassBacklog, ClassCatchUp, 90},
	} {
		honestBytes, hostileBytes := run.measureSentBytes()
		run.hostileCount = 0
		if aloneBytes, _ := run.measureSentBytes(); hostileBytes == 0 || 100*honestBytes < run.minPercent*aloneBytes {
			t.Errorf("%s: they got %d bytes and the validator %d, expected at least %d%% of %d",
				name, hostileBytes, honestBytes, run.minPercent, aloneBytes)
		}
	}
}
