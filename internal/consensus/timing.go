package consensus

import "github.com/bulrush-network/bulrush/internal/consensus/pacemaker"

// NoDeadline is the deadline of a component that waits only for messages.
const NoDeadline = pacemaker.NoDeadline

// Timing holds the local settings that affect speed and liveness, never safety.
type Timing = pacemaker.Timing

// GetDefaultTiming returns the shipped settings.
func GetDefaultTiming() Timing { return pacemaker.GetDefaultTiming() }
