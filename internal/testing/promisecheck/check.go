//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"
)

const (
	maxPrintedViolations = 4
	maxThreshold         = 66
)

var permanentReasons = []string{"invalid_signature", "invalid_transfer", "invalid_recipient", "fee_too_low"}

type position struct {
	height  uint64
	index   int
	outcome string
}

// Checker evaluates a Record. It uses no code of the product.
type Checker struct {
	*Record
	violations map[string][]string
	counts     map[string]int
	// chain holds, for each height, the content that the most nodes returned.
	chain     map[uint64]Block
	positions map[string]position
	// accountHistory holds each account's states in ascending height, up to replayedHeight.
	accountHistory map[string][]Account
	replayedHeight uint64
	statusByNode   map[int][]StatusRead
	// isAuthentic caches verifySignature for the ids of Transfers.
	isAuthentic map[string]bool
}

func checkRecord(record *Record) *Checker {
	c := &Checker{
		Record: record, violations: map[string][]string{}, counts: map[string]int{}, chain: map[uint64]Block{},
		positions: map[string]position{}, accountHistory: map[string][]Account{}, statusByNode: map[int][]StatusRead{},
	}
	for _, read := range c.StatusReads {
		c.statusByNode[read.Node] = append(c.statusByNode[read.Node], read)
	}
	c.isAuthentic = map[string]bool{}
	for id, transfer := range c.Transfers {
		c.isAuthentic[id] = id == computeTransferID(c.ChainID, transfer) && verifySignature(id, transfer)
	}
	c.checkSingleOrder()
	c.replayChain()
	c.checkAccountReads()
	c.checkSeals()
	c.checkExports()
	c.checkResults()
	c.checkSettlement()
	c.checkPayouts()
	c.checkSubmissionEffects()
	c.checkCommandResults()
	c.countRefusedResends()
	c.checkMonotonicReads()
	c.checkEvidence()
	c.checkFaults()
	c.checkExpectations()
	return c
}

func (c *Checker) addViolation(rule, format string, arguments ...any) {
	c.violations[rule] = append(c.violations[rule], fmt.Sprintf(format, arguments...))
}

func (c *Checker) describeCall(call Call) string {
	return fmt.Sprintf("%s at %.3fs", c.Nodes[call.Node].Name, call.End.Seconds())
}

func (c *Checker) printReport() (exitCode int) {
	for _, name := range slices.Sorted(maps.Keys(c.counts)) {
		fmt.Printf("count %s %d\n", name, c.counts[name])
	}
	rules := slices.Sorted(maps.Keys(c.violations))
	for _, rule := range rules {
		messages := c.violations[rule]
		for index, message := range messages[:min(len(messages), maxPrintedViolations)] {
			fmt.Printf("VIOLATION %s (%d of %d): %s\n", rule, index+1, len(messages), message)
		}
	}
	if len(rules) > 0 {
		fmt.Printf("FAIL %s seed %d: %v\n", c.Workload, c.Seed, rules)
		return exitViolation
	}
	fmt.Printf("PASS %s seed %d\n", c.Workload, c.Seed)
	return 0
}

func (c *Checker) checkSingleOrder() {
	firstReads := map[string]map[int]Call{}
	for _, read := range c.BlockReads {
		for offset, digest := range read.Digests {
			c.counts["block_copies_compared"]++
			if height := c.Blocks[digest].Height; height != read.FromHeight+uint64(offset) {
				c.addViolation("P3-prefix", "%s returned height %d at offset %d from height %d", c.describeCall(read.Call), height, offset, read.FromHeight)
			}
			if firstReads[digest] == nil {
				firstReads[digest] = map[int]Call{}
			}
			if _, exists := firstReads[digest][read.Node]; !exists {
				firstReads[digest][read.Node] = read.Call
			}
		}
		if len(read.Digests) > 0 && read.LowestThreshold < read.Threshold {
			c.addViolation("P4-threshold", "%s returned a block at %d%%, expected at least %d%%", c.describeCall(read.Call), read.LowestThreshold, read.Threshold)
		}
	}
	digests := slices.SortedFunc(maps.Keys(firstReads), func(left, right string) int {
		return cmp.Or(cmp.Compare(c.Blocks[left].Height, c.Blocks[right].Height), len(firstReads[right])-len(firstReads[left]), cmp.Compare(left, right))
	})
	for _, digest := range digests {
		block := c.Blocks[digest]
		expected, exists := c.chain[block.Height]
		if !exists {
			c.chain[block.Height] = block
			continue
		}
		for _, call := range firstReads[digest] {
			c.addViolation("P2-single-order", "%s returned height %d with block hash %.12s and commit hash %.6x; other responses have %.12s and %.6x; entries_equal=%t",
				c.describeCall(call), block.Height, block.Hash, computeHash(0x08, block.Commit), expected.Hash, computeHash(0x08, expected.Commit), slices.Equal(block.Entries, expected.Entries))
		}
	}
}

// mayBePruned reports whether the node's status just before or after call has an earliest_height above height.
func (c *Checker) mayBePruned(call Call, height uint64) bool {
	reads := c.statusByNode[call.Node]
	first := sort.Search(len(reads), func(index int) bool { return reads[index].End >= call.Start })
	last := sort.Search(len(reads), func(index int) bool { return reads[index].Start > call.End+200*time.Millisecond })
	return slices.ContainsFunc(reads[max(first-1, 0):min(last+1, len(reads))], func(read StatusRead) bool { return read.Status.EarliestHeight > height })
}

func (c *Checker) checkResults() {
	auditedHeight := uint64(0)
	for _, read := range c.BlockReads {
		if read.IsAudit {
			auditedHeight = max(auditedHeight, read.FinalHeight)
		}
	}
	checkFinal := func(call Call, id string, result Result, threshold int) {
		c.counts["final_results"]++
		if reported := (position{result.Height, result.Index, result.Outcome}); reported != c.positions[id] || result.ID != id {
			c.addViolation("P1-durability", "%s reported transfer %s final at %+v; the chain has %+v", c.describeCall(call), id, reported, c.positions[id])
		} else if auditedHeight > 0 && result.Height > auditedHeight && result.Threshold >= defaultThreshold {
			c.addViolation("P1-durability", "%s reported height %d final; the highest final height after the last fault is %d", c.describeCall(call), result.Height, auditedHeight)
		}
		if block := c.chain[result.Height]; result.TimeMs != block.TimeMs || result.Fee != c.Fee {
			c.addViolation("P11-receipt", "%s reported time %d and fee %d for transfer %s, expected %d and %d", c.describeCall(call), result.TimeMs, result.Fee, id, block.TimeMs, c.Fee)
		}
		if result.Threshold < threshold {
			c.addViolation("P4-threshold", "%s reported transfer %s final at %d%%, expected at least %d%%", c.describeCall(call), id, result.Threshold, threshold)
		}
	}
	for _, submission := range c.Submissions {
		for index, result := range submission.Results {
			id := submission.IDs[index]
			if result.Status == "final" {
				checkFinal(submission.Call, id, result, submission.Threshold)
				continue
			}
			c.counts["results_"+result.Status+"_"+result.Reason]++
			ordered, isOrdered := c.positions[id]
			switch {
			case result.Status == "expired" && isOrdered:
				c.addViolation("P11-expired-but-ordered", "%s reported transfer %s as expired; it is at %+v", c.describeCall(submission.Call), id, ordered)
			case !c.isAuthentic[id] && result.Status == "expired":
				c.addViolation("P11-forgery", "%s reported the forged transfer %s as expired, which permits signing it again", c.describeCall(submission.Call), id)
			case c.isAuthentic[id] && slices.Contains(permanentReasons, result.Reason) && c.Transfers[id].MaxFee >= c.Fee:
				c.addViolation("refusal-of-valid-transfer", "%s refused the valid transfer %s with %s", c.describeCall(submission.Call), id, result.Reason)
			case result.Reason == "pruned" && isOrdered && !c.mayBePruned(submission.Call, ordered.height):
				c.addViolation("refusal-of-final-transfer", "%s reported transfer %s as pruned; it is at %+v, which the node holds", c.describeCall(submission.Call), id, ordered)
			}
		}
	}
	for _, lookup := range c.Lookups {
		if lookup.Result.Status == "final" {
			checkFinal(lookup.Call, lookup.ID, lookup.Result, defaultThreshold)
		}
	}
}

func (c *Checker) hasFault(node int, action string, start, end time.Duration) bool {
	return slices.ContainsFunc(c.Faults, func(fault Fault) bool {
		return fault.Node == node && fault.Action == action && fault.Time >= start && fault.Time <= end
	})
}

// checkSubmissionEffects requires that a transfer with only refusals is never ordered, and that an accepted one is.
func (c *Checker) checkSubmissionEffects() {
	transferCounts := map[string]int{}
	for _, transfer := range c.Transfers {
		transferCounts[transfer.Sender]++
	}
	wasOrdered := func(id string) bool {
		ordered, isOrdered := c.positions[id]
		return isOrdered && ordered.height <= c.SettlementHeight
	}
	// A pool stops forwarding up to a quarter of the window before an expiry.
	distantExpiry := c.chain[c.SettlementHeight].TimeMs/1000 + c.WindowSeconds/4
	// The acceptance rule applies only to a run that ended with a recovery.
	var recoveryTime time.Duration
	if count := len(c.Expectations); count > 0 && c.Expectations[count-1].Kind == kindReturn {
		recoveryTime = c.Expectations[count-1].Start
	}
	submissionCounts, refusalCounts := map[string]int{}, map[string]int{}
	for _, submission := range c.Submissions {
		if submission.IsSettlement {
			continue
		}
		for _, id := range submission.IDs {
			submissionCounts[id]++
		}
		for index, result := range submission.Results {
			id := submission.IDs[index]
			if result.Status == "refused" {
				refusalCounts[id]++
			}
			// A sender's only transfer cannot lose its funds to another one.
			transfer := c.Transfers[id]
			if result.Reason != "timeout" || transferCounts[transfer.Sender] > 1 || transfer.ExpiresAt <= distantExpiry || submission.End > recoveryTime {
				continue
			}
			if wasOrdered(id) {
				c.counts["accepted_and_ordered_after_timeout"]++
			} else if c.hasFault(submission.Node, actionStart, submission.Start, recoveryTime) || c.Nodes[submission.Node].HasDuplicateKey {
				c.counts["note_accepted_and_lost_in_restart"]++
			} else {
				c.addViolation("P11-accepted-not-final", "%s accepted transfer %s and never restarted, but no block has it", c.describeCall(submission.Call), id)
			}
		}
	}
	for id, refusalCount := range refusalCounts {
		if refusalCount != submissionCounts[id] {
			continue
		}
		c.counts["transfers_with_only_refusals"]++
		if wasOrdered(id) {
			c.addViolation("refused-but-ordered", "all %d submissions of transfer %s were refused, but it is at %+v", refusalCount, id, c.positions[id])
		}
	}
}

func (c *Checker) checkCommandResults() {
	for _, result := range c.CommandResults {
		c.counts["command_results_"+result.Status]++
		ordered, isOrdered := c.positions[result.ID]
		if result.Status == "expired" && isOrdered {
			c.addViolation("P11-expired-but-ordered", "`bulrush transfer` printed expired for transfer %s, but it is at %+v", result.ID, ordered)
		} else if result.Status == "refused" && isOrdered && ordered.height <= c.SettlementHeight {
			c.addViolation("refused-but-ordered", "`bulrush transfer` printed refused/%s for transfer %s, but it is at %+v", result.Reason, result.ID, ordered)
		} else if reported := (position{result.Height, result.Index, result.Outcome}); result.Status == "final" && reported != ordered {
			c.addViolation("P1-durability", "`bulrush transfer` printed %+v for transfer %s; the chain has %+v", reported, result.ID, ordered)
		}
	}
}

// countRefusedResends counts retryable refusals of ordered transfers that the same node had accepted or reported final.
func (c *Checker) countRefusedResends() {
	type nodeTransfer struct {
		node int
		id   string
	}
	type acceptance struct {
		end    time.Duration
		status string
	}
	acceptances := map[nodeTransfer]acceptance{}
	for _, submission := range c.Submissions {
		for index, result := range submission.Results {
			key := nodeTransfer{submission.Node, submission.IDs[index]}
			earlier, wasAccepted := acceptances[key]
			if _, isOrdered := c.positions[key.id]; result.Status == "final" || result.Reason == "timeout" {
				acceptances[key] = acceptance{submission.End, result.Status}
			} else if isOrdered && wasAccepted && earlier.end < submission.Start && result.Status == "refused" {
				c.counts["note_ordered_transfer_refused_by_same_node_after_"+earlier.status]++
			}
		}
	}
}

// heightObservation is a response that bounds a node's final height at a threshold.
type heightObservation struct {
	Call
	threshold                  int
	height                     uint64
	isLowerBound, isUpperBound bool
	method                     string
}

func (c *Checker) listHeightObservations() (observations []heightObservation) {
	for _, read := range c.BlockReads {
		observations = append(observations, heightObservation{read.Call, read.Threshold, read.FinalHeight, true, true, "ReadBlocks"})
	}
	for _, read := range c.AccountReads {
		observations = append(observations, heightObservation{read.Call, c.Nodes[read.Node].Threshold, read.Account.Height, true, true, "GetAccount"})
	}
	for _, submission := range c.Submissions {
		for _, result := range submission.Results {
			if result.Status == "final" {
				observations = append(observations, heightObservation{submission.Call, result.Threshold, result.Height, true, false, "Submit"})
			}
		}
	}
	for _, lookup := range c.Lookups {
		ordered, isOrdered := c.positions[lookup.ID]
		if lookup.Result.Status == "final" {
			observations = append(observations, heightObservation{lookup.Call, lookup.Result.Threshold, lookup.Result.Height, true, false, "LookupTransfer"})
		} else if isOrdered && !c.mayBePruned(lookup.Call, ordered.height) {
			method := fmt.Sprintf("LookupTransfer(%.12s)=%s", lookup.ID, lookup.Result.Status)
			observations = append(observations, heightObservation{lookup.Call, defaultThreshold, ordered.height - 1, false, true, method})
		}
	}
	return observations
}

// checkMonotonicReads requires that no response of a node is below one that the same node completed before the request.
func (c *Checker) checkMonotonicReads() {
	byStart := c.listHeightObservations()
	byEnd := slices.Clone(byStart)
	slices.SortFunc(byStart, func(left, right heightObservation) int { return cmp.Compare(left.Start, right.Start) })
	slices.SortFunc(byEnd, func(left, right heightObservation) int { return cmp.Compare(left.End, right.End) })
	highest := make([][maxThreshold + 1]heightObservation, len(c.Nodes))
	for _, current := range byStart {
		for ; len(byEnd) > 0 && byEnd[0].End < current.Start; byEnd = byEnd[1:] {
			completed := byEnd[0]
			for threshold := range min(completed.threshold, maxThreshold) + 1 {
				if completed.isLowerBound && completed.height >= highest[completed.Node][threshold].height {
					highest[completed.Node][threshold] = completed
				}
			}
		}
		if !current.isUpperBound {
			continue
		}
		c.counts["monotonic_reads"]++
		earlier := highest[current.Node][current.threshold]
		if current.height >= earlier.height {
			continue
		}
		rule := "P3-retraction"
		if c.hasFault(current.Node, actionDataLoss, earlier.Start, current.End) {
			// docs/protocol.md promises a returning node's height only at the network threshold.
			if rule = "P3-stale-read-after-data-loss"; current.threshold != defaultThreshold && current.method == "ReadBlocks" {
				c.counts["note_lower_height_at_other_threshold_after_data_loss"]++
				continue
			}
		}
		c.addViolation(rule, "%s: %s implies final height %d at %d%%, but %s of %s had height %d at %d%%", c.describeCall(current.Call),
			current.method, current.height, current.threshold, earlier.method, c.describeCall(earlier.Call), earlier.height, earlier.threshold)
	}
}

func (c *Checker) checkEvidence() {
	isReported := map[string]bool{}
	for _, evidence := range c.Evidence {
		if isReported[evidence.PublicKey] {
			continue
		}
		isReported[evidence.PublicKey] = true
		index := slices.IndexFunc(c.Nodes, func(node NodeDescription) bool { return node.PublicKey == evidence.PublicKey })
		// A copied home needs a lease of its own, so a key that runs in two processes is no exception.
		c.addViolation("P7-evidence", "%s lists evidence against validator %d (%.12s)", c.describeCall(evidence.Call), index, evidence.PublicKey)
	}
	isListed := map[EvidenceRead]bool{}
	for _, evidence := range c.Evidence {
		if isListed[evidence] {
			c.addViolation("P5-evidence-once", "%s lists key %.12s twice", c.describeCall(evidence.Call), evidence.PublicKey)
		}
		isListed[evidence] = true
	}
}

func (c *Checker) checkFaults() {
	for _, fault := range c.Faults {
		if c.counts["fault_"+fault.Action]++; fault.Action == actionUnexpectedExit {
			c.addViolation("P9-unexpected-exit", "%s at %.3fs: %s", c.Nodes[fault.Node].Name, fault.Time.Seconds(), fault.Detail)
		}
	}
	for node, reads := range c.statusByNode {
		if index := slices.IndexFunc(reads, func(read StatusRead) bool { return read.Status.State == "halted" }); index >= 0 && !c.Nodes[node].HasDuplicateKey {
			c.addViolation("P9-halted", "%s: %s", c.describeCall(reads[index].Call), reads[index].Status.Reason)
		}
	}
	for _, call := range c.FailedCalls {
		c.counts["note_undocumented_error_"+call.Method+"_"+call.Code]++
	}
}
