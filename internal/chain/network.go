package chain

import (
	"cmp"
	"fmt"
	"sync/atomic"

	"github.com/bulrush-network/bulrush/types"
)

// NetworkThreshold is the threshold that drives the finalized field of units
// and era changes. Every quorum certificate reaches it.
const NetworkThreshold Percent = 33

// Parameters are the protocol constants of one epoch.
type Parameters types.Parameters

const (
	defaultExpiryWindowSeconds = 60
	// defaultReplayCapacity covers 280,000 transfers a second that all have the longest expiry. Only ordered ids take memory.
	defaultReplayCapacity = 1 << 24
	// unstatedReplayCapacity applies to a genesis that has no value.
	unstatedReplayCapacity = 1 << 22
	// defaultChurnPercent lets one change replace 40 keys of 300.
	defaultChurnPercent       = 15
	defaultChurnPeriodSeconds = 24 * 3600
	defaultTrustPeriodSeconds = 30 * 24 * 3600
)

// GetExpiryWindowSeconds returns the length of the period in which a transfer can execute. It ends at the transfer's expiry.
func (p Parameters) GetExpiryWindowSeconds() uint64 {
	return uint64(cmp.Or(p.ExpiryWindowSeconds, defaultExpiryWindowSeconds))
}

// GetReplayCapacity returns the greatest number of transfer ids in the replay set.
func (p Parameters) GetReplayCapacity() int {
	return int(cmp.Or(p.ReplayCapacity, unstatedReplayCapacity))
}

// GetChurnPercent returns ChurnPercent or its default.
func (p Parameters) GetChurnPercent() uint64 {
	return uint64(cmp.Or(p.ChurnPercent, defaultChurnPercent))
}

// GetChurnPeriodSeconds returns ChurnPeriodSeconds or its default.
func (p Parameters) GetChurnPeriodSeconds() uint64 {
	return uint64(cmp.Or(p.ChurnPeriodSeconds, defaultChurnPeriodSeconds))
}

// GetTrustPeriodSeconds returns TrustPeriodSeconds or its default.
func (p Parameters) GetTrustPeriodSeconds() uint64 {
	return uint64(cmp.Or(p.TrustPeriodSeconds, defaultTrustPeriodSeconds))
}

// MaxPayloadLimit is the highest value of Parameters.MaxPayloadBytes.
const MaxPayloadLimit = 2 << 20

// GetDefaultParameters returns the parameters of a new network.
func GetDefaultParameters() Parameters {
	return Parameters{
		EraRounds: 256, Window: 6, MaxPayloadBytes: MaxPayloadLimit, MinimumBalance: 1000, SnapshotInterval: 1024,
		Rules: LatestRulesVersion, LockMinimumBalance: true,
		TransferFee: 1, ExpiryWindowSeconds: defaultExpiryWindowSeconds, ReplayCapacity: defaultReplayCapacity,
	}
}

// Validate returns an error that names the first parameter out of range.
func (p Parameters) Validate() error {
	for _, field := range []struct {
		name                    string
		value, minimum, maximum uint64
	}{
		{"era_rounds", uint64(p.EraRounds), 4, 2048},
		{"window", uint64(p.Window), 3, 64},
		{"max_payload_bytes", uint64(p.MaxPayloadBytes), 1 << 10, MaxPayloadLimit},
		{"minimum_balance", p.MinimumBalance, 1, 1 << 53},
		{"snapshot_interval", uint64(p.SnapshotInterval), 4, 1 << 20},
		{"rules_version", uint64(p.Rules), 0, uint64(LatestRulesVersion)},
		{"transfer_fee", p.TransferFee, 0, 1 << 32},
		{"expiry_window_seconds", p.GetExpiryWindowSeconds(), 2, 3600},
		{"replay_capacity", uint64(p.GetReplayCapacity()), 16, 1 << 28},
		{"churn_percent", p.GetChurnPercent(), 1, 100},
	} {
		if field.value < field.minimum || field.value > field.maximum {
			return fmt.Errorf("parameter %s is %d, expected %d to %d", field.name, field.value, field.minimum, field.maximum)
		}
	}
	return nil
}

// Network describes one epoch of a chain. The genesis file defines epoch 0, and package membership derives the others.
type Network struct {
	// ChainID is the hash of the genesis and the id of the block at height 0.
	ChainID    Hash
	Validators *ValidatorSet
	Parameters Parameters
	// PredecessorChainID is the chain whose export has the genesis accounts, or zero.
	PredecessorChainID Hash
	// CreatedAt is the time at which the genesis was built, or 0.
	CreatedAt Timestamp

	// The following fields are zero in epoch 0.

	Epoch Epoch
	// EpochHash covers this epoch and all earlier ones.
	EpochHash   Hash
	FirstEra    Era
	FirstHeight Height
	// StartTime is that of the previous epoch's last block.
	StartTime Timestamp
	// IsHalted is set if governance has ended the chain, so that the epoch has no blocks.
	IsHalted bool
	// LowestMinimumBalance is the lowest Parameters.MinimumBalance of this epoch and all earlier ones.
	LowestMinimumBalance uint64
	// Previous is the epoch before. Through it, the latest epoch decodes all stored data.
	Previous *Network
	// RotatedIndexes lists the validators whose operators have replaced their keys of the previous epoch.
	// They keep their standings. Any other new key starts without bans or strikes.
	RotatedIndexes []ValidatorIndex

	// Membership is nil, or the *membership.State of this epoch, which this package cannot import.
	Membership any
	// Latest is nil, or the cell in which a node's epoch store publishes its latest epoch. All its epochs share it.
	Latest *atomic.Pointer[Network]
}

// GetEpochHash returns EpochHash, or the hash of the validator set in epoch 0.
func (n *Network) GetEpochHash() Hash { return cmp.Or(n.EpochHash, n.Validators.Hash) }

// GetLowestMinimumBalance returns LowestMinimumBalance, or Parameters.MinimumBalance in epoch 0.
func (n *Network) GetLowestMinimumBalance() uint64 {
	return cmp.Or(n.LowestMinimumBalance, n.Parameters.MinimumBalance)
}

// IsHaltedAt reports whether governance has halted the chain, and no block follows height.
func (n *Network) IsHaltedAt(height Height) bool { return n.IsHalted && height >= n.FirstHeight-1 }

// GetLatest returns the latest epoch that the node knows, for a component that outlives epochs. Without Latest it returns n.
func (n *Network) GetLatest() *Network {
	if n.Latest == nil {
		return n
	}
	return n.Latest.Load()
}

// GetParametersAt returns the parameters of the block at height. A node knows its epoch before it executes or stores a block.
func (n *Network) GetParametersAt(height Height) *Parameters {
	return &n.GetLatest().FindByHeight(height).Parameters
}

// FindByHeight returns the epoch, n or an earlier one, that the block at height belongs to if n is the latest.
func (n *Network) FindByHeight(height Height) *Network {
	for n.FirstHeight > height {
		n = n.Previous
	}
	return n
}

// FindByEra is FindByHeight for an era.
func (n *Network) FindByEra(era Era) *Network {
	for n.FirstEra > era {
		n = n.Previous
	}
	return n
}

// FinalHeights holds, at index t, the highest block that is final at t percent.
// It does not increase with t. Index 0 equals index 1.
type FinalHeights [MaxThreshold + 1]Height

// RaiseHeight records that height is final at threshold, and so at every lower threshold.
func (f *FinalHeights) RaiseHeight(height Height, threshold Percent) {
	for percent := range min(threshold, MaxThreshold) + 1 {
		f[percent] = max(f[percent], height)
	}
}

// GetThreshold returns the highest threshold at which height is final, or 0.
func (f *FinalHeights) GetThreshold(height Height) Percent {
	threshold := MaxThreshold
	for threshold > 0 && f[threshold] < height {
		threshold--
	}
	return threshold
}
