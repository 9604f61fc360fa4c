package mesh

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func newSessionPair(t testing.TB) (dialer, acceptor *datagramSession) {
	dialer, dialerErr := newDatagramSession(make([]byte, datagramKeySize), true)
	acceptor, acceptorErr := newDatagramSession(make([]byte, datagramKeySize), false)
	testutil.RequireNoError(t, errors.Join(dialerErr, acceptorErr))
	return dialer, acceptor
}

// exchangeDatagrams delivers a datagram with messages and every acknowledgment that follows, and returns their count.
func exchangeDatagrams(t *testing.T, now time.Duration, sender, receiver *datagramSession, messages ...[]byte) int {
	content, err := receiver.openDatagram(now, sender.sealDatagram(nil, now, messages))
	testutil.RequireNoError(t, err)
	if !content.requestsAcknowledgment {
		return 1
	}
	return 1 + exchangeDatagrams(t, now, receiver, sender)
}

func TestDatagramIsAcceptedOnceAndUnchanged(t *testing.T) {
	dialer, acceptor := newSessionPair(t)
	messages := [][]byte{{1}, bytes.Repeat([]byte{2}, 300)}
	overtaken, datagram := dialer.sealDatagram(nil, 0, messages), dialer.sealDatagram(nil, 0, messages)
	requireDropped := func(name string, receiver *datagramSession, dropped []byte) {
		t.Helper()
		if content, err := receiver.openDatagram(0, dropped); content != nil || err != nil {
			t.Fatalf("a %s datagram returned %v and %v, expected neither content nor an error", name, content, err)
		}
	}
	for index := range datagram {
		changed := bytes.Clone(datagram)
		changed[index] ^= 1
		requireDropped("changed", acceptor, changed)
		requireDropped("truncated", acceptor, datagram[:index])
	}
	requireDropped("reflected", dialer, datagram)
	content, err := acceptor.openDatagram(0, datagram)
	if err != nil || !slices.EqualFunc(content.messages, messages, bytes.Equal) {
		t.Fatalf("the datagram returned %v and %v, expected its two messages", content, err)
	}
	requireDropped("repeated", acceptor, datagram)
	requireDropped("overtaken", acceptor, overtaken)
}

func TestMalformedAuthenticDatagramIsAProtocolViolation(t *testing.T) {
	dialer, acceptor := newSessionPair(t)
	for _, messages := range [][][]byte{{{1}, {}}, slices.Repeat([][]byte{{1}}, maxDatagramMessages+1)} {
		if _, err := acceptor.openDatagram(0, dialer.sealDatagram(nil, 0, messages)); !errors.Is(err, errProtocol) {
			t.Errorf("messages %v returned %v, expected errProtocol", messages, err)
		}
	}
}

func TestDatagramPathNeedsRecentAcknowledgments(t *testing.T) {
	dialer, acceptor := newSessionPair(t)
	if count := exchangeDatagrams(t, 0, dialer, acceptor); count != 3 {
		t.Errorf("the first exchange took %d datagrams, expected 3", count)
	}
	const lossTime = 10 * time.Second
	if count := exchangeDatagrams(t, lossTime, acceptor, dialer); count != 1 {
		t.Errorf("an exchange on a fresh path took %d datagrams, expected no acknowledgment", count)
	}
	// From now on only the acceptor's datagrams arrive.
	var probeTimes []time.Duration
	const endTime = lossTime + acknowledgmentTimeout
	for now := lossTime; now <= endTime+20*time.Second; now += time.Second {
		dialer.sealDatagram(nil, now, [][]byte{{1}})
		_, err := dialer.openDatagram(now, acceptor.sealDatagram(nil, now, nil))
		testutil.RequireNoError(t, err)
		isConfirmed, isProbeDue := dialer.checkPath(now)
		if isConfirmed != (now < endTime) {
			t.Fatalf("isConfirmed is %t at %s, expected the path to end at %s", isConfirmed, now, endTime)
		}
		if isProbeDue {
			probeTimes = append(probeTimes, (now-endTime)/time.Second)
		}
	}
	if expected := []time.Duration{0, 1, 3, 7, 15}; !slices.Equal(probeTimes, expected) {
		t.Errorf("probes were due after %d seconds, expected %d", probeTimes, expected)
	}
	exchangeDatagrams(t, time.Hour, dialer, acceptor)
	if isConfirmed, _ := dialer.checkPath(time.Hour); !isConfirmed {
		t.Error("an acknowledged probe did not confirm the path")
	}
	if isConfirmed, _ := dialer.checkPath(time.Hour + maxPathIdleTime); isConfirmed {
		t.Error("an idle path stays confirmed")
	}
}

func TestSilentDatagramPathLosesFewMessages(t *testing.T) {
	for interval, expectedCount := range map[time.Duration]int{time.Second: 6, 5 * time.Second: 5, 20 * time.Second: 3} {
		dialer, acceptor := newSessionPair(t)
		exchangeDatagrams(t, 0, dialer, acceptor)
		lostCount := 0
		for now := interval; now < time.Hour; now += interval {
			if isConfirmed, _ := dialer.checkPath(now); isConfirmed {
				dialer.sealDatagram(nil, now, [][]byte{{1}})
				lostCount++
			}
		}
		if lostCount != expectedCount {
			t.Errorf("with a message every %s, %d were lost, expected %d", interval, lostCount, expectedCount)
		}
	}
}

// Two of 300 validators exchange a message every 5 to 10 s.
func TestRareMessagesNeedFewAcknowledgments(t *testing.T) {
	const messageCount = 5000
	for meanInterval, maxPacketRatio := range map[time.Duration]float64{5 * time.Second: 1.07, 10 * time.Second: 1.2} {
		var sessions [2]*datagramSession
		sessions[0], sessions[1] = newSessionPair(t)
		random, now, packetCount := rand.New(rand.NewPCG(1, 2)), time.Duration(0), 0
		for range messageCount {
			now += time.Duration(random.ExpFloat64() * float64(meanInterval))
			index := random.IntN(2)
			if isConfirmed, _ := sessions[index].checkPath(now); isConfirmed {
				packetCount += exchangeDatagrams(t, now, sessions[index], sessions[1-index], []byte{1})
			} else {
				// The message takes a TCP segment and its acknowledgment.
				packetCount += 2 + exchangeDatagrams(t, now, sessions[index], sessions[1-index])
			}
		}
		if ratio := float64(packetCount) / messageCount; ratio > maxPacketRatio {
			t.Errorf("a message every %s takes %.2f packets, expected at most %.2f", meanInterval, ratio, maxPacketRatio)
		}
		t.Log(meanInterval, packetCount)
	}
}

func FuzzOpenDatagram(f *testing.F) {
	f.Add(append(make([]byte, sequenceSize+1), 2, 7, 7))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		dialer, acceptor := newSessionPair(t)
		if content, err := acceptor.openDatagram(0, plaintext); content != nil || err != nil {
			t.Fatalf("unencrypted bytes returned %v and %v", content, err)
		}
		content, err := decodeDatagramContent(plaintext)
		if err != nil {
			return
		}
		opened, err := acceptor.openDatagram(0, dialer.sealDatagram(nil, 0, content.messages))
		if err != nil || !slices.EqualFunc(opened.messages, content.messages, bytes.Equal) {
			t.Fatalf("messages %v returned %v and %v", content.messages, opened, err)
		}
	})
}
