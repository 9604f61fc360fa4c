package leases

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

func newNetwork(validatorCount int) *chain.Network {
	network, _ := testkit.NewNetwork(slices.Repeat([]chain.Weight{1}, validatorCount), chain.GetDefaultParameters())
	return network
}

// listRequests returns a matching request of each of the first count validators.
func listRequests(start *chain.EraStart, count int) (requests []*chain.LeaseRequest) {
	for index := range count {
		requests = append(requests, &chain.LeaseRequest{
			Validator: chain.ValidatorIndex(index), ReplacedEra: start.Leases[index].FirstEra,
			Home: chain.HomeID{1}, Token: chain.LeaseToken{byte(start.Era)}, MaxRules: start.Rules,
		})
	}
	return requests
}

// runEra orders requests in the first block, and returns the start of the next era and the number of rounds.
// The time of each block is roundDuration after its parent's.
func runEra(network *chain.Network, start *chain.EraStart, requests []*chain.LeaseRequest, roundDuration time.Duration) (*chain.EraStart, chain.Round) {
	tally, last := NewTally(network, start).AddRequests(requests), &chain.Block{Time: start.Commit.Time}
	for !tally.AllowsEraEnd(last) {
		last.Round, last.Time = last.Round+1, last.Time.Add(roundDuration)
	}
	next := *start
	next.Era, next.Commit.Time, next.Leases = start.Era+1, last.Time, tally.ComputeNextLeases()
	return &next, last.Round
}

func TestOnlyTheFirstMatchingRequestOfAnEraIsGranted(t *testing.T) {
	network := newNetwork(4)
	start := network.GetEraStart(nil)
	start.Standings[3].Banned = true
	requests := listRequests(start, 4)
	rival, homeless := *requests[0], *requests[2]
	rival.Token, homeless.Home = chain.LeaseToken{0xff}, chain.HomeID{}

	tally := NewTally(network, start)
	selected := tally.SelectRequests([]*chain.LeaseRequest{requests[1], requests[0], &rival, &homeless, requests[3]})
	if !slices.Equal(selected, requests[:2]) {
		t.Fatalf("selected %+v, expected the first requests of validators 0 and 1", selected)
	}
	next, _ := runEra(network, start, selected, time.Second)
	if lease := next.Leases[0]; lease.FirstEra != 1 || lease.Token != requests[0].Token || !next.Leases[2].IsWildcard() {
		t.Errorf("leases are %+v, expected grants for validators 0 and 1 only", next.Leases)
	}
	for expected, err := range map[error]error{
		errRepeated: tally.AddRequests(selected).CheckRequests([]*chain.LeaseRequest{&rival}),
		errOutdated: NewTally(network, next).CheckRequests([]*chain.LeaseRequest{&rival}),
		errNoHome:   tally.CheckRequests([]*chain.LeaseRequest{&homeless}),
		errBanned:   tally.CheckRequests(requests[3:]),
	} {
		if !errors.Is(err, expected) {
			t.Errorf("error is %v, expected %v", err, expected)
		}
	}
	if !tally.IsEmpty() {
		t.Error("AddRequests changed the tally of the parent")
	}
}

func TestSelectionKeepsToTheBlockLimitAndTheRulesVersion(t *testing.T) {
	network := newNetwork(300)
	start := network.GetEraStart(nil)
	if count := len(NewTally(network, start).SelectRequests(listRequests(start, 300))); count != chain.MaxBlockLeaseRequests {
		t.Errorf("selected %d requests, expected %d", count, chain.MaxBlockLeaseRequests)
	}
	start.Rules = chain.RulesVersion1
	if selected := NewTally(network, start).SelectRequests(listRequests(start, 1)); selected != nil {
		t.Errorf("selected %d requests under rules version 1", len(selected))
	}
}

func TestRequestsEndEveryEraAtItsMinimumLength(t *testing.T) {
	network := newNetwork(300)
	eraRounds := network.Parameters.EraRounds
	for _, testCase := range []struct {
		requesterCount int
		roundDuration  time.Duration
		expectedRound  chain.Round
	}{
		{0, time.Second, eraRounds},
		{1, 25 * time.Millisecond, 80},
		{1, 80 * time.Millisecond, 25},
		{1, time.Second, MinEraRounds},
		{1, 0, eraRounds},
		{100, 25 * time.Millisecond, 80},
	} {
		start := network.GetEraStart(nil)
		for range 50 {
			var round chain.Round
			if start, round = runEra(network, start, listRequests(start, testCase.requesterCount), testCase.roundDuration); round != testCase.expectedRound {
				t.Fatalf("%+v: era %d ended in round %d", testCase, start.Era-1, round)
			}
		}
	}
}

func TestReadinessNeedsFiveSixthsOfTheUnbannedWeightAndAQuorum(t *testing.T) {
	network := newNetwork(300)
	for bannedCount, requiredCount := range map[int]int{0: 250, 40: 217, 90: 201} {
		start := network.GetEraStart(nil)
		for index := range bannedCount {
			start.Standings[299-index].Banned, start.Leases[299-index].MaxRules = true, start.Rules+1
		}
		readyCount := 0
		for ; !MeasureReadiness(network.Validators, start.Rules, start.Standings, start.Leases).IsReached(); readyCount++ {
			start.Leases[readyCount].MaxRules = start.Rules + 1
		}
		if readyCount != requiredCount {
			t.Errorf("with %d bans, %d validators activate the next version, expected %d", bannedCount, readyCount, requiredCount)
		}
	}
}
