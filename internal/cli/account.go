package cli

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
)

// stateProofTimeout replaces the default of --timeout for a proof of an account, which reads many blocks.
const stateProofTimeout = 2 * time.Minute

type accountOutput struct {
	Balance  uint64        `json:"balance"`
	Nonce    uint64        `json:"nonce"`
	Height   client.Height `json:"height"`
	Exists   bool          `json:"exists"`
	IsProved bool          `json:"is_proved"`
}

func newAccountCommand() *cobra.Command {
	command, current := newNodeCommand("account ADDRESS --node URL", "Print the balance and next nonce that the nodes report", defaultQueryTimeout, "ADDRESS")
	command.Long = command.Short + ".\n\nThe result is proved if --genesis, --chain-id or $" + genesisVariable + " is set. The default --timeout is then 2m."
	current.addTrustFlags()
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		var address client.Address
		if err := parseHex(&address, arguments[0], "ADDRESS"); err != nil {
			return err
		}
		printAccount := func(account client.Account, err error) error {
			if err != nil {
				return err
			}
			return current.printOutput(accountOutput{account.Balance, account.Nonce, account.Height, account.Exists, current.trust.isPinned()},
				"balance  %d\nnonce    %d\nheight   %d\nexists   %t\n", account.Balance, account.Nonce, account.Height, account.Exists)
		}
		if !current.trust.isPinned() {
			if slices.ContainsFunc(current.nodes, isRemoteURL) {
				command.PrintErrln("warning: the result has no proof; pass --genesis FILE or --chain-id HEX unless you trust the nodes")
			}
			return current.runWithInspector(func(ctx context.Context, inspector *client.Inspector) error {
				return printAccount(inspector.GetAccount(ctx, address))
			})
		}
		if !command.Flags().Changed("timeout") {
			current.timeout = stateProofTimeout
		}
		return current.runWithClient(func(ctx context.Context, connected *client.Client, _ *client.Network) error {
			return printAccount(connected.GetAccount(ctx, address))
		})
	}
	return command
}
