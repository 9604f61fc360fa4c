package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
)

// resultOutput is the JSON form of a result. Fields that do not apply are empty or 0.
type resultOutput struct {
	Status           client.Status  `json:"status"`
	Reason           client.Reason  `json:"reason"`
	Outcome          string         `json:"outcome"`
	ID               string         `json:"id"`
	Height           client.Height  `json:"height"`
	ThresholdPercent client.Percent `json:"threshold_percent"`
	Index            uint32         `json:"index"`
	Nonce            *uint64        `json:"nonce,omitempty"`
	Amount           *uint64        `json:"amount,omitempty"`
	ConflictID       client.Hash    `json:"conflict_id,omitzero"`
}

func buildResultOutput(result client.Result) resultOutput {
	output := resultOutput{Status: result.Status, Reason: result.Reason, Height: result.Height, ThresholdPercent: result.Threshold, Index: result.Index}
	output.ConflictID = result.ConflictID
	if result.ID != (client.Hash{}) {
		output.ID = result.ID.String()
	}
	if result.Status == client.StatusFinal {
		output.Outcome = result.Outcome.String()
	}
	return output
}

// printResult prints output, which describes result, and returns an error unless funds moved. A failed
// write goes to standard error and leaves the exit status unchanged, or a script would pay again.
func (i *invocation) printResult(result client.Result, output resultOutput) error {
	text := fmt.Sprintf("%s: %s\n", output.Status, output.Reason)
	if output.Status == client.StatusFinal {
		text = fmt.Sprintf("final at %d%%: %s at height %d, index %d\n", output.ThresholdPercent, output.Outcome, output.Height, output.Index)
	}
	if output.ID != "" {
		text += "id " + output.ID + "\n"
	}
	if err := i.printOutput(output, "%s", text); err != nil {
		encoded, _ := json.Marshal(output) // Every field has an encoding.
		i.command.PrintErrf("warning: %v; the result is %s\n", err, encoded)
	}
	if output.Status == client.StatusFinal {
		return checkApplied(result.Outcome)
	}
	return errors.Join(fmt.Errorf("the transfer is not final: status %s, reason %s", output.Status, output.Reason), result.Err)
}

func newTransferCommand() *cobra.Command {
	command, current := newNodeCommand("transfer --node URL --key FILE --to ADDRESS --amount N", "Sign a transfer, submit it and wait for a proof that it is final", client.DefaultTimeout)
	command.Long = command.Short + exitStatusHelp
	current.addThresholdFlag()
	current.addTrustFlags()
	flags := command.Flags()
	flags.StringVar(&current.trust.keyPath, "key", "", "the sender's key file (required); a genesis.json beside it is the trusted genesis,\n"+
		"unless --genesis, --chain-id or $"+genesisVariable+" is set")
	recipient := flags.String("to", "", "the recipient's address (required)")
	var signed client.Transfer
	flags.Var(decimalFlag{&signed.Amount}, "amount", "the amount (required)")
	flags.Var(decimalFlag{&signed.Nonce}, "nonce", "the nonce; repeating a command with the same nonce never pays twice on one chain (default: the account's next)")
	nonceChainText := flags.String("nonce-chain-id", "",
		"the chain id for which --nonce was chosen; after an export, required unless the nonce file has the payment")
	nonceFilePath := flags.String("nonce-file", "",
		"the record of the nonces that transfer commands have used (default: the key file's path with "+nonceFileSuffix+")")
	command.RunE = func(*cobra.Command, []string) error {
		if current.trust.keyPath == "" || !flags.Changed("amount") {
			return errors.New("--key and --amount are required")
		}
		if err := parseHex(&signed.Recipient, *recipient, "--to"); err != nil {
			return err
		}
		if err := client.ValidateAddress(signed.Recipient); err != nil {
			return fmt.Errorf("--to: no key has this address: %w", err)
		}
		var nonceChainID *client.Hash
		if flags.Changed("nonce-chain-id") {
			if !flags.Changed("nonce") {
				return errors.New("--nonce-chain-id requires --nonce")
			}
			nonceChainID = new(client.Hash)
			if err := parseHex(nonceChainID, *nonceChainText, "--nonce-chain-id"); err != nil {
				return err
			}
		}
		key, err := client.LoadKey(current.trust.keyPath)
		if err != nil {
			return err
		}
		signal.Ignore(syscall.SIGPIPE) // A closed pipe must not hide the result of a payment.
		signed.Sender = key.GetPublicKey()
		return current.runWithClient(func(ctx context.Context, connected *client.Client, network *client.Network) error {
			started := &payment{invocation: current, client: connected, chainID: network.ChainID, key: key, transfer: signed, nonceFilePath: *nonceFilePath}
			if flags.Changed("nonce") {
				started.nonceChainID, started.predecessorChainID = nonceChainID, network.PredecessorChainID
				return started.payWithGivenNonce(ctx)
			}
			return started.payWithNextNonce(ctx)
		})
	}
	return command
}

func newLookupCommand() *cobra.Command {
	command, current := newNodeCommand("lookup ID --node URL", "Find the position and outcome of a transfer",
		defaultQueryTimeout, "ID")
	command.Long = command.Short + exitStatusHelp
	current.addThresholdFlag()
	current.addTrustFlags()
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		var id client.Hash
		if err := parseHex(&id, arguments[0], "ID"); err != nil {
			return err
		}
		return current.runWithClient(func(ctx context.Context, connected *client.Client, _ *client.Network) error {
			result, err := connected.LookupTransfer(ctx, id, current.getThreshold())
			if err != nil {
				return err
			}
			return current.printResult(result, buildResultOutput(result))
		})
	}
	return command
}

func newFaucetCommand() *cobra.Command {
	command, current := newNodeCommand("faucet ADDRESS --node URL", "Request funds from a node that runs a faucet", client.DefaultTimeout, "ADDRESS")
	current.addTrustFlags()
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		var address client.Address
		if err := parseHex(&address, arguments[0], "ADDRESS"); err != nil {
			return err
		}
		return current.runWithClient(func(ctx context.Context, connected *client.Client, _ *client.Network) error {
			amount, result, err := connected.RequestFunds(ctx, address)
			if err != nil {
				return err
			}
			output := buildResultOutput(result)
			output.Amount = &amount
			if !current.isJSON {
				fmt.Fprintf(command.OutOrStdout(), "amount %d\n", amount)
			}
			return current.printResult(result, output)
		})
	}
	return command
}
