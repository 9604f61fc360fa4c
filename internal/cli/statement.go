package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
)

// statementLine is one line of a statement: its opening, an entry or its closing.
type statementLine struct {
	Kind    string `json:"kind"`
	Address string `json:"address,omitempty"`
	// Since and Until are the requested ends of the period.
	Since string `json:"since,omitempty"`
	Until string `json:"until,omitempty"`
	*positionedOutput
	Balance uint64 `json:"balance"`
}

func newStatementCommand() *cobra.Command {
	command, current := newNodeCommand("statement ADDRESS --node URL [--since TIME] [--until TIME] [--out FILE]",
		"List an account's transfers of a period between its proved opening and closing balances, from an archive node", 10*time.Minute, "ADDRESS")
	current.addTrustFlags()
	current.addBlockAgeFlag()
	var since, until time.Time
	command.Flags().Var(timeFlag{&since, false}, "since", "the first block time, or the first day in UTC (default: the first block with a time)")
	command.Flags().Var(timeFlag{&until, true}, "until", "the last block time, or the last day in UTC; it must have passed (default: the latest final block)")
	outputPath := command.Flags().String("out", "", "also write a proof file, which the verify command checks offline")
	isCSV := addCSVFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := errors.Join(validatePeriod(since, until), validateProofDestination(command, *outputPath)); err != nil {
			return err
		}
		return current.runWithClient(func(ctx context.Context, connected *client.Client, network *client.Network) error {
			address, err := parseAddressArgument(network, arguments[0])
			if err != nil {
				return err
			}
			statement, proofErr := connected.ProveStatement(ctx, address, since, until)
			if errors.Is(proofErr, client.ErrFutureTime) && until.IsZero() {
				return fmt.Errorf("the period has not begun; give an earlier --since: %w", proofErr)
			} else if errors.Is(proofErr, client.ErrFutureTime) {
				return fmt.Errorf("the period has not ended; omit --until for a statement up to now: %w", proofErr)
			} else if statement == nil {
				return proofErr
			}
			if err := writeBalanceFile(ctx, connected, network, statement, *outputPath); err != nil {
				return err
			}
			return errors.Join(current.printStatement(network, statement, 0, *isCSV), proofErr)
		})
	}
	return command
}

func addCSVFlag(command *cobra.Command) *bool {
	isCSV := command.Flags().Bool("csv", false, "print a statement as CSV with a header row")
	command.MarkFlagsMutuallyExclusive("csv", "json")
	return isCSV
}

func validatePeriod(since, until time.Time) error {
	if !until.IsZero() && since.After(until) {
		return fmt.Errorf("--since %s is after --until %s", formatBlockTime(since), formatBlockTime(until))
	}
	return nil
}

// writeBalanceFile does nothing if path is empty.
func writeBalanceFile(ctx context.Context, connected *client.Client, network *client.Network, balance *client.BalanceProof, path string) error {
	if path == "" {
		return nil
	}
	contents, err := connected.EncodeBalanceFile(ctx, balance)
	if err != nil {
		return err
	}
	if err := checkEncodedFile(client.VerifyBalanceFile, contents, network, 0); err != nil {
		return err
	}
	return writeProofFile(path, contents)
}

// printStatement prints the opening, the entries and the closing, each with the balance after it. threshold is 0 unless the statement is from a file.
func (i *invocation) printStatement(network *client.Network, statement *client.BalanceProof, threshold client.Percent, isCSV bool) error {
	address := network.FormatAddress(statement.Address)
	buildLine := func(kind string, account *client.Account) statementLine {
		block := &positionedOutput{Height: account.Height, blockFields: blockFields{Time: formatBlockTime(account.Time)}, ThresholdPercent: threshold}
		return statementLine{kind, address, formatBlockTime(statement.Since), formatBlockTime(statement.At), block, account.Balance}
	}
	printLine := func(line statementLine) error { return i.printOutput(line, "%s\n", line) }
	// The writer keeps its first error.
	writer := csv.NewWriter(i.command.OutOrStdout())
	if isCSV {
		_ = writer.Write(append(slices.Clone(historyColumns), "balance"))
		printLine = func(line statementLine) error { return writer.Write(line.buildCSVRow(address)) }
	}
	err := printLine(buildLine("opening", statement.Opening))
	for index := 0; index < len(statement.Entries) && err == nil; index++ {
		err = printLine(statementLine{Kind: "entry", positionedOutput: buildHistoryOutput(network, &statement.Entries[index]), Balance: statement.Balances[index]})
	}
	if err == nil {
		err = printLine(buildLine("closing", &statement.Account))
	}
	writer.Flush()
	return errors.Join(err, writer.Error())
}

// getCutoff returns the requested time of an opening or a closing, or else that of its block.
func (l statementLine) getCutoff() string {
	return cmp.Or(map[string]string{"opening": l.Since, "closing": l.Until}[l.Kind], l.Time)
}

func (l statementLine) String() string {
	if l.Kind == "entry" {
		return fmt.Sprintf("%s; balance %d", l.positionedOutput, l.Balance)
	}
	text := fmt.Sprintf("%s balance of %s: %d at height %d", l.Kind, l.Address, l.Balance, l.Height)
	if cutoff := l.getCutoff(); cutoff != "" {
		text += ", " + cutoff
	}
	if l.ThresholdPercent != 0 {
		text += fmt.Sprintf(", with a valid proof at %d%%", l.ThresholdPercent)
	}
	return text
}

func (l statementLine) buildCSVRow(account string) []string {
	row := []string{l.getCutoff(), fmt.Sprint(l.Height), "", "", l.Kind + "_balance", "", "", "", "", ""}
	if l.Kind == "entry" {
		row = buildCSVRow(l.positionedOutput, account)
	}
	return append(row, fmt.Sprint(l.Balance))
}
