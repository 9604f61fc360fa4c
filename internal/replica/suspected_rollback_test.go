package replica

import "testing"

func TestSuspectedRollbackBecomesALossOfDataOnlyAtARestart(t *testing.T) {
	f := newStartupFixture(t, true)
	f.advanceTime(0)
	if f.deliverResponses(f.signOwnHeader(7), 1); f.barrier.hasLostData || !f.isBelowStartupHeight() {
		t.Errorf("hasLostData is %t and isBelowStartupHeight is %t, expected false and true", f.barrier.hasLostData, f.isBelowStartupHeight())
	}
	if !f.restartProcess().recovery.hasLostHeights {
		t.Error("hasLostHeights is false after a restart, expected true")
	}
}
