package mempool

import "slices"

// growInbox adds the validators that have joined the set. The inbox belongs to the replica's goroutine.
func (p *Pool) growInbox() {
	network := p.config.Network.GetLatest()
	p.inbox.forwarders = append(p.inbox.forwarders, make([]forwarder, network.Validators.Len()-len(p.inbox.forwarders))...)
	p.inbox.capacity = int64(inboxBlocks * estimateBlockCapacity(network))
}

// followEpoch takes the parameters of the latest epoch, and appends the entries that do not accept its fee to removals.
// The caller holds p.mutex, and calls removeUnfunded next.
func (p *Pool) followEpoch(removals []Removal) []Removal {
	network := p.config.Network.GetLatest()
	if network == p.epoch {
		return removals
	}
	p.epoch, p.congestion.validatorCount = network, network.Validators.Len()
	p.congestion.window.setLimit(int(network.Parameters.MaxPayloadBytes))
	for _, queued := range p.queue {
		p.releaseEntry(queued)
	}
	fee := network.Parameters.TransferFee
	p.fee.Store(fee)
	p.queue = slices.DeleteFunc(p.queue, func(queued *entry) bool {
		if queued.MaxFee >= fee {
			p.chargeEntry(queued)
			queued.sender.needsRecheck = true
			return false
		}
		p.deleteEntry(queued)
		removals = append(removals, Removal{ID: queued.id, Cause: CauseFeeRaised})
		return true
	})
	return removals
}

// setLimit replaces the greatest size of a payload.
func (w *payloadWindow) setLimit(maxBytes int) {
	if maxBytes != w.maxBytes {
		*w = newPayloadWindow(maxBytes)
	}
}
