package signing

import (
	"math"
	"time"
)

const (
	// StallTimeout is the time without a new certificate after which a validator reports a stall.
	StallTimeout = 5 * time.Second
	// repeatedStallTimeout replaces it for the certificates that follow a stall within StallTimeout. One validator's
	// resumption can certify an earlier block although the chain still needs the resumption of another.
	repeatedStallTimeout = time.Second
	// reportLifetime is the time for which a report of a stall counts.
	reportLifetime = 3 * time.Second
	// A process without the lease queries all peers once per interval after the last certificate, but not before minStallQueryDelay.
	// That is stallQueryRate peers a second, within the limits of the interval. The second query of a large network follows StallTimeout.
	minStallQueryDelay                           = 500 * time.Millisecond
	stallQueryRate                               = 100
	minStallQueryInterval, maxStallQueryInterval = 250 * time.Millisecond, StallTimeout/2 + 100*time.Millisecond

	// A holder is silent once it has signed nothing for silenceTimeout and for silenceBlockCount blocks.
	silenceTimeout    = 2 * time.Second
	silenceBlockCount = 8
	// firstUnitTimeout is the time in which a new holder can reconnect to its peers before it counts as silent.
	firstUnitTimeout = 5 * time.Second
	// A standby requests the holder's highest header from pollPeerCount peers every pollInterval.
	pollInterval  = 250 * time.Millisecond
	pollPeerCount = 3

	// A lease request goes to all peers once, and then to repeatPeerCount of them every requestInterval.
	requestInterval = time.Second
	repeatPeerCount = 8

	noDeadline = time.Duration(math.MaxInt64)
)

// timer is the time at which an action is due. The zero value has expired.
type timer time.Duration

type timers struct{ request, poll, stallQuery, firstUnit, repeatedStall timer }

func (t *timer) hasExpired(now time.Duration) bool { return now >= time.Duration(*t) }

// restartIfExpired reports whether the timer has expired at now, and then sets it to now plus interval.
func (t *timer) restartIfExpired(now, interval time.Duration) bool {
	if !t.hasExpired(now) {
		return false
	}
	*t = timer(now + interval)
	return true
}
