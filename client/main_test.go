package client

import (
	"flag"
	"runtime"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// TestMain gives the race detector one processor, as testutil.RunInBubble does, because most tests here are parallel bubbles.
func TestMain(m *testing.M) {
	if flag.Parse(); testutil.HasRaceDetector {
		runtime.GOMAXPROCS(1)
		_ = flag.Set("test.parallel", "1") // Package testing defines the flag.
	}
	m.Run()
}
