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
	// extensionFactor is the size of each group's extension, in windows.
	extensionFactor = 3
)

// group separates validators from observers, whose keys cost nothing.
type group uint8

const (
	groupValidators group = iota
	groupObservers
	groupCount
)

// readSpeed says how soon a peer has acknowledged its last response.
type readSpeed uint8

const (
	// speedPrompt is within slowReadTime.
	speedPrompt readSpeed = iota
	// speedDistant is within two more round trips. A peer can fake its distance, so this is not speedPrompt.
	speedDistant
	speedSlow
)

// readerKind has all properties of a peer that decide whether the window is full for it.
type readerKind struct {
	group group
	speed readSpeed
	// hasExtensionCredit is set if the peer has acknowledged its last response with speedDistant, within windowDuration.
	hasExtensionCredit bool
}

// reader is the state of one peer that all classes share.
type reader struct {
	readerKind
	peer transport.PeerID
	// totalBytes is the size of all responses to the peer.
	totalBytes int64
	// windowedBytes is totalBytes after the last response of at least minWindowedBytes.
	windowedBytes int64
	// needsExtension is set if the last check of the window for this peer found space only in the extension.
	needsExtension bool
}

type sentResponse struct {
	reader *reader
	class  Class
	size   int
	sentAt time.Duration
	// endOffset is reader.totalBytes after this response.
	endOffset int64
	// wasPrompt is set if the reader had speedPrompt at sentAt.
	wasPrompt bool
	// isInExtension is set if only the extension had space for this response.
	isInExtension bool
}

// window limits the unsent bytes of recent responses. Those cannot tell a full uplink from a peer that
// reads slowly on purpose, so the last quarter is a reserve. For a given response, these cannot fill it:
//  1. the responses to the other group;
//  2. the responses to slower peers than its own, and to those that were prompt and are no longer;
//  3. the responses of higher classes, after maxPriorityWait.
//
// Bytes on their way to a distant peer are unsent too, although they have left the uplink. So a peer that has
// acknowledged its last response in time for its distance may get the next one in an extension of the window.
type window struct {
	uplink Uplink
	// measureRoundTrip may be nil.
	measureRoundTrip func(transport.PeerID) (time.Duration, bool)
	// recent lists the responses of the last windowDuration that may have unsent bytes.
	recent      []sentResponse
	congestions [ClassCount]struct{ start, end time.Duration }
}

func (w *window) recordResponse(now time.Duration, recipient *reader, class Class, size int) {
	recipient.totalBytes += int64(size)
	if size >= minWindowedBytes {
		w.recent = append(w.recent, sentResponse{recipient, class, size, now, recipient.totalBytes, recipient.speed == speedPrompt, recipient.needsExtension})
		recipient.hasExtensionCredit, recipient.windowedBytes = false, recipient.totalBytes
	}
}

// readUnsentBytes returns the part of the window that sent occupies, and updates the speed of its peer.
func (w *window) readUnsentBytes(now time.Duration, sent sentResponse) int {
	unsentBytes := w.uplink.GetUnsentBytes(sent.reader.peer)
	isUnsent := int64(unsentBytes) >= sent.reader.totalBytes-sent.endOffset+minWindowedBytes
	switch age, speed := now-sent.sentAt, &sent.reader.speed; {
	case isUnsent && *speed != speedSlow:
		*speed = max(*speed, w.classifyAge(sent.reader.peer, age))
	case !isUnsent && *speed != speedPrompt:
		*speed = min(*speed, w.classifyAge(sent.reader.peer, age))
	}
	if !isUnsent && sent.endOffset == sent.reader.windowedBytes && !sent.reader.hasExtensionCredit {
		sent.reader.hasExtensionCredit = w.classifyAge(sent.reader.peer, now-sent.sentAt) == speedDistant
	}
	return min(sent.size, unsentBytes)
}

// classifyAge returns the speed of a peer that acknowledges a response at age.
func (w *window) classifyAge(peer transport.PeerID, age time.Duration) readSpeed {
	if age < slowReadTime {
		return speedPrompt
	}
	if w.measureRoundTrip != nil {
		if roundTrip, isKnown := w.measureRoundTrip(peer); isKnown && age < slowReadTime+2*roundTrip {
			return speedDistant
		}
	}
	return speedSlow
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
	if recipient.needsExtension = false; sentBytes < capacity {
		return false
	}
	congestion := &w.congestions[class]
	if now >= congestion.end {
		congestion.start = now
	}
	competingBytes, otherBytes, extensionBytes := 0, 0, 0
	for _, sent := range w.recent {
		if sent.class > class {
			continue
		}
		unsentBytes := w.readUnsentBytes(now, sent)
		speed := sent.reader.speed
		if sent.reader.group == recipient.group && sent.isInExtension {
			extensionBytes += unsentBytes
		}
		if sent.reader.group == recipient.group && !sent.isInExtension && (speed == speedPrompt || (speed <= recipient.speed && !sent.wasPrompt)) &&
			(sent.class == class || now < congestion.start+maxPriorityWait) {
			competingBytes += unsentBytes
		} else {
			otherBytes += unsentBytes
		}
	}
	if competingBytes+otherBytes >= capacity {
		congestion.end = now + congestionTimeout
	}
	recipient.needsExtension = competingBytes+min(otherBytes, capacity*3/4) >= capacity
	return recipient.needsExtension && (!recipient.hasExtensionCredit || extensionBytes >= extensionFactor*capacity)
}
