package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// actionParser turns the value of one flag into an action.
type actionParser func(text string, current *governedChain) (membership.Action, error)

// actionFlag appends to a list that all action flags share, which keeps the order of the command line.
type actionFlag struct {
	name, syntax string
	parse        actionParser
	builders     *[]func(*governedChain) (membership.Action, error)
}

func (f actionFlag) Type() string { return f.syntax }
func (actionFlag) String() string { return "" }

func (f actionFlag) Set(text string) error {
	*f.builders = append(*f.builders, func(current *governedChain) (membership.Action, error) {
		action, err := f.parse(text, current)
		if err != nil {
			err = fmt.Errorf("--%s %s, expected %s: %w", f.name, text, f.syntax, err)
		}
		return action, err
	})
	return nil
}

func parseAssignment(text string) (name string, value uint64, err error) {
	name, digits, _ := strings.Cut(text, "=")
	if value, err = strconv.ParseUint(digits, 10, 64); err != nil {
		err = fmt.Errorf("%q is no decimal integer", digits)
	}
	return name, value, err
}

func parseAddition(path string, current *governedChain) (membership.Action, error) {
	validators, err := genesis.LoadRegistrations(current.name, []string{path}, nil)
	if err != nil {
		return membership.Action{}, err
	}
	added := validators[0]
	return membership.Action{Kind: membership.AddValidator, Name: added.Name, Key: added.Key, Weight: added.Weight, Address: added.Address, OperatorKey: added.OperatorKey}, nil
}

func parseRemoval(name string, _ *governedChain) (membership.Action, error) {
	return membership.Action{Kind: membership.RemoveValidator, Name: name}, nil
}

func parseWeight(text string, _ *governedChain) (membership.Action, error) {
	name, weight, err := parseAssignment(text)
	return membership.Action{Kind: membership.SetWeight, Name: name, Weight: chain.Weight(weight)}, err
}

func parseReinstatement(text string, _ *governedChain) (action membership.Action, err error) {
	name, keyTexts, _ := strings.Cut(text, "=")
	keyText, operatorText, hasOperator := strings.Cut(keyTexts, ",")
	action.Kind, action.Name = membership.ReinstateValidator, name
	if action.Key, err = ParsePublicKey(keyText); err == nil && hasOperator {
		action.OperatorKey, err = ParsePublicKey(operatorText)
	}
	return action, err
}

func parseParameter(text string, _ *governedChain) (membership.Action, error) {
	name, value, err := parseAssignment(text)
	return membership.Action{Kind: membership.SetParameter, Name: name, Value: value}, err
}

func parseGovernanceKeys(text string, _ *governedChain) (membership.Action, error) {
	digits, keyTexts, _ := strings.Cut(text, ":")
	threshold, err := strconv.Atoi(digits)
	if err != nil || threshold < 1 {
		return membership.Action{}, fmt.Errorf("%q is no positive integer", digits)
	}
	governance, err := ParseGovernance(strings.Split(keyTexts, ","), threshold)
	return membership.Action{Kind: membership.SetGovernance, Governance: governance}, err
}

func parseSpend(text string, current *governedChain) (membership.Action, error) {
	address, amount, err := parseAssignment(text)
	if err != nil {
		return membership.Action{}, err
	}
	recipient, err := current.client.ResolveRecipient(current.ctx, address)
	return membership.Action{Kind: membership.SpendTreasury, Recipient: recipient, Amount: amount}, err
}

func newProposeCommand() *cobra.Command {
	command, current := newNodeCommand("propose --node URL --out FILE ACTION...", "Write an unsigned change for the governance keys", defaultQueryTimeout)
	command.Long = command.Short + ".\nEach action flag can be repeated. The actions take effect together, in their order, or not at all."
	current.addTrustFlags()
	flags := command.Flags()
	var builders []func(*governedChain) (membership.Action, error)
	addActionFlag := func(name, syntax string, parse actionParser, usage string) {
		flags.Var(actionFlag{name, syntax, parse, &builders}, name, usage)
	}
	addActionFlag("add", "FILE", parseAddition, "add the validator of a registration from bulrush genesis register")
	addActionFlag("remove", "NAME", parseRemoval, "remove a validator")
	addActionFlag("set-weight", "NAME=WEIGHT", parseWeight, "change a validator's weight")
	addActionFlag("reinstate", "NAME=KEY[,OPERATOR_KEY]", parseReinstatement, "give a validator a new public key, and lift any ban")
	addActionFlag("set-parameter", "NAME=VALUE", parseParameter, "set one of "+strings.Join(membership.ListMutableParameters(), ", "))
	addActionFlag("set-governance", "M:KEY,KEY...", parseGovernanceKeys, "replace the governance keys, of which M must sign; on a chain without any, the validators sign this")
	addActionFlag("spend", "ADDRESS=AMOUNT", parseSpend, "pay from the treasury")
	isHalt := flags.Bool("halt", false, "end the chain permanently, after the other actions")
	outputPath := flags.String("out", "", "the change file to create (required)")
	lifetime := flags.Duration("expires-in", 7*24*time.Hour, "the time for collecting the signatures and submitting the change")
	allowsHeavyValidator := flags.Bool("allow-heavy-validator", false, "permit a third of the weight or more for one of four or more validators")
	command.RunE = func(*cobra.Command, []string) error {
		if *outputPath == "" || (len(builders) == 0 && !*isHalt) {
			return errors.New("--out and at least one action are required; see `bulrush governance propose --help`")
		}
		return current.runWithChain(func(_ context.Context, governed *governedChain) error {
			file, err := governed.newChangeFile(*lifetime)
			if err != nil {
				return err
			}
			file.Sequence = governed.getState().NextSequence
			for _, buildAction := range builders {
				action, err := buildAction(governed)
				if err != nil {
					return err
				}
				file.Actions = append(file.Actions, action)
			}
			if *isHalt {
				file.Actions = append(file.Actions, membership.Action{Kind: membership.Halt})
			}
			next, notBefore, err := previewChange(governed.getState(), file.Change, uint64(time.Now().Unix()))
			if err == nil && !*allowsHeavyValidator {
				err = checkNoNewHeavyValidator(governed.getState(), next)
			}
			if err == nil && len(next.Spends) != 0 {
				err = checkTreasury(governed, next)
			}
			if err == nil {
				err = file.createFile(*outputPath)
			}
			if err != nil {
				return err
			}
			output := describeChange(file.ChainID, &file.Change, nil)
			if notBefore != 0 {
				output.NotBefore = membership.FormatSeconds(notBefore)
			}
			return current.printOutput(output, "%s", output)
		})
	}
	return command
}

// previewChange applies a governance change as if every key had signed it and every validator were active. It does so at
// the earliest time at which the churn limit permits: now, or else at notBefore, the end of the period. Times are Unix seconds.
func previewChange(state *membership.State, change membership.Change, now uint64) (_ *membership.State, notBefore uint64, _ error) {
	for _, key := range state.ListSigners(&change) {
		change.AddApproval(membership.Approval{Key: key})
	}
	count := len(state.Members)
	applyAt := func(seconds uint64) (*membership.State, error) {
		return state.Apply([]*membership.Change{&change}, membership.Context{
			Time: 1000 * chain.Timestamp(seconds), Banned: make([]bool, count), Active: slices.Repeat([]bool{true}, count),
		})
	}
	next, err := applyAt(min(now, change.ExpiresAt))
	refusal, isRefused := errors.AsType[*membership.Refusal](err)
	if periodEnd := state.GetChurnPeriodEnd(); isRefused && refusal.Cause == membership.CauseChurnLimit && now < periodEnd && periodEnd <= change.ExpiresAt {
		next, err = applyAt(periodEnd)
		return next, periodEnd, err
	}
	return next, 0, err
}

// checkTreasury fails if the treasury could not pay the spends of next now, or if their chain halts first.
func checkTreasury(governed *governedChain, next *membership.State) error {
	if next.Network.IsHalted {
		return errors.New("a spend executes after its change, so --halt needs a later change")
	}
	treasury, err := governed.client.GetAccount(governed.ctx, transfer.TreasuryAddress)
	remaining := treasury.Balance
	for index := 0; index < len(next.Spends) && err == nil; index++ {
		cost := next.Spends[index].Amount + next.Network.Parameters.TransferFee
		if cost > remaining {
			return fmt.Errorf("the treasury holds %d, which does not cover the amounts and their fees", treasury.Balance)
		}
		remaining -= cost
	}
	return err
}

func checkNoNewHeavyValidator(previous, next *membership.State) error {
	isHeavy := func(state *membership.State, index int) bool {
		set := state.Network.Validators
		return index < set.Len() && !set.IsQuorum(set.TotalWeight-set.Weights[index])
	}
	members := slices.DeleteFunc(slices.Clone(next.Members), func(member membership.Member) bool { return member.Weight == 0 })
	for index, member := range next.Members {
		if len(members) >= genesis.MinFaultTolerantCount && isHeavy(next, index) && !isHeavy(previous, index) {
			return fmt.Errorf("%s would hold a third of the weight or more (%d of %d), so the network would stop without it; "+
				"choose other weights, or pass --allow-heavy-validator", member.Name, member.Weight, next.Network.Validators.TotalWeight)
		}
	}
	return nil
}
