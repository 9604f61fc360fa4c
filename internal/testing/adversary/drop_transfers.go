package adversary

import "github.com/bulrush-network/bulrush/internal/replica/application"

// newTransferDropper accepts entries from clients and peers, and neither forwards nor proposes them.
func newTransferDropper(attacker *Attacker) attack {
	attacker.dropsEntries = true
	if attacker.choosePayload == nil {
		attacker.choosePayload = func(application.Payload) application.Payload { return nil }
	}
	return passive{}
}
