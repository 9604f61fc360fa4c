package node

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/dag/dagtest"
)

// Validators 0 to 2 cite all validators once a second, and stall for a minute before round 2.
// Validator 3 cites only itself at first.
func TestCitationLagIgnoresALaggingMinorityAndOutlastsStalls(t *testing.T) {
	builder, now := dagtest.NewBuilder(t, 1, 1, 1, 10), time.Now()
	timer := citationTimer{validators: builder.Graph.Validators}
	measureLag := func(round chain.Round) {
		if now = now.Add(time.Second); round == 2 {
			timer.isPaused, now = true, now.Add(time.Minute)
		}
		timer.measureLag(now, builder.Graph)
	}
	var cited []*dag.Unit
	for round := range chain.Round(5) {
		added := builder.AddRound(round, 3)
		for creator := range 3 {
			added = append(added, builder.Add(dagtest.Draft{Creator: creator, Round: round, Phase: chain.PhaseConfirmation, Cited: cited}))
		}
		cited = added
		measureLag(round)
	}
	if timer.lag != 3*time.Second {
		t.Errorf("lag is %s without a citation by validator 3, expected 3s", timer.lag)
	}
	if age := timer.estimateAge(now.Add(time.Second)); age != 4*time.Second {
		t.Errorf("the latest block has age %s after another second, expected 4s", age)
	}
	for round := chain.Round(5); round < 10; round++ {
		builder.AddRound(round, 0, 1, 2, 3)
		measureLag(round)
	}
	if timer.lag > 2*time.Second {
		t.Errorf("lag is %s with citations by all validators, expected at most 2s", timer.lag)
	}
}
