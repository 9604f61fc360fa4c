package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// A process signs only once a quorum has durably registered its start id. Each peer registers one
// token per position, and no position below its highest. Two quorums share an honest peer, so of all
// processes that start from copies of one log, only one signs.
//
//	request:  kindRegistrationRequest (1) start id (24)
//	response: kindRegistrationResponse (1) requested start id (24) registered start id (24)
const (
	// The kinds are part of version 5 of the peer protocol.
	kindRegistrationRequest  = 48
	kindRegistrationResponse = 49

	// recordOwnStart holds an ownStart. The last one in the log applies.
	recordOwnStart = 8
	// maxRegistrationDelay limits the time for which a registration keeps the core from starting.
	maxRegistrationDelay = time.Second
)

// startID names one start of a validator. era and count are its position.
type startID struct {
	// era is the end of the validator's last abstention, and count the number of starts since.
	era   chain.Era
	count uint64
	// token is random.
	token uint64
}

func (s startID) comparePosition(other startID) int {
	return cmp.Or(cmp.Compare(s.era, other.era), cmp.Compare(s.count, other.count))
}

func (s startID) appendEncoding(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(s.era)), s.count)
	return binary.BigEndian.AppendUint64(buffer, s.token)
}

func readStartID(reader *codec.Reader) startID {
	return startID{chain.Era(reader.ReadUint64()), reader.ReadUint64(), reader.ReadUint64()}
}

// startStatus is part of the log format.
type startStatus uint8

const (
	// startEnded states that the key signs nothing more under the start id. A copy of such a log is
	// current unless a later start is registered.
	startEnded startStatus = iota
	startRequested
	startRegistered
	// startCanceled is startEnded for an id that may lack a quorum. The next process completes
	// that registration without signing, and then registers the next position with its own token.
	startCanceled
)

// ownStart is the durable state of the validator's last start.
type ownStart struct {
	id     startID
	status startStatus
	files  logIdentity
}

func (s *ownStart) encodeRecord() []byte {
	return s.files.appendEncoding(s.id.appendEncoding([]byte{recordOwnStart, byte(s.status)}))
}

func readOwnStart(reader *codec.Reader) ownStart {
	status := startStatus(reader.ReadUint8())
	if status > startCanceled {
		reader.Failf("unknown start status %d", status)
	}
	return ownStart{status: status, id: readStartID(reader), files: readLogIdentity(reader)}
}

// registration is the registration that this process has begun.
type registration struct {
	beganAt, repeatAt, lastResponseAt time.Duration
	// beganEra is the proven era at beganAt.
	beganEra chain.Era
	// registeredIDs holds the id that each responding peer has registered for this validator.
	registeredIDs map[chain.ValidatorIndex]startID
	// isInterrupted is set once suspendSigning has interrupted a takeover.
	isInterrupted bool
	// isResumed is set if an earlier process has begun the takeover.
	isResumed bool
}

func (r *Replica) isRegistered() bool {
	return r.registration != nil && r.ownStart.status == startRegistered
}

// needsRegistration reports whether the lack of a registration keeps this process from signing.
func (r *Replica) needsRegistration() bool {
	return r.config.LacksRegistration != nil && r.config.Signer != nil && !r.isRegistered()
}

// isRegistrationAwaited reports whether the core's start waits, so that the validator misses no round.
func (r *Replica) isRegistrationAwaited() bool {
	return r.registration != nil && !r.isRegistered() && !r.hasReached(r.registration.beganAt+maxRegistrationDelay)
}

func (r *Replica) advanceRegistration() {
	if !r.needsRegistration() || (!r.isStarted() && !r.isCompletingCanceledTakeover()) ||
		(r.isAbstaining() && r.registration == nil) || r.haltReason != "" {
		return
	}
	if r.registration == nil {
		r.beginRegistration()
	}
	acceptingWeight, rejectingWeight := r.sumRegistrationWeights()
	switch {
	case r.err != nil:
	case r.validators.IsQuorum(acceptingWeight) && r.ownStart.status == startCanceled && !r.mayOriginalHaveQuorum():
		if r.ownStart.status, r.registration = startEnded, nil; r.pendingTakeover != nil {
			r.resumeTakeover()
		}
		r.advanceRegistration()
	case r.validators.IsQuorum(acceptingWeight) && !r.isUnverifiedCopy && !r.mayOriginalHaveQuorum() && r.hasReached(r.signingBeginsAt):
		// The sync that precedes the first signed message covers the record.
		r.logStartStatus(startRegistered)
		r.detectSlowRegistration()
		r.core.SetSigner(r.getSigner())
	case rejectingWeight != 0 && r.era >= r.registration.beganEra+abstentionEras:
		// The chain advances without this validator, so an abstention ends, and yields a higher position.
		r.abstainFrom(r.getProvenEra(), "no quorum has registered this start")
	case r.isRepeatDue(r.registration.repeatAt, r.registration.lastResponseAt):
		r.registration.repeatAt = r.now + startupQueryInterval
		r.deadline = min(r.deadline, r.registration.repeatAt)
		for index := range r.validators.Len() {
			peer := chain.ValidatorIndex(index)
			if _, hasResponded := r.registration.registeredIDs[peer]; !hasResponded && peer != r.self && r.isConnected(peer) {
				r.requestRegistration(peer)
			}
		}
	}
}

// beginRegistration makes the next start id durable. The position advances only past a registered
// one, so repeated starts never take an old copy past the current log.
func (r *Replica) beginRegistration() {
	switch id := &r.ownStart.id; {
	case id.era < r.firstEra:
		if *id = (startID{r.firstEra, 1, r.nonce}); r.ownStart.status == startCanceled {
			r.ownStart.status = startEnded
		}
	case r.ownStart.status != startRequested && r.ownStart.status != startCanceled:
		*id = startID{id.era, id.count + 1, r.nonce}
	}
	r.registration = &registration{beganAt: r.now, beganEra: r.getProvenEra(), registeredIDs: map[chain.ValidatorIndex]startID{}}
	if r.confirmationsSince, r.interruptionEndedAt = r.now, r.now; r.isMovedHome {
		r.relayedRequestAt = r.now
	}
	if r.ownStart.status == startCanceled {
		if r.hasUnfinishedTakeover() {
			r.updateLogIdentity()
			r.logStartStatus(startCanceled)
		}
		return
	}
	if r.updateLogIdentity(); r.isMovedHome {
		r.logTakeover()
	}
	r.logStartStatus(startRequested)
	if r.err == nil {
		r.syncLog()
	}
}

func (r *Replica) logStartStatus(status startStatus) {
	r.ownStart.status = status
	r.log.Append(r.ownStart.encodeRecord())
}

// requestRegistration also runs for each new connection of a registered process, which thus learns of a successor.
func (r *Replica) requestRegistration(peer chain.ValidatorIndex) {
	switch {
	case r.registration == nil:
	case r.config.LacksRegistration(transport.PeerID(peer)):
		r.registration.registeredIDs[peer], r.deadline = r.ownStart.id, r.now
	default:
		r.confirmations[peer].requestedAt = r.now
		r.sendEncoded(peer, encodeRegistrationRequest(r.ownStart.id))
	}
}

func encodeRegistrationRequest(id startID) []byte {
	return id.appendEncoding([]byte{kindRegistrationRequest})
}

func (r *Replica) handleRegistrationResponse(peer chain.ValidatorIndex, reader *codec.Reader) {
	requested, registered := readStartID(reader), readStartID(reader)
	if err := reader.Finish(); err != nil {
		r.penalizePeer(transport.PeerID(peer), err)
		return
	}
	r.applyRegistrationResponse(peer, requested, registered, r.confirmations[peer].connectedAt)
}

// applyRegistrationResponse takes the response to a request that was sent at or after requestedAt.
func (r *Replica) applyRegistrationResponse(peer chain.ValidatorIndex, requested, registered startID, requestedAt time.Duration) {
	if r.pendingTakeover != nil && r.registration == nil {
		r.handleTakeoverProbeResponse(registered)
		return
	}
	if requested.comparePosition(startID{}) == 0 && r.isRegistered() && requested.token <= uint64(r.now) {
		requestedAt = time.Duration(requested.token)
	} else if r.registration == nil || requested != r.ownStart.id {
		return
	}
	requestedAt = max(requestedAt, r.registration.beganAt)
	if r.hasRespondedSince(peer, requestedAt) && registered.comparePosition(r.registration.registeredIDs[peer]) <= 0 {
		return
	}
	r.registration.registeredIDs[peer], r.registration.lastResponseAt = registered, r.now
	r.confirmations[peer].respondedAt, r.fenceCheckAt = max(r.confirmations[peer].respondedAt, requestedAt), r.now
	if registered == r.ownStart.id {
		return
	}
	if _, rejectingWeight := r.sumRegistrationWeights(); !r.validators.IsQuorum(r.validators.TotalWeight - rejectingWeight) {
		r.markOwnUnitsUnverified()
		r.handleOtherProcess(r.getProvenEra(), "peers have registered another start with this validator's key")
	}
}

// sumRegistrationWeights counts another token at the same position as a rejection only until a quorum has accepted this one.
func (r *Replica) sumRegistrationWeights() (acceptingWeight, rejectingWeight chain.Weight) {
	acceptingWeight = r.validators.Weights[r.self]
	for peer, registered := range r.registration.registeredIDs {
		if registered == r.ownStart.id {
			acceptingWeight += r.validators.Weights[peer]
		} else if !r.isRegistered() || registered.comparePosition(r.ownStart.id) > 0 {
			rejectingWeight += r.validators.Weights[peer]
		}
	}
	return acceptingWeight, rejectingWeight
}

func (r *Replica) hasRegistrationQuorum() bool {
	acceptingWeight, _ := r.sumRegistrationWeights()
	return r.validators.IsQuorum(acceptingWeight)
}

// endRegistration keeps this process from signing under its start id. The caller syncs the log.
func (r *Replica) endRegistration() {
	if r.ownStart.status == startRegistered && !r.isUnverifiedCopy {
		r.logStartStatus(startEnded)
	}
	r.registration = nil
	clear(r.fences)
}

// cancelRegistration records a clean stop during a registration. The caller syncs the log.
func (r *Replica) cancelRegistration() {
	if r.ownStart.status == startRequested && !r.isUnverifiedCopy && (r.pendingTakeover == nil || r.pendingTakeover.cause == "") {
		r.logStartStatus(startCanceled)
	}
}

func (r *Replica) describeRegistration() string {
	var acceptingWeight, rejectingWeight chain.Weight
	if r.registration != nil {
		acceptingWeight, rejectingWeight = r.sumRegistrationWeights()
	}
	return fmt.Sprintf("the validator signs once a quorum has registered its start: weight %d of %d has, and weight %d has registered another",
		acceptingWeight, r.validators.TotalWeight, rejectingWeight)
}
