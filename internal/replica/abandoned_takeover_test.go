package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// newAbandonedTakeoverFixture returns a signing sole quorum whose peers have all reconnected and reported abandonedID.
func newAbandonedTakeoverFixture(t *testing.T) (f startupFixture, abandonedID startID) {
	f = newPausedSoleQuorumFixture(t)
	abandonedID = startID{count: f.ownStart.id.count + 1}
	f.deliverProbeResponse(f.now, abandonedID, 1)
	f.countUnitsSignedIn(missingConfirmationTimeout)
	f.deliverConfirmation(3)
	f.confirmations[1].report.isAbandoned = true
	for _, peer := range []transport.PeerID{1, 2, 3} {
		f.HandleConnected(f.now, peer)
		f.deliverProbeResponse(f.now, abandonedID, peer)
	}
	f.countUnitsSignedIn(2 * missingConfirmationTimeout)
	f.requireFence(3, false, "after reports of an abandoned start")
	return f, abandonedID
}

func TestAbandonedStartPermitsNoSignatureAfterAPause(t *testing.T) {
	f, abandonedID := newAbandonedTakeoverFixture(t)
	f.advanceTime(minTakeoverDuration)
	f.deliverProbeResponse(f.now, abandonedID, 1, 2, 3)
	if f.countUnitsSignedIn(time.Minute); f.getSigner() != nil {
		t.Error("the validator may sign without a confirmation")
	}
	f.requireFence(3, true, "after a pause")
}

func TestAbandonedStartDoesNotCoverAnotherStartID(t *testing.T) {
	f, abandonedID := newAbandonedTakeoverFixture(t)
	otherID := abandonedID
	otherID.token++
	f.HandleConnected(f.now, 2)
	f.HandleConnected(f.now, 3)
	f.deliverProbeResponse(f.now, otherID, 2)
	f.deliverProbeResponse(f.now, abandonedID, 3)
	f.countUnitsSignedIn(time.Minute)
	f.requireFence(2, true, "after its report of another start id")
	f.requireFence(3, true, "after the report of validator 2")
}
