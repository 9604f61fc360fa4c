//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// This file follows docs/governance.md. At most one index is vacant, so every validator keeps its index.

// runValidatorChanges changes weights, keys and members, each during a fault. A node misses several changes.
func runValidatorChanges(c *Cluster) {
	c.options.validatorCount = 7
	topology := c.generateTopology()
	topology.HasGovernance = true
	for index := range 7 {
		// Any five validators are a quorum, and six reach 50%.
		topology.Nodes[index].Weight = 10
	}
	for index := range topology.Nodes {
		topology.Nodes[index].Threshold = min(topology.Nodes[index].Threshold, 45)
	}
	c.startNetwork(topology)
	c.load.startTraffic()
	for c.getTime() < c.options.duration {
		absentNode := chooseValue(c.random, c.nodes[:len(c.nodes)-1]...)
		if c.random.IntN(3) == 0 {
			absentNode.wipeHome()
		}
		absent := c.listHomes(absentNode)
		killNodes(absent...)
		for range 1 + c.random.IntN(3) {
			present := excludeNodes(c.nodes, absent...)
			if node, kind := c.drawChange(present); !c.changeValidator(node, kind, present) {
				return
			}
		}
		if !c.repairAll(true) {
			return
		}
	}
	c.verifyProofFromGenesis()
}

// runReinstatement gives a banned validator a new key, and then needs its weight for the quorum.
func runReinstatement(c *Cluster) {
	c.banValidator(Topology{Nodes: buildEqualNodes(7), HasGovernance: true})
	c.load.startTraffic()
	banned := c.nodes[3]
	if !c.repairAll(true) {
		return
	}
	banned.isBanned = false
	if c.changeValidator(banned, "reinstate", c.nodes) {
		killNodes(c.nodes[:2]...)
		c.probeFinality(40*time.Second, c.nodes[2:]...)
		c.verifyProofFromGenesis()
	}
}

func (c *Cluster) drawChange(present []*Node) (node *Node, kind string) {
	if index := slices.IndexFunc(c.validators, func(node *Node) bool { return node.Weight == 0 }); index >= 0 {
		return c.validators[index], "add"
	}
	node = chooseValue(c.random, filterNodes(c.validators, func(node *Node) bool { return slices.Contains(present, node) })...)
	return node, chooseValue(c.random, "set-weight", "rotate-key", "reinstate", "remove", "leave")
}

// changeValidator submits a change, injects a fault, and waits until the present nodes have followed the change.
func (c *Cluster) changeValidator(changed *Node, kind string, present []*Node) (isApplied bool) {
	path := c.getPath(fmt.Sprintf("change-%d.json", len(c.record.LaterSets)+1))
	c.writeChange(path, changed, kind, present)
	set := make(ValidatorSet, len(c.validators))
	for index, validator := range c.validators {
		set[index] = validator.NodeSpec
	}
	c.record.LaterSets = append(c.record.LaterSets, set)
	submitChange := func(timeout string) bool {
		output, exitCode := c.runBulrush(time.Minute, "governance", "submit", path, "--timeout", timeout, "--node", listURLs(filterNodes(present, func(node *Node) bool { return node.Weight > 0 && node != changed })))
		return exitCode == 0 || strings.Contains(output, "it was applied at height")
	}
	var submission sync.WaitGroup
	submission.Go(func() { submitChange("3s") })
	c.sleepRandomly(chooseValue[time.Duration](c.random, 200, 1000) * time.Millisecond)
	switch targets := c.chooseTargets(); c.random.IntN(4) {
	case 0:
		c.injectNetworkFault(targets)
	case 1:
		pauseNodes(targets...)
	case 2:
		cutPower(filterNodes(targets, (*Node).isRunning)...)
	}
	c.sleepRandomly(chooseValue[time.Duration](c.random, 300, 4000) * time.Millisecond)
	submission.Wait()
	c.network.healLinks()
	resumeNodes(present...)
	startNodes(present...)
	c.probeFinality(45*time.Second, present...)
	if isApplied = waitUntil(45*time.Second, func() bool { return submitChange("15s") }); !isApplied {
		changed.recordFailure("change-not-applied: %s", path)
	}
	if isApplied = isApplied && c.waitUntilReady(60*time.Second, present...); !isApplied {
		c.logStatuses()
	}
	return isApplied
}

// writeChange writes a signed change, and gives node its new key and weight.
func (c *Cluster) writeChange(path string, node *Node, kind string, present []*Node) {
	arguments, signers := []string{"governance", "propose"}, []string{c.getPath("keys", "governance.key")}
	operatorArguments := []string{"validator", kind, "--name", node.Name, "--operator-key", node.operatorKeyFile}
	switch kind {
	case "set-weight":
		node.Weight = 9 + (node.Weight-9+1+c.random.IntN(2))%3
		arguments = append(arguments, "--set-weight", fmt.Sprintf("%s=%d", node.Name, node.Weight))
	case "rotate-key":
		node.replaceKey()
		arguments, signers = append(operatorArguments, "--new-key", node.keyFile), nil
	case "reinstate":
		node.replaceKey()
		arguments = append(arguments, "--reinstate", node.Name+"="+node.PublicKey)
	case "remove":
		node.Weight, arguments = 0, append(arguments, "--remove", node.Name)
	case "leave":
		node.Weight, arguments, signers = 0, operatorArguments, nil
	case "add":
		node.Weight = 10
		node.replaceKey()
		arguments = append(arguments, "--add", node.writeRegistration())
	}
	node.recordAction("change", kind)
	runCommand(c.options.binary, append(arguments, "--out", path, "--genesis", c.getPath("network", "genesis.json"), "--node", listURLs(present))...)
	for _, signer := range signers {
		runCommand(c.options.binary, "governance", "sign", path, "--key", signer)
	}
}

// replaceKey puts a new next.key into each home of the validator.
func (n *Node) replaceKey() {
	c := n.cluster
	homes, path := c.listHomes(n), c.getPath("keys", fmt.Sprintf("%s-%d.key", n.Name, len(c.record.LaterSets)+1))
	n.PublicKey = c.generateKey(path)
	content, err := os.ReadFile(path)
	requireSuccess(err)
	for _, home := range homes {
		home.keyFile = path
		requireSuccess(os.WriteFile(filepath.Join(home.home, "next.key"), content, 0o600))
		home.syncDisk()
	}
}

var openingPattern = regexp.MustCompile(`(?m)^time=(\S+) level=INFO msg=starting .* (public_key=\S+ is_validator=\S+)`)

// recordRoleChanges adds an event for each time that a process has opened its stores again with another key or role.
func (n *Node) recordRoleChanges(log string) {
	for processLog := range strings.SplitSeq(log, startMarker) {
		openings := openingPattern.FindAllStringSubmatch(processLog, -1)
		for index := 1; index < len(openings); index++ {
			if openings[index][2] != openings[index-1][2] {
				n.recordLoggedAction(openings[index][1], "role_change", openings[index][2])
			}
		}
	}
}

func listURLs(nodes []*Node) string {
	var urls []string
	for _, node := range nodes {
		urls = append(urls, "http://"+node.apiAddress)
	}
	return strings.Join(urls, ",")
}

// verifyProofFromGenesis requires that the commands follow every transition to a new transfer.
func (c *Cluster) verifyProofFromGenesis() {
	reference, path := c.nodes[len(c.nodes)-1], c.getPath("proof.json")
	_, result := reference.finalizeTransfer(0)
	for _, arguments := range [][]string{{"proof", result.ID, "--node", listURLs(c.nodes), "--out", path}, {"verify", path}} {
		if output, exitCode := c.runBulrush(time.Minute, arguments...); exitCode != 0 {
			reference.recordFailure("proof-after-changes: %s", output)
		}
	}
}
