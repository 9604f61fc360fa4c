package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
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
	// ExcludedNames lists the validators whose responses the rebuild does not need.
	ExcludedNames []string
	// LostNames lists the validators that may respond from a home without their signing state.
	LostNames []string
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
	// rebuilder has the validator indexes of the epoch network. Both are nil until an epoch has the node's key and the names of options.
	rebuilder *replica.Rebuilder
	network   *chain.Network
	// deadline ends the wait for responses or, once isFetching is set, for blocks and units.
	deadline   time.Duration
	isFetching bool
}

func (n *node) newRebuildProcess() transport.Process {
	return &rebuildProcess{Process: n.process, node: n, options: n.rebuild, deadline: n.getTime() + n.rebuild.ResponseTimeout}
}

func (p *rebuildProcess) Advance(now time.Duration) (time.Duration, error) {
	deadline, err := p.Process.Advance(now)
	if err != nil {
		return 0, err
	}
	if network := p.node.replica.GetNetwork(); network != p.network {
		if err := p.createRebuilder(); err != nil {
			// A new home lacks the epochs that have added a key or a name.
			if now < p.deadline && !p.isFetching && !p.node.hasFetchedEpochs() {
				return min(deadline, p.deadline), nil
			}
			return 0, rebuildError{err}
		}
		p.network = network
	}
	deadline = min(deadline, p.deadline, p.rebuilder.SendRequests())
	if p.isFetching {
		return deadline, p.finishFetching(now)
	}
	if p.rebuilder.CheckResponses() != nil && now < p.deadline {
		return deadline, nil
	}
	if err := p.beginFetching(now); err != nil {
		return 0, rebuildError{err}
	}
	return now, nil
}

func (p *rebuildProcess) createRebuilder() error {
	if !p.node.isValidator {
		return errors.New("the node is an observer, which signs nothing")
	}
	names := make([]string, p.node.replica.GetNetwork().Validators.Len())
	for index := range names {
		names[index] = p.node.getValidatorName(chain.ValidatorIndex(index))
	}
	config := replica.RebuilderConfig{FormatNames: func(indexes []chain.ValidatorIndex) string {
		return strings.ReplaceAll(p.node.formatNames(indexes, len(indexes)), ", ", ",")
	}}
	var err error
	if config.Excluded, err = findValidatorIndexes(names, "--exclude", p.options.ExcludedNames); err != nil {
		return err
	}
	if config.Lost, err = findValidatorIndexes(names, "--lost", p.options.LostNames); err != nil {
		return err
	}
	p.rebuilder = replica.NewRebuilder(p.node.replica, config)
	return nil
}

// findValidatorIndexes returns the index in names of each of the values of flag.
func findValidatorIndexes(names []string, flag string, values []string) (indexes []chain.ValidatorIndex, _ error) {
	for _, name := range values {
		index := slices.Index(names, name)
		if index < 0 {
			return nil, fmt.Errorf("%s names %q, which is no validator of the latest known epoch", flag, name)
		}
		indexes = append(indexes, chain.ValidatorIndex(index))
	}
	return indexes, nil
}

func (p *rebuildProcess) beginFetching(now time.Duration) error {
	if p.node.replica.OwnsLease() {
		return errors.New("the signing state is intact, so there is nothing to rebuild")
	}
	p.printReport()
	if err := p.rebuilder.CheckResponses(); err != nil {
		return fmt.Errorf("refusing to rebuild the signing state: %w", err)
	}
	fmt.Fprintln(p.options.Output, "Risk: if a hostile or excluded validator withholds a unit of this key, this validator will sign\n"+
		"that sequence again and be banned for good.")
	if !p.options.AcceptsRisk {
		return ErrRiskNotAccepted
	}
	p.isFetching, p.deadline = true, now+p.options.FetchTimeout
	return p.rebuilder.BeginFetch()
}

func (p *rebuildProcess) finishFetching(now time.Duration) error {
	err := p.rebuilder.WriteSigningState()
	switch {
	case err == nil:
		return errRebuilt
	case errors.Is(err, replica.ErrQuorumSigns):
		return rebuildError{fmt.Errorf("refusing to rebuild the signing state: %w", err)}
	case now >= p.deadline:
		return rebuildError{fmt.Errorf("the signing state is not rebuilt after %s: %w", p.options.FetchTimeout, err)}
	}
	return nil
}

func (p *rebuildProcess) printReport() {
	validators, output, report := p.node.replica.GetNetwork().Validators, p.options.Output, p.rebuilder.GetReport()
	fmt.Fprintf(output, "Weight %d of %d has responded with its signing state.\n",
		validators.SumWeights(report.Intact), validators.TotalWeight)
	printMissing := func(indexes []chain.ValidatorIndex, cause string) {
		if len(indexes) != 0 {
			fmt.Fprintf(output, "Weight %d has not responded: %s (%s).\n",
				validators.SumWeights(indexes), p.node.formatNames(indexes, len(indexes)), cause)
		}
	}
	printMissing(report.Abstaining, "running without its signing state; it has listed the units that it holds")
	printMissing(report.Silent, "unreachable")
}
