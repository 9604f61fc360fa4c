package shabatch

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
)

func checkDigests(t *testing.T, content []byte, size, count int) {
	digests := make([]chain.Hash, count)
	HashMessages(digests, size, func(index int, message []byte) { copy(message, content[index*size:]) })
	for index, digest := range digests {
		if expected := sha256.Sum256(content[index*size:][:size]); digest != expected {
			t.Fatalf("digest %d of %d messages of %d bytes is %x, expected %x", index, count, size, digest, expected)
		}
	}
}

// forEachKernel calls run with all kernels that the processor has, without hashLanes, and without any.
func forEachKernel(run func(name string)) {
	hasLanes, hasPair := hasLanesKernel, hasPairKernel
	defer func() { hasLanesKernel, hasPairKernel = hasLanes, hasPair }()
	for _, kernels := range slices.Compact([][2]bool{{hasLanes, hasPair}, {false, hasPair}, {false, false}}) {
		hasLanesKernel, hasPairKernel = kernels[0], kernels[1]
		run(fmt.Sprintf("lanes=%t/pair=%t", hasLanesKernel, hasPairKernel))
	}
}

func TestEverySizeAndCountMatchesStandardLibrary(t *testing.T) {
	forEachKernel(func(name string) { t.Run(name, checkEverySizeAndCount) })
}

func checkEverySizeAndCount(t *testing.T) {
	const maxCount = 3*laneCount + 1
	random, content := rand.NewChaCha8([32]byte{}), make([]byte, maxCount*MaxMessageSize)
	for count := range maxCount + 1 {
		for size := range MaxMessageSize + 1 {
			_, _ = random.Read(content)
			checkDigests(t, content, size, count)
		}
	}
}

func FuzzHashMessages(f *testing.F) {
	f.Add(make([]byte, 2000), uint8(65))
	f.Fuzz(func(t *testing.T, content []byte, sizeSeed uint8) {
		size := 1 + int(sizeSeed)%MaxMessageSize
		forEachKernel(func(string) { checkDigests(t, content, size, len(content)/size) })
	})
}

func BenchmarkHashMessages(b *testing.B) {
	forEachKernel(func(name string) { b.Run(name, benchmarkCounts) })
}

func benchmarkCounts(b *testing.B) {
	digests, content := make([]chain.Hash, 1024), make([]byte, 113)
	for _, count := range []int{1, minLaneCount - 1, minLaneCount, len(digests)} {
		b.Run(fmt.Sprintf("count=%d", count), func(b *testing.B) {
			for b.Loop() {
				HashMessages(digests[:count], len(content), func(_ int, message []byte) { copy(message, content) })
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/message")
		})
	}
}
