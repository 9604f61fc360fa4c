package scheduler

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// windowDuration is the time for which a response counts against the window of the uplink.
	windowDuration = 400 * time.Millisecond
	// minWindowedBytes is the size from which a response counts against that window.
	minWindowedBytes = 2 << 10
	// slowReadTime is the age from which an unsent response marks its peer as slow.
	slowReadTime = 100 * time.Millisecond
	// maxPriorityWait is the duration of a congestion from which higher classes leave a class its reserve.
	maxPriorityWait = 400 * time.Millisecond
	// A congestion ends once the window was not found full for congestionTimeout.
	congestionTimeout = 2 * time.Second
)

// group separates validators from observers, whose keys cost nothing.
type group uint8

const (
	groupValidators group = iota
	groupObservers
	groupCount
)

// readerKind has all properties of a peer that decide whether the window is full for it.
type readerKind struct {
	group group
	// isSlow is set from a response that is unsent after slowReadTime until one that is sent sooner.
	isSlow bool
}

// reader is the state of one peer that all classes share.
type reader struct {
	readerKind
	peer transport.PeerID
	// totalBytes is the size of all responses to the peer.
	totalBytes int64
}

type sentResponse struct {
	reader *reader
	class  Class
	size   int
	sentAt time.Duration
	// endOffset is reader.totalBytes after this response.
	endOffset int64
	// wasSlow is reader.isSlow at sentAt.
	wasSlow bool
}

// window limits the unsent bytes of recent responses. Those cannot tell a full uplink from a peer that
// reads slowly on purpose, so the last quarter is a reserve. For a given response, these cannot fill it:
//  1. the responses to the other group;
//  2. the responses to slow peers, unless they were slow before and its own peer is too, as all are if the uplink is full;
//  3. the responses of higher classes, after maxPriorityWait.
type window struct {
	uplink Uplink
	// recent lists the responses of the last windowDuration that may have unsent bytes.
	recent      []sentResponse
	congestions [ClassCount]struct{ start, end time.Duration }
}

func (w *window) recordResponse(now time.Duration, recipient *reader, class Class, size int) {
	recipient.totalBytes += int64(size)
	if size >= minWindowedBytes {
		w.recent = append(w.recent, sentResponse{recipient, class, size, now, recipient.totalBytes, recipient.isSlow})
	}
}

// readUnsentBytes returns the part of the window that sent occupies, and updates whether its peer is slow.
func (w *window) readUnsentBytes(now time.Duration, sent sentResponse) int {
	unsentBytes := w.uplink.GetUnsentBytes(sent.reader.peer)
	isUnsent := int64(unsentBytes) >= sent.reader.totalBytes-sent.endOffset+minWindowedBytes
	if isOld := now >= sent.sentAt+slowReadTime; isOld == isUnsent {
		sent.reader.isSlow = isOld
	}
	return min(sent.size, unsentBytes)
}

// isFull reports whether a response of class to recipient must wait. It reads the
// transport, which takes system calls, only if the recent responses could fill the window.
func (w *window) isFull(now time.Duration, class Class, recipient *reader) bool {
	w.recent = slices.DeleteFunc(w.recent, func(sent sentResponse) bool { return now >= sent.sentAt+windowDuration })
	capacity, sentBytes := classLimits[class].maxUnsentBytes, 0
	for _, sent := range w.recent {
		if sent.class <= class {
			sentBytes += sent.size
		}
	}
	if sentBytes < capacity {
		return false
	}
	congestion := &w.congestions[class]
	if now >= congestion.end {
		congestion.start = now
	}
	competingBytes, otherBytes := 0, 0
	for _, sent := range w.recent {
		if sent.class > class {
			continue
		}
		unsentBytes := w.readUnsentBytes(now, sent)
		if sent.reader.group == recipient.group && (!sent.reader.isSlow || (recipient.isSlow && sent.wasSlow)) &&
			(sent.class == class || now < congestion.start+maxPriorityWait) {
			competingBytes += unsentBytes
		} else {
			otherBytes += unsentBytes
		}
	}
	if competingBytes+otherBytes >= capacity {
		congestion.end = now + congestionTimeout
	}
	return competingBytes+min(otherBytes, capacity*3/4) >= capacity
}
