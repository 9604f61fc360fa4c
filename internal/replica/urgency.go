package replica

import "github.com/bulrush-network/bulrush/internal/consensus"

// GetUrgency returns how soon the other validators depend on this node.
func (r *Replica) GetUrgency() consensus.Urgency {
	if !r.isRunning {
		return consensus.UrgencyNone
	}
	return r.core.GetUrgency()
}
