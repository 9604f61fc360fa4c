//go:build linux

package main

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

func (k *Checker) allowsEvidence() bool {
	return slices.ContainsFunc(k.Events, func(event Event) bool { return event.Action == "allow_evidence" })
}

// sumReachableWeight returns an upper bound of the weight that can sign a unit after from which reaches node before to.
func (k *Checker) sumReachableWeight(set ValidatorSet, node int, from, to time.Duration) (weight int) {
	var running uint64
	blocked := make([]uint64, len(k.Nodes))
	for _, event := range k.Events {
		isBefore := event.Time < from-50*time.Millisecond
		switch {
		case event.Time > to:
		case event.Action == "start" || event.Action == "resume":
			running |= 1 << event.Node
		case (event.Action == "exit" || event.Action == "pause") && isBefore:
			running &^= 1 << event.Node
		case event.Action == "filter":
			for index, mask := range event.Blocked {
				if blocked[index] &= mask; isBefore {
					blocked[index] = mask
				}
			}
		}
	}
	reached, isCounted := []int{node}, map[int]bool{}
	for _, event := range k.eventsByNode[node] {
		// A copy of a home brings the units that have reached its source.
		source := slices.IndexFunc(k.Nodes, func(spec NodeSpec) bool { return event.Detail == clonePrefix+spec.Name })
		if source >= 0 && from <= event.Time && event.Time <= to && !slices.Contains(reached, source) {
			reached = append(reached, source)
		}
	}
	for index := 0; index < len(reached); index++ {
		validator := k.getValidatorIndex(reached[index])
		if validator >= 0 && !isCounted[validator] {
			weight, isCounted[validator] = weight+set[validator].Weight, true
		}
		for source := range k.Nodes {
			if (index == 0 || validator >= 0) && running>>source&1 == 1 && blocked[source]>>reached[index]&1 == 0 && !slices.Contains(reached, source) {
				reached = append(reached, source)
			}
		}
	}
	return weight
}

// findGreatestShare returns the result of sumReachableWeight, and the total weight, for the set in which their ratio is greatest.
func (k *Checker) findGreatestShare(sets []ValidatorSet, node int, from, to time.Duration) (weight, total int) {
	for _, set := range sets {
		if setWeight, setTotal := k.sumReachableWeight(set, node, from, to), set.getTotalWeight(); setWeight*total >= weight*setTotal {
			weight, total = setWeight, setTotal
		}
		if weight == total {
			break
		}
	}
	return weight, total
}

func (k *Checker) checkMinority(call *Call, limit time.Duration, rule string) {
	weight, total := k.findGreatestShare(k.listSets(), call.Node, call.Start-limit, call.End)
	k.expect(3*weight > 2*total || k.hasEvent(call.Node, "resume", call.Start-limit, call.End), rule, call, "reachable weight has been %d of %d for %s; state %s %s", weight, total, limit, call.Response.State, call.Response.Reason)
}

func (k *Checker) checkEvents() {
	for _, event := range k.Events {
		if event.Node < 0 {
			continue
		}
		description := fmt.Sprintf("%.3fs %s %s", event.Time.Seconds(), k.Nodes[event.Node].Name, event.Detail)
		switch event.Action {
		case "start", "crash":
			k.expect(event.Action == "start", "P9-crash", nil, "%s", description)
		case "not_ready":
			k.expect(false, "P9-no-return", nil, "%s", description)
		case "penalty":
			k.expect(k.allowsEvidence(), "honest-peer-penalized", nil, "%s", description)
		case "scenario_failure":
			rule, _, _ := strings.Cut(event.Detail, ":")
			k.expect(false, "scenario:"+rule, nil, "%s", description)
		case "disk_usage":
			var byteCount int
			_, err := fmt.Sscan(event.Detail, &byteCount)
			requireSuccess(err)
			k.expect(byteCount <= k.Nodes[event.Node].DiskCapMiB<<20, "note-above-disk-cap", nil, "%s", description)
		case "expect_finality":
			k.checkResumptionRounds(event)
			index := slices.IndexFunc(k.Calls, func(call *Call) bool {
				return call.Node == event.Node && call.Tag == "probe" && call.Start >= event.Time && len(call.Response.Results) == 1 && call.Response.Results[0].Status == "final"
			})
			if k.expect(index >= 0, "P8-no-resumption", nil, "%s finalized no new transfer", description) {
				k.expect(k.Calls[index].End-event.Time <= 10*time.Second, "resumption-after-10s", nil, "%s finalized a new transfer after %s", description, k.Calls[index].End-event.Time)
			}
		}
	}
}

// checkAcceptedTransfers requires that a transfer that is never resent is ordered if its entry process finalizes a later probe before the expiry.
func (k *Checker) checkAcceptedTransfers() {
	var probes []*Call
	for _, call := range k.Calls {
		if call.Tag == "probe" && len(call.Response.Results) == 1 && call.Response.Results[0].Status == "final" {
			probes = append(probes, call)
		}
	}
	for _, call := range k.Calls {
		if call.Tag != "single" || len(call.Response.Results) != 1 {
			continue
		}
		result := call.Response.Results[0]
		position, isOrdered := k.positions[result.ID]
		if result.Status == "refused" {
			k.expect(!isOrdered, "refused-but-ordered", call, "%s was only refused, with %s", result.ID, result.Reason)
		}
		index := slices.IndexFunc(probes, func(probe *Call) bool {
			return probe.Node == call.Node && k.firstSubmitTime[probe.Response.Results[0].ID] > call.End
		})
		if result.Reason == "timeout" && index >= 0 && k.isUsableAt(call.Request.Transfers[0], probes[index].End+time.Second) && !k.hasEvent(call.Node, "exit", call.Start, probes[index].End+time.Second) {
			k.expect(isOrdered, "P11-accepted-not-final", call, "%s is in no block", result.ID)
			k.expect(position.Height <= probes[index].Response.Results[0].Height+40, "note-accepted-final-late", call, "height is %d, that of a later probe %d", position.Height, probes[index].Response.Results[0].Height)
		}
	}
}

// isUsableAt reports whether leaders must still take transfer. They may omit it in the last quarter of its window.
func (k *Checker) isUsableAt(transfer *Transfer, at time.Duration) bool {
	return k.getWallTimeMs(at)+250*k.ExpiryWindowSeconds < 1000*transfer.ExpiresAt
}

// checkSigners requires that no two nodes of one key vote in the same era.
func (k *Checker) checkSigners() {
	voters := map[[2]uint64]int{}
	for node, statuses := range k.statusCalls {
		for _, call := range statuses {
			if key := [2]uint64{uint64(k.getValidatorIndex(node)), call.Response.Era}; call.Response.State == "voting" && !k.allowsEvidence() {
				voter, isKnown := voters[key]
				k.expect(!isKnown || voter == node, "P7-two-signers", call, "%s also votes in era %d", k.Nodes[voter].Name, call.Response.Era)
				if !isKnown {
					voters[key] = node
				}
			}
		}
	}
}

// checkReadiness compares each health check with the two GetStatus calls around it.
func (k *Checker) checkReadiness() {
	recent := make([][2]*Call, len(k.Nodes))
	for _, call := range k.Calls {
		if call.Tag != "monitor" {
			continue
		}
		before, health := recent[call.Node][0], recent[call.Node][1]
		recent[call.Node] = [2]*Call{health, call}
		state := call.Response.State
		if state == "voting" || state == "observing" {
			k.checkMinority(call, 14*time.Second, "ready-without-quorum")
		}
		if before == nil || !strings.HasPrefix(health.Method, "/") || health.HTTPStatus == 0 || state == "" || before.Response.State != state || before.Response.IsVoting != call.Response.IsVoting || call.End-before.Start > 50*time.Millisecond {
			continue
		}
		// After a loss of data or a move, a node takes transfers before it has reached its own threshold.
		if state == "catching_up" && !call.Response.IsVoting && health.Method == "/readyz" && k.Nodes[call.Node].Threshold > 33 &&
			(k.hasEvent(call.Node, "data_loss", 0, call.End) || k.hasEvent(call.Node, "move", 0, call.End)) {
			continue
		}
		if state == "observing" && health.Method == "/readyz" && health.HTTPStatus == 503 && k.mayHaveOverdueRead(health) {
			continue
		}
		isExpectedHealthy := state == "voting" || call.Response.IsVoting || (state == "observing" && health.Method == "/readyz") || health.Method == "/healthz"
		k.expect(health.HTTPStatus == map[bool]int{true: 200, false: 503}[isExpectedHealthy], "readyz", health, "HTTP status is %d in the state %s", health.HTTPStatus, state)
	}
}

func (k *Checker) getNetworkHeight(at time.Duration) (height uint64) {
	for node := range k.Nodes {
		height = max(height, k.getReportedHeight(&Call{Node: node, Start: at}, 33).height)
	}
	return height
}

// checkResumptionRounds counts the rounds that the network's highest round advances after a repair before a new block is final.
func (k *Checker) checkResumptionRounds(event Event) {
	var atRepair, highest Response
	height := k.getNetworkHeight(event.Time)
	for _, call := range k.Calls[sort.Search(len(k.Calls), func(index int) bool { return k.Calls[index].End > event.Time-time.Minute }):] {
		if call.Method != "GetStatus" || !call.isSuccess() {
			continue
		}
		if call.End > event.Time && k.getNetworkHeight(call.End+200*time.Millisecond) > height {
			break
		}
		if status := call.Response; status.Era > highest.Era || (status.Era == highest.Era && status.Round > highest.Round) {
			highest = status
		}
		if call.End <= event.Time {
			atRepair = highest
		}
	}
	if highest.Era != atRepair.Era {
		atRepair.Round = 0
	}
	k.expect(highest.Round-atRepair.Round <= 10, "P8-resumption-after-10-rounds", nil, "%.3fs: era %d round %d, then era %d round %d without a new final block", event.Time.Seconds(), atRepair.Era, atRepair.Round, highest.Era, highest.Round)
}

// isReadyThroughout reports whether every status of one process from from to to is voting or observing.
func (k *Checker) isReadyThroughout(node int, from, to time.Duration) bool {
	statuses, last := k.statusCalls[node], from
	for _, status := range statuses[sort.Search(len(statuses), func(index int) bool { return statuses[index].End > from }):] {
		if status.End-last > 2*time.Second || (status.Response.State != "voting" && status.Response.State != "observing") {
			return false
		}
		if last = status.End; last > to {
			return !k.hasEvent(node, "start", from, to)
		}
	}
	return false
}

// checkReadyNodes requires that a node that reports itself ready is current and finalizes what it accepts.
func (k *Checker) checkReadyNodes() {
	const limit = 15 * time.Second
	for _, call := range k.Calls {
		if call.Tag == "single" && len(call.Response.Results) == 1 && call.Response.Results[0].Reason == "timeout" &&
			k.isUsableAt(call.Request.Transfers[0], call.End+limit) && k.isReadyThroughout(call.Node, call.Start, call.End+limit) {
			position, isOrdered := k.positions[call.Response.Results[0].ID]
			k.expect(isOrdered && position.Height <= k.getNetworkHeight(call.End+limit), "ready-but-not-finalizing", call, "transfer is not final after %s; its height is %d", limit, position.Height)
		}
		if call.Method == "GetAccount" && call.isSuccess() && k.Nodes[call.Node].Threshold <= 33 {
			maxLag := map[bool]time.Duration{true: limit, false: 6 * time.Second}[k.getValidatorIndex(call.Node) >= 0]
			expected := k.getNetworkHeight(call.Start - maxLag)
			k.expect(call.Response.Height+1 >= expected || !k.isReadyThroughout(call.Node, call.Start-time.Second, call.End+500*time.Millisecond), "ready-but-stale", call, "height is %d, and %d was final %s earlier", call.Response.Height, expected, maxLag)
		}
	}
}
