package freshness

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// readFixture is the ReadQueue of one node of a fixture, which has finalHeight.
type readFixture struct {
	*fixture
	readIndexes                     []*ReadIndex
	finalHeight                     chain.Height
	readSequence, confirmedSequence uint64
}

func (f *readFixture) GetPendingRead() uint64 {
	if f.readSequence == f.confirmedSequence {
		return 0
	}
	return f.readSequence
}

func (f *readFixture) ConfirmReads(sequence uint64) { f.confirmedSequence = sequence }

func newReadFixture(t *testing.T, validatorCount, reader int) *readFixture {
	f := &readFixture{fixture: newFixture(t, validatorCount), readSequence: 1}
	for _, config := range f.configs {
		f.readIndexes = append(f.readIndexes, NewReadIndex(config, nil))
	}
	f.readIndexes[reader].reads = f
	return f
}

// runForEachRole runs check with a pending read in the last validator, and then in the observer.
func runForEachRole(t *testing.T, validatorCount int, check func(*readFixture)) {
	for name, reader := range map[string]int{"validator": validatorCount - 1, "observer": validatorCount} {
		t.Run(name, func(t *testing.T) {
			check(newReadFixture(t, validatorCount, reader))
		})
	}
}

func (f *readFixture) runStep() {
	arrived := f.inTransit
	f.inTransit = nil
	for _, each := range arrived {
		if f.modifyMessage != nil {
			each.encoded = f.modifyMessage(each)
		}
		if each.encoded != nil {
			testutil.RequireNoError(f.t, f.readIndexes[each.receiver].HandleMessage(f.now, each.sender, each.encoded))
		}
	}
	for _, readIndex := range f.readIndexes {
		readIndex.Advance(f.now, f.finalHeight)
	}
	f.now += stepDuration
}

func (f *readFixture) requireSequenceAfter(duration time.Duration, expectedSequence uint64) {
	f.t.Helper()
	for range duration / stepDuration {
		f.runStep()
	}
	if f.confirmedSequence != expectedSequence {
		f.t.Fatalf("the confirmed sequence is %d at %s, expected %d", f.confirmedSequence, f.now, expectedSequence)
	}
}

func TestReadNeedsTheHeightsOfAQuorum(t *testing.T) {
	runForEachRole(t, 12, func(f *readFixture) {
		copy(f.heights, []chain.Height{7, math.MaxUint64, math.MaxUint64, math.MaxUint64})
		f.finalHeight = 6
		f.requireSequenceAfter(time.Minute, 0)
		f.finalHeight = 7
		f.requireSequenceAfter(stepDuration, 1)
		f.requireSequenceAfter(time.Second, 1)
		clear(f.sentCounts)
		if f.requireSequenceAfter(time.Minute, 1); len(f.sentCounts) != 0 {
			f.t.Errorf("the message counts without a pending read are %v, expected none", f.sentCounts)
		}
	})
}

func TestEarlierStatementsDoNotConfirmALaterRead(t *testing.T) {
	runForEachRole(t, 4, func(f *readFixture) {
		f.heights = slices.Repeat([]chain.Height{1}, 5)
		f.requireSequenceAfter(1200*time.Millisecond, 0)
		f.heights, f.readSequence, f.finalHeight = slices.Repeat([]chain.Height{2}, 5), 2, 1
		f.requireSequenceAfter(5*time.Second, 1)
		f.finalHeight = 2
		f.requireSequenceAfter(stepDuration, 2)
	})
}

func TestModifiedStatementsDoNotConfirmARead(t *testing.T) {
	for _, modifyStatement := range []func(*statement){
		func(signed *statement) { signed.height = 0 },
		func(signed *statement) { signed.unsupportedWeight = 4 },
	} {
		runForEachRole(t, 4, func(f *readFixture) {
			f.heights = slices.Repeat([]chain.Height{7}, 5)
			modifiedCount := 0
			f.modifyMessage = func(sent envelope) []byte {
				decoded, err := decodeMessage(f.network.Validators, sent.encoded)
				if testutil.RequireNoError(f.t, err); decoded.kind == KindResponse {
					for index := range decoded.statements {
						modifyStatement(&decoded.statements[index])
						modifiedCount++
					}
				}
				return decoded.encodeMessage()
			}
			if f.requireSequenceAfter(5*time.Second, 0); modifiedCount == 0 {
				f.t.Error("no statement was modified")
			}
		})
	}
}

func TestSilentValidatorsDoNotBlockARead(t *testing.T) {
	runForEachRole(t, 300, func(f *readFixture) {
		f.modifyMessage = func(sent envelope) []byte {
			if sent.receiver != 0 && sent.receiver < 100 {
				return nil
			}
			return sent.encoded
		}
		f.requireSequenceAfter(2*time.Second, 1)
	})
}

func TestNodeWithOnePeerConfirmsARead(t *testing.T) {
	runForEachRole(t, 7, func(f *readFixture) {
		f.isLinkCut = func(first, second transport.PeerID) bool { return first != 0 && second >= 6 }
		f.requireSequenceAfter(100*time.Millisecond, 1)
	})
}

// Validators 4 to 6 are absent, so the others are a bare quorum.
func TestReadIsConfirmedAtEachStepOfAnUpgrade(t *testing.T) {
	upgradeOrder := []int{0, 1, 2, 3, 7, 8, 9, 10}
	for upgradedCount := range len(upgradeOrder) + 1 {
		runForEachRole(t, 12, func(f *readFixture) {
			f.isLinkCut = func(first, second transport.PeerID) bool {
				return (first >= 4 && first <= 6) || (second >= 4 && second <= 6)
			}
			for _, index := range upgradeOrder[upgradedCount:] {
				f.lacksSupport[index] = true
			}
			f.requireSequenceAfter(100*time.Millisecond, 1)
		})
	}
}

func TestOnePeerOfAnEarlierReleaseDoesNotConfirmARead(t *testing.T) {
	runForEachRole(t, 12, func(f *readFixture) {
		f.heights, f.lacksSupport[0] = slices.Repeat([]chain.Height{7}, 13), true
		f.requireSequenceAfter(5*time.Second, 0)
	})
}

func TestKnownIssueEarlierVersionsConfirmAnOldRead(t *testing.T) {
	runForEachRole(t, 4, func(f *readFixture) {
		copy(f.heights, []chain.Height{7, 7, 7})
		f.lacksSupport[0], f.lacksSupport[1] = true, true
		for range time.Second / stepDuration {
			f.runStep()
		}
		testutil.ExpectFailure(f.t, "validators of earlier versions state no height", func() error {
			if f.confirmedSequence != 0 {
				return errors.New("the read is confirmed at height 0 of 7")
			}
			return nil
		})
	})
}

func TestContinuousReadsShareOneCollectionPerInterval(t *testing.T) {
	runForEachRole(t, 300, func(f *readFixture) {
		const intervalCount, interval = 10, 300 * intervalPerValidator
		f.observerPeers = f.observerPeers[:1]
		for ; f.now < intervalCount*interval; f.readSequence++ {
			f.runStep()
			if delay := time.Duration(f.readSequence-f.confirmedSequence) * stepDuration; delay > interval+2*readRetryInterval {
				f.t.Fatalf("a read has waited for %s", delay)
			}
		}
		if queryCount := f.sentCounts[KindQuery+readIndexKindOffset]; queryCount != intervalCount*299 {
			f.t.Errorf("%d queries, expected %d", queryCount, intervalCount*299)
		}
	})
}

func TestUnsupportedWeightOfAnEarlierReadDoesNotCount(t *testing.T) {
	runForEachRole(t, 16, func(f *readFixture) {
		f.isLinkCut = func(first, second transport.PeerID) bool { return first >= 4 && second >= 15 }
		copy(f.lacksSupport[4:], slices.Repeat([]bool{true}, 11))
		f.requireSequenceAfter(time.Second, 1)
		clear(f.lacksSupport)
		f.heights, f.readSequence = slices.Repeat([]chain.Height{7}, 17), 2
		f.requireSequenceAfter(time.Second, 1)
		f.finalHeight = 7
		f.requireSequenceAfter(stepDuration, 2)
	})
}

// newStarFixture has a pending read in an observer whose peers are connected only to validator 9.
func newStarFixture(t *testing.T) *readFixture {
	f := newReadFixture(t, 10, 10)
	f.isLinkCut = func(_, second transport.PeerID) bool { return second < 9 }
	return f
}

func TestObserverReplacesPeersUntilAQuorumResponds(t *testing.T) {
	f, replacementCount := newStarFixture(t), 0
	f.heights = slices.Repeat([]chain.Height{7}, 11)
	f.readIndexes[f.observer].config.ReplacePeer = func(peer transport.PeerID) {
		replacementCount++
		f.observerPeers[slices.Index(f.observerPeers, peer)] = 9
	}
	f.requireSequenceAfter(20*time.Second, 0)
	f.finalHeight = 7
	if f.requireSequenceAfter(stepDuration, 1); replacementCount != 1 {
		t.Errorf("%d peers were replaced, expected 1", replacementCount)
	}
}

func TestKnownIssueObserverWithoutAQuorumInTwoHopsRefusesReads(t *testing.T) {
	f := newStarFixture(t)
	for range readRequestLifetime / stepDuration {
		f.runStep()
	}
	testutil.ExpectFailure(t, "statements travel at most two hops", func() error {
		if f.confirmedSequence == 0 {
			return errors.New("the read of a current observer is not confirmed")
		}
		return nil
	})
}
