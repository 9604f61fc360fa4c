package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/types"
)

// Network is the part of a genesis file that proofs are checked against.
type Network struct {
	// ChainID is the hash of the genesis. Every signature covers it.
	ChainID Hash
	// Validators are those of the genesis. Client.FetchLatestEpoch returns the current ones.
	Validators *ValidatorSet
	// Parameters are the consensus and ledger parameters of the genesis.
	Parameters Parameters
	// PredecessorChainID is the chain whose export has the genesis accounts, or zero. ChainID does not cover it.
	PredecessorChainID Hash
	// CreatedAt is the time at which the genesis was built, or zero. Earlier times belong to the predecessor.
	CreatedAt time.Time
	// Anchor is the epoch from which trust begins. LoadGenesis sets it to the genesis itself.
	Anchor Anchor
	// Genesis is the contents of the genesis file.
	Genesis []byte
}

// ValidatorSet lists the validators of one epoch. An index that a validator has left has weight 0.
type ValidatorSet struct {
	// Keys holds each validator's public key at its ValidatorIndex.
	Keys []Address
	// Weights holds each validator's weight at its ValidatorIndex.
	Weights []Weight
	// TotalWeight is the sum of Weights.
	TotalWeight Weight
}

// Len returns the number of validators.
func (s *ValidatorSet) Len() int { return len(s.Keys) }

// Parameters are the constants of one epoch.
type Parameters types.Parameters

// GetExpiryWindow returns the length of the period before its expiry in which a transfer can execute.
func (p Parameters) GetExpiryWindow() time.Duration {
	return time.Duration(chain.Parameters(p).GetExpiryWindowSeconds()) * time.Second
}

// LoadGenesis reads a genesis.json.
func LoadGenesis(path string) (*Network, error) { return exportNetwork(genesis.LoadDocument(path)) }

// ParseGenesis parses the contents of a genesis.json.
func ParseGenesis(contents []byte) (*Network, error) {
	return exportNetwork(genesis.ParseDocument(contents))
}

func exportValidatorSet(set *chain.ValidatorSet) *ValidatorSet {
	return &ValidatorSet{Keys: slices.Clone(set.Keys), Weights: slices.Clone(set.Weights), TotalWeight: set.TotalWeight}
}

func exportNetwork(document *genesis.Document, network *chain.Network, err error) (*Network, error) {
	if err != nil {
		return nil, err
	}
	contents, err := json.Marshal(document)
	return &Network{
		ChainID: network.ChainID, Parameters: Parameters(network.Parameters), PredecessorChainID: network.PredecessorChainID, CreatedAt: exportTime(network.CreatedAt),
		Validators: exportValidatorSet(network.Validators), Anchor: Anchor{ConfirmedAt: exportTime(network.StartTime)}, Genesis: contents,
	}, err
}

// importNetwork copies network, so that the caller cannot change what a client trusts.
func importNetwork(network *Network) (*membership.History, error) {
	if network == nil || network.Validators == nil {
		return nil, errors.New("the Network is nil or has no Validators; load it with LoadGenesis")
	}
	set, err := chain.NewValidatorSet(slices.Clone(network.Validators.Keys), slices.Clone(network.Validators.Weights))
	if err != nil {
		return nil, err
	}
	if anchor := network.Anchor; anchor.Epoch == 0 && anchor.Hash != (Hash{}) && anchor.Hash != set.Hash {
		return nil, fmt.Errorf("anchor %s is not of this genesis", anchor)
	}
	imported := &chain.Network{ChainID: network.ChainID, Validators: set, Parameters: chain.Parameters(network.Parameters), PredecessorChainID: network.PredecessorChainID}
	if !network.CreatedAt.IsZero() {
		imported.CreatedAt = types.NewTimestamp(network.CreatedAt)
	}
	return membership.NewVerifierHistory(imported, membership.Anchor{Epoch: network.Anchor.Epoch, Hash: network.Anchor.Hash, SummaryHash: network.Anchor.SummaryHash}, sigverify.New()), nil
}
