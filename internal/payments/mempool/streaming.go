package mempool

import "github.com/bulrush-network/bulrush/internal/replica/application"

// holdState keeps a transfer that is on its way into a later block from being forwarded again,
// which would broadcast it twice. Only the loop uses it.
type holdState struct {
	// lastBatch is the result of the last CollectForward.
	lastBatch []*entry
	// lastTurn is that of the last HoldForwarded.
	lastTurn, releasedTurn application.Turn
}

func (h *holdState) isHeld(queued *entry) bool { return queued.heldTurn > h.releasedTurn }

// HoldForwarded implements application.Pool.
func (p *Pool) HoldForwarded(turn application.Turn) {
	p.holds.lastTurn = turn
	for _, forwarded := range p.holds.lastBatch {
		forwarded.heldTurn = turn
	}
}

// ReleaseTurns implements application.Pool.
func (p *Pool) ReleaseTurns(last application.Turn) {
	p.holds.releasedTurn = max(p.holds.releasedTurn, last)
}
