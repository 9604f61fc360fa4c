package main

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is the time by which the kernel may delay a wake-up. Go's monitor thread polls every
// 20 µs whenever the process is busy, which is a large part of a validator's CPU time on a shared core (journal/decisions/round-latency.md).
const timerSlack = time.Millisecond

// monitorTimerSlack applies to the monitor thread alone. It is the longest interval to which the
// runtime itself backs off, and saves a tenth of a validator's CPU time (journal/decisions/cpu-per-round.md).
const monitorTimerSlack = 10 * time.Millisecond

// raiseTimerSlack executes the program again unless its timer slack is at least timerSlack. Without
// privileges a thread can set only its own slack, and the monitor thread exists before main, so it
// must inherit the value.
// A failure costs only CPU time.
func raiseTimerSlack() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if getTimerSlack() >= timerSlack {
		_ = raiseMonitorTimerSlack()
		return
	}
	// A real-time thread or a sandbox ignores the setting.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	if getTimerSlack() < timerSlack {
		return
	}
	if executable, err := os.Executable(); err == nil {
		_ = unix.Exec(executable, os.Args, os.Environ())
	}
}

// raiseMonitorTimerSlack requires CAP_SYS_NICE.
func raiseMonitorTimerSlack() error {
	threadID, err := findMonitorThread()
	if err != nil {
		return err
	}
	path := fmt.Sprintf("/proc/%d/timerslack_ns", threadID)
	return os.WriteFile(path, fmt.Append(nil, monitorTimerSlack.Nanoseconds()), 0)
}

// findMonitorThread returns the id of the first thread that the runtime has created.
func findMonitorThread() (int, error) {
	threadIDs, err := listThreads()
	if err != nil {
		return 0, err
	}
	return threadIDs[1], nil
}

// getTimerSlack returns a negative value if the call fails.
func getTimerSlack() time.Duration {
	nanoseconds, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil {
		return -1
	}
	return time.Duration(nanoseconds)
}
