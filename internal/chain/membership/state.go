// Package membership defines the signed changes of a chain's validators, keys and parameters, the
// state that they change, and the transitions by which anyone follows them from the genesis.
//
// An epoch is a run of eras with one State. Only an era's last block carries changes, and each such
// block ends its epoch. So the state depends on nothing but the genesis and the list of transitions.
// The package reads no clock and does no I/O.
package membership

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
)

const (
	// MaxGovernanceKeys limits Governance.Keys.
	MaxGovernanceKeys = 64
	// MaxAddressLength limits the length of a host:port address.
	MaxAddressLength = 255
)

var (
	namePattern    = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	addressPattern = regexp.MustCompile(`^[A-Za-z0-9._:\[\]-]+:[0-9]{1,5}$`)
)

// ValidateName checks a chain name or a validator name.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%.80q is not 1 to 64 ASCII letters, digits, '.', '_' or '-' starting with a letter or digit", name)
	}
	return nil
}

// validateAddressText is a rule of block validity, so it does not depend on the parser of package net.
func validateAddressText(address string) error {
	if len(address) > MaxAddressLength || !addressPattern.MatchString(address) {
		return fmt.Errorf("%.80q is not host:port in at most %d bytes", address, MaxAddressLength)
	}
	return nil
}

// Governance authorizes a change that Threshold of its Keys have signed. It is zero on a chain that has adopted none.
type Governance struct {
	Threshold int               `json:"threshold"`
	Keys      []chain.PublicKey `json:"keys"`
}

// IsZero reports whether g has neither a threshold nor keys.
func (g Governance) IsZero() bool { return g.Threshold == 0 && len(g.Keys) == 0 }

// Validate checks the threshold, and that the keys are valid and distinct.
func (g Governance) Validate() error {
	if g.Threshold < 1 || g.Threshold > len(g.Keys) || len(g.Keys) > MaxGovernanceKeys {
		return fmt.Errorf("the threshold is %d of %d keys, expected 1 to all of at most %d keys", g.Threshold, len(g.Keys), MaxGovernanceKeys)
	}
	for index, key := range g.Keys {
		if err := sigverify.ValidatePublicKey(key); err != nil {
			return err
		}
		if slices.Contains(g.Keys[:index], key) {
			return fmt.Errorf("key %s is listed twice", key)
		}
	}
	return nil
}

// Append appends the canonical encoding.
func (g Governance) Append(buffer []byte) []byte {
	buffer = codec.AppendCount(codec.AppendCount(buffer, g.Threshold), len(g.Keys))
	for index := range g.Keys {
		buffer = append(buffer, g.Keys[index][:]...)
	}
	return buffer
}

func readGovernance(reader *codec.Reader) Governance {
	governance := Governance{Threshold: int(reader.ReadUvarint(MaxGovernanceKeys))}
	for range reader.ReadCount(MaxGovernanceKeys, len(chain.PublicKey{})) {
		governance.Keys = append(governance.Keys, readKey(reader))
	}
	return governance
}

// Member is one validator. It keeps its name and its index when its key changes. A vacant index has chain.VacantKey and no name.
type Member struct {
	Name   string
	Key    chain.PublicKey
	Weight chain.Weight
	// OperatorKey is zero until the validator has set one.
	OperatorKey chain.PublicKey
	// Address is the host:port of the genesis, or of the change that added the validator.
	Address string

	// nextOperatorTime is the first time, in Unix seconds, at which the operator may change a key again.
	nextOperatorTime uint64
}

// Spend is a payment from the treasury that governance has approved.
type Spend struct {
	Recipient chain.PublicKey
	Amount    uint64
}

// State is the membership of one epoch. It is immutable.
type State struct {
	Network *chain.Network
	// Members has the order of Network.Validators.
	Members    []Member
	Governance Governance
	// NextSequence is the sequence number of the next change of the governance keys.
	NextSequence uint64

	// The next fields describe the step from the previous epoch, and are empty in epoch 0.

	// Changes are those that began the epoch. A history of NewStoredHistory omits them.
	Changes []*Change
	Spends  []Spend

	governanceChurn, operatorChurn churnBudget
	// retiredKeys are the consensus keys of earlier epochs that have left the set.
	retiredKeys *keyList
	// step is the encoding of the step from the previous epoch.
	step []byte
}

// NewGenesisState returns the state of epoch 0, and sets network.Membership. members has the order of network.Validators,
// whose keys and weights replace its own. If it is nil, the validators are named by their indexes.
func NewGenesisState(network *chain.Network, members []Member, governance Governance) *State {
	state := &State{Network: network, Members: make([]Member, network.Validators.Len()), Governance: governance}
	for index := range state.Members {
		member := Member{Name: fmt.Sprintf("validator-%d", index)}
		if members != nil {
			member = members[index]
		}
		member.Key, member.Weight = network.Validators.Keys[index], network.Validators.Weights[index]
		state.Members[index] = member
	}
	network.Membership = state
	return state
}

// GetState returns the state of network. Without one, network is treated as a genesis without names and governance keys.
func GetState(network *chain.Network) *State {
	if state, found := network.Membership.(*State); found {
		return state
	}
	return NewGenesisState(new(*network), nil, Governance{})
}

// FindMember returns the index of the validator with name, ignoring letter case.
func (s *State) FindMember(name string) (index int, found bool) {
	index = slices.IndexFunc(s.Members, func(member Member) bool { return member.Weight != 0 && strings.EqualFold(member.Name, name) })
	return index, index >= 0
}

// IsRetired reports whether key was a consensus key and has left the set.
func (s *State) IsRetired(key chain.PublicKey) bool {
	for retired := s.retiredKeys; retired != nil; retired = retired.rest {
		if retired.key == key {
			return true
		}
	}
	return false
}

// keyList is an immutable linked list, so that each epoch shares the keys of the previous one.
type keyList struct {
	key  chain.PublicKey
	rest *keyList
}
