package transfer

import (
	"crypto/sha256"
	"reflect"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
)

func buildSealOfSize(keyCount int) *Seal {
	content := Segment{KeyRange: KeyRange{Start: Key{ExpiresAt: 100}, End: Key{ExpiresAt: 900}}, Keys: make([]Key, keyCount)}
	for index := range content.Keys {
		content.Keys[index] = Key{ExpiresAt: 100 + uint64(index%3*300), ID: sha256.Sum256([]byte{byte(index), byte(index >> 8)})}
	}
	slices.SortFunc(content.Keys, CompareKeys)
	return BuildSeal(chain.Hash{1}, content)
}

func TestPartsGiveTheProofsOfTheirSeal(t *testing.T) {
	for _, keyCount := range []int{0, 1, 16, 17, 127, 128, 129, 145, 256, 300, 385, 700} {
		seal := buildSealOfSize(keyCount)
		end := seal.Start
		for index := range seal.GetPartCount() {
			part, err := DecodeSealPart(seal.AppendPart(nil, index))
			if err != nil || part.Start != end || part.Start != seal.GetPartStart(index) {
				t.Fatalf("part %d of %d keys does not continue the previous one, or has the error %v", index, keyCount, err)
			}
			end = part.End
			for _, key := range append([]Key{part.Start}, part.Keys...) {
				for range 2 {
					actual, _ := part.ProveAbsence(chain.Hash{1}, key)
					if expected, _ := seal.ProveAbsence(key); !reflect.DeepEqual(actual, expected) {
						t.Fatalf("part %d of %d keys gives the proof %+v, expected %+v", index, keyCount, actual, expected)
					}
					key.ID[31] ^= 1
					if !part.Contains(key) {
						break
					}
				}
			}
		}
		if end != seal.End {
			t.Errorf("the parts of %d keys end at %v, expected %v", keyCount, end, seal.End)
		}
	}
}

func FuzzDecodeSealPart(f *testing.F) {
	f.Add(buildSealOfSize(0).AppendPart(nil, 0))
	f.Add(buildSealOfSize(150).AppendPart(nil, 1))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if part, err := DecodeSealPart(encoded); err == nil {
			if absence, isAbsent := part.ProveAbsence(chain.Hash{}, part.Start); isAbsent && len(absence.Keys) > segmentKeyCount {
				t.Errorf("the proof has %d keys, expected at most %d", len(absence.Keys), segmentKeyCount)
			}
		}
	})
}
