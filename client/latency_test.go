package client

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

var modelDuration = flag.Duration("model-duration", 5*time.Second, "the virtual duration of each run of TestLatency")

const (
	modelNodeCount = 300
	// modelWarmup precedes the measured transfers, and modelFaultTime is the time of a scenario's fault.
	modelWarmup    = 3 * time.Second
	modelFaultTime = modelWarmup + time.Second
	// maxScansPerCopy allows one for the message of a copy, and one for the departure from a silent node.
	maxScansPerCopy = 2
)

// latencyScenario is an open load on a networkModel. With no fault, its latency is 150 to 210 ms.
type latencyScenario struct {
	name string
	// rate is in transfers per second, and senderCount the size of their Zipf distribution. 0 selects 3,000 and 1 million.
	rate, senderCount int
	// burstRate, if it is set, replaces rate after the warm-up, and loadDuration replaces the flag -model-duration.
	burstRate    int
	loadDuration time.Duration
	// nodeCount defaults to modelNodeCount.
	nodeCount int
	// lifetime is the time until a transfer expires and is signed again. 0 selects an hour.
	lifetime       time.Duration
	configureModel func(*networkModel)
	// From the index firstUnreachable on, if it is set, the nodes were unreachable for a minute before the load.
	// The load then also waits for capacity, as a wallet does.
	firstUnreachable int
	// configureNode is called for each node at the start, and injectFault at modelFaultTime.
	configureNode, injectFault func(index int, node *modelNode)
	// stallTime stops the rounds at modelFaultTime. After faultDuration, if it is set, every node is honest again.
	stallTime, faultDuration time.Duration
	// maxP90 and maxP99 limit the mean of runCount runs, since the client chooses its nodes at random. 0 selects 1.
	runCount int

	// Every transfer must become final. A zero limit does not apply.
	maxP90, maxP99, maxDuration                time.Duration
	minUsedNodeCount                           int
	maxCopiesPerTransfer, maxMessagesPerSecond float64
}

type latencyReport struct {
	// latencies are sorted.
	latencies                            []time.Duration
	copiesPerTransfer, messagesPerSecond float64
	// duration ends with the last result.
	duration time.Duration
	// usedNodeCount is the number of nodes that together received nine tenths of the copies.
	usedNodeCount    int
	expiryProofCount int
	// scansPerTransfer includes the warm-up.
	scansPerTransfer float64
}

func (r *latencyReport) getPercentile(percent float64) time.Duration {
	return r.latencies[int(float64(len(r.latencies)-1)*percent/100)].Round(time.Millisecond)
}

func countUsedNodes(nodes []*modelNode) (count int) {
	nodes = slices.SortedFunc(slices.Values(nodes), func(a, b *modelNode) int { return b.receivedCount - a.receivedCount })
	totalCount := 0
	for _, member := range nodes {
		totalCount += member.receivedCount
	}
	for remainingCount := totalCount * 9 / 10; remainingCount > 0; count++ {
		remainingCount -= nodes[count].receivedCount
	}
	return count
}

func (s *latencyScenario) startModel(ctx context.Context) (model *networkModel, nodes []*modelNode, urls []string) {
	model = &networkModel{
		roundTime: 50 * time.Millisecond, blockCapacity: 8192, poolCapacity: 8192, nodes: map[string]*modelNode{},
		heights: map[uint64]Height{},
	}
	if s.configureModel != nil {
		s.configureModel(model)
	}
	for index := range cmp.Or(s.nodeCount, modelNodeCount) {
		host, created := fmt.Sprint("127.0.0.1:", 1+index), &modelNode{delay: time.Duration(1+index%3) * time.Millisecond}
		if s.configureNode != nil {
			s.configureNode(index, created)
		}
		model.nodes[host], nodes, urls = created, append(nodes, created), append(urls, "http://"+host)
	}
	time.AfterFunc(modelFaultTime, func() {
		model.mutex.Lock()
		defer model.mutex.Unlock()
		model.stalledUntil = time.Now().Add(s.stallTime)
		for index := 0; index < len(nodes) && s.injectFault != nil; index++ {
			s.injectFault(index, nodes[index])
		}
	})
	if s.faultDuration > 0 {
		time.AfterFunc(modelFaultTime+s.faultDuration, func() {
			model.mutex.Lock()
			defer model.mutex.Unlock()
			for _, member := range nodes {
				member.behavior = behaviorHonest
			}
		})
	}
	go model.runRounds(ctx)
	return model, nodes, urls
}

func (s *latencyScenario) runLoad(t *testing.T) (report latencyReport) {
	ctx, cancel := context.WithCancel(t.Context())
	model, nodes, urls := s.startModel(ctx)
	client, err := New(Config{Network: parseNetwork(t, rpctest.NewChain(t, "test")), Nodes: urls, SkipProofs: true})
	expectNoError(t, err)
	for _, member := range client.nodes.nodes {
		service := bulrushv1connect.NewBulrushServiceClient(model, member.url,
			connect.WithAcceptCompression("gzip", nil, nil))
		member.getService = func() bulrushv1connect.BulrushServiceClient { return service }
		if s.firstUnreachable > 0 && member.index >= s.firstUnreachable {
			member.faultCount, member.faultedUntil = 3, time.Now()
			member.recordFault(unreachableAvoidance)
		}
	}
	var mutex sync.Mutex
	var open sync.WaitGroup
	random, start, copyCount := rand.New(rand.NewPCG(1, 1)), time.Now(), 0
	loadEnd := modelWarmup + cmp.Or(s.loadDuration, *modelDuration)
	for index := 0; time.Since(start) < loadEnd; index++ {
		rate := time.Duration(cmp.Or(s.rate, 3000))
		offset := time.Duration(index) * time.Second / rate
		if s.burstRate != 0 && offset > modelWarmup {
			offset = modelWarmup + (offset-modelWarmup)*rate/time.Duration(s.burstRate)
		}
		offset = offset.Truncate(time.Millisecond)
		time.Sleep(time.Until(start.Add(offset)))
		sender := int(math.Pow(float64(1+cmp.Or(s.senderCount, 1_000_000)), random.Float64()))
		signed := Transfer{Sender: Address{byte(sender), byte(sender >> 8), byte(sender >> 16)}, Amount: 1, PaymentID: uint64(index)}
		if s.firstUnreachable > 0 && index%64 == 0 {
			expectNoError(t, client.WaitForCapacity(ctx, 64))
		}
		open.Add(1)
		var handleResult func(Result)
		submitTransfer := func() {
			signed.ExpiresAt = uint64(time.Now().Add(cmp.Or(s.lifetime, time.Hour)).Unix())
			client.SubmitAsync(signed, SubmitOptions{Timeout: 5 * time.Minute}, handleResult)
		}
		handleResult = func(result Result) {
			mutex.Lock()
			defer mutex.Unlock()
			if result.Status == StatusExpired || result.SendCount == 0 {
				report.expiryProofCount += min(1, result.SendCount)
				go submitTransfer()
				return
			}
			defer open.Done()
			if result.Status != StatusFinal && !t.Failed() {
				t.Errorf("result is %+v, expected final", result)
			}
			if offset >= modelWarmup {
				report.latencies, copyCount = append(report.latencies, time.Since(start)-offset), copyCount+result.SendCount
			}
		}
		submitTransfer()
	}
	open.Wait()
	report.duration = time.Since(start)
	expectReleased(t, client)
	client.Close()
	report.scansPerTransfer = float64(client.submitter.scannedCount) / float64(client.submitter.lastSequence)
	cancel()
	time.Sleep(time.Minute) // Every goroutine of the bubble must end.
	model.mutex.Lock()
	defer model.mutex.Unlock()
	report.messagesPerSecond = float64(model.messageCount) / loadEnd.Seconds()
	slices.Sort(report.latencies)
	report.copiesPerTransfer, report.usedNodeCount = float64(copyCount)/float64(len(report.latencies)),
		countUsedNodes(nodes)
	return report
}

// setBehavior returns a function that gives behavior to the first nodeCount nodes.
func setBehavior(nodeCount int, behavior modelBehavior) func(int, *modelNode) {
	return func(index int, node *modelNode) {
		if index < nodeCount {
			node.behavior = behavior
		}
	}
}

// configureHostileMix makes 20 nodes silent, 10 censoring and 10 slow.
func configureHostileMix(index int, node *modelNode) {
	setBehavior(30, behaviorCensoring)(index, node)
	setBehavior(20, behaviorSilent)(index, node)
	if index >= 30 && index < 40 {
		node.delay = 150 * time.Millisecond
	}
}

// configureSites spreads the nodes over 8 sites, with round trips of 2 to 310 ms to the client.
func configureSites(index int, node *modelNode) {
	node.delay = time.Duration(1+22*(8*index/modelNodeCount)) * time.Millisecond
}

func listLatencyScenarios() []latencyScenario {
	const millisecond = time.Millisecond
	slowDownBusiest := func(index int, node *modelNode) {
		if index < 36 || node.receivedCount > 250 {
			node.delay = 60 * millisecond
		}
	}
	silenceUsedNodes := func(index int, node *modelNode) {
		if index < 20 || node.receivedCount > 0 {
			node.behavior = behaviorSilent
		}
	}
	lengthenRounds := func(model *networkModel) { model.roundTime = 190 * millisecond }
	limitCapacity := func(model *networkModel) {
		model.transferTime, model.blockCapacity, model.poolCapacity = 250*time.Microsecond, 600, 32
	}
	return []latencyScenario{
		{name: "honest", maxP99: 220 * millisecond, maxCopiesPerTransfer: 1, maxMessagesPerSecond: 2500,
			minUsedNodeCount: 12},
		{name: "hostile mix", configureNode: configureHostileMix, maxP99: 250 * millisecond, maxCopiesPerTransfer: 1.02},
		{name: "busiest nodes slow down", injectFault: slowDownBusiest, maxP90: 220 * millisecond},
		{name: "8 sites", configureNode: configureSites, configureModel: lengthenRounds, maxP90: 865 * millisecond,
			minUsedNodeCount: 12, runCount: 4},
		{name: "90 nodes go silent", injectFault: setBehavior(90, behaviorSilent), maxP99: 750 * millisecond},
		{name: "90 nodes are killed", injectFault: setBehavior(90, behaviorKilled), maxP99: 750 * millisecond},
		{name: "90 nodes lose the quorum", injectFault: setBehavior(90, behaviorNoQuorum), maxP99: 750 * millisecond},
		{name: "240 nodes go silent", injectFault: setBehavior(240, behaviorSilent), maxP99: time.Second},
		{name: "the near sites go silent", configureNode: configureSites, injectFault: setBehavior(100, behaviorSilent),
			maxP99: 1200 * millisecond, runCount: 4},
		{name: "one sender loses its nodes", rate: 500, senderCount: 1, injectFault: silenceUsedNodes},
		{name: "one sender on 8 sites", rate: 500, senderCount: 1, configureNode: configureSites, minUsedNodeCount: 2},
		// The few nodes that responded during the start of the network become slow.
		{name: "most nodes start late", firstUnreachable: 3, maxP90: 250 * millisecond, injectFault: func(index int, node *modelNode) {
			if index < 3 {
				node.delay = 400 * millisecond
			}
		}},
		{name: "only silent nodes start early", firstUnreachable: 5, rate: 1000, loadDuration: 15 * time.Second, configureNode: configureHostileMix,
			maxP99: 1500 * millisecond, configureModel: func(model *networkModel) {
				model.roundTime, model.blockCapacity, model.followsShares = 120*millisecond, 1800, true
			}},
		{name: "stall of 1 s", stallTime: time.Second, maxP99: 1250 * millisecond, maxCopiesPerTransfer: 1.05},
		{name: "no quorum for 3 s", injectFault: setBehavior(300, behaviorNoQuorum), faultDuration: 3 * time.Second,
			maxP99: 6 * time.Second},
		{name: "all nodes down for 3 s", injectFault: setBehavior(300, behaviorKilled), faultDuration: 3 * time.Second,
			maxP99: 6 * time.Second},
		// Pools shrink for a few long rounds, as they do after leader timeouts.
		{name: "brief refusals", rate: 15000, maxP99: 5500 * millisecond, configureModel: func(model *networkModel) {
			model.roundTime = 380 * time.Millisecond
			for delay, capacity := range map[time.Duration]int{0: 32, 2 * time.Second: model.poolCapacity} {
				time.AfterFunc(modelFaultTime+delay, func() {
					model.mutex.Lock()
					defer model.mutex.Unlock()
					model.poolCapacity = capacity
				})
			}
		}},
		// The blocks carry 3,000 transfers/s, so one FIFO queue has a p99 of 3.4 s.
		{name: "overload", rate: 4000, configureModel: limitCapacity, maxP99: 4 * time.Second, maxCopiesPerTransfer: 1.2},
		// 72,000 transfers take 24 s of full blocks.
		{name: "the backlog outlasts the expiry", rate: 9000, lifetime: 8 * time.Second, configureModel: limitCapacity, maxDuration: 28 * time.Second},
		// Full blocks carry 14,100 transfers/s, and a node that was idle has space for a few dozen.
		{name: "the burst", burstRate: 15000, loadDuration: 12 * time.Second, maxP99: 4500 * millisecond, maxCopiesPerTransfer: 1.45, configureModel: func(model *networkModel) {
			model.roundTime, model.transferTime, model.blockCapacity, model.followsShares = 60*millisecond, 58*time.Microsecond, 4700, true
		}},
		{name: "overload with the hostile mix", rate: 4000, configureModel: limitCapacity, configureNode: configureHostileMix,
			maxP90: 4500 * millisecond, maxP99: 10 * time.Second},
	}
}

// TestLatency runs in virtual time, so its limits do not depend on the machine.
func TestLatency(t *testing.T) {
	testutil.RequireLongTests(t)
	for _, scenario := range listLatencyScenarios() {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			runCount := cmp.Or(scenario.runCount, 1)
			var p90, p99 time.Duration
			for range runCount {
				report := checkRun(t, &scenario)
				p90, p99 = p90+report.getPercentile(90)/time.Duration(runCount), p99+report.getPercentile(99)/time.Duration(runCount)
			}
			if p90 > cmp.Or(scenario.maxP90, p90) || p99 > cmp.Or(scenario.maxP99, p99) {
				t.Errorf("the mean p90 and p99 of %d runs are %s and %s, expected at most %s and %s", runCount, p90, p99, scenario.maxP90, scenario.maxP99)
			}
		})
	}
}

// checkRun applies the limits other than maxP90 and maxP99 to one run.
func checkRun(t *testing.T, scenario *latencyScenario) latencyReport {
	var report latencyReport
	synctest.Test(t, func(t *testing.T) { report = scenario.runLoad(t) })
	p90, p99 := report.getPercentile(90), report.getPercentile(99)
	t.Logf("%s: %d proofs of expiry, p50 %s, p90 %s, p99 %s, max %s, duration %s, %.3f copies per transfer, %d nodes, %.0f messages/s, %.1f scans", scenario.name, report.expiryProofCount,
		report.getPercentile(50), p90, p99, report.getPercentile(100), report.duration, report.copiesPerTransfer, report.usedNodeCount,
		report.messagesPerSecond, report.scansPerTransfer)
	if report.expiryProofCount > len(report.latencies)/20 {
		t.Errorf("%d of %d transfers needed a proof of expiry, expected at most 5%%", report.expiryProofCount, len(report.latencies))
	}
	if report.scansPerTransfer > maxScansPerCopy*report.copiesPerTransfer {
		t.Errorf("searches examined %.1f attempts per transfer, expected at most %d per copy", report.scansPerTransfer, maxScansPerCopy)
	}
	if report.usedNodeCount < scenario.minUsedNodeCount || report.duration > cmp.Or(scenario.maxDuration, report.duration) ||
		report.copiesPerTransfer > cmp.Or(scenario.maxCopiesPerTransfer, math.Inf(1)) ||
		report.messagesPerSecond > cmp.Or(scenario.maxMessagesPerSecond, math.Inf(1)) {
		t.Errorf("the run exceeds a limit of %+v", scenario)
	}
	return report
}
