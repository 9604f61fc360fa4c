//go:build !amd64 || purego

package shabatch

var hasLanesKernel, hasPairKernel bool

func hashLanes(*[16][32]byte, *[16][192]byte, int) { panic("this build has no SHA-256 kernel") }

func hashPair(*[2][32]byte, *[2][192]byte, int) { panic("this build has no SHA-256 kernel") }
