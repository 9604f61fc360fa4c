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
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/scheduler"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
	"github.com/bulrush-network/bulrush/internal/storage/epochstore"
)

const (
	// epochPageBytes ends a message of transport.KindEpochs, which has the number of its first epoch and then records.
	epochPageBytes = 256 << 10
	// A running validator waits minEpochRequestDelay for the bundle that completes its own checkpoint. The delay then doubles.
	minEpochRequestDelay, maxEpochRequestDelay = 50 * time.Millisecond, 2 * time.Second
	// epochQueryInterval is the least time between two queries of one peer's epoch.
	epochQueryInterval = 500 * time.Millisecond
	// maxHeldMessages limits the messages of one peer that wait for its epoch.
	maxHeldMessages = 16
)

// epochExchange keeps the messages of different epochs apart, and fetches the epochs that peers have and the node lacks.
//
// Most messages depend on the validator set for their encoding or their signatures. Those of the rounds name their era, and so their epoch.
// Ahead of any other, a node states its epoch (epoch_notices.go). The receiver holds a few messages of a validator in a later epoch,
// and drops those of one in an earlier epoch. Catch-up responses of any known epoch count.
type epochExchange struct {
	notifier *epochNotifier
	// validators is indexed by validator.
	validators []peerEpoch
	// observers has the epoch of each observer that has connected. One that has left the set may be the only holder of that epoch.
	observers map[transport.PeerID]chain.Epoch
	// requestAt is the time of the next request. requestDelay is 0 unless a peer is in a later epoch.
	requestAt, requestDelay time.Duration
	heavierTransitions      heavierTransitionState
}

type peerEpoch struct {
	// epoch is the stated one. Without a statement it is the node's own at its start.
	epoch   chain.Epoch
	queryAt time.Duration
	held    futureMessages
}

func newEpochExchange(network *chain.Network, notifier *epochNotifier) epochExchange {
	return epochExchange{
		notifier:   notifier,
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

// screenEpoch reports whether it has taken encoded, because the message is about epochs, or its sender is in another one.
func (r *Replica) screenEpoch(peer transport.PeerID, encoded []byte) bool {
	kind := encoded[0]
	if kind == kindEpochNotice || kind == transport.KindEpochs {
		r.handleEpochMessage(peer, encoded)
		return true
	}
	if kind == kindTransitionRequest || kind == kindTransitionResponse {
		r.handleTransitionMessage(peer, encoded)
		return true
	}
	if epoch, isObserver := r.exchange.observers[peer]; isObserver && epoch < r.config.Network.Epoch {
		// An observer that has lost the notice could verify no later block.
		r.sendEpochNotice(peer, noticeQueriesEpoch)
	}
	if int(peer) >= len(r.exchange.validators) {
		return false
	}
	switch sender := &r.exchange.validators[peer]; {
	case wire.IsBoundToEra(kind):
		if readEra(encoded) >= r.config.Network.FirstEra {
			return false
		}
	case !needsEpochNotice(kind) || sender.epoch == r.config.Network.Epoch:
		return false
	case sender.epoch > r.config.Network.Epoch:
		sender.held.addMessage(encoded, maxHeldMessages, r.validators.Len())
		return true
	case kind >= transport.FirstCatchUpResponseKind && kind < transport.FirstOptionalKind:
		return false
	}
	r.queryEpoch(peer)
	return true
}

// readEra returns the era of a message for which wire.IsBoundToEra holds, or 0 if it is truncated.
func readEra(encoded []byte) chain.Era {
	if encoded[0] == wire.KindShard {
		return broadcast.ReadEra(encoded)
	}
	_, era := wire.ReadEnvelope(codec.NewReader(encoded))
	return era
}

// queryEpoch exchanges notices with the validator peer, whose messages suggest that it is in another epoch.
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
		if epoch == ownEpoch {
			r.requestObserverTransition(peer)
		}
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
		record := store.GetRecord(epoch)
		if record == nil {
			break // The peer asks another node for a record that is damaged here.
		}
		message = codec.AppendPrefixed(message, record)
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

// listObserversFrom returns the connected observers that have stated epoch or a later one, in ascending order.
func (r *Replica) listObserversFrom(epoch chain.Epoch) []transport.PeerID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.exchange.observers)), func(peer transport.PeerID) bool {
		return r.exchange.observers[peer] < epoch || !r.config.Transport.IsConnected(peer)
	})
}

// updateFallbackPeer offers the observers to catch-up, for the blocks before the current epoch.
func (r *Replica) updateFallbackPeer() {
	if r.jobs.running == nil {
		r.deadline = min(r.deadline, r.catchUp.UpdateFallbackPeer(r.now, func() []transport.PeerID { return r.listObserversFrom(r.config.Network.Epoch) }))
	}
}

// requestEpochs sends a request to one validator and one observer of those that have stated a later epoch.
// It also fetches heavier transitions of the known epochs.
func (r *Replica) requestEpochs() {
	if r.jobs.running == nil {
		r.fetchHeavierTransitions()
	}
	exchange := &r.exchange
	if exchange.requestDelay == 0 || !r.hasReached(exchange.requestAt) {
		return
	}
	var validators []transport.PeerID
	for index := range exchange.validators {
		if peer := transport.PeerID(index); exchange.validators[peer].epoch > r.config.Network.Epoch && r.config.Transport.IsConnected(peer) {
			validators = append(validators, peer)
		}
	}
	observers := r.listObserversFrom(r.config.Network.Epoch + 1)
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
