package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

func TestLaggingNodeDecodesOnlyAFewPayloadsAhead(t *testing.T) {
	f := newRelayFixture(t)
	var blocks []*dag.Block
	var entries []*payloadEntry
	// Three payloads fit in the limit, and the first of the nine is missing.
	for parent := f.core.GetDAG().Genesis; len(blocks) < 9; parent = blocks[len(blocks)-1] {
		header := (&chain.Block{Rules: chain.LatestRulesVersion, Height: parent.Height + 1, Parent: parent.ID, PayloadSize: maxDecodedAheadBytes / 3}).Seal()
		entry := &payloadEntry{height: header.Height, encoded: testkit.NewPayload(fmt.Sprint(header.Height)).GetBytes()}
		f.payloads.entries[header.ID] = entry
		blocks, entries = append(blocks, &dag.Block{ID: header.ID, Height: header.Height, Header: header, Parent: parent}), append(entries, entry)
	}
	firstEncoded := entries[0].encoded
	entries[0].encoded = nil
	expectDecoded := func(requested, final []*dag.Block, expected ...int) {
		t.Helper()
		f.acquirePayloads(requested, final)
		var decoded []int
		for index, entry := range entries {
			if entry.payload != nil {
				decoded = append(decoded, index)
			}
		}
		if !slices.Equal(decoded, expected) {
			t.Fatalf("the payloads %v are decoded, expected %v", decoded, expected)
		}
	}
	expectDecoded(blocks, nil, 1, 2)
	entries[0].encoded = firstEncoded
	expectDecoded(blocks, nil, 0, 1, 2)
	expectDecoded(blocks[3:], blocks[:3], 0, 1, 2)
	expectDecoded(blocks[3:], blocks[2:3], 0, 1, 2, 3, 4)
	// Blocks that are not final limit nothing, since a confirmation needs their successors' payloads.
	expectDecoded(blocks[5:], nil, 0, 1, 2, 3, 4, 5, 6, 7)
	// Nor does the only missing payload wait.
	expectDecoded(blocks[8:], blocks[:8], 0, 1, 2, 3, 4, 5, 6, 7, 8)
}
