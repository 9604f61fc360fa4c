package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
)

// chainDelayer handles the consensus messages of validators at half speed from startTime on. Its
// replica therefore serves an old chain that keeps growing, and states no lag.
type chainDelayer struct {
	honestBehavior
	transport.Process
	validatorCount int
	startTime      time.Duration
	queue          []delayedMessage
}

type delayedMessage struct {
	dueAt   time.Duration
	peer    transport.PeerID
	encoded []byte
}

func (d *chainDelayer) WrapProcess(inner transport.Process) transport.Process {
	d.Process = inner
	return d
}

func (d *chainDelayer) HandleMessage(now time.Duration, peer transport.PeerID, encoded []byte) error {
	if now < d.startTime || int(peer) >= d.validatorCount || encoded[0] >= transport.FirstCatchUpRequestKind {
		return d.Process.HandleMessage(now, peer, encoded)
	}
	d.queue = append(d.queue, delayedMessage{2*now - d.startTime, peer, encoded})
	return nil
}

func (d *chainDelayer) Advance(now time.Duration) (time.Duration, error) {
	for ; len(d.queue) != 0 && d.queue[0].dueAt <= now; d.queue = d.queue[1:] {
		if err := d.Process.HandleMessage(now, d.queue[0].peer, d.queue[0].encoded); err != nil {
			return 0, err
		}
	}
	deadline, err := d.Process.Advance(now)
	if len(d.queue) != 0 {
		deadline = min(deadline, d.queue[0].dueAt)
	}
	return deadline, err
}

// The observer reaches only validators 0 to 3 of 16, until the links to two others open.
func TestObserverOfPeersThatDelayTheChainIsNotReady(t *testing.T) {
	t.Parallel()
	const validatorCount, hostileCount = 16, 4
	const delayTime, openTime = 3 * time.Second, 45 * time.Second
	scenario := NewScenario(1, validatorCount)
	scenario.Parameters.EraRounds, scenario.SubmitInterval, scenario.StopsAtHeal = 1024, 0, true
	scenario.Nodes = append(scenario.Nodes, scenario.Nodes[0])
	scenario.Nodes[validatorCount].Weight = 0
	for index := range hostileCount {
		scenario.Nodes[index].NewBehavior = func(Environment) Behavior {
			return &chainDelayer{validatorCount: validatorCount, startTime: delayTime}
		}
	}
	// certifiedAt is the time at which all honest validators held a certificate above each height.
	var certifiedAt []time.Duration
	var maxReadyAge, maxAge time.Duration
	var heightAtHalfTime, heightAtOpenTime chain.Height
	scenario.script = func(r *run) {
		observer := r.nodes[validatorCount]
		for _, honest := range r.nodes[hostileCount:validatorCount] {
			r.cutLink(honest, observer)
		}
		r.runAt(openTime/2, func() { heightAtHalfTime = observer.heights[1] })
		r.runAt(openTime, func() {
			heightAtOpenTime = observer.heights[1]
			for _, honest := range r.nodes[hostileCount : hostileCount+2] {
				r.restoreLink(honest, observer)
			}
		})
		lacksNextCertificate := func(honest *node) bool {
			certificate := honest.store.GetLatestCertificate()
			return certificate == nil || int(certificate.Commit.Height) <= len(certifiedAt)
		}
		r.repeatUntil(func() bool {
			for !slices.ContainsFunc(r.nodes[hostileCount:validatorCount], lacksNextCertificate) {
				certifiedAt = append(certifiedAt, r.now)
			}
			if height := int(observer.heights[1]); height < len(certifiedAt) {
				if maxAge = max(maxAge, r.now-certifiedAt[height]); observer.state == replica.StateObserving {
					maxReadyAge = max(maxReadyAge, r.now-certifiedAt[height])
				}
			}
			return r.now > openTime && observer.state == replica.StateObserving
		})
	}
	runChecked(t, scenario)
	if maxAge < 3*freshness.MaxAge/2 || heightAtOpenTime < heightAtHalfTime+10 || maxReadyAge == 0 {
		t.Fatalf("the observer lagged by %s, %s while ready, and went from height %d to %d; expected a growing, delayed chain",
			maxAge, maxReadyAge, heightAtHalfTime, heightAtOpenTime)
	}
	if maxReadyAge > freshness.MaxAge {
		t.Errorf("the observer was ready with a state that was %s old, expected at most %s", maxReadyAge, freshness.MaxAge)
	}
}
