package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// Each first connection and first response of a peer extends the formation by formationStep, to at most maxFormationLead from then.
	formationStep    = 150 * time.Millisecond
	maxFormationLead = 2 * time.Second
	// maxUnpostponedBlockCount is the longest backlog that a validator downloads while it still connects.
	maxUnpostponedBlockCount = 1024
)

// meshFormation tells slow connections from missing ones. While new peers keep arriving, repeated queries, relayed queries and
// statements of a link shortage would only take processor time from the handshakes (journal/decisions/start-up.md).
// A hostile peer can postpone them by two steps, once.
type meshFormation struct {
	activeUntil  time.Duration
	wasConnected [chain.MaxValidators]bool
}

func (f *meshFormation) recordProgress(now time.Duration) {
	f.activeUntil = min(max(f.activeUntil, now)+formationStep, now+maxFormationLead)
}

func (f *meshFormation) recordConnection(now time.Duration, peer chain.ValidatorIndex) {
	if !f.wasConnected[peer] {
		f.wasConnected[peer] = true
		f.recordProgress(now)
	}
}

// isMeshForming also counts the connections whose notifications a busy loop has not handled yet.
func (r *Replica) isMeshForming() bool {
	formation := &r.startup.formation
	if r.now >= formation.activeUntil {
		for peer := range chain.ValidatorIndex(r.validators.Len()) {
			if !formation.wasConnected[peer] && r.isReachable(peer) {
				formation.recordConnection(r.now, peer)
			}
		}
	}
	return !r.hasReached(formation.activeUntil)
}

// mustPostponeDownload reports whether a long catch-up waits for the handshakes. Together they would take two-thirds
// of every shared core when many validators return (journal/decisions/start-up.md).
func (r *Replica) mustPostponeDownload() bool {
	target := r.eraChange.target
	return r.isValidator && !r.isStarted() && target != nil &&
		target.Block.Height > r.config.Store.GetLastCommit().Height+maxUnpostponedBlockCount && r.isMeshForming()
}
