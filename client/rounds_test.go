package client

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

const testRoundTime = 100 * time.Millisecond

// roundNetwork orders up to share transfers of each node per round. It reports them provisionally one round later, and proves them after three.
type roundNetwork struct {
	*rpctest.Chain
	share int

	mutex sync.Mutex
	nodes []*roundNode
	// No block is proved before proofsResumeAt.
	proofsResumeAt time.Time
	provedHeight   Height
	// orderedCounts has the number of transfers of each round.
	orderedCounts []int
}

// roundNode holds three shares beyond those that it has reported.
type roundNode struct {
	*roundNetwork
	waiting      []pooledTransfer
	transitCount int
}

type pooledTransfer struct {
	request *api.SubmitRequest
	index   int
	deliver func([]api.Result)
}

func (n *roundNode) Submit(_ context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	copied := *request
	copied.Transfers = slices.Clone(request.Transfers)
	for index := range copied.Transfers {
		if len(n.waiting)+n.transitCount >= 3*n.share {
			deliver([]api.Result{{RequestIndex: index, Status: api.StatusRefused, Reason: api.ReasonOverloaded, RetryAfter: 500 * time.Millisecond}})
			continue
		}
		n.waiting = append(n.waiting, pooledTransfer{&copied, index, deliver})
	}
}

func (n *roundNetwork) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	for !n.isProved(height) {
		if err := waitForDuration(ctx, testRoundTime/10); err != nil {
			return nil, err
		}
	}
	return n.Chain.WaitForCommitChain(ctx, height, threshold, acceptsSummit)
}

func (n *roundNetwork) isProved(height Height) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return height <= n.provedHeight
}

func (n *roundNetwork) runRound(ctx context.Context) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var taken []pooledTransfer
	var transfers []transfer.Transfer
	for _, member := range n.nodes {
		member.transitCount = min(len(member.waiting), n.share)
		taken, member.waiting = append(taken, member.waiting[:member.transitCount]...), member.waiting[member.transitCount:]
	}
	for _, pooled := range taken {
		transfers = append(transfers, pooled.request.Transfers[pooled.index])
	}
	n.Order(transfers...)
	n.orderedCounts = append(n.orderedCounts, len(taken))
	go n.reportBlock(ctx, taken, n.GetFinalHeight(1), max(2*testRoundTime, time.Until(n.proofsResumeAt)))
}

func (n *roundNetwork) reportBlock(ctx context.Context, taken []pooledTransfer, height Height, proofDelay time.Duration) {
	time.Sleep(testRoundTime)
	results := make([]api.Result, len(taken))
	for position, pooled := range taken {
		final, _ := n.LookupTransfer(ctx, pooled.request.Transfers[pooled.index].ComputeID(n.Network.ChainID), DefaultThreshold, true)
		final.RequestIndex = pooled.index
		if results[position] = final; pooled.request.DeliverProvisional != nil {
			pooled.request.DeliverProvisional([]api.ProvisionalResult{{
				RequestIndex: pooled.index, Outcome: final.Outcome, Height: final.Height, Index: final.Index, Path: final.Inclusion.Path,
			}})
		}
	}
	time.Sleep(proofDelay)
	n.mutex.Lock()
	n.provedHeight = max(n.provedHeight, height)
	n.mutex.Unlock()
	for position, pooled := range taken {
		pooled.deliver(results[position : position+1])
	}
}

func startRoundNetwork(t *testing.T, nodeCount, share int) (*roundNetwork, *Client) {
	network := &roundNetwork{Chain: rpctest.NewChain(t, "test"), share: share}
	var backends []api.Backend
	for range nodeCount {
		member := &roundNode{roundNetwork: network}
		network.nodes, backends = append(network.nodes, member), append(backends, member)
	}
	client, _ := startClient(t, network.Chain, Config{}, backends...)
	go func() {
		for waitForDuration(t.Context(), testRoundTime) == nil {
			network.runRound(t.Context())
		}
	}()
	return network, client
}

// offerTransfers submits count transfers of 200 senders, one per interval, and waits for their results.
func offerTransfers(t *testing.T, network *roundNetwork, client *Client, count int, interval time.Duration) {
	var open sync.WaitGroup
	for index := range count {
		open.Add(1)
		client.SubmitAsync(signTransfer(network.Chain, index%200, uint64(index), 1), SubmitOptions{}, func(result Result) {
			defer open.Done()
			if result.Status != StatusFinal {
				t.Errorf("result is %+v, expected final", result)
			}
		})
		time.Sleep(interval)
	}
	open.Wait()
	expectReleased(t, client)
}

func TestBlocksStayFullWhileProofsAreLate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const share, firstRound, roundCount = 5, 40, 20
		network, client := startRoundNetwork(t, 8, share)
		time.AfterFunc(firstRound*testRoundTime, func() {
			network.mutex.Lock()
			defer network.mutex.Unlock()
			network.proofsResumeAt = time.Now().Add(6 * testRoundTime)
		})
		offerTransfers(t, network, client, 3200, time.Millisecond)
		network.mutex.Lock()
		defer network.mutex.Unlock()
		counts := network.orderedCounts[firstRound : firstRound+roundCount]
		if capacity := share * len(network.nodes); slices.Min(counts) < capacity*3/4 {
			t.Errorf("the rounds ordered %v transfers, expected about %d each", counts, capacity)
		}
	})
}

func TestProbesAreLimitedPerLatency(t *testing.T) {
	nodes := new(nodeSet)
	for range modelNodeCount {
		nodes.nodes = append(nodes.nodes, new(node))
	}
	selector, start, probeCount := entrySelector{nodes: nodes, preferred: nodes.nodes[:1]}, time.Now(), 0
	const routeCount = 10_000
	for index := range time.Duration(routeCount) {
		if selector.selectFirstEntry(start.Add(index*time.Second/routeCount), time.Second, false) != nodes.nodes[0] {
			probeCount++
		}
	}
	if probeCount < probesPerLatency/2 || probeCount > probesPerLatency {
		t.Errorf("%d routes of one median latency were probes, expected up to %d", probeCount, probesPerLatency)
	}
}

func TestExcessFollowsTheMedianLatency(t *testing.T) {
	var record entryRecord
	record.recordSample(1, entryTimes{150 * time.Millisecond, 50 * time.Millisecond}, 100*time.Millisecond)
	if excess := record.getExcess(time.Second); excess != 500*time.Millisecond {
		t.Errorf("the excess of an unused node is %s at ten times the median latency, expected 500ms", excess)
	}
}

func TestNodeWithALongQueueIsNotAvoidedInAnOverload(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		client, err := New(Config{Network: parseNetwork(t, rpctest.NewChain(t, "test")), Nodes: []string{"http://first.test", "http://second.test"}})
		expectNoError(t, err)
		s, slow, quick, now := client.submitter, client.nodes.nodes[0], client.nodes.nodes[1], time.Now()
		hedged := &submission{threshold: DefaultThreshold, suspect: slow, hedgeCount: 1, sentAt: now.Add(-time.Second)}
		hedged.attempts = []*attempt{
			{submission: hedged, target: slow, startedAt: now.Add(-4 * time.Second)},
			{submission: hedged, target: quick, startedAt: hedged.sentAt, claim: &api.Result{Height: 1}},
		}
		if slow.progressAt = now.Add(-time.Second); isOverloaded {
			s.backlog.blockedAt = now.Add(-3 * time.Second)
		}
		if s.recordLatency(hedged.attempts[1], now); slow.isAvoided(now) == isOverloaded {
			t.Errorf("with isOverloaded %t, the avoidance of the slower node is %t, expected the opposite", isOverloaded, slow.isAvoided(now))
		}
	}
}
