package replica

import (
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// blockedWorker runs its jobs only when the replica drains the stages.
type blockedWorker struct{ jobs []func() }

func (w *blockedWorker) Start(work func()) (hasReturned bool) {
	w.jobs = append(w.jobs, work)
	return false
}

func (*blockedWorker) TryFinish() bool { return false }

func (w *blockedWorker) Finish() {
	w.jobs[0]()
	w.jobs = w.jobs[1:]
}

func newPartJobFixture(t *testing.T) *relayFixture {
	f := newRelayFixture(t)
	f.stages.areConcurrent, f.stages.parts.worker = true, new(blockedWorker)
	return f
}

// addEntryPart stores a part with one entry, which every validator holds.
func (f *relayFixture) addEntryPart(sender chain.ValidatorIndex, round chain.Round) *part {
	added := newPart(sender, round, testkit.NewPayload(fmt.Sprint("entry of ", sender)).GetBytes())
	for holder := range chain.ValidatorIndex(f.validators.Len()) {
		added.holders = append(added.holders, holder)
	}
	f.payloads.parts.addPart(added, round)
	return added
}

func TestPartChecksAreQueuedUpToTheirLimit(t *testing.T) {
	f := newPartJobFixture(t)
	for sender := range chain.ValidatorIndex(maxPartJobs + 1) {
		f.addEntryPart(sender+1, f.core.GetRound()+1)
	}
	first := f.payloads.parts[0]
	f.runTasks(&consensus.Tasks{IsBlocking: true})
	if count := len(f.stages.parts.jobs); count != maxPartJobs {
		t.Fatalf("%d checks are queued, expected %d", count, maxPartJobs)
	}
	if f.drainStages(); first.hasJob || first.payload == nil {
		t.Errorf("hasJob is %t and payload is %v after the check, expected false and a payload", first.hasJob, first.payload)
	}
}

func TestProposalWaitsOnlyForTheChecksOfEarlierParts(t *testing.T) {
	f := newPartJobFixture(t)
	round := f.core.GetRound()
	f.addEntryPart(1, round)
	buildPayload := func(round chain.Round) bool {
		return f.runTasks(&consensus.Tasks{Build: &consensus.BuildRequest{Round: round, Parent: f.core.GetHead(), MaxBytes: 1 << 10}})
	}
	if !buildPayload(round) || len(f.streaming.partHashes) != 0 || len(f.stages.parts.jobs) != 1 {
		t.Fatalf("the proposal of the part's round waited for its check, or cites %d parts", len(f.streaming.partHashes))
	}
	if buildPayload(round + 1) {
		t.Fatal("the next proposal did not wait for the check")
	}
	if f.drainStages(); !buildPayload(round+1) || len(f.streaming.partHashes) != 1 {
		t.Errorf("the next proposal cites %d parts after the check, expected 1", len(f.streaming.partHashes))
	}
}

func TestJoinWaitsForTheQueuedCheckOfItsPart(t *testing.T) {
	f := newPartJobFixture(t)
	cited := f.addEntryPart(1, f.core.GetRound())
	f.queuePartChecks()
	blocks := []*dag.Block{f.core.GetDAG().FindBlock(f.deliverBareProposal(cited.encoded).ID)}
	entry := f.payloads.entries[blocks[0].ID]
	entry.citation = &partCitation{hashes: []chain.Hash{cited.hash}, parts: []*part{cited}}
	if f.acquirePayloads(blocks, nil); entry.payload != nil {
		t.Fatal("the part was joined before its check had ended")
	}
	f.drainStages()
	if f.acquirePayloads(blocks, nil); entry.payload == nil || entry.payload.(*testkit.Payload).VerifiedBytes != len(cited.encoded) {
		t.Errorf("the payload is %+v, expected one with %d verified bytes", entry.payload, len(cited.encoded))
	}
}

func TestBlockHoldsAFullPartOfEachDisseminator(t *testing.T) {
	const lengthPrefixSize = 3
	f := newRelayFixture(t)
	f.streaming.isActive = true
	round := f.core.GetRound()
	for _, partRound := range []chain.Round{round - 1, round} {
		for sender := range chain.ValidatorIndex(disseminatorCount) {
			limit := f.getPartLimit()
			added := f.addEntryPart(sender+1, partRound)
			encoded := testkit.NewPayload(testkit.PadEntry(fmt.Sprint(sender, "/", partRound), limit-lengthPrefixSize)).GetBytes()
			if added.encoded, added.hash = encoded, chain.HashPayload(encoded); len(encoded) < limit-lengthPrefixSize {
				t.Fatalf("the part has %d bytes, expected about %d", len(encoded), limit)
			}
		}
	}
	f.buildWithParts(&consensus.BuildRequest{Round: round, Parent: f.core.GetHead()}, f.core.GetPayloadLimit())
	if count := len(f.streaming.partHashes); count != disseminatorCount {
		t.Errorf("the proposal cites %d full parts, expected %d", count, disseminatorCount)
	}
}
