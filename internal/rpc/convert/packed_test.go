package convert_test

import (
	"reflect"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

func encodePackedBlock(block **api.Block) *bulrushv1.Block {
	return convert.EncodePackedBlock(*block, new(chain.Network))
}

func TestPackedBlockHasTheSameEntries(t *testing.T) {
	for _, signed := range []*transfer.Transfer{nil, &sampleTransfer, {Amount: 3, Nonce: 4}} {
		entry := api.Entry{ID: chain.Hash{7}, Outcome: sampleEntry.Outcome, Transfer: signed}
		block := &api.Block{Commit: chain.Commit{Height: 3, OutcomeCount: 2}, Entries: []api.Entry{entry, entry}}
		message := encodePackedBlock(&block)
		decoded, err := convert.DecodeBlock(message)
		hasNonce := signed != nil && signed.HasNonce()
		if err != nil || !reflect.DeepEqual(decoded.Entries, block.Entries) || (len(message.GetEntries()) != 0) != hasNonce {
			t.Errorf("decoded %+v with error %v from %d unpacked entries, expected %+v", decoded, err, len(message.GetEntries()), block)
		}
	}
}

func FuzzDecodePackedBlock(f *testing.F) {
	fuzzMessage(f, encodePackedBlock, convert.DecodeBlock, &api.Block{Commit: chain.Commit{Height: 3, OutcomeCount: 1}, Entries: []api.Entry{sampleEntry}})
}
