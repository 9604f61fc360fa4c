//go:build linux

package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// runQueryDuringExecution has no fault. Each client polls the node that has accepted its transfer.
func runQueryDuringExecution(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(4)})
	c.load.startSteadyLoad(c.nodes[0], cmp.Or(c.options.parameter, 3000))
	var transferCount, failureCount, kindCount atomic.Int64
	var kinds sync.Map
	for _, node := range c.nodes[3:] {
		c.load.startClient(time.Millisecond, func(random *rand.Rand) {
			transfer, isResending := c.load.signSingleUse(), random.IntN(2) == 0
			result := node.submitTransfer(transfer, 0, 1)
			if result.Reason != "timeout" {
				return
			}
			transferCount.Add(1)
			if c.options.isControl {
				// The block is stored and indexed by then.
				time.Sleep(1500 * time.Millisecond)
			}
			for attempt := 0; attempt < 2000 && result.Status != "final"; attempt++ {
				var kind, description string
				if isResending {
					result = node.submitTransfer(transfer, 0, 1)
					kind, description = "resend-"+result.Reason, result.Status
				} else if response := node.callMethod("LookupTransfer", Request{ID: c.load.computeID(transfer)}).Response; response.Result != nil {
					result = *response.Result
				} else {
					result.Reason, kind, description = response.Code, "lookup-"+response.Code, response.Message
				}
				if result.Status != "final" && result.Reason != "timeout" && result.Reason != "pending" {
					failureCount.Add(1)
					if _, isRepeated := kinds.LoadOrStore(kind, true); !isRepeated {
						kindCount.Add(1)
					}
					node.recordFailure("%s-during-execution: %s, in the state %s", kind, description, node.getStatus().State)
				}
				time.Sleep(500 * time.Microsecond)
			}
		})
	}
	waitUntil(40*time.Second, func() bool { return kindCount.Load() >= 2 && failureCount.Load() >= 6 })
	c.logMessage("%d wrong responses for %d transfers", failureCount.Load(), transferCount.Load())
}

// runLongOutageReader lowers consensus.min_round only to save time. With -parameter 1 it keeps the default.
func runLongOutageReader(c *Cluster) {
	runHighThresholdReader(c, 4, 1, map[bool]uint64{true: 6000, false: 8400}[c.options.isControl], map[bool]string{true: "25ms", false: "2ms"}[c.options.parameter == 1])
}

// runPageBeforeGap reads the stored blocks of a validator that has returned by a snapshot.
func runPageBeforeGap(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(4), EraRounds: 32, SnapshotInterval: 32})
	node := c.nodes[3]
	_, result := node.finalizeTransfer(0)
	c.load.startSteadyLoad(c.nodes[0], 50)
	time.Sleep(3 * time.Second)
	c.stopForBlocks(node, map[bool]uint64{true: 40, false: 250}[c.options.isControl])
	bounded := node.callMethod("ReadBlocks", Request{Range: &BlockRange{FromHeight: 1, ToHeight: result.Height}}).Response
	if uint64(len(bounded.Blocks)) != result.Height {
		requireSuccess(fmt.Errorf("heights 1 to %d are not stored: %s", result.Height, bounded.Message))
	}
	output, exitCode := c.runBulrush(20*time.Second, "blocks", "--json", "--node", "http://"+node.apiAddress)
	if response := node.callMethod("ReadBlocks", Request{Range: &BlockRange{FromHeight: 1}}).Response; len(response.Blocks) == 0 {
		node.recordFailure("stored-blocks-reported-as-pruned: ReadBlocks from height 1 gives %s %q; earliest_height is %d; %s; bulrush blocks prints %d blocks and exits with %d",
			response.Code, response.Message, node.getStatus().EarliestHeight, node.callMethod("LookupTransfer", Request{ID: strings.Repeat("00", 32)}).Response.Message[85:], strings.Count(output, `"height"`), exitCode)
	}
}

// runArchiveAlone stops the validators one after the other, and then restarts the archive, whose threshold is 50%.
func runArchiveAlone(c *Cluster) {
	nodes := buildEqualNodes(4)
	nodes[4].Threshold = 50
	c.startNetwork(Topology{Nodes: nodes})
	archive := c.nodes[4]
	transfer, result := archive.finalizeTransfer(50)
	for archive.getStatus().FinalizedHeight < result.Height+150 {
		archive.finalizeTransfer(50)
	}
	if !c.options.isControl {
		stopNodes(syscall.SIGTERM, c.nodes[3])
	}
	time.Sleep(3 * time.Second)
	archive.readChain(true)
	stopNodes(syscall.SIGTERM, archive)
	stopNodes(syscall.SIGTERM, c.validators...)
	startNodes(archive)
	time.Sleep(8 * time.Second)
	nodeURL := "http://" + archive.apiAddress
	if _, exitCode := c.runBulrush(10*time.Second, "proof", result.ID, "--threshold", "50", "--json", "--out", c.getPath("proof.json"), "--node", nodeURL); exitCode != 0 {
		requireSuccess(fmt.Errorf("no stored certificate of 50%% covers height %d", result.Height))
	}
	for _, arguments := range [][]string{{"lookup", result.ID, "--threshold", "50"}, {"history", transfer.Sender, "--to", fmt.Sprint(result.Height)}, {"blocks", "--to", "2", "--threshold", "50"}} {
		if _, exitCode := c.runBulrush(10*time.Second, append(arguments, "--timeout", "3s", "--node", nodeURL)...); exitCode != 0 {
			archive.recordFailure("%s-unavailable: exit code %d for height %d, which a stored certificate of at least 50%% covers", arguments[0], exitCode, result.Height)
		}
	}
	c.logMessage("first result %+v; resend at 33%% %+v; resend at 50%% %+v", result, archive.submitTransfer(transfer, 33, 1000), archive.submitTransfer(transfer, 50, 1000))
}

// runArchivePowerLoss cuts the power of the archive, and restarts it without access to a validator.
func runArchivePowerLoss(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(4), HasLoopDevices: true})
	archive := c.nodes[4]
	var results []Result
	for len(results) == 0 || results[len(results)-1].Height < 55 {
		_, result := archive.finalizeTransfer(0)
		if !archive.callMethod("GetProof", Request{ID: result.ID, TimeoutMs: 3000}).isSuccess() {
			requireSuccess(fmt.Errorf("height %d has no certificate before the fault", result.Height))
		}
		results = append(results, result)
	}
	c.isolateNodes(archive)
	time.Sleep(time.Second)
	if c.options.isControl {
		killNodes(archive)
	} else {
		cutPower(archive)
	}
	startNodes(archive)
	time.Sleep(10 * time.Second)
	var heights []uint64
	var message string
	for _, result := range results {
		if call := archive.callMethod("LookupTransfer", Request{ID: result.ID}); !call.isSuccess() || !archive.callMethod("GetProof", Request{ID: result.ID, TimeoutMs: 200}).isSuccess() {
			heights, message = append(heights, result.Height), call.Response.Message
		}
	}
	if len(heights) > 0 {
		archive.recordFailure("certified-transfers-unavailable: %d of %d transfers, at the heights %v, give %q; final_height is %d", len(heights), len(results), heights, message,
			archive.callMethod("ReadBlocks", Request{Range: &BlockRange{ToHeight: 1}}).Response.FinalHeight)
	}
	c.requireRepair()
}

// runRetractionInCatchUp cuts a validator off as soon as it reports a transfer final. No process restarts.
func runRetractionInCatchUp(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(4), HasProxies: true, Latency: 20 * time.Millisecond})
	node := c.nodes[3]
	c.load.startSteadyLoad(c.nodes[0], 500)
	for range 4 {
		time.Sleep(time.Second)
		_, result := node.finalizeTransfer(0)
		if c.options.isControl {
			// A certificate covers the block by then.
			time.Sleep(time.Second)
		}
		c.isolateNodes(node)
		time.Sleep(8 * time.Second)
		lookup, firstBlock := Request{ID: result.ID}, Request{Range: &BlockRange{ToHeight: 1, HeadersOnly: true}}
		before := node.callMethod("ReadBlocks", firstBlock).Response
		c.network.healLinks()
		var call *Call
		if waitUntil(8*time.Second, func() bool {
			call = node.callMethod("LookupTransfer", lookup)
			return call.Response.Code == "unavailable"
		}) {
			// The link fails again, so the node stays in this state.
			c.isolateNodes(node)
			time.Sleep(10 * time.Second)
			call = node.callMethod("LookupTransfer", lookup)
			after := node.callMethod("ReadBlocks", firstBlock).Response
			c.logStatuses()
			node.recordFailure("P3-retraction: height %d was final and then unavailable; 10s later the look-up gives %q %+v; final_height was %d and is %d; threshold of block 1 was %d and is %d",
				result.Height, call.Response.Message, call.Response.Result, before.FinalHeight, after.FinalHeight, before.Blocks[0].Threshold, after.Blocks[0].Threshold)
			return
		}
	}
}

// runEmptyHistory replaces the home of an archive, whose threshold is 50%, while one validator of four is stopped.
func runEmptyHistory(c *Cluster) {
	nodes := buildEqualNodes(4)
	nodes[4].Threshold = 50
	c.startNetwork(Topology{Nodes: nodes})
	archive := c.nodes[4]
	transfer, result := archive.finalizeTransfer(50)
	c.load.startSteadyLoad(c.nodes[0], 100)
	waitUntil(time.Minute, func() bool { return archive.getStatus().Era >= 1 })
	if !c.options.isControl {
		stopNodes(syscall.SIGTERM, c.nodes[3])
	}
	time.Sleep(2 * time.Second)
	archive.wipeHome()
	startNodes(archive)
	c.waitUntilReady(30*time.Second, archive)
	time.Sleep(15 * time.Second)
	nodeURL := "http://" + archive.apiAddress
	_, proofExitCode := c.runBulrush(10*time.Second, "proof", result.ID, "--threshold", "50", "--timeout", "3s", "--json", "--out", c.getPath("proof.json"), "--node", nodeURL)
	if output, exitCode := c.runBulrush(15*time.Second, "history", transfer.Sender, "--json", "--node", nodeURL); exitCode == 0 && !strings.Contains(output, result.ID) {
		archive.recordFailure("empty-history: history is empty with exit code 0; /readyz is %d; finalized_height is %d; look-up at 50%% gives %+v; bulrush proof --threshold 50 exits with %d",
			archive.callMethod("/readyz", Request{}).HTTPStatus, archive.getStatus().FinalizedHeight, archive.callMethod("LookupTransfer", Request{ID: result.ID, Threshold: 50}).Response.Result, proofExitCode)
	}
}

func runDamagedSegment(c *Cluster) {
	nodes := buildEqualNodes(4)
	nodes[3].DiskCapMiB = 32
	c.startNetwork(Topology{Nodes: nodes, EraRounds: 64, SnapshotInterval: 64})
	node := c.nodes[3]
	c.load.startSteadyLoad(c.nodes[0], 4000)
	var paths []string
	waitUntil(time.Minute, func() bool {
		paths, _ = filepath.Glob(filepath.Join(node.home, "data/blocks/*.blocks"))
		return len(paths) >= 5
	})
	stopNodes(syscall.SIGTERM, node)
	if content, err := os.ReadFile(paths[0]); !c.options.isControl {
		requireSuccess(err)
		content[len(content)*2/3] ^= 1
		requireSuccess(os.WriteFile(paths[0], content, 0o600))
		node.recordAction("data_loss", "flipped one bit in "+filepath.Base(paths[0]))
	}
	startNodes(node)
	c.waitUntilReady(30*time.Second, node)
	time.Sleep(10 * time.Second)
	wasLogged := strings.Contains(node.readLog(), filepath.Base(paths[0]))
	lastHeight, _ := strconv.ParseUint(filepath.Base(paths[0])[17:33], 16, 64)
	var stored, unproved []uint64
	for height := uint64(1); height <= lastHeight; height++ {
		if node.callMethod("ReadBlocks", Request{Range: &BlockRange{FromHeight: height, ToHeight: height, HeadersOnly: true}}).isSuccess() {
			stored = append(stored, height)
		}
	}
	for _, height := range stored {
		if !node.callMethod("GetCommitChain", Request{Height: height, TimeoutMs: 200}).isSuccess() {
			unproved = append(unproved, height)
		}
	}
	time.Sleep(200 * time.Millisecond)
	if !wasLogged && strings.Contains(node.readLog(), filepath.Base(paths[0])) {
		node.recordFailure("damage-found-only-by-read: the log named the file only after ReadBlocks")
	}
	if len(unproved) > 0 {
		node.recordFailure("stored-blocks-without-proof: %d of %d blocks are stored, and these have no proof: %v", len(stored), lastHeight, unproved)
	}
}

// runLostBlocks deletes every copy of the blocks. The chain must stall and name the cause, unless one validator keeps them.
func runLostBlocks(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(4)[:4], EraRounds: 16})
	_, result := c.nodes[0].finalizeTransfer(0)
	waitUntil(30*time.Second, func() bool { return c.nodes[0].getStatus().Era >= 2 })
	c.nodes[0].readChain(true)
	killNodes(c.nodes...)
	for _, node := range c.nodes[map[bool]int{true: 1}[c.options.isControl]:] {
		node.removeData("blocks")
	}
	startNodes(c.nodes...)
	if c.options.isControl {
		c.requireRepair()
	} else if !waitUntil(25*time.Second, func() bool {
		return strings.Contains(c.nodes[0].getStatus().Reason, "no connected validator has block 1 ")
	}) {
		c.nodes[0].recordFailure("stall-without-cause: the status does not name the lost block")
	}
	if response := c.nodes[0].callMethod("LookupTransfer", Request{ID: result.ID}).Response; response.Code == "not_found" {
		c.nodes[0].recordFailure("final-transfer-denied: %s", response.Message)
	}
	c.logStatuses()
}

func runRestartWithoutQuorum(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(4)})
	for _, node := range c.validators {
		transfer, result := node.finalizeTransfer(0)
		if c.options.isControl {
			time.Sleep(2 * time.Second)
		}
		killNodes(c.validators...)
		startNodes(node)
		time.Sleep(4 * time.Second)
		c.logMessage("state %s, resend over JSON: %+v", node.getStatus().State, node.submitTransfer(transfer, 0, 1000))
		if _, exitCode := c.runBulrush(15*time.Second, "lookup", result.ID, "--timeout", "3s", "--json", "--node", "http://"+node.apiAddress); exitCode != 0 {
			node.recordFailure("final-becomes-unknown: bulrush lookup exits with %d", exitCode)
		}
		startNodes(c.nodes...)
		c.waitUntilReady(30*time.Second, c.nodes...)
	}
}

// runHighThresholdReader follows the order at 50% while downCount validators are stopped for outageBlocks blocks.
func runHighThresholdReader(c *Cluster, validatorCount, downCount int, outageBlocks uint64, minRound string) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(validatorCount), MinRound: minRound})
	c.load.startSteadyLoad(c.nodes[0], 500)
	sources := []*Node{c.nodes[1], c.nodes[validatorCount]}
	readerHeights := make([]atomic.Uint64, len(sources))
	for index, source := range sources {
		command := exec.Command(c.options.binary, "blocks", "--follow", "--threshold", "50", "--json", "--node", "http://"+source.apiAddress)
		command.SysProcAttr, command.Stderr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, os.Stdout
		output, err := command.StdoutPipe()
		requireSuccess(cmp.Or(err, command.Start()))
		defer func() { _ = command.Process.Kill() }()
		go func() {
			var block struct{ Height uint64 }
			for decoder := json.NewDecoder(bufio.NewReader(output)); decoder.Decode(&block) == nil; {
				readerHeights[index].Store(block.Height)
			}
		}()
	}
	time.Sleep(3 * time.Second)
	stopped := c.validators[validatorCount-downCount:]
	killNodes(stopped...)
	_, result := c.nodes[0].finalizeTransfer(0)
	if !waitUntil(10*time.Minute, func() bool { return c.nodes[0].getStatus().FinalizedHeight > result.Height+outageBlocks }) {
		requireSuccess(fmt.Errorf("the chain did not grow by %d blocks", outageBlocks))
	}
	startNodes(stopped...)
	c.waitUntilReady(time.Minute, c.nodes...)
	_, latest := c.nodes[0].finalizeTransfer(50)
	deadline := time.Now().Add(25 * time.Second)
	for index, source := range sources {
		hasResumed := waitUntil(time.Until(deadline), func() bool { return readerHeights[index].Load() >= latest.Height })
		_, exitCode := c.runBulrush(10*time.Second, "lookup", result.ID, "--threshold", "50", "--timeout", "3s", "--json", "--node", "http://"+source.apiAddress)
		c.logMessage("LookupTransfer at 50%% on %s: %+v", source.Name, source.callMethod("LookupTransfer", Request{ID: result.ID, Threshold: 50}).Response.Result)
		if !hasResumed {
			source.recordFailure("P4-reader-stops: the reader is at height %d, height %d is final at 50%%; bulrush lookup exits with %d; GetProof: %s", readerHeights[index].Load(), latest.Height, exitCode,
				source.callMethod("GetProof", Request{ID: result.ID, Threshold: 50, TimeoutMs: 1000, AcceptSummitProof: true}).Response.Message)
		}
	}
}

// runProofBeforeGap kills a validator as soon as it reports a transfer final. It returns by a snapshot.
func runProofBeforeGap(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(4), EraRounds: 32, SnapshotInterval: 32})
	node := c.nodes[3]
	c.load.startSteadyLoad(c.nodes[0], 100)
	for range 4 {
		time.Sleep(time.Second)
		_, result := node.finalizeTransfer(0)
		if c.options.isControl {
			time.Sleep(2 * time.Second)
		}
		c.stopForBlocks(node, 250)
		if response := node.callMethod("GetProof", Request{ID: result.ID, TimeoutMs: 2000}).Response; response.Code != "" {
			node.recordFailure("no-proof: LookupTransfer gives %+v, GetProof %s: %s", node.callMethod("LookupTransfer", Request{ID: result.ID}).Response.Result, response.Code, response.Message)
			return
		}
	}
}

// runLateBackfill reads the first height of a gap while the only validator that has it is paused, and again once the node has fetched it.
func runLateBackfill(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(7), EraRounds: 32, SnapshotInterval: 32, HasLoopDevices: true})
	node, source := c.nodes[5], c.nodes[6]
	c.load.startSteadyLoad(c.nodes[0], 100)
	time.Sleep(time.Second)
	node.finalizeTransfer(0)
	cutPower(node)
	time.Sleep(8 * time.Second)
	for _, peer := range c.nodes[:5] {
		peer.removeData("blocks")
		startNodes(peer)
		c.waitUntilReady(30*time.Second, peer)
	}
	pauseNodes(source)
	time.Sleep(4 * time.Second)
	startNodes(node)
	c.waitUntilReady(30*time.Second, node)
	listRanges := func() [][2]uint64 {
		return listStoredRanges(node.callMethod("GetProof", Request{ID: strings.Repeat("01", 32), TimeoutMs: 300}))
	}
	ranges := listRanges()
	if len(ranges) < 2 {
		requireSuccess(fmt.Errorf("the stored heights are %v, expected a gap", ranges))
	}
	height := ranges[0][1] + 1
	isServed := func() bool {
		return node.callMethod("ReadBlocks", Request{Range: &BlockRange{FromHeight: height, ToHeight: height}}).isSuccess()
	}
	resumeNodes(source)
	if isServed() || !waitUntil(time.Minute, func() bool { return isServed() && containsHeight(listRanges(), height) }) {
		requireSuccess(fmt.Errorf("the node has not fetched height %d after the first read; it had %v", height, ranges))
	}
}

// runReaderAfterReturn stops a quarter of the validators for 600 blocks, and starts them together.
func runReaderAfterReturn(c *Cluster) {
	count := cmp.Or(c.options.validatorCount, 12)
	runHighThresholdReader(c, count, map[bool]int{false: count / 4}[c.options.isControl], 600, "")
}

// runReadsAfterPause queues calls at a paused node, which serves them before its consensus loop has run again.
func runReadsAfterPause(c *Cluster) {
	c.startNetwork(Topology{Nodes: buildEqualNodes(4)})
	for index, node := range []*Node{c.nodes[3], c.nodes[4], c.nodes[3], c.nodes[4]} {
		pauseNodes(node)
		// A node notices a pause of 5 s.
		time.Sleep(6 * time.Second)
		payee := newWallet(fmt.Sprint("payee", index))
		funding := c.load.signTransfer(c.load.wallets[0], Transfer{Recipient: payee.address, Amount: 5000}, 30*time.Second)
		result := c.nodes[0].submitTransfer(funding, 0, 10000)
		if result.Status != "final" {
			requireSuccess(fmt.Errorf("the transfer is %+v, expected final", result))
		}
		var group sync.WaitGroup
		group.Go(func() {
			if response := node.callMethod("LookupTransfer", Request{ID: result.ID}).Response; response.Code == "not_found" {
				node.recordFailure("old-state-after-pause: the look-up of height %d gives %s", result.Height, response.Message)
			}
		})
		group.Go(func() {
			if call := node.callMethod("ReadBlocks", Request{Range: &BlockRange{ToHeight: 1}}); call.isSuccess() && !call.Response.IsStale && call.Response.FinalHeight+4 < result.Height {
				node.recordFailure("old-state-after-pause: final_height is %d without is_stale, and %d is final", call.Response.FinalHeight, result.Height)
			}
		})
		group.Go(func() {
			if node.submitTransfer(c.load.signPayment(payee, 1), 0, 1).Reason == "unknown_sender" {
				node.recordFailure("old-state-after-pause: a sender from height %d is unknown", result.Height)
			}
		})
		time.Sleep(200 * time.Millisecond)
		resumeNodes(node)
		group.Wait()
		c.waitUntilReady(30*time.Second, node)
	}
}
