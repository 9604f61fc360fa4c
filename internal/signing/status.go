package signing

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Status is a summary of a Machine.
type Status struct {
	Role    State
	MaySign bool
	// Lease is the key's lease in Era.
	Era   chain.Era
	Lease chain.Lease
	// HomeID is the id of this process's home.
	HomeID chain.HomeID
	// Reason explains every role but StateHolder, with the remedy if there is one.
	Reason string
}

// GetStatus returns the current Status.
func (m *Machine) GetStatus() Status {
	return Status{Role: m.state, MaySign: m.MaySign(), Era: m.start.Era, Lease: *m.getLease(), HomeID: m.home.ID, Reason: m.describeState()}
}

func (m *Machine) describeState() string {
	switch m.state {
	case StateResumed:
		return "the process has resumed its home's signing lease for this era, and has requested its own"
	case StateRequesting:
		return "the process signs once the chain has granted it the signing lease"
	case StateStandby:
		return "another home has the signing lease; this standby requests it if that home is silent while the chain grows"
	case StateNeedsOverride:
		remedy := "`bulrush confirm-moved-home` if this home was only moved, and otherwise `bulrush rebuild-signing-state`"
		if m.home.LacksUnits {
			remedy = "`bulrush rebuild-signing-state`"
		}
		return "another home has the signing lease, which a stalled chain cannot transfer; start that home or other " +
			"validators, or, if that home no longer exists, stop this node and run " + remedy
	case StateDuplicate:
		return fmt.Sprintf("another process signed sequence %d of era %d with this validator's key, so this one "+
			"signs nothing more; after a restart it is a standby", m.duplicateUnit.sequence, m.duplicateUnit.era)
	}
	return ""
}
