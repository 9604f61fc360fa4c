package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// busyPool always has a top-up.
type busyPool struct{ application.Application }

func (busyPool) HasPending() bool     { return true }
func (busyPool) CollectTopUp() []byte { return []byte{1} }

type distantConnections struct {
	transport.Connections
	roundTrip time.Duration
}

func (c distantConnections) MeasureRoundTrip(transport.PeerID) (time.Duration, bool) {
	return c.roundTrip, true
}

func TestTopUpsFollowTheRoundEstimateAndTheDistance(t *testing.T) {
	for roundTripPercent, expectedPercents := range map[time.Duration][]time.Duration{0: {50, 75}, 10: {40, 65}, 60: {15}, 80: nil} {
		f := newSigningFixture(t)
		host, start, percent := f.getHost(), f.now, f.estimator.GetEstimate()/100
		f.config.Application = busyPool{f.config.Application}
		f.config.Connections = distantConnections{host, roundTripPercent * percent}
		leader, _ := f.core.FindLeader()
		f.scheduleTopUps(consensus.Forward{Round: f.core.GetRound(), Leaders: []chain.ValidatorIndex{leader}, DueAt: start})
		var sentPercents []time.Duration
		for ; f.now != consensus.NoDeadline; f.now = f.deadline {
			f.deadline = consensus.NoDeadline
			if f.sendTopUp(); host.sent[kindTopUp] != nil {
				sentPercents = append(sentPercents, (f.now-start)/percent)
			}
			clear(host.sent)
		}
		if !slices.Equal(sentPercents, expectedPercents) {
			t.Errorf("round trip of %d%%: top-ups at %d%% of the estimate, expected %d%%", roundTripPercent, sentPercents, expectedPercents)
		}
	}
}
