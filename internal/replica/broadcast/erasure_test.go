package broadcast

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// A hostile leader chooses the shape, and a decoder error would stop the node.
func TestEveryShapeDecodes(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	var shared decoder
	for totalShards := 1; totalShards <= MaxShards; totalShards++ {
		for dataShards := 1; dataShards <= totalShards; dataShards++ {
			for _, bodySize := range []int{1, 63, 129} {
				expected, bodies := make([]byte, dataShards*bodySize), make([][]byte, totalShards)
				_, _ = source.Read(expected) // ChaCha8 never returns an error.
				for index := range bodies {
					bodies[index] = make([]byte, bodySize)
				}
				if err := encodeBodies(bodies, expected, dataShards); err != nil {
					t.Fatal(err)
				}
				var received []verifiedBody
				for _, index := range random.Perm(totalShards)[:dataShards] {
					received = append(received, verifiedBody{index: index, body: bodies[index]})
				}
				data, _, err := shared.decodeBodies(received, totalShards)
				if err != nil || !bytes.Equal(data, expected) {
					t.Fatalf("%d of %d shards of %d bytes: wrong data, error %v", dataShards, totalShards, bodySize,
						err)
				}
			}
		}
	}
}
