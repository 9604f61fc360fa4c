package simd

// InstructionSet selects the kernels. Its value is the name of the verifier.
type InstructionSet string

// The instruction sets.
const (
	IFMA InstructionSet = "avx512-ifma"
	AVX2 InstructionSet = "avx2"
)

// ListSupported returns the instruction sets of this processor, the fastest first.
func ListSupported() (sets []InstructionSet) {
	for _, set := range []InstructionSet{IFMA, AVX2} {
		if set.IsSupported() {
			sets = append(sets, set)
		}
	}
	return sets
}
