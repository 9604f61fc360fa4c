package transfer_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

var sealChainID = chain.Hash{7}

// buildKey returns keys that ascend with serial.
func buildKey(serial int) transfer.Key {
	return transfer.Key{ExpiresAt: uint64(serial / 10), ID: chain.Hash{byte(serial % 10)}}
}

// buildEvenSeal seals the range from serial 10 that has keyCount keys with even serials from firstSerial on.
func buildEvenSeal(firstSerial, keyCount int) *transfer.Seal {
	content := transfer.Segment{KeyRange: transfer.KeyRange{Start: buildKey(10), End: buildKey(firstSerial + 2*keyCount)}}
	for index := range keyCount {
		content.Keys = append(content.Keys, buildKey(firstSerial+2*index))
	}
	return transfer.BuildSeal(sealChainID, content)
}

func TestAbsenceIsProvableForExactlyTheUnorderedKeysOfTheRange(t *testing.T) {
	for _, firstSerial := range []int{10, 14} {
		for _, keyCount := range []int{0, 1, 15, 16, 17, 32, 33, 81} {
			seal, endSerial := buildEvenSeal(firstSerial, keyCount), firstSerial+2*keyCount
			isAbsent := func(serial int) bool {
				return serial >= 10 && serial < endSerial && (serial < firstSerial || serial%2 == 1)
			}
			for serial := 10; serial < endSerial; serial++ {
				absence, found := seal.ProveAbsence(buildKey(serial))
				if found != isAbsent(serial) {
					t.Fatalf("serial %d among %d keys: isAbsent is %t", serial, keyCount, found)
				}
				if !found {
					continue
				}
				absence, err := transfer.DecodeAbsence(absence.Append(nil))
				if err != nil {
					t.Fatal(err)
				}
				if err := absence.Verify(sealChainID, seal.GetRoot(), buildKey(serial)); err != nil {
					t.Fatalf("serial %d among %d keys: %v", serial, keyCount, err)
				}
				for other := range endSerial + 3 {
					if !isAbsent(other) && absence.Verify(sealChainID, seal.GetRoot(), buildKey(other)) == nil {
						t.Fatalf("the proof for serial %d among %d keys is valid for serial %d", serial, keyCount, other)
					}
				}
			}
		}
	}
}

func TestAbsenceIsBoundToItsChainAndItsBytes(t *testing.T) {
	seal, key := buildEvenSeal(10, 81), buildKey(51)
	absence, _ := seal.ProveAbsence(key)
	if err := absence.Verify(chain.Hash{8}, seal.GetRoot(), key); !errors.Is(err, chain.ErrInvalid) {
		t.Errorf("error for another chain is %v, expected chain.ErrInvalid", err)
	}
	if err := absence.Verify(sealChainID, chain.Hash{}, key); !errors.Is(err, chain.ErrInvalid) {
		t.Errorf("error for a commit without a seal is %v, expected chain.ErrInvalid", err)
	}
	for offset := range absence.Append(nil) {
		encoded := absence.Append(nil)
		encoded[offset] ^= 1
		if changed, err := transfer.DecodeAbsence(encoded); err == nil && changed.Verify(sealChainID, seal.GetRoot(), key) == nil {
			t.Errorf("the proof is valid after a change of byte %d", offset)
		}
	}
}

func FuzzDecodeAbsence(f *testing.F) {
	seal := buildEvenSeal(10, 33)
	for _, serial := range []int{11, 75} {
		absence, _ := seal.ProveAbsence(buildKey(serial))
		f.Add(absence.Append(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		absence, err := transfer.DecodeAbsence(encoded)
		if err != nil {
			return
		}
		if !bytes.Equal(absence.Append(nil), encoded) || len(encoded) > transfer.MaxAbsenceSize {
			t.Fatalf("an accepted encoding of %d bytes is not canonical or too long", len(encoded))
		}
		for _, key := range seal.Keys {
			if absence.Verify(sealChainID, seal.GetRoot(), key) == nil {
				t.Fatalf("the ordered key %v is proved absent", key)
			}
		}
	})
}
