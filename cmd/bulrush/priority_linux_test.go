package main

import (
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testutil"
)

// hasNice reports whether every thread has the nice value expected.
func hasNice(t *testing.T, expected int) bool {
	threads, err := os.ReadDir("/proc/self/task")
	testutil.RequireNoError(t, err)
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if nice, err := getNice(threadID); err == nil && nice != expected {
			return false
		}
	}
	return true
}

func TestPriorityIsLoweredOnlyIfItCanBeRestored(t *testing.T) {
	original, err := getNice(0)
	testutil.RequireNoError(t, err)
	if !canRestoreNice(original) {
		lowerPriority(time.Minute)
		if nice, _ := getNice(0); nice != original {
			t.Fatalf("nice value is %d without the right to restore it, expected %d", nice, original)
		}
		return
	}
	restore := lowerPriority(time.Minute)
	isLowered := hasNice(t, min(original+startUpNiceIncrement, 19))
	if restore(); !isLowered || !hasNice(t, original) {
		t.Fatalf("all threads were lowered: %t; all were restored: %t", isLowered, hasNice(t, original))
	}
	lowerPriority(10 * time.Millisecond)
	for deadline := time.Now().Add(10 * time.Second); !hasNice(t, original); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the priority was not restored at the timeout")
		}
	}
}
