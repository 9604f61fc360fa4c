package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/cli/bulkpay"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

const (
	journalSuffix    = ".journal"
	progressBarWidth = 40
	// payGCPercent keeps a large file near its live size. The rows have no pointers, so a collection does not scan them.
	payGCPercent = 40
)

// bulkPayment is one run of the pay command.
type bulkPayment struct {
	*invocation
	csvPath, resultsPath, stateDirectory, sealPath string
	isRepeated, isAsWritten                        bool
}

// payOutput describes all runs so far. Amount and Fee are the totals that the sender has paid.
type payOutput struct {
	RowCount      int    `json:"rows"`
	AppliedCount  int    `json:"applied"`
	RejectedCount int    `json:"rejected"`
	UnknownCount  int    `json:"unknown"`
	Amount        uint64 `json:"amount"`
	Fee           uint64 `json:"fee"`
}

func newPayCommand() *cobra.Command {
	command, current := newNodeCommand("pay --node URL --key FILE --csv FILE --out RESULTS.csv", "Pay each row of a CSV file exactly once", 2*defaultTransferTimeout)
	command.Long = command.Short + ".\nAll rows and the funds are checked first. After any interruption, repeat the command with the same --out:\n" +
		"the file RESULTS.csv" + journalSuffix + " holds the signed transfers. A record in --state-dir makes the command refuse\n" +
		"another --out for unfinished payments, an outdated copy of that file, and a second payment of one CSV file without --repeat.\n" +
		"If the chain was exported, repeat the command at its successor with --seal, which pays only the unpaid rows.\n" +
		"A rerun without --threshold uses at least that of the last signed transfer.\n" +
		"The exit status is 0 if every row moved funds, 3 if all are final but some have another outcome, and otherwise 1."
	current.addThresholdFlag()
	current.addTrustFlags()
	current.addKeyFlag()
	current.addBlockAgeFlag()
	started := &bulkPayment{invocation: current}
	command.Flags().StringVar(&started.csvPath, "csv", "", "the payments, with the columns address, amount and reference (required)")
	command.Flags().StringVar(&started.resultsPath, "out", "", "the CSV file for the result of each row; it identifies these payments in a rerun (required)")
	command.Flags().StringVar(&started.stateDirectory, "state-dir", "", "the directory that records which payments have begun (default: bulrush in the user's configuration directory)")
	command.Flags().StringVar(&started.sealPath, "seal", "", "the .seal file of an export: continue payments of the exported chain on its successor")
	command.Flags().BoolVar(&started.isRepeated, "repeat", false, "pay a file again that an earlier --out has paid completely")
	command.Flags().BoolVar(&started.isAsWritten, "as-written", false, "pay rows that look damaged, escaped or already paid, exactly as they are written")
	command.RunE = func(*cobra.Command, []string) error {
		if current.trust.keyPath == "" || started.csvPath == "" || started.resultsPath == "" {
			return errors.New("--key, --csv and --out are required")
		}
		if started.stateDirectory == "" {
			configDirectory, err := os.UserConfigDir()
			if err != nil {
				return fmt.Errorf("pass --state-dir, since %w", err)
			}
			started.stateDirectory = filepath.Join(configDirectory, "bulrush")
		}
		key, err := client.LoadKey(current.trust.keyPath)
		if err != nil {
			return err
		}
		signal.Ignore(syscall.SIGPIPE) // A closed pipe must not interrupt the payments.
		return current.runWithClient(func(ctx context.Context, connected *client.Client, network *client.Network) error {
			updateParameters(ctx, connected, network)
			return started.payFile(connected, network, key)
		})
	}
	return command
}

func (p *bulkPayment) payFile(connected *client.Client, network *client.Network, key *client.Key) error {
	defer debug.SetGCPercent(debug.SetGCPercent(payGCPercent))
	file, err := os.Open(p.csvPath)
	if err != nil {
		return fmt.Errorf("--csv: %w", err)
	}
	defer file.Close()
	rows, rowsErr := bulkpay.ReadRows(file, network)
	hasForeignRows := errors.Is(rowsErr, bulkpay.ErrForeignRows)
	if rowsErr != nil && !hasForeignRows && !errors.Is(rowsErr, bulkpay.ErrAmbiguousRows) {
		return rowsErr
	}
	if err := p.resolveResultsPath(); err != nil {
		return fmt.Errorf("--out: %w", err)
	}
	predecessor, err := p.loadPredecessor()
	if err != nil {
		return err
	}
	trusting, err := p.newTrustingClient(network)
	if err != nil {
		return err
	}
	defer trusting.Close()
	bar := newProgressBar(p.command.ErrOrStderr(), len(rows))
	job, err := bulkpay.OpenJob(bulkpay.Config{
		Client: connected, TrustingClient: trusting, Network: network, Key: key, Rows: rows, JournalPath: p.resultsPath + journalSuffix,
		CSVPath: p.csvPath, StateDirectory: p.stateDirectory, IsRepeated: p.isRepeated, Predecessor: predecessor,
		Threshold: p.getThreshold(), ReplacesThreshold: p.command.Flags().Changed("threshold"), Timeout: p.timeout, ReportProgress: bar.drawProgress,
	})
	if err != nil {
		return err
	}
	defer job.Close()
	if info, err := os.Stat(p.resultsPath); err == nil && info.Size() > 0 && !job.HasStarted() {
		return fmt.Errorf("--out: %s exists, but %s has no transfers; if it holds the results of these payments, restore that journal, and otherwise use a new path",
			p.resultsPath, job.JournalPath)
	}
	// Payments that have begun must end with the same rows, whose prefix can be that of any ancestor of this chain.
	if hasForeignRows && !job.HasStarted() {
		return rowsErr
	}
	if rowsErr != nil && !p.isAsWritten && !job.HasStarted() {
		return fmt.Errorf("%w\nnothing was sent; correct the file, or pass --as-written if it is right", rowsErr)
	}
	var totalAmount uint64
	for index := range rows {
		totalAmount += rows[index].Amount
	}
	p.command.PrintErrf("%s with a total of %d, plus a fee of %d each\n", formatCount(len(rows), "row"), totalAmount, network.Parameters.TransferFee)

	ctx, stop := signal.NotifyContext(p.command.Context(), os.Interrupt, syscall.SIGTERM)
	err = job.PayRows(ctx)
	stop()
	bar.endLine()
	if !job.HasStarted() {
		return fmt.Errorf("%w\nnothing was sent", err)
	}
	return p.reportResults(job, err)
}

// loadPredecessor returns nil without --seal.
func (p *bulkPayment) loadPredecessor() (*bulkpay.Predecessor, error) {
	if p.sealPath == "" {
		return nil, nil
	}
	seal, err := p.loadLastSeal(p.sealPath)
	if err != nil {
		return nil, err
	}
	return &bulkpay.Predecessor{ChainID: seal.ChainID, ResolveTransfer: func(signed client.Transfer) client.Result { return resolveTransferWithSeal(seal, signed) }}, nil
}

// resolveResultsPath follows symbolic links, so that every name of the results file has the same journal.
func (p *bulkPayment) resolveResultsPath() error {
	info, err := os.Stat(p.resultsPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if _, err := os.Readlink(p.resultsPath); err == nil {
			return fmt.Errorf("%s is a symbolic link to an absent file; pass the path of its target", p.resultsPath)
		}
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a regular file", p.resultsPath)
	}
	p.resultsPath, err = filepath.EvalSymlinks(p.resultsPath)
	return err
}

// reportResults writes the results file and the summary. paymentErr is the result of PayRows.
func (p *bulkPayment) reportResults(job *bulkpay.Job, paymentErr error) error {
	output := summarizeResults(job)
	writeErr := fileio.WriteAtomically(p.resultsPath, func(destination io.Writer) error { return writeResults(destination, job) })
	if err := p.printOutput(output, "%d of %s applied, %d rejected, %d unknown; paid %d and fees of %d\n",
		output.AppliedCount, formatCount(output.RowCount, "row"), output.RejectedCount, output.UnknownCount, output.Amount, output.Fee); err != nil {
		p.command.PrintErrf("warning: %v\n", err)
	}
	if paymentErr == nil && writeErr == nil {
		writeErr = job.MarkFinished()
	}
	if err := errors.Join(paymentErr, writeErr); err != nil {
		return fmt.Errorf("%w\nrepeat the command with the same --out to continue; it pays no row twice", err)
	}
	if output.RejectedCount > 0 {
		return fmt.Errorf("%s: %w; see the column outcome of %s, and pay those from a new file", formatCount(output.RejectedCount, "row"), errRejected, p.resultsPath)
	}
	return nil
}

func summarizeResults(job *bulkpay.Job) payOutput {
	output := payOutput{RowCount: len(job.Rows)}
	for index := range job.Rows {
		result := job.GetResult(index)
		output.Fee += result.Fee
		switch {
		case result.Status != client.StatusFinal:
			output.UnknownCount++
		case result.Outcome != client.Applied:
			output.RejectedCount++
		default:
			output.AppliedCount++
			output.Amount += result.Transfer.Amount
		}
	}
	return output
}

func writeResults(destination io.Writer, job *bulkpay.Job) error {
	// The writer keeps its first error.
	writer := csv.NewWriter(destination)
	_ = writer.Write([]string{"address", "amount", "reference", "status", "outcome", "reason", "id", "height", "time", "fee", "line"})
	for index := range job.Rows {
		row, result := &job.Rows[index], buildResultOutput(job.GetResult(index))
		_ = writer.Write([]string{
			job.Network.FormatAddress(row.Recipient), strconv.FormatUint(row.Amount, 10), fileio.EscapeCell(row.Reference.String()),
			string(result.Status), result.Outcome, fileio.EscapeCell(string(result.Reason)), result.ID, fmt.Sprint(result.Height), result.Time, fmt.Sprint(result.Fee), strconv.Itoa(row.Line),
		})
	}
	writer.Flush()
	return writer.Error()
}

// progressBar redraws one line of a terminal.
type progressBar struct {
	terminal io.Writer
	rowCount int
	start    time.Time
	isDrawn  bool
}

// newProgressBar returns a bar that draws nothing unless destination is a terminal.
func newProgressBar(destination io.Writer, rowCount int) *progressBar {
	bar := &progressBar{terminal: io.Discard, rowCount: rowCount, start: time.Now()}
	if file, isFile := destination.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode()&fs.ModeCharDevice != 0 {
			bar.terminal = file
		}
	}
	return bar
}

func (b *progressBar) drawProgress(finalCount int) {
	b.isDrawn = true
	fmt.Fprintf(b.terminal, "\r[%-*s] %d of %d final, %.1f s", progressBarWidth,
		strings.Repeat("#", finalCount*progressBarWidth/b.rowCount), finalCount, b.rowCount, time.Since(b.start).Seconds())
}

func (b *progressBar) endLine() {
	if b.isDrawn {
		fmt.Fprintln(b.terminal)
	}
}
