//go:build !linux

package main

import "time"

// lowerPriority does nothing, because it relies on the per-thread priorities of Linux.
func lowerPriority(time.Duration) (restore func()) { return func() {} }
