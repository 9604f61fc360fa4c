package mesh

import (
	"testing"
	"time"
)

func TestSlowAcceptsDoNotSetTheNetworkDelay(t *testing.T) {
	t.Parallel()
	const hostileCount, step = 40, 200 * time.Millisecond
	mesh := newPacedMesh(t, false)
	honestPeers := mesh.getPeers()[1+hostileCount:]
	for _, target := range honestPeers {
		mesh.connectPeer(target)
	}
	for index := 0; mesh.now < time.Minute; index, mesh.now = index+1, mesh.now+step {
		mesh.getPeers()[1+index%hostileCount].connectSample.Store(&roundTripSample{mesh.now - time.Second, mesh.now})
		mesh.probeConnections(mesh.now, false)
		for _, target := range honestPeers {
			link := target.connection.Load()
			if link.probeSent != 0 {
				target.recordRoundTrip(mesh.now-time.Millisecond, mesh.now)
			}
			link.lastReceived.Store(int64(mesh.now))
		}
		if delay := mesh.computeNetworkDelay(mesh.now); delay > time.Millisecond {
			t.Fatalf("the network delay is %s after %d slow connects, expected at most 1ms", delay, index+1)
		}
	}
}
