package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
)

type accountOutput struct {
	Balance uint64        `json:"balance"`
	Nonce   uint64        `json:"nonce"`
	Height  client.Height `json:"height"`
	Exists  bool          `json:"exists"`
}

func newAccountCommand() *cobra.Command {
	command, current := newNodeCommand("account ADDRESS --node URL", "Print the balance and next nonce that the nodes report", defaultQueryTimeout, "ADDRESS")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		var address client.Address
		if err := parseHex(&address, arguments[0], "ADDRESS"); err != nil {
			return err
		}
		return current.runWithInspector(func(ctx context.Context, inspector *client.Inspector) error {
			account, err := inspector.GetAccount(ctx, address)
			if err != nil {
				return err
			}
			return current.printOutput(accountOutput{account.Balance, account.Nonce, account.Height, account.Exists},
				"balance  %d\nnonce    %d\nheight   %d\nexists   %t\n", account.Balance, account.Nonce, account.Height, account.Exists)
		})
	}
	return command
}
