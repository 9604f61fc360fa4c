package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// checkThresholdsAfterLoss runs scenario, whose first fault is a loss of data. It returns an error if the
// node of that fault serves a block with a lower threshold than the block had there at sampleTime.
func checkThresholdsAfterLoss(t *testing.T, scenario *Scenario, sampleTime time.Duration, dropsCertificates bool) (err error) {
	t.Helper()
	const kindCertificateResponse = transport.FirstOptionalKind + 25
	var sampledHeights chain.FinalHeights
	hasLostData, droppedCount := false, 0
	scenario.script = func(r *run) {
		subject := r.nodes[scenario.Faults[0].Nodes[0]]
		r.scheduleAction(sampleTime, func() { sampledHeights = subject.heights })
		r.dropsMessage = func(_, _ *node, message []byte) bool {
			if !subject.isRunning() {
				return false
			}
			hasLostData = hasLostData || subject.continuity.IsLost()
			for threshold, sampledHeight := range sampledHeights {
				height, isStored := subject.store.FindStoredHeight(subject.heights[threshold] + 1)
				if err == nil && isStored && height <= min(sampledHeight, subject.heights[1]) {
					err = fmt.Errorf("block %d has %d%% at %s, expected %d%%",
						height, subject.heights.GetThreshold(height), r.now, sampledHeights.GetThreshold(height))
				}
			}
			isDropped := dropsCertificates && message[0] == kindCertificateResponse
			if isDropped {
				droppedCount++
			}
			return isDropped
		}
	}
	runChecked(t, scenario)
	if !hasLostData || sampledHeights[chain.MaxThreshold] == 0 || (droppedCount != 0) != dropsCertificates {
		t.Fatalf("hasLostData is %t, droppedCount is %d and sampledHeights is %v, expected a loss after a block at 66%%", hasLostData, droppedCount, sampledHeights)
	}
	return err
}

func TestValidatorReportsNoLowerThresholdAfterALossOfData(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		for _, downtime := range []time.Duration{100 * time.Millisecond, 6 * time.Second} {
			scenario := NewScenario(seed, 7)
			scenario.MaxJobDelay = time.Duration(seed) * time.Millisecond
			// An archive fetches the old blocks instead of a snapshot.
			scenario.Nodes[0].IsArchive = downtime > time.Second
			// The blocks reach 66% until 3 s, 52% until 5 s, and 38% afterwards.
			scenario.Faults = []Fault{
				{Kind: FaultWipeDisk, Nodes: []int{0}, Start: 5 * time.Second, Duration: downtime},
				{Kind: FaultKill, Nodes: []int{6}, Start: 3 * time.Second, Duration: 15 * time.Second},
			}
			if err := checkThresholdsAfterLoss(t, scenario, 4900*time.Millisecond, false); err != nil {
				t.Errorf("seed %d, downtime %s: %v", seed, downtime, err)
			}
		}
	}
}

func TestLimitThresholdFallsAfterALossOfData(t *testing.T) {
	t.Parallel()
	for name, nodeIndex := range map[string]int{"validator whose peers send no heavier certificate": 0, "observer": 4} {
		t.Run(name, func(t *testing.T) {
			scenario := NewScenario(1, 5)
			scenario.Nodes[4].Weight = 0
			scenario.Faults = []Fault{{Kind: FaultWipeDisk, Nodes: []int{nodeIndex}, Start: 5 * time.Second, Duration: time.Second}}
			if scenario.Nodes[nodeIndex].IsArchive = true; nodeIndex != 0 {
				scenario.Faults = append(scenario.Faults, Fault{Kind: FaultKill, Nodes: []int{0}, Start: 4 * time.Second, Duration: 8 * time.Second})
			}
			if checkThresholdsAfterLoss(t, scenario, 4900*time.Millisecond, nodeIndex == 0) == nil {
				t.Error("no threshold has fallen, although docs/threat-model.md states that limit")
			}
		})
	}
}

func TestReturnedValidatorLearnsTheThresholdsOfItsAbsence(t *testing.T) {
	t.Parallel()
	const threshold = 50
	for seed := range uint64(4) {
		scenario := NewScenario(seed, 10)
		// Nine validators reach 56%, and the eight that sign after the return reach 46%.
		scenario.Faults = []Fault{
			{Kind: FaultKill, Nodes: []int{9}, Start: 2 * time.Second, Duration: 12 * time.Second},
			{Kind: FaultKill, Nodes: []int{7, 8}, Start: 5 * time.Second, Duration: 21 * time.Second},
		}
		scenario.Nodes[9].IsArchive, scenario.MaxJobDelay = true, time.Duration(seed)*time.Millisecond
		var heightAtStop, returnedHeight, expectedHeight chain.Height
		scenario.script = func(r *run) {
			r.scheduleAction(2*time.Second, func() { heightAtStop = r.nodes[0].heights[threshold] })
			r.scheduleAction(5*time.Second, func() { expectedHeight = r.nodes[0].heights[threshold] })
			r.scheduleAction(25*time.Second, func() { returnedHeight = r.nodes[9].heights[threshold] })
		}
		runChecked(t, scenario)
		if expectedHeight <= heightAtStop || returnedHeight < expectedHeight {
			t.Errorf("seed %d: the height at %d%% is %d, expected at least %d and above %d", seed, threshold, returnedHeight, expectedHeight, heightAtStop)
		}
	}
}

func TestCertificateInAGapDoesNotStarveAnObserver(t *testing.T) {
	t.Parallel()
	const kindCertificateResponse, observerIndex = transport.FirstOptionalKind + 25, 10
	scenario := NewScenario(1, 11)
	scenario.Nodes[observerIndex].Weight = 0
	scenario.Faults = []Fault{
		{Kind: FaultKill, Nodes: []int{9}, Start: 15 * time.Second, Duration: 25 * time.Second},
		{Kind: FaultKill, Nodes: []int{observerIndex}, Start: time.Second, Duration: 27 * time.Second},
	}
	uselessResponseCount := 0
	scenario.script = func(r *run) {
		observer := r.nodes[observerIndex]
		r.dropsMessage = func(_, receiver *node, message []byte) bool {
			if receiver == observer && observer.isRunning() && message[0] == kindCertificateResponse {
				height := chain.ReadCertificate(codec.NewReader(message[1:]), r.network).Commit.Height
				if storedHeight, found := observer.store.FindStoredHeight(height); found && storedHeight != height {
					uselessResponseCount++
				}
			}
			return false
		}
	}
	runChecked(t, scenario)
	if uselessResponseCount != 1 {
		t.Errorf("%d responses had the last certificate of 66%%, whose block is in a gap; expected 1", uselessResponseCount)
	}
}
