package replica

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/chain/membership/membershiptest"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/peer/floodguard"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// changeReceiver passes the changes for validator 1 to receiveChange.
type changeReceiver struct {
	*testHost
	receiveChange func(encoded []byte)
}

func (r changeReceiver) Send(peer transport.PeerID, _ transport.Lane, message []byte) {
	if peer == 1 && message[0] == kindChange {
		r.receiveChange(message[1:])
	}
}

func TestSubmissionsKeepANodeWithinItsLimitsAtItsPeers(t *testing.T) {
	const validatorCount, duration = 300, 20 * time.Second
	for _, isFromObserver := range []bool{false, true} {
		blocks := blockstoretest.NewChain(t, validatorCount, 20, 1)
		state := membershiptest.AddGovernance(blocks.Network)
		config, host := newConfig(t, blocks, 0)
		var guard floodguard.Guard
		guard.SetValidatorCount(validatorCount)
		var now time.Duration
		work, lastGovernanceTime := admission.NewWorkBudget(blocks.Network.Validators), time.Duration(0)
		config.Transport = changeReceiver{host, func(encoded []byte) {
			// Other peers have emptied the reserve, so only the sender's own share counts.
			for peer := transport.PeerID(2); peer < validatorCount; peer++ {
				_ = guard.RecordMessage(now, peer)
			}
			_, isCharged := work.TryCharge(now, 0, countChangeTokens(encoded), 0)
			if err := guard.RecordMessage(now, 0); err != nil || !isCharged {
				t.Fatalf("at %s the flood guard returns %v, and the work budget %t", now, err, isCharged)
			}
			if changes, _ := membership.DecodeChanges(encoded); !changes[0].IsOperatorChange() {
				lastGovernanceTime = now
			}
		}}
		sender := openReplica(t, config)
		submitChange := func(change *membership.Change) {
			if isFromObserver {
				testutil.RequireNoError(t, sender.HandleMessage(now, validatorCount, change.Append([]byte{kindChange})))
			} else {
				testutil.RequireNoError(t, sender.SubmitChange(now, change))
			}
			_, err := sender.Advance(now)
			testutil.RequireNoError(t, err)
		}
		// Each submission replaces the previous one of its operator.
		alternatives := []*membership.Change{membershiptest.BuildLeave(state, 2), membershiptest.BuildRotation(state, 2, membershiptest.DeriveKey("next", 2))}
		for count := 0; now < duration; count, now = count+1, now+20*time.Millisecond {
			if submitChange(alternatives[count%2]); now == duration/2 {
				submitChange(membershiptest.BuildChange(state, membership.Action{Kind: membership.RemoveValidator, Name: "v3"}))
			}
		}
		if lastGovernanceTime < duration/2 {
			t.Errorf("the change of the governance keys was not sent within %s", duration/2)
		}
	}
}

func TestValidatorSendsItsPendingChangesToAConnectingPeerUntilTheyExpire(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 20, 1)
	state := membershiptest.AddGovernance(blocks.Network)
	config, connections := newConfig(t, blocks, 0)
	wallTime, sentCount := config.GetWallTime(), 0
	config.GetWallTime, config.Transport = func() chain.Timestamp { return wallTime }, changeReceiver{connections, func([]byte) { sentCount++ }}
	holder := startupFixture{openReplica(t, config), t}
	halt := &membership.Change{ExpiresAt: wallTime.ToSeconds(), Actions: []membership.Action{{Kind: membership.Halt}}}
	membershiptest.SignChange(blocks.Network.ChainID, halt, state.Governance.Keys...)
	testutil.RequireNoError(t, holder.HandleMessage(0, 2, halt.Append([]byte{kindChange})))
	for _, expectedCount := range []int{1, 0} {
		sentCount = 0
		holder.HandleConnected(holder.now, 1)
		holder.advanceTime(time.Second)
		if listedCount := len(host{holder.Replica}.ListChanges()); sentCount != expectedCount || listedCount != expectedCount {
			t.Errorf("%d changes are sent and %d listed for a proposal, expected %d", sentCount, listedCount, expectedCount)
		}
		// A block from before the expiry may still carry it.
		testutil.RequireNoError(t, holder.SubmitChange(holder.now, halt))
		wallTime = wallTime.Add(time.Second)
	}
}

func TestOnlyTheEntryNodeOffersAChangeBeforeRulesVersion3(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 20, 1)
	blocks.Network.Parameters.Rules = chain.RulesVersion2
	change := membershiptest.BuildChange(membershiptest.AddGovernance(blocks.Network), membership.Action{Kind: membership.Halt})
	config, connections := newConfig(t, blocks, 0)
	sentCount := 0
	config.Transport = changeReceiver{connections, func([]byte) { sentCount++ }}
	holder := startupFixture{openReplica(t, config), t}
	testutil.RequireNoError(t, holder.HandleMessage(0, 2, change.Append([]byte{kindChange})))
	holder.HandleConnected(holder.now, 1)
	holder.advanceTime(time.Second)
	if listedCount := len(host{holder.Replica}.ListChanges()); sentCount != 0 || listedCount != 1 {
		t.Errorf("%d changes are sent and %d listed for a proposal, expected 0 and 1", sentCount, listedCount)
	}
}
