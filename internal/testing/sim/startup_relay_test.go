package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
)

// Only the first three validators have an inbound port, so the others have no connections among themselves.
func TestRestartedValidatorVotesWithoutDirectLinksToAQuorum(t *testing.T) {
	t.Parallel()
	const restartTime, end = 10 * time.Second, 40 * time.Second
	for _, validatorCount := range []int{7, 13} {
		for _, kind := range []FaultKind{FaultKill, FaultWipeDisk} {
			t.Run(fmt.Sprint(validatorCount, kind), func(t *testing.T) {
				scenario, subject := NewScenario(1, validatorCount), validatorCount-1
				scenario.Parameters.EraRounds, scenario.MinDuration, scenario.StopsAtHeal = 256, end, true
				if kind == FaultWipeDisk {
					scenario.Parameters.EraRounds = 16
				}
				scenario.Faults = []Fault{{Kind: kind, Nodes: []int{subject}, Start: restartTime - time.Second, Duration: time.Second}}
				for index := 3; index < validatorCount; index++ {
					scenario.Faults = append(scenario.Faults,
						Fault{Kind: FaultPartition, Nodes: []int{index}, Bridges: []int{0, 1, 2}, Start: 3 * time.Second, Duration: end})
				}
				scenario.script = func(r *run) {
					r.requireStateDuring(t, subject, replica.StateVoting, end-time.Second, end)
					r.checkDuring(t, restartTime, end, func() error {
						for index := 3; index < validatorCount; index++ {
							if r.nodes[subject].links[index].connectionID != 0 {
								return fmt.Errorf("validator %d is connected to validator %d", subject, index)
							}
						}
						return nil
					})
				}
				requireFault(t, runChecked(t, scenario), kind)
			})
		}
	}
}
