package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

func (i *invocation) printProof(verified *client.Proof, threshold client.Percent) error {
	output := positionedOutput{Height: verified.Height, Index: verified.Index, entryOutput: buildEntryOutput(verified.Entry), ThresholdPercent: threshold}
	err := i.printOutput(output, "valid proof: final at %d%% at height %d, index %d\n%s\n",
		threshold, verified.Height, verified.Index, output.entryOutput)
	return errors.Join(err, checkApplied(verified.Outcome))
}

// validateProofDestination returns an error if path exists and is neither an empty file nor a proof file.
func validateProofDestination(path string) error {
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

func newProofCommand() *cobra.Command {
	command, current := newNodeCommand("proof ID --node URL [--out FILE]", "Fetch a proof of a final transfer that `bulrush verify` checks offline", client.DefaultTimeout, "ID")
	command.Long = command.Short + exitStatusHelp
	current.addThresholdFlag()
	current.addTrustFlags()
	outputPath := command.Flags().String("out", "", "the proof file to write (default: standard output)")
	prefersSummit := command.Flags().Bool("summit", false, "prefer a summit proof, which only the latest blocks have")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		var id client.Hash
		if err := parseHex(&id, arguments[0], "ID"); err != nil {
			return err
		}
		if err := validateProofDestination(*outputPath); err != nil {
			return err
		}
		return current.runWithClient(func(ctx context.Context, connected *client.Client, network *client.Network) error {
			getProof := connected.GetProof
			if *prefersSummit {
				getProof = connected.GetSummitProof
			}
			verified, threshold, err := getProof(ctx, id, current.getThreshold())
			if err != nil {
				return err
			}
			writeProof := func(writer io.Writer) error {
				contents, err := verified.EncodeFile(network.ChainID)
				if err == nil {
					_, err = writer.Write(contents)
				}
				return err
			}
			if *outputPath == "" {
				return errors.Join(writeProof(command.OutOrStdout()), checkApplied(verified.Outcome))
			}
			if err := fileio.WriteAtomically(*outputPath, writeProof); err != nil {
				return err
			}
			return current.printProof(verified, threshold)
		})
	}
	return command
}

func newVerifyCommand() *cobra.Command {
	command, current := newOfflineCommand("verify FILE --genesis FILE", "Check a proof file against the genesis alone, without any node", "FILE")
	command.Long = command.Short + exitStatusHelp
	current.addThresholdFlag()
	current.addGenesisFlag()
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := current.validateThreshold(); err != nil {
			return err
		}
		genesisPath := current.trust.findGenesisPath()
		if genesisPath == "" {
			return errors.New("--genesis or " + genesisVariable + " is required: the network's genesis.json")
		}
		network, err := client.LoadGenesis(genesisPath)
		if err != nil {
			return err
		}
		contents, err := fileio.ReadText(arguments[0], proof.MaxFileSize)
		if err != nil {
			return err
		}
		verified, threshold, err := client.VerifyProofFile(contents, network, current.getThreshold())
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		return current.printProof(verified, threshold)
	}
	return command
}
