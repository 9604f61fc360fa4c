package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
)

// operatorCommand builds a change of one validator. It signs with the key files among its flags.
type operatorCommand struct {
	*invocation
	name, outputPath string
	lifetime         time.Duration
	signers          []*keys.PrivateKey
}

func newOperatorCommand(use, short string) *operatorCommand {
	command, current := newNodeCommand(use, short, defaultChangeTimeout)
	command.Long = short + ".\nIf a key is offline, pass its public key and --out, and continue with `bulrush governance sign` and `submit`."
	current.addTrustFlags()
	operator, flags := &operatorCommand{invocation: current}, command.Flags()
	flags.StringVar(&operator.name, "name", "", "the validator's name (default: the only one with that key)")
	flags.StringVar(&operator.outputPath, "out", "", "write the change to this file instead of submitting it")
	flags.DurationVar(&operator.lifetime, "expires-in", 24*time.Hour, "the time for signing and submitting the change")
	return operator
}

// resolveKey returns the public key of a flag, which holds that key or the path of its file.
func (o *operatorCommand) resolveKey(flagName string, isSigner bool) (chain.PublicKey, error) {
	text := o.command.Flag(flagName).Value.String()
	publicKey, parseErr := ParsePublicKey(text)
	switch {
	case text == "":
		return publicKey, fmt.Errorf("--%s is required", flagName)
	case parseErr == nil && isSigner && o.outputPath == "":
		return publicKey, fmt.Errorf("--%s is a public key, which cannot sign; pass its key file, or --out", flagName)
	case parseErr == nil:
		return publicKey, nil
	}
	key, err := keys.Load(text)
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(err, parseErr)
	}
	if err != nil {
		return publicKey, fmt.Errorf("--%s: %w", flagName, err)
	}
	if isSigner {
		o.signers = append(o.signers, key)
	}
	return key.GetPublicKey(), nil
}

// runAction applies action to the validator whose consensus key or operator key is ownKey.
func (o *operatorCommand) runAction(action membership.Action, ownKey chain.PublicKey) error {
	return o.runWithChain(func(_ context.Context, governed *governedChain) error {
		state := governed.getState()
		namedIndex, _ := state.FindMember(o.name)
		var matches []membership.Member
		for index, member := range state.Members {
			if (member.Key == ownKey || member.OperatorKey == ownKey) && (o.name == "" || index == namedIndex) {
				matches = append(matches, member)
			}
		}
		if len(matches) != 1 {
			return fmt.Errorf("%d validators of epoch %d have the key %s and match --name %q, expected one", len(matches), state.Network.Epoch, ownKey, o.name)
		}
		file, err := governed.newChangeFile(o.lifetime)
		if err != nil {
			return err
		}
		action.Name = matches[0].Name
		file.ValidatorKey, file.Actions = matches[0].Key, []membership.Action{action}
		for _, key := range o.signers {
			file.addSignature(key)
		}
		if o.outputPath == "" {
			return o.submitChange(governed, file)
		}
		if err := file.createFile(o.outputPath); err != nil {
			return err
		}
		return o.printChange(file.ChainID, &file.Change, nil)
	})
}

const operatorKeyUsage = "the operator's key file or public key (required)"

func newRotateKeyCommand() *cobra.Command {
	operator := newOperatorCommand("rotate-key --node URL --operator-key FILE --new-key FILE", "Replace your validator's consensus key")
	operator.command.Flags().String("operator-key", "", operatorKeyUsage)
	operator.command.Flags().String("new-key", "", "the new consensus key's file or public key (required)")
	operator.command.RunE = func(*cobra.Command, []string) error {
		operatorKey, operatorErr := operator.resolveKey("operator-key", true)
		newKey, newErr := operator.resolveKey("new-key", true)
		if err := errors.Join(operatorErr, newErr); err != nil {
			return err
		}
		return operator.runAction(membership.Action{Kind: membership.RotateKey, Key: newKey}, operatorKey)
	}
	return operator.command
}

func newLeaveCommand() *cobra.Command {
	operator := newOperatorCommand("leave --node URL --operator-key FILE", "Withdraw your validator from the set")
	operator.command.Flags().String("operator-key", "", operatorKeyUsage)
	operator.command.RunE = func(*cobra.Command, []string) error {
		operatorKey, err := operator.resolveKey("operator-key", true)
		if err != nil {
			return err
		}
		return operator.runAction(membership.Action{Kind: membership.Leave}, operatorKey)
	}
	return operator.command
}

func newSetOperatorKeyCommand() *cobra.Command {
	operator := newOperatorCommand("set-operator-key --node URL --key FILE --operator-key KEY", "Give your validator an operator key, if it has none")
	operator.command.Flags().String("key", "", "the consensus key's file or public key (required)")
	operator.command.Flags().String("operator-key", "", operatorKeyUsage)
	operator.command.RunE = func(*cobra.Command, []string) error {
		consensusKey, consensusErr := operator.resolveKey("key", true)
		operatorKey, operatorErr := operator.resolveKey("operator-key", false)
		if err := errors.Join(consensusErr, operatorErr); err != nil {
			return err
		}
		return operator.runAction(membership.Action{Kind: membership.SetOperatorKey, OperatorKey: operatorKey}, consensusKey)
	}
	return operator.command
}
