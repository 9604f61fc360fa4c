package proof

import (
	"encoding/binary"
	"testing"

	"lukechampine.com/blake3"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// FuzzSnapshot certifies each manifest, so that the decoder sees it.
func FuzzSnapshot(f *testing.F) {
	chunk := make([]byte, addressSize)
	chunkHash := blake3.Sum256(chunk)
	manifest := new(chain.Commit).Append(append([]byte{manifestVersion}, make([]byte, len(chain.Hash{}))...))
	manifest = append(binary.BigEndian.AppendUint32(manifest, 1), make([]byte, 12)...)
	f.Add(append(append(manifest, chunkHash[:]...), chunkHash[:]...), chunk, uint32(0))
	f.Fuzz(func(t *testing.T, manifest, chunk []byte, index uint32) {
		if _, err := VerifyManifest(new(chain.Commit), manifest); err == nil {
			t.Fatal("a manifest with another root was accepted")
		}
		if snapshot, err := VerifyManifest(&chain.Commit{SnapshotRoot: chain.HashParts(chain.DomainSnapshot, manifest)}, manifest); err == nil {
			_, _, _ = snapshot.FindAddress(index, chunk, chain.PublicKey{})
			_, _, _ = snapshot.ReadRecord(index, chunk)
		}
	})
}
