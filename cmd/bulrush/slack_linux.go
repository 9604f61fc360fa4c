package main

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is the time by which the kernel may delay a wake-up. Go's monitor thread polls every
// 20 µs whenever the process is busy, which is a large part of a validator's CPU time on a shared core (journal/round-latency.md).
const timerSlack = time.Millisecond

// raiseTimerSlack executes the program again unless its timer slack is at least timerSlack. A thread can
// set only its own slack, and the monitor thread exists before main, so it must inherit the value.
// A failure costs only CPU time.
func raiseTimerSlack() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if getTimerSlack() >= timerSlack {
		return
	}
	// A real-time thread or a sandbox ignores the setting.
	if _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0); getTimerSlack() < timerSlack {
		return
	}
	if executable, err := os.Executable(); err == nil {
		_ = unix.Exec(executable, os.Args, os.Environ())
	}
}

// getTimerSlack returns a negative value if the call fails.
func getTimerSlack() time.Duration {
	nanoseconds, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil {
		return -1
	}
	return time.Duration(nanoseconds)
}
