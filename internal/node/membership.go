package node

import (
	"context"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus/leases"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// spendInterval is the time between two attempts to submit the treasury's spends.
const spendInterval = time.Second

// runSpendSubmitter offers each approved spend to the pool until its expiry, so that it does not depend on any client.
func (n *node) runSpendSubmitter(ctx context.Context) error {
	for {
		select {
		case <-time.After(spendInterval):
		case <-ctx.Done():
			return nil
		}
		var spends []transfer.Transfer
		blockTime := n.ledger.GetLastCommit().Time.ToSeconds()
		for network := n.home.Network.GetLatest(); network.Epoch != 0 && transfer.GetSpendExpiry(network) > blockTime; network = network.Previous {
			if network.StartTime.ToSeconds() <= blockTime {
				spends = append(spends, transfer.BuildSpends(membership.GetState(network))...)
			}
		}
		for batch := range slices.Chunk(spends, api.MaxSubmitCount) {
			n.payments.Submit(ctx, &api.SubmitRequest{Transfers: batch, Threshold: chain.NetworkThreshold, Timeout: spendInterval}, func([]api.Result) {})
		}
	}
}

// GetHistory implements api.MembershipBackend.
func (n *node) GetHistory() *membership.History { return n.home.Epochs.GetHistory() }

// ListValidators implements api.MembershipBackend.
func (n *node) ListValidators() api.ValidatorList {
	isActive, checkpoint, history := n.listActiveValidators(n.getSnapshot()), n.store.GetLatestCheckpoint(), n.GetHistory()
	start := history.GetLatest().Network.GetEraStart(checkpoint)
	state := history.FindByEra(start.Era).State
	validators := state.Network.Validators
	readiness := leases.MeasureReadiness(validators, start.Rules, start.Standings, start.Leases)
	list := api.ValidatorList{
		Epoch: state.Network.Epoch, TotalWeight: validators.TotalWeight, Rules: start.Rules, ReadyWeight: readiness.ReadyWeight, RequiredWeight: readiness.RequiredWeight,
	}
	for index, member := range state.Members {
		if member.Weight == 0 {
			continue
		}
		standing := start.Standings[index]
		validator := api.Validator{
			Index: chain.ValidatorIndex(index), Name: member.Name, PublicKey: member.Key, Weight: member.Weight, MaxRules: start.Leases[index].MaxRules,
			Version: n.mesh.GetVersion(member.Key), IsActive: index < len(isActive) && isActive[index], IsBanned: standing.Banned, IsSuspended: standing.Suspension > 0,
		}
		validator.ProposedBlocks, validator.MissedTurns = n.turns.getCounts(member.Name)
		list.Validators = append(list.Validators, validator)
	}
	return list
}
