package main

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/internal/testing/sim"
)

func newTrafficCommand() *cobra.Command {
	var validatorCount, roundCount int
	command := &cobra.Command{Use: "traffic", Short: "Count the messages and bytes of a fault-free network", Args: cobra.NoArgs}
	command.Flags().IntVar(&validatorCount, "validators", 300, "number of validators")
	command.Flags().IntVar(&roundCount, "rounds", 10, "number of measured rounds")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := checkValidatorCount(validatorCount); err != nil {
			return err
		}
		if roundCount < 1 || roundCount > sim.MaxMeasuredRounds {
			return fmt.Errorf("--rounds is %d, expected 1 to %d", roundCount, sim.MaxMeasuredRounds)
		}
		result := sim.MeasureTraffic(validatorCount, roundCount)
		if err := getError(result); err != nil {
			return err
		}
		return writeTraffic(command.OutOrStdout(), result, roundCount)
	}
	return command
}

// writeTraffic prints the mean traffic that one validator sends in one of roundCount rounds.
func writeTraffic(output io.Writer, result *sim.Result, roundCount int) error {
	fmt.Fprintf(output, "%d validators, %d rounds, %d leader timeouts, %d fetched units\n",
		len(result.Nodes), roundCount, result.LeaderTimeoutCount, result.FetchedUnitCount)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "sent per validator and round\tmessages\tbytes")
	writeRow := func(name string, traffic sim.Traffic) {
		divisor := float64(len(result.Nodes) * roundCount)
		fmt.Fprintf(table, "%s\t%.2f\t%.0f\n", name, float64(traffic.MessageCount)/divisor, float64(traffic.ByteCount)/divisor)
	}
	var total sim.Traffic
	for kind, traffic := range result.Traffic {
		if traffic.MessageCount > 0 {
			writeRow(sim.GetKindName(byte(kind)), traffic)
			total = sim.Traffic{MessageCount: total.MessageCount + traffic.MessageCount, ByteCount: total.ByteCount + traffic.ByteCount}
		}
	}
	writeRow("total", total)
	return table.Flush()
}
