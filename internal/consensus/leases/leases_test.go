package leases

import (
	"errors"
	"slices"
	"testing"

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
func runEra(network *chain.Network, start *chain.EraStart, requests []*chain.LeaseRequest) (*chain.EraStart, chain.Round) {
	tally, round := NewTally(network, start).AddRequests(requests), chain.Round(1)
	for !tally.AllowsEraEnd(round) {
		round++
	}
	last := &chain.Block{Round: round, Height: start.Commit.Height + chain.Height(round)}
	next := *start
	next.Era, next.Commit.Height, next.Leases = start.Era+1, last.Height, tally.ComputeNextLeases(last)
	return &next, round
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
	next, _ := runEra(network, start, selected)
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

func TestCreditsLimitEarlyEraEndsOfUpToASixth(t *testing.T) {
	network := newNetwork(300)
	// The first request spends no credit, and two credits return.
	const fastCount, slowCount = fastCreditCount + 1, chain.MaxLeaseCredits - fastCreditCount + 2
	for requesterCount, expected := range map[int][2]int{0: {}, 1: {fastCount, slowCount}, 50: {fastCount, slowCount}} {
		start, counts := network.GetEraStart(nil), [2]int{}
		for start.Commit.Height < 5*creditInterval/2 {
			var round chain.Round
			start, round = runEra(network, start, listRequests(start, requesterCount))
			if index := slices.Index([]chain.Round{MinEraRounds, 64}, round); index >= 0 {
				counts[index]++
			} else if round != network.Parameters.EraRounds {
				t.Fatalf("era %d ended in round %d", start.Era-1, round)
			}
		}
		if counts != expected {
			t.Errorf("%d requesters ended %v eras in rounds 16 and 64, expected %v", requesterCount, counts, expected)
		}
	}
}

func TestOverASixthEndsEveryEraEarlyAndSpendsNoCredit(t *testing.T) {
	network := newNetwork(300)
	start := network.GetEraStart(nil)
	for range 2 * chain.MaxLeaseCredits {
		var round chain.Round
		if start, round = runEra(network, start, listRequests(start, 51)); round != MinEraRounds || start.Leases[0].SpentCredits != 0 {
			t.Fatalf("era ended in round %d with lease %+v, expected round %d and no spent credit", round, start.Leases[0], MinEraRounds)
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
