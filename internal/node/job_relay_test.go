package node

import (
	"sync"
	"testing"
)

func TestJobGateAdmitsCallsOnlyDuringAJob(t *testing.T) {
	const jobCount, callerCount = 200, 4
	var gate jobGate
	// The race detector checks that the gate orders the accesses to these.
	isLoopActive, callCount := true, 0
	call := func() bool {
		if callCount++; isLoopActive {
			t.Error("a call ran beside the loop")
		}
		return true
	}
	var callers sync.WaitGroup
	for range jobCount {
		for range callerCount {
			callers.Go(func() { gate.runIfOpen(call) })
		}
		isLoopActive = false
		gate.runJob(func() {
			if !gate.runIfOpen(call) {
				t.Error("the gate is closed during a job")
			}
		})
		if isLoopActive = true; gate.runIfOpen(call) {
			t.Error("the gate is open after a job")
		}
	}
	if callers.Wait(); callCount < jobCount {
		t.Errorf("%d calls ran, expected at least %d", callCount, jobCount)
	}
}
