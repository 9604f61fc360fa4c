package main

import (
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// startUpNiceIncrement gives a starting node about a tenth of the scheduler weight of its neighbours (journal/catch-up.md).
const startUpNiceIncrement = 10

// lowerPriority lowers the priority of the process until restore is called or timeout has passed, so that the replay, handshakes
// and catch-up after a start yield to running nodes on the same machine. It does nothing unless the process may raise its priority again.
func lowerPriority(timeout time.Duration) (restore func()) {
	original, err := getNice(0)
	if err != nil || !canRestoreNice(original) {
		return func() {}
	}
	setProcessNice(min(original+startUpNiceIncrement, 19))
	restore = sync.OnceFunc(func() { setProcessNice(original) })
	time.AfterFunc(timeout, restore)
	return restore
}

// getNice returns the nice value of a thread, or of the calling one if threadID is 0. The system call returns 20 minus that value.
func getNice(threadID int) (int, error) {
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, threadID)
	return 20 - priority, err
}

// canRestoreNice tries it on one thread, since the answer depends on CAP_SYS_NICE, RLIMIT_NICE, the user namespace and any sandbox.
func canRestoreNice(original int) bool {
	result := make(chan bool)
	go func() {
		// The goroutine ends without unlocking, so the runtime never uses the thread again.
		runtime.LockOSThread()
		_, err := os.ReadDir("/proc/self/task")
		result <- err == nil && unix.Setpriority(unix.PRIO_PROCESS, 0, original+1) == nil && unix.Setpriority(unix.PRIO_PROCESS, 0, original) == nil
	}()
	return <-result
}

// setProcessNice sets the value of each thread. A new thread inherits that of its creator, so it repeats until no thread differs.
func setProcessNice(nice int) {
	for hasChanged := true; hasChanged; {
		threads, err := os.ReadDir("/proc/self/task")
		// The process may be out of file descriptors for a moment.
		if hasChanged = err != nil; hasChanged {
			time.Sleep(10 * time.Millisecond)
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name()) // Every name is a number.
			if current, err := getNice(threadID); err == nil && current != nice && unix.Setpriority(unix.PRIO_PROCESS, threadID, nice) == nil {
				hasChanged = true
			}
		}
	}
}
