package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
)

const (
	// defaultTransferTimeout outlasts the default expiry, so that a healthy chain gives a terminal result.
	defaultTransferTimeout = 45 * time.Second
	// resultTimeLayout is RFC 3339 with milliseconds.
	resultTimeLayout = "2006-01-02T15:04:05.000Z07:00"
)

// removedTransferFlags maps each flag of an earlier release to its replacement.
var removedTransferFlags = map[string]string{
	"nonce":          "pass --payment-file FILE to retry a payment, and see `bulrush resolve --help` for one that an earlier release signed",
	"nonce-file":     "pass one --payment-file FILE per payment, and run `bulrush resolve` on the nonce file for its pending payments",
	"nonce-chain-id": "pass --payment-file FILE, which records the chain",
}

// resultOutput is the JSON form of a result. Fields that do not apply are empty or 0.
type resultOutput struct {
	Status           client.Status  `json:"status"`
	Reason           client.Reason  `json:"reason"`
	Outcome          string         `json:"outcome"`
	ID               string         `json:"id"`
	Height           client.Height  `json:"height"`
	ThresholdPercent client.Percent `json:"threshold_percent"`
	Index            uint32         `json:"index"`
	Fee              uint64         `json:"fee"`
	Time             string         `json:"time"`
	Amount           *uint64        `json:"amount,omitempty"`
	*signedOutput
}

// signedOutput describes the signed transfer of a result.
type signedOutput struct {
	Recipient string           `json:"recipient"`
	Reference client.Reference `json:"reference"`
	ExpiresAt string           `json:"expires_at,omitempty"`
	Nonce     *uint64          `json:"nonce,omitempty"`
}

func buildResultOutput(result client.Result) resultOutput {
	output := resultOutput{Status: result.Status, Reason: result.Reason, Height: result.Height, ThresholdPercent: result.Threshold, Index: result.Index}
	if output.Fee = result.Fee; !result.Time.IsZero() {
		output.Time = result.Time.Format(resultTimeLayout)
	}
	if result.ID != (client.Hash{}) {
		output.ID = result.ID.String()
	}
	if result.Status == client.StatusFinal {
		output.Outcome = result.Outcome.String()
	}
	return output
}

// buildTransferOutput is buildResultOutput for a result with its Transfer.
func buildTransferOutput(network *client.Network, result client.Result) resultOutput {
	output, signed := buildResultOutput(result), &result.Transfer
	output.Amount, output.signedOutput = &signed.Amount, &signedOutput{Recipient: network.FormatAddress(signed.Recipient), Reference: signed.Reference}
	if signed.ExpiresAt == 0 {
		output.Nonce = &signed.Nonce
	} else {
		output.ExpiresAt = signed.GetExpiryTime().Format(time.RFC3339)
	}
	return output
}

func (o *resultOutput) formatText() string {
	text := fmt.Sprintf("%s: %s\n", o.Status, o.Reason)
	switch o.Status {
	case client.StatusFinal:
		text = fmt.Sprintf("final at %d%%: %s at height %d, index %d\n", o.ThresholdPercent, o.Outcome, o.Height, o.Index)
		if o.ThresholdPercent == 0 {
			text = fmt.Sprintf("final in the export: %s at height %d, index %d\n", o.Outcome, o.Height, o.Index)
		}
	case client.StatusExpired:
		text = fmt.Sprintf("expired at %d%%: the transfer was not ordered and never will be\n", o.ThresholdPercent)
		if o.ThresholdPercent == 0 {
			text = "expired: the chain was exported without the transfer\n"
		}
	}
	if o.ID != "" {
		text += "id " + o.ID + "\n"
	}
	if o.Status == client.StatusFinal && o.Time != "" {
		text += fmt.Sprintf("time %s\nfee %d\n", o.Time, o.Fee)
	}
	if o.signedOutput != nil && o.Nonce != nil {
		text += fmt.Sprintf("%d to %s with nonce %d\n", *o.Amount, o.Recipient, *o.Nonce)
	}
	return text
}

// printResult prints output, which describes result, and returns an error unless funds moved. A failed
// write goes to standard error and leaves the exit status unchanged, or a script would pay again.
func (i *invocation) printResult(result client.Result, output resultOutput) error {
	if err := i.printOutput(output, "%s", output.formatText()); err != nil {
		encoded, _ := json.Marshal(output) // Every field has an encoding.
		i.command.PrintErrf("warning: %v; the result is %s\n", err, encoded)
	}
	if output.Status == client.StatusFinal {
		return checkApplied(result.Outcome)
	}
	if output.Status == client.StatusExpired {
		return errExpired
	}
	return errors.Join(fmt.Errorf("the transfer is not final: status %s, reason %s", output.Status, output.Reason), result.Err)
}

func newTransferCommand() *cobra.Command {
	command, current := newNodeCommand("transfer --node URL --key FILE --to ADDRESS --amount N", "Sign a transfer, submit it and wait for a proof that it is final or expired", defaultTransferTimeout)
	command.Long = command.Short + exitStatusHelp
	current.addThresholdFlag()
	current.addTrustFlags()
	current.addKeyFlag()
	flags := command.Flags()
	recipient := flags.String("to", "", "the recipient's address (required); hex is accepted only for an account that exists")
	started := &payment{invocation: current}
	flags.Var(decimalFlag{&started.request.Amount}, "amount", "the amount, without the fee (required)")
	flags.StringVar(&started.request.Reference, "reference", "", "public text for the recipient, up to 32 bytes")
	flags.DurationVar(&started.request.ExpiresIn, "expires-in", 0, "the time until the transfer expires, at most the network's window (default: half of it)")
	flags.TimeVar(&started.request.ScheduledAt, "scheduled-at", time.Time{}, []string{time.RFC3339},
		"the earliest block time of the transfer, in RFC 3339; a command must send it during the window that starts then")
	flags.StringVar(&started.filePath, "payment-file", "", "stores the signed transfer before it is sent, so that repeating the command never pays twice")
	for name := range removedTransferFlags {
		flags.String(name, "", "")
		flags.Lookup(name).Hidden = true
	}
	command.RunE = func(*cobra.Command, []string) error {
		for name, replacement := range removedTransferFlags {
			if flags.Changed(name) {
				return fmt.Errorf("--%s was removed, because transfers have no nonces; %s", name, replacement)
			}
		}
		switch {
		case current.trust.keyPath == "" || *recipient == "" || !flags.Changed("amount"):
			return errors.New("--key, --to and --amount are required")
		case flags.Changed("payment-file") && started.filePath == "":
			return errors.New("--payment-file is empty, expected a path")
		case flags.Changed("expires-in") && started.request.ExpiresIn == 0:
			return errors.New("--expires-in is 0, expected at least 1s")
		}
		key, err := client.LoadKey(current.trust.keyPath)
		if err != nil {
			return err
		}
		signal.Ignore(syscall.SIGPIPE) // A closed pipe must not hide the result of a payment.
		return current.runWithClient(func(ctx context.Context, connected *client.Client, network *client.Network) error {
			if window := network.Parameters.GetExpiryWindow(); started.request.ExpiresIn > window {
				return fmt.Errorf("--expires-in is %s, expected at most %s; a later expiry delays the payment, so it needs --scheduled-at", started.request.ExpiresIn, window)
			}
			started.client, started.network, started.wallet = connected, network, connected.NewWallet(key)
			return started.runPayment(ctx, strings.TrimSpace(*recipient))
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
	current.addBlockAgeFlag()
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return current.runWithClient(func(ctx context.Context, connected *client.Client, network *client.Network) error {
			address, err := network.ParseAddress(strings.TrimSpace(arguments[0]))
			if err != nil {
				return fmt.Errorf("ADDRESS: %w", err)
			}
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
