package sim

import "testing"

// In this run, a standby discards its DAG between the creation of a summit proof and its release.
func TestProofReleasedAfterADiscardOfTheDAGPassesTheChecks(t *testing.T) {
	t.Parallel()
	runChecked(t, GenerateStandbys(6040436, 0))
}
