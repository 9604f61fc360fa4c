package main

import (
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bulrush-network/bulrush/internal/consensus"
)

// These settings matter only on a core that several nodes share.
const (
	// maxStartUpNiceOffset gives a starting node about a tenth of the scheduler weight of its neighbours, so that it uses their idle time.
	// Each startUpInterval, the offset moves by startUpNiceStep toward reservedProcessorShare (journal/decisions/overload-control.md).
	maxStartUpNiceOffset, startUpNiceStep = 10, 3
	startUpInterval                       = 200 * time.Millisecond
	reservedProcessorShare                = 0.25
	// leaderNiceOffset gives a leader, for which the whole network waits, about 70 times their weight (journal/decisions/round-latency.md).
	leaderNiceOffset = -19
	// upcomingNiceOffset gives an upcoming leader 9 times their weight, and an eighth of the leader's.
	upcomingNiceOffset = -10
	minNice, maxNice   = -20, 19
	// timeSlice lets a validator finish its work for a round before a neighbour evicts its caches. Linux 6.12 and later honor it.
	timeSlice = 20 * time.Millisecond
	// priorityRetryDelay applies if the threads cannot be listed, as when the process is out of file descriptors.
	priorityRetryDelay = 10 * time.Millisecond
)

// priorityController keeps the nice value of every thread at the offset for the node's current role.
type priorityController struct {
	// isEnabled is set if the process may lower its nice value to originalNice.
	isEnabled    bool
	originalNice int

	mutex             sync.Mutex
	isStarting        bool
	urgency           consensus.Urgency
	startUpNiceOffset int
}

// newPriorityController sets the time slice, and lowers the priority until NoteCaughtUp is called, so that
// the replay, handshakes and catch-up after a start yield to running nodes on the same machine.
func newPriorityController() *priorityController {
	threadIDs, listErr := listThreads()
	for _, threadID := range threadIDs {
		if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(timeSlice)
			_ = unix.SchedSetAttr(threadID, attributes, 0) // A failure costs only latency.
		}
	}
	original, err := getNice(0)
	controller := &priorityController{isEnabled: listErr == nil && err == nil && canRestoreNice(original), originalNice: original}
	controller.NoteStarting()
	return controller
}

// NoteStarting implements node.RoleListener.
func (p *priorityController) NoteStarting() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isEnabled && !p.isStarting {
		p.isStarting, p.urgency, p.startUpNiceOffset = true, 0, maxStartUpNiceOffset
		p.applyNice()
		go p.reserveProcessorShare()
	}
}

// reserveProcessorShare runs until the node has caught up. At the lowest priority, it would not gain on the chain on a saturated core.
func (p *priorityController) reserveProcessorShare() {
	for isStarting := true; isStarting; {
		start, startCPUTime := time.Now(), getCPUTime()
		time.Sleep(startUpInterval)
		share := float64(getCPUTime()-startCPUTime) / float64(time.Since(start))
		p.mutex.Lock()
		if isStarting = p.isStarting; isStarting {
			p.startUpNiceOffset = adjustNiceOffset(p.startUpNiceOffset, share)
			p.applyNice()
		}
		p.mutex.Unlock()
	}
}

// adjustNiceOffset returns the offset that follows one at which the process has used share of a processor.
func adjustNiceOffset(offset int, share float64) int {
	if share < reservedProcessorShare {
		return max(offset-startUpNiceStep, 0)
	}
	return min(offset+startUpNiceStep, maxStartUpNiceOffset)
}

func getCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // It fails only for an unknown clock.
	return time.Duration(used.Nano())
}

// NoteCaughtUp implements node.RoleListener.
func (p *priorityController) NoteCaughtUp() { updateRole(p, &p.isStarting, false) }

// NoteUrgency implements node.RoleListener.
func (p *priorityController) NoteUrgency(urgency consensus.Urgency) {
	updateRole(p, &p.urgency, urgency)
}

func updateRole[Value comparable](p *priorityController, field *Value, value Value) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isEnabled && *field != value {
		*field = value
		p.applyNice()
	}
}

// applyNice requires the mutex. Without the right to go below originalNice, a leader keeps its value.
func (p *priorityController) applyNice() {
	nice := p.originalNice
	switch {
	case p.isStarting:
		nice = min(nice+p.startUpNiceOffset, maxNice)
	case p.urgency == consensus.UrgencyLeading:
		nice = max(nice+leaderNiceOffset, minNice)
	case p.urgency == consensus.UrgencyUpcoming:
		nice = max(nice+upcomingNiceOffset, minNice)
	}
	if setProcessNice(nice) != nil {
		time.AfterFunc(priorityRetryDelay, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.applyNice()
		})
	}
}

// getNice returns the nice value of a thread, or of the calling one if threadID is 0. The system call returns 20 minus that value.
func getNice(threadID int) (int, error) {
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, threadID)
	return 20 - priority, err
}

// canRestoreNice tries it on one thread, since the result depends on CAP_SYS_NICE, RLIMIT_NICE, the user namespace and any sandbox.
func canRestoreNice(original int) bool {
	result := make(chan bool)
	go func() {
		runtime.LockOSThread()
		isRestored := unix.Setpriority(unix.PRIO_PROCESS, 0, original+1) == nil && unix.Setpriority(unix.PRIO_PROCESS, 0, original) == nil
		// Otherwise the goroutine ends without unlocking, so the runtime never uses the thread again.
		if isRestored {
			runtime.UnlockOSThread()
		}
		result <- isRestored
	}()
	return <-result
}

// listThreads returns the ids of the process's threads in order of creation.
func listThreads() (threadIDs []int, err error) {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	for _, name := range names {
		threadID, _ := strconv.Atoi(name) // Every name is a number.
		threadIDs = append(threadIDs, threadID)
	}
	return threadIDs, err
}

// setProcessNice sets the value of each thread. A new thread inherits that of its creator, so it repeats until no thread differs.
func setProcessNice(nice int) error {
	for hasChanged := true; hasChanged; {
		threadIDs, err := listThreads()
		if err != nil {
			return err
		}
		hasChanged = false
		for _, threadID := range threadIDs {
			if current, err := getNice(threadID); err == nil && current != nice && unix.Setpriority(unix.PRIO_PROCESS, threadID, nice) == nil {
				hasChanged = true
			}
		}
	}
	return nil
}
