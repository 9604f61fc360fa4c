package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
)

// reasonOtherChain reports a stored transfer that was signed for another chain than that of the nodes.
const reasonOtherChain client.Reason = "other_chain"

func newResolveCommand() *cobra.Command {
	command, current := newNodeCommand("resolve FILE --node URL", "Prove whether the transfer of a payment file is final or expired, without a key", defaultTransferTimeout, "FILE")
	command.Long = command.Short + ".\nIt resends the stored transfer and signs nothing" + exitStatusHelp +
		"\n\nFor a KEY" + nonceFileSuffix + " file of an earlier release, it prints each payment that had no result,\n" +
		"and exits with 0 if all are final or expired."
	current.addThresholdFlag()
	current.addTrustFlags()
	sealPath := command.Flags().String("seal", "", "the .seal file of an export: resolve a payment of the exported chain against its successor's --genesis, without a node")
	command.MarkFlagsMutuallyExclusive("seal", "node")
	command.MarkFlagsMutuallyExclusive("seal", "chain-id")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		path := arguments[0]
		if command.Flags().Changed("seal") {
			return current.resolveWithLastSeal(path, *sealPath)
		}
		legacyFile, err := readNonceFile(path)
		if err != nil {
			return err
		}
		return current.runWithClient(func(ctx context.Context, connected *client.Client, network *client.Network) error {
			if legacyFile != nil {
				return current.resolveNonceFile(ctx, connected, network, legacyFile)
			}
			record, err := client.NewFileStore(path).Load(ctx)
			if err == nil && record.ChainID != network.ChainID {
				err = fmt.Errorf("%s is for chain %s, so resolve it at a node of that chain, or with the --seal of its export", path, record.ChainID)
			}
			if err != nil {
				return err
			}
			result, err := connected.SubmitRecord(command.Context(), record, client.SubmitOptions{Threshold: current.getThreshold(), Timeout: getRemainingTime(ctx)})
			if err != nil {
				return fmt.Errorf("payment file %s: %w", path, err)
			}
			return current.printResult(result, buildTransferOutput(network, result))
		})
	}
	return command
}
