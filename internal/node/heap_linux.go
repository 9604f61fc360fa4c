package node

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// populatePages faults pages in without changing them. Before Linux 5.14 it has no effect.
func populatePages(address, size uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, size, unix.MADV_POPULATE_WRITE)
}

// readSchedulerTimes returns how long the process's threads have run, and waited for a core.
// It omits a thread whose statistics are unreadable.
func readSchedulerTimes() (runTime, waitTime time.Duration) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if times, err := thread.Schedstat(); err == nil {
			runTime += time.Duration(times.RunningNanoseconds)
			waitTime += time.Duration(times.WaitingNanoseconds)
		}
	}
	return runTime, waitTime
}
