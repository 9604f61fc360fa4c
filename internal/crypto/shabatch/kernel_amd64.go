//go:build !purego

package shabatch

import (
	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

var (
	hasLanesKernel = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW
	hasPairKernel  = cpuid.CPU.Supports(cpuid.SHA, cpuid.SSSE3)
)

// hashLanes hashes 16 padded messages of blockCount blocks, which is 1 to 3.
//
//go:noescape
func hashLanes(digests *[16][32]byte, messages *[16][192]byte, blockCount int)

// hashPair is hashLanes for 2 messages.
//
//go:noescape
func hashPair(digests *[2][32]byte, messages *[2][192]byte, blockCount int)
