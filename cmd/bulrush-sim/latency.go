package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/adversary"
	"github.com/bulrush-network/bulrush/internal/testing/sim"
)

// maxTransferRate is the highest value of --rate.
const maxTransferRate = 100_000

// latencyFlags are the flags of the command latency.
type latencyFlags struct {
	scenario                                  string
	behaviors                                 []string
	seed                                      uint64
	validatorCount, transferRate, windowCount int
	eraRounds                                 uint32
	duration                                  time.Duration
	isTraced                                  bool
}

func newLatencyCommand() *cobra.Command {
	var f latencyFlags
	command := &cobra.Command{
		Use: "latency", Short: "Measure transfer latency in a model of a testbed scenario", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.measureLatency(command.OutOrStdout()) },
	}
	flags := command.Flags()
	flags.StringVar(&f.scenario, "scenario", "steady", strings.Join(sim.ListLatencyScenarios(), ", "))
	flags.StringSliceVar(&f.behaviors, "behaviors", nil, "behaviors that replace those of the scenario's attackers")
	flags.Uint64Var(&f.seed, "seed", 1, "seed")
	flags.IntVar(&f.validatorCount, "validators", 60, "number of validators")
	flags.IntVar(&f.transferRate, "rate", 3000, "transfers per second")
	flags.IntVar(&f.windowCount, "windows", 1, "number of equal time windows to report")
	flags.Uint32Var(&f.eraRounds, "era-rounds", uint32(chain.GetDefaultParameters().EraRounds), "rounds per era")
	flags.DurationVar(&f.duration, "duration", 30*time.Second, "measured virtual time")
	flags.BoolVar(&f.isTraced, "trace", false, "also print the logs of all nodes")
	return command
}

func (f *latencyFlags) validateFlags() error {
	for _, behavior := range f.behaviors {
		if !slices.Contains(adversary.ListBehaviors(), behavior) {
			return fmt.Errorf("--behaviors has %q, expected some of %v", behavior, adversary.ListBehaviors())
		}
	}
	switch {
	case !slices.Contains(sim.ListLatencyScenarios(), f.scenario):
		return fmt.Errorf("--scenario is %q, expected one of %v", f.scenario, sim.ListLatencyScenarios())
	case f.transferRate < 1 || f.transferRate > maxTransferRate:
		return fmt.Errorf("--rate is %d, expected 1 to %d", f.transferRate, maxTransferRate)
	case f.duration < time.Second:
		return fmt.Errorf("--duration is %s, expected at least 1s", f.duration)
	case f.windowCount < 1 || f.windowCount > int(f.duration/time.Second):
		return fmt.Errorf("--windows is %d, expected 1 to %d, one per second", f.windowCount, f.duration/time.Second)
	}
	return checkValidatorCount(f.validatorCount)
}

func (f *latencyFlags) measureLatency(destination io.Writer) error {
	if err := f.validateFlags(); err != nil {
		return err
	}
	scenario := sim.NewLatencyScenario(f.scenario, f.seed, f.validatorCount, f.duration)
	if len(f.behaviors) != 0 {
		scenario.ReplaceBehaviors(f.behaviors)
	}
	scenario.Parameters.EraRounds = chain.Round(f.eraRounds)
	if err := scenario.Parameters.Validate(); err != nil {
		return fmt.Errorf("--era-rounds: %w", err)
	}
	output := bufio.NewWriter(destination)
	var options sim.Options
	if f.isTraced {
		options.Trace = output
	}
	result := sim.MeasureLatency(scenario, f.transferRate, f.duration, options)
	if err := getError(result.Result); err != nil {
		return errors.Join(output.Flush(), err)
	}
	return errors.Join(f.writeLatencies(output, result), output.Flush())
}

func (f *latencyFlags) writeLatencies(output io.Writer, result *sim.LatencyResult) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "from\tround, ms\tp50\tp90\tp99\tmax\tblock p50\tearly p50\tearly p99\t")
	length := f.duration / time.Duration(f.windowCount)
	for index := range f.windowCount {
		start := length * time.Duration(index)
		summary := result.SummarizeWindow(start, start+length)
		fmt.Fprintf(table, "%s\t", start.Round(100*time.Millisecond))
		columns := []time.Duration{
			summary.MeanRound, summary.P50, summary.P90, summary.P99, summary.Max, summary.BlockWaitP50, summary.EarlyP50, summary.EarlyP99,
		}
		for _, duration := range columns {
			fmt.Fprintf(table, "%d\t", duration.Milliseconds())
		}
		fmt.Fprintln(table)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	cpuTime := result.CPUTime / time.Duration(f.validatorCount*result.RoundCount)
	_, err := fmt.Fprintf(output,
		"longest gap %s; per validator %.1f timeouts and %s of CPU a round; most demoted: %d honest, %d others\n",
		result.LongestGap.Round(time.Millisecond), float64(result.LeaderTimeoutCount)/float64(f.validatorCount),
		cpuTime.Round(10*time.Microsecond), result.MaxDemotedHonest, result.MaxDemotedHostile)
	if err == nil && result.RequestedShardCount != 0 {
		_, err = fmt.Fprintf(output, "%d shards requested in %d rounds\n", result.RequestedShardCount, result.RoundCount)
	}
	if err == nil && result.SentPartCount != 0 {
		_, err = fmt.Fprintf(output, "parts: %d sent, %d joined, %d fetched; %d whole payloads fetched\n",
			result.SentPartCount, result.JoinedPartCount, result.FetchedPartCount, result.FetchedPayloadCount)
	}
	return err
}
