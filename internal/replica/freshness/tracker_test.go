package freshness

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

const blockInterval = 250 * time.Millisecond

// trackerFixture is a node whose blocks arrive delay after their time.
type trackerFixture struct {
	*Tracker
	now, delay, clockError time.Duration
	commit                 chain.Commit
	confirmedTime          chain.Timestamp
	hasNoBlockTimes        bool
}

func newTrackerFixture() *trackerFixture {
	return &trackerFixture{Tracker: NewTracker(blockInterval, 300)}
}

func (f *trackerFixture) getWallTime() chain.Timestamp {
	return testkit.StartTime.Add(f.now + f.clockError)
}

// runFor returns the time for which the state was stale.
func (f *trackerFixture) runFor(duration time.Duration, hasBlocks bool) (staleDuration time.Duration) {
	for end := f.now + duration; f.now < end; {
		if f.now += blockInterval; hasBlocks {
			f.commit = chain.Commit{Height: f.commit.Height + 1}
			if !f.hasNoBlockTimes {
				f.commit.Time = testkit.StartTime.Add(f.now - f.delay)
			}
		}
		f.Update(Evidence{Now: f.now, WallTime: f.getWallTime(), LastCommit: f.commit, ConfirmedTime: f.confirmedTime, CouldServe: true})
		if f.IsStale(f.getWallTime()) {
			staleDuration += blockInterval
		}
	}
	return staleDuration
}

func TestDelayedChainIsStaleUntilTheDelayIsShort(t *testing.T) {
	f := newTrackerFixture()
	for _, step := range []struct {
		delay   time.Duration
		isStale bool
	}{{4 * time.Second, true}, {time.Second, false}, {MaxAge - 2*blockInterval, false}, {MaxAge, true}, {4 * time.Second, true}, {3 * time.Second, false}} {
		if f.delay = step.delay; (f.runFor(time.Minute, true) != 0) != step.isStale {
			t.Fatalf("at a delay of %s, staleness is %t", step.delay, !step.isStale)
		}
	}
}

func TestStateExpiresWithoutBlocks(t *testing.T) {
	for name, f := range map[string]*trackerFixture{
		"a right clock": {}, "a clock that is a day slow": {clockError: -24 * time.Hour}, "blocks without times": {hasNoBlockTimes: true},
	} {
		f.Tracker = NewTracker(blockInterval, 300)
		if staleDuration := f.runFor(time.Minute, true); staleDuration != 0 || f.NeedsRenewal(f.now) {
			t.Errorf("%s: stale for %s on a growing chain, or a renewal is due", name, staleDuration)
		}
		if staleDuration := f.runFor(MaxAge, false); staleDuration != blockInterval {
			t.Errorf("%s: stale for %s of the %s after the last block, expected only at their end", name, staleDuration, MaxAge)
		}
	}
}

func TestStateIsStaleAfterAPauseUntilARecentBlock(t *testing.T) {
	f := newTrackerFixture()
	f.runFor(time.Second, true)
	if f.now += MaxUpdateGap - time.Millisecond; f.IsStale(f.getWallTime()) {
		t.Error("the state is stale before MaxUpdateGap")
	}
	if f.now += time.Millisecond; !f.IsStale(f.getWallTime()) {
		t.Error("the state is current after MaxUpdateGap, before any update")
	}
	if f.delay = MaxUpdateGap; f.runFor(time.Second, true) != time.Second {
		t.Error("blocks from the start of the pause have made the state current")
	}
	if f.delay = 0; f.runFor(time.Second, true) != 0 {
		t.Error("a new block has not made the state current")
	}
}

func TestRenewalsKeepANodeWithAFastClockInService(t *testing.T) {
	f, renewalCount, staleDuration := newTrackerFixture(), 0, time.Duration(0)
	for f.clockError = 24 * time.Hour; f.now < time.Minute; {
		if staleDuration += f.runFor(blockInterval, true); f.NeedsRenewal(f.now) {
			f.confirmedTime, renewalCount = f.getWallTime(), renewalCount+1
		}
	}
	if staleDuration != maxRenewalDelay+blockInterval || renewalCount != 9 {
		t.Errorf("stale for %s with %d renewals, expected %s at the start and 9", staleDuration, renewalCount, maxRenewalDelay+blockInterval)
	}
}

func TestStepBackOfTheClockDoesNotExtendTheState(t *testing.T) {
	f := newTrackerFixture()
	f.runFor(time.Second, true)
	f.confirmedTime, f.clockError = f.getWallTime(), -time.Hour
	if f.runFor(MaxAge+blockInterval, false) == 0 {
		t.Errorf("the state is current %s after the last block", MaxAge)
	}
}

func TestMaxAgeCoversLongIdleRounds(t *testing.T) {
	f := &trackerFixture{Tracker: NewTracker(30*time.Second, 300)}
	f.runFor(time.Second, true)
	if staleDuration := f.runFor(4*time.Minute, false); staleDuration != blockInterval {
		t.Errorf("stale for %s of eight idle rounds, expected only at their end", staleDuration)
	}
}

func TestStaleStateWithoutBlocksWaitsLongerForItsRenewal(t *testing.T) {
	f := newTrackerFixture()
	if f.runFor(2*maxRenewalDelay, false); f.NeedsRenewal(f.now) {
		t.Error("a renewal is due while the network may be starting")
	}
	if f.runFor(maxStaleRenewalDelay, false); !f.NeedsRenewal(f.now) {
		t.Error("no renewal is due after maxStaleRenewalDelay")
	}
}
