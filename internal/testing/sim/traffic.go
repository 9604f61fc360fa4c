package sim

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	// warmUpRounds are left out of a traffic measurement, because they include the start-up.
	warmUpRounds = 3
	// MaxMeasuredRounds keeps a traffic measurement inside the first era.
	MaxMeasuredRounds = 200
)

// MeasureTraffic runs a fault-free network with 100 small entries a second. Result.Traffic
// covers exactly roundCount rounds after the warm-up, and Result.Duration the whole run.
func MeasureTraffic(validatorCount int, roundCount int) *Result {
	scenario := NewScenario(0, validatorCount)
	scenario.Parameters, scenario.SubmitInterval = chain.GetDefaultParameters(), 10*time.Millisecond
	scenario.script = func(r *run) {
		r.runWhen(func() bool { return r.frontier.round > warmUpRounds }, func() { r.result.Traffic = [256]Traffic{} })
		r.runWhen(func() bool { return int(r.frontier.round) > warmUpRounds+roundCount }, func() { r.isFinished = true })
	}
	return Run(scenario, Options{})
}
