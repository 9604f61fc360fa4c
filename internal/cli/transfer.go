package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
)

const retryDelay = 500 * time.Millisecond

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
}

func buildResultOutput(result client.Result) resultOutput {
	output := resultOutput{Status: result.Status, Reason: result.Reason, Height: result.Height, ThresholdPercent: result.Threshold, Index: result.Index}
	if result.ID != (client.Hash{}) {
		output.ID = result.ID.String()
	}
	if result.Status == client.StatusFinal {
		output.Outcome = result.Outcome.String()
	}
	return output
}

// printResult prints output and returns an error, with cause if there is one, unless the status is final.
func (i *invocation) printResult(output resultOutput, cause error) error {
	if output.Status == client.StatusFinal {
		return i.printOutput(output, "final at %d%%: %s at height %d, index %d\nid %s\n", output.ThresholdPercent, output.Outcome, output.Height, output.Index, output.ID)
	}
	text := fmt.Sprintf("%s: %s\n", output.Status, output.Reason)
	if output.ID != "" {
		text += "id " + output.ID + "\n"
	}
	return errors.Join(i.printOutput(output, "%s", text), fmt.Errorf("the transfer is not final: status %s, reason %s", output.Status, output.Reason), cause)
}

func newTransferCommand() *cobra.Command {
	command, current := newNodeCommand("transfer --node URL --key FILE --to ADDRESS --amount N", "Sign a transfer, submit it and wait for a proof that it is final", client.DefaultTimeout)
	command.Long = command.Short + ".\nThe exit code is 0 if the status is final, whatever the outcome: only the outcome `applied` moves funds."
	current.addThresholdFlag()
	current.addTrustFlags()
	flags := command.Flags()
	flags.StringVar(&current.trust.keyPath, "key", "", "the sender's key file; a genesis.json beside it is the trusted genesis (required)")
	recipient := flags.String("to", "", "the recipient's address (required)")
	var signed client.Transfer
	flags.Var(decimalFlag{&signed.Amount}, "amount", "the amount (required)")
	flags.Var(decimalFlag{&signed.Nonce}, "nonce", "the nonce; repeating a command with the same nonce never pays twice (default: the account's next)")
	command.RunE = func(*cobra.Command, []string) error {
		if current.trust.keyPath == "" || !flags.Changed("amount") {
			return errors.New("--key and --amount are required")
		}
		if err := parseHex(&signed.Recipient, *recipient, "--to"); err != nil {
			return err
		}
		key, err := client.LoadKey(current.trust.keyPath)
		if err != nil {
			return err
		}
		signed.Sender = key.GetPublicKey()
		return current.runWithClient(func(ctx context.Context, connected *client.Client, network *client.Network) error {
			return current.runPayment(ctx, &payment{client: connected, network: network, key: key, transfer: signed, hasNonce: flags.Changed("nonce")})
		})
	}
	return command
}

// payment is the state of a transfer command. It reads the nonce at most once, so every attempt has the same id.
type payment struct {
	client   *client.Client
	network  *client.Network
	key      *client.Key
	transfer client.Transfer
	hasNonce bool
}

func (i *invocation) attemptPayment(ctx context.Context, current *payment) client.Result {
	if !current.hasNonce {
		nonce, err := current.client.GetNonce(ctx, current.transfer.Sender)
		if err != nil {
			return client.Result{Status: client.StatusRefused, Reason: client.GetFailureReason(err), Err: err}
		}
		current.transfer.Nonce, current.hasNonce = nonce, true
	}
	current.transfer.Sign(current.network.ChainID, current.key)
	deadline, _ := ctx.Deadline()
	options := client.SubmitOptions{Threshold: i.getThreshold(), Timeout: max(time.Until(deadline), time.Millisecond), MaxRefusals: len(i.nodes)}
	return current.client.Submit(i.command.Context(), current.transfer, options)
}

// runPayment retries the refusals that end by themselves, until ctx's deadline, and reports any other at once.
func (i *invocation) runPayment(ctx context.Context, current *payment) error {
	deadline, _ := ctx.Deadline()
	result := i.attemptPayment(ctx, current)
	for result.Status == client.StatusRefused && (result.Reason == client.ReasonCatchingUp || result.Reason == client.ReasonOverloaded) && time.Until(deadline) > 2*retryDelay {
		time.Sleep(retryDelay)
		result = i.attemptPayment(ctx, current)
	}
	output := buildResultOutput(result)
	if current.hasNonce {
		output.Nonce = &current.transfer.Nonce
	}
	if result.Status == client.StatusUnknown {
		result.Err = errors.Join(result.Err, fmt.Errorf("it may still become final; to retry without paying twice, repeat the command with --nonce %d", current.transfer.Nonce))
	}
	return i.printResult(output, result.Err)
}

func newLookupCommand() *cobra.Command {
	command, current := newNodeCommand("lookup ID --node URL", "Find the position and outcome of a transfer; fails unless it is final", defaultQueryTimeout, "ID")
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
			return current.printResult(buildResultOutput(result), nil)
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
			return current.printResult(output, nil)
		})
	}
	return command
}
