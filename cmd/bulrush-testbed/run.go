package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/runner"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

// scenarioFlags are the flags that change the plan. All hosts of a run need the same values.
type scenarioFlags struct {
	command    *cobra.Command
	definition runner.Definition
	seed       uint64
}

func addScenarioFlags(command *cobra.Command) *scenarioFlags {
	added := &scenarioFlags{command: command}
	flags, scaling := command.Flags(), &added.definition.Scaling
	flags.IntVar(&scaling.Validators, "validators", 0, "number of validators; the groups scale in proportion")
	flags.IntVar(&scaling.Rate, "rate", 0, "sustained transfers per second; all rates scale in proportion")
	flags.DurationVar(&scaling.Duration, "duration", 0, "measured time; the fault schedule scales in proportion")
	flags.IntVar(&scaling.Accounts, "accounts", 0, "number of funded accounts (default the scenario's; a scaled run on one machine has at most one per transfer)")
	flags.IntVar(&scaling.ValidatorCores, "validator-cores", 0, "cores that each validator has to itself in a run on one machine (default the scenario's)")
	flags.Uint64Var(&added.seed, "seed", 0, "seed of the keys, the workload and the faults (default the scenario's)")
	flags.BoolVar(&added.definition.Placement.EmulatesExternal, "emulate-external", false, "on several machines, let the hosts apply the external faults and site delays themselves")
	return added
}

// loadDefinition reads the scenario file at path and combines it with the flags.
func (f *scenarioFlags) loadDefinition(path string, isDistributed bool) (definition *runner.Definition, err error) {
	definition = &f.definition
	for _, name := range []string{"validators", "rate", "duration", "accounts", "validator-cores"} {
		if flag := f.command.Flag(name); flag.Changed && flag.Value.String() == flag.DefValue {
			return nil, fmt.Errorf("--%s is %s, expected a positive value", name, flag.Value)
		}
	}
	if f.command.Flag("seed").Changed {
		definition.Seed = &f.seed
	}
	definition.Placement.IsDistributed, definition.Scaling.LimitAccounts = isDistributed, !isDistributed
	definition.ScenarioName, definition.ScenarioText, err = scenario.ReadFile(path)
	return definition, err
}

func (f *scenarioFlags) loadDistributedPlan(path string) (*scenario.Plan, error) {
	definition, err := f.loadDefinition(path, true)
	if err != nil {
		return nil, err
	}
	return definition.BuildPlan()
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "run SCENARIO --out DIR", Short: "Run a scenario on this machine, or this host's share of it", Args: cobra.ExactArgs(1),
		Long: "Without --hosts, runs the whole scenario on loopback, writes DIR/report.json and DIR/report.html, and exits\n" +
			"non-zero if a promise was broken. With --hosts, runs one host's share and writes its record for the check\n" +
			"command. Start that command on every host; repeating it after a power loss restarts the host's nodes.",
	}
	planFlags := addScenarioFlags(command)
	flags, definition := command.Flags(), &planFlags.definition
	var options runner.Options
	flags.StringVar(&options.OutputDirectory, "out", "", "directory for the record, the report, logs, metrics and profiles (required)")
	flags.StringVar(&options.DataDirectory, "data", "", "directory for the nodes' homes (default --out)")
	flags.BoolVar(&options.KeepsData, "keep-data", false, "keep the nodes' homes after the run")
	flags.StringVar(&options.NodeExecutable, "bulrush", "", "executable of the honest nodes (default the bulrush beside this program)")
	flags.StringArrayVar(&definition.ConfigOverrides, "set", nil, "section.key=value for the configuration of every node, such as consensus.min_round=80ms")
	flags.IntSliceVar(&options.ProfiledNodes, "profile", nil, "indexes of the nodes whose CPU and heap profiles are saved")
	flags.DurationSliceVar(&options.TimelineOffsets, "timeline", nil, "times of the run from which every node's stages and milestones are saved for 25 s")
	flags.IntVar(&definition.BasePort, "base-port", 0, fmt.Sprintf("first of 3 ports per node and 1 per host (default any free range, or %d with --hosts)", runner.DefaultBasePort))
	flags.StringSliceVar(&definition.Hosts, "hosts", nil, "names or IP addresses of all hosts, in the order that the plan command prints")
	flags.IntVar(&options.HostIndex, "host-index", 0, "index of this host in --hosts")
	flags.Int64Var(&definition.StartTime, "start-time", 0, "Unix time in seconds at which the warm-up ends; the nodes start at once")
	addCacheFlag(command, &options.CacheDirectory)
	command.MarkFlagsRequiredTogether("hosts", "host-index", "start-time")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options.Progress = command.OutOrStdout()
		isDistributed := flags.Changed("hosts")
		if _, err := planFlags.loadDefinition(arguments[0], isDistributed); err != nil {
			return err
		}
		if isDistributed && definition.StartTime <= 0 {
			return fmt.Errorf("--start-time is %d, expected a Unix time in seconds", definition.StartTime)
		}
		if err := completeOptions(&options); err != nil {
			return err
		}
		if err := runner.RunHost(command.Context(), definition, options); err != nil || isDistributed {
			return err
		}
		return runner.CheckLocalRun(options)
	}
	return command
}

func completeOptions(options *runner.Options) (err error) {
	if options.OutputDirectory == "" {
		return errors.New("--out is required: the directory for the report")
	}
	if options.AttackExecutable, err = os.Executable(); err != nil {
		return err
	}
	options.DataDirectory = cmp.Or(options.DataDirectory, options.OutputDirectory)
	options.NodeExecutable = cmp.Or(options.NodeExecutable, filepath.Join(filepath.Dir(options.AttackExecutable), "bulrush"))
	return nil
}
