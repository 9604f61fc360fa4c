package pacemaker

import "time"

// A large proposal can take longer than the hedge to arrive. A backup's proposal would then double the load, split the
// confirmations and make the next round late too. So the first shard of such a proposal restarts the timers, once for
// each of the first awaitedBroadcastCount leaders (journal/decisions/saturated-rounds.md).
const awaitedBroadcastCount = 2

// largeBroadcastState is reset in each round.
type largeBroadcastState struct {
	hasLargeBroadcast [awaitedBroadcastCount]bool
	// largeBroadcastAt is the time of the last restart, and broadcastTurnEnd the earliest proposal of a worse rank than its leader's.
	largeBroadcastAt, broadcastTurnEnd time.Duration
}

// RecordLargeBroadcast records that a part of a large proposal of the leader of leaderRank has arrived.
func (p *Pacemaker) RecordLargeBroadcast(now time.Duration, leaderRank int) {
	if leaderRank >= awaitedBroadcastCount || p.attempt >= awaitedBroadcastCount || p.hasLargeBroadcast[leaderRank] {
		return
	}
	// The broadcast of a backup shows that others have hedged, and this validator can confirm it only once it has too.
	if getFirstAttempt(leaderRank) > p.attempt {
		return
	}
	p.hasLargeBroadcast[leaderRank], p.largeBroadcastAt = true, now
	p.timeoutAt = max(p.timeoutAt, now+p.GetTimeout())
	if leaderRank < p.start.OwnRank {
		p.broadcastTurnEnd = now + p.getTurnsDuration(1)
	}
}
