package mesh

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const maxHelloSize = 32 + 1 + 8 + 2 + maxAddressRecordSize

// buildTLSConfig returns the configuration of both ends. The certificate only
// carries the key: its names, dates and signature are never checked, so the
// wall clock is irrelevant. The application protocol name, which both ends
// sign as part of the transcript, binds the chain id and the protocol version.
func buildTLSConfig(key *keys.PrivateKey, chainID chain.Hash, versions versionRange) (*tls.Config, error) {
	privateKey := key.ToEd25519()
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: time.Unix(0, 0), NotAfter: time.Unix(1<<32, 0)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, fmt.Errorf("create peer certificate: %w", err)
	}
	protocols := versions.listProtocols(chainID)
	return &tls.Config{
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		NextProtos:                  protocols,
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // The callers of runTLSHandshake compare the key instead.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !slices.Contains(protocols, state.NegotiatedProtocol) {
				return fmt.Errorf("application protocol is %q, expected one of %q", state.NegotiatedProtocol, protocols)
			}
			if len(state.PeerCertificates) != 1 || state.PeerCertificates[0].PublicKeyAlgorithm != x509.Ed25519 {
				return errors.New("expected exactly one certificate, with an Ed25519 key")
			}
			return nil
		},
	}, nil
}

// runTLSHandshake returns the key that the other end has proved to hold.
func (m *Mesh) runTLSHandshake(link *connection) (chain.PublicKey, error) {
	m.counters.handshakeCount.Add(1)
	if link.isOutbound {
		link.tls = tls.Client(link.socket, m.tlsConfig)
	} else {
		link.tls = tls.Server(link.socket, m.tlsConfig)
	}
	if err := link.tls.Handshake(); err != nil {
		return chain.PublicKey{}, fmt.Errorf("handshake: %w", err)
	}
	state := link.tls.ConnectionState()
	link.version = m.versions.highest - uint8(slices.Index(m.tlsConfig.NextProtos, state.NegotiatedProtocol))
	return chain.PublicKey(state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)), nil
}

// authenticateValidator runs the handshake and installs the connection if it is from target.
func (m *Mesh) authenticateValidator(link *connection, target *peer) error {
	key, err := m.runTLSHandshake(link)
	if err != nil {
		return err
	}
	if key != target.key {
		return fmt.Errorf("peer has key %s, expected %s", key, target.key)
	}
	received, err := m.exchangeHellos(link, target)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.findPeer(target.id) != target {
		return errKeyRetired
	}
	slot := m.selectSlot(target, link)
	if slot == nil {
		return errNoStandbySlot
	}
	return m.installConnection(slot, link, received)
}

// authenticateObserver runs the handshake and installs the connection in an observer slot. leasedSlot may be nil.
func (m *Mesh) authenticateObserver(link *connection, dialer *preamble, leasedSlot *peer) error {
	key, err := m.runTLSHandshake(link)
	if err != nil {
		return err
	}
	// A validator that a later epoch has removed may be the only one that holds the transition.
	network, session := m.getNetwork(), dialer.session
	if index, found := network.Validators.FindIndex(key); found && dialer.epoch <= network.Epoch {
		return fmt.Errorf("validator %d dialed as an observer", index)
	}
	received, err := m.exchangeHellos(link, nil)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	source := link.socket.getSource()
	slot := cmp.Or(m.findObserverSlot(key, session, source), leasedSlot)
	if slot == nil {
		m.leaseQueue.enqueueWaiter(m.getObserverSlots(), source, m.getTime(), &m.timing)
		return refusalObserverLimit
	}
	m.leaseQueue.removeWaiter(source)
	m.assignSlot(slot, key, session, link)
	return m.installConnection(slot, link, received)
}

// hello is the first frame in each direction.
type hello struct {
	identity transport.Identity
	session  uint64
	// record is the sender's encoded addressRecord, or empty. verifiedRecord is set if that is new and valid.
	record         string
	verifiedRecord *addressRecord
	// generation follows the arbiter's frame once it has taken the connection. It numbers those that it has taken.
	generation uint64
}

// exchangeHellos does what precedes installConnection, which sends the arbiter's generation. validator is nil for an observer.
func (m *Mesh) exchangeHellos(link *connection, validator *peer) (received hello, err error) {
	if !link.isHolderSearch {
		if err := m.sendHello(link); err != nil {
			return hello{}, err
		}
	}
	if received, err = readHello(link.tls); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	if link.isHolderSearch {
		if err := m.checkReplacement(validator, received.identity); err != nil {
			return hello{}, err
		}
		if err := m.sendHello(link); err != nil {
			return hello{}, err
		}
	}
	if validator != nil && !validator.isLocalArbiter {
		if err := binary.Read(link.tls, binary.BigEndian, &received.generation); err != nil {
			return hello{}, fmt.Errorf("read hello: %w", err)
		}
	}
	link.remoteIdentity, link.remoteSession = received.identity, received.session
	// TLS has authenticated the sender's own record, which need not be the latest of its key.
	if records, _ := decodeAddressRecords([]byte(received.record)); len(records) != 0 {
		link.remoteAddress = records[0].address
	}
	records, err := m.verifyAddressRecords([]byte(received.record))
	if len(records) != 0 {
		received.verifiedRecord = records[0]
	}
	return received, err
}

// sendHello does not block, because the socket buffers the frame until the next read.
func (m *Mesh) sendHello(link *connection) error {
	m.mutex.Lock()
	link.localIdentity = m.identity
	sent := hello{identity: link.localIdentity, session: m.session}
	if !m.isObserver() {
		sent.record = string(m.ownRecord.appendRecord(nil))
	}
	m.mutex.Unlock()
	_, err := link.tls.Write(sent.encodeFrame())
	return err
}

func (h hello) encodeFrame() []byte {
	body := binary.BigEndian.AppendUint64(codec.AppendBool(slices.Concat(h.identity.HomeID[:], h.identity.Token[:]), h.identity.HasOverride), h.session)
	body = codec.AppendPrefixed(body, []byte(h.record))
	return append(appendFrameHeader(nil, frameHello, len(body)), body...)
}

func readHello(source io.Reader) (hello, error) {
	kind, size, err := readFrameHeader(source, new([frameHeaderSize]byte))
	if err != nil {
		return hello{}, err
	}
	if kind != frameHello || size > maxHelloSize {
		return hello{}, fmt.Errorf("%w: first frame has type %d and %d bytes, expected a hello", errProtocol, kind, size)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(source, body); err != nil {
		return hello{}, err
	}
	reader := codec.NewReader(body)
	var received hello
	reader.ReadInto(received.identity.HomeID[:])
	reader.ReadInto(received.identity.Token[:])
	received.identity.HasOverride = reader.ReadBool()
	received.session, received.record = reader.ReadUint64(), string(reader.ReadPrefixed(maxAddressRecordSize))
	return received, reader.Finish()
}
