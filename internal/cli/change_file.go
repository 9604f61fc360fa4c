package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/types"
)

const (
	changeFileVersion = 1
	maxChangeFileSize = 1 << 20
)

// changeFile is a change on its way from signer to signer. It has no description, which could differ from what is signed.
type changeFile struct {
	FormatVersion int        `json:"format_version"`
	ChainID       chain.Hash `json:"chain_id"`
	membership.Change
}

// ParsePublicKey parses a key as `bulrush keygen` prints it, or in hex.
func ParsePublicKey(text string) (chain.PublicKey, error) {
	key, _, err := types.ParseAddressOrHex(chain.Hash{}, strings.TrimSpace(text))
	if errors.Is(err, types.ErrOtherNetwork) {
		key, err = types.ParseAddressOfAnyNetwork(strings.TrimSpace(text))
	}
	if err != nil {
		return key, err
	}
	return key, sigverify.ValidatePublicKey(key)
}

// ParseGovernance returns threshold of the keys in texts. Threshold 0 selects more than half.
func ParseGovernance(texts []string, threshold int) (membership.Governance, error) {
	if len(texts) == 0 && threshold == 0 {
		return membership.Governance{}, nil
	}
	governance := membership.Governance{Threshold: cmp.Or(threshold, len(texts)/2+1)}
	for _, text := range texts {
		key, err := ParsePublicKey(text)
		if err != nil {
			return governance, err
		}
		governance.Keys = append(governance.Keys, key)
	}
	return governance, governance.Validate()
}

// readChangeFile returns the change of the file at path without signatures, and its unchecked signatures.
func readChangeFile(path string) (_ *changeFile, approvals []membership.Approval, err error) {
	contents, err := fileio.ReadText(path, maxChangeFileSize)
	if err != nil {
		return nil, nil, err
	}
	var file changeFile
	if err = fileio.DecodeJSON(contents, &file); err == nil && file.FormatVersion != changeFileVersion {
		err = fmt.Errorf("format_version is %d, expected %d", file.FormatVersion, changeFileVersion)
	}
	approvals, file.Approvals = file.Approvals, []membership.Approval{}
	if err = cmp.Or(err, file.Validate()); err != nil {
		return nil, nil, sanitizedError{fmt.Errorf("change file %s: %w", path, err)}
	}
	return &file, approvals, nil
}

// loadChangeFiles returns the change of the files at paths with all their valid signatures, and warns of each other one.
// It fails if the files have only invalid signatures, which is the result of editing the change.
func (i *invocation) loadChangeFiles(paths []string) (merged *changeFile, signatureErr error) {
	verifier := sigverify.New()
	for _, path := range paths {
		file, approvals, err := readChangeFile(path)
		if err != nil {
			return nil, err
		}
		if merged = cmp.Or(merged, file); file.computeID() != merged.computeID() {
			return nil, fmt.Errorf("%s and %s hold different changes", paths[0], path)
		}
		for _, approval := range approvals {
			candidate := file.Change
			candidate.Approvals = []membership.Approval{approval}
			if err := candidate.VerifySignatures(file.ChainID, verifier); err != nil {
				signatureErr = fmt.Errorf("change file %s: %w", path, err)
				i.command.PrintErrf("warning: ignoring the invalid signature of %s in %s\n", types.FormatPortableAddress(approval.Key), path)
			} else {
				merged.AddApproval(approval)
			}
		}
	}
	if len(merged.Approvals) == 0 && signatureErr != nil {
		return nil, signatureErr
	}
	return merged, nil
}

// removeUnauthorizedSignatures removes the signatures for which the chain would refuse change in state, and warns of each.
func (i *invocation) removeUnauthorizedSignatures(change *membership.Change, state *membership.State) {
	// A change with another sequence number belongs to another state, whose keys may differ.
	if !change.IsOperatorChange() && change.Sequence != state.NextSequence {
		return
	}
	signers := state.ListSigners(change)
	change.Approvals = slices.DeleteFunc(change.Approvals, func(approval membership.Approval) bool {
		isUnauthorized := !slices.Contains(signers, approval.Key)
		if isUnauthorized {
			i.command.PrintErrf("warning: ignoring the signature of %s, which has no authority for this change\n", types.FormatPortableAddress(approval.Key))
		}
		return isUnauthorized
	})
}

func (f *changeFile) computeID() chain.Hash { return f.ComputeID(f.ChainID) }

func (f *changeFile) addSignature(key *keys.PrivateKey) { f.Sign(f.ChainID, key.GetPublicKey(), key) }

// createFile replaces no file, because that one could hold signatures or a key.
func (f *changeFile) createFile(path string) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, fmt.Errorf("%s already exists", path))
	}
	return fileio.WriteJSON(path, f)
}

// changeOutput describes a change in words.
type changeOutput struct {
	ID           chain.Hash       `json:"id"`
	ChainID      chain.Hash       `json:"chain_id"`
	Sequence     uint64           `json:"sequence"`
	ValidatorKey chain.PublicKey  `json:"validator_key,omitzero"`
	ExpiresAt    string           `json:"expires_at"`
	Actions      []string         `json:"actions"`
	Signers      []client.Address `json:"signers"`
	// NotBefore is set by propose if the churn limit defers the change.
	NotBefore string `json:"not_before,omitempty"`
	// The remaining fields are set once the change has taken effect. Height is that of the block that carried it.
	Epoch  chain.Epoch  `json:"epoch,omitempty"`
	Height chain.Height `json:"height,omitempty"`
	Time   string       `json:"time,omitempty"`
}

// describeChange takes the epoch that change began, or nil.
func describeChange(chainID chain.Hash, change *membership.Change, epoch *chain.Network) changeOutput {
	output := changeOutput{
		ID: change.ComputeID(chainID), ChainID: chainID, Sequence: change.Sequence, ValidatorKey: change.ValidatorKey,
		ExpiresAt: membership.FormatSeconds(change.ExpiresAt), Signers: []client.Address{},
	}
	for index := range change.Actions {
		output.Actions = append(output.Actions, change.Actions[index].Describe(chainID))
	}
	for _, approval := range change.Approvals {
		output.Signers = append(output.Signers, approval.Key)
	}
	if epoch != nil {
		output.Epoch, output.Height, output.Time = epoch.Epoch, epoch.FirstHeight-1, membership.FormatSeconds(epoch.StartTime.ToSeconds())
	}
	return output
}

func (o changeOutput) String() string {
	var text strings.Builder
	if o.ValidatorKey == (chain.PublicKey{}) {
		fmt.Fprintf(&text, "Governance change %d, with id %s\n", o.Sequence, o.ID)
	} else {
		fmt.Fprintf(&text, "Operator's change of the validator with key %s, with id %s\n", types.FormatPortableAddress(o.ValidatorKey), o.ID)
	}
	for index, action := range o.Actions {
		fmt.Fprintf(&text, "  %d. %s\n", index+1, action)
	}
	if o.Epoch != 0 {
		fmt.Fprintf(&text, "Applied at height %d and %s, with %s. It began epoch %d.\n", o.Height, o.Time, formatCount(len(o.Signers), "signature"), o.Epoch)
	} else {
		fmt.Fprintf(&text, "It is for the chain with id %s, expires at %s, and has %s.\n", o.ChainID, o.ExpiresAt, formatCount(len(o.Signers), "signature"))
	}
	if o.NotBefore != "" {
		fmt.Fprintf(&text, "The churn limit refuses it before %s, so submit it after that time.\n", o.NotBefore)
	}
	return text.String()
}

func (i *invocation) printChange(chainID chain.Hash, change *membership.Change, epoch *chain.Network) error {
	output := describeChange(chainID, change, epoch)
	return i.printOutput(output, "%s", output)
}
