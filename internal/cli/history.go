package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/types"
)

var historyColumns = []string{"time", "height", "index", "id", "outcome", "sender", "recipient", "amount", "fee", "reference"}

// historyQuery holds the flags of the history command.
type historyQuery struct {
	*invocation
	selected     client.HistoryRange
	since, until time.Time
	reference    string
	isCSV        bool
}

func newHistoryCommand() *cobra.Command {
	command, current := newNodeCommand("history ADDRESS --node URL", "List an account's transfers from an archive node, with a proof that none is missing", defaultRangeTimeout, "ADDRESS")
	current.addTrustFlags()
	current.addBlockAgeFlag()
	query, flags := &historyQuery{invocation: current}, command.Flags()
	flags.Var(decimalFlag{(*uint64)(&query.selected.From)}, "from", "the first height (default 1)")
	flags.Var(decimalFlag{(*uint64)(&query.selected.To)}, "to", "the last height, which an archive must reach within --timeout (default: the latest final block)")
	flags.Var(timeFlag{&query.since, false}, "since", "the first block time, or the first day in UTC")
	flags.Var(timeFlag{&query.until, true}, "until", "the last block time, or the last day in UTC")
	flags.StringVar(&query.reference, "reference", "", "list only the transfers with exactly this reference")
	flags.BoolVar(&query.selected.NewestFirst, "newest-first", false, "list the entries in reverse order")
	flags.BoolVar(&query.isCSV, "csv", false, "print CSV with a header row")
	flags.Bool("skip-blocks", false, "")
	flags.Lookup("skip-blocks").Hidden = true
	command.MarkFlagsMutuallyExclusive("csv", "json")
	sealPath := current.addSealFlag("since")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if flags.Changed("skip-blocks") {
			command.PrintErrln("warning: --skip-blocks has no effect; only blocks from before rules version 2 are read, and --from or --since omits them")
		}
		if err := query.validateFlags(); err != nil {
			return err
		}
		if flags.Changed("seal") {
			return query.printSealedHistory(*sealPath, arguments[0])
		}
		return current.runWithClient(func(ctx context.Context, connected *client.Client, network *client.Network) (err error) {
			if query.selected.Address, err = parseAddressArgument(network, arguments[0]); err != nil {
				return err
			}
			return query.printHistory(ctx, connected, network)
		})
	}
	return command
}

func (q *historyQuery) validateFlags() error {
	if _, err := types.NewReference(q.reference); err != nil {
		return fmt.Errorf("--reference: %w", err)
	}
	if q.selected.To != 0 && q.selected.From > q.selected.To {
		return fmt.Errorf("--from %d is above --to %d", q.selected.From, q.selected.To)
	}
	return validatePeriod(q.since, q.until)
}

// narrowRange limits the heights to --since and --until. An --until in the future limits none, so isSelected checks each entry too.
func (q *historyQuery) narrowRange(ctx context.Context, connected *client.Client) (isEmpty bool, _ error) {
	if !q.since.IsZero() {
		height, err := connected.FindLastHeight(ctx, q.since.Add(-time.Nanosecond))
		if errors.Is(err, client.ErrFutureTime) {
			return true, nil
		} else if err != nil {
			return false, fmt.Errorf("--since: %w", err)
		}
		q.selected.From = max(q.selected.From, height+1)
	}
	if q.until.IsZero() {
		return false, nil
	}
	height, err := connected.FindLastHeight(ctx, q.until)
	if errors.Is(err, client.ErrFutureTime) {
		return false, nil
	}
	if err != nil {
		return false, fmt.Errorf("--until: %w", err)
	}
	if q.selected.To == 0 || height < q.selected.To {
		q.selected.To = height
	}
	return height == 0, nil
}

func (q *historyQuery) isSelected(entry *client.HistoryEntry) bool {
	if !q.until.IsZero() && entry.Time.After(q.until) {
		return false
	}
	return !q.command.Flags().Changed("reference") || (entry.Transfer != nil && entry.Transfer.Reference.String() == q.reference)
}

func (q *historyQuery) printHistory(ctx context.Context, connected *client.Client, network *client.Network) error {
	isEmpty, err := q.narrowRange(ctx, connected)
	if err != nil {
		return err
	} else if isEmpty {
		return q.printEntries(network, iterateElements[client.HistoryEntry](nil))
	}
	q.selected.Timeout = q.timeout
	return q.printEntries(network, connected.StreamHistory(q.command.Context(), q.selected))
}

func (q *historyQuery) printEntries(network *client.Network, entries iter.Seq2[client.HistoryEntry, error]) (err error) {
	printEntry := func(output *positionedOutput) error { return q.printOutput(output, "%s\n", output) }
	if q.isCSV {
		// The writer keeps its first error.
		writer := csv.NewWriter(q.command.OutOrStdout())
		_ = writer.Write(historyColumns)
		printEntry = func(output *positionedOutput) error {
			return writer.Write(buildCSVRow(output, network.FormatAddress(q.selected.Address)))
		}
		defer func() {
			writer.Flush()
			err = errors.Join(err, writer.Error())
		}()
	}
	for entry, err := range entries {
		if err == nil && q.isSelected(&entry) {
			err = printEntry(buildHistoryOutput(network, &entry))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func buildHistoryOutput(network *client.Network, entry *client.HistoryEntry) *positionedOutput {
	return &positionedOutput{
		Height: entry.Height, Index: entry.Index, blockFields: blockFields{formatBlockTime(entry.Time), entry.Fee},
		entryOutput: buildEntryOutput(network, entry.Entry), CollectedFees: entry.CollectedFees,
	}
}

// buildCSVRow lists the fees of a block as a payment to account without an id or a sender.
func buildCSVRow(output *positionedOutput, account string) []string {
	id, outcome, payment := "", "collected_fees", &transferOutput{Recipient: account, Amount: output.CollectedFees}
	if output.transferOutput != nil {
		id, outcome, payment = output.ID.String(), output.Outcome.String(), output.transferOutput
	}
	return []string{
		output.Time, fmt.Sprint(output.Height), fmt.Sprint(output.Index), id, outcome,
		payment.Sender, payment.Recipient, fmt.Sprint(payment.Amount), fmt.Sprint(output.Fee), fileio.EscapeCell(payment.Reference),
	}
}
