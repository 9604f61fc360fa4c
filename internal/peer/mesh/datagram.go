package mesh

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// A datagram is:
//
//	sequence (8), then under AES-GCM: acknowledged sequence (8) requests an acknowledgment (1) messages (each prefixed with its length)
//
// The key is exported from the TLS connection. The nonce is the sender's end of that connection and the sequence.
const (
	datagramKeySize  = 16
	sequenceSize     = 8
	datagramOverhead = sequenceSize + sequenceSize + 1 + 16
	maxDatagramSize  = 1<<16 - 1
	// maxLengthPrefixSize holds maxDatagramSize.
	maxLengthPrefixSize = 3
	// maxDatagramMessages bounds the work for one datagram. A validator sends at most a few messages to a peer at once.
	maxDatagramMessages = 8

	// maxPathIdleTime is below the time for which firewalls usually keep a UDP flow with traffic in both directions.
	maxPathIdleTime = 55 * time.Second
	// A datagram requests an acknowledgment if an earlier message has lacked one for maxAcknowledgmentDelay, or if
	// maxUnacknowledgedCount lack one and the first is acknowledgmentTimeout old. Before that, the peer's own
	// datagrams usually bring it. The path ends if the response takes longer than acknowledgmentTimeout.
	maxUnacknowledgedCount = 4
	maxAcknowledgmentDelay = 25 * time.Second
	acknowledgmentTimeout  = 2 * time.Second
	// The interval between the probes of an unconfirmed path doubles from minPathProbeInterval.
	minPathProbeInterval = time.Second
	maxPathProbeInterval = 5 * time.Minute
)

// datagramSession encrypts the datagrams of one connection, and tracks whether they arrive. It does no I/O.
type datagramSession struct {
	cipher     cipher.AEAD
	isOutbound bool

	mutex sync.Mutex
	// These are the highest sequences that this end has sent, that the peer has acknowledged, and that this end has received.
	sentSequence, acknowledgedSequence, receivedSequence uint64
	// Datagrams carry messages before confirmedUntil.
	confirmedUntil time.Duration
	// unacknowledgedCount datagrams with messages were sent since acknowledgedSequence last grew, the first at unacknowledgedSince.
	unacknowledgedCount          int
	unacknowledgedSince          time.Duration
	nextProbeTime, probeInterval time.Duration
}

// datagramContent is the plaintext of a datagram.
type datagramContent struct {
	acknowledgedSequence   uint64
	requestsAcknowledgment bool
	messages               [][]byte
	// followsGap is set if a datagram between the previously received one and this one is missing.
	followsGap bool
}

func newDatagramSession(key []byte, isOutbound bool) (*datagramSession, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	return &datagramSession{cipher: aead, isOutbound: isOutbound}, err
}

func buildDatagramNonce(isFromDialer bool, sequence uint64) []byte {
	nonce := codec.AppendBool(make([]byte, 3, 12), isFromDialer)
	return binary.BigEndian.AppendUint64(nonce, sequence)
}

// checkPath reports whether datagrams may carry messages, and otherwise whether the caller must send a probe.
func (s *datagramSession) checkPath(now time.Duration) (isConfirmed, isProbeDue bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now < s.confirmedUntil || now < s.nextProbeTime {
		return now < s.confirmedUntil, false
	}
	s.probeInterval = min(max(2*s.probeInterval, minPathProbeInterval), maxPathProbeInterval)
	s.nextProbeTime = now + s.probeInterval
	return false, true
}

// endPath makes the next message take the connection, until a probe is acknowledged.
func (s *datagramSession) endPath() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.confirmedUntil = 0
}

// recordSend reports whether the datagram must request an acknowledgment. The caller holds s.mutex.
func (s *datagramSession) recordSend(now time.Duration, hasMessages bool) (requestsAcknowledgment bool) {
	if now >= s.confirmedUntil {
		return true
	}
	if hasMessages {
		if s.unacknowledgedCount++; s.unacknowledgedCount == 1 {
			s.unacknowledgedSince, s.confirmedUntil = now, now+maxPathIdleTime
		}
	}
	age := now - s.unacknowledgedSince
	requestsAcknowledgment = (s.unacknowledgedCount > 0 && age >= maxAcknowledgmentDelay) ||
		(s.unacknowledgedCount > maxUnacknowledgedCount && age >= acknowledgmentTimeout)
	if requestsAcknowledgment {
		s.confirmedUntil = min(s.confirmedUntil, now+acknowledgmentTimeout)
	}
	return requestsAcknowledgment
}

// sealDatagram overwrites buffer with the next datagram. Without messages, that is a probe or an acknowledgment.
func (s *datagramSession) sealDatagram(buffer []byte, now time.Duration, messages [][]byte) []byte {
	s.mutex.Lock()
	s.sentSequence++
	sequence := s.sentSequence
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer[:0], sequence), s.receivedSequence)
	buffer = codec.AppendBool(buffer, s.recordSend(now, len(messages) != 0))
	s.mutex.Unlock()
	for _, message := range messages {
		buffer = codec.AppendPrefixed(buffer, message)
	}
	return s.cipher.Seal(buffer[:sequenceSize], buildDatagramNonce(s.isOutbound, sequence), buffer[sequenceSize:], nil)
}

// openDatagram returns nil for a forged, repeated or overtaken datagram, and an error only for an authentic one.
func (s *datagramSession) openDatagram(now time.Duration, datagram []byte) (*datagramContent, error) {
	if len(datagram) < datagramOverhead {
		return nil, nil
	}
	sequence := binary.BigEndian.Uint64(datagram)
	plaintext, err := s.cipher.Open(nil, buildDatagramNonce(!s.isOutbound, sequence), datagram[sequenceSize:], nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isForged := err != nil; isForged || sequence <= s.receivedSequence {
		return nil, nil
	}
	content, err := decodeDatagramContent(plaintext)
	if err != nil {
		return nil, fmt.Errorf("%w: datagram %d: %w", errProtocol, sequence, err)
	}
	// The first probes can precede the opening of this end's socket.
	content.followsGap = s.receivedSequence != 0 && sequence > s.receivedSequence+1
	s.receivedSequence = sequence
	if content.acknowledgedSequence > s.acknowledgedSequence {
		s.acknowledgedSequence, s.confirmedUntil = content.acknowledgedSequence, now+maxPathIdleTime
		s.unacknowledgedCount, s.nextProbeTime, s.probeInterval = 0, 0, 0
	} else if s.unacknowledgedCount == 0 && now < s.confirmedUntil {
		s.confirmedUntil = now + maxPathIdleTime
	} else if now >= s.unacknowledgedSince+acknowledgmentTimeout {
		// This datagram would have acknowledged the message, had that arrived.
		s.confirmedUntil = 0
	}
	return content, nil
}

func decodeDatagramContent(plaintext []byte) (*datagramContent, error) {
	reader := codec.NewReader(plaintext)
	content := &datagramContent{acknowledgedSequence: reader.ReadUint64(), requestsAcknowledgment: reader.ReadBool()}
	for reader.Err() == nil && reader.Len() > 0 && len(content.messages) < maxDatagramMessages {
		message := reader.ReadPrefixed(maxDatagramSize)
		if len(message) == 0 {
			reader.Failf("message %d is empty", len(content.messages))
		}
		content.messages = append(content.messages, slices.Clip(message))
	}
	return content, reader.Finish()
}
