package shabatch

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
)

func TestStructuredSHA256BatchesMatchTheLibrary(t *testing.T) {
	content := make([]byte, 1<<14)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, source := range [][]byte{content, make([]byte, len(content)), bytes.Repeat([]byte{0xff}, len(content)), bytes.Repeat([]byte{0x80}, len(content))} {
		for count := 0; count <= 66; count++ {
			for step := 0; step <= MaxMessageSize; step++ {
				// The order alternates long and short messages, which reuse one buffer.
				size, digests := step*91%(MaxMessageSize+1), make([]chain.Hash, count)
				HashMessages(digests, size, func(index int, message []byte) { copy(message, source[index*size:]) })
				for index, digest := range digests {
					if digest != sha256.Sum256(source[index*size:][:size]) {
						t.Fatalf("digest %d of %d with size %d differs from crypto/sha256", index, count, size)
					}
				}
			}
		}
	}
}
