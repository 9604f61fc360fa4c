package membership

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/types"
)

// Context describes the block that carries the changes.
type Context struct {
	Era    chain.Era
	Height chain.Height
	Time   chain.Timestamp
	// Banned and Active are indexed by the validators of the block's epoch. Banned includes the bans that
	// the block announces. Active marks those that have taken part recently.
	Banned, Active []bool
	// Faulty marks the banned validators and the known equivocators. It is nil in the check of a block of rules version 2.
	Faulty []bool
	// Suspended marks the validators that will not lead in the next era. It is nil in the check of a block. Only
	// a proposer under rules version 2 sets it, because a later version limits the suspensions in the new set.
	Suspended []bool
}

// Apply returns the state of the epoch after the block of context, which carries changes. The caller
// checks their signatures. Each error is a *Refusal.
func (s *State) Apply(changes []*Change, context Context) (*State, error) {
	if size := len(EncodeChanges(changes)); len(changes) == 0 || len(changes) > MaxBlockChanges || size > MaxChangesSize {
		return nil, refuse(CauseMalformed, "the block has %d changes in %d bytes, expected 1 to %d in at most %d", len(changes), size, MaxBlockChanges, MaxChangesSize)
	}
	return s.beginDraft(context).applyChanges(changes)
}

// SelectChanges returns those of pending that the block of context can carry together, in their order.
func (s *State) SelectChanges(pending []*Change, context Context) (selected []*Change) {
	next, size := s.beginDraft(context), 0
	for _, change := range pending {
		candidate, changeSize := next.cloneDraft(), len(change.Append(nil))
		if len(selected) < MaxBlockChanges && size+changeSize <= MaxChangesSize && candidate.applyChange(change) == nil {
			next, size, selected = candidate, size+changeSize, append(selected, change)
		}
	}
	return selected
}

var vacantMember = Member{Key: chain.VacantKey}

// draft is the state of the next epoch while changes are applied to it. Its Network is still the previous one.
type draft struct {
	State
	context    Context
	parameters chain.Parameters
	isHalted   bool
	// cleanIndexes lists the added and the reinstated validators, which start without bans or strikes.
	cleanIndexes []int
	// isCertified is set in the replay of a transition. It skips the rules that need the standings, which a transition lacks.
	isCertified bool
}

func (s *State) beginDraft(context Context) *draft {
	next := &draft{State: *s, context: context, parameters: s.Network.Parameters, isHalted: s.Network.IsHalted}
	next.Changes, next.Spends = nil, nil
	return next.cloneDraft()
}

func (d *draft) cloneDraft() *draft {
	clone := *d
	clone.Members, clone.cleanIndexes = slices.Clone(d.Members), slices.Clip(d.cleanIndexes)
	clone.Changes, clone.Spends = slices.Clip(d.Changes), slices.Clip(d.Spends)
	return &clone
}

// FormatSeconds returns a time in Unix seconds in RFC 3339. It shows any time after the year 9999 as the end of that year.
func FormatSeconds(seconds uint64) string {
	return chain.Timestamp(1000 * min(seconds, types.MaxTimestamp.ToSeconds())).ToTime().Format("2006-01-02T15:04:05Z")
}

func (d *draft) applyChanges(changes []*Change) (*State, error) {
	for _, change := range changes {
		if err := d.applyChange(change); err != nil {
			return nil, err
		}
	}
	return d.finishState()
}

// applyChange leaves the draft unusable after an error.
func (d *draft) applyChange(change *Change) error {
	if d.isHalted {
		return refuse(CauseHalted, "the chain is halted")
	}
	if err := change.validateStructure(); err != nil {
		return refuse(CauseMalformed, "%v", err)
	}
	checkAuthority, budget := d.checkGovernanceAuthority, &d.governanceChurn
	if change.IsOperatorChange() {
		checkAuthority, budget = d.checkOperatorAuthority, &d.operatorChurn
	}
	if err := checkAuthority(change); err != nil {
		return err
	}
	// This follows the check of the authority, so that nobody else can make the consensus loop spend that time.
	if err := change.validateActions(); err != nil {
		return err
	}
	if err := change.CheckExpiry(d.context.Time); err != nil {
		return err
	}
	previousMembers := slices.Clone(d.Members)
	for index := range change.Actions {
		if err := d.applyAction(&change.Actions[index]); err != nil {
			return err
		}
	}
	if !change.IsOperatorChange() {
		d.NextSequence++
	}
	d.Changes = append(d.Changes, change)
	usage := measureChurn(previousMembers, d.Members)
	if usage.isZero() {
		return nil
	}
	if _, err := buildValidatorSet(d.Members); err != nil {
		return RefuseTemporarily(CauseConflict, "%v", err)
	}
	if err := budget.spendChurn(usage, previousMembers, d.context.Time.ToSeconds(), &d.parameters); err != nil {
		return err
	}
	return d.checkActiveQuorum()
}

func (d *draft) applyAction(action *Action) error {
	if action.Key != zeroKey {
		if d.IsRetired(action.Key) || slices.ContainsFunc(d.Members, func(member Member) bool { return member.Key == action.Key }) {
			return refuse(CauseConflict, "key %s is or was the consensus key of a validator, and no key is used twice", action.Key)
		}
	}
	switch action.Kind {
	case AddValidator:
		if _, found := d.FindMember(action.Name); found {
			return RefuseTemporarily(CauseConflict, "there is already a validator named %s", action.Name)
		}
		d.addMember(Member{Name: action.Name, Key: action.Key, Weight: action.Weight, OperatorKey: action.OperatorKey, Address: action.Address})
	case SetParameter:
		if err := setParameter(&d.parameters, action.Name, action.Value); err != nil {
			return refuse(CauseConflict, "%v", err)
		}
	case SetGovernance:
		d.Governance = action.Governance
	case SpendTreasury:
		d.Spends = append(d.Spends, Spend{Recipient: action.Recipient, Amount: action.Amount})
	case Halt:
		d.isHalted = true
	default:
		return d.updateMember(action)
	}
	return nil
}

// addMember takes the lowest vacant index, or appends.
func (d *draft) addMember(member Member) {
	index := slices.Index(d.Members, vacantMember)
	if index < 0 {
		index, d.Members = len(d.Members), append(d.Members, member)
	}
	d.Members[index], d.cleanIndexes = member, append(d.cleanIndexes, index)
}

func (d *draft) updateMember(action *Action) error {
	index, found := d.FindMember(action.Name)
	if !found {
		return refuse(CauseConflict, "there is no validator named %s", action.Name)
	}
	member := &d.Members[index]
	if action.Kind == RemoveValidator || action.Kind == Leave {
		d.retiredKeys, *member = &keyList{member.Key, d.retiredKeys}, vacantMember
		return nil
	}
	if action.Key != zeroKey {
		d.retiredKeys, member.Key = &keyList{member.Key, d.retiredKeys}, action.Key
	}
	if action.OperatorKey != zeroKey {
		member.OperatorKey = action.OperatorKey
	}
	if action.Weight != 0 {
		member.Weight = action.Weight
	}
	if action.Kind == RotateKey {
		member.nextOperatorTime = d.context.Time.ToSeconds() + d.parameters.GetChurnPeriodSeconds()
	}
	if action.Kind == ReinstateValidator {
		d.cleanIndexes = append(d.cleanIndexes, index)
	}
	return nil
}

// checkActiveQuorum requires a set that can lead and finalize. It counts no new key as active, because nothing shows that its process runs.
func (d *draft) checkActiveQuorum() error {
	if d.isCertified {
		return nil
	}
	var activeWeight, leadingWeight, faultyWeight, totalWeight chain.Weight
	for index, member := range d.Members {
		totalWeight += member.Weight
		// A rotated key inherits the evidence against its predecessor.
		if index < len(d.context.Faulty) && d.context.Faulty[index] && !slices.Contains(d.cleanIndexes, index) {
			faultyWeight += member.Weight
		}
		if index, found := d.Network.Validators.FindIndex(member.Key); found && d.context.Active[index] && !d.context.Banned[index] {
			activeWeight += member.Weight
			if d.context.Suspended == nil || !d.context.Suspended[index] {
				leadingWeight += member.Weight
			}
		}
	}
	switch {
	case 3*activeWeight <= 2*totalWeight:
		return refuse(CauseNoActiveQuorum, "the active validators that keep their keys would have weight %d of %d, expected more than two-thirds; "+
			"change less weight at a time, or remove absent validators first", activeWeight, totalWeight)
	case 100*faultyWeight >= chain.Weight(chain.NetworkThreshold)*totalWeight:
		return refuse(CauseNoActiveQuorum, "the equivocators would have weight %d of %d, expected under %d%%; remove or reinstate banned validators first",
			faultyWeight, totalWeight, chain.NetworkThreshold)
	case 3*leadingWeight <= totalWeight:
		return refuse(CauseNoActiveQuorum, "the active validators that are not suspended would have weight %d of %d, expected more than a third", leadingWeight, totalWeight)
	}
	return nil
}

func buildValidatorSet(members []Member) (*chain.ValidatorSet, error) {
	keys, weights := make([]chain.PublicKey, len(members)), make([]chain.Weight, len(members))
	for index := range members {
		keys[index], weights[index] = members[index].Key, members[index].Weight
	}
	return chain.NewValidatorSet(keys, weights)
}

func (d *draft) finishState() (*State, error) {
	next, network := d.State, *d.Network
	validators, err := buildValidatorSet(d.Members)
	if err != nil {
		return nil, refuse(CauseConflict, "%v", err)
	}
	network.Validators, network.Parameters, network.IsHalted = validators, d.parameters, d.isHalted
	network.FirstEra, network.FirstHeight, network.StartTime = d.context.Era+1, d.context.Height+1, d.context.Time
	next.step = encodeStep(d.Network, &network, EncodeChanges(d.Changes))
	next.Network = linkEpoch(d.Network, &network, next.step)
	network.Membership = &next
	for index, key := range d.Network.Validators.Keys {
		if member := &d.Members[index]; member.Key != key && member.Weight != 0 && !slices.Contains(d.cleanIndexes, index) {
			network.RotatedIndexes = append(network.RotatedIndexes, chain.ValidatorIndex(index))
		}
	}
	return &next, nil
}
