package node

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus/leases"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// GetHistory implements api.MembershipBackend.
func (n *node) GetHistory() *membership.History { return n.home.Epochs.GetHistory() }

// ListValidators implements api.MembershipBackend.
func (n *node) ListValidators() api.ValidatorList {
	views, checkpoint, history := n.getSnapshot().validators, n.store.GetLatestCheckpoint(), n.GetHistory()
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
			IsActive: index < len(views) && views[index].IsActive, IsBanned: standing.Banned, IsSuspended: standing.Suspension > 0,
		}
		list.Validators = append(list.Validators, validator)
	}
	return list
}
