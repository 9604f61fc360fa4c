package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/types"
)

const (
	defaultChangeTimeout = 2 * time.Minute
	changePollInterval   = 250 * time.Millisecond
	// changeResendPolls is the number of polls after which a change is sent again, which also reveals a later refusal.
	changeResendPolls = 8
)

// NewMembershipCommands returns the commands that show and change the validators.
func NewMembershipCommands() []*cobra.Command {
	return []*cobra.Command{
		newParentCommand("governance", "Propose, sign, submit and list changes of the validators and parameters",
			newProposeCommand(), newSignCommand(), newSubmitChangeCommand(), newListChangesCommand()),
		newParentCommand("validator", "Change your own validator with its operator key", newRotateKeyCommand(), newLeaveCommand(), newSetOperatorKeyCommand()),
		newValidatorsCommand(),
		newParentCommand("upgrade", "Follow the activation of the next rules version", newUpgradeStatusCommand()),
	}
}

func newParentCommand(use, short string, children ...*cobra.Command) *cobra.Command {
	// Without a Run function, cobra would accept an unknown subcommand.
	command := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	command.AddCommand(children...)
	return command
}

// governedChain is the membership that the trusted genesis and the verified transitions give.
type governedChain struct {
	ctx     context.Context
	client  *client.Client
	trusted *client.Network
	name    string
	history *membership.History
	latest  *client.EpochInfo
}

func (g *governedChain) getState() *membership.State { return g.history.GetLatest().State }

// runWithChain is runWithClient with the membership of the latest epoch.
func (i *invocation) runWithChain(action func(context.Context, *governedChain) error) error {
	return i.runWithClient(func(ctx context.Context, connected *client.Client, trusted *client.Network) error {
		document, network, err := genesis.ParseDocument(trusted.Genesis)
		if err != nil {
			return err
		}
		governed := &governedChain{ctx: ctx, client: connected, trusted: trusted, name: document.ChainName, history: membership.NewHistory(membership.GetState(network), sigverify.New())}
		if err := governed.updateHistory(); err != nil {
			return err
		}
		return action(ctx, governed)
	})
}

// updateParameters gives network the fee and minimum balance of the latest epoch, for estimates. The next request reports a failure.
func updateParameters(ctx context.Context, connected *client.Client, network *client.Network) {
	if latest, err := connected.FetchLatestEpoch(ctx); err == nil {
		network.Parameters = latest.Parameters
	}
}

func (g *governedChain) updateHistory() (err error) {
	if g.latest, err = g.client.FetchAllEpochs(g.ctx); err != nil {
		return err
	}
	knownEpoch := g.getState().Network.Epoch
	return g.history.AddEncodedTransitions(knownEpoch+1, g.latest.Transitions[knownEpoch:])
}

func (g *governedChain) newChangeFile(lifetime time.Duration) (*changeFile, error) {
	if lifetime < time.Second {
		return nil, fmt.Errorf("--expires-in is %s, expected at least 1s", lifetime)
	}
	change := membership.Change{ExpiresAt: uint64(time.Now().Add(lifetime).Unix()), Approvals: []membership.Approval{}}
	return &changeFile{FormatVersion: changeFileVersion, ChainID: g.history.GetGenesis().ChainID, Change: change}, nil
}

// findChange returns the epoch that the change with id began, or nil.
func (g *governedChain) findChange(id chain.Hash) *chain.Network {
	for _, entry := range g.history.ListEntries() {
		if slices.ContainsFunc(entry.State.Changes, func(change *membership.Change) bool { return change.ComputeID(entry.Network.ChainID) == id }) {
			return entry.Network
		}
	}
	return nil
}

// submitChange sends file until a verified transition contains it, and prints it.
func (i *invocation) submitChange(governed *governedChain, file *changeFile) error {
	ctx, id := governed.ctx, file.computeID()
	if chainID := governed.history.GetGenesis().ChainID; file.ChainID != chainID {
		return fmt.Errorf("the change is for chain id %s, but the genesis has chain id %s", file.ChainID, chainID)
	}
	if epoch := governed.findChange(id); epoch != nil {
		refusal := &membership.Refusal{Cause: membership.CauseReplayed, Detail: fmt.Sprintf("it was applied at height %d", epoch.FirstHeight-1)}
		return errors.Join(refusal, i.waitForSpends(governed, &file.Change, epoch))
	}
	i.removeUnauthorizedSignatures(&file.Change, governed.getState())
	var lastErr error
	wasAccepted := false
	for pollCount := 0; ctx.Err() == nil; pollCount++ {
		var submitErr error
		if pollCount%changeResendPolls == 0 {
			if submitErr = governed.client.SubmitChange(ctx, file.Append(nil)); submitErr == nil {
				wasAccepted, submitErr = true, governed.explainDelay(&file.Change)
			}
		}
		// A refusal as replayed may be about this very change, so the history is read after it.
		updateErr := governed.updateHistory()
		// A change that a validator has accepted stays pending while others are absent, and applies when they return.
		refusal, isRefused := errors.AsType[*membership.Refusal](submitErr)
		if epoch := governed.findChange(id); epoch != nil {
			return errors.Join(i.printChange(file.ChainID, &file.Change, epoch), i.waitForSpends(governed, &file.Change, epoch))
		} else if isRefused && updateErr == nil && refusal.IsFinal() {
			return submitErr
		} else if isRefused && updateErr == nil && !wasAccepted && refusal.Cause != membership.CauseExpired {
			// The next blocks decide an expiry, so the command waits for that.
			return fmt.Errorf("%w. No node has accepted this submission, but a node that holds the change from another one can apply it until %s",
				submitErr, membership.FormatSeconds(file.ExpiresAt))
		} else if err := errors.Join(submitErr, updateErr); err != nil && ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-time.After(changePollInterval):
		case <-ctx.Done():
		}
	}
	outlook := "but can until %s; submitting it again is safe"
	if file.CheckExpiry(types.NewTimestamp(time.Now())) != nil {
		outlook = "and does so only if validators voted for it before its expiry at %s"
	}
	return errors.Join(fmt.Errorf("change %s has not taken effect yet, "+outlook+": %w", id, membership.FormatSeconds(file.ExpiresAt), context.Cause(ctx)), lastErr)
}

// explainDelay returns an error if the validators that a node sees as active are too few for change. An observer accepts it anyway.
func (g *governedChain) explainDelay(change *membership.Change) error {
	list, err := g.client.ListValidators(g.ctx)
	if err != nil {
		return err
	}
	state := g.getState()
	now := membership.Context{Time: types.NewTimestamp(time.Now()), Banned: make([]bool, len(state.Members)), Active: make([]bool, len(state.Members))}
	for _, validator := range list.Validators {
		if index, found := state.Network.Validators.FindIndex(validator.PublicKey); found {
			now.Banned[index], now.Active[index] = validator.IsBanned, validator.IsActive
		}
	}
	now.Faulty = now.Banned
	_, err = state.Apply([]*membership.Change{change}, now)
	if refusal, found := errors.AsType[*membership.Refusal](err); found && refusal.Cause == membership.CauseNoActiveQuorum {
		return fmt.Errorf("it waits with %s: %s", refusal.Cause, refusal.Detail)
	}
	return nil
}

// waitForSpends prints the result of each transfer from the treasury that change, which began epoch, has approved.
func (i *invocation) waitForSpends(governed *governedChain, change *membership.Change, epoch *chain.Network) (err error) {
	var spends []client.Transfer
	for _, spend := range transfer.BuildSpends(membership.GetState(epoch)) {
		if slices.ContainsFunc(change.Actions, func(action membership.Action) bool {
			return action.Recipient == spend.Recipient && action.Amount == spend.Amount
		}) {
			spends = append(spends, client.Transfer(spend))
		}
	}
	for _, result := range governed.client.SubmitMany(governed.ctx, spends, client.SubmitOptions{}) {
		err = errors.Join(err, i.printResult(result, buildTransferOutput(governed.trusted, result)))
	}
	return err
}

func newSignCommand() *cobra.Command {
	command, current := newOfflineCommand("sign FILE [--key FILE]", "Show a change in words, and add a signature to its file", "FILE")
	command.Long = command.Short + ".\nIt needs no network. Read the change without --key first."
	keyPath := command.Flags().String("key", "", "the key file to sign with")
	current.addGenesisFlag()
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		file, err := current.loadChangeFiles(arguments)
		if err != nil {
			return err
		}
		if path := current.trust.findGenesisPath(); path != "" {
			if network, err := genesis.Load(path); err != nil {
				return err
			} else if network.ChainID != file.ChainID {
				return fmt.Errorf("the change is for chain id %s, but %s has chain id %s", file.ChainID, path, network.ChainID)
			}
		}
		if command.Flags().Changed("key") {
			key, err := keys.Load(*keyPath)
			if err != nil {
				return err
			}
			file.addSignature(key)
			if err := fileio.WriteJSON(arguments[0], file); err != nil {
				return err
			}
		}
		return current.printChange(file.ChainID, &file.Change, nil)
	}
	return command
}

func newSubmitChangeCommand() *cobra.Command {
	command, current := newNodeCommand("submit FILE... --node URL", "Submit a signed change, and wait until it has taken effect", defaultChangeTimeout)
	command.Long, command.Args = command.Short+".\nSeveral copies of one change contribute all their signatures.\nA signature that is invalid, or of a key without authority, is ignored with a warning.", cobra.MinimumNArgs(1)
	current.addTrustFlags()
	command.RunE = func(_ *cobra.Command, paths []string) error {
		file, err := current.loadChangeFiles(paths)
		if err != nil {
			return err
		}
		return current.runWithChain(func(_ context.Context, governed *governedChain) error { return current.submitChange(governed, file) })
	}
	return command
}

type governanceOutput struct {
	Epoch               chain.Epoch           `json:"epoch"`
	IsHalted            bool                  `json:"is_halted"`
	Governance          membership.Governance `json:"governance"`
	NextSequence        uint64                `json:"next_sequence"`
	Parameters          client.Parameters     `json:"parameters"`
	MaxThresholdPercent client.Percent        `json:"max_threshold_percent"`
	Anchor              client.Anchor         `json:"anchor"`
	SummaryHash         chain.Hash            `json:"summary_hash"`
	Changes             []changeOutput        `json:"changes"`
}

func newListChangesCommand() *cobra.Command {
	command, current := newNodeCommand("list --node URL", "List the certified changes, the governance keys and the current anchor", defaultQueryTimeout)
	current.addTrustFlags()
	current.trust.isPinOptional = true
	command.RunE = func(*cobra.Command, []string) error {
		return current.runWithChain(func(_ context.Context, governed *governedChain) error {
			state, latest, text := governed.getState(), governed.latest, ""
			output := governanceOutput{
				state.Network.Epoch, latest.IsHalted, state.Governance, state.NextSequence, latest.Parameters, latest.MaxThreshold, latest.Anchor, latest.SummaryHash, []changeOutput{},
			}
			for _, entry := range governed.history.ListEntries() {
				for _, change := range entry.State.Changes {
					described := describeChange(entry.Network.ChainID, change, entry.Network)
					output.Changes, text = append(output.Changes, described), text+described.String()+"\n"
				}
			}
			return current.printOutput(output, "%s%s", text, formatTable([]string{
				fmt.Sprintf("epoch\t%d", output.Epoch), fmt.Sprintf("halted\t%t", output.IsHalted), "governance\t" + state.Governance.Describe(),
				fmt.Sprintf("next sequence\t%d", output.NextSequence), fmt.Sprintf("highest threshold\t%d%%", output.MaxThresholdPercent),
				fmt.Sprintf("summary hash\t%s", output.SummaryHash), fmt.Sprintf("anchor\t%s", output.Anchor),
			}))
		})
	}
	return command
}
