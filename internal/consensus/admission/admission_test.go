package admission

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/chaintest"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/dag/dagtest"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func newPending(peer, creator chain.ValidatorIndex, sequence uint32, citations *dag.Citations) *Pending {
	header := chain.Header{Body: &chain.HeaderBody{Round: chain.Round(sequence)}, Creator: creator, Sequence: sequence}
	return &Pending{Peer: peer, Candidate: &dag.Candidate{Header: header, Citations: citations}}
}

func newLargeCitations() *dag.Citations {
	return &dag.Citations{Entries: make([]dag.Entry, 300), IDs: make([]dag.ExplicitID, 300)}
}

func TestFullPendingSetDropsOnlyThatPeersHighestUnits(t *testing.T) {
	set := NewPendingSet(300)
	other := newPending(2, 1, 5000, newLargeCitations())
	set.Add(other)
	for _, sequence := range rand.New(rand.NewPCG(1, 0)).Perm(1000) {
		set.Add(newPending(1, 1, uint32(sequence), newLargeCitations()))
	}
	kept := set.GetUnits(1)
	if bytes := set.GetBytes(1); bytes > MaxPendingBytes || bytes < MaxPendingBytes*9/10 || other.IsRemoved() {
		t.Fatalf("peer is charged %d bytes, expected nearly %d and no effect on another peer", bytes, MaxPendingBytes)
	}
	for _, pending := range kept {
		if sequence := pending.Candidate.Header.Sequence; int(sequence) >= len(kept) {
			t.Fatalf("sequence %d is among the %d kept units", sequence, len(kept))
		}
	}
}

func TestSharedCitationsStayChargedUntilTheirLastUnitLeaves(t *testing.T) {
	set := NewPendingSet(300)
	for sequence := range uint32(500) {
		shared := newLargeCitations()
		first := newPending(1, 1, sequence, shared)
		set.Add(first)
		set.Add(newPending(1, 2, sequence, shared))
		set.Remove(first)
	}
	const citationBytes = 300 * (4 + 34)
	if count := len(set.GetUnits(1)); count == 0 || count*citationBytes > MaxPendingBytes {
		t.Fatalf("%d units retain %d bytes of citations, and the budget is %d", count, count*citationBytes, MaxPendingBytes)
	}
	if set.RemoveMatching(func(*Pending) bool { return true }); set.GetBytes(1) != 0 || !set.IsEmpty() {
		t.Fatalf("%d bytes are charged after all units left", set.GetBytes(1))
	}
}

func TestBundleOfAWholeRoundFitsThePendingBudget(t *testing.T) {
	set, shared := NewPendingSet(300), newLargeCitations()
	for creator := range chain.ValidatorIndex(300) {
		set.Add(newPending(1, creator, 7, shared))
	}
	if count := len(set.GetUnits(1)); count != 300 {
		t.Fatalf("%d of 300 units were kept", count)
	}
}

func TestCopiesAreKeptPerPeerAndWokenByTheirDependency(t *testing.T) {
	set := NewPendingSet(4)
	replaced, current, other := newPending(1, 3, 7, new(dag.Citations)), newPending(1, 3, 7, new(dag.Citations)), newPending(2, 3, 7, new(dag.Citations))
	for _, pending := range []*Pending{replaced, current, other} {
		set.Add(pending)
		set.SetMissing(pending, &dag.MissingError{Validator: 0, Entry: 5})
	}
	set.SetMissing(other, &dag.MissingError{Validator: 0, Entry: dag.Faulty})
	if copies := set.GetCopies(&current.Candidate.Header); !slices.Equal(copies, []*Pending{current, other}) {
		t.Fatalf("copies are %v, expected the latest of each peer", copies)
	}
	for entry, expected := range map[dag.Entry][]*Pending{4: nil, 5: {current}, dag.Faulty: {other}} {
		if ready := set.TakeWaiters(nil, 0, entry); !slices.Equal(ready, expected) || len(set.TakeWaiters(nil, 0, entry)) != 0 {
			t.Errorf("entry %d woke %v, expected %v once", entry, ready, expected)
		}
	}
}

func TestEndorserSignsOneTipPerSignerAndEquivocator(t *testing.T) {
	endorser := NewEndorser()
	newTip := func(equivocator chain.ValidatorIndex, id byte) wire.Tip {
		return wire.Tip{Equivocator: equivocator, UnitID: chain.Hash{id}}
	}
	for index, step := range []struct {
		set               wire.TipSet
		isEndorsed, isNew bool
	}{
		{wire.TipSet{Signer: 0, Tips: []wire.Tip{newTip(3, 1)}}, true, true},
		{wire.TipSet{Signer: 0, Tips: []wire.Tip{newTip(3, 1)}}, true, false},
		{wire.TipSet{Signer: 0, Tips: []wire.Tip{newTip(2, 1), newTip(3, 2)}}, false, false},
		{wire.TipSet{Signer: 0, Tips: []wire.Tip{newTip(2, 2), newTip(3, 1)}}, true, true},
		{wire.TipSet{Signer: 1, Tips: []wire.Tip{newTip(3, 2)}}, true, true},
	} {
		conflict, isNew := endorser.CheckTips(&step.set)
		if isNew {
			endorser.RecordTips(wire.SignedTips{Set: step.set})
		}
		if isEndorsed := conflict == nil; isEndorsed != step.isEndorsed || isNew != step.isNew {
			t.Errorf("step %d: endorsed %t and new %t, expected %t and %t", index, isEndorsed, isNew, step.isEndorsed, step.isNew)
		}
	}
}

func TestCollectorCountsEachSignerOnceAndStopsAtAQuorum(t *testing.T) {
	collector := NewCollector(chaintest.Network.Validators, chain.Hash{})
	for _, signer := range []chain.ValidatorIndex{3, 3, 1, 1} {
		if collector.Add(signer, chain.Signature{}); collector.GetQuorum() != nil {
			t.Fatal("weight of at most 6 of 10 is a quorum")
		}
	}
	collector.Add(0, chain.Signature{})
	collector.Add(2, chain.Signature{})
	if quorum := collector.GetQuorum(); !slices.Equal(quorum, chain.QuorumSignatures{{Signer: 0}, {Signer: 1}, {Signer: 3}}) {
		t.Fatalf("quorum is %v, expected signers 0, 1 and 3", quorum)
	}
}

func TestProofAdmitsExactlyTheChainUpToTheEndorsedTip(t *testing.T) {
	builder := dagtest.NewBuilder(t, 1, 1, 1, 1)
	for round := range chain.Round(3) {
		builder.AddRound(round, 0, 1, 2, 3)
	}
	forks, ownChain := NewForks(builder.Graph), slices.Clone(builder.Graph.GetChain(3))
	if !forks.Record(chaintest.NewEvidence(3)) || !builder.Graph.IsFaulty(3) {
		t.Fatal("first evidence was not recorded")
	}
	// Neither a later unit nor replayed evidence moves the tip.
	later := builder.AddRound(3, 0, 1, 2, 3)[3]
	set := forks.BuildTipSet(0, 1)
	if forks.Record(chaintest.NewEvidence(3)) || !slices.Equal(set.Tips, []wire.Tip{{Equivocator: 3, UnitID: ownChain[2].ID}}) {
		t.Fatalf("tips are %v, expected the last unit before the evidence", set.Tips)
	}
	forks.SetOwnEndorsements(set, &EndorsedSet{Set: *set})
	proofs := BuildProofs(ownChain[1:2], forks.GetOwnGrant)
	receiver, grants := NewForks(dagtest.NewBuilder(t, 1, 1, 1, 1).Graph), Grants{}
	testutil.RequireNoError(t, receiver.AddProof(grants, proofs[0]))
	if len(grants) != 2 || grants[ownChain[1].ID] == nil || grants[ownChain[2].ID] == nil || forks.BuildTipSet(0, 1) != nil {
		t.Fatalf("proof admits %d units, expected sequences 1 and 2", len(grants))
	}
	for description, modify := range map[string]func(*wire.Branch){
		"branch beyond the tip": func(b *wire.Branch) { b.BodyHashes = append(slices.Clip(b.BodyHashes), later.Body.Hash) },
		"branch below the tip":  func(b *wire.Branch) { b.BodyHashes = b.BodyHashes[:1] },
		"fork under the tip":    func(b *wire.Branch) { b.BodyHashes = []chain.Hash{{1}, b.BodyHashes[1]} },
		"another equivocator":   func(b *wire.Branch) { b.Equivocator = 2 },
	} {
		forged := &wire.TipProof{Set: *set, Branches: slices.Clone(proofs[0].Branches)}
		modify(&forged.Branches[0])
		if clear(grants); !errors.Is(receiver.AddProof(grants, forged), chain.ErrInvalid) || len(grants) != 0 {
			t.Errorf("%s: proof was not refused, or admits %d units", description, len(grants))
		}
	}
}

func TestLongChainIsProvedInPagesThatShareTheirLinks(t *testing.T) {
	const chainLength = wire.TipPageSize + 76
	builder := dagtest.NewBuilder(t, 1, 1, 1, 1)
	for round := range chain.Round(chainLength) {
		builder.AddRound(round, 0, 1, 2, 3)
	}
	sender, receiver := NewForks(builder.Graph), NewForks(dagtest.NewBuilder(t, 1, 1, 1, 1).Graph)
	sender.Record(chaintest.NewEvidence(3))
	for _, page := range []wire.TipPage{2, 1} {
		set := sender.BuildTipSet(0, page)
		sender.SetOwnEndorsements(set, &EndorsedSet{Set: *set})
	}
	storedGrants := map[*Grant]bool{}
	for _, unit := range builder.Graph.GetChain(3)[wire.TipPageSize-50:] {
		grants := Grants{}
		testutil.RequireNoError(t, receiver.AddProof(grants, BuildProofs([]*dag.Unit{unit}, sender.GetOwnGrant)[0]))
		if grants[unit.ID] == nil || len(grants) > 76 {
			t.Fatalf("proof for sequence %d admits %d units, expected it and the rest of its page", unit.Sequence, len(grants))
		}
		receiver.SetGrant(unit, grants[unit.ID])
		storedGrants[grants[unit.ID]] = true
	}
	if len(storedGrants) != 2 || sender.BuildTipSet(0, 3) != nil {
		t.Errorf("the receiver stores %d branches, expected one for each of two pages", len(storedGrants))
	}
}

func newEqualValidators(count int) *chain.ValidatorSet {
	return &chain.ValidatorSet{Keys: make([]chain.PublicKey, count), Weights: slices.Repeat([]chain.Weight{1}, count)}
}

func TestColludingPeersCannotSpendTheirSavedTokensAtOnce(t *testing.T) {
	const hostileCount, honestPeer, cost = 100, 299, 1000
	budget, spentCount := NewWorkBudget(newEqualValidators(300)), 0
	for index := range 20 * hostileCount {
		if _, isCharged := budget.TryCharge(0, chain.ValidatorIndex(index%hostileCount), cost, 0); isCharged {
			spentCount += cost
		}
	}
	if spentCount == 0 || spentCount > 2*cost {
		t.Errorf("%d peers spent %d tokens at once, expected 1 to %d", hostileCount, spentCount, 2*cost)
	}
	_, takesUnit := budget.TryCharge(0, honestPeer, 3, 0)
	_, takesBundle := budget.TryCharge(0, honestPeer, cost, cost)
	if !takesUnit || !takesBundle {
		t.Errorf("another peer's unit is taken: %t, and its expected bundle: %t", takesUnit, takesBundle)
	}
}

func TestRefundedWorkIsNotLimited(t *testing.T) {
	budget := NewWorkBudget(newEqualValidators(300))
	for index := range 100 {
		charge, isCharged := budget.TryCharge(0, 1, 2000, 0)
		budget.RefundCharge(0, charge, 0)
		budget.RefundCharge(0, budget.ChargeAwaited(0, 1, budget.GetMaxCost()), 0)
		if !isCharged || !budget.AllowsAwaited(0, 1) {
			t.Fatalf("message %d exceeded the budget", index)
		}
	}
	budget.ChargeAwaited(0, 1, budget.GetMaxCost())
	if budget.AllowsAwaited(time.Minute, 1) {
		t.Error("a peer gets requests a minute after a response of the highest cost that was of no use")
	}
}
