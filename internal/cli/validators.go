package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/types"
)

func describeStanding(validator *client.Validator) string {
	state := "inactive"
	if validator.IsActive {
		state = "active"
	}
	switch {
	case validator.IsBanned:
		return "banned"
	case validator.IsSuspended:
		return state + ", suspended as leader"
	}
	return state
}

// newValidatorListCommand returns a command that passes one node's list of validators to printList.
func newValidatorListCommand(use, short string, printList func(*invocation, *client.ValidatorList) error) *cobra.Command {
	command, current := newNodeCommand(use, short, defaultQueryTimeout)
	command.RunE = func(*cobra.Command, []string) error {
		return current.runWithInspector(func(ctx context.Context, inspector *client.Inspector) error {
			list, err := inspector.ListValidators(ctx)
			if err != nil {
				return err
			}
			return printList(current, list)
		})
	}
	return command
}

func newValidatorsCommand() *cobra.Command {
	return newValidatorListCommand("validators --node URL", "List each validator's version, participation, missed turns and ban", printValidators)
}

func printValidators(current *invocation, list *client.ValidatorList) error {
	rows := []string{"INDEX\tNAME\tKEY\tWEIGHT\tVERSION\tRULES\tBLOCKS\tMISSED TURNS\tSTATE"}
	for _, validator := range list.Validators {
		rows = append(rows, fmt.Sprintf("%d\t%s\t%.12s\t%d\t%s\t%d\t%d\t%d\t%s", validator.Index, validator.Name, validator.PublicKey, validator.Weight,
			cmp.Or(validator.Version, "-"), validator.MaxRules, validator.ProposedBlocks, validator.MissedTurns, describeStanding(&validator)))
		if err := current.printOutput(validator, ""); err != nil {
			return err
		}
	}
	if current.isJSON {
		return nil
	}
	return current.printOutput(nil, "epoch %d, total weight %d; blocks and missed turns count from the node's start\n\n%s", list.Epoch, list.TotalWeight, formatTable(rows))
}

type upgradeOutput struct {
	RulesVersion     types.RulesVersion       `json:"rules_version"`
	NextRulesVersion types.RulesVersion       `json:"next_rules_version"`
	ReadyWeight      client.Weight            `json:"ready_weight"`
	RequiredWeight   client.Weight            `json:"required_weight"`
	TotalWeight      client.Weight            `json:"total_weight"`
	WeightByVersion  map[string]client.Weight `json:"weight_by_version"`
	NotReady         []string                 `json:"not_ready"`
}

func newUpgradeStatusCommand() *cobra.Command {
	return newValidatorListCommand("status --node URL", "Show the weight that is ready for the next rules version", printUpgradeStatus)
}

func printUpgradeStatus(current *invocation, list *client.ValidatorList) error {
	output := upgradeOutput{list.Rules, list.Rules + 1, list.ReadyWeight, list.RequiredWeight, list.TotalWeight, map[string]client.Weight{}, []string{}}
	for _, validator := range list.Validators {
		output.WeightByVersion[cmp.Or(validator.Version, "unknown")] += validator.Weight
		if !validator.IsBanned && validator.MaxRules <= list.Rules {
			output.NotReady = append(output.NotReady, validator.Name)
		}
	}
	rows := []string{
		fmt.Sprintf("rules version\t%d", list.Rules),
		fmt.Sprintf("ready for version %d\tweight %d of %d; it activates at %d", output.NextRulesVersion, list.ReadyWeight, list.TotalWeight, list.RequiredWeight),
	}
	if list.ReadyWeight != 0 {
		rows = append(rows, "not ready\t"+strings.Join(output.NotReady, ", "))
	}
	for _, version := range slices.Sorted(maps.Keys(output.WeightByVersion)) {
		rows = append(rows, fmt.Sprintf("release %s\tweight %d", version, output.WeightByVersion[version]))
	}
	return current.printOutput(output, "%s", formatTable(rows))
}
