package testutil

import (
	"os"
	"testing"
)

// longTestsVariable enables the tests and cases that would make `go test ./...` exceed 10 minutes on two cores. .ci/run sets it.
const longTestsVariable = "BULRUSH_LONG_TESTS"

// RequireLongTests skips the test unless BULRUSH_LONG_TESTS is set.
func RequireLongTests(tb testing.TB) {
	tb.Helper()
	if os.Getenv(longTestsVariable) == "" {
		tb.Skipf("set %s=1 to run this test", longTestsVariable)
	}
}

// SelectCoverage returns full if BULRUSH_LONG_TESTS is set, and otherwise sample. Both are a count or a step of a test's cases.
func SelectCoverage[Value any](sample, full Value) Value {
	if os.Getenv(longTestsVariable) == "" {
		return sample
	}
	return full
}
