package membership

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// A step is the encoding of an epoch relative to the previous one. A verifier derives the next
// validator set from it without knowing the rules of Apply. docs/api.md has the format.

const (
	// maxStepSize covers the changes and a set of new keys.
	maxStepSize = MaxChangesSize + 48*chain.MaxValidators + 1024
	// maxStepParameters leaves room for the parameters of later releases, which this one skips.
	maxStepParameters = 64
)

func encodeStep(previous, next *chain.Network, changes []byte) []byte {
	step := binary.BigEndian.AppendUint64(nil, uint64(next.FirstEra))
	step = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(step, uint64(next.FirstHeight)), uint64(next.StartTime))
	step = codec.AppendCount(codec.AppendBool(step, next.IsHalted), len(mutableParameters))
	for _, parameter := range mutableParameters {
		step = binary.AppendUvarint(step, parameter.get(&next.Parameters))
	}
	step = codec.AppendCount(step, next.Validators.Len())
	for index, key := range next.Validators.Keys {
		if key == *previous.Validators.GetKey(chain.ValidatorIndex(index)) {
			key = zeroKey
		}
		step = binary.AppendUvarint(appendOptionalKey(step, key), uint64(next.Validators.Weights[index]))
	}
	return codec.AppendPrefixed(step, changes)
}

// decodeStep returns the network of the epoch after previous, and the encoding of the changes that began it.
func decodeStep(previous *chain.Network, step []byte) (_ *chain.Network, changes []byte, err error) {
	next, reader := *previous, codec.NewReader(step)
	next.FirstEra, next.FirstHeight = chain.Era(reader.ReadUint64()), chain.Height(reader.ReadUint64())
	next.StartTime, next.IsHalted = chain.Timestamp(reader.ReadUint64()), reader.ReadBool()
	for index := range reader.ReadCount(maxStepParameters, 1) {
		if index < len(mutableParameters) {
			mutableParameters[index].set(&next.Parameters, reader.ReadUvarint(mutableParameters[index].maximum))
		} else {
			reader.ReadUvarint(math.MaxUint64)
		}
	}
	count := reader.ReadCount(chain.MaxValidators, 2)
	if count < previous.Validators.Len() {
		reader.Failf("the set has %d indexes, expected at least %d", count, previous.Validators.Len())
	}
	keys, weights := make([]chain.PublicKey, count), make([]chain.Weight, count)
	for index := range count {
		keys[index] = cmp.Or(readOptionalKey(reader), *previous.Validators.GetKey(chain.ValidatorIndex(index)))
		weights[index] = chain.Weight(reader.ReadUvarint(uint64(chain.MaxTotalWeight)))
	}
	changes = reader.ReadPrefixed(MaxChangesSize)
	if err = reader.Finish(); err == nil {
		next.Validators, err = chain.NewValidatorSet(keys, weights)
	}
	if err == nil {
		err = next.Parameters.Validate()
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: the step to epoch %d: %w", chain.ErrInvalid, previous.Epoch+1, err)
	}
	return linkEpoch(previous, &next, step), changes, nil
}

// linkEpoch sets the number and the hash of next, the epoch that step derives from previous, and returns next.
func linkEpoch(previous, next *chain.Network, step []byte) *chain.Network {
	previousHash := previous.GetEpochHash()
	next.Previous, next.RotatedIndexes, next.Membership = previous, nil, nil
	next.Epoch, next.EpochHash = previous.Epoch+1, chain.HashParts(chain.DomainEpoch, previous.ChainID[:], previousHash[:], step)
	next.LowestMinimumBalance = min(previous.GetLowestMinimumBalance(), next.Parameters.MinimumBalance)
	if next.Validators.Hash == previous.Validators.Hash {
		next.Validators = previous.Validators
	}
	return next
}
