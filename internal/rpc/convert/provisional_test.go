package convert

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/bulrush-network/bulrush/internal/chain"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

func FuzzDecodeProvisionalResult(f *testing.F) {
	f.Add(uint32(1), uint64(7), make([]byte, 2*hashSize), uint32(3))
	f.Add(uint32(257), uint64(7), []byte{}, uint32(3))
	f.Add(uint32(1), uint64(7), []byte{1}, uint32(1<<16))
	f.Fuzz(func(t *testing.T, outcome uint32, height uint64, path []byte, collector uint32) {
		message := &bulrushv1.ProvisionalResult{Outcome: outcome, Height: height, Path: path, CollectorIndex: collector}
		result, err := DecodeProvisionalResult(message)
		message.CollectorIndex = min(collector, chain.MaxValidators)
		if encoded := EncodeProvisionalResult(0, &result); err == nil && !proto.Equal(encoded, message) {
			t.Errorf("the decoded result encodes as %v, expected %v", encoded, message)
		}
	})
}
