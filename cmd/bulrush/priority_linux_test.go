package main

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus"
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
		newPriorityController()
		if nice, _ := getNice(0); nice != original {
			t.Fatalf("nice value is %d without the right to restore it, expected %d", nice, original)
		}
		return
	}
	// In a bubble, the offset changes only while this goroutine sleeps.
	synctest.Test(t, func(t *testing.T) {
		controller := newPriorityController()
		for _, beginStart := range []func(){func() {}, controller.NoteStarting} {
			beginStart()
			isLowered := hasNice(t, min(original+maxStartUpNiceOffset, maxNice))
			if controller.NoteCaughtUp(); !isLowered || !hasNice(t, original) {
				t.Errorf("all threads were lowered: %t; all were restored: %t", isLowered, hasNice(t, original))
			}
			time.Sleep(2 * startUpInterval)
		}
	})
}

// Each step of the nice value changes a thread's scheduler weight by a factor of 1.25.
func TestStartingNodeGetsItsShareOfASaturatedCoreAndOtherwiseIdleTime(t *testing.T) {
	const neighbourCount = 4
	for idleShare, expected := range map[float64]int{0: 0, 0.5: maxStartUpNiceOffset} {
		offset := maxStartUpNiceOffset / 2
		for range time.Second / startUpInterval {
			weight := math.Pow(1.25, -float64(offset))
			offset = adjustNiceOffset(offset, max(idleShare, weight/(weight+neighbourCount)))
		}
		if offset != expected {
			t.Errorf("the offset is %d on a core with an idle share of %.1f, expected %d", offset, idleShare, expected)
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
	testutil.RequireNoError(t, setProcessNice(original))
	controller := newPriorityController()
	controller.NoteCaughtUp()
	for _, step := range []struct {
		urgency consensus.Urgency
		offset  int
	}{{consensus.UrgencyUpcoming, upcomingNiceOffset}, {consensus.UrgencyLeading, leaderNiceOffset}, {consensus.UrgencyNone, 0}} {
		controller.NoteUrgency(step.urgency)
		if expected := max(original+step.offset, minNice); !hasNice(t, expected) {
			t.Errorf("a thread lacks the nice value %d at urgency %d", expected, step.urgency)
		}
	}
}
