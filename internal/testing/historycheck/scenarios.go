//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"
)

// Scenario fails a run if a violated rule matches rulePattern. The empty pattern matches all.
type Scenario struct {
	run         func(*Cluster)
	rulePattern string
}

// safetyRules are those that hold even where a scenario prevents progress or destroys blocks.
const safetyRules = "^P[1247]-|^P11-(forged|applied|balance|expired|outside)|^outcome|^P9-crash|^scenario:"

var scenarios = map[string]Scenario{
	"random":                  {runRandomScenario, ""},
	"random-with-ban":         {runRandomScenarioWithBan, ""},
	"power-losses":            {runPowerLosses, ""},
	"total-power-losses":      {runTotalPowerLosses, ""},
	"second-homes":            {runSecondHomes, ""},
	"restores":                {runRestores, ""},
	"wrong-clocks":            {runWrongClocks, ""},
	"random-with-clocks":      {runRandomScenarioWithClocks, ""},
	"validator-changes":       {runValidatorChanges, ""},
	"reinstatement":           {runReinstatement, ""},
	"long-partial-partitions": {runLongPartialPartitions, ""},
	"long-stall":              {runLongStall, ""},
	"observer-peers-cut-off":  {runObserverPeersCutOff, ""},

	"restored-backup":          {runRestoredBackup, safetyRules},
	"restored-third":           {runRestoredThird, safetyRules},
	"rebuild-with-silent-peer": {runRebuildWithSilentPeer, safetyRules},
	"rebuild-of-majority":      {runRebuildOfMajority, safetyRules},
	"lost-signing-state":       {runLostSigningState, ""},

	"query-during-execution": {runQueryDuringExecution, safetyRules},
	"long-outage-reader":     {runLongOutageReader, safetyRules},
	"reader-after-return":    {runReaderAfterReturn, safetyRules},
	"page-before-gap":        {runPageBeforeGap, safetyRules},
	"proof-before-gap":       {runProofBeforeGap, safetyRules},
	"late-backfill":          {runLateBackfill, safetyRules + "|^pruned"},
	"archive-alone":          {runArchiveAlone, safetyRules},
	"archive-power-loss":     {runArchivePowerLoss, safetyRules},
	"empty-history":          {runEmptyHistory, safetyRules},
	"damaged-segment":        {runDamagedSegment, safetyRules},
	"all-lose-blocks":        {runLostBlocks, safetyRules},
	"restart-without-quorum": {runRestartWithoutQuorum, safetyRules},
	"reads-after-pause":      {runReadsAfterPause, safetyRules},
	"retraction-in-catch-up": {runRetractionInCatchUp, safetyRules},

	"one-reachable-peer": {runOneReachablePeer, safetyRules},
	"stale-observer":     {runStaleObserver, safetyRules},
	"observer-in-stall":  {runObserverInStall, safetyRules},
	"growing-queue":      {runGrowingQueue, safetyRules},
	"narrow-link":        {func(c *Cluster) { runNarrowLink(c, 0) }, safetyRules},
	"slow-link":          {func(c *Cluster) { runNarrowLink(c, 2000) }, safetyRules},
	"quorum-alone":       {runQuorumAlone, safetyRules},
	"no-inbound-port":    {runNoInboundPort, safetyRules + "|^P9-no-return"},
}

// buildNodes returns validators with weights, and an archive observer as the last node.
func buildNodes(weights ...int) (nodes []NodeSpec) {
	for index, weight := range weights {
		nodes = append(nodes, NodeSpec{Name: fmt.Sprint("v", index), Weight: weight})
	}
	return append(nodes, NodeSpec{Name: "reference", IsArchive: true})
}

func buildEqualNodes(validatorCount int) []NodeSpec {
	weights := make([]int, validatorCount)
	for index := range weights {
		weights[index] = 1
	}
	return buildNodes(weights...)
}

func (n *Node) recordFailure(format string, arguments ...any) {
	n.recordAction("scenario_failure", fmt.Sprintf(format, arguments...))
}

func (n *Node) submitTransfer(transfer *Transfer, threshold, timeoutMs int) Result {
	call := n.callMethod("Submit", Request{Transfers: []*Transfer{transfer}, Threshold: threshold, TimeoutMs: timeoutMs})
	if len(call.Response.Results) == 0 {
		return Result{Status: "error", Reason: call.Response.Code}
	}
	return call.Response.Results[0]
}

func (n *Node) finalizeTransfer(threshold int) (*Transfer, Result) {
	transfer := n.cluster.load.signSingleUse()
	var result Result
	if !waitUntil(20*time.Second, func() bool { result = n.submitTransfer(transfer, threshold, 5000); return result.Status == "final" }) {
		requireSuccess(fmt.Errorf("transfer at %s is %+v, expected final", n.Name, result))
	}
	return transfer, result
}

// startSteadyLoad sends valid transfers of one hot account to entry, and resends only the refused ones.
func (l *Load) startSteadyLoad(entry *Node, transfersPerSecond int) {
	l.clients.Go(func() {
		var open []*Transfer
		for lastTime := time.Now(); !l.isStopping.Load(); time.Sleep(10 * time.Millisecond) {
			count := int(time.Since(lastTime).Seconds() * float64(transfersPerSecond))
			lastTime = lastTime.Add(time.Duration(count) * time.Second / time.Duration(transfersPerSecond))
			for ; count > 0 && len(open) < min(4000, transfersPerSecond); count-- {
				open = append(open, l.signPayment(l.wallets[1], 1))
			}
			if len(open) == 0 || l.isIdle.Load() {
				continue
			}
			var refused []*Transfer
			results := entry.callMethod("Submit", Request{Transfers: open, TimeoutMs: 1}).Response.Results
			for index, transfer := range open {
				if index >= len(results) || results[index].Status == "refused" {
					refused = append(refused, transfer)
				}
			}
			if open = refused; len(refused) > 0 {
				time.Sleep(500 * time.Millisecond)
			}
		}
	})
}

func (c *Cluster) runBulrush(timeout time.Duration, arguments ...string) (output string, exitCode int) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, c.options.binary, arguments...)
	command.Env = append(os.Environ(), "BULRUSH_GENESIS="+c.getPath("network", "genesis.json"))
	content, _ := command.CombinedOutput()
	c.logMessage("bulrush %s: exit code %d: %.700s", strings.Join(arguments, " "), command.ProcessState.ExitCode(), strings.TrimSpace(string(content)))
	return string(content), command.ProcessState.ExitCode()
}

func (n *Node) readLog() string { content, _ := os.ReadFile(n.logFile); return string(content) }

// stopForBlocks kills node, and starts it again after blockCount further blocks.
func (c *Cluster) stopForBlocks(node *Node, blockCount uint64) {
	killNodes(node)
	target := c.nodes[0].getStatus().FinalizedHeight + blockCount
	if !waitUntil(5*time.Minute, func() bool { return c.nodes[0].getStatus().FinalizedHeight > target }) {
		requireSuccess(fmt.Errorf("the chain did not reach height %d", target))
	}
	startNodes(node)
	c.waitUntilReady(30*time.Second, node)
}
