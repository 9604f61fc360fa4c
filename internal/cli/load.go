package cli

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/cli/loadgen"
)

const defaultLoadAccountCount = 256

func newLoadCommand() *cobra.Command {
	command, current := newNodeCommand("load --node URL --key FILE --rate N --duration D", "Send test traffic to a running network and report its latency", defaultTransferTimeout)
	command.Long = command.Short + ".\nThe key funds accounts that are derived from it, which pay each other and then refund it.\n" +
		"A run costs the fees, and the first one also each account's minimum balance.\nThe exit status is 0 if every transfer moved funds, and otherwise 1."
	current.addThresholdFlag()
	current.addTrustFlags()
	current.addKeyFlag()
	config, flags := loadgen.Config{AccountCount: defaultLoadAccountCount}, command.Flags()
	flags.Var(decimalFlag{&config.Rate}, "rate", "the mean number of transfers per second (required)")
	flags.DurationVar(&config.Duration, "duration", 0, "the time for which transfers are sent (required)")
	flags.Var(decimalFlag{&config.AccountCount}, "accounts", "the number of accounts that pay each other")
	command.RunE = func(*cobra.Command, []string) (err error) {
		if current.trust.keyPath == "" || !flags.Changed("rate") || !flags.Changed("duration") {
			return errors.New("--key, --rate and --duration are required")
		}
		if err := config.Validate(); err != nil {
			return err
		}
		if config.Key, err = client.LoadKey(current.trust.keyPath); err != nil {
			return err
		}
		signal.Ignore(syscall.SIGPIPE) // A closed pipe must not prevent the refund.
		config.Options = client.SubmitOptions{Threshold: current.getThreshold(), Timeout: current.timeout}
		return current.runWithClient(func(ctx context.Context, connected *client.Client, network *client.Network) error {
			updateParameters(ctx, connected, network)
			config.Client, config.Network = connected, network
			return current.runLoadTest(loadgen.New(config, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))))
		})
	}
	return command
}

func (i *invocation) runLoadTest(generator *loadgen.Generator) error {
	trusting, err := i.newTrustingClient(generator.Network)
	if err != nil {
		return err
	}
	defer trusting.Close()
	// The first signal ends the traffic, and a second one the process.
	ctx, stop := signal.NotifyContext(i.command.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	if err = generator.FundAccounts(ctx, trusting); err == nil {
		report, trafficErr := generator.SendTraffic(ctx)
		err = errors.Join(trafficErr, i.printOutput(report, "offered %d, final %d, %.0f per second\nlatency p50 %s, p90 %s, p99 %s, max %s\nsend lag p99 %s\n",
			report.Offered, report.Final, report.Throughput, report.Latency.P50, report.Latency.P90, report.Latency.P99, report.Latency.Max, report.SendLag.P99))
	}
	return errors.Join(err, generator.RefundKey(i.command.Context()))
}
