package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// pollQuery is the offset of a poll among the kinds of catch-up messages.
const pollQuery = 1

// pollingObserver is a stalledObserver whose validators respond to polls, and state isInService.
type pollingObserver struct {
	stalledObserver
	isInService [4]bool
	unreadPolls [4][]byte
}

func newPollingObserver(t *testing.T) *pollingObserver {
	config, host := newConfig(t, blockstoretest.NewChain(t, 4, 1, 1), 0)
	observer := &pollingObserver{stalledObserver: stalledObserver{testHost: host}}
	config.PublicKey, config.Signer, config.Transport = chain.PublicKey{1}, nil, observer
	config.Application.(*testkit.Application).Submit(testkit.PadEntry("entry", stalledEntryBytes))
	observer.replica = openReplica(t, config)
	return observer
}

func (o *pollingObserver) Send(peer transport.PeerID, lane transport.Lane, encoded []byte) {
	if encoded[0] == transport.FirstCatchUpRequestKind+pollQuery {
		o.unreadPolls[peer] = encoded
	}
	o.stalledObserver.Send(peer, lane, encoded)
}

// runStep advances by 11 ms, and sends all receipts and responses.
func (o *pollingObserver) runStep(t *testing.T) {
	o.runUntil(t, o.replica.now+12*time.Millisecond, func(size int) []byte { return encodeForwardReceipt(size) })
	polls := o.unreadPolls
	o.unreadPolls = [4][]byte{}
	for peer, poll := range polls {
		if poll == nil {
			continue
		}
		// The response has no retry delay, heights, checkpoint, certificate, commits or records.
		response := append([]byte{transport.FirstCatchUpResponseKind + pollQuery}, poll[1:]...)
		response = codec.AppendCount(codec.AppendCount(append(response, make([]byte, 4+8+8+2)...), 0), 0)
		content := []byte{1}
		if o.isInService[peer] {
			content = nil
		}
		response = codec.AppendPrefixed(response, content)
		testutil.RequireNoError(t, o.replica.HandleMessage(o.replica.now, transport.PeerID(peer), response))
	}
}

func TestObserverForwardsToItsOnlyValidatorWithAQuorum(t *testing.T) {
	observer := newPollingObserver(t)
	for observer.replica.now < 20*time.Second {
		observer.runStep(t)
	}
	for peer := range observer.isInService {
		if !observer.replica.catchUp.IsPeerOutOfService(transport.PeerID(peer)) {
			t.Fatalf("validator %d has not stated that it lacks a quorum", peer)
		}
	}
	observer.forwardedBytes = [4]int{}
	for end := observer.replica.now + 2*maxRepeatDelay; observer.forwardedBytes == [4]int{}; observer.runStep(t) {
		if observer.replica.now > end {
			t.Fatal("the entry is not repeated while all validators lack a quorum")
		}
	}
	currentPeer := (observer.replica.forwards.preferredPeer + 1) % 4
	observer.isInService[currentPeer] = true
	for observer.replica.catchUp.IsPeerOutOfService(transport.PeerID(currentPeer)) {
		observer.forwardedBytes = [4]int{}
		observer.runStep(t)
	}
	for end := observer.replica.now + 3*observerForwardInterval; observer.replica.now < end; {
		observer.runStep(t)
	}
	for peer, byteCount := range observer.forwardedBytes {
		if (byteCount != 0) != (peer == int(currentPeer)) {
			t.Fatalf("forwarded bytes are %v, expected some for validator %d only", observer.forwardedBytes, currentPeer)
		}
	}
}

// newBackedOffObserver returns an observer whose entry has just been acknowledged, and is not repeated for maxRepeatDelay.
func newBackedOffObserver(t *testing.T) *stalledObserver {
	observer := newStalledObserver(t, 1)
	observer.runUntil(t, 20*time.Second, acceptBatch)
	for observer.forwardedBytes = [4]int{}; observer.forwardedBytes == [4]int{}; {
		observer.runUntil(t, observer.replica.now+12*time.Millisecond, acceptBatch)
	}
	observer.forwardedBytes = [4]int{}
	return observer
}

func acceptBatch(size int) []byte { return encodeForwardReceipt(size) }

func TestEntryIsSentAgainAfterItsRecipientRestarts(t *testing.T) {
	observer := newBackedOffObserver(t)
	if byteCount := observer.runUntil(t, observer.replica.now+maxRepeatDelay/2, acceptBatch); byteCount != 0 {
		t.Fatalf("%d bytes were forwarded before the restart, expected none", byteCount)
	}
	observer.generation++
	if byteCount := observer.runUntil(t, observer.replica.now+10*observerForwardInterval, acceptBatch); byteCount/stalledEntryBytes != 1 {
		t.Errorf("%d bytes were forwarded after the restart, expected one entry", byteCount)
	}
}

func TestEntryWithoutAReceiptGoesToAnotherValidator(t *testing.T) {
	observer := newBackedOffObserver(t)
	for observer.runUntil(t, observer.replica.now+12*time.Millisecond, nil) == 0 {
	}
	silentPeer := observer.replica.forwards.preferredPeer
	observer.forwardedBytes = [4]int{}
	byteCount := observer.runUntil(t, observer.replica.now+receiptTimeout+3*observerForwardInterval, nil)
	if byteCount/stalledEntryBytes != 1 || observer.forwardedBytes[silentPeer] != 0 {
		t.Errorf("forwarded bytes are %v, expected one entry for another validator than %d", observer.forwardedBytes, silentPeer)
	}
}

func TestStandbyInServiceTakesTheEntriesOfAnObserver(t *testing.T) {
	for _, isInService := range []bool{false, true} {
		f := newStartupFixture(t, true)
		f.setStandbyMode(true)
		f.reads.isInService.Store(isInService)
		forward := wire.Encode(fixtureEra, &wire.Forward{Entries: testkit.NewPayload("entry").GetBytes()})
		testutil.RequireNoError(t, f.HandleMessage(f.now, transport.FirstObserverID, forward))
		if hasReceipt := f.getHost().sent[kindForwardReceipt] != nil; hasReceipt != isInService || f.config.Application.HasPending() != isInService {
			t.Errorf("isInService %t: hasReceipt is %t, and HasPending %t", isInService, hasReceipt, f.config.Application.HasPending())
		}
	}
}
