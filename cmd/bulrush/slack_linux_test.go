package main

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// While a goroutine runs, the monitor is the only thread of the runtime that waits in nanosleep.
func TestFindMonitorThreadReturnsThePollingThread(t *testing.T) {
	threadID, err := findMonitorThread()
	testutil.RequireNoError(t, err)
	var systemCall []byte
	expectedPrefix := fmt.Appendf(nil, "%d ", unix.SYS_NANOSLEEP)
	for deadline := time.Now().Add(time.Minute); !bytes.HasPrefix(systemCall, expectedPrefix); {
		if time.Now().After(deadline) {
			t.Fatalf("thread %d is in system call %q, expected nanosleep", threadID, systemCall)
		}
		systemCall, err = os.ReadFile(fmt.Sprintf("/proc/self/task/%d/syscall", threadID))
		testutil.RequireNoError(t, err)
	}
}
