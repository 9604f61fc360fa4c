package consensus

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/requester"
)

func TestUnitRequestsAreRepeatedPromptlyAfterADelayHasEnded(t *testing.T) {
	const healTime, resumeTime, minAttemptCount = 1500 * time.Millisecond, 10 * time.Second, 9
	validators := &chain.ValidatorSet{Weights: []chain.Weight{5, 5, 1, 1}}
	isConnected := func(validator chain.ValidatorIndex) bool { return validator != 0 }
	units := NewPeers(validators, isConnected, rand.New(rand.NewPCG(1, 0))).units
	units.AddRequestTo(singleKey{}, 1, 0)
	units.TakeDueRequests(0, nil)
	units.RecordResponse(healTime, singleKey{}, 1, requester.OutcomeComplete)
	if timeout := units.GetTimeout(); timeout != maxRequestTimeout {
		t.Fatalf("timeout is %s after the delayed response, expected %s", timeout, maxRequestTimeout)
	}

	units.AddRequest(singleKey{}, healTime)
	attemptCount := 0
	for now := healTime; now < healTime+resumeTime; {
		due, deadline := units.TakeDueRequests(now, nil)
		attemptCount, now = attemptCount+len(due), deadline
	}
	if attemptCount < minAttemptCount {
		t.Errorf("silent peers got %d attempts in %s, expected at least %d", attemptCount, resumeTime, minAttemptCount)
	}
}
