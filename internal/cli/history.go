package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
)

type positionedOutput struct {
	Height client.Height `json:"height"`
	Index  uint32        `json:"index"`
	entryOutput
	ThresholdPercent client.Percent `json:"threshold_percent,omitempty"`
}

func newHistoryCommand() *cobra.Command {
	command, current := newNodeCommand("history ADDRESS --node URL", "List an account's transfers from an archive node, oldest first", defaultQueryTimeout, "ADDRESS")
	current.addTrustFlags()
	var request client.HistoryRequest
	command.Flags().Var(decimalFlag{(*uint64)(&request.From.Height)}, "from", "the first height (default 1)")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := parseHex(&request.Address, arguments[0], "ADDRESS"); err != nil {
			return err
		}
		return current.runWithClient(func(_ context.Context, connected *client.Client, _ *client.Network) error {
			for next := &request.From; next != nil; {
				request.From = *next
				ctx, cancel := current.createTimeoutContext()
				page, err := connected.ListAccountTransfers(ctx, request)
				cancel()
				if err != nil {
					return err
				}
				for _, entry := range page.Entries {
					output := positionedOutput{Height: entry.Height, Index: entry.Index, entryOutput: buildEntryOutput(entry.Entry)}
					if err := current.printOutput(output, "height %d, index %d: %s\n", entry.Height, entry.Index, output.entryOutput); err != nil {
						return err
					}
				}
				next = page.Next
			}
			return nil
		})
	}
	return command
}
