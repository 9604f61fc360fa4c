package sim

import "time"

// EnableStreaming makes leaders stream parts at a load of a few entries per round. The lead then rises and falls with that load.
func (s *Scenario) EnableStreaming() *Scenario {
	s.PayloadScale, s.SubmitInterval = 16<<10, 15*time.Millisecond
	return s
}

// GenerateStreamingScenario returns the scenario of GenerateScenario for an even seed, and of GenerateAttackScenario for an odd one, with streaming.
func GenerateStreamingScenario(seed uint64, validatorCount int) *Scenario {
	if seed%2 == 0 {
		return GenerateScenario(seed/2, validatorCount).EnableStreaming()
	}
	return GenerateAttackScenario(seed/2, validatorCount).EnableStreaming()
}
