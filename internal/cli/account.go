package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
)

type accountOutput struct {
	Address          string        `json:"address"`
	Balance          uint64        `json:"balance"`
	SpendableBalance uint64        `json:"spendable_balance"`
	EntryCount       uint64        `json:"entry_count"`
	Height           client.Height `json:"height"`
	Time             string        `json:"time"`
	At               string        `json:"at,omitempty"`
	Exists           bool          `json:"exists"`
	IsProved         bool          `json:"is_proved"`
	// ThresholdPercent is set by verify.
	ThresholdPercent client.Percent `json:"threshold_percent,omitempty"`
}

func buildAccountOutput(network *client.Network, balance *client.BalanceProof) accountOutput {
	return accountOutput{
		Address: network.FormatAddress(balance.Address), Balance: balance.Balance, SpendableBalance: balance.SpendableBalance, EntryCount: balance.EntryCount,
		Height: balance.Height, Time: formatBlockTime(balance.Time), At: formatBlockTime(balance.At), Exists: balance.Exists,
	}
}

func (o accountOutput) String() string {
	text := fmt.Sprintf("address    %s\nbalance    %d\nspendable  %d\nentries    %d\nheight     %d\ntime       %s\nexists     %t\n",
		o.Address, o.Balance, o.SpendableBalance, o.EntryCount, o.Height, o.Time, o.Exists)
	if o.At != "" {
		text += "at         " + o.At + "\n"
	}
	return text
}

func parseAddressArgument(network *client.Network, text string) (client.Address, error) {
	address, err := network.ParseAddress(strings.TrimSpace(text))
	if err != nil {
		return address, fmt.Errorf("ADDRESS: %w", err)
	}
	return address, nil
}

func newAccountCommand() *cobra.Command {
	command, current := newNodeCommand("account ADDRESS --node URL", "Print the balance of an account", defaultRangeTimeout, "ADDRESS")
	command.Long = command.Short + ".\n\nThe result is proved if --genesis, --chain-id or $" + genesisVariable + " is set.\n" +
		"If no node follows the chain, the command prints the latest balance that it finds, and fails."
	current.addTrustFlags()
	current.addBlockAgeFlag()
	current.trust.isPinOptional = true
	var at time.Time
	command.Flags().Var(timeFlag{&at, true}, "at", "print the balance at this time, or at the end of this day in UTC; it takes an archive node")
	outputPath := command.Flags().String("out", "", "also write a proof file, which the verify command checks offline")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := validateProofDestination(command, *outputPath); err != nil {
			return err
		}
		return current.runWithClient(func(ctx context.Context, connected *client.Client, network *client.Network) error {
			address, err := parseAddressArgument(network, arguments[0])
			if err != nil {
				return err
			}
			balance, proofErr := connected.ProveBalance(ctx, address, at)
			if balance == nil {
				return proofErr
			}
			if err := writeBalanceFile(ctx, connected, network, balance, *outputPath); err != nil {
				return err
			}
			output := buildAccountOutput(network, balance)
			output.IsProved = current.trust.isPinned()
			return errors.Join(current.printOutput(output, "%s", output), proofErr)
		})
	}
	return command
}
