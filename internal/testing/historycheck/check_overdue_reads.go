//go:build linux

package main

import (
	"slices"
	"strings"
	"time"
)

// overdueReadDelay is the time without a confirmed read after which an observer fails /readyz.
const overdueReadDelay = 15 * time.Second

// hasLinkFault reports whether a filter or a rate limit was in effect at any time in [from, to].
func (k *Checker) hasLinkFault(from, to time.Duration) bool {
	isActive := map[string]bool{}
	for _, event := range k.Events {
		// A filter without Detail only precedes the event of the change.
		if event.Time > to || event.Detail == "" || event.Action != "filter" && event.Action != "rate_limit" {
			continue
		}
		isFault := !strings.HasPrefix(event.Detail, "heal ") && !strings.HasPrefix(event.Detail, "0 kbit/s")
		if isFault || event.Time < from {
			isActive[event.Action] = isFault
		}
	}
	return isActive["filter"] || isActive["rate_limit"]
}

// hasReadFault reports whether [from, to] has a link fault, or an exit or a pause of a validator.
func (k *Checker) hasReadFault(from, to time.Duration) bool {
	for node := range k.Nodes {
		if k.getValidatorIndex(node) >= 0 && (k.hasEvent(node, "exit", from, to) || k.hasEvent(node, "pause", from, to)) {
			return true
		}
	}
	return k.hasLinkFault(from, to)
}

// mayHaveOverdueRead reports whether the history has a cause for a 503 of the /readyz call health in the state observing.
// The node has no validator's key, has run for overdueReadDelay, has confirmed no read in that time, and a fault explains that.
func (k *Checker) mayHaveOverdueRead(health *Call) bool {
	node, from := health.Node, health.Start-overdueReadDelay
	isConfirmedRead := func(call *Call) bool {
		return call.Node == node && call.Request.WaitForNewBlocks && call.isSuccess() && call.Start > health.End-overdueReadDelay && call.End < health.Start-time.Second
	}
	if k.getValidatorIndex(node) >= 0 || k.hasEvent(node, "start", health.End-overdueReadDelay, health.Start) || slices.ContainsFunc(k.Calls, isConfirmedRead) {
		return false
	}
	// A read stays overdue while the node is out of service, so the fault can then be earlier.
	return k.hasReadFault(from, health.End) || k.hasReadFault(0, from) && !k.isReadyThroughout(node, from, health.Start)
}
