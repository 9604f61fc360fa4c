package rpc

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

func TestBinaryRequestWithAnUnknownFieldIsRejected(t *testing.T) {
	account, blockRange, element := new(bulrushv1.GetAccountRequest), new(bulrushv1.BlockRange), new(bulrushv1.Transfer)
	for modified, request := range map[proto.Message]proto.Message{
		account:    account,
		blockRange: &bulrushv1.ReadBlocksRequest{Range: blockRange, WaitMs: 1},
		element:    &bulrushv1.SubmitRequest{Transfers: []*bulrushv1.Transfer{{}, element, {}}, TimeoutMs: 1},
	} {
		decodeRequest := func() error {
			encoded, err := proto.Marshal(request)
			if err != nil {
				t.Fatal(err)
			}
			return binaryCodec{}.Unmarshal(encoded, request.ProtoReflect().New().Interface())
		}
		if err := decodeRequest(); err != nil {
			t.Errorf("%T without an unknown field: %v", request, err)
		}
		modified.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
		if err := decodeRequest(); err == nil || !strings.Contains(err.Error(), "unknown field 99") {
			t.Errorf("%T: the error is %v, expected one for the unknown field 99", request, err)
		}
	}
}
