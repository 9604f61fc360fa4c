package mesh

import "testing"

func TestInitialWindowIsKnownOnlyWithAConnection(t *testing.T) {
	f := newFixture(t, 3)
	first, second := f.startMesh(f.buildConfig(0)), f.startMesh(f.buildConfig(1))
	waitUntilConnected(t, first, second)
	// Loopback has segments of over a tenth of the limit.
	if connected, absent := first.GetInitialWindowBytes(1), first.GetInitialWindowBytes(2); connected != maxInitialWindowBytes || absent != 0 {
		t.Errorf("windows are %d and %d bytes, expected %d and 0", connected, absent, maxInitialWindowBytes)
	}
}
