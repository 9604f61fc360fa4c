package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
)

func TestVoterFreshnessLimitScalesWithTheIdleRound(t *testing.T) {
	for idleRound, expectedLimit := range map[time.Duration]time.Duration{
		250 * time.Millisecond: freshness.MaxAge, 30 * time.Second: 4 * time.Minute,
	} {
		f := newStartupFixture(t, true)
		f.config.Timing.IdleRound, f.config.SetStaleVoter = idleRound, func(bool) {}
		for _, age := range []time.Duration{expectedLimit - 1, expectedLimit} {
			f.now = f.startedAt + age
			if f.checkVoterFreshness(StateVoting); f.isStaleVoter != (age == expectedLimit) {
				t.Errorf("idle round %s: isStaleVoter is %t after %s, expected a limit of %s", idleRound, f.isStaleVoter, age, expectedLimit)
			}
		}
	}
}

func TestVoterFreshnessLimitIgnoresTheIdleRoundOnABusyChain(t *testing.T) {
	f := newStartupFixture(t, true)
	f.config.Timing.IdleRound, f.config.SetStaleVoter = 30*time.Second, func(bool) {}
	f.finalHeights.RaiseHeight(MaxCitationIdleRounds+1, chain.NetworkThreshold)
	f.now = f.startedAt + freshness.MaxAge
	if f.checkVoterFreshness(StateVoting); !f.isStaleVoter {
		t.Errorf("isStaleVoter is false after %s and %d blocks without a citation", freshness.MaxAge, MaxCitationIdleRounds+1)
	}
}

func TestBlocksBeforeTheExpiryDoNotEndTheIdleAllowance(t *testing.T) {
	for _, state := range []State{StateVoting, StateCatchingUp} {
		f := newStartupFixture(t, true)
		f.config.Timing.IdleRound, f.config.SetStaleVoter = 30*time.Second, func(bool) {}
		f.finalHeights.RaiseHeight(100, chain.NetworkThreshold)
		f.checkVoterFreshness(state)
		f.now = f.startedAt + freshness.MaxAge
		for _, blockCount := range []chain.Height{0, MaxCitationIdleRounds, MaxCitationIdleRounds + 1} {
			f.finalHeights.RaiseHeight(100+blockCount, chain.NetworkThreshold)
			if f.checkVoterFreshness(StateVoting); f.isStaleVoter != (blockCount > MaxCitationIdleRounds) {
				t.Errorf("isStaleVoter is %t at %d blocks after state %s", f.isStaleVoter, blockCount, state)
			}
		}
	}
}
