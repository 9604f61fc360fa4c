package sim

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// getStreamingConfig ignores shared cores after EnableStreaming.
func (s *Scenario) getStreamingConfig(neverStreams bool) replica.StreamingConfig {
	isCoreShared := func() bool { return neverStreams || (s.Costs.NodesPerCore > 1 && s.PayloadScale == 0) }
	return replica.StreamingConfig{PayloadScale: s.PayloadScale, IsCoreShared: isCoreShared}
}

// EnableStreaming makes leaders stream parts at a load of a few entries per round. Streaming then begins and ends with that load.
func (s *Scenario) EnableStreaming() *Scenario {
	s.PayloadScale, s.SubmitInterval = 32<<10, 15*time.Millisecond
	// A validator decides on streaming from five blocks of one era.
	s.Parameters.EraRounds, s.MinDuration = max(s.Parameters.EraRounds, 12), max(s.MinDuration, 3*time.Second)
	return s
}

// GenerateStreamingScenario returns the scenario of GenerateScenario for an even seed, and of GenerateAttackScenario for an odd one, with streaming.
func GenerateStreamingScenario(seed uint64, validatorCount int) *Scenario {
	if seed%2 == 0 {
		return GenerateScenario(seed/2, validatorCount).EnableStreaming()
	}
	return GenerateAttackScenario(seed/2, validatorCount).EnableStreaming()
}

func (a chargedApplication) ValidatePart(encoded []byte) (application.Payload, error) {
	return a.ValidatePayload(encoded)
}
