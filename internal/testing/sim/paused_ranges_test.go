package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The peer of a range is paused as the request leaves, and so are those of the next two attempts.
func TestPausedPeersDoNotInterruptAFollowerOnANarrowLink(t *testing.T) {
	t.Parallel()
	for seed := range cmp.Or(*narrowLinkSeedCount, 1) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			testutil.RequireNoError(t, checkServiceBesidePausedPeers(t, seed+1))
		})
	}
}

// Seeds 15 and 16 are those of the first 24 with an interruption.
func TestLongKnownIssuePausedPeersInterruptAFollowerOnANarrowLink(t *testing.T) {
	t.Parallel()
	testutil.RequireLongTests(t)
	testutil.ExpectFailure(t, "each paused peer delays a range by about half a second", func() error {
		if err := checkServiceBesidePausedPeers(t, 15); err != nil {
			return err
		}
		return checkServiceBesidePausedPeers(t, 16)
	})
}

func checkServiceBesidePausedPeers(t *testing.T, seed uint64) error {
	const faultTime, end, rangeRequestKind = 65 * time.Second, 75 * time.Second, transport.FirstCatchUpRequestKind + 2
	scenario := newSlowLinkScenario(11, end)
	scenario.Seed = seed
	scenario.Nodes[0].SlowLink = &SlowLink{Delay: 10 * time.Millisecond, MbitPerSecond: 1.5}
	scenario.SubmitInterval, scenario.Parameters.EraRounds = 0, 128
	scenario.Faults = []Fault{{Kind: FaultWipeDisk, Nodes: []int{0}, Start: time.Second, Duration: 11 * time.Second}}
	var pausedCount int
	var unreadyDuration time.Duration
	scenario.script = func(r *run) {
		for at := time.Duration(0); at < end; at += 100 * time.Millisecond {
			r.runAt(at, func() {
				r.nodes[1].application.Submit(testkit.PadEntry(fmt.Sprint(at), 12_500))
				switch state := r.nodes[0].getStatus().State; {
				case at == faultTime && state != replica.StateObserving:
					t.Errorf("state is %s before the pauses, expected observing", state)
				case at > faultTime && state == replica.StateCatchingUp:
					unreadyDuration += 100 * time.Millisecond
				}
			})
		}
		var firstRequest []byte
		r.dropsMessage = func(sender, receiver *node, encoded []byte) bool {
			if sender.id == 0 && receiver.id != 1 && r.now > faultTime && encoded[0] == rangeRequestKind && pausedCount < 3 &&
				(firstRequest == nil || bytes.Equal(encoded, firstRequest)) {
				firstRequest, pausedCount = bytes.Clone(encoded), pausedCount+1
				r.addFault(Fault{Kind: FaultPause, Nodes: []int{int(receiver.id)}, Duration: 4 * time.Second})
			}
			return false
		}
	}
	requireFault(t, runChecked(t, scenario), FaultPause)
	if unreadyDuration != 0 {
		return fmt.Errorf("validator 0 was catching up for %s after %d pauses, expected 0", unreadyDuration, pausedCount)
	}
	return nil
}
