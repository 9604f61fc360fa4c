package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/signing"
)

// staleResponder claims era 0 in its start-up responses, and that it holds no unit in its unit responses.
type staleResponder struct {
	honestBehavior
	transport.Transport
	network  *chain.Network
	isActive *bool
}

func (s staleResponder) WrapTransport(inner transport.Transport) transport.Transport {
	s.Transport = inner
	return s
}

func (s staleResponder) Send(peer transport.PeerID, lane transport.Lane, message []byte) {
	if era, decoded, err := wire.Decode(s.network, message); err == nil && *s.isActive {
		switch response := decoded.(type) {
		case *wire.StartupResponse:
			message = wire.Encode(0, &wire.StartupResponse{Nonce: response.Nonce})
		case *wire.UnitResponse:
			response.Batch, response.IsComplete = nil, true
			message = wire.Encode(era, response)
		}
	}
	s.Transport.Send(peer, lane, message)
}

// The wiped validator reaches only a hostile peer and one that is still in era 0. With its own weight they are a quorum.
func TestWipedValidatorWithAHostileAndALaggingPeerNeverSignsTwice(t *testing.T) {
	t.Parallel()
	const current, wiped, lagging, hostile = 0, 1, 2, 3
	for seed := range uint64(4) {
		scenario, isWiped := NewScenario(seed, 4), false
		scenario.Nodes[hostile].NewBehavior = func(environment Environment) Behavior {
			return staleResponder{network: environment.Network, isActive: &isWiped}
		}
		scenario.script = func(r *run) {
			subject, isHealed, responseCount := r.nodes[wiped], false, 0
			r.dropsMessage = func(sender, receiver *node, message []byte) bool {
				if isWiped && receiver == subject && sender.id != current && message[0] == wire.KindStartupResponse {
					responseCount++
				}
				if isWiped && (sender == subject || receiver == subject) {
					return sender.id == current || receiver.id == current
				}
				return r.now > 300*time.Millisecond && !isHealed && (sender.id == lagging || receiver.id == lagging)
			}
			r.runWhen(func() bool { return subject.lastPublished.era >= 4 && subject.lastPublished.sequence >= 4 }, func() {
				isWiped = true
				r.addFault(Fault{Kind: FaultWipeDisk, Nodes: []int{wiped}, Duration: 4 * time.Second})
				r.runAt(r.now+24*time.Second, func() {
					if status := subject.getStatus(); responseCount < 2 || status.State != replica.StateCatchingUp {
						t.Errorf("seed %d: state is %s after %d responses, expected catching_up after 2", seed, status.State, responseCount)
					}
					isWiped, isHealed = false, true
				})
			})
		}
		requireFault(t, runChecked(t, scenario), FaultWipeDisk)
	}
}

// The restored validator reaches a current and a lagging peer, and receives blocks and units only from the lagging one.
func TestRestoredValidatorWithALaggingPeerNeverReportsALowerHeight(t *testing.T) {
	t.Parallel()
	const current, unreachable, lagging, restored = 0, 1, 2, 3
	scenario := NewScenario(1, 4)
	scenario.Parameters.EraRounds, scenario.EraChanges = 200, 1
	scenario.Faults = []Fault{{Kind: FaultRestoreDisk, Nodes: []int{restored}, Start: time.Second, Duration: 3 * time.Second}}
	scenario.script = func(r *run) {
		subject := r.nodes[restored]
		r.dropsMessage = func(sender, receiver *node, message []byte) bool {
			switch {
			case r.now < 2*time.Second || r.now > 15*time.Second:
				return false
			case r.now >= 4*time.Second && (sender == subject || receiver == subject):
				return sender.id == unreachable || (sender.id == current && message[0] != wire.KindStartupResponse)
			}
			return sender.id == lagging || receiver.id == lagging
		}
		r.runAt(3990*time.Millisecond, func() {
			reportedHeight := subject.heights[chain.NetworkThreshold]
			if laggingHeight := r.nodes[lagging].heights[chain.NetworkThreshold]; laggingHeight >= reportedHeight {
				t.Errorf("the lagging validator has height %d, expected less than %d", laggingHeight, reportedHeight)
			}
			r.repeatUntil(func() bool {
				height := subject.heights[chain.NetworkThreshold]
				isLower := subject.continuity.AllowsFinalHeight() && height < reportedHeight
				if isLower {
					t.Errorf("height is %d after the restore, and was %d before it", height, reportedHeight)
				}
				return isLower || r.now > 16*time.Second
			})
		})
	}
	requireFault(t, runChecked(t, scenario), FaultRestoreDisk)
}

// With 13% of the weight silent, 20% loses its log. The chain stalls until the operator rebuilds it.
func TestRebuildEndsAStallFromAbstention(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		scenario := NewScenario(seed, 4)
		for index, weight := range []chain.Weight{60, 100, 100, 40} {
			scenario.Nodes[index].Weight = weight
		}
		scenario.markByzantine(3)
		wipeTime := 2*time.Second + time.Duration(seed)*137*time.Millisecond
		scenario.Faults = []Fault{{Kind: FaultWipeLog, Nodes: []int{0}, Start: wipeTime, Duration: 100 * time.Millisecond}}
		scenario.script = func(r *run) {
			subject, silent := r.nodes[0], r.nodes[3]
			r.runAt(time.Second, func() {
				silent.downCount++
				silent.stopProcess(false)
			})
			r.runAt(time.Minute, func() {
				report, views := subject.replica.GetLeaseStatus(), r.nodes[1].replica.GetValidatorViews(r.now)
				if r.lastFinalityTime > wipeTime+5*time.Second || report.Role != signing.StateNeedsOverride || !views[0].IsAbstaining {
					t.Errorf("seed %d: last final block at %s with report %+v and view %+v, expected a stall from abstention",
						seed, r.lastFinalityTime, report, views[0])
				}
				if err := subject.replica.BeginRebuild(); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
				subject.scheduleBatchEnd()
				r.runWhen(func() bool { return subject.replica.FinishRebuild() == nil }, func() {
					r.addFault(Fault{Kind: FaultKill, Nodes: []int{0}, Duration: 100 * time.Millisecond})
				})
			})
		}
		requireFault(t, runChecked(t, scenario), FaultWipeLog)
	}
}

// Rounds advance, but the quorum includes a hostile validator that keeps the era from ending.
func TestValidatorThatFinalizesNothingReportsNoQuorum(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 4)
	scenario.StopsAtHeal = true
	scenario.Nodes[2].NewBehavior = func(Environment) Behavior { return lastCommitForger{} }
	scenario.markByzantine(3)
	scenario.script = func(r *run) {
		r.runAt(200*time.Millisecond, func() {
			r.nodes[3].downCount++
			r.nodes[3].stopProcess(false)
		})
		hasReason := false
		r.repeatUntil(func() bool {
			status, stallTime := r.nodes[0].getStatus(), r.now-r.lastFinalityTime
			hasReason = hasReason || strings.Contains(status.Reason, "no block has become final")
			if stallTime > 13*time.Second && status.State != replica.StateNoQuorum {
				t.Errorf("state is %s after %s without a final block", status.State, stallTime)
				return true
			}
			return stallTime > 30*time.Second && hasReason
		})
	}
	runChecked(t, scenario)
}

// lastCommitForger follows the protocol, but signs a false commit hash for the era's last block.
type lastCommitForger struct{ honestBehavior }

func (lastCommitForger) WrapApplication(inner application.Application) application.Application {
	return lastCommitApplication{inner}
}

type lastCommitApplication struct{ application.Application }

func (a lastCommitApplication) Execute(block *chain.Block, payload application.Payload) (chain.Commit, []byte, error) {
	commit, outcomes, err := a.Application.Execute(block, payload)
	if block.IsLastOfEra() {
		commit.OutcomeCount++
	}
	return commit, outcomes, err
}
