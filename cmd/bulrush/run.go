package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/cli/devnet"
	"github.com/bulrush-network/bulrush/internal/node"
)

func newStartCommand() *cobra.Command {
	command := &cobra.Command{Use: "start --home DIR", Short: "Run a validator or an observer until it is interrupted", Args: cobra.NoArgs}
	directory := addHomeFlag(command)
	stopsOnInputClose := command.Flags().Bool(devnet.StopOnInputCloseFlag, false, "also stop when standard input closes, for a supervising process")
	takesOver := command.Flags().Bool("take-over", false, "request the validator's signing lease even if another home holds it and is voting")
	command.RunE = func(command *cobra.Command, _ []string) error {
		// Neither a lost terminal nor a closed reader of the log may stop the node.
		signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGTTOU)
		raiseTimerSlack()
		ctx, stop := createSignalContext(command)
		defer stop()
		if *stopsOnInputClose {
			go func() {
				_, _ = io.Copy(io.Discard, command.InOrStdin())
				stop()
			}()
		}
		return node.Run(ctx, node.Options{
			Home: *directory, LogOutput: command.ErrOrStderr(), RoleListener: newPriorityController(), TakesOver: *takesOver,
		})
	}
	return command
}

func newDevnetCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "devnet", Short: "Run a local network with funded accounts", Args: cobra.NoArgs,
		Long: "Starts one process per validator and an archive node on loopback, finalizes a sample transfer, writes\n" +
			"DIR/devnet.json and runs until it is interrupted. Run again on the same DIR, it resumes.",
	}
	var options devnet.Options
	flags := command.Flags()
	flags.IntVar(&options.ValidatorCount, "validators", 0, fmt.Sprintf("number of validators (default %d, or that of the existing devnet)", devnet.DefaultValidatorCount))
	flags.StringVar(&options.Directory, "dir", "", "directory of the devnet (default a temporary one, deleted at exit)")
	flags.IntVar(&options.BasePort, "base-port", 0, "first of 3 consecutive ports per node: peers, API, metrics (default 7100, or any free range)")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if flags.Changed("validators") && options.ValidatorCount < 1 {
			return fmt.Errorf("--validators is %d, expected 1 to %d", options.ValidatorCount, chain.MaxValidators)
		}
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
		options.Invocation, options.Output = getInvocation(), command.OutOrStdout()
		ctx, stop := createSignalContext(command)
		defer stop()
		if !signal.Ignored(syscall.SIGHUP) {
			var stopHangup context.CancelFunc
			ctx, stopHangup = signal.NotifyContext(ctx, syscall.SIGHUP)
			defer stopHangup()
		}
		return devnet.Run(ctx, options)
	}
	return command
}

// getInvocation returns how the user ran this program. `go run` executes a file in its build cache.
func getInvocation() string {
	if strings.Contains(os.Args[0], "/go-build") {
		return "go run ./cmd/bulrush"
	}
	return os.Args[0]
}
