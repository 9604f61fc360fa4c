package consensus

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// columnFixture has the bundles of rounds 1 to 4, and a core that has received none of them.
type columnFixture struct {
	*testing.T
	core *Core
	// bundles is indexed by round, and sender is the DAG from which they were built.
	bundles [5]*wire.Proposal
	sender  *dag.DAG
}

func newColumnFixture(t *testing.T) *columnFixture {
	generator, voter := newRoundGenerator(t, 0)
	_, core := newRoundGenerator(t, 0)
	core.config.Signer = nil
	f := &columnFixture{T: t, core: core, sender: generator.graph}
	for round := 1; round < len(f.bundles); round++ {
		leader, encoded := generator.buildProposal(voter.graph.GetLatest(voter.config.Self))
		handleRound(t, voter, sigverify.New(), leader, encoded)
		_, message, err := wire.Decode(voter.config.Network, encoded)
		testutil.RequireNoError(t, err)
		f.bundles[round] = message.(*wire.Proposal)
	}
	return f
}

// getLastColumn returns the column of the bundle of round that confirms the proposal before it.
func (f *columnFixture) getLastColumn(round int) *dag.Column {
	batch := f.bundles[round].Batch
	return batch[len(batch)-2].Column
}

func (f *columnFixture) deliverBundles(rounds ...int) (penalties []Penalty) {
	for _, round := range rounds {
		first, err := f.core.ScreenMessage(f.bundles[round].GetUnit().Header.Creator, f.bundles[round])
		testutil.RequireNoError(f, err)
		for screened := []Screened{first}; len(screened) != 0; screened = f.core.ScreenDeferred() {
			verified, rejected := Verify(sigverify.New(), screened)
			for _, message := range verified {
				f.core.HandleMessage(f.core.now, message)
			}
			penalties = append(penalties, rejected...)
		}
	}
	return append(penalties, f.core.output.Penalties...)
}

func TestBundlesInReverseOrderNeedNoFetch(t *testing.T) {
	f := newColumnFixture(t)
	penalties, counters := f.deliverBundles(1, 4, 3, 2), f.core.config.Counters
	if counters.ColumnsDeferred < 2 || counters.ColumnsDropped != 0 || len(f.core.deferredColumns)+len(penalties) != 0 {
		t.Errorf("counters are %+v and penalties %v, expected only deferred columns that were resolved", counters,
			penalties)
	}
	if count, expected := len(f.core.graph.GetUnits()), len(f.sender.GetUnits()); count != expected {
		t.Errorf("the DAG has %d units, expected %d", count, expected)
	}
}

func TestForgedSignatureInAColumnPenalizesItsSender(t *testing.T) {
	for name, rounds := range map[string][]int{"resolved at once": {1, 2, 3}, "deferred": {1, 3, 2}} {
		f := newColumnFixture(t)
		column, leader := f.getLastColumn(3), f.bundles[3].GetUnit().Header.Creator
		column.Signatures[len(column.Signatures)-20]++
		penalties := f.deliverBundles(rounds...)
		if len(penalties) != 1 || penalties[0].Peer != leader || !errors.Is(penalties[0].Cause, chain.ErrInvalid) {
			t.Errorf("%s: penalties are %v, expected one for validator %d", name, penalties, leader)
		}
		forged := column.Members[len(column.Members)-1]
		if f.core.graph.FindUnit(forged.Creator, forged.Sequence, forged.GetID()) != nil {
			t.Errorf("%s: the forged unit was accepted", name)
		}
	}
}

func TestDeferredColumnsAreLimitedPerPeerAndExpire(t *testing.T) {
	f := newColumnFixture(t)
	large, small := f.getLastColumn(4), *f.getLastColumn(4)
	small.Signatures = small.Signatures[:len(chain.Signature{})]
	for range 100 {
		f.core.deferColumn(1, large)
		f.core.deferColumn(2, &small)
	}
	count, expected := len(f.core.deferredColumns), chain.MaxValidators/large.CountUnits()+maxDeferredColumns
	if count != expected {
		t.Fatalf("%d columns are deferred, expected %d", count, expected)
	}
	f.core.highestRound, f.core.hasNewProposal = maxDeferredRounds+1, true
	resolved := f.core.ScreenDeferred()
	if len(resolved)+len(f.core.deferredColumns) != 0 || f.core.config.Counters.ColumnsDropped != 200 {
		t.Errorf("%d columns remain and counters are %+v, expected 200 dropped ones", len(f.core.deferredColumns),
			f.core.config.Counters)
	}
}

func TestLoggedColumnsReplayToTheSameUnits(t *testing.T) {
	f := newColumnFixture(t)
	f.deliverBundles(1, 2, 3, 4)
	f.core.loggedUnitCount = 0
	f.core.appendUnitRecords()
	replayed, byteCount := New(f.core.config), 0
	for _, record := range f.core.output.Records {
		testutil.RequireNoError(t, replayed.Replay(record))
		byteCount += len(record)
	}
	units := f.sender.GetUnits()
	for _, expected := range units {
		unit := replayed.graph.FindUnit(expected.Creator, expected.Sequence, expected.ID)
		if unit == nil || unit.Signature != expected.Signature {
			t.Fatalf("sequence %d of validator %d is %+v after the replay", expected.Sequence, expected.Creator, unit)
		}
	}
	// Round 0 has no proposal, so a quarter of the units take 100 bytes.
	if byteCount > 80*len(units) {
		t.Errorf("%d units take %d bytes of the log, expected at most 80 each", len(units), byteCount)
	}
}
