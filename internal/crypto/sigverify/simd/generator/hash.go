package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// sigma is the XOR of two right rotations and of a third, or of a right shift.
type sigma struct {
	counts   [3]int
	hasShift bool
}

// hashInstructions emits the bitwise functions of SHA-512.
type hashInstructions interface {
	computeSigma(x reg.VecVirtual, function sigma) reg.VecVirtual
	computeChoice(x, y, z reg.VecVirtual) reg.VecVirtual
	computeMajority(x, y, z reg.VecVirtual) reg.VecVirtual
}

// computeRootFractions returns the first 64 fractional bits of the degree-th roots
// of the first count primes, which is how FIPS 180-4 defines the SHA-512 constants.
func computeRootFractions(degree uint, count int) (fractions []uint64) {
	for prime := int64(2); len(fractions) < count; prime++ {
		if !big.NewInt(prime).ProbablyPrime(0) {
			continue
		}
		target, root := new(big.Int).Lsh(big.NewInt(prime), 64*degree), new(big.Int)
		for bit := 70; bit >= 0; bit-- {
			if new(big.Int).Exp(root.SetBit(root, bit, 1), big.NewInt(int64(degree)), nil).Cmp(target) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		fractions = append(fractions, root.And(root, new(big.Int).SetUint64(1<<64-1)).Uint64())
	}
	return fractions
}

func broadcastWord(address operand.Mem) reg.VecVirtual {
	register := target.newRegister()
	asm.VPBROADCASTQ(address, register)
	return register
}

// addWords returns a + b modulo 2^64.
func addWords(a, b reg.VecVirtual) reg.VecVirtual {
	sum := target.newRegister()
	asm.VPADDQ(a, b, sum)
	return sum
}

const hashStateWords, hashBlockWords = 8, 16

func getWordAddress(base operand.Mem, index int) operand.Mem {
	return base.Offset(8 * laneCount * index)
}

// emitHashRounds emits 16 rounds on the state at digests, and replaces blocks with the next 16 words of the schedule.
func emitHashRounds(digests, blocks, constants operand.Mem) {
	var state []reg.VecVirtual
	for index := range hashStateWords {
		state = append(state, loadRegister(getWordAddress(digests, index)))
	}
	for round := range hashBlockWords {
		loadWord := func(distance int) reg.VecVirtual {
			return loadRegister(getWordAddress(blocks, (round+distance)%hashBlockWords))
		}
		a, b, c, d, e, f, g, h := state[0], state[1], state[2], state[3], state[4], state[5], state[6], state[7]
		word := loadWord(0)
		sum := addWords(addWords(word, broadcastWord(constants.Offset(8*round))), h)
		sum = addWords(addWords(sum, target.computeChoice(e, f, g)), target.computeSigma(e, sigma{counts: [3]int{14, 18, 41}}))
		nextE := addWords(d, sum)
		nextA := addWords(addWords(sum, target.computeMajority(a, b, c)), target.computeSigma(a, sigma{counts: [3]int{28, 34, 39}}))
		state = []reg.VecVirtual{nextA, a, b, c, nextE, e, f, g}
		word = addWords(addWords(word, loadWord(9)), target.computeSigma(loadWord(1), sigma{[3]int{1, 8, 7}, true}))
		word = addWords(word, target.computeSigma(loadWord(14), sigma{[3]int{19, 61, 6}, true}))
		target.emitMove(word, getWordAddress(blocks, round))
	}
	for index, word := range state {
		target.emitMove(word, getWordAddress(digests, index))
	}
}

func generateHashKernel() {
	const roundCount = 80
	initialState := defineTable("sha512InitialState", computeRootFractions(2, hashStateWords)...)
	roundConstants := defineTable("sha512RoundConstants", computeRootFractions(3, roundCount)...)
	beginFunction("hashBlocks", "func(digests, blocks *uint64, lanes int)")
	digests, blocks := loadPointer("digests"), loadPointer("blocks")
	repeatForVectors(loadParameter("lanes"), []operand.Mem{digests, blocks}, func() {
		for index := range hashStateWords {
			target.emitMove(broadcastWord(initialState.Offset(8*index)), getWordAddress(digests, index))
		}
		constants := operand.Mem{Base: asm.GP64()}
		asm.LEAQ(roundConstants, constants.Base)
		repeatBlock(loadInteger(roundCount/hashBlockWords), func() {
			emitHashRounds(digests, blocks, constants)
			asm.ADDQ(operand.U32(8*hashBlockWords), constants.Base)
		})
		for index := range hashStateWords {
			address := getWordAddress(digests, index)
			target.emitMove(addWords(loadRegister(address), broadcastWord(initialState.Offset(8*index))), address)
		}
	})
	endFunction()
}
