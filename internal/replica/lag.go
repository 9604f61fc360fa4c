package replica

import "time"

// streamLag stands for the lag of a validator that serves clients while it depends on the stream of certified blocks.
const streamLag = time.Second

// EstimateLag returns the time by which this validator's messages miss the leaders. A quorum's messages
// reach each leader in time, so the result is 0 at most validators, however slow the network is.
func (r *Replica) EstimateLag() time.Duration {
	switch {
	case r.isFollower() || !r.reports.state.IsInService():
		return 0
	case r.catchUp.IsJoinPostponed(), r.subscription.isCoreBehind && r.now >= r.subscription.behindSince+pauseDelay:
		return streamLag
	case !r.isRunning:
		return 0
	default:
		return time.Duration(r.core.CountLagRounds()) * r.estimator.GetEstimate()
	}
}
