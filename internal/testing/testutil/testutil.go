// Package testutil provides the assertions and measurements that the tests of several packages share.
// It imports no package of this module, so every test can import it.
package testutil

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const pollInterval = 2 * time.Millisecond

// RequireNoError stops the test if err is not nil.
func RequireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// CheckErrorContains fails the test unless the message of err contains every one of expectedTexts.
func CheckErrorContains(tb testing.TB, err error, expectedTexts ...string) {
	tb.Helper()
	for _, text := range expectedTexts {
		if err == nil || !strings.Contains(err.Error(), text) {
			tb.Errorf("error is %v, expected it to contain %q", err, text)
		}
	}
}

// WaitUntil polls condition until it returns true, and stops the test after timeout.
func WaitUntil(tb testing.TB, timeout time.Duration, description string, condition func() bool) {
	tb.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			tb.Fatalf("timeout after %s while waiting until %s", timeout, description)
		}
	}
}

// GetProcessTime returns the user and system CPU time of all threads of this process.
func GetProcessTime(tb testing.TB) time.Duration {
	var usage unix.Rusage
	RequireNoError(tb, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// ExpectFailure runs reproduce, which returns an error if the known issue with the given description
// occurs. The test is skipped with that error, and fails if the issue did not occur.
func ExpectFailure(tb testing.TB, description string, reproduce func() error) {
	tb.Helper()
	ExpectOccasionalFailure(tb, description, reproduce)
	tb.Errorf("the known issue did not occur, so it is fixed or the test no longer triggers it: %s", description)
}

// ExpectOccasionalFailure is ExpectFailure for an issue that depends on real time or on the order
// of goroutines. The test passes if the issue did not occur in this run.
func ExpectOccasionalFailure(tb testing.TB, description string, reproduce func() error) {
	tb.Helper()
	if err := reproduce(); err != nil {
		tb.Skipf("expected failure: %s: %v", description, err)
	}
}
