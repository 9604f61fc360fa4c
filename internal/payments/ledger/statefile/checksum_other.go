//go:build !amd64 || purego

package statefile

const hasChecksumKernel = false

func updateWordChecksum(uint32, []byte) uint32 { panic("this build has no CRC-32C kernel") }
