//go:build !amd64 || purego

package shabatch

const hasKernel = false

func hashLanes(*[16][32]byte, *[16][128]byte, int) { panic("this build has no SHA-256 kernel") }
