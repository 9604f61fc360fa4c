package statefile

import (
	"math/rand/v2"
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage"
)

func TestBlockChecksumEqualsThatOfTheLibrary(t *testing.T) {
	random, content := rand.NewChaCha8([32]byte{}), make([]byte, 300)
	_, _ = random.Read(content)
	for offset := range 8 {
		for size := range len(content) - offset {
			format, block := ArrayFormat{Salt: uint32(random.Uint64())}, content[offset:][:size]
			if actual, expected := format.computeChecksum(7, block), storage.UpdateChecksum(format.Salt+7, block); actual != expected {
				t.Fatalf("the checksum of %d bytes at offset %d is %08x, expected %08x", size, offset, actual, expected)
			}
		}
	}
}
