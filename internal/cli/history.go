package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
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
	request := client.HistoryRequest{Limit: api.MaxHistoryLimit}
	var to uint64
	command.Flags().Var(decimalFlag{(*uint64)(&request.From.Height)}, "from", "the first height (default 1)")
	command.Flags().Var(decimalFlag{&to}, "to", "the last height (default: the latest final block)")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := parseHex(&request.Address, arguments[0], "ADDRESS"); err != nil {
			return err
		}
		return current.runWithClient(func(_ context.Context, connected *client.Client, _ *client.Network) error {
			return current.printHistory(connected, request, client.Height(cmp.Or(to, math.MaxUint64)))
		})
	}
	return command
}

// printHistory requests each page while it prints the one before.
func (i *invocation) printHistory(connected *client.Client, request client.HistoryRequest, to client.Height) error {
	var printing errgroup.Group
	for next := &request.From; next != nil && next.Height <= to; {
		request.From = *next
		ctx, cancel := i.createTimeoutContext()
		page, err := connected.ListAccountTransfers(ctx, request)
		cancel()
		if err != nil {
			err = fmt.Errorf("history from height %d: %w", max(next.Height, 1), err)
		}
		if err := cmp.Or(printing.Wait(), err); err != nil {
			return err
		}
		printing.Go(func() error { return i.printHistoryEntries(page.Entries, to) })
		next = page.Next
	}
	return printing.Wait()
}

func (i *invocation) printHistoryEntries(entries []client.HistoryEntry, to client.Height) error {
	for _, entry := range entries {
		if entry.Height > to {
			break
		}
		output := positionedOutput{Height: entry.Height, Index: entry.Index, entryOutput: buildEntryOutput(entry.Entry)}
		err := i.printOutput(output, "height %d, index %d: %s\n", entry.Height, entry.Index, output.entryOutput)
		if err != nil {
			return err
		}
	}
	return nil
}
