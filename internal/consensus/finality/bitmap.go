package finality

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// bitmap is a set of validators: validator i is bit i%64 of word i/64. The bitmaps of one
// detector have one length.
type bitmap []uint64

func countWords(validatorCount int) int { return (validatorCount + 63) / 64 }

func newBitmap(validatorCount int) bitmap { return make(bitmap, countWords(validatorCount)) }

func (b bitmap) addValidator(validator chain.ValidatorIndex) {
	b[validator/64] |= 1 << (validator % 64)
}

func (b bitmap) removeValidator(validator chain.ValidatorIndex) {
	b[validator/64] &^= 1 << (validator % 64)
}

func (b bitmap) isEmpty() bool {
	var union uint64
	for _, word := range b {
		union |= word
	}
	return union == 0
}

// setIntersection sets b to the validators that are in left and right, and reports whether there are any.
func (b bitmap) setIntersection(left, right bitmap) bool {
	var union uint64
	for index := range b {
		b[index] = left[index] & right[index]
		union |= b[index]
	}
	return union != 0
}

// addIntersection adds the validators that are in left and right.
func (b bitmap) addIntersection(left, right bitmap) {
	for index := range b {
		b[index] |= left[index] & right[index]
	}
}

func (b bitmap) addAll(other bitmap) { b.addIntersection(other, other) }

func (b bitmap) removeAll(other bitmap) {
	for index := range b {
		b[index] &^= other[index]
	}
}

// iterateValidators yields the members in ascending order. The caller may remove the current one.
func (b bitmap) iterateValidators() iter.Seq[chain.ValidatorIndex] {
	return func(yield func(chain.ValidatorIndex) bool) {
		for index, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(chain.ValidatorIndex(64*index + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// weightPlane gives weight to each of its validators.
type weightPlane struct {
	validators bitmap
	weight     chain.Weight
}

// weightPlanes splits the weights by binary digit, and merges the digits that the same validators
// have. Equal weights take one plane.
type weightPlanes []weightPlane

func newWeightPlanes(weights []chain.Weight) (planes weightPlanes) {
	for digit := chain.Weight(1); digit <= chain.MaxTotalWeight; digit *= 2 {
		validators := newBitmap(len(weights))
		for index, weight := range weights {
			if weight&digit != 0 {
				validators.addValidator(chain.ValidatorIndex(index))
			}
		}
		equal := slices.IndexFunc(planes, func(plane weightPlane) bool {
			return slices.Equal(plane.validators, validators)
		})
		if equal >= 0 {
			planes[equal].weight += digit
		} else if !validators.isEmpty() {
			planes = append(planes, weightPlane{validators, digit})
		}
	}
	return planes
}

func (p weightPlanes) sumWeight(validators bitmap) (sum chain.Weight) {
	for _, plane := range p {
		count := 0
		for index, word := range plane.validators {
			count += bits.OnesCount64(word & validators[index])
		}
		sum += plane.weight * chain.Weight(count)
	}
	return sum
}
