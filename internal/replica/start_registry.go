package replica

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// recordPeerStarts holds pairs of a validator index and the start id that is registered for it.
	recordPeerStarts = 9
	// minRegistrySyncInterval is the shortest time from any sync of the log to one that only a peer's request causes.
	minRegistrySyncInterval = 50 * time.Millisecond
)

// registryState holds the peers' registration requests until signingState.peerStarts is durable.
type registryState struct {
	requestedIDs      map[chain.ValidatorIndex]startID
	hasUnsyncedStarts bool
	// supersededConnections has the peers whose connection supersedeConnection has closed, until their next one.
	supersededConnections map[chain.ValidatorIndex]bool
	// relayedRegistrations has those of the requests whose response takes a relay.
	relayedRegistrations map[chain.ValidatorIndex]*relayedMessage
	// seenSyncCount is the last seen value of Counters.LogSyncs.
	seenSyncCount  uint64
	registrySyncAt time.Duration
}

func (r *Replica) encodePeerStarts(peers ...chain.ValidatorIndex) []byte {
	record := []byte{recordPeerStarts}
	for _, peer := range peers {
		record = r.peerStarts[peer].appendEncoding(binary.BigEndian.AppendUint16(record, uint16(peer)))
	}
	return record
}

func (r *Replica) replayPeerStarts(reader *codec.Reader) {
	for reader.Len() != 0 && reader.Err() == nil {
		r.setPeerStart(r.validators.ReadIndex(reader), readStartID(reader))
	}
}

func (r *Replica) setPeerStart(peer chain.ValidatorIndex, id startID) {
	if r.peerStarts == nil {
		r.peerStarts = map[chain.ValidatorIndex]startID{}
	}
	r.peerStarts[peer] = id
}

// encodeStartRecords returns the records of starts that follow each era record.
func (r *Replica) encodeStartRecords() [][]byte {
	if !r.isValidator {
		return nil
	}
	records := [][]byte{r.ownStart.encodeRecord(), r.encodePeerStarts(slices.Sorted(maps.Keys(r.peerStarts))...)}
	if r.hasUnfinishedTakeover() {
		records = append(records, r.takeover.encodeRecord())
	}
	return records
}

func (r *Replica) handleRegistrationRequest(peer chain.ValidatorIndex, reader *codec.Reader) {
	requested := readStartID(reader)
	if err := reader.Finish(); err != nil {
		r.penalizePeer(transport.PeerID(peer), err)
		return
	}
	r.registerPeerStart(peer, requested, nil)
}

// registerPeerStart queues the response to a request, which is direct if relayed is nil.
func (r *Replica) registerPeerStart(peer chain.ValidatorIndex, requested startID, relayed *relayedMessage) {
	if _, isWaiting := r.requestedIDs[peer]; isWaiting || r.log == nil {
		return
	}
	r.relayedRegistrations[peer] = relayed
	r.trackSyncs()
	r.requestedIDs[peer] = requested
	if requested.comparePosition(r.peerStarts[peer]) > 0 {
		r.setPeerStart(peer, requested)
		r.log.Append(r.encodePeerStarts(peer))
		if r.hasUnsyncedStarts = true; relayed != nil {
			r.supersedeConnection(peer)
		}
	}
}

func (r *Replica) trackSyncs() {
	if r.counters.LogSyncs != r.seenSyncCount {
		r.seenSyncCount, r.hasUnsyncedStarts, r.registrySyncAt = r.counters.LogSyncs, false, r.now+minRegistrySyncInterval
	}
}

// respondToRegistrations responds once the registered ids are durable. A voting validator syncs often enough by itself.
func (r *Replica) respondToRegistrations() {
	r.trackSyncs()
	if r.err == nil && r.hasUnsyncedStarts && r.hasReached(r.registrySyncAt) {
		r.syncLog()
		r.trackSyncs()
	}
	if r.err != nil || r.hasUnsyncedStarts || len(r.requestedIDs) == 0 {
		return
	}
	for _, peer := range slices.Sorted(maps.Keys(r.requestedIDs)) {
		response := r.peerStarts[peer].appendEncoding(r.requestedIDs[peer].appendEncoding([]byte{kindRegistrationResponse}))
		if request := r.relayedRegistrations[peer]; request != nil {
			r.sendRelayedResponse(request, response)
			continue
		}
		r.enqueueResponse(peer, scheduler.ClassControl, func(int) ([]byte, int) { return response, 0 })
	}
	clear(r.requestedIDs)
	clear(r.relayedRegistrations)
}
