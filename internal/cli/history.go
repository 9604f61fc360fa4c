package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// maxComparedBlockCount is the longest range that history reads despite --skip-blocks. The proof of an account reads as many.
const maxComparedBlockCount = 1536

type positionedOutput struct {
	Height client.Height `json:"height"`
	Index  uint32        `json:"index"`
	entryOutput
	ThresholdPercent client.Percent `json:"threshold_percent,omitempty"`
}

func newHistoryCommand() *cobra.Command {
	command, current := newNodeCommand("history ADDRESS --node URL", "List an account's transfers from an archive node, oldest first", defaultRangeTimeout, "ADDRESS")
	current.addTrustFlags()
	request := client.HistoryRequest{Limit: api.MaxHistoryLimit}
	var to uint64
	var skipsBlocks bool
	command.Flags().BoolVar(&skipsBlocks, "skip-blocks", false,
		fmt.Sprintf("do not compare a range of over %d blocks with its blocks; an archive can then omit entries", maxComparedBlockCount))
	command.Flags().Var(decimalFlag{(*uint64)(&request.From.Height)}, "from", "the first height (default 1)")
	command.Flags().Var(decimalFlag{&to}, "to", "the last height, which an archive must reach within --timeout (default: the latest final block)")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := parseHex(&request.Address, arguments[0], "ADDRESS"); err != nil {
			return err
		}
		if to != 0 && uint64(request.From.Height) > to {
			return fmt.Errorf("--from %d is above --to %d", request.From.Height, to)
		}
		return current.runWithClient(func(ctx context.Context, connected *client.Client, _ *client.Network) error {
			lastHeight, endErr := client.Height(to), error(nil)
			if to == 0 {
				lastHeight, endErr = current.findLastHeight(ctx, connected)
			}
			totals := client.NewHistoryTotals(request.Address)
			entryCount, err := current.printHistory(connected, request, lastHeight, totals)
			firstHeight := max(request.From.Height, 1)
			if err = errors.Join(err, endErr); err != nil || lastHeight < firstHeight || !current.trust.isPinned() {
				return err
			}
			if !command.Flags().Changed("timeout") {
				current.timeout = stateProofTimeout
			}
			checkContext, cancel := current.createTimeoutContext()
			defer cancel()
			isShortRange := lastHeight-firstHeight < maxComparedBlockCount
			if !isShortRange && !skipsBlocks {
				command.PrintErrf("reading %d blocks to verify that no entry is missing; --skip-blocks omits this check\n", lastHeight-firstHeight+1)
			}
			switch {
			case isShortRange || !skipsBlocks:
				err = connected.VerifyEntryCount(command.Context(), request.Address, firstHeight, lastHeight, entryCount, current.timeout)
			case to == 0 && firstHeight == 1:
				err = connected.VerifyHistoryTotals(checkContext, totals, lastHeight)
			default:
				command.PrintErrf("warning: each entry is proved, but not that none is missing, because the range has over %d blocks\n", maxComparedBlockCount)
			}
			if err != nil {
				return fmt.Errorf("verify that the history is complete up to height %d: %w", lastHeight, err)
			}
			return nil
		})
	}
	return command
}

// printHistory succeeds only if the pages cover every height up to to. It requests each page while it prints the one before.
func (i *invocation) printHistory(connected *client.Client, request client.HistoryRequest, to client.Height, totals *client.HistoryTotals) (entryCount int, _ error) {
	var printing errgroup.Group
	var lagStartTime time.Time
	request.ToHeight = to
	for request.From.Height <= to {
		entries, err := i.readNextEntries(connected, &request, to, totals, &lagStartTime)
		if err != nil {
			err = fmt.Errorf("history from height %d to %d: %w", max(request.From.Height, 1), to, err)
		}
		if err := cmp.Or(printing.Wait(), err); err != nil {
			return 0, err
		}
		entryCount += len(entries)
		printing.Go(func() error { return i.printHistoryEntries(entries, to) })
	}
	return entryCount, printing.Wait()
}

// readNextEntries advances request.From until a page has entries or a Next at a later height, or it has passed to, within one --timeout.
// An empty last page does not end the call, or a growing chain would extend the wait for to indefinitely.
// For the same reason, it fails at a last page that ends before to more than --timeout after the first, whose time is lagStartTime.
func (i *invocation) readNextEntries(
	connected *client.Client, request *client.HistoryRequest, to client.Height, totals *client.HistoryTotals, lagStartTime *time.Time,
) ([]client.HistoryEntry, error) {
	const pollInterval = 100 * time.Millisecond
	ctx, cancel := i.createTimeoutContext()
	defer cancel()
	var lagErr error
	for {
		page, err := connected.ListAccountTransfers(ctx, *request)
		if err != nil {
			return nil, errors.Join(lagErr, err)
		}
		totals.AddEntries(page.Entries)
		hasLaterPage := page.Next != nil && page.Next.Height > request.From.Height
		if page.Next != nil {
			request.From = *page.Next
		} else if page.FinalHeight >= request.From.Height {
			request.From = client.Position{Height: page.FinalHeight + 1}
		}
		lagErr = fmt.Errorf("an archive has no block above height %d", page.FinalHeight)
		if page.FinalHeight == 0 {
			lagErr = errors.New("an archive reports no final height; it may need an upgrade")
		}
		if page.Next == nil && request.From.Height <= to {
			if *lagStartTime = cmp.Or(*lagStartTime, time.Now()); time.Since(*lagStartTime) > i.timeout {
				return nil, fmt.Errorf("--timeout of %s expired: %w", i.timeout, lagErr)
			}
		}
		if len(page.Entries) > 0 || hasLaterPage || request.From.Height > to {
			return page.Entries, nil
		}
		if page.Next == nil {
			time.Sleep(pollInterval)
		}
	}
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
