package membership

import (
	"slices"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// ListSigners returns the keys whose signatures count for change.
func (s *State) ListSigners(change *Change) []chain.PublicKey {
	if !change.IsOperatorChange() && !s.Governance.IsZero() {
		return s.Governance.Keys
	}
	var signers []chain.PublicKey
	for index := range s.Members {
		member := &s.Members[index]
		if !change.IsOperatorChange() && member.Weight != 0 {
			signers = append(signers, member.Key)
		} else if member.Key == change.ValidatorKey {
			return member.listSigners(&change.Actions[0])
		}
	}
	return signers
}

// listSigners returns the keys that must all sign an operator's action.
func (m *Member) listSigners(action *Action) []chain.PublicKey {
	switch action.Kind {
	case SetOperatorKey:
		return []chain.PublicKey{m.Key}
	case RotateKey:
		// Without the new key's signature, an operator could take the key of a validator that is about to be added.
		return []chain.PublicKey{m.OperatorKey, action.Key}
	default:
		return []chain.PublicKey{m.OperatorKey}
	}
}

// checkGovernanceAuthority refuses every signature of a foreign key, so that nobody can pad a change.
func (d *draft) checkGovernanceAuthority(change *Change) error {
	switch {
	case change.Sequence < d.NextSequence:
		return refuse(CauseReplayed, "sequence number %d is used, and the next one is %d", change.Sequence, d.NextSequence)
	case change.Sequence > d.NextSequence:
		return refuse(CauseSequenceGap, "it has sequence number %d, but the next one is %d", change.Sequence, d.NextSequence)
	case d.Governance.IsZero():
		return d.checkAdoption(change)
	}
	for _, approval := range change.Approvals {
		if !slices.Contains(d.Governance.Keys, approval.Key) {
			return refuse(CauseUnderSigned, "signer %s is not a governance key", approval.Key)
		}
	}
	if len(change.Approvals) < d.Governance.Threshold {
		return refuse(CauseUnderSigned, "%d of the %d governance keys have signed, expected %d", len(change.Approvals), len(d.Governance.Keys), d.Governance.Threshold)
	}
	return nil
}

// checkAdoption requires the consensus keys of five-sixths of the unbanned weight, and of a quorum.
func (d *draft) checkAdoption(change *Change) error {
	if len(change.Actions) != 1 || change.Actions[0].Kind != SetGovernance {
		return refuse(CauseUnderSigned, "the chain has no governance keys; its validators must first sign a change whose only action is %s", SetGovernance)
	}
	if d.isCertified {
		return nil
	}
	validators := d.Network.Validators
	var signedWeight, unbannedWeight chain.Weight
	for _, approval := range change.Approvals {
		index, found := validators.FindIndex(approval.Key)
		if !found {
			return RefuseTemporarily(CauseUnderSigned, "signer %s is not the consensus key of a validator", approval.Key)
		}
		if !d.context.Banned[index] {
			signedWeight += validators.Weights[index]
		}
	}
	for index, weight := range validators.Weights {
		if !d.context.Banned[index] {
			unbannedWeight += weight
		}
	}
	if required := validators.GetSupermajority(unbannedWeight); signedWeight < required {
		return RefuseTemporarily(CauseUnderSigned, "unbanned validators of weight %d have signed the adoption, expected %d", signedWeight, required)
	}
	return nil
}

func (d *draft) checkOperatorAuthority(change *Change) error {
	action := &change.Actions[0]
	index := slices.IndexFunc(d.Members, func(member Member) bool { return member.Key == change.ValidatorKey })
	if d.IsRetired(change.ValidatorKey) {
		return refuse(CauseReplayed, "consensus key %s has already left the validator set", change.ValidatorKey)
	} else if index < 0 || !strings.EqualFold(d.Members[index].Name, action.Name) {
		return RefuseTemporarily(CauseConflict, "no validator has the name %s and the consensus key %s", action.Name, change.ValidatorKey)
	}
	member := &d.Members[index]
	signers := member.listSigners(action)
	switch {
	case action.Kind == SetOperatorKey && member.OperatorKey != zeroKey:
		return refuse(CauseReplayed, "validator %s already has an operator key, which only %s replaces", member.Name, ReinstateValidator)
	case action.Kind != SetOperatorKey && member.OperatorKey == zeroKey:
		return RefuseTemporarily(CauseUnderSigned, "validator %s has no operator key; set one with %s", member.Name, SetOperatorKey)
	}
	if action.Key == member.OperatorKey && action.Kind == RotateKey || action.OperatorKey == member.Key {
		return refuse(CauseConflict, "the operator key and the consensus key must differ")
	}
	if len(change.Approvals) != len(signers) || slices.ContainsFunc(signers, func(key chain.PublicKey) bool { return !change.HasApproval(key) }) {
		return refuse(CauseUnderSigned, "%s of validator %s needs exactly the signatures of %s", action.Kind, member.Name, signers)
	}
	if action.Kind == Leave {
		return nil
	}
	// Otherwise the thief of a key, or its owner, could prepare to escape the ban.
	if !d.isCertified && !slices.Contains(d.cleanIndexes, index) && d.context.Banned[index] {
		return refuse(CauseConflict, "validator %s is banned, so only %s changes its keys", member.Name, ReinstateValidator)
	}
	if d.context.Time.ToSeconds() < member.nextOperatorTime {
		return refuse(CauseChurnLimit, "validator %s can rotate its key again at %s", member.Name, FormatSeconds(member.nextOperatorTime))
	}
	return nil
}
