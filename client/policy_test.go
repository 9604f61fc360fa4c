package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

func TestHedgeDelayFollowsLatencyAndIgnoresASlowMinority(t *testing.T) {
	policy, now := hedgePolicy{}, time.Now()
	for _, test := range []struct{ latency, expected time.Duration }{
		{500 * time.Millisecond, 750 * time.Millisecond}, {2 * time.Second, 3 * time.Second}, {time.Millisecond, minHedgeDelay}, {time.Minute, maxHedgeDelay},
	} {
		for index := range latencySampleCount {
			latency := test.latency
			if index%5 == 0 {
				latency = time.Hour
			}
			now = now.Add(time.Second)
			policy.recordLatency(now.Add(-latency), now, 1, index%5 == 0)
		}
		if policy.delay != test.expected {
			t.Errorf("delay for latency %s is %s, expected %s", test.latency, policy.delay, test.expected)
		}
	}
}

func TestAvoidanceGrowsWithRepeatedFaults(t *testing.T) {
	faulty := new(node)
	for _, expected := range []time.Duration{8 * time.Second, 32 * time.Second, 128 * time.Second, maxAvoidance} {
		start := time.Now()
		faulty.recordFault(lateAvoidance)
		faulty.recordFault(lateAvoidance)
		if period := faulty.faultedUntil.Sub(start); period < expected || period >= 2*expected {
			t.Fatalf("avoidance is %s, expected %s", period, expected)
		}
		faulty.faultedUntil = time.Now()
	}
	faulty.faultedUntil = time.Now().Add(-maxFaultCount * faultDecayInterval)
	if faulty.recordFault(lateAvoidance); faulty.faultCount != 1 {
		t.Fatalf("fault count is %d after a long period without faults, expected 1", faulty.faultCount)
	}
}

func TestSelectionSpreadsSendersOverUsableNodes(t *testing.T) {
	var urls []string
	for index := range 300 {
		urls = append(urls, fmt.Sprintf("http://127.0.0.1:%d", index+1))
	}
	set, err := newNodeSet(append(urls, urls[0]+"/"), nil)
	expectNoError(t, err)
	if len(set.nodes) != 300 {
		t.Fatalf("the set has %d nodes, expected no duplicate", len(set.nodes))
	}
	for index, member := range set.nodes {
		if index%8 == 0 {
			member.pauseRequests(time.Hour)
		}
	}
	selected := map[*node]bool{}
	for start := range uint64(300) {
		selected[set.selectNode(start)] = true
	}
	if len(selected) != 300-set.countAvoided() || selected[set.nodes[0]] {
		t.Fatalf("%d nodes were selected while %d are avoided", len(selected), set.countAvoided())
	}
}

func TestInvalidConfigurationIsRejected(t *testing.T) {
	network := parseNetwork(t, rpctest.NewChain(t, "test"))
	for _, config := range []Config{
		{Nodes: []string{"http://127.0.0.1:1"}}, {Network: network}, {Network: network, Nodes: []string{"127.0.0.1:1"}},
		{Network: network, Nodes: []string{"http://"}}, {Network: network, Nodes: []string{"http://127.0.0.1:1"}, FanOut: -1},
	} {
		if _, err := New(config); err == nil {
			t.Errorf("configuration %+v was accepted", config)
		}
	}
}

func TestLateNodeIsPreferredToUnreachableNode(t *testing.T) {
	set, err := newNodeSet([]string{"http://127.0.0.1:1", "http://127.0.0.1:2"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	set.nodes[0].recordFault(unreachableAvoidance)
	set.nodes[1].recordFault(lateAvoidance)
	for start := range uint64(2) {
		if selected := set.selectNode(start); selected != set.nodes[1] {
			t.Errorf("search from %d selected %s, expected the late node %s", start, selected.url, set.nodes[1].url)
		}
	}
}
