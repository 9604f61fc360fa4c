//go:build !purego

package shabatch

import "golang.org/x/sys/cpu"

var hasKernel = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// hashLanes hashes 16 padded messages of blockCount blocks, which is 1 to 3.
//
//go:noescape
func hashLanes(digests *[16][32]byte, messages *[16][192]byte, blockCount int)
