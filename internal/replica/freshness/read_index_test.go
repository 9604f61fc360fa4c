package freshness

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// readFixture is the ReadQueue of one node of a fixture, which has finalHeight.
type readFixture struct {
	*fixture
	readIndexes                        []*ReadIndex
	finalHeight                        chain.Height
	readSequence, confirmedSequence    uint64
	needsRenewal                       bool
	isHeightUnreported, isOutOfService bool
	// hadOverdueRead belongs to the observer.
	hadOverdueRead bool
	// needsOwnRenewal, if set, selects further nodes that renew.
	needsOwnRenewal func(*ReadIndex) bool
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
		f.readIndexes = append(f.readIndexes, NewReadIndex(config))
	}
	f.readIndexes[reader].config.Reads = f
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
		needsRenewal := (f.needsRenewal && readIndex.config.Reads == ReadQueue(f)) || (f.needsOwnRenewal != nil && f.needsOwnRenewal(readIndex))
		hadOverdueRead := f.hadOverdueRead && readIndex.config.Self == f.observer
		readIndex.Advance(Step{f.now, testkit.StartTime.Add(f.now), f.finalHeight, needsRenewal, f.isHeightUnreported, !f.isOutOfService, hadOverdueRead})
	}
	f.hadOverdueRead = f.readIndexes[f.observer].HasOverdueRead(f.now)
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
		func(signed *statement) { signed.Height = 0 },
		func(signed *statement) { signed.Era, signed.Height = 1, 0 },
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
func TestBareQuorumConfirmsARead(t *testing.T) {
	runForEachRole(t, 12, func(f *readFixture) {
		f.isLinkCut = func(first, second transport.PeerID) bool {
			return (first >= 4 && first <= 6) || (second >= 4 && second <= 6)
		}
		f.requireSequenceAfter(100*time.Millisecond, 1)
	})
}

func TestValidatorsThatStateNothingDoNotConfirmARead(t *testing.T) {
	runForEachRole(t, 4, func(f *readFixture) {
		for _, silent := range f.readIndexes[:2] {
			silent.collector.config.FindPosition = func() (Position, bool) { return Position{}, false }
		}
		f.requireSequenceAfter(readRequestLifetime, 0)
	})
}

// Validator 0 is a cut-off process whose key now signs elsewhere, 1 is hostile, and 3 lags in the next era.
func TestFormerLeaseHolderDoesNotConfirmARead(t *testing.T) {
	runForEachRole(t, 4, func(f *readFixture) {
		f.eras, f.heights, f.finalHeight = []chain.Era{0, 1, 1, 1}, []chain.Height{3, 5, 7, 5}, 5
		f.requireSequenceAfter(5*time.Second, 0)
		f.finalHeight = 7
		f.requireSequenceAfter(stepDuration, 1)
	})
}

func TestRenewalGivesTheTimeOfItsNonce(t *testing.T) {
	f := newReadFixture(t, 4, 4)
	f.readSequence, f.needsRenewal, f.heights = 0, true, slices.Repeat([]chain.Height{1}, 5)
	f.requireSequenceAfter(1200*time.Millisecond, 0)
	f.heights, f.finalHeight = slices.Repeat([]chain.Height{2}, 5), 1
	f.requireSequenceAfter(5*time.Second, 0)
	if confirmedAt := f.readIndexes[4].GetConfirmedTime().Sub(testkit.StartTime); confirmedAt != time.Second {
		t.Errorf("the confirmed time is %s after the start, expected 1s", confirmedAt)
	}
}

func TestUnreportedHeightConfirmsATimeButNoRead(t *testing.T) {
	f := newReadFixture(t, 4, 3)
	f.isHeightUnreported = true
	if f.requireSequenceAfter(2*time.Second, 0); f.readIndexes[3].GetConfirmedTime() == 0 {
		t.Error("the confirmed time is 0, expected that of a request")
	}
	f.isHeightUnreported = false
	f.requireSequenceAfter(time.Second, 1)
}

func TestRequestAndQueryFloodsAreRateLimited(t *testing.T) {
	const intervalCount = 20
	f := newReadFixture(t, 4, 4)
	f.readSequence = 0
	request, query := message{kind: KindRequest, nonces: make([]nonce, 1)}, message{kind: KindQuery}
	for range intervalCount * minInterval / stepDuration {
		f.inTransit = append(f.inTransit, envelope{f.observer, 0, request.encodeMessage()},
			envelope{f.observer, 1, query.encodeMessage()}, envelope{2, 1, query.encodeMessage()})
		f.runStep()
	}
	if queryCount, statementCount := f.sentCounts[KindQuery], f.sentCounts[KindStatement]; queryCount != 60 || statementCount > 60+22 {
		t.Fatalf("%d queries and %d statements in 20 intervals, expected 60 and at most 82", queryCount, statementCount)
	}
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
		if queryCount := f.sentCounts[KindQuery]; queryCount != intervalCount*299 {
			f.t.Errorf("%d queries, expected %d", queryCount, intervalCount*299)
		}
	})
}

func TestValidatorWithoutAQuorumRelaysTheReadOfItsObserver(t *testing.T) {
	f := newReadFixture(t, 10, 10)
	// The peers of the observer are connected only to validator 9, which reaches all.
	f.isLinkCut = func(_, second transport.PeerID) bool { return second < 9 }
	f.heights = slices.Repeat([]chain.Height{7}, 11)
	f.requireSequenceAfter(2*time.Second, 0)
	f.finalHeight = 7
	f.requireSequenceAfter(stepDuration, 1)
	f.requireSequenceAfter(time.Second, 1)
	clear(f.sentCounts)
	if f.requireSequenceAfter(time.Minute, 1); len(f.sentCounts) != 0 {
		f.t.Errorf("the message counts without a pending read are %v, expected none", f.sentCounts)
	}
}

// newDistantStarFixture has a pending read in an observer whose peers are connected only to validator 8.
// That one is connected to validator 9, which reaches all further validators.
func newDistantStarFixture(t *testing.T) *readFixture {
	f := newReadFixture(t, 15, 15)
	f.isLinkCut = func(first, second transport.PeerID) bool {
		if slices.Contains([]transport.PeerID{0, 1, 2, 3}, first) {
			return second != 8 && second != f.observer
		}
		return first != 9 && second != 9
	}
	return f
}

func TestObserverReplacesPeersUntilAQuorumResponds(t *testing.T) {
	f, replacementCount := newDistantStarFixture(t), 0
	f.heights = slices.Repeat([]chain.Height{7}, 16)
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

func (f *readFixture) requireOverdueAfter(duration time.Duration, isExpected bool) {
	f.t.Helper()
	for range duration / stepDuration {
		f.runStep()
	}
	if isOverdue := f.readIndexes[f.observer].HasOverdueRead(f.now); isOverdue != isExpected {
		f.t.Fatalf("HasOverdueRead is %t at %s, expected %t", isOverdue, f.now, isExpected)
	}
}

func TestReadStaysOverdueUntilAQuorumResponds(t *testing.T) {
	f := newDistantStarFixture(t)
	f.requireOverdueAfter(time.Second, false)
	// The client cancels the only read.
	f.readSequence = 0
	f.requireOverdueAfter(overdueReadDelay-2*time.Second, false)
	f.requireOverdueAfter(2*time.Second, true)
	f.requireOverdueAfter(2*readRequestLifetime, true)
	f.isLinkCut = func(_, _ transport.PeerID) bool { return false }
	f.requireOverdueAfter(time.Second, false)
	clear(f.sentCounts)
	if f.requireOverdueAfter(time.Minute, false); len(f.sentCounts) != 0 {
		t.Errorf("the message counts after the confirmation are %v, expected none", f.sentCounts)
	}
}

func TestReadStaysOverdueThroughAStallAndAnEpoch(t *testing.T) {
	f := newDistantStarFixture(t)
	f.requireOverdueAfter(overdueReadDelay+time.Second, true)
	f.readSequence, f.isOutOfService = 0, true
	f.requireOverdueAfter(time.Second, true)
	f.isOutOfService = false
	f.readIndexes[f.observer] = NewReadIndex(f.readIndexes[f.observer].config)
	f.requireOverdueAfter(time.Second, true)
	f.isLinkCut = func(_, _ transport.PeerID) bool { return false }
	f.requireOverdueAfter(time.Second, false)
}

func TestTimeOutOfServiceMakesNoReadOverdue(t *testing.T) {
	f := newDistantStarFixture(t)
	f.requireOverdueAfter(10*time.Second, false)
	f.isOutOfService = true
	f.requireOverdueAfter(time.Minute, false)
	f.isOutOfService = false
	f.requireOverdueAfter(overdueReadDelay-time.Second, false)
}

func TestKnownIssueObserverWithoutAQuorumInThreeHopsRefusesReads(t *testing.T) {
	f := newDistantStarFixture(t)
	for range readRequestLifetime / stepDuration {
		f.runStep()
	}
	testutil.ExpectFailure(t, "statements travel at most three hops", func() error {
		if f.confirmedSequence == 0 {
			return errors.New("the read of a current observer is not confirmed")
		}
		return nil
	})
}
