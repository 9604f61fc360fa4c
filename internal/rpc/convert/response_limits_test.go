package convert

import (
	"testing"

	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

func FuzzCountElements(f *testing.F) {
	f.Add([]byte{0x0a, 2, 0x52, 0, 0x22, 2, 0x0a, 0})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message := new(bulrushv1.SubmitStreamResponse)
		count := countElements(encoded, message.ProtoReflect().Descriptor())
		if (ResponseCodec{}).Unmarshal(encoded, message) != nil {
			return
		}
		decodedCount := len(message.GetResults())
		for _, commitChain := range message.GetCommitChains() {
			decodedCount += 1 + len(commitChain.GetCommits())
		}
		if count < decodedCount {
			t.Errorf("the count is %d, expected at least %d", count, decodedCount)
		}
	})
}
