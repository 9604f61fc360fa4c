package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

const proofStatusHelp = ".\nThe exit status is 0 for a transfer that moved funds and for a balance or a statement, " +
	"3 for a transfer that is final with another outcome or has expired, and otherwise 1."

// provedExpiryError is errExpired with the exit status of errRejected, so that a script can tell it from an invalid proof.
type provedExpiryError struct{ error }

func (provedExpiryError) Unwrap() error { return errRejected }

type proofOutput struct {
	Status client.Status `json:"status"`
	positionedOutput
}

func (i *invocation) printProof(network *client.Network, verified *client.Proof, threshold client.Percent) error {
	output := proofOutput{client.StatusFinal, positionedOutput{
		Height: verified.Height, Index: verified.Index, blockFields: blockFields{formatBlockTime(verified.Time), verified.Fee},
		entryOutput: buildEntryOutput(network, verified.Entry), ThresholdPercent: threshold,
	}}
	err := i.printOutput(output, "valid proof: final at %d%% at height %d, index %d%s\n%s\n",
		threshold, verified.Height, verified.Index, output.formatSuffix(), output.entryOutput)
	return errors.Join(err, checkApplied(verified.Outcome))
}

func (i *invocation) printExpiry(network *client.Network, verified *client.ExpiryProof, threshold client.Percent) error {
	output := proofOutput{client.StatusExpired, positionedOutput{
		Height: verified.Height, blockFields: blockFields{Time: formatBlockTime(verified.Time)}, ThresholdPercent: threshold,
		entryOutput: buildEntryOutput(network, client.Entry{ID: verified.Transfer.ComputeID(network.ChainID), Transfer: &verified.Transfer}),
	}}
	err := i.printOutput(output, "valid proof: expired at %d%% at height %d, %s\n%s was never ordered: %s\n",
		threshold, verified.Height, output.Time, output.ID, output.formatPayment())
	return cmp.Or[error](err, provedExpiryError{errExpired})
}

// validateProofDestination returns an error if path, the value of --out, exists and is neither an empty file nor a proof file.
func validateProofDestination(command *cobra.Command, path string) error {
	if path == "" && command.Flags().Changed("out") {
		return errors.New("--out is empty, expected a path")
	}
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("--out: %w", err)
	}
	if info.Mode().IsRegular() {
		if contents, err := fileio.ReadText(path, proof.MaxFileSize); err == nil && (len(contents) == 0 || proof.IsFile(contents)) {
			return nil
		}
	}
	return fmt.Errorf("--out: %s exists and is not a proof file, so it is not replaced", path)
}

// checkEncodedFile fails if the verify command would refuse contents. A file has limits that a result in memory does not have.
func checkEncodedFile[T any](
	verify func([]byte, *client.Network, client.Percent) (T, client.Percent, error), contents []byte, network *client.Network, threshold client.Percent,
) error {
	// The client has just confirmed an expired anchor at its nodes.
	confirmed := *network
	confirmed.Anchor.ConfirmedAt = time.Now()
	if _, _, err := verify(contents, &confirmed, threshold); err != nil {
		return fmt.Errorf("the proof is not written, since `bulrush verify` would refuse it: %w", err)
	}
	return nil
}

func writeProofFile(path string, contents []byte) error {
	return fileio.WriteAtomically(path, func(writer io.Writer) error {
		_, err := writer.Write(contents)
		return err
	})
}

// proofQuery holds the flags of the proof command.
type proofQuery struct {
	*invocation
	outputPath, paymentPath string
	prefersSummit           bool
}

func newProofCommand() *cobra.Command {
	command, current := newNodeCommand("proof ID|--payment-file FILE --node URL [--out FILE]",
		"Fetch a proof of a final or expired transfer that `bulrush verify` checks offline", client.DefaultTimeout, "ID")
	command.Long = command.Short + proofStatusHelp
	current.addThresholdFlag()
	current.addTrustFlags()
	query, flags, validateID := &proofQuery{invocation: current}, command.Flags(), command.Args
	flags.StringVar(&query.outputPath, "out", "", "the proof file to write (default: standard output)")
	flags.StringVar(&query.paymentPath, "payment-file", "", "prove the transfer in this file instead of ID; only this can prove an expiry")
	flags.BoolVar(&query.prefersSummit, "summit", false, "prefer a summit proof, which only the latest blocks have")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if query.paymentPath == "" {
			return validateID(command, arguments)
		}
		if len(arguments) != 0 {
			return errors.New("proof takes either ID or --payment-file")
		}
		return nil
	}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := validateProofDestination(command, query.outputPath); err != nil {
			return err
		}
		if query.paymentPath != "" {
			return current.runWithClient(query.proveStoredPayment)
		}
		var id client.Hash
		if err := parseHex(&id, arguments[0], "ID"); err != nil {
			return err
		}
		return current.runWithClient(func(ctx context.Context, connected *client.Client, network *client.Network) error {
			return query.proveFinal(ctx, connected, network, id)
		})
	}
	return command
}

func (q *proofQuery) proveFinal(ctx context.Context, connected *client.Client, network *client.Network, id client.Hash) error {
	getProof := connected.GetProof
	if q.prefersSummit {
		getProof = connected.GetSummitProof
	}
	verified, threshold, err := getProof(ctx, id, q.getThreshold())
	if err != nil {
		return err
	}
	contents, err := verified.EncodeFile(network.ChainID)
	if err == nil {
		err = checkEncodedFile(client.VerifyProofFile, contents, network, q.getThreshold())
	}
	if err := q.writeProof(contents, err); err != nil || q.outputPath == "" {
		return cmp.Or(err, checkApplied(verified.Outcome))
	}
	return q.printProof(network, verified, threshold)
}

// proveStoredPayment does not send the transfer. If that is pending, it waits for its expiry.
func (q *proofQuery) proveStoredPayment(ctx context.Context, connected *client.Client, network *client.Network) error {
	record, err := client.NewFileStore(q.paymentPath).Load(ctx)
	switch {
	case err != nil:
		return err
	case record == client.PaymentRecord{}:
		return fmt.Errorf("--payment-file: %s is missing or empty", q.paymentPath)
	case record.ChainID != network.ChainID:
		return fmt.Errorf("--payment-file: the transfer is for chain id %s, but the genesis has chain id %s", record.ChainID, network.ChainID)
	}
	q.threshold = max(q.threshold, uint64(record.Threshold))
	id := record.Transfer.ComputeID(network.ChainID)
	if result, _ := connected.LookupTransfer(ctx, id, q.getThreshold()); result.Status == client.StatusFinal {
		return q.proveFinal(ctx, connected, network, id)
	}
	verified, threshold, expiryErr := connected.GetExpiryProof(ctx, record.Transfer, q.getThreshold())
	if expiryErr != nil {
		// The transfer may have become final meanwhile.
		if err = q.proveFinal(ctx, connected, network, id); err != nil && !errors.Is(err, errRejected) {
			err = errors.Join(fmt.Errorf("prove the expiry: %w", expiryErr), err)
		}
		return err
	}
	contents, err := verified.EncodeFile(network.ChainID)
	if err == nil {
		err = checkEncodedFile(client.VerifyExpiryFile, contents, network, q.getThreshold())
	}
	if err := q.writeProof(contents, err); err != nil || q.outputPath == "" {
		return cmp.Or[error](err, provedExpiryError{errExpired})
	}
	return q.printExpiry(network, verified, threshold)
}

// writeProof writes the result of an EncodeFile to --out or standard output.
func (q *proofQuery) writeProof(contents []byte, err error) error {
	switch {
	case err != nil:
		return err
	case q.outputPath != "":
		return writeProofFile(q.outputPath, contents)
	}
	_, err = q.command.OutOrStdout().Write(escapeUnprintable(contents))
	return err
}

func newVerifyCommand() *cobra.Command {
	command, current := newOfflineCommand("verify FILE --genesis FILE", "Check a proof file against the genesis alone, without any node", "FILE")
	command.Long = command.Short + proofStatusHelp
	current.addThresholdFlag()
	current.addGenesisFlag()
	isCSV := addCSVFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := current.validateThreshold(); err != nil {
			return err
		}
		if current.trust.findGenesisPath() == "" {
			return errors.New("--genesis or " + genesisVariable + " is required: the network's genesis.json")
		}
		network, err := current.resolveNetwork(command.Context(), nil)
		if err != nil {
			return err
		}
		contents, err := fileio.ReadText(arguments[0], proof.MaxFileSize)
		if err != nil {
			return err
		}
		if err := current.verifyFile(contents, network, *isCSV); err != nil {
			return sanitizedError{fmt.Errorf("%s: %w", arguments[0], err)}
		}
		return nil
	}
	return command
}

// verifyFile checks and prints a proof of any kind.
func (i *invocation) verifyFile(contents []byte, network *client.Network, isCSV bool) error {
	switch proof.GetFileVersion(contents) {
	case proof.ExpiryFileVersion:
		verified, threshold, err := client.VerifyExpiryFile(contents, network, i.getThreshold())
		if err != nil {
			return err
		}
		return i.printExpiry(network, verified, threshold)
	case proof.BalanceFileVersion:
		verified, threshold, err := client.VerifyBalanceFile(contents, network, i.getThreshold())
		if err != nil {
			return err
		}
		if verified.Opening != nil {
			return i.printStatement(network, verified, threshold, isCSV)
		}
		output := buildAccountOutput(network, verified)
		output.IsProved, output.ThresholdPercent = true, threshold
		return i.printOutput(output, "valid proof of a balance at %d%%\n%s", threshold, output)
	default:
		verified, threshold, err := client.VerifyProofFile(contents, network, i.getThreshold())
		if err != nil {
			return err
		}
		return i.printProof(network, verified, threshold)
	}
}
