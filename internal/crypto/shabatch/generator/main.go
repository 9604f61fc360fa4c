// Command generator writes the SHA-256 kernels of package shabatch.
package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// Truth tables for VPTERNLOGD.
const (
	xorTable      = operand.U8(0x96)
	chooseTable   = operand.U8(0xca)
	majorityTable = operand.U8(0xe8)
)

type vector = reg.VecVirtual

// declareRootTable declares the first 32 fractional bits of the degree-th roots
// of the first count primes, as FIPS 180-4 defines the constants.
func declareRootTable(name string, degree int64, count int) operand.Mem {
	table := build.GLOBL(name, attr.RODATA|attr.NOPTR)
	for prime, index := int64(2), 0; index < count; prime++ {
		if !big.NewInt(prime).ProbablyPrime(0) {
			continue
		}
		scaled, root := new(big.Int).Lsh(big.NewInt(prime), uint(32*degree)), int64(0)
		for bit := int64(1) << 40; bit > 0; bit >>= 1 {
			if new(big.Int).Exp(big.NewInt(root|bit), big.NewInt(degree), nil).Cmp(scaled) <= 0 {
				root |= bit
			}
		}
		build.DATA(4*index, operand.U32(root))
		index++
	}
	return table
}

// declareVector declares a vector whose 32-bit element i is getElement(i).
func declareVector(name string, getElement func(index int) int) operand.Mem {
	table := build.GLOBL(name, attr.RODATA|attr.NOPTR)
	for index := range 16 {
		build.DATA(4*index, operand.U32(getElement(index)))
	}
	return table
}

// interleaveRows applies passCount perfect shuffles to the concatenation of rows.
// log2(len(rows)) passes transpose a matrix with len(rows) rows.
func interleaveRows(rows []vector, passCount int, lowIndexes, highIndexes operand.Mem) []vector {
	for range passCount {
		var next []vector
		for index, first := range rows[:len(rows)/2] {
			for _, indexes := range []operand.Mem{lowIndexes, highIndexes} {
				mixed := build.ZMM()
				build.VMOVDQU32(indexes, mixed)
				build.VPERMI2D(rows[index+len(rows)/2], first, mixed)
				next = append(next, mixed)
			}
		}
		rows = next
	}
	return rows
}

// addSigma adds to sum the exclusive or of two rotations of word and of applyThird(third, word).
func addSigma(sum, word vector, first, second, third uint8, applyThird func(...operand.Op)) {
	a, b, c := build.ZMM(), build.ZMM(), build.ZMM()
	build.VPRORD(operand.U8(first), word, a)
	build.VPRORD(operand.U8(second), word, b)
	applyThird(operand.U8(third), word, c)
	build.VPTERNLOGD(xorTable, c, b, a)
	build.VPADDD(a, sum, sum)
}

func addLogic(sum vector, table operand.U8, x, y, z vector) {
	result := build.ZMM()
	build.VMOVDQA32(x, result)
	build.VPTERNLOGD(table, z, y, result)
	build.VPADDD(result, sum, sum)
}

// emitRounds emits the 64 rounds of FIPS 180-4, section 6.2.2.
func emitRounds(state, schedule []vector, roundConstants operand.Mem) {
	for round := range 64 {
		getState := func(index int) vector { return state[(64+index-round)%8] }
		getWord := func(age int) vector { return schedule[(16+round-age)%16] }
		if round >= 16 {
			addSigma(getWord(0), getWord(15), 7, 18, 3, build.VPSRLD)
			build.VPADDD(getWord(7), getWord(0), getWord(0))
			addSigma(getWord(0), getWord(2), 17, 19, 10, build.VPSRLD)
		}
		sum := getState(7)
		build.VPADDD_BCST(roundConstants.Offset(4*round), sum, sum)
		build.VPADDD(getWord(0), sum, sum)
		addLogic(sum, chooseTable, getState(4), getState(5), getState(6))
		addSigma(sum, getState(4), 6, 11, 25, build.VPRORD)
		build.VPADDD(sum, getState(3), getState(3))
		addLogic(sum, majorityTable, getState(0), getState(1), getState(2))
		addSigma(sum, getState(0), 2, 13, 22, build.VPRORD)
	}
}

func main() {
	build.ConstraintExpr("!purego")
	initialState, roundConstants := declareRootTable("initialState", 2, 8), declareRootTable("roundConstants", 3, 64)
	byteSwap := declareVector("byteSwap", func(index int) int { return 0x00010203 + 0x04040404*(index%4) })
	emitHashLanes(initialState, roundConstants, byteSwap)
	emitHashPair(initialState, roundConstants, byteSwap)
	build.Generate()
}

func emitHashLanes(initialState, roundConstants, byteSwap operand.Mem) {
	lowIndexes := declareVector("lowIndexes", func(index int) int { return index/2 + 16*(index%2) })
	highIndexes := declareVector("highIndexes", func(index int) int { return 8 + index/2 + 16*(index%2) })

	build.TEXT("hashLanes", 0, "func(digests *[16][32]byte, messages *[16][192]byte, blockCount int)")
	digests := operand.Mem{Base: build.Load(build.Param("digests"), build.GP64())}
	messages := operand.Mem{Base: build.Load(build.Param("messages"), build.GP64())}
	blockCount := build.Load(build.Param("blockCount"), build.GP64())
	state, schedule := make([]vector, 8), make([]vector, 16)
	for index := range state {
		state[index] = build.ZMM()
		build.VPBROADCASTD(initialState.Offset(4*index), state[index])
	}

	build.Label("nextBlock")
	// digests holds the state at the start of the block.
	for index, word := range state {
		build.VMOVDQU32(word, digests.Offset(64*index))
	}
	for lane := range schedule {
		schedule[lane] = build.ZMM()
		build.VMOVDQU32(messages.Offset(192*lane), schedule[lane])
		build.VPSHUFB(byteSwap, schedule[lane], schedule[lane])
	}
	emitRounds(state, interleaveRows(schedule, 4, lowIndexes, highIndexes), roundConstants)
	for index, word := range state {
		build.VPADDD(digests.Offset(64*index), word, word)
	}
	build.ADDQ(operand.U8(64), messages.Base)
	build.DECQ(blockCount)
	build.JNZ(operand.LabelRef("nextBlock"))

	for index, digestPair := range interleaveRows(state, 3, lowIndexes, highIndexes) {
		build.VPSHUFB(byteSwap, digestPair, digestPair)
		build.VMOVDQU32(digestPair, digests.Offset(64*index))
	}
	build.VZEROUPPER()
	build.RET()
}
