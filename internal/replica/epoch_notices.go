package replica

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// kindEpochNotice has the sender's epoch and a noticePurpose.
const kindEpochNotice = transport.KindEpochs + 1

// noticePurpose is the response that a notice requests.
type noticePurpose byte

// The values are part of the peer protocol.
const (
	noticeOnly noticePurpose = iota
	noticeQueriesEpoch
	noticeRequestsEpochs
)

// epochNotifier is the replica's transport. After a change, it sends a validator the notice ahead of the first message that needs one.
// Notices from all validators to all at once would cost more than ten rounds (journal/decisions/epochs.md).
type epochNotifier struct {
	transport.Transport
	// mutex guards the fields below, which the catch-up server's goroutine uses too.
	mutex sync.Mutex
	// pendingNotices has the notice that each validator still lacks.
	pendingNotices map[transport.PeerID][]byte
}

// needsEpochNotice is false for messages that name their era, and for entries, which are the same in every epoch.
func needsEpochNotice(kind wire.Kind) bool {
	return !wire.IsBoundToEra(kind) && kind != wire.KindForward && kind != kindTopUp && kind != kindShardRequest
}

// Send implements transport.Transport.
func (n *epochNotifier) Send(peer transport.PeerID, lane transport.Lane, message []byte) {
	if needsEpochNotice(message[0]) {
		n.mutex.Lock()
		if notice := n.pendingNotices[peer]; notice != nil && message[0] != kindEpochNotice {
			n.Transport.Send(peer, transport.LaneLive, notice)
		}
		delete(n.pendingNotices, peer)
		n.mutex.Unlock()
	}
	n.Transport.Send(peer, lane, message)
}

func (n *epochNotifier) postponeNotice(peer transport.PeerID, notice []byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.pendingNotices[peer] = notice
}

func encodeEpochNotice(epoch chain.Epoch, purpose noticePurpose) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{kindEpochNotice}, uint32(epoch)), byte(purpose))
}

func (r *Replica) sendEpochNotice(peer transport.PeerID, purpose noticePurpose) {
	r.config.Transport.Send(peer, transport.LaneLive, encodeEpochNotice(r.config.Network.Epoch, purpose))
}

// stateEpoch precedes all other messages on a new connection. A peer that states none is in epoch 0, whatever an earlier process has stated.
func (r *Replica) stateEpoch(peer transport.PeerID) {
	if int(peer) >= r.validators.Len() {
		r.exchange.observers[peer] = 0
	} else if sender := &r.exchange.validators[peer]; sender.epoch != 0 {
		sender.epoch, sender.held = 0, futureMessages{}
	}
	if r.config.Network.Epoch != 0 {
		r.sendEpochNotice(peer, noticeOnly)
	}
}

// announceEpoch tells the peers of the current epoch that the node enters next. The notice waits if both ends remain validators.
func (r *Replica) announceEpoch(next *chain.Network) {
	notice, current := encodeEpochNotice(next.Epoch, noticeOnly), r.config.Network
	for _, observer := range slices.Sorted(maps.Keys(r.exchange.observers)) {
		r.config.Transport.Send(observer, transport.LaneLive, notice)
	}
	remainsValidator := r.isValidator && next.KeepsKey(current, r.self)
	for validator := range chain.ValidatorIndex(r.validators.Len()) {
		switch peer := transport.PeerID(validator); {
		case peer == r.getSelfID():
		case remainsValidator && next.KeepsKey(current, validator):
			r.exchange.notifier.postponeNotice(peer, notice)
		default:
			r.config.Transport.Send(peer, transport.LaneLive, notice)
		}
	}
}
