//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/promisecheck/payout"
)

const (
	// workerVariable holds the payout.Configuration of a child process.
	workerVariable = "PROMISECHECK_PAYOUT_WORKER"
	// Two workers share each of the partitionCount partitions of the payouts.
	workerCount    = 8
	partitionCount = 4
	payoutTimeout  = 15 * time.Minute
)

// startForeignChain starts a network with the validator keys and accounts of c, and another chain id.
func (c *Cluster) startForeignChain() *Cluster {
	options := c.options
	options.outputDirectory, options.basePort = c.getPath("disks", "foreign"), c.nextPort
	foreign := newCluster(options, c.workload)
	foreign.startTime = c.startTime
	requireSuccess(os.Mkdir(options.outputDirectory, 0o700))
	runCommand("cp", "-a", c.getPath("keys"), options.outputDirectory)
	foreign.createNetwork()
	c.nextPort = foreign.nextPort
	startNodes(foreign.validators...)
	return foreign
}

func (n *Node) getURL() string { return "http://" + n.apiAddress }

func runPayouts(c *Cluster) {
	foreign := c.startForeignChain()
	defer killNodes(foreign.nodes...)
	liarAddress := c.allocateAddress()
	liar, err := payout.StartLiar(liarAddress, c.observer.getURL(), foreign.validators[0].getURL())
	requireSuccess(err)
	configuration := payout.Configuration{
		GenesisFile: c.getPath("network", "genesis.json"), KeyFile: c.writeKeyFile(c.load.getPayer()), Recipient: c.load.wallets[0].address,
		Directory: c.getPath("disks", "payouts"), PayoutCount: c.options.payoutCount, Stride: partitionCount, Nodes: []string{"http://" + liarAddress},
	}
	for _, node := range c.nodes {
		configuration.Nodes = append(configuration.Nodes, node.getURL())
	}
	requireSuccess(os.Mkdir(configuration.Directory, 0o700))

	var workers sync.WaitGroup
	for index := range workerCount {
		random := rand.New(rand.NewPCG(c.options.seed, c.random.Uint64()))
		workers.Go(func() { c.superviseWorker(index, configuration, random) })
	}
	finished := make(chan struct{})
	go func() {
		workers.Wait()
		close(finished)
	}()
	defer func() {
		c.recordPayouts(configuration, liar.GetLieCounts())
	}()
	for iteration := 0; ; iteration++ {
		select {
		case <-finished:
			return
		case <-time.After(4 * time.Second):
		}
		if iteration%3 == 0 {
			injectStallBeyondWindow(c)
		} else {
			injectCrash(c)
		}
	}
}

func injectStallBeyondWindow(c *Cluster) {
	nodes := c.chooseValidators(c.getFaultTolerance() + 1)
	chooseValue(c.random, killNodes, pauseNodes, func(side ...*Node) { c.partitionNodes(c.chooseMode(), side...) })(nodes...)
	c.expectMinority("stall", c.getWindow()*3/2, excludeNodes(c.validators, nodes...)...)
	startNodes(nodes...)
	resumeNodes(nodes...)
	c.healAndExpectResumption("stall")
}

func (c *Cluster) getWorkerLogPath(index int) string {
	return c.getPath(fmt.Sprint("worker-", index, ".log"))
}

// superviseWorker kills and restarts one worker until it has a final result for each of its payouts. In a
// third of the runs, the liar, which is the first of configuration.Nodes, is the worker's only node.
func (c *Cluster) superviseWorker(index int, configuration payout.Configuration, random *rand.Rand) {
	executable, err := os.Executable()
	requireSuccess(err)
	logFile, err := os.OpenFile(c.getWorkerLogPath(index), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	requireSuccess(err)
	defer logFile.Close()
	nodes := configuration.Nodes
	configuration.FirstIndex, configuration.LogFile = index%partitionCount, logFile.Name()
	for c.getTime() < payoutTimeout {
		configuration.Nodes = chooseValue(random, nodes, nodes, nodes[:1])
		encoded, err := json.Marshal(configuration)
		requireSuccess(err)
		// The line break ends a line that a kill has truncated.
		fmt.Fprintln(logFile)
		command := exec.Command(executable)
		command.Env, command.Stdout, command.Stderr = append(os.Environ(), workerVariable+"="+string(encoded)), logFile, os.Stderr
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		requireSuccess(command.Start())
		// A long run keeps its transfers open across a stall. The only error of Kill is that the process has exited.
		maxRunTime := chooseValue(random, 2*time.Second, 8*time.Second, 30*time.Second)
		timer := time.AfterFunc(time.Duration(random.Int64N(int64(maxRunTime))), func() { _ = command.Process.Kill() })
		err = command.Wait()
		if isKilled := !timer.Stop(); err == nil {
			return
		} else if !isKilled {
			requireSuccess(fmt.Errorf("worker %d: %w", index, err))
		}
		c.recordFault(-1, "kill_worker", fmt.Sprint(index))
	}
}

func (c *Cluster) recordPayouts(configuration payout.Configuration, lieCounts map[string]int) {
	record := &PayoutRecord{Payer: c.load.getPayer().address, LieCounts: lieCounts}
	for index := range configuration.PayoutCount {
		// The checker reports the empty id of a payout without a readable file.
		id, _ := c.recordPaymentFile(configuration.GetPaymentPath(index))
		record.StoredIDs = append(record.StoredIDs, id)
	}
	for index := range workerCount {
		content, err := os.ReadFile(c.getWorkerLogPath(index))
		requireSuccess(err)
		for line := range bytes.Lines(content) {
			var report payout.Report[storedTransfer]
			if json.Unmarshal(line, &report) != nil {
				continue
			}
			result := Result{ID: c.recordStoredTransfer(report.Transfer), Status: report.Status, Outcome: report.Outcome, Height: report.Height, Index: report.Index}
			if result.Status == "final" || result.Status == "expired" {
				record.Results = append(record.Results, PayoutResult{report.PayoutIndex, result})
			}
		}
	}
	c.updateRecord(func(r *Record) { r.Payouts = record })
}
