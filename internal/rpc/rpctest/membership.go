package rpctest

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// GetHistory implements api.MembershipBackend.
func (c *Chain) GetHistory() *membership.History { return c.history }

func (c *Chain) getLatestNetwork() *chain.Network { return c.history.GetLatest().Network }

// SubmitChange implements api.MembershipBackend. It appends an empty block that ends the epoch, whose one era has the epoch's number.
func (c *Chain) SubmitChange(_ context.Context, change *membership.Change) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state, now := c.history.GetLatest().State, c.getNextTime()
	next, err := state.Apply([]*membership.Change{change}, membership.Context{
		Era: state.Network.FirstEra, Height: chain.Height(len(c.blocks) + 1), Time: now,
		Banned: make([]bool, len(state.Members)), Active: slices.Repeat([]bool{true}, len(state.Members)),
	})
	if err != nil {
		return err
	}
	c.appendBlockWith(&chain.Block{Time: now, NextEpochHash: next.Network.EpochHash, NextStandings: make([]chain.Standing, len(next.Members))}, nil)
	_, err = c.history.AddTransition(next.Network.Epoch, next.BuildTransition(c.blocks[len(c.blocks)-1].getCertificate()))
	return err
}

// ApplyActions signs and submits a change of the governance key.
func (c *Chain) ApplyActions(tb testing.TB, actions ...membership.Action) {
	tb.Helper()
	change, key := &membership.Change{Sequence: c.history.GetLatest().State.NextSequence, ExpiresAt: math.MaxUint64, Actions: actions}, DeriveKey("governance", 0)
	if err := c.SubmitChange(tb.Context(), change.Sign(c.Network.ChainID, key.GetPublicKey(), key)); err != nil {
		tb.Fatal(err)
	}
}

// ForgeBlock appends a block that lists signed as applied, whatever the rules of execution.
func (c *Chain) ForgeBlock(signed transfer.Transfer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id := signed.ComputeID(c.Network.ChainID)
	c.positions[id] = api.Position{Height: chain.Height(len(c.blocks) + 1)}
	c.appendBlock(c.getNextTime(), []api.Entry{{ID: id, Outcome: transfer.Applied, Transfer: &signed}})
}

// ReplaceKey gives the validator at index the key DeriveKey(label, index).
func (c *Chain) ReplaceKey(tb testing.TB, index int, label string) {
	tb.Helper()
	key := DeriveKey(label, index)
	c.laterKeys.Store(key.GetPublicKey(), key)
	c.ApplyActions(tb, membership.Action{Kind: membership.ReinstateValidator, Name: c.history.GetLatest().State.Members[index].Name, Key: key.GetPublicKey()})
}

// listValidatorKeys returns the keys of the first ValidatorCount indexes of network.
func (c *Chain) listValidatorKeys(network *chain.Network) []*keys.PrivateKey {
	listed := slices.Clone(c.validatorKeys)
	for index := range listed {
		if key, found := c.laterKeys.Load(network.Validators.Keys[index]); found {
			listed[index] = key.(*keys.PrivateKey)
		}
	}
	return listed
}

// ListValidators implements api.MembershipBackend.
func (c *Chain) ListValidators() api.ValidatorList {
	state := c.history.GetLatest().State
	set := state.Network.Validators
	list := api.ValidatorList{Epoch: state.Network.Epoch, TotalWeight: set.TotalWeight, Rules: chain.LatestRulesVersion, RequiredWeight: set.GetSupermajority(set.TotalWeight)}
	for index, member := range state.Members {
		if member.Weight != 0 {
			list.Validators = append(list.Validators, api.Validator{Index: chain.ValidatorIndex(index), Name: member.Name, PublicKey: member.Key, Weight: member.Weight, IsActive: true})
		}
	}
	return list
}
