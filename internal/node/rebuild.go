package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
)

// ErrRiskNotAccepted ends a rebuild after its report, unless RebuildOptions.AcceptsRisk is set.
var ErrRiskNotAccepted = errors.New("the signing state was not rebuilt")

// errRebuilt stops the node after a successful rebuild.
var errRebuilt = errors.New("the signing state is rebuilt")

// RebuildOptions configures RebuildSigningState.
type RebuildOptions struct {
	Home string
	// Output receives the report.
	Output io.Writer
	// ResponseTimeout limits the wait for the peers' responses, and FetchTimeout that for blocks and units.
	ResponseTimeout, FetchTimeout time.Duration
	AcceptsRisk                   bool
}

// RebuildSigningState runs a validator without a signer until it has rebuilt its signing state from its peers.
func RebuildSigningState(ctx context.Context, options RebuildOptions) error {
	switch err := Run(ctx, Options{Home: options.Home, LogOutput: io.Discard, rebuild: &options}); {
	case errors.Is(err, errRebuilt):
		return nil
	case err == nil:
		return errors.New("interrupted before the signing state was rebuilt")
	default:
		if failure, found := errors.AsType[rebuildError](err); found {
			return failure.error
		}
		return err
	}
}

// rebuildError carries the reason for an incomplete rebuild through the loop.
type rebuildError struct{ error }

// rebuildProcess takes the steps of a rebuild on the loop, and ends the loop by an error.
type rebuildProcess struct {
	transport.Process
	node    *node
	options *RebuildOptions
	// deadline ends the wait for responses or, once isFetching is set, for blocks and units.
	deadline   time.Duration
	isFetching bool
}

func (n *node) newRebuildProcess() transport.Process {
	return &rebuildProcess{Process: n.process, node: n, options: n.rebuild, deadline: n.getTime() + n.rebuild.ResponseTimeout}
}

func (p *rebuildProcess) Advance(now time.Duration) (time.Duration, error) {
	if !p.node.isValidator {
		return 0, rebuildError{errors.New("the node is an observer, which signs nothing")}
	}
	deadline, err := p.Process.Advance(now)
	if err != nil {
		return 0, err
	}
	if p.isFetching {
		return min(deadline, p.deadline), p.finishFetching(now)
	}
	report := p.node.replica.GetStartupReport()
	if len(report.Missing) != 0 && now < p.deadline {
		return min(deadline, p.deadline), nil
	}
	if err := p.beginFetching(now, &report); err != nil {
		return 0, rebuildError{err}
	}
	return now, nil
}

func (p *rebuildProcess) beginFetching(now time.Duration, report *replica.StartupReport) error {
	if !report.IsAbstaining {
		return errors.New("the signing state is intact, so there is nothing to rebuild")
	}
	p.printReport(report)
	if !p.options.AcceptsRisk {
		return ErrRiskNotAccepted
	}
	p.isFetching, p.deadline = true, now+p.options.FetchTimeout
	return p.node.replica.BeginRebuild()
}

func (p *rebuildProcess) finishFetching(now time.Duration) error {
	err := p.node.replica.FinishRebuild()
	switch {
	case err == nil:
		return errRebuilt
	case now >= p.deadline:
		return rebuildError{fmt.Errorf("the signing state is not rebuilt after %s: %w", p.options.FetchTimeout, err)}
	}
	return nil
}

func (p *rebuildProcess) printReport(report *replica.StartupReport) {
	validators, output := p.node.home.Network.Validators, p.options.Output
	fmt.Fprintf(output, "Weight %d of %d has responded.\n", report.RespondedWeight, validators.TotalWeight)
	if len(report.Missing) != 0 {
		fmt.Fprintf(output, "Weight %d has not responded: %s.\n",
			report.MissingWeight, p.node.formatNames(report.Missing, len(report.Missing)))
	}
	fmt.Fprintln(output, "Risk: if a validator that has not responded, or a hostile one, holds a unit of this key that no\n"+
		"response reports, this validator will sign that sequence again and be banned for good.")
	switch {
	case validators.IsQuorum(report.RespondedWeight):
		fmt.Fprintln(output, "A quorum has responded. If it finalizes blocks, start the node instead: it votes within two eras.")
	case !validators.ExceedsOneThird(report.RespondedWeight):
		fmt.Fprintln(output, "Risk: at most a third of the weight has responded, and it may lack final blocks. If the rest\n"+
			"also rebuilds from it, other blocks can become final at their heights. Compare the heights first.")
	}
}
