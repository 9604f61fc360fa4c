package adversary

import "github.com/bulrush-network/bulrush/internal/replica/application"

// newStuffingLeader proposes the largest payloads that validators confirm. They omit the clients'
// entries, but have an outcome, so they are neither underfilled nor dropped.
func newStuffingLeader(attacker *Attacker) attack {
	attacker.choosePayload = func(honest application.Payload) application.Payload {
		attacker.config.Stats.countAction("stuffing_leader")
		return attacker.config.InflatePayload(honest, attacker.payloadLimit)
	}
	return passive{}
}
