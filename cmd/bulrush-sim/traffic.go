package main

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/sim"
)

func newTrafficCommand() *cobra.Command {
	var validatorCount, entryRate int
	var mode string
	var duration time.Duration
	command := &cobra.Command{Use: "traffic", Short: "Count the messages and bytes of a fault-free network", Args: cobra.NoArgs}
	command.Flags().IntVar(&validatorCount, "validators", 300, "number of validators")
	command.Flags().StringVar(&mode, "mode", string(consensus.ModePipelined), "round mode: pipelined or full")
	command.Flags().IntVar(&entryRate, "rate", 100, "client entries per second, of about 10 bytes each")
	command.Flags().DurationVar(&duration, "duration", 3*time.Second, "virtual time")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := checkValidatorCount(validatorCount); err != nil {
			return err
		}
		if entryRate < 1 || entryRate > 100_000 {
			return fmt.Errorf("--rate is %d, expected 1 to 100000", entryRate)
		}
		scenario := sim.NewScenario(0, validatorCount, consensus.Mode(mode))
		scenario.Parameters, scenario.SubmitInterval = chain.GetDefaultParameters(), time.Second/time.Duration(entryRate)
		scenario.MinDuration, scenario.StopsAtHeal = duration, true
		if err := scenario.Timing.Validate(); err != nil {
			return err
		}
		result := sim.Run(scenario, sim.Options{})
		return errors.Join(getError(result), writeTraffic(command.OutOrStdout(), result))
	}
	return command
}

// writeTraffic prints the mean traffic that one validator sends in one round, without the start-up queries.
func writeTraffic(output io.Writer, result *sim.Result) error {
	if result.RoundCount == 0 {
		return fmt.Errorf("no round finished in %s; raise --duration", result.Duration)
	}
	fmt.Fprintf(output, "%d validators, %d rounds, height %d, %d leader timeouts, %d fetched units\n",
		len(result.Nodes), result.RoundCount, result.Height, result.LeaderTimeoutCount, result.FetchedUnitCount)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "sent per validator and round\tmessages\tbytes")
	writeRow := func(name string, traffic sim.Traffic) {
		divisor := float64(len(result.Nodes) * result.RoundCount)
		fmt.Fprintf(table, "%s\t%.2f\t%.0f\n", name, float64(traffic.MessageCount)/divisor, float64(traffic.ByteCount)/divisor)
	}
	var total sim.Traffic
	for index, traffic := range result.Traffic {
		if kind := wire.Kind(index); traffic.MessageCount > 0 && kind != wire.KindStartupQuery && kind != wire.KindStartupAnswer {
			writeRow(sim.GetKindName(kind), traffic)
			total = sim.Traffic{MessageCount: total.MessageCount + traffic.MessageCount, ByteCount: total.ByteCount + traffic.ByteCount}
		}
	}
	writeRow("total", total)
	return table.Flush()
}
