package membership

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

const (
	// MaxActions limits the actions of one change.
	MaxActions = 256
	// MaxBlockChanges limits the changes of one block.
	MaxBlockChanges = 64
	// MaxChangesSize limits the output of EncodeChanges. An adoption that chain.MaxValidators have signed fits.
	MaxChangesSize = chain.MaxBlockChangesSize
	// MaxSpendAmount is the highest amount of a transfer.
	MaxSpendAmount = 1<<53 - 1

	minActionSize = 11
)

// Change is a list of actions that take effect together or not at all.
type Change struct {
	// Sequence numbers the changes of the governance keys from 0. It is 0 in an operator's change.
	Sequence uint64 `json:"sequence"`
	// ValidatorKey is set in an operator's change, which applies only while its validator has this
	// consensus key. No key is used twice, so it prevents a replay as Sequence does.
	ValidatorKey chain.PublicKey `json:"validator_key,omitzero"`
	// ExpiresAt is the last time at which the change applies, in Unix seconds. Validity uses the block time, and nodes also their clocks.
	ExpiresAt uint64   `json:"expires_at"`
	Actions   []Action `json:"actions"`
	// Approvals are in ascending order of key.
	Approvals []Approval `json:"signatures"`
}

// Approval is one key's signature of a change.
type Approval struct {
	Key       chain.PublicKey `json:"key"`
	Signature chain.Signature `json:"signature"`
}

// IsOperatorChange reports whether an operator, and not the governance keys, authorizes the change.
func (c *Change) IsOperatorChange() bool { return c.ValidatorKey != zeroKey }

// ComputeID returns the hash of chainID and of every field but Approvals.
func (c *Change) ComputeID(chainID chain.Hash) chain.Hash {
	return chain.HashParts(chain.DomainChange, chainID[:], c.appendContent(nil))
}

// CheckExpiry returns a *Refusal if the change has expired at now.
func (c *Change) CheckExpiry(now chain.Timestamp) error {
	if seconds := now.ToSeconds(); seconds > c.ExpiresAt {
		return refuse(CauseExpired, "it expired at %s, and the time is %s", FormatSeconds(c.ExpiresAt), FormatSeconds(seconds))
	}
	return nil
}

func compareApproval(approval Approval, key chain.PublicKey) int {
	return bytes.Compare(approval.Key[:], key[:])
}

// AddApproval adds approval, or replaces the one with its key.
func (c *Change) AddApproval(approval Approval) {
	if index, found := slices.BinarySearchFunc(c.Approvals, approval.Key, compareApproval); found {
		c.Approvals[index] = approval
	} else {
		c.Approvals = slices.Insert(c.Approvals, index, approval)
	}
}

// Sign adds the approval of signer, whose public key is key, and returns c.
func (c *Change) Sign(chainID chain.Hash, key chain.PublicKey, signer chain.Signer) *Change {
	c.AddApproval(Approval{Key: key, Signature: signer.Sign(chain.BuildSigningMessage(chain.DomainChange, c.ComputeID(chainID)))})
	return c
}

// HasApproval reports whether Approvals has an entry for key.
func (c *Change) HasApproval(key chain.PublicKey) bool {
	_, found := slices.BinarySearchFunc(c.Approvals, key, compareApproval)
	return found
}

// AppendSignatureChecks appends the check of each approval. The checks point into c.
func (c *Change) AppendSignatureChecks(checks []chain.SignatureCheck, chainID chain.Hash) []chain.SignatureCheck {
	message := chain.BuildSigningMessage(chain.DomainChange, c.ComputeID(chainID))
	for index := range c.Approvals {
		checks = append(checks, chain.SignatureCheck{Key: &c.Approvals[index].Key, Message: message, Signature: &c.Approvals[index].Signature})
	}
	return checks
}

// VerifySignatures checks each approval. State.Apply decides whether their keys suffice.
func (c *Change) VerifySignatures(chainID chain.Hash, verifier chain.Verifier) error {
	if !verifier.VerifyAll(c.AppendSignatureChecks(nil, chainID)) {
		return refuse(CauseBadSignature, "a signature does not match; the change was edited after it was signed, or is for another chain")
	}
	return nil
}

// Validate checks everything that depends on neither the state nor the validity of a signature.
func (c *Change) Validate() error {
	if err := c.validateStructure(); err != nil {
		return refuse(CauseMalformed, "%v", err)
	}
	return c.validateActions()
}

// validateActions is slow, because it decompresses every key.
func (c *Change) validateActions() error {
	for index := range c.Actions {
		if err := c.Actions[index].validateFields(); err != nil {
			return refuse(CauseMalformed, "action %d: %v", index+1, err)
		}
	}
	return nil
}

func (c *Change) validateStructure() error {
	switch {
	case len(c.Actions) == 0 || len(c.Actions) > MaxActions:
		return fmt.Errorf("the change has %d actions, expected 1 to %d", len(c.Actions), MaxActions)
	case c.IsOperatorChange() && (len(c.Actions) != 1 || c.Sequence != 0):
		return errors.New("a change with validator_key must have one action and sequence 0")
	case len(c.Approvals) > chain.MaxValidators:
		return fmt.Errorf("the change has %d signatures, expected at most %d", len(c.Approvals), chain.MaxValidators)
	}
	for index := range c.Actions {
		if kindRules[c.Actions[index].Kind].isOperatorAction != c.IsOperatorChange() {
			return fmt.Errorf("action %d: validator_key must be set for %s, %s and %s, and for no other kind", index+1, RotateKey, Leave, SetOperatorKey)
		}
	}
	for index := 1; index < len(c.Approvals); index++ {
		if compareApproval(c.Approvals[index-1], c.Approvals[index].Key) >= 0 {
			return fmt.Errorf("the signature of key %s is repeated or out of order", c.Approvals[index].Key)
		}
	}
	if size := len(EncodeChanges([]*Change{c})); size > MaxChangesSize {
		return fmt.Errorf("the change has %d bytes, expected at most %d", size, MaxChangesSize)
	}
	return nil
}

func (c *Change) appendContent(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, c.Sequence), c.ExpiresAt)
	buffer = codec.AppendCount(appendOptionalKey(buffer, c.ValidatorKey), len(c.Actions))
	for index := range c.Actions {
		buffer = c.Actions[index].appendEncoding(buffer)
	}
	return buffer
}

// Append appends the canonical encoding.
func (c *Change) Append(buffer []byte) []byte {
	buffer = codec.AppendCount(c.appendContent(buffer), len(c.Approvals))
	for index := range c.Approvals {
		buffer = append(append(buffer, c.Approvals[index].Key[:]...), c.Approvals[index].Signature[:]...)
	}
	return buffer
}

// ReadChange reads one change. It neither validates the change nor checks its signatures.
func ReadChange(reader *codec.Reader) *Change {
	change := &Change{Sequence: reader.ReadUint64(), ExpiresAt: reader.ReadUint64(), ValidatorKey: readOptionalKey(reader)}
	for range reader.ReadCount(MaxActions, minActionSize) {
		change.Actions = append(change.Actions, readAction(reader))
	}
	for range reader.ReadCount(chain.MaxValidators, len(chain.PublicKey{})+len(chain.Signature{})) {
		approval := Approval{Key: readKey(reader)}
		reader.ReadInto(approval.Signature[:])
		change.Approvals = append(change.Approvals, approval)
	}
	return change
}

// EncodeChanges returns the concatenated encodings of changes, as a block carries them.
func EncodeChanges(changes []*Change) (encoded []byte) {
	for _, change := range changes {
		encoded = change.Append(encoded)
	}
	return encoded
}

// DecodeChanges parses the output of EncodeChanges.
func DecodeChanges(encoded []byte) (changes []*Change, err error) {
	reader := codec.NewReader(encoded)
	if len(encoded) > MaxChangesSize {
		reader.Failf("changes have %d bytes, expected at most %d", len(encoded), MaxChangesSize)
	}
	for reader.Len() != 0 && reader.Err() == nil {
		if changes = append(changes, ReadChange(reader)); len(changes) > MaxBlockChanges {
			reader.Failf("more than %d changes", MaxBlockChanges)
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return changes, nil
}
