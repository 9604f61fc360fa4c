package pacemaker

import (
	"math"
	"strings"
	"testing"
)

func TestValidateRejectsDurationsThatWouldOverflow(t *testing.T) {
	for name, setDuration := range map[string]func(*Timing){
		"min_round":     func(timing *Timing) { timing.MinRound, timing.IdleRound = math.MaxInt64, math.MaxInt64 },
		"idle_round":    func(timing *Timing) { timing.IdleRound = math.MaxInt64 },
		"initial_delay": func(timing *Timing) { timing.InitialDelay = math.MaxInt64 },
		"min_timeout":   func(timing *Timing) { timing.MinTimeout, timing.MaxTimeout = math.MaxInt64, math.MaxInt64 },
		"max_timeout":   func(timing *Timing) { timing.MaxTimeout = math.MaxInt64 },
	} {
		timing := GetDefaultTiming()
		setDuration(&timing)
		if err := timing.Validate(); err == nil || !strings.HasPrefix(err.Error(), name) {
			t.Errorf("the error is %v, expected one for %s", err, name)
		}
	}
}
