//go:build linux

package main

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
)

const maxThreshold = 66

// observation is a height that a node reported final in a response that ended at time.
type observation struct {
	time   time.Duration
	height uint64
	call   *Call
}

type nodeTransfer struct {
	node int
	id   string
}

// Checker derives the order from the recorded blocks and compares every response with it.
type Checker struct {
	*Record
	blocks    map[uint64]*Block
	lastBlock uint64
	positions map[string]Position
	accounts  map[string][]accountState
	histories map[string][]Position
	// submitted maps an id to its transfer, if some request had it with a valid signature.
	submitted       map[string]*Transfer
	firstSubmitTime map[string]time.Duration
	transferIDs     map[*Transfer]string
	// firstProposalTime[height] is a lower bound of the time at which the block was proposed.
	firstProposalTime []time.Duration
	// observations[node][threshold] has ascending times and heights.
	observations [][maxThreshold + 1][]observation
	// accepted has the first call that showed a transfer in the pool of a node's latest process.
	accepted     map[nodeTransfer]*Call
	statusCalls  [][]*Call
	eventsByNode [][]Event

	violations  map[string][]string
	checkCounts map[string]int
}

// expect counts one check of rule. A rule that starts with "note" does not fail the run.
func (k *Checker) expect(isHeld bool, rule string, call *Call, format string, arguments ...any) bool {
	k.checkCounts[strings.Fields(rule)[0]]++
	if !isHeld {
		message := fmt.Sprintf(format, arguments...)
		if call != nil {
			message = fmt.Sprintf("%.3f-%.3fs %s %s t=%d: %s", call.Start.Seconds(), call.End.Seconds(), k.Nodes[call.Node].Name, call.Method, getThreshold(call), message)
		}
		k.violations[rule] = append(k.violations[rule], message)
	}
	return isHeld
}

func getThreshold(call *Call) int {
	if call.Request.Range != nil {
		return cmp.Or(call.Request.Range.Threshold, 33)
	}
	return cmp.Or(call.Request.Threshold, 33)
}

var earliestPattern = regexp.MustCompile(`earliest height on this node is (\d+)`)
var searchedPattern = regexp.MustCompile(`(\d+) to (\d+)`)

func parseEarliestHeight(response *Response) (height uint64) {
	if match := earliestPattern.FindStringSubmatch(response.Message); match != nil {
		height, _ = strconv.ParseUint(match[1], 10, 64)
	}
	return height
}

func checkRecord(record *Record) *Checker {
	k := &Checker{Record: record, blocks: map[uint64]*Block{}, positions: map[string]Position{},
		accounts: map[string][]accountState{}, histories: map[string][]Position{}, submitted: map[string]*Transfer{}, firstSubmitTime: map[string]time.Duration{},
		transferIDs: map[*Transfer]string{}, observations: make([][maxThreshold + 1][]observation, len(record.Nodes)), accepted: map[nodeTransfer]*Call{},
		statusCalls: make([][]*Call, len(record.Nodes)), eventsByNode: make([][]Event, len(record.Nodes)), violations: map[string][]string{}, checkCounts: map[string]int{}}
	if record.verifiedSignatures == nil {
		record.verifiedSignatures = map[string]bool{}
	}
	slices.SortStableFunc(k.Calls, func(first, second *Call) int { return cmp.Compare(first.End, second.End) })
	for _, event := range k.Events {
		if event.Node >= 0 && event.Action != "disk_usage" {
			k.eventsByNode[event.Node] = append(k.eventsByNode[event.Node], event)
		}
	}
	k.collectTransfersAndBlocks()
	k.replayChain()
	for _, call := range k.Calls {
		k.checkCall(call)
	}
	k.checkEvents()
	k.checkAcceptedTransfers()
	k.checkReadiness()
	k.checkReadyNodes()
	k.checkSigners()
	return k
}

func (k *Checker) isSignatureValid(id string, transfer *Transfer) bool {
	isValid, isKnown := k.verifiedSignatures[id+transfer.Signature]
	if !isKnown {
		isValid = verifyTransferSignature(id, transfer)
		k.verifiedSignatures[id+transfer.Signature] = isValid
	}
	return isValid
}

func (k *Checker) collectTransfersAndBlocks() {
	for _, call := range k.Calls {
		for _, transfer := range call.Request.Transfers {
			id := k.transferIDs[transfer]
			if id == "" {
				id = computeTransferID(k.ChainID, transfer)
				k.transferIDs[transfer] = id
			}
			if first, found := k.firstSubmitTime[id]; call.Method == "Submit" && (!found || call.Start < first) && k.isSignatureValid(id, transfer) {
				k.submitted[id], k.firstSubmitTime[id] = transfer, call.Start
			}
		}
		for index := range call.Response.Blocks {
			if block := &call.Response.Blocks[index]; !call.Request.Range.HeadersOnly && k.blocks[block.Height] == nil {
				k.blocks[block.Height] = block
			}
		}
		if call.Method == "GetStatus" && call.isSuccess() {
			k.statusCalls[call.Node] = append(k.statusCalls[call.Node], call)
		}
	}
}

func (k *Checker) hasEvent(node int, action string, from, to time.Duration) bool {
	return slices.ContainsFunc(k.eventsByNode[node], func(event Event) bool { return event.Action == action && event.Time >= from && event.Time <= to })
}

// isStopping reports whether the process that has served call had got a signal to stop.
func (k *Checker) isStopping(call *Call) bool {
	return slices.ContainsFunc(k.eventsByNode[call.Node], func(event Event) bool {
		return event.Action == "stop" && event.Time <= call.End && !k.hasEvent(call.Node, "start", event.Time, call.Start)
	})
}

// isChangingRole reports whether call has ended because the node's own key joined or left the validator set.
func (k *Checker) isChangingRole(call *Call) bool {
	return k.hasEvent(call.Node, "role_change", call.End-time.Second, call.End+5*time.Second) && strings.Contains(call.Response.Message, "shutting down")
}

// observeFinality records that the response of call reported height final at threshold.
func (k *Checker) observeFinality(call *Call, height uint64, threshold int) {
	if height == 0 || !k.expect(threshold >= 1 && threshold <= maxThreshold, "threshold-range", call, "threshold is %d", threshold) {
		return
	}
	isNew := false
	for lower := threshold; lower >= 1; lower-- {
		list := &k.observations[call.Node][lower]
		if len(*list) > 0 && (*list)[len(*list)-1].height >= height {
			break
		}
		*list, isNew = append(*list, observation{call.End, height, call}), true
	}
	if isNew && (call.Tag == "final" || k.expect(height <= k.lastBlock, "P1-lost-height", call, "height %d is above the chain's last height %d", height, k.lastBlock)) && height <= k.lastBlock {
		k.expect(k.blocks[height].BlockTimeMs <= k.getWallTimeMs(call.End)+maxClockLeadMs, "time-ahead-of-clock", call, "height %d has the time %d", height, k.blocks[height].BlockTimeMs)
		// A certificate of a later epoch also proves the block, so every later set counts.
		weight, total := k.findGreatestShare(k.listSets()[min(getCommitEpoch(k.blocks[height].Commit), len(k.LaterSets)):], call.Node, k.firstProposalTime[height], call.End)
		if k.expect(3*weight > 2*total, "P8-minority-finalizes", call, "height %d is final with reachable weight %d of %d", height, weight, total) && !k.allowsEvidence() {
			k.expect(threshold <= 100*(3*weight-total)/(3*total), "P4-threshold-above-weight", call, "height %d has threshold %d with reachable weight %d of %d", height, threshold, weight, total)
		}
	}
}

// getReportedHeight returns the highest height that the node had reported at threshold before call started.
func (k *Checker) getReportedHeight(call *Call, threshold int) observation {
	list := k.observations[call.Node][threshold]
	if count := sort.Search(len(list), func(index int) bool { return list[index].time >= call.Start }); count > 0 {
		return list[count-1]
	}
	return observation{}
}

// describeContext names the faults since the earlier response, and the node's states around call.
func (k *Checker) describeContext(call *Call, earlier observation) (fault, state string) {
	fault = "same-process"
	if k.hasEvent(call.Node, "data_loss", earlier.call.Start, call.End) {
		fault = map[bool]string{true: "validator-data-loss", false: "observer-data-loss"}[k.getValidatorIndex(call.Node) >= 0]
	} else if k.hasEvent(call.Node, "start", earlier.call.Start, call.End) {
		fault = "restart"
	}
	statuses := k.statusCalls[call.Node]
	index := sort.Search(len(statuses), func(index int) bool { return statuses[index].End > call.Start })
	state = "ready"
	for index = max(index-1, 0); index < len(statuses); index++ {
		if status := statuses[index]; status.Response.State != "voting" && status.Response.State != "observing" && state != "catching_up" {
			state = status.Response.State
		} else if status.End < call.Start && k.hasEvent(call.Node, "start", status.Start, call.End) {
			state = "catching_up"
		}
		if statuses[index].Start > call.End {
			break
		}
	}
	return fault, state
}

// expectNotReported checks a response that treats height as not final at threshold.
func (k *Checker) expectNotReported(call *Call, rule string, height uint64, threshold int, description string) {
	if threshold > maxThreshold {
		return
	}
	earlier := k.getReportedHeight(call, threshold)
	if earlier.height < height {
		k.checkCounts[rule]++
		return
	}
	fault, state := k.describeContext(call, earlier)
	if strings.HasSuffix(fault, "data-loss") && isExcusedByDataLoss(call, rule, threshold == 33 && state == "ready") {
		rule = "note-" + rule
	}
	k.expect(false, fmt.Sprintf("%s [%s %s]", rule, fault, state), call, "%s, but %s reported height %d at %d%% at %.3fs", description, earlier.call.Method, earlier.height, threshold, earlier.time.Seconds())
}

// isExcusedByDataLoss reports whether a response that violates rule is still true at a node that has lost data.
// hasRegained is set if the node is ready, and has therefore regained the threshold of the earlier response.
func isExcusedByDataLoss(call *Call, rule string, hasRegained bool) bool {
	switch rule {
	case "refused-final-transfer:catching_up", "refused-final-transfer:no_quorum":
		// The reason describes the node, not the transfer.
		return true
	case "P3-final-height-falls":
		return call.Response.IsStale && !hasRegained
	}
	// A threshold is a lower bound, and the status unknown permits every result.
	return (rule == "threshold-falls" || rule == "unreachable-after-the-change" || strings.HasPrefix(rule, "resend-not-final:")) && !hasRegained
}

func (k *Checker) checkEntry(call *Call, entry *PositionedEntry, hasPath bool) bool {
	if entry.Height > k.lastBlock && call.Tag == "final" {
		return false
	}
	if block := k.blocks[entry.Height]; entry.CollectedFees > 0 {
		return k.expect(block != nil && entry.CollectedFees == k.Fee*uint64(len(block.Entries)) && entry.BlockTimeMs == block.BlockTimeMs, "receipt", call, "height %d has collected_fees %d", entry.Height, entry.CollectedFees)
	}
	position, found := k.positions[entry.Entry.ID]
	if !k.expect(found && position == entry.Position && k.blocks[position.Height].Entries[position.Index].Outcome == entry.Entry.Outcome, "P1-final-result", call,
		"%s is reported at %v as %s, the chain has it at %v", entry.Entry.ID, entry.Position, entry.Entry.Outcome, position) {
		return false
	}
	k.expect(entry.Receipt == k.blocks[entry.Height].Receipt, "receipt", call, "%s has %+v, expected %+v", entry.Entry.ID, entry.Receipt, k.blocks[entry.Height].Receipt)
	if transfer := entry.Entry.Transfer; transfer != nil {
		k.expect(*transfer == *k.submitted[entry.Entry.ID], "transfer-fields", call, "fields of %s differ from the submitted ones", entry.Entry.ID)
	}
	return !hasPath || k.expect(verifyOutcome(k.blocks[entry.Height].Commit, entry.Entry.ID, entry.Entry.Outcome, entry.Index, entry.Path), "path", call, "invalid path for %s", entry.Entry.ID)
}

func (k *Checker) checkFinalResult(call *Call, result *Result) {
	k.expect(result.Threshold >= getThreshold(call), "P4-threshold", call, "result has threshold %d", result.Threshold)
	if k.checkEntry(call, &PositionedEntry{Entry: Entry{ID: result.ID, Outcome: result.Outcome}, Position: Position{result.Height, result.Index}, Path: result.Path, Receipt: result.Receipt}, call.Request.WithPath) {
		k.expectNotReported(call, "threshold-falls", result.Height, result.Threshold+1, fmt.Sprintf("height %d has threshold %d", result.Height, result.Threshold))
		k.observeFinality(call, result.Height, result.Threshold)
	}
}

var errorCodesByMethod = map[string]string{
	"Submit": "", "GetStatus": "", "ListEvidence": "", "GetAccount": "unavailable", "LookupTransfer": "not_found unavailable out_of_range", "ReadBlocks": "unavailable out_of_range",
	"GetProof": "not_found unavailable out_of_range deadline_exceeded", "GetCommitChain": "not_found unavailable out_of_range deadline_exceeded",
	"ListAccountTransfers": "unavailable out_of_range failed_precondition", "GetExpiryProofs": "unavailable out_of_range deadline_exceeded",
	"GetTransferParameters": "unavailable", "GetAccountProofs": "unavailable",
}

func (k *Checker) checkCall(call *Call) {
	response := &call.Response
	if call.HTTPStatus == 0 || strings.HasPrefix(call.Method, "/") {
		return
	}
	k.checkCounts["calls:"+call.Method]++
	if !call.isSuccess() && (k.isStopping(call) || k.isChangingRole(call)) {
		return
	}
	if epoch := parseLimitingEpoch(response); epoch != 0 {
		k.checkThresholdRefusal(call, epoch)
		return
	}
	if !call.isSuccess() && response.Code != "resource_exhausted" {
		k.expect(slices.Contains(strings.Fields(errorCodesByMethod[call.Method]), response.Code), "error-code "+response.Code, call, "%s", response.Message)
	}
	if response.Code == "unavailable" {
		_, state := k.describeContext(call, observation{call: call})
		k.expect(state != "ready", fmt.Sprintf("note-unavailable-while-ready %s %s", call.Method, response.Message[strings.LastIndex(response.Message, " ")+1:]), call, "%s", response.Message)
	}
	switch call.Method {
	case "Submit":
		if call.isSuccess() && k.expect(len(response.Results) == len(call.Request.Transfers), "result-order", call, "result count is %d", len(response.Results)) {
			for index := range response.Results {
				k.checkSubmitResult(call, call.Request.Transfers[index], &response.Results[index])
			}
		}
	case "LookupTransfer", "GetProof":
		k.checkLookup(call)
	case "GetCommitChain":
		k.checkCommitChain(call, call.Request.Height)
	case "GetAccount", "GetAccountProofs", "GetExpiryProofs", "GetTransferParameters":
		if call.isSuccess() {
			map[string]func(*Call){"GetAccount": k.checkAccount, "GetAccountProofs": k.checkEnclosingProofs,
				"GetExpiryProofs": k.checkExpiryProofs, "GetTransferParameters": k.checkTransferParameters}[call.Method](call)
		}
	case "ListAccountTransfers":
		k.checkHistory(call)
	case "ReadBlocks":
		k.checkBlocks(call)
	case "GetStatus":
		if call.isSuccess() {
			k.expect(response.State != "halted" || k.hasEvent(call.Node, "allow_evidence", 0, call.End), "P9-halted", call, "%s", response.Reason)
			if response.State == "voting" || response.State == "observing" {
				k.expectNotReported(call, "P3-status-height-falls", response.FinalizedHeight+1, response.Threshold, fmt.Sprintf("%s at height %d", response.State, response.FinalizedHeight))
			}
			k.observeFinality(call, response.FinalizedHeight, response.Threshold)
		}
	case "ListEvidence":
		seen := map[int]bool{}
		k.checkCounts["P7-evidence"]++
		for _, evidence := range response.Evidence {
			k.expect(k.hasEvent(evidence.ValidatorIndex, "allow_evidence", 0, call.End), "P7-evidence", call, "validator %d signed twice in era %d", evidence.ValidatorIndex, evidence.Era)
			k.expect(!seen[evidence.ValidatorIndex] && k.verifyEvidence(evidence), "P5-evidence-once", call, "record of validator %d is repeated or invalid", evidence.ValidatorIndex)
			seen[evidence.ValidatorIndex] = true
			if key := (nodeTransfer{call.Node, fmt.Sprint("evidence", evidence.ValidatorIndex)}); k.accepted[key] == nil {
				k.accepted[key] = call
			}
		}
		for index := range k.Nodes {
			if earlier := k.accepted[nodeTransfer{call.Node, fmt.Sprint("evidence", index)}]; earlier != nil && earlier.End < call.Start && call.isSuccess() {
				fault, state := k.describeContext(call, observation{call: earlier})
				k.expect(seen[index] || (strings.HasSuffix(fault, "data-loss") && state != "ready"), fmt.Sprintf("evidence-kept [%s %s]", fault, state), call, "record of validator %d is missing", index)
			}
		}
	}
}

// getAcceptingCall returns an earlier call in which the process that serves call took the transfer, or nil.
func (k *Checker) getAcceptingCall(call *Call, id string) *Call {
	if earlier := k.accepted[nodeTransfer{call.Node, id}]; earlier != nil && !k.hasEvent(call.Node, "start", earlier.Start, call.End) && earlier.End < call.Start {
		return earlier
	}
	return nil
}

func (k *Checker) checkSubmitResult(call *Call, transfer *Transfer, result *Result) {
	id := k.transferIDs[transfer]
	k.expect(result.ID == id, "result-order", call, "id is %s, expected %s", result.ID, id)
	k.checkCounts["result:"+result.Status+":"+result.Reason]++
	if result.Status == "final" {
		k.checkFinalResult(call, result)
		return
	}
	if result.Status == "expired" {
		k.expect(k.isSignatureValid(id, transfer) && !result.Retryable, "expired-result", call, "%s is forged or retryable", id)
		k.checkExpiry(call, id, transfer)
		return
	}
	position, isOrdered := k.positions[id]
	isPermanent := slices.Contains([]string{"invalid_signature", "invalid_transfer", "invalid_recipient", "fee_too_low", "threshold_unreachable"}, result.Reason)
	k.expect(result.Retryable != isPermanent && (result.Status == "refused" || result.Status == "unknown"), "retryable", call, "%s %s has retryable=%t", result.Status, result.Reason, result.Retryable)
	if isOrdered && result.Reason != "pruned" && !k.hasEvent(call.Node, "stop", call.Start-time.Second, call.End) {
		rule, threshold := "resend-not-final:"+result.Reason, getThreshold(call)
		if result.Status == "refused" {
			rule, threshold = "refused-final-transfer:"+result.Reason, 1
		} else if call.Request.TimeoutMs < 300 || !k.holdsBlockLater(call, position.Height) {
			rule = "note-" + rule
		}
		k.expectNotReported(call, rule, position.Height, threshold, fmt.Sprintf("%.8s of height %d is %s %s", id, position.Height, result.Status, result.Reason))
	}
	switch result.Reason {
	case "timeout":
		if k.getAcceptingCall(call, id) == nil {
			k.accepted[nodeTransfer{call.Node, id}] = call
		}
		if call.Start-k.firstSubmitTime[id] == 0 && call.Tag == "single" {
			k.checkMinority(call, 20*time.Second, "minority-accepts")
		}
	case "invalid_transfer":
		k.expect(transfer.Amount == 0, "refusal-cause", call, "%s is invalid_transfer with amount %d", id, transfer.Amount)
	case "threshold_unreachable":
		k.expect(k.hasLimitingTransition(call, 0, getThreshold(call)), "refusal-cause", call, "%s is threshold_unreachable, but no transition is below %d%%", id, getThreshold(call))
	case "fee_too_low":
		k.expect(transfer.MaxFee < k.Fee, "refusal-cause", call, "%s is fee_too_low with max_fee %d", id, transfer.MaxFee)
	case "insufficient_funds", "uncovered_limit":
		k.expect(call.Tag != "single" && call.Tag != "probe", "refusal-cause", call, "%s is %s, but is the only transfer of a funded account", id, result.Reason)
	case "not_yet_valid":
		if block := k.blocks[k.getReportedHeight(call, 33).height]; block != nil && !k.hasEvent(call.Node, "data_loss", 0, call.End) {
			k.expect(transfer.ExpiresAt > block.BlockTimeMs/1000+k.ExpiryWindowSeconds, "refusal-cause", call, "%s is not_yet_valid after the node has reported height %d", id, block.Height)
		}
	case "unknown_recipient":
		k.expect(call.Request.HasHexRecipients, "refusal-cause", call, "%s is unknown_recipient with a Bech32m address", id)
		if states := k.accounts[transfer.Recipient]; len(states) > 0 && k.expect(states[0].height > 0, "unknown-recipient", call, "the recipient is a genesis account") {
			k.expectNotReported(call, "unknown-recipient", states[0].height, 1, fmt.Sprintf("the recipient exists from height %d", states[0].height))
		}
	case "invalid_signature":
		k.expect(!k.isSignatureValid(id, transfer), "invalid-signature", call, "%s has a valid signature", id)
	case "invalid_recipient":
		k.expect(transfer.Recipient == invalidAddress, "invalid-recipient", call, "%s has a valid recipient", id)
	case "unknown_sender":
		if states := k.accounts[transfer.Sender]; len(states) > 0 && k.expect(states[0].height > 0, "unknown-sender", call, "the sender is a genesis account") {
			k.expectNotReported(call, "unknown-sender", states[0].height, 1, fmt.Sprintf("the sender exists from height %d", states[0].height))
		}
	case "pruned":
		if isOrdered {
			k.checkAbsentBlock(call, position.Height, "pruned-result")
		} else {
			k.expect(k.findExpiryHeight(transfer) <= k.lastBlock, "pruned-result", call, "%s is neither final nor expired", id)
		}
	}
	if earlier := k.getAcceptingCall(call, id); result.Status == "refused" && earlier != nil && result.Reason != "invalid_signature" &&
		// A change of its role opens the stores again, and the node readmits its transfers only once it is in service.
		(result.Reason != "catching_up" || !k.hasEvent(call.Node, "role_change", earlier.Start, call.End)) &&
		// Transfers from other nodes can spend the funds, and then the pool evicts this one.
		k.Balances[transfer.Sender] >= hotBalance && transfer.Amount < hotBalance {
		k.expect(false, "refused-after-accepted", call, "%.8s is refused with %s, but was accepted at %.3fs", id, result.Reason, earlier.End.Seconds())
	}
	k.checkCounts["refused-after-accepted"]++
}

func isFundsReason(reason string) bool {
	return reason == "insufficient_funds" || reason == "uncovered_limit" || reason == "unknown_sender"
}

// listStoredRanges returns the heights that a response shows to be stored.
func listStoredRanges(call *Call) (ranges [][2]uint64) {
	if blocks := call.Response.Blocks; len(blocks) > 0 {
		return [][2]uint64{{blocks[0].Height, blocks[len(blocks)-1].Height}}
	}
	if _, searched, found := strings.Cut(call.Response.Message, "the heights searched are "); found {
		for _, match := range searchedPattern.FindAllStringSubmatch(searched, -1) {
			first, _ := strconv.ParseUint(match[1], 10, 64)
			last, _ := strconv.ParseUint(match[2], 10, 64)
			ranges = append(ranges, [2]uint64{first, last})
		}
	}
	return ranges
}

func containsHeight(ranges [][2]uint64, height uint64) bool {
	return slices.ContainsFunc(ranges, func(stored [2]uint64) bool { return stored[0] <= height && height <= stored[1] })
}

// holdsBlockLater reports whether the node's next list of searched heights has height, without a data loss in between.
func (k *Checker) holdsBlockLater(call *Call, height uint64) bool {
	for _, later := range k.Calls[sort.Search(len(k.Calls), func(index int) bool { return k.Calls[index].End > call.End }):] {
		if later.Node == call.Node && later.Start > call.End && strings.Contains(later.Response.Message, "heights searched") {
			return containsHeight(listStoredRanges(later), height) && !k.hasEvent(call.Node, "data_loss", call.Start, later.End) &&
				(!k.Nodes[call.Node].IsArchive || !k.hasEvent(call.Node, "data_loss", 0, call.End))
		}
	}
	return false
}

// isFirstFetchedLater reports whether the node has fetched height after the start of call, and had not listed it before.
func (k *Checker) isFirstFetchedLater(call *Call, height uint64) bool {
	isFetched := slices.ContainsFunc(k.eventsByNode[call.Node], func(event Event) bool {
		var first, last uint64
		_, err := fmt.Sscan(event.Detail, &first, &last)
		return event.Action == "backfill" && err == nil && event.Time >= call.Start && first <= height && height <= last
	})
	return isFetched && !k.wasListedBefore(call, height)
}

// wasListedBefore reports whether a response before call shows height to be stored, without a data loss in between.
func (k *Checker) wasListedBefore(call *Call, height uint64) bool {
	return slices.ContainsFunc(k.Calls, func(earlier *Call) bool {
		return earlier.Node == call.Node && earlier.End < call.Start && containsHeight(listStoredRanges(earlier), height) &&
			!k.hasEvent(call.Node, "data_loss", earlier.Start, call.End)
	})
}

// checkAbsentBlock checks a response that claims that the node lacks height. An archive fills every gap, and
// another node the start of a gap, for the proof of the blocks before it.
func (k *Checker) checkAbsentBlock(call *Call, height uint64, rule string) {
	isTrue := !k.holdsBlockLater(call, height) || k.isFirstFetchedLater(call, height) ||
		// An archive does not log what it fetches.
		(k.Nodes[call.Node].IsArchive && !k.wasListedBefore(call, height))
	k.expect(isTrue, rule, call, "height %d is reported as absent, but is stored later: %s", height, call.Response.Message)
}

func (k *Checker) checkPruned(call *Call, height uint64) {
	if earliest := parseEarliestHeight(&call.Response); call.Response.Code == "out_of_range" &&
		k.expect(earliest > height, "pruned", call, "height %d: %s", height, call.Response.Message) {
		k.checkAbsentBlock(call, height, "pruned-but-stored "+call.Method)
	}
}

func (k *Checker) checkLookup(call *Call) {
	response, id := &call.Response, call.Request.ID
	position, isOrdered := k.positions[id]
	description := fmt.Sprintf("%.8s of height %d is %s", id, position.Height, cmp.Or(response.Code, "pending"))
	switch {
	case response.Result != nil && response.Result.Status == "final":
		k.expect(response.Result.ID == id, "result-id", call, "id is %s", response.Result.ID)
		k.checkFinalResult(call, response.Result)
	case response.Entry != nil:
		if k.expect(response.Entry.Entry.ID == id, "result-id", call, "id is %s", response.Entry.Entry.ID) && k.checkEntry(call, response.Entry, true) {
			k.checkCommitChain(call, response.Entry.Height)
		}
	case !isOrdered:
		k.expect(response.Result == nil || k.submitted[id] != nil, "pending", call, "%s is pending but has no valid signature", id)
	case response.Result != nil:
		k.expectNotReported(call, "P3-final-becomes-pending", position.Height, getThreshold(call), description)
	case strings.Contains(response.Message, "is pending"):
		k.expectNotReported(call, "P3-final-becomes-pending", position.Height, 1, description)
	case strings.Contains(response.Message, "heights searched"):
		k.expect(!containsHeight(listStoredRanges(call), position.Height), "not-found-in-searched-heights", call, "%s: %s", description, response.Message)
		if ranges := listStoredRanges(call); len(ranges) > 0 && position.Height > ranges[len(ranges)-1][1] && !strings.Contains(response.Message, "more ranges") {
			k.expectNotReported(call, "P3-final-becomes-not-found", position.Height, k.Nodes[call.Node].Threshold, description)
		}
	case response.Code == "unavailable" && call.Method == "LookupTransfer":
		if k.holdsBlockLater(call, position.Height) {
			k.expectNotReported(call, "note-final-becomes-unavailable", position.Height, getThreshold(call), description)
		}
	case call.Method == "GetProof":
		k.checkCommitChain(call, position.Height)
	default:
		k.checkPruned(call, position.Height)
	}
}

func (k *Checker) checkCommitChain(call *Call, height uint64) {
	if !call.isSuccess() {
		k.checkPruned(call, height)
		if earlier := k.getReportedHeight(&Call{Node: call.Node, Start: call.Start - 3*time.Second}, getThreshold(call)); height > 0 && earlier.height > height+8 &&
			(call.Response.Code == "deadline_exceeded" || call.Response.Code == "not_found") {
			k.expect(false, map[bool]string{true: "no-certificate ", false: "note-no-certificate-above-33 "}[getThreshold(call) <= 33]+call.Response.Code, call,
				"height %d was final at that threshold 3s earlier (summit accepted: %t): %s", earlier.height, call.Request.AcceptSummitProof, call.Response.Message)
		}
		return
	}
	k.checkCounts["no-certificate"]++
	chain := call.Response.CommitChain
	commits, threshold, err := k.verifyCommitChain(chain)
	if !k.expect(err == nil, "proof", call, "%v", err) {
		return
	}
	k.checkCounts[map[bool]string{true: "proofs:summit", false: "proofs:certificate"}[len(chain.SummitProof) > 0]]++
	k.expect(threshold >= getThreshold(call), "P4-proof-threshold", call, "proof has threshold %d", threshold)
	k.expect((height == 0 || getCommitHeight(commits[0]) == height) && (call.Request.AcceptSummitProof || len(chain.SummitProof) == 0), "commit-chain", call, "chain starts at height %d, expected %d", getCommitHeight(commits[0]), height)
	last := commits[len(commits)-1]
	block := k.blocks[getCommitHeight(last)]
	k.expect(block != nil && bytes.Equal(block.Commit, last), "P2-proved-commit", call, "proved commit of height %d is not in the chain", getCommitHeight(last))
}

func comparePositions(first, second Position) int {
	return cmp.Or(cmp.Compare(first.Height, second.Height), cmp.Compare(first.Index, second.Index))
}

func (k *Checker) checkHistory(call *Call) {
	response, from, node := &call.Response, *cmp.Or(call.Request.From, &Position{}), k.Nodes[call.Node]
	k.expect((response.Code == "failed_precondition") != node.IsArchive, "archive-only", call, "code is %q", response.Code)
	if k.checkPruned(call, max(from.Height, 1)); !call.isSuccess() {
		return
	}
	expected := k.histories[call.Request.Address]
	first, _ := slices.BinarySearchFunc(expected, from, comparePositions)
	expected = expected[first:]
	k.expect(len(response.Entries) <= cmp.Or(call.Request.Limit, 100), "limit", call, "page has %d entries", len(response.Entries))
	for index := range response.Entries {
		entry := &response.Entries[index]
		if !k.expect(len(expected) > 0 && entry.Position == expected[0], "history", call, "entry %d is at %v, expected %v", index, entry.Position, expected[:min(1, len(expected))]) || !k.checkEntry(call, entry, call.Request.WithPath) {
			return
		}
		expected = expected[1:]
		k.observeFinality(call, entry.Height, node.Threshold)
	}
	if next := response.Next; next != nil {
		k.expect(comparePositions(*next, from) > 0 && (len(expected) == 0 || comparePositions(*next, expected[0]) <= 0) &&
			(len(response.Entries) == 0 || comparePositions(*next, response.Entries[len(response.Entries)-1].Position) > 0), "next", call, "next is %v from %v", *next, from)
	} else if len(expected) > 0 {
		k.expect(expected[0].Height > response.FinalHeight, "history-incomplete", call, "last page omits %v with final_height %d", expected[0], response.FinalHeight)
		k.expectNotReported(call, "history-incomplete", expected[0].Height, node.Threshold, fmt.Sprintf("last page omits %v", expected[0]))
	}
}

func (k *Checker) checkBlocks(call *Call) {
	response, requested := &call.Response, call.Request.Range
	from := max(requested.FromHeight, 1)
	if call.Tag == "final" && k.Nodes[call.Node].IsArchive {
		k.expect(response.Code != "out_of_range", "archive-gap", call, "from height %d: %s", from, response.Message)
	}
	if k.checkPruned(call, from); !call.isSuccess() {
		return
	}
	// An archive that has lost data and reaches no validator serves its blocks without a final height.
	omitsFinalHeight := response.FinalHeight == 0 && response.IsStale && k.Nodes[call.Node].IsArchive &&
		(k.hasEvent(call.Node, "data_loss", 0, call.End) || k.hasEvent(call.Node, "move", 0, call.End))
	if !omitsFinalHeight {
		k.expectNotReported(call, "P3-final-height-falls", response.FinalHeight+1, getThreshold(call), fmt.Sprintf("final_height is %d", response.FinalHeight))
	}
	k.expect(len(response.Blocks) > 0 || from > response.FinalHeight, "prefix", call, "no block from height %d with final_height %d", from, response.FinalHeight)
	for index, block := range response.Blocks {
		k.expect(block.Height == from+uint64(index) && (omitsFinalHeight || block.Height <= response.FinalHeight) && (requested.ToHeight == 0 || block.Height <= requested.ToHeight), "prefix", call, "block %d has height %d", index, block.Height)
		k.expect(block.Threshold >= getThreshold(call), "P4-threshold", call, "height %d has threshold %d", block.Height, block.Threshold)
		expected := k.blocks[block.Height]
		if expected == nil {
			continue
		}
		k.expect(block.Hash == expected.Hash && bytes.Equal(block.Commit, expected.Commit) && block.Era == expected.Era && block.Round == expected.Round && block.Proposer == expected.Proposer && block.Receipt == expected.Receipt &&
			(requested.HeadersOnly || slices.EqualFunc(block.Entries, expected.Entries, func(first, second Entry) bool {
				return first.ID == second.ID && first.Outcome == second.Outcome && (!requested.WithTransfers || (first.Transfer != nil && k.submitted[first.ID] != nil && *first.Transfer == *k.submitted[first.ID]))
			})), "P2-single-order", call, "height %d is %s, elsewhere %s", block.Height, block.Hash, expected.Hash)
		if index == len(response.Blocks)-1 {
			k.expectNotReported(call, "threshold-falls", block.Height, block.Threshold+1, fmt.Sprintf("height %d has threshold %d", block.Height, block.Threshold))
		}
		k.observeFinality(call, block.Height, block.Threshold)
	}
	k.observeFinality(call, response.FinalHeight, getThreshold(call))
}

func (k *Checker) listFailedRules() (rules []string) {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(k.violations)), func(rule string) bool { return strings.HasPrefix(rule, "note") })
}

func (k *Checker) printReport() {
	var counts []string
	for _, rule := range slices.Sorted(maps.Keys(k.checkCounts)) {
		counts = append(counts, fmt.Sprintf("%s=%d", rule, k.checkCounts[rule]))
	}
	fmt.Printf("COUNTS blocks=%d %s\n", k.lastBlock, strings.Join(counts, " "))
	for _, rule := range slices.Sorted(maps.Keys(k.violations)) {
		messages := k.violations[rule]
		fmt.Printf("%s %s x%d\n", map[bool]string{true: "NOTE", false: "VIOLATION"}[strings.HasPrefix(rule, "note")], rule, len(messages))
		for _, index := range slices.Compact([]int{0, len(messages) / 2, len(messages) - 1}) {
			fmt.Printf("    %.500s\n", messages[index])
		}
	}
}
