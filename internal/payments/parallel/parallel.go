// Package parallel runs the independent parts of the work on one block on several cores.
package parallel

import (
	"runtime"
	"sync"
)

// minItemCount is the size from which the tasks take much longer than waking a thread.
const minItemCount = 1024

// RunTasks returns once all tasks have. Each handles about itemCount transfers or accounts. They must not depend on each
// other, and the longest should be first.
func RunTasks(itemCount int, tasks ...func()) {
	if itemCount < minItemCount || runtime.GOMAXPROCS(0) == 1 {
		for _, task := range tasks {
			task()
		}
		return
	}
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(task)
	}
	group.Wait()
}

// VisitRanges calls visit for consecutive ranges that cover the indexes below count, concurrently, and waits for
// the calls. There is at most one range per processor, and none of several is shorter than minSize.
func VisitRanges(count, minSize int, visit func(first, end int)) {
	rangeCount := count / minSize
	if rangeCount > 1 {
		rangeCount = min(rangeCount, runtime.GOMAXPROCS(0))
	}
	if rangeCount <= 1 {
		visit(0, count)
		return
	}
	var visitors sync.WaitGroup
	for index := 1; index < rangeCount; index++ {
		visitors.Go(func() { visit(index*count/rangeCount, (index+1)*count/rangeCount) })
	}
	visit(0, count/rangeCount)
	visitors.Wait()
}
