// Command bulrush runs a node, launches networks and is a wallet.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/internal/cli"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/node"
	"github.com/bulrush-network/bulrush/internal/peer/mesh"
)

// errorOutputTimeout lets a failed node exit, and be restarted, although standard error is blocked.
const errorOutputTimeout = 10 * time.Second

func main() {
	if err := newRootCommand().Execute(); err != nil {
		exitStatus := cli.GetExitStatus(err)
		time.AfterFunc(errorOutputTimeout, func() { os.Exit(exitStatus) })
		fmt.Fprintln(os.Stderr, "bulrush:", err)
		os.Exit(exitStatus)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "bulrush", Short: "A validator network that orders payments with the Highway protocol", SilenceUsage: true, SilenceErrors: true}
	root.Version = describeVersion()
	root.SetVersionTemplate("{{.Version}}\n")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
	})
	addGroup(root, "operator", "Operator commands:", newDevnetCommand(), newKeygenCommand(), newGenesisCommand(), newInitCommand(),
		newCheckConfigCommand(), newStartCommand(), newExportCommand(), newDiscardCommand(), newRebuildCommand(),
		newConfirmMoveCommand())
	addGroup(root, "membership", "Membership commands:", cli.NewMembershipCommands()...)
	addGroup(root, "client", "Client commands:", cli.NewClientCommands()...)
	root.AddCommand(newVersionCommand())
	requireDecimalIntegers(root)
	return root
}

func addGroup(root *cobra.Command, id, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: id, Title: title})
	for _, command := range commands {
		command.GroupID = id
		root.AddCommand(command)
	}
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version", Args: cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), describeVersion())
		},
	}
}

func describeVersion() string {
	return fmt.Sprintf("bulrush %s (peer protocol %d, %s, %s/%s, %s signature verifier)",
		node.GetVersion(), mesh.ProtocolVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH, sigverify.GetImplementationName())
}

// createSignalContext returns a context that ends at the first SIGINT or SIGTERM. A second one kills the process.
func createSignalContext(command *cobra.Command) (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx, stop
}

// addRequiredFlag adds a string flag that must be given and must not be empty.
func addRequiredFlag(command *cobra.Command, name, usage string) *string {
	value := command.Flags().String(name, "", usage+" (required)")
	checkEarlierFlags := command.PreRunE
	command.PreRunE = func(command *cobra.Command, arguments []string) error {
		if checkEarlierFlags != nil {
			if err := checkEarlierFlags(command, arguments); err != nil {
				return err
			}
		}
		if *value == "" {
			return fmt.Errorf("--%s is required: %s", name, usage)
		}
		return nil
	}
	return value
}

func addHomeFlag(command *cobra.Command) *string {
	return addRequiredFlag(command, "home", "the node's home directory")
}
