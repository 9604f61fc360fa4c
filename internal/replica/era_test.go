package replica

import "testing"

// A job can end a step between the start of an era and the first Advance of its core, and the state is reported there.
func TestSynchronizedCoreIsNotBehindBeforeItsFirstAdvance(t *testing.T) {
	f := newRelayFixture(t)
	f.createCore(nil)
	f.core.Begin(0, f.core.GetDAG().Start.Commit, true)
	if f.core.IsBehind() {
		t.Error("IsBehind is true, so the validator would refuse transfers at each era change")
	}
}
