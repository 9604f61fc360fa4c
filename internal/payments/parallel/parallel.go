// Package parallel runs the independent parts of one block's execution on several cores.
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
