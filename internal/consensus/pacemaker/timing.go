package pacemaker

import (
	"fmt"
	"time"
)

// maxSetting keeps every multiple of a setting that the timers compute from overflowing.
const maxSetting = time.Hour

// Timing holds the local settings that affect speed and liveness, never safety.
type Timing struct {
	// MinRound is the shortest round. It limits the CPU use of small networks.
	MinRound time.Duration
	// IdleRound is the duration of a round while there is nothing to order.
	IdleRound time.Duration
	// InitialDelay is the estimate of a round's duration before any is measured.
	InitialDelay time.Duration
	// MinTimeout and MaxTimeout bound the wait for one leader.
	MinTimeout, MaxTimeout time.Duration
}

// GetDefaultTiming returns the shipped settings.
func GetDefaultTiming() Timing {
	return Timing{
		MinRound: 25 * time.Millisecond, IdleRound: 250 * time.Millisecond,
		InitialDelay: 250 * time.Millisecond, MinTimeout: 150 * time.Millisecond, MaxTimeout: 4 * time.Second,
	}
}

// Validate returns an error that names the first bad setting.
func (t Timing) Validate() error {
	names := []string{"min_round", "idle_round", "initial_delay", "min_timeout", "max_timeout"}
	for index, duration := range []time.Duration{t.MinRound, t.IdleRound, t.InitialDelay, t.MinTimeout, t.MaxTimeout} {
		if duration > maxSetting {
			return fmt.Errorf("%s is %s, expected at most %s", names[index], duration, maxSetting)
		}
	}
	if t.MinRound <= 0 || t.IdleRound < t.MinRound || t.InitialDelay <= 0 {
		return fmt.Errorf("min_round %s, idle_round %s and initial_delay %s must be positive, "+
			"with idle_round at least min_round",
			t.MinRound, t.IdleRound, t.InitialDelay)
	}
	if t.MinTimeout < 2*t.MinRound || t.MaxTimeout < t.MinTimeout {
		return fmt.Errorf("min_timeout %s must be at least twice min_round %s and at most max_timeout %s",
			t.MinTimeout, t.MinRound, t.MaxTimeout)
	}
	return nil
}
