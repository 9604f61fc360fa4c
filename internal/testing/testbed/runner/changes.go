package runner

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
)

const (
	// nextKeyLead is the time before a change at which the nodes get their next keys.
	nextKeyLead = time.Second
	// changePollInterval is the time between two attempts of the host that submits the changes.
	changePollInterval = 500 * time.Millisecond
)

func addGovernance(document *genesis.Document, seed uint64) {
	document.Governance = membership.Governance{Threshold: 1, Keys: []chain.PublicKey{workload.DeriveGovernanceKey(seed).GetPublicKey()}}
	for index := range document.Validators {
		document.Validators[index].OperatorKey = workload.DeriveOperatorKey(seed, index).GetPublicKey()
	}
}

// listKeyActions returns the steps that put each next key into the node's home.
func (s *supervisor) listKeyActions() (actions []action) {
	for _, change := range s.host.plan.ListChanges() {
		if change.Fault.Kind != scenario.FaultLeave && change.KeyGeneration != 0 && slices.Contains(change.Nodes, s.Index) {
			key := workload.DeriveNextKey(s.host.plan.Seed, s.Index, change.KeyGeneration)
			actions = append(actions, action{change.Start - nextKeyLead, change.Fault, func() error { return key.Save(filepath.Join(s.home, home.NextKeyFile)) }})
		}
	}
	return actions
}

// governor signs and submits the changes of a run, one at a time.
type governor struct {
	*host
	client *client.Client
	// sequence is that of the next change of the governance key.
	sequence uint64
}

// listChangeActions returns the changes, if this is the host of the archive node.
func (h *host) listChangeActions(ctx context.Context) (actions []action) {
	if h.plan.GetArchive().Host != h.options.HostIndex {
		return nil
	}
	g := &governor{host: h}
	for _, change := range h.plan.ListChanges() {
		actions = append(actions, action{change.Start, change.Fault, func() error { return g.applyChange(ctx, change) }})
	}
	return actions
}

// applyChange returns once a client that trusts only the genesis has verified the change.
func (g *governor) applyChange(ctx context.Context, change scenario.Change) (err error) {
	ctx, cancel := context.WithTimeout(ctx, change.End-g.getOffset())
	defer cancel()
	if g.client, err = client.New(client.Config{Nodes: g.run.APIURLs[len(g.run.APIURLs)-1:], Network: g.run.BuildClientNetwork()}); err != nil {
		return err
	}
	defer g.client.Close()
	g.addEvent(record.Event{Kind: record.EventFaultStart, Node: record.NoNode, Fault: change.Fault.Kind, Detail: change.Fault.Group})
	signed := g.signChanges(change)
	for {
		var epoch *client.EpochInfo
		if epoch, err = g.client.FetchLatestEpoch(ctx); err == nil && g.isApplied(change, epoch) {
			detail := fmt.Sprintf("%s: epoch %d, whose blocks can reach %d%% from the genesis", change.Fault.Group, epoch.Anchor.Epoch, epoch.MaxThreshold)
			g.addEvent(record.Event{Kind: record.EventFaultEnd, Node: record.NoNode, Fault: change.Fault.Kind, Detail: detail})
			return nil
		}
		if err == nil {
			err = g.submitChanges(ctx, change, signed)
		}
		if !g.waitUntil(ctx, g.getOffset()+changePollInterval) {
			return errors.Join(errors.New("the chain has not applied it in time"), err)
		}
	}
}

func (g *governor) deriveKey(node, generation int) *keys.PrivateKey {
	return workload.DeriveNextKey(g.plan.Seed, node, generation)
}

func (g *governor) isApplied(change scenario.Change, epoch *client.EpochInfo) bool {
	return !slices.ContainsFunc(change.Nodes, func(node int) bool {
		isInSet := slices.Contains(epoch.Validators.Keys, g.deriveKey(node, change.KeyGeneration).GetPublicKey())
		return isInSet == (change.Fault.Kind == scenario.FaultLeave)
	})
}

func (g *governor) submitChanges(ctx context.Context, change scenario.Change, signed []*membership.Change) (err error) {
	if change.Fault.Kind == scenario.FaultReinstate {
		list, err := g.client.ListValidators(ctx)
		if err != nil {
			return err
		}
		for _, validator := range list.Validators {
			if !validator.IsBanned && slices.ContainsFunc(change.Nodes, func(node int) bool { return g.plan.Nodes[node].Name == validator.Name }) {
				return fmt.Errorf("%s is not banned", validator.Name)
			}
		}
	}
	for _, each := range signed {
		err = errors.Join(err, g.client.SubmitChange(ctx, each.Append(nil)))
	}
	return err
}

// signChanges returns one change of the governance key, or one of each operator.
func (g *governor) signChanges(change scenario.Change) (signed []*membership.Change) {
	signChange := func(unsigned *membership.Change, signers ...*keys.PrivateKey) {
		unsigned.ExpiresAt = math.MaxUint32
		for _, signer := range signers {
			unsigned.Sign(g.run.Network.ChainID, signer.GetPublicKey(), signer)
		}
		signed = append(signed, unsigned)
	}
	var actions []membership.Action
	for _, node := range change.Nodes {
		key, operatorKey := g.deriveKey(node, change.KeyGeneration), workload.DeriveOperatorKey(g.plan.Seed, node)
		action := membership.Action{Kind: membership.ReinstateValidator, Name: g.plan.Nodes[node].Name, Key: key.GetPublicKey()}
		switch change.Fault.Kind {
		case scenario.FaultRotateKey:
			action.Kind = membership.RotateKey
			signChange(&membership.Change{ValidatorKey: g.deriveKey(node, change.KeyGeneration-1).GetPublicKey(), Actions: []membership.Action{action}}, operatorKey, key)
		case scenario.FaultLeave:
			signChange(&membership.Change{ValidatorKey: key.GetPublicKey(), Actions: []membership.Action{{Kind: membership.Leave, Name: action.Name}}}, operatorKey)
		case scenario.FaultJoin:
			action.Kind, action.Weight, action.Address = membership.AddValidator, g.plan.Nodes[node].Group.Weight, g.getNodeAddress(node, peerPort)
			action.OperatorKey = operatorKey.GetPublicKey()
			actions = append(actions, action)
		default:
			actions = append(actions, action)
		}
	}
	if len(actions) != 0 {
		signChange(&membership.Change{Sequence: g.sequence, Actions: actions}, workload.DeriveGovernanceKey(g.plan.Seed))
		g.sequence++
	}
	return signed
}
