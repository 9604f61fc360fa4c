package replica

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

func TestLeaderCitesNoPartThatRepeatsOneEntry(t *testing.T) {
	const entrySize = 200
	for copyCount, isCited := range map[int]bool{1: true, 100: false} {
		f := newRelayFixture(t)
		round, sender := f.core.GetRound()+1, chain.ValidatorIndex(1)
		for !f.expectsPart(round, sender) {
			if sender++; int(sender) == f.validators.Len() {
				t.Fatalf("round %d has no other disseminator", round)
			}
		}
		encoded := testkit.NewPayload(slices.Repeat([]string{testkit.PadEntry("repeated", entrySize)}, copyCount)...).GetBytes()
		f.handlePart(sender, &wire.Part{Round: round, Payload: encoded})
		hash := chain.HashPayload(encoded)
		for holder := chain.ValidatorIndex(1); int(holder) < f.validators.Len(); holder++ {
			f.handlePartReceipt(holder, hash[:])
		}
		built := f.buildWithParts(&consensus.BuildRequest{Round: round, Parent: f.core.GetHead()}, f.core.GetPayloadLimit())
		if size := len(built.GetBytes()); (size >= entrySize) != isCited {
			t.Errorf("the payload has %d bytes for %d copies of an entry of %d, expected isCited %t", size, copyCount, entrySize, isCited)
		}
	}
}

// partRefusingApplication accepts refusedBytes as a payload, but not as a part.
type partRefusingApplication struct {
	application.Application
	refusedBytes []byte
}

func (a partRefusingApplication) ValidatePart(encoded []byte) (application.Payload, error) {
	if bytes.Equal(encoded, a.refusedBytes) {
		return nil, chain.ErrInvalid
	}
	return a.Application.ValidatePart(encoded)
}

// Such a part would make the join fail, and so leave the block empty.
func TestLeaderCitesNoUncheckedPartThatCannotBeJoined(t *testing.T) {
	f := newRelayFixture(t)
	round := f.core.GetRound()
	refused, valid := f.addEntryPart(1, round), f.addEntryPart(2, round)
	f.config.Application = partRefusingApplication{f.config.Application, refused.encoded}
	f.buildWithParts(&consensus.BuildRequest{Round: round, Parent: f.core.GetHead()}, f.core.GetPayloadLimit())
	if !slices.Equal(f.streaming.partHashes, []chain.Hash{valid.hash}) {
		t.Errorf("the proposal cites %v, expected only %s", f.streaming.partHashes, valid.hash)
	}
}
