package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/replica"
)

// epochCheckInterval is the time between two tests of whether the node has fetched the epochs.
const epochCheckInterval = 50 * time.Millisecond

// nextKeyInterval is the time between two reads of the next key in a home whose key is retired.
const nextKeyInterval = 500 * time.Millisecond

// errHasNotServed accompanies a replica.ErrRoleChanged of a node that was never a validator in service, such as a new home.
var errHasNotServed = errors.New("the node has not served as a validator")

// hasFetchedEpochs reports whether the node's peers have confirmed that it is current.
func (n *node) hasFetchedEpochs() bool {
	state, _, _ := n.events.getProgress()
	return state.IsInService()
}

// checkTakeOverKey fails if Options.TakesOver is set for a key outside the latest known validator set.
func (n *node) checkTakeOverKey() error {
	key, latest := n.home.Key.GetPublicKey(), n.home.Network.GetLatest()
	if _, found := latest.Validators.FindIndex(key); n.takesOver && !n.isValidator && !found && !n.home.HasNextKey(latest) {
		return fmt.Errorf("key %s is not in the validator set, so it has no signing lease to take over", key)
	}
	return nil
}

// checkValidatorKey returns an error if the node observes because its home lacks the current key of its validator.
func (n *node) checkValidatorKey() error {
	if latest := n.home.Network.GetLatest(); !n.isValidator && membership.GetState(latest).IsRetired(n.home.Key.GetPublicKey()) {
		return n.home.CheckValidatorKey(latest)
	}
	return nil
}

// runEpochChecks ends an observer with replica.ErrRoleChanged once its key is retired and its home has the next one.
func (n *node) runEpochChecks(ctx context.Context) error {
	if err := n.verifyReferences(ctx); err != nil || n.isValidator {
		return err
	}
	for ticks, isReported := time.Tick(nextKeyInterval), false; ; {
		if latest := n.home.Network.GetLatest(); membership.GetState(latest).IsRetired(n.home.Key.GetPublicKey()) && n.home.HasNextKey(latest) {
			return replica.ErrRoleChanged
		}
		err := n.checkValidatorKey()
		if err != nil && !isReported {
			n.logger.Error("the home lacks the key of its validator", "cause", err)
		}
		isReported = err != nil
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

// verifyReferences fails if the options or the configuration name a validator that the chain does not have.
// A new or outdated home lacks epochs, so the result is final only once the node has fetched them.
func (n *node) verifyReferences(ctx context.Context) error {
	checkReferences := func() error {
		return errors.Join(n.checkTakeOverKey(), checkPeerNames(n.home.Network.GetLatest(), &n.home.Config.Peers))
	}
	// No key returns to the set, but a later epoch may have the next key.
	_, nextKeyErr := os.Stat(n.home.GetPath(home.NextKeyFile))
	if err := n.checkTakeOverKey(); err != nil && nextKeyErr != nil && membership.GetState(n.home.Network).IsRetired(n.home.Key.GetPublicKey()) {
		return err
	}
	if err := checkReferences(); err != nil {
		n.logger.Warn("the stored epochs lack a validator; the node stops unless it fetches an epoch that has it", "cause", err)
	}
	for ticks := time.Tick(epochCheckInterval); checkReferences() != nil; {
		if n.hasFetchedEpochs() {
			err := checkReferences()
			// The node may have taken the lease from a healthy process by now, so its stop could stall the chain.
			if err != nil && n.takesOver && n.checkTakeOverKey() == nil {
				n.logger.Error("the node ignores an entry of its configuration, and stops for it at a start without --take-over", "cause", err)
				return nil
			}
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
	return nil
}
