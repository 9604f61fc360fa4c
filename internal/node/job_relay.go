package node

import (
	"sync"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// jobGate lends the replica to other goroutines while the loop runs an inline job, which uses none of its state.
// The zero value is closed.
type jobGate struct {
	mutex  sync.Mutex
	isOpen bool
}

// runJob returns once work and every call that runIfOpen has begun meanwhile have returned.
func (g *jobGate) runJob(work func()) {
	g.setOpen(true)
	defer g.setOpen(false)
	work()
}

func (g *jobGate) setOpen(isOpen bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isOpen = isOpen
}

// runIfOpen returns the result of call, or false if no job runs.
func (g *jobGate) runIfOpen(call func() bool) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isOpen && call()
}

// relayDuringJob is the mesh.Config.TryHandleMessage. On one CPU the loop verifies and executes a block for up to
// hundreds of milliseconds, for which all receivers of this relay would wait (journal/decisions/network-cost.md).
func (n *node) relayDuringJob(peer transport.PeerID, message []byte) (isHandled bool) {
	if message[0] != wire.KindShard {
		return false
	}
	// A wrapper of the replica gets every message on the loop.
	isHandled = n.jobGate.runIfOpen(func() bool {
		return n.process == transport.Process(n.replica) && n.replica.HandleLeaderShard(n.getTime(), peer, message)
	})
	if isHandled {
		n.mesh.Flush()
		sendSignal(n.pendingSignal)
	}
	return isHandled
}
