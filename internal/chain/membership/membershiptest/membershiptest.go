// Package membershiptest builds governed chains with the fake signatures of package testkit.
package membershiptest

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// DeriveKey returns a key that passes sigverify.ValidatePublicKey. Its signer is testkit.Signer{PublicKey: key}.
func DeriveKey(role string, index int) chain.PublicKey {
	key := chain.PublicKey(sha256.Sum256(fmt.Append(nil, role, "/", index)))
	for sigverify.ValidatePublicKey(key) != nil {
		key = sha256.Sum256(key[:])
	}
	return key
}

// GetName returns the name of the genesis validator at index.
func GetName(index int) string { return fmt.Sprint("v", index) }

// AddGovernance gives network, a genesis, names, operator keys and 2 of 3 governance keys.
func AddGovernance(network *chain.Network) *membership.State {
	members := make([]membership.Member, network.Validators.Len())
	for index := range members {
		members[index] = membership.Member{Name: GetName(index), OperatorKey: DeriveKey("operator", index)}
	}
	keys := []chain.PublicKey{DeriveKey("governance", 0), DeriveKey("governance", 1), DeriveKey("governance", 2)}
	return membership.NewGenesisState(network, members, membership.Governance{Threshold: 2, Keys: keys})
}

// SignChange adds the fake signatures of keys to change and returns it.
func SignChange(chainID chain.Hash, change *membership.Change, keys ...chain.PublicKey) *membership.Change {
	for _, key := range keys {
		change.Sign(chainID, key, &testkit.Signer{PublicKey: key})
	}
	return change
}

// BuildChange returns the next change of state's governance keys, with enough signatures and no expiry.
func BuildChange(state *membership.State, actions ...membership.Action) *membership.Change {
	change := &membership.Change{Sequence: state.NextSequence, ExpiresAt: math.MaxUint64, Actions: actions}
	return SignChange(state.Network.ChainID, change, state.Governance.Keys[:state.Governance.Threshold]...)
}

// BuildRotation returns the signed change by which the operator of the validator at index moves to key.
func BuildRotation(state *membership.State, index int, key chain.PublicKey) *membership.Change {
	return SignChange(state.Network.ChainID, buildOperatorChange(state, index, membership.Action{Kind: membership.RotateKey, Key: key}), key)
}

// BuildLeave returns the signed change by which the validator at index leaves.
func BuildLeave(state *membership.State, index int) *membership.Change {
	return buildOperatorChange(state, index, membership.Action{Kind: membership.Leave})
}

func buildOperatorChange(state *membership.State, index int, action membership.Action) *membership.Change {
	member := state.Members[index]
	action.Name = member.Name
	change := &membership.Change{ValidatorKey: member.Key, ExpiresAt: math.MaxUint64, Actions: []membership.Action{action}}
	return SignChange(state.Network.ChainID, change, member.OperatorKey)
}

// BuildAddition returns the action that adds a validator with key.
func BuildAddition(name string, key chain.PublicKey, weight chain.Weight) membership.Action {
	return membership.Action{
		Kind: membership.AddValidator, Name: name, Key: key, Weight: weight, OperatorKey: DeriveKey("operator of "+name, 0), Address: name + ":7100",
	}
}

// Certify returns a certificate of era for commit, by the validators of network at the indexes below signerCount.
func Certify(network *chain.Network, commit chain.Commit, era chain.Era, eraID chain.Hash, signerCount int) *chain.Certificate {
	body := (&chain.HeaderBody{Era: era, EraID: eraID, Finalized: commit.BlockID, CommitHash: commit.ComputeHash()}).Seal(network.ChainID)
	certificate := &chain.Certificate{Commit: commit}
	for index, key := range network.Validators.Keys[:signerCount] {
		if key != chain.VacantKey {
			header := &chain.Header{Body: body, Creator: chain.ValidatorIndex(index)}
			header.Sign(&testkit.Signer{PublicKey: key})
			certificate.Headers = append(certificate.Headers, header)
		}
	}
	return certificate
}

// BuildCommit returns a commit of network's epoch at height.
func BuildCommit(network *chain.Network, height chain.Height) chain.Commit {
	return chain.Commit{Height: height, BlockID: chain.Hash{1}, IsExtended: true, Epoch: network.Epoch, NextEpochHash: network.GetEpochHash()}
}

// BuildLastCommit returns the commit that leads to the epoch of next.
func BuildLastCommit(next *chain.Network) chain.Commit {
	commit := BuildCommit(next.Previous, next.FirstHeight-1)
	commit.Time, commit.NextEpochHash = next.StartTime, next.EpochHash
	return commit
}

// BuildTransition returns the transition to next that the first signerCount validators of the previous epoch certify.
func BuildTransition(next *membership.State, signerCount int) *membership.Transition {
	return next.BuildTransition(Certify(next.Network.Previous, BuildLastCommit(next.Network), next.Network.FirstEra-1, chain.Hash{}, signerCount))
}

// BuildContext returns the context of the last block of the second era of state's epoch, at time, with every validator active.
func BuildContext(state *membership.State, time chain.Timestamp) membership.Context {
	count := len(state.Members)
	return membership.Context{
		Era: state.Network.FirstEra + 1, Height: state.Network.FirstHeight + 100, Time: time,
		Banned: make([]bool, count), Active: slices.Repeat([]bool{true}, count),
	}
}
