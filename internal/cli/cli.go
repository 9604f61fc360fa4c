// Package cli implements the bulrush commands that talk to a node's client API.
package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
)

const defaultQueryTimeout = 10 * time.Second

// NewClientCommands returns the wallet and query commands.
func NewClientCommands() []*cobra.Command {
	return []*cobra.Command{
		newTransferCommand(), newPayCommand(), newResolveCommand(), newAddressCommand(), newAccountCommand(), newLookupCommand(), newHistoryCommand(), newStatementCommand(), newBlocksCommand(), newProofCommand(),
		newVerifyCommand(), newFaucetCommand(), newStatusCommand(), newPeersCommand(), newEvidenceCommand(), newLoadCommand(),
	}
}

// invocation holds the flags that the commands share, and writes a command's output.
type invocation struct {
	command     *cobra.Command
	nodes       []string
	caPath      string
	timeout     time.Duration
	maxBlockAge time.Duration
	isJSON      bool
	threshold   uint64
	trust       trustFlags
}

// newOfflineCommand returns a command with --json.
func newOfflineCommand(use, short string, argumentNames ...string) (*cobra.Command, *invocation) {
	command := &cobra.Command{Use: use, Short: short, Args: func(command *cobra.Command, arguments []string) error {
		if len(arguments) != len(argumentNames) {
			return fmt.Errorf("%s takes %s, but was given %d; see `%s --help`", command.Name(), describeArguments(argumentNames), len(arguments), command.CommandPath())
		}
		return nil
	}}
	current := &invocation{command: command, threshold: uint64(client.DefaultThreshold)}
	command.Flags().BoolVar(&current.isJSON, "json", false, "print JSON, one object per line")
	return command, current
}

func describeArguments(names []string) string {
	if len(names) == 0 {
		return "no arguments"
	}
	return formatCount(len(names), "argument") + ", " + strings.Join(names, " and ")
}

// formatCount returns count and noun, which is plural unless count is 1.
func formatCount(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}

// newNodeCommand returns a command with --node, --tls-ca, --timeout and --json.
func newNodeCommand(use, short string, defaultTimeout time.Duration, argumentNames ...string) (*cobra.Command, *invocation) {
	command, current := newOfflineCommand(use, short, argumentNames...)
	flags := command.Flags()
	flags.StringSliceVar(&current.nodes, "node", nil, "API URL of a node; repeat it or separate URLs with commas for failover (required)")
	flags.StringVar(&current.caPath, "tls-ca", "", "PEM file with the certificate authorities for https URLs (default: the system's)")
	flags.DurationVar(&current.timeout, "timeout", defaultTimeout, "the longest time to wait for a response")
	return command, current
}

func (i *invocation) addThresholdFlag() {
	i.command.Flags().Var(decimalFlag{&i.threshold}, "threshold", fmt.Sprintf("finality threshold in percent of the total weight, 1 to %d", client.MaxThreshold))
}

func (i *invocation) addBlockAgeFlag() {
	i.command.Flags().DurationVar(&i.maxBlockAge, "max-block-age", time.Minute, "fail if the latest block is older than this, by this machine's clock")
}

func (i *invocation) getThreshold() client.Percent { return client.Percent(i.threshold) }

func (i *invocation) validateThreshold() error {
	if i.threshold < 1 || i.threshold > uint64(client.MaxThreshold) {
		return fmt.Errorf("--threshold is %d, expected 1 to %d", i.threshold, client.MaxThreshold)
	}
	return nil
}

// buildConfig validates the shared flags.
func (i *invocation) buildConfig() (client.Config, error) {
	config := client.Config{Nodes: i.nodes, MaxBlockAge: i.maxBlockAge}
	if len(i.nodes) == 0 {
		return config, errors.New("--node is required: the API URL of a node, such as http://127.0.0.1:PORT")
	}
	if i.timeout <= 0 {
		return config, fmt.Errorf("--timeout is %s, expected a positive duration", i.timeout)
	}
	if i.caPath != "" {
		contents, err := os.ReadFile(i.caPath)
		if err != nil {
			return config, fmt.Errorf("--tls-ca: %w", err)
		}
		config.TLSConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !config.TLSConfig.RootCAs.AppendCertsFromPEM(contents) {
			return config, fmt.Errorf("--tls-ca: %s holds no PEM certificate", i.caPath)
		}
	}
	return config, i.validateThreshold()
}

// createTimeoutContext returns a context that ends after --timeout.
func (i *invocation) createTimeoutContext() (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(i.command.Context(), i.timeout, fmt.Errorf("--timeout of %s expired: %w", i.timeout, context.DeadlineExceeded))
}

// runWithInspector runs action within --timeout.
func (i *invocation) runWithInspector(action func(context.Context, *client.Inspector) error) error {
	config, err := i.buildConfig()
	if err != nil {
		return err
	}
	inspector, err := client.NewInspector(config)
	if err != nil {
		return err
	}
	defer inspector.Close()
	ctx, cancel := i.createTimeoutContext()
	defer cancel()
	if err := action(ctx, inspector); err != nil {
		return sanitizedError{err}
	}
	return nil
}

// runWithClient resolves the trusted genesis and runs action, together within --timeout.
func (i *invocation) runWithClient(action func(context.Context, *client.Client, *client.Network) error) error {
	return i.runWithInspector(func(ctx context.Context, inspector *client.Inspector) error {
		config, err := i.buildConfig()
		if err != nil {
			return err
		}
		if config.Network, err = i.resolveNetwork(ctx, inspector); err != nil {
			return err
		}
		connected, err := client.New(config)
		if err != nil {
			return err
		}
		defer connected.Close()
		return action(ctx, connected, config.Network)
	})
}

// newTrustingClient returns a client that checks no proofs, for reads whose false result costs at most a fee.
func (i *invocation) newTrustingClient(network *client.Network) (*client.Client, error) {
	config, err := i.buildConfig()
	if err != nil {
		return nil, err
	}
	// network may have the parameters of a later epoch.
	if config.Network, err = client.ParseGenesis(network.Genesis); err != nil {
		return nil, err
	}
	config.Network.Anchor, config.SkipProofs = network.Anchor, true
	return client.New(config)
}

// printOutput writes value as one line of JSON, or else the formatted text.
func (i *invocation) printOutput(value any, format string, arguments ...any) error {
	if i.isJSON {
		encoded, err := json.Marshal(value)
		if err == nil {
			_, err = i.command.OutOrStdout().Write(append(escapeUnprintable(encoded), '\n'))
		}
		return err
	}
	_, err := fmt.Fprint(i.command.OutOrStdout(), stripControlCharacters(fmt.Sprintf(format, arguments...)))
	return err
}

// escapeUnprintable escapes the characters that package json leaves in a string and that a terminal interprets, such as U+009B.
func escapeUnprintable(encoded []byte) []byte {
	escaped := make([]byte, 0, len(encoded)+1)
	for _, character := range string(encoded) {
		if unicode.IsPrint(character) || character == '\n' {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	return escaped
}

// stripControlCharacters keeps a node's text from sending escape sequences to the terminal.
func stripControlCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) && character != '\n' && character != '\t' {
			return -1
		}
		return character
	}, text)
}

// parseHex parses an address or hash. The error starts with name.
func parseHex(destination encoding.TextUnmarshaler, text, name string) error {
	if text == "" {
		return fmt.Errorf("%s is required", name)
	}
	if err := destination.UnmarshalText([]byte(strings.TrimSpace(text))); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
