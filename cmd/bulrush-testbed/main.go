// Command bulrush-testbed runs scenarios against real bulrush processes and checks the promises.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/attack"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/runner"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal kills the process.
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "bulrush-testbed:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "bulrush-testbed", Short: "Run scenarios against bulrush processes and check the promises", SilenceUsage: true, SilenceErrors: true}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
	})
	root.AddCommand(newRunCommand(), newPlanCommand(), newPrepareCommand(), newCheckCommand(), newTimelineCommand(), newAttackCommand())
	return root
}

func addCacheFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "cache", runner.GetDefaultCacheDirectory(), "directory of the derived genesis accounts")
}

func newPlanCommand() *cobra.Command {
	command := &cobra.Command{Use: "plan SCENARIO", Short: "Print the hosts and external faults of a run on several machines", Args: cobra.ExactArgs(1)}
	flags := addScenarioFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := flags.loadDistributedPlan(arguments[0])
		if err != nil {
			return err
		}
		return runner.WritePlan(command.OutOrStdout(), plan)
	}
	return command
}

func newPrepareCommand() *cobra.Command {
	command := &cobra.Command{Use: "prepare SCENARIO", Short: "Derive the genesis accounts once, to be copied to the --cache of every host", Args: cobra.ExactArgs(1)}
	flags := addScenarioFlags(command)
	var cacheDirectory string
	addCacheFlag(command, &cacheDirectory)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := flags.loadDistributedPlan(arguments[0])
		if err != nil {
			return err
		}
		accounts, err := runner.PrepareAccounts(plan, cacheDirectory)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "%s holds %d accounts\n", accounts.Path, accounts.Summary.Count)
		}
		return err
	}
	return command
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "check DIR...", Short: "Merge the records of all hosts, check the promises and write the report", Args: cobra.MinimumNArgs(1),
		Long: "Reads the output directories of all hosts, in or below each DIR. Exits non-zero if a promise was broken or the run is invalid.",
	}
	outputDirectory := command.Flags().String("out", "", "directory for report.json and report.html (default the first DIR)")
	var cacheDirectory string
	addCacheFlag(command, &cacheDirectory)
	command.RunE = func(command *cobra.Command, directories []string) error {
		return runner.CheckRecords(directories, cacheDirectory, cmp.Or(*outputDirectory, directories[0]), command.OutOrStdout())
	}
	return command
}

func newTimelineCommand() *cobra.Command {
	command := &cobra.Command{Use: "timeline DIR", Short: "Show where the time went in a run with --timeline", Args: cobra.ExactArgs(1)}
	var cacheDirectory string
	addCacheFlag(command, &cacheDirectory)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runner.WriteTimeline(arguments[0], cacheDirectory, command.OutOrStdout())
	}
	return command
}

func newAttackCommand() *cobra.Command {
	command := &cobra.Command{Use: "attack --home DIR --behavior NAME", Short: "Run one hostile validator of a testbed network; the run command starts it", Args: cobra.NoArgs, Hidden: true}
	var config attack.Config
	flags := command.Flags()
	flags.StringVar(&config.Home, "home", "", "home directory of the validator")
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the scenario")
	flags.StringArrayVar(&config.Behaviors, "behavior", nil, "one of "+strings.Join(attack.ListBehaviors(), ", "))
	flags.StringToStringVar(&config.Options, "option", nil, "key=value setting of the behaviors")
	flags.IntVar(&config.AttackCount, "attack-count", 0, "number of keys with which to attack; 0 means all")
	flags.IntSliceVar(&config.GroupMembers, "group-member", nil, "index of a colluding validator")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config.Input, config.Output = command.InOrStdin(), command.OutOrStdout()
		return attack.Run(command.Context(), config)
	}
	return command
}
