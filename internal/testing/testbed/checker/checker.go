// Package checker replays the records of a run against the promises P1 to P11
// and computes the report. It checks every transfer, and shares no execution code with the node.
package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/report"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

const (
	maxExampleCount = 5
	// minAttemptedPercent is the share of their schedule that clients and attackers must attempt.
	minAttemptedPercent = 95

	promiseInvalidRun = "invalid_run"
	promiseLimit      = "limit"
	promiseCrash      = "crash"
)

// nodeRecord holds the observations of one node, each list in ascending order of time.
type nodeRecord struct {
	*scenario.Node
	events   []record.Event
	usage    []record.Usage
	statuses []record.Status
	reads    []record.Read
	denials  []record.Denial
	metrics  []record.Metrics
	attack   *report.Attacker
	summary  *record.NodeSummary
	// hasFailedReturn is set once checkReturn has reported the node.
	hasFailedReturn bool
}

func (n *nodeRecord) isHonest() bool { return !n.Group.IsHostile() }

func (n *nodeRecord) isHonestValidator() bool { return n.isHonest() && !n.IsArchive() }

type checker struct {
	*record.Run
	report *report.Report

	nodes []nodeRecord
	// submissions is indexed like the workload.
	submissions []record.Submission
	readers     []record.Reader
	order       []record.Block
	wallet      walletRecord

	// These are derived from the order.
	digests    []record.Digest
	placements []placement
	ledger     *ledger
	// progress has the first status that showed each new highest height of the honest nodes.
	progress []record.Status
	// quorumPeriods has, by node, the periods in which the schedule connects it to a quorum.
	quorumPeriods [][]period
}

// Check merges the records of all hosts, in any order, and returns the report.
func Check(run *record.Run, hosts []*record.Host) *report.Report {
	plan := run.Plan
	c := &checker{Run: run, report: &report.Report{
		Scenario: plan.Name, Seed: plan.Seed, ValidatorCount: len(plan.ListValidators()), HostCount: len(plan.HostList),
		DurationSeconds: plan.Duration.Seconds(), Violations: []report.Violation{},
		Results: map[string]int{}, ClientCounters: map[string]int{}, Counters: map[string]float64{},
	}}
	// Without the record of a client or of the archive, these checks would blame the nodes for every transfer.
	if hasAllTransfers := c.mergeRecords(hosts); hasAllTransfers {
		c.replayOrder()
		c.checkSubmissions()
		c.checkWalletPayments()
		c.checkOrders()
	}
	c.checkEvidence()
	c.checkResources()
	c.checkAttackers()
	c.quorumPeriods = c.listQuorumPeriods()
	c.checkFaults()
	c.measureRun()
	return c.report
}

// addViolation counts one violation of rule, and keeps the first few details.
func (c *checker) addViolation(promise, rule, format string, arguments ...any) {
	index := slices.IndexFunc(c.report.Violations, func(known report.Violation) bool { return known.Rule == rule && known.Promise == promise })
	if index < 0 {
		index = len(c.report.Violations)
		c.report.Violations = append(c.report.Violations, report.Violation{Promise: promise, Rule: rule})
	}
	violation := &c.report.Violations[index]
	violation.Count++
	if violation.Count <= maxExampleCount {
		violation.Examples = append(violation.Examples, fmt.Sprintf(format, arguments...))
	}
}

// mergeRecords reports whether the archive's host and every client host have a record.
func (c *checker) mergeRecords(hosts []*record.Host) (hasAllTransfers bool) {
	for index := range c.Plan.Nodes {
		c.nodes = append(c.nodes, nodeRecord{Node: &c.Plan.Nodes[index]})
	}
	c.submissions = make([]record.Submission, c.Workload.Len())
	isPresent := make([]bool, len(c.Plan.HostList))
	for _, host := range hosts {
		if host.ChainID != c.Network.ChainID || host.HostIndex < 0 || host.HostIndex >= len(isPresent) {
			c.addViolation(promiseInvalidRun, "foreign_record", "a record has host %d and chain id %s, expected a host below %d and chain id %s",
				host.HostIndex, host.ChainID, len(isPresent), c.Network.ChainID)
			continue
		}
		isPresent[host.HostIndex] = true
		c.mergeNodeRecords(host)
		c.mergeClientRecords(host)
		if len(host.Order) > len(c.order) {
			c.order = host.Order
		}
	}
	hasAllTransfers = isPresent[c.Plan.GetArchive().Host]
	for index := range isPresent {
		if !isPresent[index] {
			hasAllTransfers = hasAllTransfers && c.Plan.HostList[index].ClientIndex < 0
			c.addViolation(promiseInvalidRun, "missing_record", "host %d (%s) has no record", index, c.Plan.HostList[index].Role)
		}
	}
	var statuses []record.Status
	for index := range c.nodes {
		node := &c.nodes[index]
		slices.SortStableFunc(node.events, func(first, second record.Event) int { return cmp.Compare(first.At, second.At) })
		slices.SortStableFunc(node.usage, func(first, second record.Usage) int { return cmp.Compare(first.At, second.At) })
		slices.SortStableFunc(node.metrics, func(first, second record.Metrics) int { return cmp.Compare(first.At, second.At) })
		slices.SortStableFunc(node.statuses, compareStatusTimes)
		if node.isHonest() {
			statuses = append(statuses, node.statuses...)
		}
	}
	slices.SortStableFunc(statuses, compareStatusTimes)
	for _, status := range statuses {
		if len(c.progress) == 0 || status.Height > c.progress[len(c.progress)-1].Height {
			c.progress = append(c.progress, status)
		}
	}
	return hasAllTransfers
}

func compareStatusTimes(first, second record.Status) int { return cmp.Compare(first.At, second.At) }

// getNode returns the node with index. For an index outside the plan it adds a violation and returns a placeholder.
func (c *checker) getNode(index int) *nodeRecord {
	if index >= 0 && index < len(c.nodes) {
		return &c.nodes[index]
	}
	if index != record.NoNode {
		c.addViolation(promiseInvalidRun, "malformed_record", "a record names node %d, expected an index below %d", index, len(c.nodes))
	}
	return &nodeRecord{Node: &scenario.Node{Name: "no node", Group: &scenario.Group{}}}
}

func (c *checker) mergeNodeRecords(host *record.Host) {
	for _, event := range host.Events {
		node := c.getNode(event.Node)
		node.events = append(node.events, event)
		switch {
		case event.Kind == record.EventUnexpectedExit && node.isHonest():
			c.addViolation(promiseCrash, "unexpected_exit", "%s exited at %v: %s", node.Name, event.At, event.Detail)
		case event.Kind == record.EventUnexpectedExit || event.Kind == record.EventError:
			c.addViolation(promiseInvalidRun, "testbed_error", "host %d, %s, at %v: %s %s", host.HostIndex, node.Name, event.At, event.Kind, event.Detail)
		}
	}
	for _, problem := range host.Problems {
		c.addViolation(problem.Promise, "detected_while_recording", "%s at %v: %s", c.getNode(problem.Node).Name, problem.At, problem.Detail)
	}
	for _, usage := range host.Usage {
		node := c.getNode(usage.Node)
		node.usage = append(node.usage, usage)
	}
	for _, status := range host.Statuses {
		node := c.getNode(status.Node)
		node.statuses = append(node.statuses, status)
	}
	for _, read := range host.Reads {
		node := c.getNode(read.Node)
		node.reads = append(node.reads, read)
	}
	for _, denial := range host.Denials {
		node := c.getNode(denial.Node)
		node.denials = append(node.denials, denial)
	}
	for _, metrics := range host.Metrics {
		node := c.getNode(metrics.Node)
		node.metrics = append(node.metrics, metrics)
	}
	for index := range host.Nodes {
		c.getNode(host.Nodes[index].Node).summary = &host.Nodes[index]
	}
	for _, attack := range host.Attacks {
		c.getNode(attack.Node).addAttack(attack)
	}
}

func (n *nodeRecord) addAttack(attack record.Attack) {
	if n.attack == nil {
		n.attack = &report.Attacker{Name: n.Name, Counters: map[string]uint64{}}
	}
	n.attack.ForksScheduled += attack.ForksScheduled
	n.attack.ForksSigned += attack.ForksSigned
	n.attack.ForksSent += attack.ForksSent
	n.attack.DeliveredBytes += attack.DeliveredBytes
	for name, count := range attack.Counters {
		n.attack.Counters[name] += count
	}
}

func (c *checker) mergeClientRecords(host *record.Host) {
	for _, submission := range host.Submissions {
		if int(submission.Index) >= len(c.submissions) || c.submissions[submission.Index].Result != record.ResultUnsent {
			c.addViolation(promiseInvalidRun, "malformed_record", "host %d has submission %d, which is a duplicate or not below %d", host.HostIndex, submission.Index, len(c.submissions))
			continue
		}
		c.submissions[submission.Index] = submission
	}
	for _, reader := range host.Readers {
		count := reader.Digests.Len()
		if reader.Index < 0 || reader.Index >= len(c.Plan.ReaderList) || len(reader.TimesMillis) != count || len(reader.Thresholds) != count {
			c.addViolation(promiseInvalidRun, "malformed_record", "reader %d of host %d is not in the plan or has columns of different lengths", reader.Index, host.HostIndex)
			continue
		}
		c.readers = append(c.readers, reader)
	}
	c.wallet.results = append(c.wallet.results, host.WalletPayments...)
	for name, count := range host.ClientCounters {
		c.report.ClientCounters[name] += count
	}
}
