//go:build !purego

#include "textflag.h"

// func updateWordChecksum(checksum uint32, content []byte) uint32
TEXT ·updateWordChecksum(SB), NOSPLIT, $0-36
	MOVL checksum+0(FP), AX
	MOVQ content_base+8(FP), SI
	MOVQ content_len+16(FP), CX
	NOTL AX
	SUBQ $8, CX
	JB   lastWord

nextPair:
	CRC32Q (SI), AX
	ADDQ   $8, SI
	SUBQ   $8, CX
	JAE    nextPair

lastWord:
	TESTQ  $4, CX
	JZ     done
	CRC32L (SI), AX

done:
	NOTL AX
	MOVL AX, ret+32(FP)
	RET
