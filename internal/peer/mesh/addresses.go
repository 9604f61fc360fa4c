package mesh

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// Addresses travel off the chain, because a stalled chain may need them. A validator sends its signed record in
// each hello. Every node also sends the hash of its records to one peer after another, which responds with all of
// its own if they differ. So a record reaches the nodes that its validator cannot dial, without a broadcast.
// Among the processes of one key, only the one that claims the lease replaces a later record, so the latest becomes its own.

const (
	maxVersionLength     = 64
	maxAddressRecordSize = len(chain.PublicKey{}) + 8 + 3 + genesis.MaxAddressLength + maxVersionLength + len(chain.Signature{})
	// A peer gets at most one response in addressResponsePeriods of timing.addressInterval.
	addressResponsePeriods = 2
)

var versionPattern = regexp.MustCompile(`^[A-Za-z0-9.+()_-]{0,64}$`)

// addressRecord is a validator's statement of where it accepts connections and which release it runs. It is immutable.
type addressRecord struct {
	key chain.PublicKey
	// sequence orders the records of one key. It begins at the Unix time of the process's start, in milliseconds.
	sequence         uint64
	address, version string
	signature        chain.Signature
}

func (r *addressRecord) appendSignedFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, r.key[:]...), r.sequence)
	return codec.AppendPrefixed(codec.AppendPrefixed(buffer, []byte(r.address)), []byte(r.version))
}

func (r *addressRecord) appendRecord(buffer []byte) []byte {
	return append(r.appendSignedFields(buffer), r.signature[:]...)
}

func (r *addressRecord) buildSigningMessage(chainID chain.Hash) []byte {
	return chain.BuildSigningMessage(chain.DomainAddressRecord, chain.HashParts(chain.DomainAddressRecord, chainID[:], r.appendSignedFields(nil)))
}

// decodeAddressRecords parses concatenated records. It checks no signatures.
func decodeAddressRecords(encoded []byte) (records []*addressRecord, _ error) {
	reader := codec.NewReader(encoded)
	for reader.Len() != 0 && reader.Err() == nil {
		record := &addressRecord{
			key: chain.PublicKey(chain.ReadHash(reader)), sequence: reader.ReadUint64(),
			address: string(reader.ReadPrefixed(genesis.MaxAddressLength)), version: string(reader.ReadPrefixed(maxVersionLength)),
		}
		reader.ReadInto(record.signature[:])
		if records = append(records, record); len(records) > chain.MaxValidators || !versionPattern.MatchString(record.version) {
			reader.Failf("address record %d is beyond the limit of %d, or has the version %q", len(records), chain.MaxValidators, record.version)
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", errProtocol, err)
	}
	return records, nil
}

// addressState belongs to Mesh.mutex.
type addressState struct {
	// addressRecords holds the latest record of each validator's key.
	addressRecords map[chain.PublicKey]*addressRecord
	// ownRecord is the one in this validator's hellos. A standby's is not the latest of its key.
	ownRecord          *addressRecord
	lastAddressRequest time.Duration
	// addressDigest is the result of getAddressDigest for digestNetwork, which is nil after a change of a record.
	addressDigest [sha256.Size]byte
	digestNetwork *chain.Network
	// addressPeerIndex is the last peer that got a request.
	addressPeerIndex int
}

// signOwnRecord replaces the record of this validator. The caller holds m.mutex.
func (m *Mesh) signOwnRecord(sequence uint64) {
	record := &addressRecord{key: m.config.Key.GetPublicKey(), sequence: sequence, address: m.config.Addresses[m.selfIndex].HostPort}
	if versionPattern.MatchString(m.config.Version) {
		record.version = m.config.Version
	}
	record.signature = m.config.Key.Sign(record.buildSigningMessage(m.config.Network.ChainID))
	m.addressRecords[record.key], m.ownRecord, m.digestNetwork = record, record, nil
}

// renewOwnRecord makes this process's record the latest of its key, unless the process is a standby. The other record
// is a standby's, or that of an earlier process with a later clock. The caller holds m.mutex.
func (m *Mesh) renewOwnRecord() {
	if m.isObserver() || (!m.identity.HasOverride && m.identity.LacksLease(m.getPeers()[m.selfIndex].leaseHolder)) {
		return
	}
	if latest := m.addressRecords[m.config.Key.GetPublicKey()]; latest != m.ownRecord {
		m.signOwnRecord(min(latest.sequence, math.MaxUint64-1) + 1)
	}
}

// GetVersion returns the release that the validator with key states, or "".
func (m *Mesh) GetVersion(key chain.PublicKey) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if record := m.addressRecords[key]; record != nil {
		return record.version
	}
	return ""
}

// encodeAddressRecords returns the records of the current validators. The caller holds m.mutex.
func (m *Mesh) encodeAddressRecords(buffer []byte) []byte {
	for _, key := range m.getNetwork().Validators.Keys {
		if record := m.addressRecords[key]; record != nil {
			buffer = record.appendRecord(buffer)
		}
	}
	return buffer
}

// getAddressDigest returns the hash of encodeAddressRecords. The caller holds m.mutex.
func (m *Mesh) getAddressDigest() []byte {
	if network := m.getNetwork(); network != m.digestNetwork {
		m.addressDigest, m.digestNetwork = sha256.Sum256(m.encodeAddressRecords(nil)), network
	}
	return m.addressDigest[:]
}

// requestAddresses sends a request to the next connected peer, if one is due. The caller holds m.mutex.
func (m *Mesh) requestAddresses(now time.Duration) {
	peers := m.table.Load().getValidators()
	for attempt := 0; attempt < len(peers) && now >= m.lastAddressRequest+m.timing.addressInterval; attempt++ {
		m.addressPeerIndex = (m.addressPeerIndex + 1) % len(peers)
		if link := peers[m.addressPeerIndex].connection.Load(); link != nil {
			link.awaitsAddresses, m.lastAddressRequest = true, now
			m.outbox.enqueueMessage(link, transport.LaneBulk, append([]byte{transport.KindAddressRequest}, m.getAddressDigest()...))
		}
	}
}

// handleAddressMessage runs on the reader of link. An error is the peer's fault.
func (m *Mesh) handleAddressMessage(link *connection, message []byte) error {
	if message[0] == transport.KindAddressRequest {
		m.respondWithAddresses(link, message[1:])
		return nil
	}
	m.mutex.Lock()
	wasAwaited := link.awaitsAddresses
	link.awaitsAddresses = false
	m.mutex.Unlock()
	if !wasAwaited {
		return nil
	}
	records, err := m.verifyAddressRecords(message[1:])
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, record := range records {
		if target := m.storeAddressRecord(record); target != nil {
			// A relay may be on this host, so only the registered address shows that a validator is local too.
			m.learnAddress(target, record.address, IsLocalAddress(target.address.RegisteredHostPort))
		}
	}
	return err
}

func (m *Mesh) respondWithAddresses(link *connection, requestDigest []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.getTime()
	if now < link.peer.nextAddressResponse {
		return
	}
	link.peer.nextAddressResponse = now + addressResponsePeriods*m.timing.addressInterval
	if !slices.Equal(m.getAddressDigest(), requestDigest) {
		m.outbox.enqueueMessage(link, transport.LaneBulk, m.encodeAddressRecords([]byte{transport.KindAddressRecords}))
	}
}

// isNewRecord requires m.mutex.
func (m *Mesh) isNewRecord(record *addressRecord) bool {
	_, isValidator := m.getNetwork().Validators.FindIndex(record.key)
	known := m.addressRecords[record.key]
	return isValidator && (known == nil || record.sequence > known.sequence)
}

// verifyAddressRecords returns those of the encoded records that are new, at most one for each key.
func (m *Mesh) verifyAddressRecords(encoded []byte) ([]*addressRecord, error) {
	records, err := decodeAddressRecords(encoded)
	isListed := map[chain.PublicKey]bool{}
	m.mutex.Lock()
	records = slices.DeleteFunc(records, func(record *addressRecord) bool {
		isRepeated := isListed[record.key]
		isListed[record.key] = true
		return isRepeated || !m.isNewRecord(record)
	})
	m.mutex.Unlock()
	checks := make([]chain.SignatureCheck, len(records))
	for index, record := range records {
		checks[index] = chain.SignatureCheck{Key: &record.key, Message: record.buildSigningMessage(m.config.Network.ChainID), Signature: &record.signature}
	}
	if len(checks) != 0 && !sigverify.NewPortable().VerifyAll(checks) {
		return nil, fmt.Errorf("%w: an address record has a bad signature", errProtocol)
	}
	return records, err
}

// storeAddressRecord takes a verified record. It returns its validator if it is new and not this node's, or nil. The caller holds m.mutex.
func (m *Mesh) storeAddressRecord(record *addressRecord) *peer {
	if !m.isNewRecord(record) {
		return nil
	}
	m.addressRecords[record.key], m.digestNetwork = record, nil
	if !m.isObserver() && record.key == m.config.Key.GetPublicKey() {
		m.renewOwnRecord()
		return nil
	}
	index, _ := m.getNetwork().Validators.FindIndex(record.key)
	return m.findPeer(transport.PeerID(index))
}

// learnAddress makes address the one at which target is dialed. The caller holds m.mutex.
func (m *Mesh) learnAddress(target *peer, address string, mayBeLocal bool) {
	if address != target.address.HostPort && target.acceptsAddress(address, mayBeLocal) {
		if target.address.HostPort = address; target.reachesOnlyStandby() {
			target.failureCount = min(target.failureCount, 1)
		}
		m.reportAddress(target)
	}
	if m.isObserver() {
		m.classifyProcess(target)
	}
}

// acceptsAddress reports whether this node may dial an address that the peer has advertised.
// A remote validator must not direct this node's dials at its own host or link.
func (p *peer) acceptsAddress(address string, mayBeLocal bool) bool {
	return p.isValidator && !p.address.IsPinned && genesis.ValidateAddress(address) == nil &&
		!isWildcardAddress(address) && (mayBeLocal || !IsLocalAddress(address))
}
