package mesh

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// maxEpochMessageSize limits the result of Config.EncodeEpochs.
const maxEpochMessageSize = 2 << 20

var errKeyRetired = errors.New("the peer's key has left the validator set")

// peerTable holds the peers of one epoch. It is immutable.
type peerTable struct {
	network *chain.Network
	// peers holds the validators or upstreams, the observer slots, the reserved slots and, unless this node is an observer, one standby slot per validator.
	peers []*peer
	// formerValidators are no peers. They only identify the keys that have left the set at the start of the epoch.
	formerValidators []*peer
}

func (t *peerTable) getValidators() []*peer { return t.peers[:t.network.Validators.Len()] }

// findPeer returns nil if no peer has id.
func (t *peerTable) findPeer(id transport.PeerID) *peer {
	if t.network == nil {
		return nil
	}
	validatorCount := t.network.Validators.Len()
	if int(id) < validatorCount {
		return t.peers[id]
	}
	if index := int(id-transport.FirstObserverID) + validatorCount; id >= transport.FirstObserverID && index < len(t.peers) {
		return t.peers[index]
	}
	return nil
}

func (m *Mesh) getNetwork() *chain.Network { return m.table.Load().network }

func (m *Mesh) getPeers() []*peer { return m.table.Load().peers }

func (m *Mesh) findPeer(id transport.PeerID) *peer { return m.table.Load().findPeer(id) }

// buildTable returns the table of network. It shares the slots of previous, and the validators that keep their keys.
func (m *Mesh) buildTable(network *chain.Network, previous *peerTable, findAddress func(chain.ValidatorIndex) Address) *peerTable {
	validators, table := network.Validators, &peerTable{network: network, formerValidators: m.listFormerValidators(network)}
	for index := range chain.ValidatorIndex(validators.Len()) {
		kept := previous.findPeer(transport.PeerID(index))
		if m.hasUpstreams() {
			if upstream := m.resolveUpstream(network, transport.PeerID(index)); kept == nil || kept.key != upstream.Key {
				kept = m.newUpstream(transport.PeerID(index), upstream, validators.Len())
			}
		} else if kept == nil || kept.key != validators.Keys[index] {
			kept = m.newValidator(validators, index, findAddress(index))
		}
		table.peers = append(table.peers, kept)
	}
	slotCount := m.countObserverSlots()
	if !m.isObserver() {
		slotCount += validators.Len()
	}
	for offset := range slotCount {
		id := transport.FirstObserverID + transport.PeerID(offset)
		kept := previous.findPeer(id)
		switch reservedIndex := offset - m.config.MaxObservers; {
		case kept != nil:
		case reservedIndex >= 0 && reservedIndex < len(m.config.ReservedObservers):
			kept = m.newKeyedPeer(id, m.config.ReservedObservers[reservedIndex], validators.Len())
		default:
			kept = m.newSlot(id, validators.Len(), reservedIndex >= 0)
		}
		table.peers = append(table.peers, kept)
	}
	return table
}

func (m *Mesh) countObserverSlots() int {
	return m.config.MaxObservers + len(m.config.ReservedObservers)
}

// SetNetwork implements transport.Connections.
func (m *Mesh) SetNetwork(network *chain.Network) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.table.Load()
	table := m.buildTable(network, previous, func(index chain.ValidatorIndex) Address { return m.config.FindAddress(network, index) })
	var retired []*peer
	for _, validator := range previous.getValidators() {
		if table.peers[validator.id] == validator {
			validator.budget.setValidatorCount(network.Validators.Len())
			continue
		}
		validator.isBlocked, retired = true, append(retired, validator)
		m.disconnectPeer(validator, errKeyRetired)
		if link := validator.inboundHandshake; link != nil {
			link.cancel(errKeyRetired)
		}
	}
	for _, slot := range previous.peers[previous.network.Validators.Len():] {
		if link := slot.connection.Load(); link != nil && slices.Contains(retired, link.standbyOf) {
			m.disconnectPeer(slot, errKeyRetired)
		}
	}
	m.table.Store(table)
	m.admission.setValidatorCount(network.Validators.Len())
	sendSignal(m.maintenanceSignal)
}

// A node that has missed changes of the set may share no key with the validator that it dials. So an acceptor
// that cannot authenticate a dialer of an earlier epoch sends it the later epochs instead of a TLS handshake.
// They need no authentication, because each has a certificate of the set before it.

// serveEpochs responds to the preamble of a dialer in the epoch earlier. It costs what an observer's handshake does.
func (m *Mesh) serveEpochs(link *connection, earlier chain.Epoch) error {
	if !m.admission.allowObserverDial(link.socket.getSource()) || !m.admission.observerLimiter.Allow() {
		return refusalRate
	}
	conn, message := link.socket.Conn, m.config.EncodeEpochs(earlier)
	err := conn.SetDeadline(time.Now().Add(m.timing.handshakeTimeout))
	if err == nil {
		_, err = conn.Write(append(binary.BigEndian.AppendUint32([]byte{byte(refusalEpoch)}, uint32(len(message))), message...))
	}
	if err == nil {
		// Closing a socket with unread bytes would reset the connection, and discard the response.
		_, err = io.Copy(io.Discard, io.LimitReader(conn, maxRecordSize))
	}
	return errors.Join(fmt.Errorf("the dialer is in the earlier epoch %d", earlier), err)
}

// endRefusal lets this node dial target, which may be nil, although that has refused it as an equivocator.
// A dial from a later epoch suggests that the chain has given this node a new key.
func (m *Mesh) endRefusal(target *peer) {
	if target != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		target.refusedUntil = 0
		sendSignal(m.maintenanceSignal)
	}
}

// epochOffer is a refusalEpoch with the bytes that were read after it.
type epochOffer struct{ prefix []byte }

func (epochOffer) Error() string { return refusalEpoch.Error() }

// receiveEpochs reads the rest of offer, and delivers its message as one of target.
func (m *Mesh) receiveEpochs(link *connection, target *peer, offer epochOffer) error {
	source := io.MultiReader(bytes.NewReader(offer.prefix), link.socket.Conn)
	var size uint32
	if err := binary.Read(source, binary.BigEndian, &size); err != nil {
		return err
	}
	message, err := io.ReadAll(io.LimitReader(source, int64(min(size, maxEpochMessageSize))))
	if err != nil {
		return err
	}
	// No other kind of message may pass for one of the validator.
	if size == 0 || len(message) != int(size) || message[0] != transport.KindEpochs {
		return fmt.Errorf("%w: got %d of the %d bytes of a message that should have later epochs", errProtocol, len(message), size)
	}
	m.Bulk.pushUnconnected(target.id, message)
	return nil
}
