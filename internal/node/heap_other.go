//go:build !linux

package node

import "time"

func populatePages(_, _ uintptr) {}

func readSchedulerTimes() (runTime, waitTime time.Duration) { return 0, 0 }
