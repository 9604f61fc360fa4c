package convert

import (
	"testing"

	"google.golang.org/protobuf/proto"

	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

func FuzzDecodeProvisionalResult(f *testing.F) {
	f.Add(uint32(1), uint64(7), make([]byte, 2*hashSize))
	f.Add(uint32(257), uint64(7), []byte{})
	f.Add(uint32(1), uint64(7), []byte{1})
	f.Fuzz(func(t *testing.T, outcome uint32, height uint64, path []byte) {
		message := &bulrushv1.ProvisionalResult{Outcome: outcome, Height: height, Path: path}
		result, err := DecodeProvisionalResult(message)
		if encoded := EncodeProvisionalResult(0, &result); err == nil && !proto.Equal(encoded, message) {
			t.Errorf("the decoded result encodes as %v, expected %v", encoded, message)
		}
	})
}
