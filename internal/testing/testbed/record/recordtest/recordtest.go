// Package recordtest builds a record.Run for tests that start no node.
package recordtest

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// NewRun returns the run of scenarioText on one machine, without a start time or URLs.
func NewRun(t testing.TB, scenarioText string) *record.Run {
	t.Helper()
	source, err := scenario.Parse([]byte(scenarioText))
	if err != nil {
		t.Fatal(err)
	}
	run := &record.Run{Workload: workload.New(source)}
	if run.Plan, err = scenario.BuildPlan(source, scenario.Placement{}); err != nil {
		t.Fatal(err)
	}
	accounts, err := run.Workload.PrepareFile(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if run.Book, err = workload.LoadAddressBook(run.Workload, accounts); err != nil {
		t.Fatal(err)
	}
	run.Network, _ = testkit.NewNetwork(slices.Repeat([]chain.Weight{1}, source.CountValidators()), source.GetChainParameters())
	return run
}
