package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/chain/membership/membershiptest"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/storage/epochstore"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// encodeSecondEpoch returns the message with epoch 1 of network, whose epoch 0 ends at lastHeight.
func encodeSecondEpoch(t *testing.T, network *chain.Network, lastHeight chain.Height) []byte {
	state := membership.GetState(network)
	changes := []*membership.Change{membershiptest.BuildChange(state, membership.Action{Kind: membership.SetParameter, Name: "transfer_fee", Value: 7})}
	context := membershiptest.BuildContext(state, testkit.StartTime)
	context.Height = lastHeight
	next, err := state.Apply(changes, context)
	testutil.RequireNoError(t, err)
	block := &chain.Block{
		Era: context.Era, Height: lastHeight, Time: context.Time, Rules: chain.RulesVersion2, Changes: membership.EncodeChanges(changes),
		NextEpochHash: next.Network.EpochHash, NextStandings: make([]chain.Standing, 4), NextLeases: make([]chain.Lease, 4),
	}
	certificate := testkit.NewCertificate(network, block.Era, network.BeginCommit(&chain.Commit{}, block.Seal()), 3)
	return codec.AppendPrefixed([]byte{transport.KindEpochs, 0, 0, 0, 1}, epochstore.BuildRecord(next, &chain.Checkpoint{Block: block, Certificate: certificate}))
}

func TestRunningObserverRecordsAMissedHeightOnlyAfterAnAbsence(t *testing.T) {
	for name, row := range map[string]struct {
		state                State
		isStale              bool
		lastHeight, expected chain.Height
	}{
		"live":        {StateObserving, false, maxLiveLagBlocks, 0},
		"lagging":     {StateObserving, false, maxLiveLagBlocks + 1, maxLiveLagBlocks + 1},
		"paused":      {StateObserving, true, maxLiveLagBlocks, maxLiveLagBlocks},
		"catching up": {StateCatchingUp, false, maxLiveLagBlocks, maxLiveLagBlocks},
	} {
		t.Run(name, func(t *testing.T) {
			blocks := blockstoretest.NewChain(t, 4, 1, 1)
			blocks.Network = membershiptest.AddGovernance(blocks.Network).Network
			config, _ := newConfig(t, blocks, 0)
			config.PublicKey = testkit.NewSigner(4).PublicKey
			observer := openReplica(t, config)
			testutil.RequireNoError(t, observer.ReportRecoveredState())
			observer.recovery.hasCaughtUp, observer.reports.state = true, row.state
			if !row.isStale {
				observer.reads.tracker.Update(freshness.Evidence{WallTime: testkit.StartTime, ConfirmedTime: testkit.StartTime})
			}
			testutil.RequireNoError(t, observer.HandleMessage(0, 1, encodeSecondEpoch(t, blocks.Network, row.lastHeight)))
			if epoch, missedHeight := observer.GetNetwork().Epoch, config.Epochs.GetLimits().MissedHeight; epoch != 1 || missedHeight != row.expected {
				t.Errorf("the epoch is %d and MissedHeight is %d, expected 1 and %d", epoch, missedHeight, row.expected)
			}
		})
	}
}
