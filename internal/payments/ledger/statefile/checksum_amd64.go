//go:build !purego

package statefile

import "golang.org/x/sys/cpu"

var hasChecksumKernel = cpu.X86.HasSSE42

// updateWordChecksum is storage.UpdateChecksum for content whose length is a multiple of 4. It omits the
// library's dispatch and alignment, which take longer than the checksum of a block.
//
//go:noescape
func updateWordChecksum(checksum uint32, content []byte) uint32
