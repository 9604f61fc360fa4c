package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// Operands of PSHUFD.
const (
	swapAdjacentWords = operand.U8(0xb1)
	moveHighHalfDown  = operand.U8(0x0e)
)

// stream holds the registers of one message. The SHA extensions keep the state's words in the
// order ABEF and CDGH, from the highest element down.
type stream struct {
	abef, cdgh      reg.VecVirtual
	schedule        [4]reg.VecVirtual
	message, digest operand.Mem
}

func loadVector(source operand.Op) reg.VecVirtual {
	loaded := build.XMM()
	build.MOVOU(source, loaded)
	return loaded
}

// interleaveHalves returns the low halves of first and second, and their high halves.
func interleaveHalves(first, second reg.VecVirtual) (low, high reg.VecVirtual) {
	low = loadVector(first)
	build.PUNPCKLQDQ(second, low)
	build.PUNPCKHQDQ(second, first)
	return low, first
}

func (s *stream) swapStateWords() {
	build.PSHUFD(swapAdjacentWords, s.abef, s.abef)
	build.PSHUFD(swapAdjacentWords, s.cdgh, s.cdgh)
}

// emitFourRounds emits the rounds from 4*step on.
func (s *stream) emitFourRounds(step int, roundConstants operand.Mem, byteSwap reg.VecVirtual) {
	getWords := func(age int) reg.VecVirtual { return s.schedule[(4+step-age)%4] }
	if step < len(s.schedule) {
		s.schedule[step] = loadVector(s.message.Offset(16 * step))
		build.PSHUFB(byteSwap, getWords(0))
	} else {
		shifted := loadVector(getWords(1))
		build.PALIGNR(operand.U8(4), getWords(2), shifted)
		build.SHA256MSG1(getWords(3), getWords(0))
		build.PADDD(shifted, getWords(0))
		build.SHA256MSG2(getWords(1), getWords(0))
	}
	build.MOVOU(roundConstants.Offset(16*step), reg.X0)
	build.PADDD(getWords(0), reg.X0)
	build.SHA256RNDS2(reg.X0, s.abef, s.cdgh)
	build.PSHUFD(moveHighHalfDown, reg.X0, reg.X0)
	build.SHA256RNDS2(reg.X0, s.cdgh, s.abef)
}

// emitHashPair emits a kernel that alternates between two messages, since each round of one waits for the previous round.
func emitHashPair(initialState, roundConstants, byteSwapTable operand.Mem) {
	build.TEXT("hashPair", 0, "func(digests *[2][32]byte, messages *[2][192]byte, blockCount int)")
	digests := operand.Mem{Base: build.Load(build.Param("digests"), build.GP64())}
	messages := operand.Mem{Base: build.Load(build.Param("messages"), build.GP64())}
	blockCount, byteSwap := build.Load(build.Param("blockCount"), build.GP64()), loadVector(byteSwapTable)
	var streams []*stream
	for lane := range 2 {
		s := &stream{message: messages.Offset(192 * lane), digest: digests.Offset(32 * lane)}
		s.abef, s.cdgh = interleaveHalves(loadVector(initialState.Offset(16)), loadVector(initialState))
		s.swapStateWords()
		streams = append(streams, s)
	}

	build.Label("nextBlock")
	// digests holds the state at the start of the block.
	for _, s := range streams {
		build.MOVOU(s.abef, s.digest)
		build.MOVOU(s.cdgh, s.digest.Offset(16))
	}
	for step := range 16 {
		for _, s := range streams {
			s.emitFourRounds(step, roundConstants, byteSwap)
		}
	}
	for _, s := range streams {
		build.PADDD(loadVector(s.digest), s.abef)
		build.PADDD(loadVector(s.digest.Offset(16)), s.cdgh)
	}
	build.ADDQ(operand.U8(64), messages.Base)
	build.DECQ(blockCount)
	build.JNZ(operand.LabelRef("nextBlock"))

	for _, s := range streams {
		s.swapStateWords()
		efgh, abcd := interleaveHalves(s.abef, s.cdgh)
		for index, words := range []reg.VecVirtual{abcd, efgh} {
			build.PSHUFB(byteSwap, words)
			build.MOVOU(words, s.digest.Offset(16*index))
		}
	}
	build.RET()
}
