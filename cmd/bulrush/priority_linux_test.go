package main

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// hasNice reports whether every thread has the nice value expected.
func hasNice(t *testing.T, expected int) bool {
	threadIDs, err := listThreads()
	testutil.RequireNoError(t, err)
	for _, threadID := range threadIDs {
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
		newPriorityController(time.Minute)
		if nice, _ := getNice(0); nice != original {
			t.Fatalf("nice value is %d without the right to restore it, expected %d", nice, original)
		}
		return
	}
	controller := newPriorityController(time.Minute)
	isLowered := hasNice(t, min(original+startUpNiceOffset, maxNice))
	if controller.NoteCaughtUp(); !isLowered || !hasNice(t, original) {
		t.Fatalf("all threads were lowered: %t; all were restored: %t", isLowered, hasNice(t, original))
	}
	// NoteCaughtUp waits for the timer's call, which would otherwise reset the nice values of the next test.
	defer newPriorityController(10 * time.Millisecond).NoteCaughtUp()
	for deadline := time.Now().Add(10 * time.Second); !hasNice(t, original); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the priority was not restored at the timeout")
		}
	}
}

func TestLeaderRunsAtAHigherPriorityDuringItsTurn(t *testing.T) {
	original, err := getNice(0)
	testutil.RequireNoError(t, err)
	raised := max(original+leaderNiceOffset, minNice)
	if !canRestoreNice(raised) {
		t.Skipf("the process may not set the nice value %d", raised)
	}
	controller := newPriorityController(time.Minute)
	controller.NoteCaughtUp()
	controller.NoteLeading(true)
	isRaised := hasNice(t, raised)
	if controller.NoteLeading(false); !isRaised || !hasNice(t, original) {
		t.Fatalf("all threads were raised: %t; all were restored: %t", isRaised, hasNice(t, original))
	}
}
