//go:build !amd64 || purego

package shabatch

const hasKernel = false

func hashLanes(*[16][32]byte, *[16][192]byte, int) { panic("this build has no SHA-256 kernel") }
