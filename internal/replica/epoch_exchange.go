package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/epochstore"
)

const (
	// kindEpochNotice has the sender's epoch and a noticePurpose.
	kindEpochNotice = transport.KindEpochs + 1
	// epochPageBytes ends a message of transport.KindEpochs, which has the number of its first epoch and then records.
	epochPageBytes = 256 << 10
	// A running validator waits minEpochRequestDelay for the bundle that completes its own checkpoint. The delay then doubles.
	minEpochRequestDelay, maxEpochRequestDelay = 50 * time.Millisecond, 2 * time.Second
	// epochQueryInterval is the least time between two queries of one peer's epoch.
	epochQueryInterval = 500 * time.Millisecond
	// maxHeldMessages limits the messages of one peer that wait for its epoch.
	maxHeldMessages = 16
)

// noticePurpose is the response that a notice requests.
type noticePurpose byte

// The values are part of the peer protocol.
const (
	noticeOnly noticePurpose = iota
	noticeQueriesEpoch
	noticeRequestsEpochs
)

// epochExchange keeps the messages of different epochs apart, and fetches the epochs that peers have and the node lacks.
//
// Most messages depend on the validator set for their encoding or their signatures. So after epoch 0 each node states its
// epoch at the start of a connection and at each change, ahead of its other messages. The receiver holds a few messages of
// a validator in a later epoch, and drops those of one in an earlier epoch. Catch-up responses of any known epoch count.
type epochExchange struct {
	// validators is indexed by validator.
	validators []peerEpoch
	// observers has the epoch of each observer that has connected. One that has left the set may be the only holder of that epoch.
	observers map[transport.PeerID]chain.Epoch
	// requestAt is the time of the next request. requestDelay is 0 unless a peer is in a later epoch.
	requestAt, requestDelay time.Duration
}

type peerEpoch struct {
	// epoch is the stated one. Without a statement it is the node's own at its start.
	epoch   chain.Epoch
	queryAt time.Duration
	held    futureMessages
	// hasDeferredNotice makes the shards that follow a notice wait with it.
	hasDeferredNotice bool
}

func newEpochExchange(network *chain.Network) epochExchange {
	return epochExchange{
		validators: slices.Repeat([]peerEpoch{{epoch: network.Epoch}}, network.Validators.Len()), observers: map[transport.PeerID]chain.Epoch{},
	}
}

// growPeers follows a change from the epoch previous to network. A new key has no process in an earlier epoch.
func (e *epochExchange) growPeers(previous, network *chain.Network) {
	e.validators = keepByKey(e.validators, previous, network)
	for index := range e.validators {
		if !network.KeepsKey(previous, chain.ValidatorIndex(index)) {
			e.validators[index].epoch = network.Epoch
		}
	}
}

// mustDefer reports whether a shard from peer, whose other messages are being deferred, must wait too.
func (e *epochExchange) mustDefer(peer transport.PeerID) bool {
	return int(peer) < len(e.validators) && e.validators[peer].hasDeferredNotice
}

func (e *epochExchange) setDeferredNotice(event deferredEvent, isDeferred bool) {
	if int(event.peer) < len(e.validators) && len(event.encoded) != 0 && event.encoded[0] == kindEpochNotice {
		e.validators[event.peer].hasDeferredNotice = isDeferred
	}
}

func encodeEpochNotice(epoch chain.Epoch, purpose noticePurpose) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{kindEpochNotice}, uint32(epoch)), byte(purpose))
}

func (r *Replica) sendEpochNotice(peer transport.PeerID, purpose noticePurpose) {
	r.config.Transport.Send(peer, transport.LaneLive, encodeEpochNotice(r.config.Network.Epoch, purpose))
}

// stateEpoch precedes all other messages on a new connection.
func (r *Replica) stateEpoch(peer transport.PeerID) {
	if int(peer) >= r.validators.Len() {
		r.exchange.observers[peer] = 0
	}
	if r.config.Network.Epoch != 0 {
		r.sendEpochNotice(peer, noticeOnly)
	}
}

// announceEpoch tells all connected peers of the old epoch that the node has entered network.
func (r *Replica) announceEpoch(network *chain.Network) {
	notice := encodeEpochNotice(network.Epoch, noticeOnly)
	peers := slices.Sorted(maps.Keys(r.exchange.observers))
	for index := range r.exchange.validators {
		peers = append(peers, transport.PeerID(index))
	}
	for _, peer := range peers {
		if peer != r.getSelfID() {
			r.config.Transport.Send(peer, transport.LaneLive, notice)
		}
	}
}

// screenEpoch reports whether it has taken encoded, because the message is about epochs, or its sender is in another one.
func (r *Replica) screenEpoch(peer transport.PeerID, encoded []byte) bool {
	kind := encoded[0]
	if kind == kindEpochNotice || kind == transport.KindEpochs {
		r.handleEpochMessage(peer, encoded)
		return true
	}
	if epoch, isObserver := r.exchange.observers[peer]; isObserver && epoch < r.config.Network.Epoch {
		// An observer that has lost the notice could verify no later block.
		r.sendEpochNotice(peer, noticeQueriesEpoch)
	}
	if int(peer) >= len(r.exchange.validators) || r.exchange.validators[peer].epoch == r.config.Network.Epoch {
		return false
	}
	sender := &r.exchange.validators[peer]
	if sender.epoch > r.config.Network.Epoch {
		sender.held.addMessage(encoded, maxHeldMessages, r.validators.Len())
		return true
	}
	if kind >= transport.FirstCatchUpResponseKind && kind < transport.FirstOptionalKind {
		return false
	}
	r.queryEpoch(peer)
	return true
}

// queryEpoch exchanges notices with the validator peer, whose messages suggest that an earlier one was lost.
func (r *Replica) queryEpoch(peer transport.PeerID) {
	if sender := &r.exchange.validators[peer]; r.now >= sender.queryAt {
		sender.queryAt = r.now + epochQueryInterval
		r.sendEpochNotice(peer, noticeQueriesEpoch)
	}
}

// releaseHeldMessages follows a change of the epoch.
func (r *Replica) releaseHeldMessages() {
	for index := range r.exchange.validators {
		if sender := &r.exchange.validators[index]; sender.epoch <= r.config.Network.Epoch {
			messages := sender.held.messages
			sender.held = futureMessages{}
			for _, encoded := range messages {
				r.recordFailure(r.HandleMessage(r.now, transport.PeerID(index), encoded))
			}
		}
	}
}

func (r *Replica) handleEpochMessage(peer transport.PeerID, encoded []byte) {
	reader := codec.NewReader(encoded)
	kind, epoch := reader.ReadUint8(), chain.Epoch(reader.ReadUint32())
	var err error
	if kind == transport.KindEpochs {
		err = r.addEpochs(epoch, reader)
	} else if purpose := noticePurpose(reader.ReadUint8()); reader.Finish() == nil {
		r.handleEpochNotice(peer, epoch, purpose)
	}
	if err = errors.Join(err, reader.Err()); errors.Is(err, chain.ErrInvalid) || errors.Is(err, codec.ErrMalformed) {
		r.penalizePeer(peer, fmt.Errorf("epoch message: %w", err))
	} else {
		r.recordFailure(err)
	}
	if r.err == nil && r.hasLaterEpoch() {
		r.exchange.requestAt, r.exchange.requestDelay, r.deadline = r.now, minEpochRequestDelay, r.now
		r.enterEpoch(false)
	}
}

func (r *Replica) handleEpochNotice(peer transport.PeerID, epoch chain.Epoch, purpose noticePurpose) {
	exchange, ownEpoch := &r.exchange, r.config.Network.Epoch
	var previous chain.Epoch
	if int(peer) < len(exchange.validators) {
		sender := &exchange.validators[peer]
		if previous, sender.epoch = sender.epoch, epoch; epoch != previous {
			sender.held = futureMessages{}
		}
	} else {
		previous, exchange.observers[peer] = exchange.observers[peer], epoch
	}
	if epoch > ownEpoch && epoch != previous {
		requestAt := r.now
		if r.isRunning {
			requestAt += minEpochRequestDelay
		}
		if exchange.requestDelay == 0 || exchange.requestAt > r.now+minEpochRequestDelay {
			exchange.requestAt = requestAt
		}
		exchange.requestDelay = minEpochRequestDelay
	}
	switch {
	case purpose == noticeQueriesEpoch:
		r.sendEpochNotice(peer, noticeOnly)
	case purpose == noticeRequestsEpochs && epoch < ownEpoch:
		r.scheduler.EnqueueResponse(r.now, peer, scheduler.ClassControl, func(int) ([]byte, int) { return EncodeEpochs(r.config.Epochs, epoch), 0 })
	}
}

// EncodeEpochs returns the message that leads a node from the epoch earlier toward the latest of store.
func EncodeEpochs(store *epochstore.Store, earlier chain.Epoch) []byte {
	message := binary.BigEndian.AppendUint32([]byte{transport.KindEpochs}, uint32(earlier+1))
	for epoch := earlier + 1; epoch <= store.GetNetwork().Epoch && len(message) < epochPageBytes; epoch++ {
		message = codec.AppendPrefixed(message, store.GetRecord(epoch))
	}
	return message
}

// addEpochs stores the new ones of the records in reader, which begin at epoch.
func (r *Replica) addEpochs(epoch chain.Epoch, reader *codec.Reader) error {
	for ; reader.Len() != 0 && epoch < math.MaxUint32; epoch++ {
		record := reader.ReadPrefixed(epochstore.MaxRecordSize)
		if reader.Err() != nil || epoch != r.config.Epochs.GetNetwork().Epoch+1 {
			continue
		}
		// A restart in the next epoch discards the log, which has the payloads of the unsynced blocks.
		r.drainStages()
		if err := r.config.Store.Sync(); err != nil {
			return fmt.Errorf("sync the block store: %w", err)
		}
		if err := r.config.Epochs.AddRecord(slices.Clone(record)); err != nil {
			return err
		}
	}
	return nil
}

// requestEpochs sends a request to one validator and one observer of those that have stated a later epoch.
func (r *Replica) requestEpochs() {
	exchange := &r.exchange
	if exchange.requestDelay == 0 || !r.hasReached(exchange.requestAt) {
		return
	}
	var validators, observers []transport.PeerID
	for index := range exchange.validators {
		if peer := transport.PeerID(index); exchange.validators[peer].epoch > r.config.Network.Epoch && r.config.Transport.IsConnected(peer) {
			validators = append(validators, peer)
		}
	}
	for _, peer := range slices.Sorted(maps.Keys(exchange.observers)) {
		if exchange.observers[peer] > r.config.Network.Epoch && r.config.Transport.IsConnected(peer) {
			observers = append(observers, peer)
		}
	}
	for _, peers := range [][]transport.PeerID{validators, observers} {
		if len(peers) != 0 {
			r.sendEpochNotice(peers[r.random.IntN(len(peers))], noticeRequestsEpochs)
		}
	}
	exchange.requestDelay = min(2*exchange.requestDelay, maxEpochRequestDelay)
	exchange.requestAt = r.now + exchange.requestDelay
	r.deadline = min(r.deadline, exchange.requestAt)
	if !slices.ContainsFunc(exchange.validators, func(peer peerEpoch) bool { return peer.epoch > r.config.Network.Epoch }) && len(observers) == 0 {
		exchange.requestDelay = 0
	}
}
