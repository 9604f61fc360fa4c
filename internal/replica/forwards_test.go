package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const stalledEntryBytes = 1 << 10

// stalledObserver is an observer of four validators that finalize nothing.
type stalledObserver struct {
	*testHost
	replica        *Replica
	forwardedBytes [4]int
	// unreadSizes has the sizes of the batches without a receipt.
	unreadSizes [4][]int
}

func newStalledObserver(t *testing.T, entryCount int) *stalledObserver {
	config, host := newConfig(t, blockstoretest.NewChain(t, 4, 1, 1), 0)
	observer := &stalledObserver{testHost: host}
	config.PublicKey, config.Signer, config.Transport = chain.PublicKey{1}, nil, observer
	for index := range entryCount {
		config.Application.(*testkit.Application).Submit(testkit.PadEntry(fmt.Sprint("entry-", index), stalledEntryBytes))
	}
	observer.replica = openReplica(t, config)
	return observer
}

func (o *stalledObserver) Send(peer transport.PeerID, _ transport.Lane, encoded []byte) {
	if encoded[0] == wire.KindForward {
		_, message, _ := wire.Decode(o.replica.config.Network, encoded)
		o.forwardedBytes[peer] += len(encoded)
		o.unreadSizes[peer] = append(o.unreadSizes[peer], len(message.(*wire.Forward).Entries))
	}
}

// runUntil returns all bytes forwarded so far. If encodeReceipt is nil, the validators send no receipt.
func (o *stalledObserver) runUntil(t *testing.T, end time.Duration, encodeReceipt func(size int) []byte) (totalBytes int) {
	for now := o.replica.now + time.Millisecond; now < end; now += 10 * time.Millisecond {
		_, err := o.replica.Advance(now)
		testutil.RequireNoError(t, err)
		for peer, sizes := range o.unreadSizes {
			for index := 0; encodeReceipt != nil && index < len(sizes); index++ {
				testutil.RequireNoError(t, o.replica.HandleMessage(now, transport.PeerID(peer), encodeReceipt(sizes[index])))
			}
			o.unreadSizes[peer] = nil
		}
	}
	for _, byteCount := range o.forwardedBytes {
		totalBytes += byteCount
	}
	return totalBytes
}

func TestObserverDoesNotFloodItsLinksInAStall(t *testing.T) {
	const entryCount, seconds = 500, 10
	const pendingBytes = entryCount * stalledEntryBytes
	observer := newStalledObserver(t, entryCount)
	if byteCount := observer.runUntil(t, 200*time.Millisecond, acceptBatch); byteCount < pendingBytes || byteCount > pendingBytes*11/10 {
		t.Errorf("%d bytes were forwarded at first, expected about %d", byteCount, pendingBytes)
	}
	if byteCount := observer.runUntil(t, seconds*time.Second, acceptBatch); byteCount < 4*pendingBytes || byteCount > 6*pendingBytes {
		t.Errorf("%d bytes were forwarded, expected about 5 times %d", byteCount, pendingBytes)
	}
	const maxUnreadBytes = 4 * seconds * 70 << 10
	if byteCount := newStalledObserver(t, entryCount).runUntil(t, seconds*time.Second, nil); byteCount > maxUnreadBytes {
		t.Errorf("%d bytes were forwarded without any receipt, expected at most %d", byteCount, maxUnreadBytes)
	}
}

func TestUnexecutedEntryReachesEveryValidator(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		observer := newStalledObserver(t, 1)
		observer.runUntil(t, time.Minute, func(size int) []byte { return encodeForwardReceipt(size, isRefused) })
		for peer, byteCount := range observer.forwardedBytes {
			if byteCount == 0 {
				t.Errorf("isRefused %t: validator %d never got the entry", isRefused, peer)
			}
		}
	}
}

func TestObserverBatchIsAdmittedOffTheLoop(t *testing.T) {
	f := newRelayFixture(t)
	var queued func()
	f.config.QueueObserverWork = func(_ int, work func()) { queued = work }
	f.deliverEncoded(relayValidatorCount, wire.Encode(0, &wire.Forward{Entries: testkit.NewPayload("entry").GetBytes()}))
	if queued == nil || f.config.Application.HasPending() {
		t.Fatal("the batch was not left to QueueObserverWork")
	}
	if queued(); !f.config.Application.HasPending() || f.config.Connections.(*testHost).sent[kindForwardReceipt] == nil {
		t.Error("expected a pending entry and a receipt")
	}
}

func TestOnlyRefusedEntriesAreSentAgain(t *testing.T) {
	observer, isRefused := newStalledObserver(t, 10), []bool{false, true, true}
	byteCount := observer.runUntil(t, minRepeatDelay, func(size int) []byte {
		defer func() { isRefused = nil }()
		return encodeForwardReceipt(size, isRefused...)
	})
	if count := byteCount / stalledEntryBytes; count != 12 {
		t.Errorf("%d entries were forwarded, expected 12", count)
	}
}

func FuzzForwardReceipt(f *testing.F) {
	size := len(testkit.NewPayload(testkit.PadEntry("entry-0", stalledEntryBytes)).GetBytes())
	f.Add(encodeForwardReceipt(size, true)[1:])
	f.Add([]byte{0})
	f.Fuzz(func(t *testing.T, body []byte) {
		newStalledObserver(t, 1).runUntil(t, 100*time.Millisecond, func(int) []byte { return append([]byte{kindForwardReceipt}, body...) })
	})
}
