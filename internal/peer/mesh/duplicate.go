package mesh

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"
)

const (
	// duplicateProbeInterval is the time between dials of the node's own address.
	duplicateProbeInterval = 2 * time.Second
	// duplicateTimeout is how long a duplicate is reported after its last handshake.
	duplicateTimeout = 10 * time.Second
)

var (
	errDuplicateKey = errors.New("another process holds this node's key")
	errReflected    = errors.New("the connection was relayed back to this process")
)

// duplicateRecord describes the last handshake with another process that holds the node's key.
type duplicateRecord struct {
	address string
	seenAt  time.Duration
}

// GetDuplicateKeyAddress returns where another process has recently proved this node's key, or "".
func (m *Mesh) GetDuplicateKeyAddress() string {
	record := m.duplicate.Load()
	if record == nil || m.getTime() >= record.seenAt+duplicateTimeout {
		return ""
	}
	return record.address
}

// detectDuplicateKey dials the node's own address until it leads to this process. If another
// process accepts there with the same key, each handshake reports it at both ends.
func (m *Mesh) detectDuplicateKey() {
	for {
		err := m.dialValidator(m.peers[m.selfIndex], m.config.Addresses[m.selfIndex].HostPort, m.timing.dialTimeout)
		if errors.Is(err, refusalSelf) {
			return
		}
		m.config.Logger.Debug("the node's own address did not lead to this process", "error", err)
		select {
		case <-time.After(duplicateProbeInterval):
		case <-m.ctx.Done():
			return
		}
	}
}

// rejectOwnKey handles a connection whose other end has proved this node's key. The ends compare
// their sessions inside TLS, because a peer can relay this node's dial to this node's listener.
func (m *Mesh) rejectOwnKey(link *connection) error {
	ownSession := binary.BigEndian.AppendUint64(nil, m.session)
	_, err := link.tls.Write(ownSession)
	if err = errors.Join(err, link.socket.flushBlocking()); err != nil {
		return fmt.Errorf("send session: %w", err)
	}
	otherSession := make([]byte, len(ownSession))
	if _, err := io.ReadFull(link.tls, otherSession); err != nil {
		return fmt.Errorf("read session: %w", err)
	}
	if bytes.Equal(otherSession, ownSession) {
		return errReflected
	}
	address := link.socket.RemoteAddr().String()
	m.config.Logger.Error("another process holds this node's key; stop one of them before they equivocate",
		"address", address)
	m.duplicate.Store(&duplicateRecord{address, m.getTime()})
	return errDuplicateKey
}
