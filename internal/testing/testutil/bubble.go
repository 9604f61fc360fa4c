package testutil

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// RunInBubble is synctest.Test for a test that is not parallel. Under the race detector it uses one processor: in Go 1.26,
// all threads of a bubble run its timers with one unlocked context of the detector, and two at once crash the process.
func RunInBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if HasRaceDetector {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test)
}
