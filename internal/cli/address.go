package cli

import (
	"context"
	"errors"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
)

type addressOutput struct {
	Address   string         `json:"address"`
	PublicKey client.Address `json:"public_key"`
}

func newAddressCommand() *cobra.Command {
	command, current := newNodeCommand("address KEY_FILE|ADDRESS --genesis FILE", "Print the address of a key on one network", defaultQueryTimeout, "KEY_FILE or ADDRESS")
	command.Long = command.Short + ".\nIt needs --node only without a genesis file. Convert hex only if it comes from a key, since hex has no checksum."
	command.Flags().Lookup("node").Usage = "API URL of a node that serves the genesis"
	current.addTrustFlags()
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		printAddress := func(network *client.Network, err error) error {
			if err != nil {
				return err
			}
			address, parseErr := network.ParseAddress(arguments[0])
			if parseErr != nil {
				key, err := client.LoadKey(arguments[0])
				if errors.Is(err, fs.ErrNotExist) {
					return errors.Join(err, parseErr)
				} else if err != nil {
					return err
				}
				address = key.GetPublicKey()
			}
			output := addressOutput{network.FormatAddress(address), address}
			return current.printOutput(output, "%s\n", output.Address)
		}
		current.trust.keyPath = arguments[0]
		if current.trust.findGenesisPath() != "" {
			return printAddress(current.resolveNetwork(command.Context(), nil))
		}
		if len(current.nodes) == 0 {
			return errors.New("--genesis, $" + genesisVariable + " or --node is required, because an address names its network")
		}
		return current.runWithInspector(func(ctx context.Context, inspector *client.Inspector) error {
			return printAddress(current.resolveNetwork(ctx, inspector))
		})
	}
	return command
}
