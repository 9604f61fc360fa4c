// Command bulrush-sim runs the seeded simulator: ranges of seeds in parallel, the
// trace of one seed, or a count of messages and bytes. See docs/simulator.md.
package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/sim"
)

// generators maps each value of --suite to its scenarios.
var generators = map[string]func(seed uint64, validatorCount int) *sim.Scenario{
	"faults":      sim.GenerateScenario,
	"failover":    sim.GenerateFailover,
	"standbys":    sim.GenerateStandbys,
	"scramble":    sim.GenerateScramble,
	"split-votes": sim.GenerateSplitVotes,
	"streaming":   sim.GenerateStreamingScenario,
	"attacks":     sim.GenerateAttackScenario,
	"hostile-mix": sim.GenerateHostileMix,
	"changes":     sim.GenerateChangesWithHomes,
	"deep-forks":  sim.GenerateDeepForks,
}

// selection is the flags that, with a seed, determine a scenario.
type selection struct {
	suite             string
	validatorCount    int
	stopsAtResumption bool
}

func (s *selection) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&s.suite, "suite", "faults", "kind of scenarios: "+strings.Join(slices.Sorted(maps.Keys(generators)), ", "))
	command.Flags().IntVar(&s.validatorCount, "validators", 0, "number of validators; 0 draws 4 to 40 from the seed")
	command.Flags().BoolVar(&s.stopsAtResumption, "until-resumed", false, "end each run at the first final block after the heal")
}

func (s *selection) getGenerator() (func(seed uint64) *sim.Scenario, error) {
	generate, found := generators[s.suite]
	if !found {
		return nil, fmt.Errorf("--suite is %q, expected one of %v", s.suite, slices.Sorted(maps.Keys(generators)))
	}
	if s.validatorCount != 0 {
		if err := checkValidatorCount(s.validatorCount); err != nil {
			return nil, err
		}
	}
	return func(seed uint64) *sim.Scenario {
		scenario := generate(seed, s.validatorCount)
		scenario.StopsAtResumption = s.stopsAtResumption
		return scenario
	}, nil
}

func checkValidatorCount(count int) error {
	if count < 2 || count > chain.MaxValidators {
		return fmt.Errorf("--validators is %d, expected 2 to %d", count, chain.MaxValidators)
	}
	return nil
}

func newRunCommand() *cobra.Command {
	var selected selection
	var firstSeed, seedCount uint64
	var workerCount, maxFailures int
	command := &cobra.Command{Use: "run", Short: "Run a range of seeds and print those that fail", Args: cobra.NoArgs}
	selected.addFlags(command)
	command.Flags().Uint64Var(&firstSeed, "first", 0, "first seed")
	command.Flags().Uint64Var(&seedCount, "count", 1000, "number of seeds")
	command.Flags().IntVar(&workerCount, "workers", runtime.GOMAXPROCS(0), "number of parallel runs")
	command.Flags().IntVar(&maxFailures, "max-failures", 100, "stop after this many failed seeds")
	command.RunE = func(command *cobra.Command, _ []string) error {
		generate, err := selected.getGenerator()
		if err != nil {
			return err
		}
		if seedCount == 0 {
			return errors.New("--count is 0, expected at least 1")
		}
		if workerCount < 1 {
			return fmt.Errorf("--workers is %d, expected at least 1", workerCount)
		}
		totals := newSummary()
		sim.RunSeeds(firstSeed, seedCount, workerCount, generate, func(result *sim.Result) bool {
			totals.addResult(result)
			if result.Violation != nil {
				firstLine, _, _ := strings.Cut(result.Violation.Error(), "\n")
				fmt.Fprintf(command.OutOrStdout(), "seed %d (%d nodes): %s\n", result.Scenario.Seed, len(result.Scenario.Nodes), firstLine)
			}
			return totals.failureCount < maxFailures
		})
		totals.writeTo(command.OutOrStdout())
		if totals.failureCount > 0 {
			return fmt.Errorf("%d of %d seeds failed", totals.failureCount, totals.runCount)
		}
		return nil
	}
	return command
}

func newTraceCommand() *cobra.Command {
	var selected selection
	var seed uint64
	var tracesMessages bool
	command := &cobra.Command{Use: "trace", Short: "Print the scenario of one seed and the logs of all its nodes", Args: cobra.NoArgs}
	selected.addFlags(command)
	command.Flags().Uint64Var(&seed, "seed", 0, "seed")
	command.Flags().BoolVar(&tracesMessages, "messages", false, "also print each delivered message")
	command.RunE = func(command *cobra.Command, _ []string) error {
		generate, err := selected.getGenerator()
		if err != nil {
			return err
		}
		scenario, output := generate(seed), bufio.NewWriter(command.OutOrStdout())
		fmt.Fprint(output, scenario)
		result := sim.Run(scenario, sim.Options{Trace: output, TracesMessages: tracesMessages})
		return errors.Join(output.Flush(), getError(result))
	}
	return command
}

func getError(result *sim.Result) error {
	if result.Violation != nil {
		return result.Violation
	}
	return nil
}

func executeCommand(arguments []string, output io.Writer) error {
	root := &cobra.Command{Use: "bulrush-sim", Short: "Simulate Bulrush networks on a virtual clock, network and disk", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newTraceCommand(), newTrafficCommand(), newLatencyCommand())
	root.SetArgs(arguments)
	root.SetOut(output)
	return root.Execute()
}

// heapBallastBytes raises the heap size at which the collector runs. Small runs
// have a tiny live heap and would otherwise spend most of their time in it. The pages are never touched.
const heapBallastBytes = 512 << 20

func main() {
	ballast := make([]byte, heapBallastBytes)
	if executeCommand(os.Args[1:], os.Stdout) != nil {
		os.Exit(1)
	}
	runtime.KeepAlive(ballast)
}
